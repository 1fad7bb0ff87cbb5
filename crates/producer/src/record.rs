//! What the log holds. Each record is a fact that stays true, so they may be read in any order, twice,
//! or together with a backup's.

use crate::mail::Fact;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lattice_protocol::{
    Digest, Head, Header, Line, Mail, PartCount, Proof, QuickProof, RulingKind,
};
use std::{cmp::Ordering, fmt, ops::Range};

/// The version of the records' keys and bytes.
pub const LOG_VERSION: u8 = 1;
/// How many numbers a post is remembered for after its end.
pub(crate) const REMEMBERED: u64 = 512;

/// A post's lasting name. Its blocks' ids change with the epoch, the terms and the parent's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct PostId {
    pub number: u64,
    pub line: Line,
}

impl PostId {
    pub fn of(header: &Header) -> Self {
        Self { number: header.number, line: header.line }
    }

    /// It sorts before every post with this number.
    pub(crate) fn first_at(number: u64) -> Self {
        Self { number, line: Line::ZERO }
    }

    pub fn parent_of(header: &Header) -> Self {
        Self { number: header.number.saturating_sub(1), line: header.parent_line }
    }
}

impl From<lattice_protocol::Tip> for PostId {
    fn from(tip: lattice_protocol::Tip) -> Self {
        Self { number: tip.number, line: tip.line }
    }
}

/// A block's data. It is compared by its hash.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    hash: Digest,
    bytes: Bytes,
}

impl Bundle {
    /// It hashes the bytes, so keep it off the event loop.
    pub fn new(bytes: Bytes) -> Self {
        Self { hash: Mail::hash_of(&bytes), bytes }
    }

    pub fn hash(&self) -> Digest {
        self.hash
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// For a block's own bundle, whose envelope the edge has checked against the header.
    pub(crate) fn has_the_line_of(&self, header: &Header) -> bool {
        let body = header.mail.as_ref().map_or(self.hash, |mail| mail.body);
        header.line == header.parent_line.then_hash(body)
    }
}

impl PartialEq for Bundle {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl Eq for Bundle {}

impl PartialOrd for Bundle {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Bundle {
    fn cmp(&self, other: &Self) -> Ordering {
        self.hash.cmp(&other.hash)
    }
}

impl fmt::Debug for Bundle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} of {} bytes", self.hash, self.bytes.len())
    }
}

/// What a post has stated. Every block that is signed for it keeps to that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Wishes {
    /// It spares the run of the rules.
    pub head: Option<Head>,
    /// The hash of the terms, or of their module.
    pub rules: Option<Digest>,
    pub cpu_ms: Option<u32>,
    pub parts: PartCount,
}

/// What is learned of a team's wishes once its body is queued. It limits the body's later envelopes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Wish {
    Time,
    Take,
    Head(Head),
    /// The block has come from validators, and its team may have stated this at another gateway.
    PerhapsHead(Head),
    /// Its team has then posted it here without a head.
    AnyHead,
}

/// A block was made for a post. The signature is left out, so that a new key can take the queue over.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed {
    /// Counts the posts that this log has taken. A post that is signed again keeps its turn.
    pub turn: u64,
    pub epoch: u32,
    pub header: Header,
    pub bundle: Digest,
    /// The module of the terms that it names.
    pub module: Digest,
    pub wishes: Wishes,
    /// Its parent was in this queue, so a log without that has lost it.
    pub is_on_own: bool,
    /// Its terms were not in force yet, so a start that has not had a look cannot confirm it.
    pub is_early: bool,
}

impl Signed {
    pub fn bundle_key(&self) -> Key {
        Key::new(BUNDLE, self.header.number, &self.bundle)
    }
}

/// Why a post is no longer offered. None of these says that its body cannot become final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Cause {
    /// The rules do not give its block's head, on this machine.
    Flaw(String),
    /// The relay chain has ended its block.
    Ruled(RulingKind),
    /// The chain's terms, or an operator, leave it no way.
    Barred(String),
    /// An ancestor's block has a flaw or a ruling.
    FailedAncestor,
    BarredAncestor,
    /// Its backers decline it for its time.
    Slow(String),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "a record lives until its batch is written")]
pub enum Record {
    Bundle {
        number: u64,
        bundle: Bundle,
    },
    Signed(Signed),
    /// It holds for the post's turns up to this one, so posting it again undoes it.
    Dropped {
        post: PostId,
        turn: u64,
        cause: Cause,
    },
    /// It has ended a post, and may expire on the network.
    Final(Proof),
    /// The log has all that its gateway had stored in the epochs before this one. Leave it out of a start
    /// that has found a stretch of the log damaged.
    Recovered {
        epoch: u32,
    },
    /// That record could not be read. A bundle's is only given to a start, and never written.
    Lacks(Key),
    /// An operator has let another post take its place.
    GivenUp(Key),
    Mail(Fact),
    /// Its team may have been told that the block is final.
    Quick(QuickProof),
    /// It holds from this turn until the post is dropped.
    Wished {
        post: PostId,
        turn: u64,
        wish: Wish,
    },
}

const BUNDLE: u8 = 0;
const SIGNED: u8 = 1;
/// Where a block's key has the starts of its line and of its parent's.
const LINE: Range<usize> = 9..17;
const PARENT_LINE: Range<usize> = 17..25;

/// A record's name in the log. Its kind and number can be read, so a damaged record still tells them.
/// A block's also tells its post and that post's parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Key(pub [u8; 32]);

impl Key {
    pub(crate) fn new(kind: u8, number: u64, rest: &impl BorshSerialize) -> Self {
        let mut key = Digest::of("producer record", rest).0;
        key[0] = kind;
        key[1..9].copy_from_slice(&number.to_be_bytes());
        Self(key)
    }

    /// A start reads all other records. Bundles are read when they are needed.
    pub fn is_bundle(self) -> bool {
        self.0[0] == BUNDLE
    }

    pub(crate) fn is_signed(self) -> bool {
        self.0[0] == SIGNED
    }

    pub fn number(self) -> u64 {
        u64::from_be_bytes(*self.0[1..].first_chunk().expect("a key has a number"))
    }

    /// Whether it names a block of this post.
    pub(crate) fn is_of(self, post: PostId) -> bool {
        self.number() == post.number && post.line.0.starts_with(&self.0[LINE])
    }

    pub(crate) fn is_on(self, parent: PostId) -> bool {
        self.number() == parent.number + 1 && parent.line.0.starts_with(&self.0[PARENT_LINE])
    }
}

impl Record {
    pub fn key(&self) -> Key {
        match self {
            Self::Bundle { number, bundle } => Key::new(BUNDLE, *number, &bundle.hash),
            Self::Signed(signed) => {
                let (header, mut key) =
                    (&signed.header, Key::new(SIGNED, signed.header.number, signed));
                key.0[LINE].copy_from_slice(&header.line.0[..LINE.len()]);
                key.0[PARENT_LINE].copy_from_slice(&header.parent_line.0[..PARENT_LINE.len()]);
                key
            }
            Self::Dropped { post, turn, .. } => Key::new(2, post.number, &(post, turn)),
            Self::Final(proof) => Key::new(3, proof.header.number, &()),
            Self::Recovered { epoch } => Key::new(4, 0, epoch),
            Self::Lacks(key) => Key::new(5, key.number(), key),
            Self::GivenUp(key) => Key::new(6, key.number(), key),
            Self::Quick(proof) => Key::new(7, proof.header.number, &()),
            Self::Wished { post, turn, wish } => Key::new(8, post.number, &(post, turn, wish)),
            Self::Mail(fact) => fact.key(),
        }
    }

    /// Its deadline in the log, which counts in block numbers. No clock can then cost a record.
    pub fn kept_until(&self) -> u64 {
        match self {
            Self::Bundle { number, .. } => *number,
            Self::Signed(Signed { header, .. }) | Self::Final(Proof { header, .. }) => {
                header.number.saturating_add(REMEMBERED)
            }
            Self::Dropped { post, .. } | Self::Wished { post, .. } => {
                post.number.saturating_add(REMEMBERED)
            }
            Self::Recovered { .. } => u64::MAX,
            Self::Lacks(key) | Self::GivenUp(key) => key.number().saturating_add(REMEMBERED),
            Self::Quick(proof) => proof.header.number.saturating_add(REMEMBERED),
            Self::Mail(fact) => fact.kept_until(),
        }
    }
}
