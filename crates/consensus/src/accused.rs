//! R24: the blocks that are accused in a relay block which this validator has voted for.

use crate::Consensus;
use lattice_protocol::{BlockId, Entry, Serial, ValidatorIndex, Verdict};
use lattice_relay::State;
use parking_lot::Mutex;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Accused(Mutex<BTreeMap<BlockId, Serial>>);

impl Accused {
    /// Call before voting for the relay block that gives `state`. It is kept even if that is skipped.
    /// Gives the blocks that were not known to be accused.
    pub fn note(&self, state: &State, finalized: &State) -> Vec<Serial> {
        let mut all = self.0.lock();
        all.retain(|id, serial| {
            *serial >= finalized.next_serial() || finalized.pending_block(id).is_some()
        });
        let new = state.disputed().filter(|block| all.insert(block.id, block.serial).is_none());
        new.map(|block| block.serial).collect()
    }
}

/// One of the `entries` in which another validator accuses any of these blocks. Each voter takes its own.
pub fn to_pass_on(entries: &[Entry], serials: &[Serial], me: ValidatorIndex) -> Option<Entry> {
    let accuses = |it: &(Serial, Verdict)| it.1 == Verdict::Invalid && serials.contains(&it.0);
    let all = Vec::from_iter(entries.iter().filter(|entry| match entry {
        Entry::Votes(it) => it.body.validator != me && it.body.verdicts.iter().any(accuses),
        _ => false,
    }));
    usize::from(me).checked_rem(all.len()).map(|nth| all[nth].clone())
}

impl Consensus {
    pub fn has_seen_accused(&self, block: &BlockId) -> bool {
        self.shared.accused.0.lock().contains_key(block)
    }
}
