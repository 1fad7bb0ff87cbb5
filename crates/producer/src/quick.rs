//! Quick proofs. One tells a team that its post is final, but ends nothing here: the post keeps its
//! bundle and its delivery until the relay chain has ruled, since only that proof outlasts a restore of the
//! validators, crosses into an epoch, or carries messages.

use crate::{Producer, Record, log::Written};
use lattice_protocol::{BlockId, Header, Proof, QuickProof};
use std::collections::BTreeMap;

/// Those above the final tip, by number.
#[derive(Default)]
pub(crate) struct QuickProofs(BTreeMap<u64, (BlockId, QuickProof, Written)>);

impl QuickProofs {
    pub fn add(&mut self, proof: QuickProof, written: Written) {
        self.0.entry(proof.header.number).or_insert((proof.header.id(), proof, written));
    }

    pub fn has(&self, number: u64) -> bool {
        self.0.contains_key(&number)
    }

    /// Only validators who have gone back in time can rule so.
    pub fn contradict(&self, ruled: &Proof) -> bool {
        let own = self.0.get(&ruled.header.number);
        own.is_some_and(|(_, proof, _)| proof.header.line != ruled.header.line)
    }
}

/// Whoever is told that a block is final may fetch its messages at once, and those need the ruling.
pub(crate) fn is_of_use(header: &Header) -> bool {
    header.mail.as_ref().is_none_or(|mail| mail.to.is_empty())
}

impl Producer {
    pub(crate) fn note_quick_proof(&mut self, proof: QuickProof) {
        let number = proof.header.number;
        if number > self.final_number() && !self.quick.has(number) {
            self.write(Record::Quick(proof));
        }
    }

    /// Forgets those whose rulings are here.
    pub(crate) fn forget_quick_proofs(&mut self) {
        let (view, horizon) = (&self.view, self.horizon);
        self.quick.0.retain(|number, _| *number >= horizon && view.finality(*number).is_none());
    }

    /// Highest first. Each is on disk, so no later run takes it back.
    pub fn quick_proofs(&self) -> impl Iterator<Item = (BlockId, &QuickProof)> {
        let durable = self.quick.0.values().rev().filter(|it| self.log.durable(it.2).is_some());
        durable.map(|(id, proof, _)| (*id, proof))
    }

    pub fn quick_proof(&self, id: BlockId) -> Option<&QuickProof> {
        self.quick_proofs().find(|it| it.0 == id).map(|it| it.1)
    }

    /// Whether this block or a descendant has one, or has the ruling that has taken its place.
    pub fn is_quickly_final(&self, block: &Header) -> bool {
        let quick = self.quick_proofs().map(|it| it.0);
        let mut proven = quick.chain(self.view.first_ruled_from(block.number));
        proven.any(|id| self.view.ancestor(id, block.number) == Some(block))
    }
}
