//! Disk reads go to whoever asks first, but each peer has a few that nobody else can take.

use crate::context::Context;
use lattice_protocol::ValidatorIndex;
use std::collections::BTreeMap;

/// Disk reads under way, by the peer that caused them.
#[derive(Default)]
pub struct ReadPlaces {
    by_peer: BTreeMap<ValidatorIndex, usize>,
    count: usize,
}

impl ReadPlaces {
    pub fn count(&self) -> usize {
        self.count
    }

    /// Takes one of `most` places that all share, or else one of the peer's own.
    pub fn begin(&mut self, ctx: &Context, peer: ValidatorIndex, most: usize) -> bool {
        let own = self.by_peer.entry(peer).or_default();
        let has_room = self.count < most || *own < most.div_ceil(ctx.thresholds().size());
        if has_room {
            *own += 1;
            self.count += 1;
        }
        has_room
    }

    pub fn end(&mut self, peer: ValidatorIndex) {
        self.by_peer.entry(peer).and_modify(|own| *own -= 1);
        self.count -= 1;
    }
}
