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
use lattice_mail::{Leeway, Opened};
use lattice_protocol::{
    BlockId, Digest, Head, Header, Mail, PartCount, Proof, RulesInfo, SignedHeader, Tip,
    ValidatorIndex,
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
    pub stated: Stated,
    /// Whether it must go by all that was final when it arrived.
    pub is_current: bool,
    /// It gets the newest rules, even if only older ones give its head.
    pub wants_newest: bool,
    /// When its request [began](Event::Approach), if that was before its bundle had come.
    pub began: Option<Moment>,
    pub purpose: Purpose,
    /// How long it may wait for its terms to be certain, if that is longer than usual.
    pub hold_ms: u64,
    /// Whether [`Job::Stage`] must succeed before it is taken.
    pub needs_room: bool,
    /// The same for [`Job::Vet`].
    pub needs_vetting: bool,
}

/// What a team has not left to the gateway of its body's envelope.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stated {
    pub time: bool,
    pub take: bool,
}

impl From<Leeway> for Stated {
    fn from(Leeway { time, take }: Leeway) -> Self {
        Self { time: !time, take: !take }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Purpose {
    #[default]
    Block,
    /// An earlier release has accepted it, so no limit of the queue keeps it out.
    Inherited,
    /// Nothing is taken. It asks for the [`Place`] that its body would get.
    Trial,
    /// The same, once a quorum has listed whether they hold that body there.
    Search,
}

impl Purpose {
    pub fn is_trial(self) -> bool {
        matches!(self, Self::Trial | Self::Search)
    }
}

/// Where a body would go.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "it is passed on at once")]
pub enum Place {
    /// With the terms that it may have there, newest first.
    Free(Tip, Vec<RulesInfo>),
    /// This block has it there already.
    Taken(Header),
}

impl Post {
    /// Its bytes alone decide whether it has an envelope. If the rules did, one bundle could get two
    /// lines across an upgrade, and be called lost where it is final.
    pub fn new(bundle: Bundle, parent: Option<BlockId>) -> Self {
        let opened = Opened::new(bundle.bytes()).ok();
        let mail = opened.as_ref().map(|it| Box::new(it.mail()));
        Self {
            body: mail.as_ref().map_or(bundle.hash(), |mail| mail.body),
            mail,
            bundle,
            parent,
            wishes: Wishes::default(),
            stated: opened.map(|it| it.envelope.leeway.into()).unwrap_or_default(),
            is_current: true,
            wants_newest: false,
            began: None,
            purpose: Purpose::Block,
            hold_ms: 0,
            needs_room: false,
            needs_vetting: false,
        }
    }
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "it is passed once, and never stored")]
pub enum Event {
    /// A post has begun to arrive, so its look can go on beside its upload.
    Approach,
    /// The edge wants a full look.
    Knock,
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
    /// A reader has been told that this block is included.
    Seen(Tip),
    /// The relay chain has ended this block, which a post names as its parent.
    Failed(Tip),
    /// An operator drops all posts from this number on.
    GiveUp(u64),
    /// Validators know a block of the chain that is neither queued here nor included.
    Stray,
    /// The time of [`Producer::wake_ms`](crate::Producer::wake_ms) has come.
    Timer,
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "it is passed on at once")]
pub enum Action {
    /// Each post gets exactly one, unless it is a trial that is placed.
    Reply(Ticket, Result<Receipt, Problem>),
    Placed(Ticket, Place),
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
    /// The same, or the word that only [its own line](crate::Producer::line) has gone on.
    Glance(Moment),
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
    /// The same of the present epoch, at this moment or later.
    HeldSince(Moment),
    /// A third and one's word that the chain's terms, as they are known here, refuse this block.
    Refusal(BlockId),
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
    /// No order was final that it did not know, and no block included but this one and its ancestors.
    OwnLine(Tip),
    Proof(Proof),
    Header(Header),
    Group {
        members: Vec<ValidatorIndex>,
        spares: Vec<ValidatorIndex>,
    },
    Recent,
    Refusal(String),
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
    /// Gives the bundle its room on the disk, so that a full disk refuses a post before it is taken.
    Stage(Bundle),
    /// Checks what the relay chain will check of a bundle's envelope, or of its lack of one.
    Vet { bundle: Bundle, number: u64, parent: BlockId, rules: Digest, parts: PartCount },
    /// An error that does not pass says that no envelope keeps to what the team has stated.
    Prepare(Renewal),
}

/// A queued bundle whose body needs another envelope.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Renewal {
    /// Its envelope says what the team has left to the gateway.
    pub bundle: Bundle,
    pub number: u64,
    pub parent: BlockId,
    pub parent_head: Head,
    pub rules: Digest,
    /// The one that its team has stated.
    pub head: Option<Head>,
    /// By repeats, whatever its envelope says.
    pub stated: Stated,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Run {
    pub bundle: Bundle,
    pub number: u64,
    pub rules: Digest,
    pub parent_head: Head,
    pub cpu_ms: Option<u32>,
    pub parts: PartCount,
    pub has_mail: bool,
    /// Backers have declined it, so it gets only its declared time, without their margin.
    pub is_suspect: bool,
}

impl Run {
    pub(crate) fn of(header: &Header, bundle: Bundle, is_suspect: bool) -> Self {
        let Header { number, rules, parent_head, cpu_ms, parts, .. } = *header;
        let has_mail = header.mail.is_some();
        Self { bundle, number, rules, parent_head, cpu_ms, parts, has_mail, is_suspect }
    }
}

#[derive(Clone, Debug)]
pub enum Output {
    ChunkRoot(Digest),
    /// With the milliseconds that a backer would count.
    Head(Head, u32),
    /// Never the bundle that was given.
    Prepared(Bundle, Box<Mail>, Head),
    Done,
}
