//! How far a block has come, with a proof.
//!
//! All that the relay chain knows of one number of a chain is that number's *place*. The state commits to
//! the places above the final tip, and each ruling to the place of its block. Either hash is the leaf after
//! the chain's or the ruling's own, so it is the first step of their Merkle paths.

use crate::{
    BlockId, ChainProof, Closing, Digest, Handover, Header, Proof, ProofError, RulingKind,
    Timeline, ValidatorSet, merkle::climb,
};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use utoipa::ToSchema;

/// Blocks that were invalid, orphaned or lapsed, each with its [`Ruling::dropped`](crate::Ruling::dropped).
/// That is zero for a ruling of an earlier epoch.
pub type Dropped = BTreeMap<BlockId, u64>;

#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSchema,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct Place {
    /// The block that is pending with this number. A ruling names its own block.
    pub pending: Option<BlockId>,
    /// Of that block.
    pub timeline: Option<Timeline>,
    /// Every dropped block with this number. Of the rulings, only the final one has them.
    #[schema(value_type = Object)]
    pub dropped: Dropped,
}

impl Place {
    pub fn dropped_digest(dropped: &Dropped) -> Digest {
        if dropped.is_empty() { Digest::ZERO } else { Digest::of("dropped", dropped) }
    }

    /// The leaf of a place that has these parts.
    pub fn leaf_of(
        pending: Option<BlockId>,
        timeline: Option<&Timeline>,
        dropped: Digest,
    ) -> Digest {
        Digest::of("place", &(pending, timeline, dropped))
    }

    pub fn leaf(&self) -> Digest {
        Self::leaf_of(self.pending, self.timeline.as_ref(), Self::dropped_digest(&self.dropped))
    }

    /// Whether it is the one that this ruling commits to, if the proof verifies.
    pub fn is_of(&self, proof: &Proof) -> bool {
        proof.path.first() == Some(&self.leaf())
    }
}

/// A chain's places from the number after its final tip on. All later ones are empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Places {
    pub count: u64,
    pub root: Digest,
}

impl Places {
    pub fn leaf(&self) -> Digest {
        if self.count == 0 { Digest::ZERO } else { Digest::of("places", &(self.count, self.root)) }
    }
}

/// The way from a place above the final tip to a final relay header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OpenPlace {
    pub chain: ChainProof,
    pub places: Places,
    /// Empty for a place after the last.
    pub path: Vec<Digest>,
    /// Once the epoch has closed, its successor and what else its relay headers commit to.
    #[schema(value_type = Option<Vec<Value>>)]
    pub closed: Option<(Digest, Handover)>,
}

impl OpenPlace {
    fn holds(&self, header: &Header, place: &Place, state: Digest) -> Option<bool> {
        let ChainProof { chain, state_witness, .. } = &self.chain;
        let mut root = state_witness.root(chain)?;
        if let Some((successor, handover)) = &self.closed {
            root = Closing::root(*successor, Handover { state: root, ..handover.clone() }.digest());
        }
        let index = header.number.checked_sub(chain.finalized.number)?.checked_sub(1)?;
        let is_in_places = match index < self.places.count {
            true => climb(place.leaf(), index.try_into().ok()?, &self.path)? == self.places.root,
            false => *place == Place::default(),
        };
        let is_in_chain = *state_witness.path.first()? == self.places.leaf();
        Some(root == state && chain.name == header.chain && is_in_chain && is_in_places)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum PlaceWitness {
    /// The block's own end, or the finality of another with its number. Neither goes stale.
    Ruling(Box<Proof>),
    /// Only a reader's nonce shows that this is current.
    State(Box<OpenPlace>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StageProof {
    pub header: Header,
    /// It is empty for an end whose proof an earlier epoch has left.
    pub place: Place,
    pub witness: PlaceWitness,
}

impl StageProof {
    /// The proof of the block's end, if it has one.
    pub fn ending(&self) -> Option<&Proof> {
        match &self.witness {
            PlaceWitness::Ruling(proof) if proof.header == self.header => Some(proof),
            _ => None,
        }
    }

    /// If it verifies, the block has [ended](Self::ending), or is the place's pending one, or has
    /// never been included in the witness's epoch.
    pub fn verify(&self, validator_set: &ValidatorSet) -> Result<(), ProofError> {
        let Self { header, place, witness } = self;
        let holds = match witness {
            PlaceWitness::Ruling(proof) => {
                let kind = proof.verify_in_its_epoch(validator_set)?.kind;
                let is_left = proof.genesis != validator_set.hash() && *place == Place::default();
                let is_rival = (&proof.header.chain, proof.header.number, kind)
                    == (&header.chain, header.number, RulingKind::Final);
                match proof.header == *header {
                    true => kind.is_ending() && (place.is_of(proof) || is_left),
                    false => is_rival && place.is_of(proof),
                }
            }
            PlaceWitness::State(open) => {
                let state = open.chain.finality_certificate.verify(validator_set)?.state;
                open.holds(header, place, state) == Some(true)
            }
        };
        let hides_an_end = place.dropped.contains_key(&header.id());
        (holds && !hides_an_end).then_some(()).ok_or(ProofError::NotInState)
    }
}
