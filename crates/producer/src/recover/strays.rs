//! Blocks of the chain that validators hold, and that nobody may be carrying.
//!
//! The lists at the start miss a block whose backer was slow, and all that other gateways have had stored
//! since. Validators call it `received` for a day, and its team would wait that long. So the lists are read
//! again when somebody asks about one. Such a block was never called saved here, so no post waits for it.

use super::Held;
use crate::{Producer, event::Ask, record::PostId, view::Proven};
use lattice_protocol::SignedHeader;

/// Another gateway may be carrying it, so it is left alone for so long. This also paces the lists.
const PATIENCE_MS: u64 = 2000;

impl Producer {
    pub(crate) fn suspect_strays(&mut self) {
        self.recovery.suspected.get_or_insert(self.now);
    }

    pub(super) fn seek_strays(&mut self) {
        if let Some(since) = self.recovery.suspected
            && self.is_due(since.ms() + PATIENCE_MS)
            && self.asks.want(Ask::HeldSince(since)).is_some()
        {
            self.recovery.suspected = None;
        }
    }

    /// What the gateway has dropped stays dropped.
    pub(crate) fn note_strays(&mut self, listed: Vec<SignedHeader>) {
        let Some(epoch) = self.proven().map(Proven::epoch) else { return };
        for signed in listed {
            if self.queue.get(PostId::of(&signed.body)).is_none() {
                self.note_held(epoch, signed, true);
            }
        }
    }

    pub(super) fn note_held(&mut self, epoch: u32, signed: SignedHeader, is_stray: bool) {
        let (id, key, header) = (signed.body.id(), signed.key, signed.body);
        if self.is_flawed(header.number, id) {
            return;
        }
        let siblings = self.recovery.held.entry(PostId::parent_of(&header)).or_default();
        match siblings.iter_mut().find(|it| (it.epoch, it.id, it.key) == (epoch, id, key)) {
            Some(known) => known.is_stray &= is_stray,
            None => {
                siblings.push_back(Held { epoch, id, header, key, is_stray, is_elusive: false })
            }
        }
    }

    /// Whether validators hold this very post. Its team is at the door, so it is then no stray any more.
    pub(crate) fn awaits(&mut self, proven: &Proven, post: PostId, parent: PostId) -> bool {
        let is_held = self.held_children(proven, parent).any(|it| it.header.line == post.line);
        let siblings = self.recovery.held.get_mut(&parent).into_iter().flatten();
        siblings.filter(|it| it.header.line == post.line).for_each(|it| it.is_stray = false);
        is_held
    }
}
