//! R24: the blocks that are accused in a relay block which this validator has voted for.

use crate::Consensus;
use lattice_protocol::{BlockId, Serial};
use lattice_relay::State;
use parking_lot::Mutex;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Accused(Mutex<BTreeMap<BlockId, Serial>>);

impl Accused {
    /// Call before voting for the relay block that gives `state`. It is kept even if that is skipped.
    pub fn note(&self, state: &State, finalized: &State) {
        let mut all = self.0.lock();
        all.retain(|id, serial| {
            *serial >= finalized.next_serial() || finalized.pending_block(id).is_some()
        });
        all.extend(state.disputed().map(|block| (block.id, block.serial)));
    }
}

impl Consensus {
    pub fn has_seen_accused(&self, block: &BlockId) -> bool {
        self.shared.accused.0.lock().contains_key(block)
    }
}
