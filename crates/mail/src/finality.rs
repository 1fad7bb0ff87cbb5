//! The two ways to show that a sender's block is final.
//!
//! A finality proof stops counting soon after its epoch has closed, and an idle chain gets no other.
//! But every later epoch's state has that chain's tip, so a chain proof does as well.

use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{
    ChainInfo, ChainProof, Digest, FinalityCertificate, Header, Proof, ProofError, RulingKind,
    StateWitness, ValidatorSet, frozen,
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
    /// From an epoch of version 2 or 3. Stored letters and final bundles hold such.
    OldTip(Box<ProvenTip<frozen::ChainInfo>>),
    Tip(Box<ProvenTip<ChainInfo>>),
    /// With its [`ChainInfo::granted_through`], which the others' encoding leaves out.
    TipInShortage(Box<ProvenTip<ChainInfo>>, u64),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct ProvenTip<C> {
    header: Header,
    chain: C,
    witness: StateWitness,
    certificate: FinalityCertificate,
}

impl<C> ProvenTip<C> {
    /// `chain` is its own, in today's form.
    fn verify(&self, chain: &ChainInfo, state: Digest) -> Result<(), ProofError> {
        if chain.finalized != self.header.tip() {
            return Err(ProofError::OtherBlock);
        }
        (self.witness.root(chain) == Some(state)).then_some(()).ok_or(ProofError::NotInState)
    }
}

impl Finality {
    /// `proof` must have its last link, which names its epoch.
    pub fn of_block(proof: Proof) -> Self {
        let epoch = proof.links.last().map_or(1, |link| link.epoch);
        Self { epoch, evidence: Evidence::Ruling(Proof { links: Vec::new(), ..proof }.into()) }
    }

    /// For the `header` of the final tip in `proof`.
    pub fn of_tip(epoch: u32, header: Header, proof: ChainProof) -> Self {
        let ChainProof {
            mut chain, state_witness: witness, finality_certificate: certificate, ..
        } = proof;
        let granted_through = chain.granted_through.take();
        let evidence = match chain.old {
            Some(old) => {
                Evidence::OldTip(ProvenTip { header, chain: *old, witness, certificate }.into())
            }
            None => {
                let tip = ProvenTip { header, chain, witness, certificate }.into();
                match granted_through {
                    Some(through) => Evidence::TipInShortage(tip, through),
                    None => Evidence::Tip(tip),
                }
            }
        };
        Self { epoch, evidence }
    }

    pub fn header(&self) -> &Header {
        match &self.evidence {
            Evidence::Ruling(proof) => &proof.header,
            Evidence::OldTip(tip) => &tip.header,
            Evidence::Tip(tip) | Evidence::TipInShortage(tip, _) => &tip.header,
        }
    }

    /// Unless it shows a tip.
    pub fn proof(&self) -> Option<&Proof> {
        if let Evidence::Ruling(proof) = &self.evidence { Some(proof) } else { None }
    }

    fn certificate(&self) -> &FinalityCertificate {
        match &self.evidence {
            Evidence::Ruling(proof) => &proof.finality_certificate,
            Evidence::OldTip(tip) => &tip.certificate,
            Evidence::Tip(tip) | Evidence::TipInShortage(tip, _) => &tip.certificate,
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
            Evidence::OldTip(tip) => tip.verify(&tip.chain.clone().into(), relay_header.state),
            Evidence::Tip(tip) => tip.verify(&tip.chain, relay_header.state),
            Evidence::TipInShortage(tip, through) => {
                let chain = ChainInfo { granted_through: Some(*through), ..tip.chain.clone() };
                tip.verify(&chain, relay_header.state)
            }
        }
    }
}
