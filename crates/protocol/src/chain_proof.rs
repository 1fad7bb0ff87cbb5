//! The proof of a chain's tips and terms at one relay height. Only a reader's own nonce shows that the
//! height is recent.

use crate::{
    ChainInfo, Digest, FinalityCertificate, ProofError, ReaderWitness, ValidatorSet, merkle::climb,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The way from one chain to [`RelayHeader::state`](crate::RelayHeader::state).
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, ToSchema,
)]
pub struct StateWitness {
    /// The hash of all that the relay chain keeps of this chain.
    pub chain: Digest,
    /// The chain's place by name, and its Merkle path.
    pub index: u32,
    pub path: Vec<Digest>,
    /// The Merkle root of all validators' roots of readers' nonces.
    pub readers: Digest,
    /// The hash of the whole state.
    pub state: Digest,
}

impl StateWitness {
    pub fn leaf(info: &ChainInfo, chain: Digest) -> Digest {
        Digest::of("chain leaf", &(info.digest(), chain))
    }

    pub fn state_root(chains: Digest, readers: Digest, state: Digest) -> Digest {
        Digest::of("state root", &(chains, readers, state))
    }

    /// The root of the state that has `info`, if this is its witness.
    pub fn root(&self, info: &ChainInfo) -> Option<Digest> {
        let chains = climb(Self::leaf(info, self.chain), self.index as usize, &self.path)?;
        Some(Self::state_root(chains, self.readers, self.state))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChainProof {
    /// It names no backers.
    pub chain: ChainInfo,
    pub state_witness: StateWitness,
    /// For a reader that has sent a nonce.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reader_witness: Option<ReaderWitness>,
    #[serde(rename = "seal")]
    pub finality_certificate: FinalityCertificate,
}

impl ChainProof {
    /// The relay height that it claims.
    pub fn height(&self) -> u64 {
        self.finality_certificate.headers.first().map_or(0, |header| header.height)
    }

    /// Whether it was made after `nonce` was chosen, if it [verifies](Self::verify).
    pub fn holds(&self, nonce: Digest) -> bool {
        let root = self.reader_witness.as_ref().and_then(|witness| witness.root(nonce));
        root == Some(self.state_witness.readers)
    }

    pub fn verify(&self, validator_set: &ValidatorSet) -> Result<(), ProofError> {
        let state = self.finality_certificate.verify(validator_set)?.state;
        (self.state_witness.root(&self.chain) == Some(state))
            .then_some(())
            .ok_or(ProofError::NotInState)
    }
}
