//! Proofs of what the relay chain decided about a block. They are checked offline, against the
//! genesis.

use crate::{
    Anchor, BlockId, Digest, Finalization, Header, Link, RelayHeader, Serial, ValidatorSet,
    Verdict, format, merkle::climb,
};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error(transparent)]
    Version(#[from] format::UnknownVersion),
    #[error("the proof is from another genesis")]
    OtherGenesis,
    #[error(
        "the keys of an earlier epoch have signed a rival to its true successor, so a quorum of them \
         is in bad hands"
    )]
    RivalLink,
    #[error("the proof is from the network that was carried over, of a block that was not")]
    LeftBehind,
    #[error(
        "the proof rests on the keys of epoch {0}, which have retired and could sign anything; fetch it \
         again, or verify it with the genesis of that epoch"
    )]
    Retired(u32),
    #[error("the proof's anchor does not lead from its block to a later epoch")]
    NotAnchored,
    #[error("the ruling is about another block than the proof's header")]
    OtherBlock,
    #[error("the block's header is not of the format that the proof's version or its epoch has")]
    WrongFormat,
    #[error("the relay header does not hold this ruling")]
    NotRuled,
    #[error("the relay header does not hold this state of the chain")]
    NotInState,
    #[error("the relay headers do not form a chain")]
    BrokenChain,
    #[error("no quorum of this genesis finalized the relay header")]
    NotFinalized,
    #[error("the proof is genuine, but says that the block is {0:?}, not final")]
    NotFinal(RulingKind),
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSchema,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(rename_all = "lowercase")]
pub enum RulingKind {
    /// R8.
    Final,
    /// A dispute found it invalid (R7).
    Invalid,
    /// A dispute found it valid. It may still become final or be orphaned.
    Upheld,
    /// An ancestor was found invalid, or lapsed.
    Orphaned,
    /// It overran its declared time, and ends without a verdict (R19).
    Lapsed,
    /// A trial found it valid, after a lapse had ended it. It never becomes final.
    Cleared,
    /// A trial found it invalid, after a lapse had ended it.
    Convicted,
}

impl RulingKind {
    /// Whether the block stops being pending by it. The others are wanted only as evidence.
    pub fn is_ending(self) -> bool {
        self == Self::Final || self.is_drop()
    }

    /// Whether it ends the block without making it final.
    pub fn is_drop(self) -> bool {
        matches!(self, Self::Invalid | Self::Orphaned | Self::Lapsed)
    }

    /// The outcome of the dispute or the trial that it ends, if it ends one.
    pub fn outcome(self) -> Option<Verdict> {
        match self {
            Self::Upheld | Self::Cleared => Some(Verdict::Valid),
            Self::Invalid | Self::Convicted => Some(Verdict::Invalid),
            Self::Final | Self::Orphaned | Self::Lapsed => None,
        }
    }
}

/// A decision of the relay chain about an included block.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSchema,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Ruling {
    pub block: BlockId,
    pub serial: Serial,
    pub kind: RulingKind,
    /// How many blocks were invalid, orphaned or lapsed, from the genesis up to and including this
    /// ruling. It numbers those rulings without a gap, so a validator can tell which it lacks.
    pub dropped: u64,
}

impl Ruling {
    /// Its leaf under [`RelayHeader::rulings`].
    pub fn leaf(&self) -> Digest {
        Digest::of("ruling", self)
    }
}

/// Shows that a relay header is final. A header without a certificate of its own is followed by
/// its descendants, up to the first that has one.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
    BorshSchema,
)]
#[serde(deny_unknown_fields)]
#[schema(as = Seal)]
pub struct FinalityCertificate {
    pub headers: Vec<RelayHeader>,
    pub finalization: Finalization,
}

impl FinalityCertificate {
    /// The header that it makes final.
    pub fn verify(&self, validator_set: &ValidatorSet) -> Result<&RelayHeader, ProofError> {
        self.verify_by(|last| self.finalization.finalizes(validator_set, last))
    }

    /// Without the headers before the one that was finalized.
    pub fn of_last(&self) -> Self {
        let headers = Vec::from_iter(self.headers.last().cloned());
        Self { headers, finalization: self.finalization.clone() }
    }

    /// As [`Self::verify`], without pushing any of the relay chain's signatures out of memory.
    pub fn verify_in_letter(
        &self,
        validator_set: &ValidatorSet,
    ) -> Result<&RelayHeader, ProofError> {
        self.verify_by(|last| self.finalization.finalizes_in_letter(validator_set, last))
    }

    fn verify_by(&self, is_final: impl Fn(&Digest) -> bool) -> Result<&RelayHeader, ProofError> {
        let ends = self.headers.first().zip(self.headers.last());
        let (first, last) = ends.ok_or(ProofError::BrokenChain)?;
        if !self.headers.is_sorted_by(|parent, child| child.parent == parent.digest()) {
            return Err(ProofError::BrokenChain);
        }
        let finalized = is_final(&last.digest());
        finalized.then_some(first).ok_or(ProofError::NotFinalized)
    }
}

/// Ties a ruling on a block to a final relay header. With [`RulingKind::Final`] it is the block's
/// *finality proof*.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
    BorshSchema,
)]
#[serde(deny_unknown_fields)]
pub struct Proof {
    /// The version of this format.
    pub version: u8,
    pub genesis: Digest,
    pub header: Header,
    pub ruling: Ruling,
    /// The ruling's place among its relay block's rulings, and its Merkle path.
    pub index: u32,
    pub path: Vec<Digest>,
    #[serde(rename = "seal")]
    pub finality_certificate: FinalityCertificate,
    /// They lead from the network's first genesis to `genesis`. They follow from that genesis, so
    /// validators neither store them nor send them to each other.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub links: Vec<Link>,
    /// A later epoch's word on the block. A server adds it as it answers, and never stores it.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub anchor: Option<Box<Anchor>>,
}

impl Proof {
    /// The only version that a proof of this block has.
    pub fn version_for(header: &Header) -> u8 {
        if header.is_old() { format::PROOF.oldest } else { format::PROOF.version }
    }

    /// The ruling that it proves, of whatever kind. It must be of this very epoch, since each numbers
    /// its serials and drops anew.
    pub fn verify_ruling(&self, validator_set: &ValidatorSet) -> Result<Ruling, ProofError> {
        self.verify_ruling_given(validator_set, false)
    }

    /// The same. `is_certified` says that the caller has verified this very finality certificate.
    pub fn verify_ruling_given(
        &self,
        validator_set: &ValidatorSet,
        is_certified: bool,
    ) -> Result<Ruling, ProofError> {
        format::PROOF.check(self.version)?;
        if self.genesis != validator_set.hash() {
            return Err(ProofError::OtherGenesis);
        }
        if self.version != Self::version_for(&self.header)
            || self.header.is_old() && !validator_set.is_old()
        {
            return Err(ProofError::WrongFormat);
        }
        if self.header.id() != self.ruling.block {
            return Err(ProofError::OtherBlock);
        }
        let root = climb(self.ruling.leaf(), self.index as usize, &self.path);
        let header = match self.finality_certificate.headers.first() {
            Some(header) if is_certified => header,
            _ => self.finality_certificate.verify(validator_set)?,
        };
        if root != Some(header.rulings) {
            return Err(ProofError::NotRuled);
        }
        Ok(self.ruling)
    }

    /// The same, for a proof from any epoch of the network. Retired keys count, and the anchor is not looked at.
    pub fn verify_in_its_epoch(&self, validator_set: &ValidatorSet) -> Result<Ruling, ProofError> {
        format::PROOF.check(self.version)?;
        let ruling = validator_set.in_epoch_of(self, |signers| self.verify_ruling(signers))?;
        if ruling.kind == RulingKind::Final && validator_set.has_left_behind(self) {
            return Err(ProofError::LeftBehind);
        }
        Ok(ruling)
    }

    /// The block that it proves final, on the word of this epoch or a later one.
    pub fn verify(&self, validator_set: &ValidatorSet) -> Result<BlockId, ProofError> {
        self.verify_from(validator_set, validator_set.epoch())
    }

    /// The same, for a caller that trusts the keys of every epoch from the `oldest` on.
    pub fn verify_from(
        &self,
        validator_set: &ValidatorSet,
        oldest: u32,
    ) -> Result<BlockId, ProofError> {
        let Ruling { kind, block, .. } = self.verify_in_its_epoch(validator_set)?;
        if kind != RulingKind::Final {
            return Err(ProofError::NotFinal(kind));
        }
        // Links may be left out only up to the verifier's own epoch.
        let known =
            || validator_set.ancestry().find(|it| it.hash() == self.genesis).map(|it| it.epoch());
        let own = self
            .links
            .last()
            .map(|link| link.epoch)
            .or_else(known)
            .ok_or(ProofError::OtherGenesis)?;
        let newest =
            self.anchor.as_ref().map_or(Ok(own), |it| it.verify(validator_set, (self, own)))?;
        (newest >= oldest).then_some(block).ok_or(ProofError::Retired(newest))
    }
}
