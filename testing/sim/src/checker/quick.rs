//! R24. Liars can add up votes in secret, so a block counts as proven once they could.

use super::{Checker, Notes, Violation};
use lattice_net::now_ms;
use lattice_protocol::{BlockId, QuickProof, RulingKind};

impl Checker {
    /// A producer was given this proof of `block`.
    pub(crate) fn proven(&self, block: BlockId, proof: &QuickProof) {
        let notes = &mut *self.notes.lock();
        let is_true = proof.verify(&self.validator_set) == Ok(block);
        notes.note(is_true.then_some(()).ok_or(Violation::BadQuickProof(block, "it is false")));
        notes.counts.add("quick_proven", notes.quick_proofs.insert(block).into());
        notes.waits.proven(block, now_ms(&self.clock));
    }

    /// Whether the honest quick votes that were sent make a quorum with the liars'.
    pub fn is_provable(&self, block: BlockId) -> bool {
        self.notes.lock().is_provable(block, self.honest_for_a_quorum())
    }

    pub(super) fn honest_for_a_quorum(&self) -> usize {
        let thresholds = self.validator_set.thresholds();
        thresholds.quorum().saturating_sub(thresholds.size() - self.honest.len()).max(1)
    }
}

impl Notes {
    fn is_provable(&self, block: BlockId, needed: usize) -> bool {
        self.quick_proofs.contains(&block) || self.witness.quick_voters(block) >= needed
    }

    /// A settled run has ended every included block, so each that is proven has been ruled final.
    pub(super) fn review_quick_proofs(&self, needed: usize) -> Result<(), Violation> {
        self.ledger.blocks.iter().try_for_each(|included| {
            let block = included.header.id();
            let why = match included.ending {
                _ if self.witness.quick_voters(block) > 0 && !self.lax && !self.is_sound(block) => {
                    "an honest validator signed it, and it is invalid"
                }
                Some(end) if end != RulingKind::Final && self.is_provable(block, needed) => {
                    "the relay chain has dropped the block"
                }
                _ => return Ok(()),
            };
            Err(Violation::BadQuickProof(block, why))
        })
    }
}
