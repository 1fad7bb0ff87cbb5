//! An edge with a clock of its own. It answers from a chain that the test sets, and calls no backer.

use lattice_http::{Code, Problem, wire::BlockStatus};
use lattice_mail::{Envelope, Leeway, Mailbox, Opened};
use lattice_producer::{
    Action, Answer, Ask, Batch, Bundle, Event, Job, Key, Output, Post, Producer, Proven, Record,
    Ticket,
    deliver::{Call, Request},
};
use lattice_protocol::{
    BlockId, ChainInfo, Digest, Head, Header, Proof, Reservation, Ruling, RulingKind, SignedHeader,
    Tip,
};
use lattice_relay::testing::{Net, chain};
use std::collections::{BTreeMap, BTreeSet};

/// The rules reject a bundle with this.
pub const INVALID: &str = "invalid";

pub fn post(body: &str, parent: Option<BlockId>) -> Post {
    Post::new(Bundle::new(body.as_bytes().to_vec().into()), parent)
}

pub struct Bench {
    pub core: Producer,
    pub now_ms: u64,
    pub round_trip_ms: u64,
    pub job_ms: u64,
    pub chain: ChainInfo,
    /// Numbers up to this one have lost their proofs.
    pub expired: u64,
    pub is_cut_off: bool,
    pub holds_writes: bool,
    /// Glances end early if they can, and full looks fail.
    pub glances: bool,
    pub disk: BTreeMap<Key, Record>,
    pub handed_in: BTreeSet<BlockId>,
    pub calls: Vec<Call>,
    pub withdrawn: Vec<Call>,
    pub polled: Vec<Call>,
    pub rulings: BTreeMap<BlockId, RulingKind>,
    /// The blocks that a third and one refuse.
    pub refused: BTreeSet<BlockId>,
    /// Why no body can be prepared again, if so.
    pub unprepared: Option<Code>,
    pub replies: BTreeMap<Ticket, Result<BlockStatus, Problem>>,
    pub net: Net,
    /// What each epoch lists. One that is left out lists nothing.
    pub held: BTreeMap<u32, Result<Vec<SignedHeader>, Code>>,
    /// The epoch in which the chain began.
    pub first_epoch: u32,
    /// The bundles that validators can rebuild, or why they give none. They deny any other.
    pub stored: BTreeMap<BlockId, Result<Bundle, Code>>,
    any_proof: Proof,
    headers: BTreeMap<BlockId, Header>,
    pub finals: BTreeMap<u64, Header>,
    unwritten: Vec<Batch>,
    /// Each question is answered as things stand half way.
    asked: Vec<(u64, Ask)>,
    answered: Vec<(u64, Event)>,
    tickets: Ticket,
}

impl Bench {
    pub fn new() -> Self {
        let mut net = Net::new(4, 1);
        let mut info = net.state.chain(&chain(0)).unwrap().info();
        // Each block then takes one interval of the rate.
        info.allowance.reservation = Reservation::full(info.allowance.reservation.cpu_ms);
        let serial = net.include(&chain(0));
        let applied = net.approve(serial);
        let mut bench = Self {
            core: Producer::new(chain(0), net.producer.clone(), 0, []),
            now_ms: 0,
            round_trip_ms: 10,
            job_ms: 0,
            chain: info,
            expired: 0,
            is_cut_off: false,
            holds_writes: false,
            glances: false,
            disk: BTreeMap::new(),
            handed_in: BTreeSet::new(),
            calls: Vec::new(),
            withdrawn: Vec::new(),
            polled: Vec::new(),
            rulings: BTreeMap::new(),
            refused: BTreeSet::new(),
            unprepared: None,
            replies: BTreeMap::new(),
            held: BTreeMap::new(),
            first_epoch: 1,
            stored: BTreeMap::new(),
            any_proof: net.proof(&applied, 0),
            net,
            headers: BTreeMap::new(),
            finals: BTreeMap::new(),
            unwritten: Vec::new(),
            asked: Vec::new(),
            answered: Vec::new(),
            tickets: 0,
        };
        bench.run(100);
        bench
    }

    pub fn set_interval(&mut self, interval_ms: u32) {
        (self.chain.interval_ms, self.chain.allowance.interval_ms) = (interval_ms, interval_ms);
    }

    /// An order cuts the size of bundles, which drops the queue, and another takes that back.
    pub fn drop_all(&mut self) {
        let limit = std::mem::take(&mut self.chain.schedule[0].limits.bundle_bytes);
        self.run(100);
        self.chain.schedule[0].limits.bundle_bytes = limit;
    }

    /// Cuts the power, and starts on these records.
    pub fn restart_with(&mut self, records: Vec<Record>) {
        self.restart_forcing(records, None);
    }

    pub fn restart_forcing(&mut self, records: Vec<Record>, force: Option<u64>) {
        self.core = Producer::new(chain(0), self.net.producer.clone(), 0, records).forcing(force);
        (self.unwritten, self.asked, self.answered, self.handed_in) = Default::default();
    }

    pub fn restart(&mut self) {
        self.restart_with(self.disk.values().cloned().collect());
    }

    pub fn send(&mut self, post: Post) -> Ticket {
        self.tickets += 1;
        self.handle(Event::Post(self.tickets, post));
        self.tickets
    }

    pub fn reply_to(&mut self, ticket: Ticket) -> Result<BlockStatus, Problem> {
        for _ in 0..60_000 {
            if let Some(reply) = self.replies.remove(&ticket) {
                return reply;
            }
            self.run(1);
        }
        panic!("the post has no reply after a minute");
    }

    pub fn ask(&mut self, post: Post) -> Result<BlockStatus, Problem> {
        let ticket = self.send(post);
        self.reply_to(ticket)
    }

    /// Posts these, each on the one before.
    pub fn queue<const N: usize>(&mut self, bodies: [&str; N]) -> [Header; N] {
        bodies.map(|body| self.ask(post(body, None)).unwrap().header)
    }

    pub fn status(&self, header: &Header) -> BlockStatus {
        self.core.status(header.id()).expect("the gateway remembers it")
    }

    /// Another gateway's block.
    pub fn foreign(&self, parent: Tip, body: &str) -> Header {
        let (line, bundle) = (parent.line.then(body.as_bytes()), post(body, None).bundle);
        let (chunk_root, bundle_bytes) = (bundle.hash(), body.len() as u32);
        Header { line, chunk_root, bundle_bytes, ..self.net.child(&chain(0), parent, 1) }
    }

    pub fn include(&mut self, header: &Header) {
        self.headers.insert(header.id(), header.clone());
        self.chain.included = header.tip();
    }

    pub fn finalize(&mut self, header: &Header) {
        if self.chain.included.number <= header.number {
            self.include(header);
        }
        self.finals.insert(header.number, header.clone());
        self.chain.finalized = header.tip();
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            self.now_ms += 1;
            let (now_ms, is_open) = (self.now_ms, !self.is_cut_off);
            for (_, ask) in
                Vec::from_iter(self.asked.extract_if(.., |it| it.0 <= now_ms && is_open))
            {
                self.answered
                    .push((now_ms + self.round_trip_ms / 2, Event::Answer(ask, self.answer(ask))));
            }
            for (_, event) in Vec::from_iter(self.answered.extract_if(.., |it| it.0 <= now_ms)) {
                self.handle(event);
            }
            while !self.holds_writes && !self.unwritten.is_empty() {
                let batch = self.unwritten.remove(0);
                self.disk.extend(batch.records.iter().map(|record| (record.key(), record.clone())));
                self.handle(Event::Synced(batch.synced()));
            }
            if self.core.wake_ms() <= now_ms {
                self.handle(Event::Timer);
            }
        }
    }

    pub fn handle(&mut self, event: Event) {
        self.core.handle(self.now_ms, event);
        while let Some(action) = self.core.poll() {
            match action {
                Action::Reply(ticket, reply) => {
                    assert!(self.replies.insert(ticket, reply.map(|it| it.status())).is_none());
                }
                Action::Append(batch) => self.unwritten.push(batch),
                Action::Prune(first) => self.disk.retain(|_, record| record.kept_until() >= first),
                Action::Ask(ask @ Ask::Bundle(..)) => {
                    self.answered.push((0, Event::Answer(ask, self.answer(ask))))
                }
                Action::Ask(ask) => self.asked.push((self.now_ms + self.round_trip_ms / 2, ask)),
                Action::Run(job) => {
                    let ran = Event::Ran(job.clone(), self.output(job));
                    self.answered.push((self.now_ms + self.job_ms, ran))
                }
                Action::Call(call, Request::HandIn { .. }) => {
                    self.handed_in.insert(call.block);
                    self.calls.push(call);
                }
                Action::Call(call, Request::Withdraw) => self.withdrawn.push(call),
                Action::Call(call, Request::Quick) => self.polled.push(call),
                Action::Call(..) | Action::Placed(..) | Action::Tell(_) | Action::Mail(_) => {}
            }
        }
    }

    fn answer(&self, ask: Ask) -> Result<Answer, Problem> {
        let not_now = || Code::Unavailable.because("not now");
        match ask {
            Ask::Glance(_) if self.glances && self.core.line().contains(&self.chain.included) => {
                Ok(Answer::OwnLine(self.chain.included))
            }
            Ask::Look(_) if self.glances => Err(not_now()),
            Ask::Look(_) | Ask::Glance(_) | Ask::News => {
                let (validator_set, chain) = (self.net.validator_set.clone(), self.chain.clone());
                Ok(Answer::Chain(Proven { validator_set, height: self.now_ms, chain }))
            }
            Ask::Final(number) if number <= self.expired => Err(Code::Expired.because("too old")),
            Ask::Final(number) => {
                let header = self.finals.get(&number).ok_or_else(not_now)?.clone();
                let ruling = Ruling { block: header.id(), ..self.any_proof.ruling };
                Ok(Answer::Proof(Proof { header, ruling, ..self.any_proof.clone() }))
            }
            Ask::Header(id, _) => self
                .headers
                .get(&id)
                .cloned()
                .map(Answer::Header)
                .ok_or(Code::UnknownBlock.because("no")),
            Ask::Group(_) => Ok(Answer::Group { members: vec![0, 1, 2, 3], spares: Vec::new() }),
            Ask::Bundle(key, _) => match self.disk.get(&key) {
                Some(Record::Bundle { bundle, .. }) => Ok(Answer::Bundle(bundle.clone())),
                _ => Err(not_now()),
            },
            Ask::Ruling(block) => {
                let ruling = Ruling {
                    block,
                    kind: *self.rulings.get(&block).ok_or_else(not_now)?,
                    ..self.any_proof.ruling
                };
                Ok(Answer::Proof(Proof {
                    header: self.headers[&block].clone(),
                    ruling,
                    ..self.any_proof.clone()
                }))
            }
            Ask::Recent(_) => Ok(Answer::Recent),
            Ask::Held(epoch) => {
                let headers = self.held.get(&epoch).cloned().unwrap_or(Ok(Vec::new()));
                Ok(Answer::Held {
                    headers: headers.map_err(|it| it.because("no"))?,
                    is_oldest: epoch == self.first_epoch,
                })
            }
            Ask::HeldSince(_) => self.answer(Ask::Held(self.net.validator_set.epoch())),
            Ask::Refusal(id) if self.refused.contains(&id) => Ok(Answer::Refusal("too old".into())),
            Ask::Refusal(_) => Err(not_now()),
            Ask::Stored(_, id) => {
                let bundle = self.stored.get(&id).cloned().unwrap_or(Err(Code::NoRecord));
                bundle.map(Answer::Bundle).map_err(|it| it.because("no"))
            }
        }
    }
}

pub fn head(rules: Digest, parent: Head, bundle: &Bundle) -> Head {
    Head(Digest::of("head", &(rules, parent, bundle.hash())).0)
}

/// A bundle with an envelope, for the child of a block whose own has the time `parent_ms`.
pub fn enclosed(body: &[u8], parent_ms: u64, time_ms: u64) -> Bundle {
    enclosed_with(Leeway { time: true, take: true }, body, parent_ms, time_ms)
}

pub fn enclosed_with(leeway: Leeway, body: &[u8], parent_ms: u64, time_ms: u64) -> Bundle {
    let mailbox = Mailbox { time_ms: parent_ms, ..Mailbox::default() };
    let mut envelope = Envelope::new(mailbox, time_ms, Vec::new());
    envelope.leeway = leeway;
    Bundle::new(envelope.before(body))
}

impl Bench {
    fn output(&self, job: Job) -> Result<Output, Problem> {
        match job {
            Job::Encode { bundle, .. } => Ok(Output::ChunkRoot(bundle.hash())),
            Job::Stage(_) | Job::Vet { .. } => Ok(Output::Done),
            Job::Rules(run) if run.bundle.bytes() == INVALID => {
                Err(Code::InvalidBlock.because("no"))
            }
            Job::Rules(run) => {
                let took_ms = run.bundle.bytes().len() as u32;
                Ok(Output::Head(head(run.rules, run.parent_head, &run.bundle), took_ms))
            }
            Job::Prepare(it) => {
                self.unprepared.map_or(Ok(()), |code| Err(code.because("the bench says no")))?;
                let parent = self.core.header(it.parent).and_then(|it| it.mail.as_ref());
                if it.stated != Default::default() {
                    return Err(Code::WrongMail.because(format!("it has {:?}", it.stated)));
                }
                let body = Opened::new(it.bundle.bytes()).unwrap().body;
                let bundle = enclosed(&body, parent.map_or(0, |it| it.time_ms), self.now_ms);
                let mail = Opened::new(bundle.bytes()).unwrap().mail().into();
                let head = head(it.rules, it.parent_head, &bundle);
                if it.head.is_some_and(|stated| stated != head) {
                    return Err(Code::WrongMail.because("it would not have the stated head"));
                }
                Ok(Output::Prepared(bundle, mail, head))
            }
        }
    }
}
