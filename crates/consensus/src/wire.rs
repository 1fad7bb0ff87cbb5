//! Everything that the relay chain sends. It is public so that audits can read it and drills can
//! forge it.

use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, ReadExt};
use commonware_consensus::{
    simplex::types::{Certificate, Proposal, Vote},
    types::Round,
};
use lattice_erasure::Chunk;
use lattice_protocol::{
    BlsSignature, Digest, EngineDigest, EngineScheme, Entry, FinalityCertificate, Finalization,
    Signers, ValidatorIndex, ValidatorSet,
};

pub type EngineVote = Vote<EngineScheme, EngineDigest>;
pub type EngineCertificate = Certificate<EngineScheme, EngineDigest>;

/// A message on [`Lane::Engine`](lattice_net::Lane::Engine).
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::VariantNames, BorshSchema,
)]
#[strum(serialize_all = "snake_case")]
pub enum EngineMessage {
    /// The sender's own [`EngineVote`]. With `again` it has waited in vain for the certificate.
    Vote { vote: Bytes, again: bool },
    /// An [`EngineCertificate`].
    Certificate(Bytes),
    /// The engine's own requests for missing certificates, and their answers.
    Resolver(Bytes),
    /// "I am up, and will take my turns as leader or collector until this view."
    Ready { view: u64 },
    /// "I am starting: what have you seen me sign?" (R11)
    Hello,
    /// The answer to `Hello`.
    Shown(Shown),
    /// "I have this view's notarization on disk, and mean to vote to finalize it" (R11). With
    /// `again` the sender has waited in vain for `Intents`.
    Intent { view: u64, signature: BlsSignature, again: bool },
    /// The sum of a quorum's intents, which lets the votes to finalize leave.
    Intents { view: u64, signers: Signers, signature: BlsSignature },
    /// "This view is hurried, and I have no block to vote for." It binds the sender to nothing.
    Complaint { view: u64, signature: BlsSignature },
    /// The sum of a majority's complaints, on which everybody votes to skip the view.
    Complaints { view: u64, signers: Signers, signature: BlsSignature },
    /// A leader's [`EngineVote`] to notarize, at second hand.
    Proposal(Bytes),
    /// To its leader: "This view is hurried, so do not wait for work."
    Hurry { view: u64 },
}

/// The newest signatures of a starting validator that a peer holds, and how far the peer has got.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSchema, BorshSerialize, BorshDeserialize)]
pub struct Shown {
    /// At most one of each [`Kind`].
    pub votes: Vec<Bytes>,
    /// Certificates that name it as a signer, at most one of each [`Kind`].
    pub certificates: Vec<Bytes>,
    /// The peer's newest finalization, whoever signed it, as an [`EngineCertificate`].
    pub newest: Option<Bytes>,
    /// The peer's newest notarization and nullification, whoever signed them.
    pub unfinalized: Vec<Bytes>,
    /// The peer has lost its own record, so it may have seen later certificates than these.
    pub fenced: bool,
    /// The newest view that the peer has voted to skip, and for which it will so send no intent.
    pub skipped: u64,
}

/// A message on [`Lane::Log`](lattice_net::Lane::Log).
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::VariantNames, BorshSchema,
)]
#[strum(serialize_all = "snake_case")]
pub enum ConsensusMessage {
    /// For a coming leader's pool.
    Entries(Vec<Entry>),
    /// An encoded [`RelayBlock`](lattice_protocol::RelayBlock), from its leader.
    Block(Bytes),
    /// With `relay`, the block's leader asks the receiver to pass it on to its group.
    Piece { piece: Piece, relay: bool },
    /// Answered by the `Piece` with this index, and not at all by a peer that lacks the block. The
    /// asker does not know the block's size, so it says how many others it has asked in this round,
    /// and a peer does not answer if those should be enough.
    WantBlock { block: Digest, piece: u16, others: u16 },
    /// Answered by `Finals`.
    WantFinals { from: u64 },
    /// Final blocks from this height on: as many as the sender has, and as fit.
    Finals { from: u64, blocks: Vec<CertifiedBlock> },
    /// Answered by `Snapshot`. For piece 0 the height is ignored, and the peer chooses.
    WantSnapshot { height: u64, piece: u32 },
    /// A piece of an encoded `(FinalityCertificate, State)`. With no `pieces` the sender has none to give.
    Snapshot { height: u64, piece: u32, pieces: u32, bytes: Bytes },
    /// "Nothing is final, and a block is ahead of my clock." Answered by `Time`.
    WantTime,
    /// The sender's own wall clock.
    Time { time_ms: u64 },
}

impl ConsensusMessage {
    /// Whether this encodes `Entries`, which only a coming leader needs to read.
    pub fn is_for_leaders(encoded: &[u8]) -> bool {
        encoded.first() == Some(&0)
    }
}

/// One erasure-coded piece of a relay block. The code follows from the block's length.
#[derive(Clone, Debug, PartialEq, Eq, BorshSchema, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    pub view: u64,
    pub block: Digest,
    /// The Merkle root of all the pieces.
    pub root: [u8; 32],
    pub block_bytes: u32,
    pub chunk: Chunk,
}

/// An encoded relay block, and the proof that it is final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSchema, BorshSerialize, BorshDeserialize)]
pub struct CertifiedBlock {
    pub finality_certificate: FinalityCertificate,
    pub block: Bytes,
}

macro_rules! codec {
    ($($message:ty),*) => {$(
        impl $message {
            pub fn encode(&self) -> Bytes {
                lattice_protocol::encode(self).into()
            }

            pub fn decode(bytes: &[u8]) -> Option<Self> {
                lattice_protocol::decode(bytes).ok()
            }
        }
    )*};
}

codec!(EngineMessage, ConsensusMessage);

/// The kind of a vote, or of the certificate made of such votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    Notarize,
    Nullify,
    Finalize,
}

/// What a vote or a certificate is about.
///
/// One signer contradicts itself with two payloads for one view and kind, or with both `Nullify`
/// and `Finalize` in one view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct About {
    pub view: u64,
    pub kind: Kind,
    /// The relay header's digest. `Nullify` has none.
    pub payload: Option<Digest>,
}

impl About {
    /// Reads the beginning of an encoded vote or certificate. It checks no signature.
    pub fn read(encoded: &Bytes) -> Option<Self> {
        let mut rest = encoded.clone();
        let kinds = [Kind::Notarize, Kind::Nullify, Kind::Finalize];
        let kind = *kinds.get(usize::from(u8::read(&mut rest).ok()?))?;
        let (round, payload) = if kind == Kind::Nullify {
            (Round::read(&mut rest).ok()?, None)
        } else {
            let proposal = Proposal::<EngineDigest>::read(&mut rest).ok()?;
            (proposal.round, Some(Digest(proposal.payload.0)))
        };
        (round.epoch().get() == 0).then_some(Self { view: round.view().get(), kind, payload })
    }
}

/// Reads the certificate in a message of the engine's resolver, if that is an answer with one.
pub(crate) fn fetched(message: &Bytes) -> Option<About> {
    const ANSWER: u8 = 1;
    let mut rest = message.clone();
    let (_request, tag) = (u64::read(&mut rest).ok()?, u8::read(&mut rest).ok()?);
    About::read(&Bytes::decode_cfg(rest, &(..).into()).ok().filter(|_| tag == ANSWER)?)
}

/// Decodes a vote without checking its signature.
pub fn vote(encoded: &Bytes) -> Option<EngineVote> {
    EngineVote::decode(encoded.clone()).ok()
}

/// Decodes a certificate without checking its signature.
pub fn certificate(validator_set: &ValidatorSet, encoded: &Bytes) -> Option<EngineCertificate> {
    EngineCertificate::decode_cfg(encoded.clone(), &validator_set.thresholds().size()).ok()
}

/// Whom a certificate names as its signers.
pub fn signers(certificate: &EngineCertificate) -> impl Iterator<Item = ValidatorIndex> + '_ {
    let signed = match certificate {
        Certificate::Notarization(notarization) => &notarization.certificate,
        Certificate::Nullification(nullification) => &nullification.certificate,
        Certificate::Finalization(finalization) => &finalization.certificate,
    };
    signed.signers.iter().map(|signer| signer.get() as ValidatorIndex)
}

/// An encoded certificate of the kind `Finalize`, as a finality certificate holds it: without the
/// kind.
pub(crate) fn finalization(certificate: &Bytes) -> Finalization {
    Finalization(certificate.slice(1..))
}

/// The reverse of [`finalization`].
pub(crate) fn tagged(finalization: &Finalization) -> Bytes {
    [&[Kind::Finalize as u8][..], &finalization.0].concat().into()
}
