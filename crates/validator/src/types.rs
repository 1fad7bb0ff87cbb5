//! What callers give a validator, and what they get back.

use crate::Limit;
use bytes::Bytes;
use lattice_consensus::Mode;
use lattice_protocol::{BlockId, Place, Proof, SignedHeader, ValidatorIndex};
use lattice_relay::{Pending, Refusal};
use std::sync::Arc;

/// Why a validator cannot start, or must stop.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("these keys belong to no validator of this genesis")]
    Stranger,
    #[error("the beacon share in these keys is not the one that the genesis lists")]
    WrongShare,
    #[error(transparent)]
    Disk(#[from] lattice_store::Error),
    #[error("the relay log failed: {0}")]
    Log(String),
    #[error(
        "two checks of block {0} disagreed, so this machine computes wrongly; \
         test its memory and processor before starting it again"
    )]
    Contradiction(BlockId),
    #[error("the validator's runtime stopped")]
    Stopped,
}

/// A block as its producer hands it to a backer.
#[derive(Clone, Debug)]
pub struct HandIn {
    pub header: SignedHeader,
    /// All whom the producer is asking. In this order they share the distribution of the chunks.
    pub backers: Vec<ValidatorIndex>,
    pub bundle: Bytes,
}

/// Why a backer did not back a block. This is one validator's word.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Declined {
    #[error("{0}")]
    Refused(Refusal),
    #[error("the producer's signature is not valid for this network")]
    BadSignature,
    #[error("this validator does not back that chain now")]
    NotBacker,
    #[error("the bundle does not have the header's length and chunk root")]
    WrongBundle,
    #[error("the block is invalid: {0}")]
    Invalid(String),
    #[error(transparent)]
    Limit(#[from] Limit),
    #[error("this validator's machine failed to check the block")]
    Fault,
    #[error("this validator is catching up")]
    NotSynced,
    #[error("the block is already included")]
    AlreadyIncluded,
}

impl From<Refusal> for Declined {
    fn from(refusal: Refusal) -> Self {
        match refusal.retry_after_ms() {
            Some(_) => Self::Limit(Limit::Relay(refusal)),
            None => Self::Refused(refusal),
        }
    }
}

impl Declined {
    /// When asking this backer again may help.
    pub fn retry_after_ms(&self) -> Option<u64> {
        match self {
            Self::Limit(limit) => Some(limit.retry_after_ms()),
            Self::Fault | Self::NotSynced => Some(1000),
            _ => None,
        }
    }
}

/// Why a question about a block has no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Missing {
    #[error("no such block is known")]
    Unknown,
    #[error(
        "nobody has a record of the block: it was never saved, or is older than proofs are kept"
    )]
    NoRecord,
    #[error("the block has expired: its chunks are no longer kept")]
    Expired,
    #[error("the block's producer encoded it badly, so it rebuilds only to \"invalid\"")]
    BadEncoding,
    #[error("too few validators answered")]
    Unavailable,
    #[error("this validator is catching up")]
    NotSynced,
    #[error("this validator is answering too many requests")]
    Busy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Received,
    Backed,
    Saved,
    Included,
    Approved,
    Disputed,
    Final,
    Invalid,
    Orphaned,
}

/// What a validator knows of a block.
#[derive(Clone, Debug)]
pub struct Known {
    pub header: SignedHeader,
    pub stage: Stage,
    /// With its timeline, once it is included.
    pub place: Place,
    /// When this validator had its chunk on disk, by its own clock. The block may not be saved.
    pub saved_ms: Option<u64>,
    /// Proves that it is final, invalid or orphaned.
    pub proof: Option<Proof>,
    pub pending: Option<Arc<Pending>>,
}

impl Known {
    pub(crate) fn unruled(header: SignedHeader, stage: Stage) -> Self {
        Self { header, stage, place: Place::default(), saved_ms: None, proof: None, pending: None }
    }

    pub(crate) fn pending(pending: Arc<Pending>) -> Self {
        let stage = match (pending.is_disputed(), pending.approved) {
            (true, _) => Stage::Disputed,
            (false, true) => Stage::Approved,
            (false, false) => Stage::Included,
        };
        let known = Self::unruled(pending.header.clone(), stage);
        let place = Place { timeline: Some(pending.timeline()), ..Place::default() };
        Self { place, pending: Some(pending), ..known }
    }
}

/// How far the restoring of missing chunks has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// Chunks and proofs known to be missing, plus one while more may yet be found. Zero means done.
    pub missing: u64,
    /// How many of `missing` are also `unsure`. Repair has then done all that it can.
    pub in_doubt: u64,
    /// Chunks that it lacks of blocks that were never included, and may never have been saved.
    pub unsure: u64,
    pub restored: u64,
    /// This start has got back what earlier runs held. It then stays so.
    pub is_restored: bool,
    /// Its disk was new, damaged or known to be old.
    pub had_lost_data: bool,
    pub disk: DiskFaults,
}

/// What is wrong with this validator's own disk just now. No liar can cause these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskFaults {
    /// It may be reading nothing at all.
    pub is_out: bool,
    /// It has lost something while this start was running, which is not back yet.
    pub is_damaged: bool,
    /// It takes no new chunk.
    pub is_full: bool,
}

#[derive(Clone, Debug)]
pub struct Status {
    pub height: u64,
    /// Caught up and voting.
    pub synced: bool,
    /// The age of the newest relay block, or the time since the state was last known to be current.
    /// No wrong clock and no slow feed of old blocks can hold it below `stall_ms` for long.
    pub lag_ms: u64,
    pub mode: Mode,
    pub peers: usize,
    pub repair: Progress,
    pub checks_begun: u64,
    pub checks_waiting: usize,
    /// The longest that a block which was saved here has been due and not included, in relay time.
    pub inclusion_wait_ms: u64,
    /// Verdicts of this validator that were refuted (R8).
    pub alarms: u64,
}
