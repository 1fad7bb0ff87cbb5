//! The two ways to show that a sender's block is final.
//!
//! A finality proof stops counting soon after its epoch has closed, and an idle chain gets no other.
//! But every later epoch's state has that chain's tip, so a chain proof does as well.

use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{
    ChainInfo, ChainProof, FinalityCertificate, Header, Proof, ProofError, RulingKind,
    StateWitness, ValidatorSet,
};
use std::ops::RangeInclusive;

/// Nearly every proof has one. A liar can add all later ones, until the letter fits no block.
const MOST_RELAY_HEADERS: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finality {
    /// Whose validators have signed it.
    pub epoch: u32,
    evidence: Evidence,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Evidence {
    Ruling(Box<Proof>),
    Tip(Box<ProvenTip>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct ProvenTip {
    header: Header,
    chain: ChainInfo,
    witness: StateWitness,
    certificate: FinalityCertificate,
}

impl Finality {
    /// `proof` must have its last link, which names its epoch.
    pub fn of_block(proof: Proof) -> Self {
        let epoch = proof.links.last().map_or(1, |link| link.epoch);
        Self { epoch, evidence: Evidence::Ruling(Proof { links: Vec::new(), ..proof }.into()) }
    }

    /// For the `header` of the final tip in `proof`.
    pub fn of_tip(epoch: u32, header: Header, proof: ChainProof) -> Self {
        let ChainProof { chain, state_witness: witness, finality_certificate: certificate, .. } =
            proof;
        Self {
            epoch,
            evidence: Evidence::Tip(ProvenTip { header, chain, witness, certificate }.into()),
        }
    }

    pub fn header(&self) -> &Header {
        match &self.evidence {
            Evidence::Ruling(proof) => &proof.header,
            Evidence::Tip(tip) => &tip.header,
        }
    }

    fn certificate(&self) -> &FinalityCertificate {
        match &self.evidence {
            Evidence::Ruling(proof) => &proof.finality_certificate,
            Evidence::Tip(tip) => &tip.certificate,
        }
    }

    /// Whether a producer should put it into a block while the proofs of these `epochs` count.
    pub fn is_fit(&self, epochs: &RangeInclusive<u32>) -> bool {
        epochs.contains(&self.epoch) && self.certificate().headers.len() <= MOST_RELAY_HEADERS
    }

    /// A genesis has the keys of all earlier epochs, so every checker comes to the same result. The
    /// relay chain decides which epochs still count (R20).
    pub(crate) fn verify(&self, validator_set: &ValidatorSet) -> Result<(), ProofError> {
        let signers = validator_set.ancestry().find(|it| it.epoch() <= self.epoch);
        let signers =
            signers.filter(|it| it.epoch() == self.epoch).ok_or(ProofError::OtherGenesis)?;
        let relay_header = self.certificate().verify_in_letter(signers)?;
        match &self.evidence {
            Evidence::Ruling(proof) => match proof.verify_ruling_given(signers, true)?.kind {
                RulingKind::Final => Ok(()),
                other => Err(ProofError::NotFinal(other)),
            },
            Evidence::Tip(tip) if tip.chain.finalized != tip.header.tip() => {
                Err(ProofError::OtherBlock)
            }
            Evidence::Tip(tip) if tip.witness.root(&tip.chain) == Some(relay_header.state) => {
                Ok(())
            }
            Evidence::Tip(_) => Err(ProofError::NotInState),
        }
    }
}
