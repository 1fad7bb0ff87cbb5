//! Each validator's newest root of readers' nonces.

use crate::{Rejection, State, draft::Draft, shared::Commit, state::known};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{Branch, Digest, Readers, ValidatorIndex, ValidatorSet, merkle::Tree};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Roots(BTreeMap<ValidatorIndex, Digest>);

impl Roots {
    fn tree(&self) -> Tree {
        let leaf = |(&validator, &root)| Readers { validator, root }.leaf();
        Tree::new(self.0.iter().map(leaf).collect())
    }
}

impl Commit for Roots {
    fn commit(&self, out: &mut Vec<u8>) {
        out.extend(self.digest().0);
    }

    fn digest(&self) -> Digest {
        self.tree().root()
    }
}

impl State {
    pub fn readers(&self, validator: ValidatorIndex) -> Option<Digest> {
        self.readers.0.get(&validator).copied()
    }

    pub fn readers_branch(&self, validator: ValidatorIndex) -> Option<Branch> {
        let index = self.readers.0.keys().position(|&other| other == validator)?;
        Some(Branch { index: index as u32, path: self.readers.tree().path(index) })
    }

    pub(crate) fn vet_readers(
        &self,
        validator_set: &ValidatorSet,
        &Readers { validator, root }: &Readers,
    ) -> Result<(), Rejection> {
        known(validator_set, validator)?;
        (self.readers(validator) != Some(root)).then_some(()).ok_or(Rejection::Duplicate)
    }
}

impl Draft<'_> {
    pub fn readers(&mut self, readers: &Readers) -> Result<(), Rejection> {
        self.state.vet_readers(self.validator_set, readers)?;
        // Else a validator's root could be spent, and yet never be in a final state.
        if self.read.contains(readers.validator) {
            return Err(Rejection::Awaits("the next relay block"));
        }
        self.read.insert(readers.validator);
        self.state.readers.edit().0.insert(readers.validator, readers.root);
        Ok(())
    }
}

#[cfg(test)]
#[test]
fn a_leader_takes_a_root_only_from_its_validator_and_a_block_has_one_of_each() {
    use lattice_protocol::Entry;
    let net = crate::testing::Net::new(4, 1);
    let entry = |byte| Entry::Readers(Readers { validator: 2, root: Digest([byte; 32]) });
    let mut pool = crate::Pool::new(net.validator_set.clone());
    pool.add(&net.state, 0, entry(1));
    assert!(pool.is_empty());
    pool.add(&net.state, 2, entry(2));
    let state = pool.build(&net.state, 0).1.state;
    assert_eq!(state.readers(2), Some(Digest([2; 32])));
    assert!(!pool.has_work(&state));
    assert!(net.state.apply(&net.validator_set, 0, &[entry(1), entry(2)]).is_err());
}
