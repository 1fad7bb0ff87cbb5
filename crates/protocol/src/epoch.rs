//! R18: how a genesis follows another, and how a verifier gets from the one to the other.
//!
//! An epoch is a whole network with its own genesis. Every signature covers the genesis hash, so none
//! counts in another epoch, even where the keys are the same.

use crate::{Digest, Genesis, GenesisError, Opening, Proof, ProofError, ValidatorSet, format};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use utoipa::ToSchema;

/// The epoch of a network that was carried over. A genesis that follows none is epoch 1.
pub const CARRIED_EPOCH: u32 = 2;

/// What a genesis has if it is not its network's first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Succession {
    pub epoch: u32,
    /// The hash of the genesis before it.
    pub predecessor: Digest,
    /// The URLs of that epoch's validators. They are only hints, so the genesis hash leaves them out.
    pub predecessor_apis: Vec<String>,
    pub opening: Opening,
}

/// All that a verifier needs to compute an epoch's genesis hash from the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub epoch: u32,
    /// The digest of all in the genesis that a verifier need not read.
    pub rest: Digest,
}

impl Link {
    /// This layout never changes, so that a verifier need not know later formats of the genesis.
    pub(crate) fn hash(&self, predecessor: Digest, members: &Genesis) -> Digest {
        let keys = Vec::from_iter(members.validators.iter().map(|it| (it.identity, it.voting)));
        Digest::of("epoch", &(self.epoch, predecessor, keys, self.rest))
    }
}

impl Succession {
    pub(crate) fn link(&self, genesis: &Genesis) -> Link {
        Link { epoch: self.epoch, rest: Digest::of("successor", &(genesis, &self.opening)) }
    }

    pub(crate) fn check_shape(&self, genesis: &Genesis) -> Result<(), GenesisError> {
        let rules = [
            (genesis.version > format::FIRST_GENESIS.version, "have a version above 1"),
            (self.epoch == CARRIED_EPOCH, "be of epoch 2"),
            (genesis.chains.is_empty(), "have no chains but those of its opening"),
            (
                self.predecessor_apis.len() == genesis.validators.len(),
                "give one earlier URL for each validator",
            ),
        ];
        rules.iter().find(|rule| !rule.0).map_or(Ok(()), |bad| Err(GenesisError::Successor(bad.1)))
    }
}

impl ValidatorSet {
    pub fn opening(&self) -> Option<&Opening> {
        self.genesis().follows.as_ref().map(|follows| &follows.opening)
    }

    /// The epoch before this one, for verifying its signatures and reading from its validators. Only
    /// its hash, keys and URLs are its own.
    pub fn predecessor(&self) -> Option<Arc<Self>> {
        let follows = self.genesis().follows.as_ref()?;
        Some(Arc::new(self.under(follows.predecessor, &follows.predecessor_apis)))
    }

    /// Gives `proof` the links that lead to it from the network's first genesis.
    pub fn linked(&self, proof: Proof) -> Proof {
        let links = if proof.genesis == self.hash() { self.links().to_vec() } else { Vec::new() };
        Proof { links, ..proof }
    }

    /// Runs `check` with the validators of the epoch that `proof` is from, if that is one of this
    /// network's. A link alone proves nothing: `check` must verify a quorum's signature.
    pub fn in_epoch_of<T, E: From<ProofError>>(
        &self,
        proof: &Proof,
        check: impl FnOnce(&Self) -> Result<T, E>,
    ) -> Result<T, E> {
        let (genesis, links) = (self.genesis(), proof.links.as_slice());
        if proof.genesis == self.hash() && (links.is_empty() || links == self.links()) {
            return check(self);
        }
        let is_related = match (&genesis.follows, links) {
            (Some(follows), []) => proof.genesis == follows.predecessor,
            // Version 1 cannot name a successor, so its own keys vouch for one by signing under it.
            // Each validator accepts only one, ever.
            (None, [link]) => {
                genesis.version == format::FIRST_GENESIS.version
                    && link.epoch == CARRIED_EPOCH
                    && proof.genesis == link.hash(self.hash(), genesis)
            }
            _ => false,
        };
        if !is_related {
            return Err(ProofError::OtherGenesis.into());
        }
        check(&self.under(proof.genesis, &[]))
    }
}
