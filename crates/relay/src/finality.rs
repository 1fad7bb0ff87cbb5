//! The ways in which a block stops being pending: final (R8), invalid or orphaned.

use crate::{Event, Pending, Ruled, draft::Draft, event::about, shared::Shared};
use lattice_protocol::{Ruling, RulingKind, Serial, Timeline};
use std::collections::BTreeSet;

impl Draft<'_> {
    /// R8. Parents have lower serials, so one pass finalizes a whole run of blocks.
    pub fn finalize(&mut self) {
        for serial in self.on_moved_chains(|block| block.approved && !block.is_disputed()) {
            let block = self.state.pending[&serial].arc().clone();
            let header = &block.header.body;
            if !header.extends(&self.state.chains[&header.chain].finalized) {
                continue;
            }
            self.state.note_served(header);
            let chain = self.state.edit_chain(&header.chain);
            let dropped = chain.finalize(header.tip());
            chain.mailbox = header.mailbox();
            chain.serials.retain(|&other| other != serial);

            self.state.pending.remove(serial);
            self.rule(&block, RulingKind::Final);
            self.ruled.last_mut().expect("it was just ruled on").dropped = dropped;
        }
    }

    /// The blocks that pass `test`, on the chains that had one approved or upheld at this height.
    fn on_moved_chains(&self, test: impl Fn(&Pending) -> bool) -> BTreeSet<Serial> {
        let moved = BTreeSet::from_iter(self.events.iter().filter_map(|event| match event {
            Event::Approved { chain, .. } | Event::Upheld { chain, .. } => Some(chain),
            _ => None,
        }));
        let blocks =
            moved.into_iter().flat_map(|name| self.state.pending_of(&self.state.chains[name]));
        blocks.filter(|block| test(block)).map(|block| block.serial).collect()
    }

    /// Drops an invalid block and its descendants, whose disputes are then moot.
    pub fn throw_out(&mut self, block: &Pending) {
        let chain = self.state.edit_chain(&block.header.body.chain);
        chain.invalid.insert((block.header.body.number, block.id));
        chain.suspect(block.header.key);
        for dropped in self.drop_from(block, RulingKind::Invalid) {
            if dropped.is_disputed() {
                self.state.remember_dispute(&dropped);
            }
        }
    }

    /// Ends a block by this ruling, orphans its descendants, and gives them all. The chain carries
    /// on from the block's parent.
    pub fn drop_from(&mut self, block: &Pending, kind: RulingKind) -> Vec<Shared<Pending>> {
        let (header, time_ms) = (&block.header.body, self.state.time_ms);
        let chain = self.state.edit_chain(&header.chain);
        chain.distrust(time_ms);
        chain.included = header.parent_tip();
        chain.schedule.drop_after(chain.included.number);
        let kept = chain.serials.partition_point(|&serial| serial < block.serial);
        let serials = chain.serials.split_off(kept).into_iter();
        let all = Vec::from_iter(serials.filter_map(|serial| self.state.pending.remove(serial)));
        self.state.forfeit_seats(&header.chain);
        for dropped in &all {
            let itself = dropped.serial == block.serial;
            self.rule(dropped, if itself { kind } else { RulingKind::Orphaned });
            let (named, ruling) = ((dropped.header.body.number, dropped.id), self.state.dropped);
            self.state.edit_chain(&header.chain).note_drop(named, ruling);
        }
        all
    }

    pub fn rule(&mut self, block: &Pending, kind: RulingKind) {
        self.events.push(match kind {
            RulingKind::Final => about!(block, Final),
            RulingKind::Invalid => about!(block, Invalid),
            RulingKind::Upheld => about!(block, Upheld),
            RulingKind::Orphaned => about!(block, Orphaned),
            RulingKind::Lapsed => about!(block, Lapsed),
            RulingKind::Cleared => about!(block, Cleared),
            RulingKind::Convicted => about!(block, Convicted),
        });
        let ended_ms = kind.is_ending().then_some(self.state.time_ms);
        self.state.dropped += u64::from(kind.is_drop());
        self.state.record(block.id, true);
        let dropped = self.state.dropped;
        self.ruled.push(Ruled {
            ruling: Ruling { block: block.id, serial: block.serial, kind, dropped },
            header: block.header.clone(),
            timeline: Timeline { ended_ms, ..block.timeline() },
            dropped: Default::default(),
        });
    }
}
