//! The kinds of entry, and all that pools and blocks need to know about each.
//!
//! A new kind needs a variant of [`Kind`], and a line in each `match` of this file.

use crate::{Load, MAX_CHAINS};
use lattice_protocol::{Attestation, Digest, Entry, Serial, ValidatorIndex};

/// In the order in which they get a block's spare room. Each may rest on those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Nonce,
    /// With the steps of the clock, and the word that a majority is busy.
    Tick,
    Beacon,
    Readers,
    Votes,
    Late,
    Evidence,
    Commitment,
    Certificate,
    Candidate,
    Seat,
    Change,
    Held,
    ChainUpdate,
}

/// How many kinds there are.
pub const KINDS: usize = Kind::ChainUpdate as usize + 1;

struct Terms {
    /// How many signatures one entry has.
    signatures: usize,
    /// The percentages of a block's bytes and signatures that no other kind can take from it.
    share: (usize, usize),
    /// How many entries one sender may have waiting in a pool.
    room: usize,
}

impl Kind {
    pub fn of(entry: &Entry) -> Self {
        match entry {
            Entry::Nonce(_) => Self::Nonce,
            Entry::Attested(it) if matches!(it.attestation, Attestation::Held { .. }) => Self::Held,
            Entry::Attested(_) => Self::Tick,
            Entry::Beacon(_) => Self::Beacon,
            Entry::Votes(_) => Self::Votes,
            Entry::Readers(_) => Self::Readers,
            Entry::Late(_) => Self::Late,
            Entry::Commitment(_) => Self::Commitment,
            Entry::Evidence(_) => Self::Evidence,
            Entry::Certificate(_) => Self::Certificate,
            Entry::Candidate(_) => Self::Candidate,
            Entry::Seat(_) => Self::Seat,
            Entry::Change(_) => Self::Change,
            Entry::ChainUpdate(_) => Self::ChainUpdate,
        }
    }

    fn terms(self) -> Terms {
        let terms = |signatures, share, room| Terms { signatures, share, room };
        match self {
            Self::Nonce => terms(1, (1, 2), 1),
            // A pairing takes as long as about thirty signatures.
            Self::Tick => terms(30, (1, 2), 8),
            Self::Held => terms(30, (1, 2), 256),
            Self::Beacon => terms(1, (1, 2), 64),
            Self::Votes => terms(1, (20, 30), 1),
            Self::Readers => terms(0, (1, 0), 1),
            Self::Late => terms(1, (2, 2), 1),
            Self::Commitment => terms(1, (10, 10), 4),
            Self::Evidence => terms(0, (3, 0), 16),
            Self::Certificate => terms(0, (30, 0), 128),
            // Enough for the most inclusions, so that a burst of blocks takes one round.
            Self::Candidate => terms(4, (25, 50), 64),
            Self::Seat => terms(1, (1, 1), 64),
            Self::Change => terms(1, (1, 1), 16),
            // Room for one of each owner and one of the registrar, so that owners cannot fill it.
            Self::ChainUpdate => terms(1, (1, 2), 2 * MAX_CHAINS),
        }
    }

    /// How many sums one entry counts as, and the percentage of them that is kept for the kind.
    fn sums(self) -> (usize, usize) {
        match self {
            Self::Certificate => (1, 75),
            // It is verified singly, and liars can make any amount of it.
            Self::Evidence => (4, 25),
            _ => (0, 0),
        }
    }

    pub(crate) fn room(self) -> usize {
        self.terms().room
    }

    /// What an entry of this kind and size takes of a block.
    pub fn load(self, bytes: usize) -> Load {
        let inclusions = usize::from(self == Self::Candidate);
        Load { bytes, signatures: self.terms().signatures, inclusions, sums: self.sums().0 }
    }

    /// Whether entries of this kind that take `used` have had their guaranteed share of `limit`.
    pub fn has_had_share(self, used: Load, limit: Load) -> bool {
        let Terms { signatures, share, .. } = self.terms();
        used.bytes * 100 >= limit.bytes * share.0
            || (signatures > 0 && used.signatures * 100 >= limit.signatures * share.1)
            || (self.sums().0 > 0 && used.sums * 100 >= limit.sums * self.sums().1)
    }
}

/// Entries with one name do the same job, so a leader needs only one of them that is valid. They
/// may differ: each of a block's backers has a saved certificate of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub kind: Kind,
    /// Within a kind, lower keys go into a block first.
    pub key: u64,
}

impl Name {
    pub fn of(entry: &Entry) -> Self {
        let owned = |number: Serial, owner: ValidatorIndex| number << 16 | u64::from(owner);
        let key = match entry {
            Entry::Nonce(nonce) => nonce.body.validator.into(),
            Entry::Attested(attested) => match &attested.attestation {
                Attestation::Tick { number } => *number,
                // The longest step goes first.
                Attestation::Clock { to_ms, .. } => !to_ms,
                Attestation::Busy { slot } => *slot | 1 << 62,
                Attestation::Held { block, .. } => Digest(block.0).number(),
            },
            Entry::Beacon(beacon) => beacon.height,
            // A validator's newer votes hold all of its older ones that are still of use.
            Entry::Votes(votes) => votes.body.validator.into(),
            Entry::Readers(readers) => readers.validator.into(),
            Entry::Late(late) => late.body.validator.into(),
            Entry::Commitment(commitment) => {
                owned(commitment.body.number, commitment.body.validator)
            }
            Entry::Evidence(all) => all.serial,
            Entry::Certificate(certificate) => certificate.approvals.serial,
            // A key's holder can sign these in endless ways, which must not make new names.
            Entry::Candidate(one) => Digest::of("name", &one.header.body).number(),
            Entry::Seat(header) => Digest::of("name", &header.body).number(),
            Entry::Change(change) => crate::change::key(change),
            Entry::ChainUpdate(chain_update) => chain_update.body.place().number(),
        };
        Self { kind: Kind::of(entry), key }
    }
}

/// The length of an entry's encoding.
pub fn entry_bytes(entry: &Entry) -> usize {
    borsh::object_length(entry).expect("an entry can be encoded")
}
