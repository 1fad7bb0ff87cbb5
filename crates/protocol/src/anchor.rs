//! R18: a later epoch's word on a block of an earlier one.
//!
//! Retired keys can sign anything. But each epoch's state names the block with which each chain arrived,
//! and that block's id fixes all before it.

use crate::{
    BlockId, ChainName, Digest, FinalityCertificate, Header, Link, Proof, ProofError, StateWitness,
    ValidatorSet, merkle::climb,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Leads from a block to a final relay header of a later epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Anchor {
    /// The later epoch's hash.
    pub genesis: Digest,
    /// The chain's next blocks, up to the one with which it arrived there.
    pub descendants: Vec<Header>,
    /// That block's place among the leaves of the chains, and its Merkle path.
    pub index: u32,
    pub path: Vec<Digest>,
    /// As in a [`StateWitness`].
    pub readers: Digest,
    pub state: Digest,
    pub seal: FinalityCertificate,
    /// They go on from the proof's own links to `genesis`.
    pub links: Vec<Link>,
}

/// The block with which a chain has arrived in an epoch, and the anchor of that block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ArrivedTip {
    pub number: u64,
    pub id: BlockId,
    pub anchor: Anchor,
}

impl Anchor {
    pub fn leaf(chain: &ChainName, number: u64, id: BlockId) -> Digest {
        Digest::of("arrived", &(chain, number, id))
    }

    fn holds(&self, leaf: Digest, signers: &ValidatorSet) -> Result<(), ProofError> {
        let chains = climb(leaf, self.index as usize, &self.path);
        let root = chains.map(|chains| StateWitness::state_root(chains, self.readers, self.state));
        let is_signed = root == Some(self.seal.verify(signers)?.state);
        is_signed.then_some(()).ok_or(ProofError::NotAnchored)
    }

    /// The epoch that vouches for the block of `proof`, which is of the epoch `own`.
    pub(crate) fn verify(
        &self,
        validator_set: &ValidatorSet,
        (proof, own): (&Proof, u32),
    ) -> Result<u32, ProofError> {
        let headers = || [&proof.header].into_iter().chain(&self.descendants);
        let last = self.descendants.last().unwrap_or(&proof.header);
        let links = [&proof.links[..], &self.links].concat();
        validator_set.in_epoch(self.genesis, &links, |signers| {
            let are_linked = headers().is_sorted_by(|parent, child| child.parent == parent.id());
            if signers.epoch() <= own || !are_linked {
                return Err(ProofError::NotAnchored);
            }
            self.holds(Self::leaf(&last.chain, last.number, last.id()), signers)?;
            Ok(signers.epoch())
        })
    }
}

impl ArrivedTip {
    /// It must be of this very epoch.
    pub fn verify(
        &self,
        validator_set: &ValidatorSet,
        chain: &ChainName,
    ) -> Result<(), ProofError> {
        self.anchor.holds(Anchor::leaf(chain, self.number, self.id), validator_set)
    }

    /// Whether the chain has gone on without this block of an earlier epoch, as far as the tip alone tells.
    pub fn excludes(&self, header: &Header) -> bool {
        header.number >= self.number && header.id() != self.id
    }
}
