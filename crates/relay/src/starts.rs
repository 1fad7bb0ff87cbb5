//! Where later rules start, and how that follows the included tip back after a drop.

use crate::{Chain, Registered};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::FROM_NEXT;
use std::{io, sync::Arc};

/// The first block under some rules.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Start {
    pub number: u64,
    /// No order has named that block, so the rules are meant for all that are signed from then on.
    pub floats: bool,
}

impl Start {
    pub fn named(number: u64) -> Self {
        Self { number, floats: false }
    }

    pub fn new(number: u64, is_default: bool) -> Self {
        Self { number, floats: is_default }
    }
}

/// No rules start at [`FROM_NEXT`]. So that can mark one that floats.
impl BorshSerialize for Start {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.floats {
            FROM_NEXT.serialize(writer)?;
        }
        self.number.serialize(writer)
    }
}

impl BorshDeserialize for Start {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match u64::deserialize_reader(reader)? {
            FROM_NEXT => Self { number: u64::deserialize_reader(reader)?, floats: true },
            number => Self::named(number),
        })
    }
}

impl Chain {
    /// Puts `rules` in place of any that start at the same block.
    pub(crate) fn start(&mut self, start: Start, rules: Arc<Registered>) {
        self.upgrades.retain(|(other, _)| other.number != start.number);
        let at = self.upgrades.partition_point(|(other, _)| other.number < start.number);
        self.upgrades.insert(at, (start, rules));
    }

    pub(crate) fn start_at(&self, number: u64) -> Option<Start> {
        self.upgrades.iter().map(|(start, _)| *start).find(|start| start.number == number)
    }

    /// Call once the blocks up to `last_dropped` are no longer included. The floating starts that they
    /// had reached move down, or their numbers would be taken under rules that were replaced.
    pub(crate) fn sink_starts(&mut self, last_dropped: u64) {
        let next = self.included.number + 1;
        let sinks = |(start, _): &&(Start, _)| {
            start.floats && (next + 1..=last_dropped + 1).contains(&start.number)
        };
        let sinking = Vec::from_iter(self.upgrades.iter().filter(sinks).cloned());
        let Some((highest, _)) = sinking.last() else { return };
        // A sibling may have been signed before the order.
        let displaced = Vec::from_iter(self.spans(next..=highest.number - 1, 0));
        for (old, rules) in sinking {
            // New limits must not bring their module forward, past the block that its owner named.
            let before =
                self.upgrades.iter().rfind(|(it, _)| (next..old.number).contains(&it.number));
            let own = before.filter(|(_, earlier)| earlier.module_hash == rules.module_hash);
            let new = own.map_or(Start { number: next, ..old }, |(start, _)| *start);
            self.upgrades.retain(|(it, _)| !(new.number..=old.number).contains(&it.number));
            self.start(new, rules);
        }
        self.outgoing.splice(..0, displaced);
        self.forget_the_past();
        self.drop_unfit_outgoing();
    }
}
