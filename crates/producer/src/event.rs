//! All that passes between the core and its *edge*, which has the clock, the disk and the sockets.

use crate::{
    deliver::{Call, Links, Outcome, Request},
    log::{Batch, Synced},
    mail,
    queue::Receipt,
    record::{Bundle, Key, Wishes},
    view::{Moment, Proven},
};
use lattice_http::{Problem, wire::BlockStatus};
use lattice_mail::Opened;
use lattice_protocol::{
    BlockId, Digest, Head, Header, Mail, PartCount, Proof, SignedHeader, ValidatorIndex,
};

/// The edge's name for a post that waits for its reply.
pub type Ticket = u64;

/// A team's request for a block.
#[derive(Clone, Debug)]
pub struct Post {
    pub bundle: Bundle,
    /// The hash of the bundle without its envelope.
    pub body: Digest,
    /// What its envelope says, if it has one.
    pub mail: Option<Box<Mail>>,
    /// Any id that the parent has had. Without one, it goes on top of the queue.
    pub parent: Option<BlockId>,
    pub wishes: Wishes,
    /// Whether it must go by all that was final when it arrived.
    pub is_current: bool,
}

impl Post {
    /// Its bytes alone decide whether it has an envelope. If the rules did, one bundle could get two
    /// lines across an upgrade, and be called lost where it is final.
    pub fn new(bundle: Bundle, parent: Option<BlockId>) -> Self {
        let mail = Opened::new(bundle.bytes()).ok().map(|it| Box::new(it.mail()));
        Self {
            body: mail.as_ref().map_or(bundle.hash(), |mail| mail.body),
            mail,
            bundle,
            parent,
            wishes: Wishes::default(),
            is_current: true,
        }
    }
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "it is passed once, and never stored")]
pub enum Event {
    Post(Ticket, Post),
    /// An error is either a verified denial or has a passing code.
    Answer(Ask, Result<Answer, Problem>),
    Ran(Job, Result<Output, Problem>),
    Called(Call, Outcome),
    Mail(mail::Event),
    Synced(Synced),
    /// A batch could not be written. The edge goes on trying, so it may yet be.
    DiskFails,
    Links(Links),
    /// The time of [`Producer::wake_ms`](crate::Producer::wake_ms) has come.
    Timer,
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "it is passed on at once")]
pub enum Action {
    /// Each post gets exactly one.
    Reply(Ticket, Result<Receipt, Problem>),
    /// A post has reached another stage, or has got another block.
    Tell(BlockStatus),
    /// Batches are written in this order. Each ends in [`Event::Synced`].
    Append(Batch),
    /// The log may forget the records that are [kept](crate::Record::kept_until) until less than this.
    Prune(u64),
    /// Each ends in one [`Event::Answer`], within a time limit of the edge's.
    Ask(Ask),
    /// Each ends in one [`Event::Ran`].
    Run(Job),
    Call(Call, Request),
    Mail(mail::Action),
}

/// A question for the network or the disk. The edge verifies the answer, and finds the epoch to ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ask {
    /// The chain, with all that is final anywhere now.
    Look(Moment),
    /// The chain once it differs from [`Producer::proven`](crate::Producer::proven), or in a few
    /// seconds at any greater height.
    News,
    /// The finality proof of this number, as soon as there is one. `expired` denies it.
    Final(u64),
    /// The proof that a dispute or a lapse has ended this block.
    Ruling(BlockId),
    /// A block's header. A denial counts only for the post that has asked, since it soon goes stale.
    Header(BlockId, Option<Ticket>),
    /// The chain's backers in this epoch.
    Group(u32),
    /// Succeeds if a saved certificate of this tick has its whole day left.
    Recent(u64),
    /// What a quorum of this epoch [lists](crate::recover::Lists) above the final tip. `expired` says
    /// that the epoch has retired.
    Held(u32),
    /// The bundle of a block that this epoch may have stored. A denial says that too few hold it, or that
    /// a dispute or a lapse has ended the block.
    Stored(u32, BlockId),
    /// A bundle from the log. A post that asks gets a reading of its own.
    Bundle(Key, Option<Ticket>),
}

#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "only the small ones are stored")]
pub enum Answer {
    Chain(Proven),
    Proof(Proof),
    Header(Header),
    Group {
        members: Vec<ValidatorIndex>,
        spares: Vec<ValidatorIndex>,
    },
    Recent,
    /// `is_oldest` if no earlier epoch that still serves has had the chain.
    Held {
        headers: Vec<SignedHeader>,
        is_oldest: bool,
    },
    Bundle(Bundle),
}

/// Work that takes too long for the event loop.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Job {
    /// The root of the bundle's chunks among so many validators.
    Encode { bundle: Bundle, validators: usize },
    /// It fails with `invalid-block` or `too-slow` where a backer would.
    Rules(Run),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Run {
    pub bundle: Bundle,
    pub number: u64,
    pub rules: Digest,
    pub parent_head: Head,
    pub cpu_ms: Option<u32>,
    pub parts: PartCount,
    /// Backers have declined it, so it gets only its declared time, without their margin.
    pub is_suspect: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Output {
    ChunkRoot(Digest),
    Head(Head),
}
