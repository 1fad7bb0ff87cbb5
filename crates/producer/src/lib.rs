//! What a chain's producer decides, as a state machine without I/O.
//!
//! Its *edge* gives it each [`Event`] with [`Producer::handle`], and carries out all that
//! [`Producer::poll`] then gives. An event only adds a fact to the state. One pass then works out all that
//! follows: `follow` ends posts by proofs, `path` finds those to offer, `recover` adds those that the log
//! has lost, `admit` answers new ones, and `deliver` deals with backers. `docs/gateway.md` has the design.

mod admit;
pub mod deliver;
mod event;
mod facts;
mod fit;
mod follow;
mod invariants;
mod log;
pub mod mail;
mod path;
mod queue;
mod quick;
mod record;
pub mod recover;
mod shortage;
mod sign;
mod terms;
mod timing;
mod view;
mod wants;

pub use admit::{disk_fails, failed, in_doubt};
pub use event::{
    Action, Answer, Ask, Event, Job, Output, Place, Post, Purpose, Renewal, Run, Stated, Ticket,
};
pub use facts::Listed;
pub use log::{Batch, Synced};
pub use queue::Receipt;
pub use record::{Bundle, Cause, Key, LOG_VERSION, PostId, Record, Signed, Wish, Wishes};
pub use terms::chosen;
pub use view::{Moment, Proven, begins_a_line};

use admit::{Arrival, Spent};
use deliver::{Config, Deliveries, Outcome};
use lattice_mail::Senders;
use lattice_protocol::{ChainName, SigningKey};
use log::{Log, Written};
use path::Path;
use queue::{Block, Queue};
use rand::{SeedableRng, rngs::StdRng};
use recover::Recovery;
use std::collections::VecDeque;
use view::{Looks, View};
use wants::Wants;

/// Of one pass. Each but the last takes some post a step further, and a queue has a few hundred.
const MOST_TURNS: u32 = 10_000;

pub struct Producer {
    chain: ChainName,
    key: SigningKey,
    config: Config,
    /// Its replies are promises to a team. The library is its own team, and has no disk.
    is_gateway: bool,
    rng: StdRng,
    now: Moment,
    log: Log,
    /// The log has been told to forget the bundles below this number.
    horizon: u64,
    queue: Queue,
    view: View,
    quick: quick::QuickProofs,
    looks: Looks,
    spent: Spent,
    timing: timing::Timing,
    refused: fit::Refused,
    path: Path,
    recovery: Recovery,
    /// The posts that wait for their replies, oldest first.
    arrivals: Vec<Arrival>,
    deliveries: Deliveries,
    mail: mail::Desk,
    asks: Wants<Ask, Answer>,
    jobs: Wants<Job, Output>,
    actions: VecDeque<Action>,
    wake_ms: u64,
    marks: invariants::Marks,
}

impl Producer {
    /// Resumes from the synced `records`, in any order. Bundles may be left out.
    /// Give each record that cannot be read as [`Record::Lacks`]. Its first event is due at
    /// once, and `seed` decides only whom it asks.
    pub fn new(
        chain: ChainName,
        key: SigningKey,
        seed: u64,
        records: impl IntoIterator<Item = Record>,
    ) -> Self {
        Self::with_senders(chain, key, Senders::default(), seed, records)
    }

    /// The same, for a chain that takes the messages of these `senders`.
    pub fn with_senders(
        chain: ChainName,
        key: SigningKey,
        senders: Senders,
        seed: u64,
        records: impl IntoIterator<Item = Record>,
    ) -> Self {
        let mut producer = Self {
            mail: mail::Desk::new(chain.clone(), senders),
            chain,
            key,
            config: Config::default(),
            is_gateway: true,
            rng: StdRng::seed_from_u64(seed),
            now: Moment::default(),
            log: Log::default(),
            horizon: 0,
            queue: Queue::default(),
            view: View::default(),
            quick: Default::default(),
            looks: Looks::default(),
            spent: Spent::default(),
            timing: Default::default(),
            refused: Default::default(),
            path: Path::default(),
            recovery: Recovery::default(),
            arrivals: Vec::new(),
            deliveries: Deliveries::default(),
            asks: Wants::default(),
            jobs: Wants::default(),
            actions: VecDeque::new(),
            wake_ms: 0,
            marks: Default::default(),
        };
        records.into_iter().for_each(|record| producer.apply(record, Written::default()));
        producer.queue.settle(&producer.view);
        producer.forget_quick_proofs();
        producer
    }

    /// `now_ms` is from any clock that never goes back.
    pub fn handle(&mut self, now_ms: u64, event: Event) {
        self.now = self.now.next(now_ms);
        match event {
            Event::Approach => self.looks.glance_since(self.now),
            Event::Knock => self.looks.insist(self.now),
            Event::Post(ticket, post) => {
                self.hurry_lists();
                self.arrivals.push(Arrival::new(ticket, post, self.now));
            }
            Event::Answer(ask, answer) => self.note_answer(ask, answer),
            Event::Ran(job, output) => {
                let may_pass = output.as_ref().is_err_and(|why| why.code.is_passing());
                let again_ms = |failures| may_pass.then(|| now_ms + self.config.pause_ms(failures));
                self.jobs.answer(&job, output, again_ms);
            }
            Event::Called(_, Outcome::Proven(proof)) => self.note_quick_proof(proof),
            Event::Called(call, outcome) => {
                if !self.note_outcome(call, outcome) {
                    return;
                }
            }
            Event::Mail(event) => self.note_mail(event),
            Event::Synced(synced) => self.log.note_synced(synced),
            Event::DiskFails => self.log.note_failure(),
            Event::Links(links) => self.deliveries.links = links,
            Event::Seen(block) => self.note_seen(block),
            Event::Failed(block) => self.note_flawed(block),
            Event::GiveUp(number) => self.give_up_from(number),
            Event::Stray => self.suspect_strays(),
            Event::Timer => {}
        }
        self.advance();
        self.check();
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// When [`Event::Timer`] is due, unless another event comes first.
    pub fn wake_ms(&self) -> u64 {
        self.wake_ms
    }

    fn advance(&mut self) {
        let mut ended = Vec::new();
        // A new record may bear on the steps before it.
        let (mut unsent, mut turns) = (None, 0..MOST_TURNS);
        while unsent.replace(self.log.unsent()) != Some(self.log.unsent()) {
            assert!(turns.next().is_some(), "it would write records without end");
            self.wake_ms = u64::MAX;
            ended.extend(self.settle());
            let Some(proven) = self.view.proven().cloned() else {
                self.looks.want_since(Moment::default());
                self.admit();
                continue;
            };
            self.trace(&proven);
            self.recover(&proven);
            self.count_inclusions(&proven);
            self.admit();
            self.deliver(&proven);
            self.follow(&proven);
        }
        ended.extend(self.queue.open().map(|(post, _)| post));
        self.tell(ended);
        self.tend_mail();
        self.actions.extend(self.log.batch().map(Action::Append));
        if let Some(proven) = self.view.proven().cloned() {
            self.forget(&proven);
        }
        self.forget_quick_proofs();
        let (look, look_ms) = self.looks.sweep(self.now);
        let (asks, ask_ms) = self.asks.sweep(self.now.ms());
        let (jobs, job_ms) = self.jobs.sweep(self.now.ms());
        self.actions.extend(look.into_iter().chain(asks).map(Action::Ask));
        self.actions.extend(jobs.into_iter().map(Action::Run));
        self.wake_ms = self.wake_ms.min(look_ms).min(ask_ms).min(job_ms);
    }

    /// A record counts at once. What must outlast a power cut waits for its batch.
    fn write(&mut self, record: Record) -> Written {
        let written = self.log.append(record.clone());
        self.apply(record, written);
        written
    }

    fn apply(&mut self, record: Record, written: Written) {
        match record {
            Record::Bundle { .. } => self.note_reading(record.key(), true),
            Record::Mail(fact) => self.mail.recall(fact),
            Record::Signed(signed) => {
                self.note_queued(&signed.header);
                self.mail.note_header(&signed.header);
                let id = self.view.add_header(signed.header.clone());
                self.queue.add_block(Block { id, signed, written });
            }
            Record::Dropped { post, turn, cause } => self.queue.add_drop(post, turn, cause),
            Record::Wished { post, turn, wish } => self.queue.add_wish(post, turn, wish, written),
            Record::Final(proof) => self.view.add_proof(proof),
            Record::Quick(proof) => {
                self.view.add_quick(proof.header.clone());
                self.quick.add(proof, written);
            }
            Record::Recovered { epoch } => self.note_recovered(epoch),
            Record::Lacks(key) => self.note_lacking(key),
            Record::GivenUp(key) => self.note_given_up(key),
        }
    }

    fn is_due(&mut self, at_ms: u64) -> bool {
        if at_ms > self.now.ms() {
            self.wake_ms = self.wake_ms.min(at_ms);
        }
        at_ms <= self.now.ms()
    }
}
