//! The event loop: it gives the core its events, and carries out its actions.

use super::{
    Station,
    log::{Context, Log, Work},
    mail::MailVisit,
};
use crate::{Producer, cpu};
use commonware_runtime::{Clock, Supervisor};
use futures::{
    FutureExt, StreamExt,
    future::{AbortHandle, BoxFuture, abortable},
    stream::FuturesUnordered,
};
use lattice_client::{Code, Problem, wire::BlockStatus};
use lattice_net::now_ms;
use lattice_producer::{
    Action, Ask, Batch, Event, Job, Output, Post, Producer as Core, Proven, Record, Ticket,
    deliver::{Call, Links, Outcome, Request},
    mail,
};
use lattice_protocol::BlockId;
use parking_lot::Mutex;
use rand::RngExt;
use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::sync::{mpsc, oneshot};

/// How often a wait for the network looks whether it is over.
pub(super) const GRAIN: Duration = Duration::from_millis(100);
const LONGEST_SLEEP_MS: u64 = 60_000;

/// A team's request.
#[allow(clippy::large_enum_variant, reason = "it is passed once, and never stored")]
pub(super) enum Visit {
    Post(Post, oneshot::Sender<Result<BlockStatus, Problem>>),
    Status(BlockId, oneshot::Sender<Option<BlockStatus>>),
    Proven(oneshot::Sender<Option<Proven>>),
    Mail(MailVisit),
}

/// What a run's tasks share.
pub(super) struct Edge {
    pub station: Arc<Station>,
    pub log: Log,
    /// Its chain in each epoch that this run has found it in.
    pub homes: Mutex<Vec<Producer>>,
    pub began_ms: u64,
    is_cut_off: Arc<AtomicBool>,
    events: mpsc::UnboundedSender<Event>,
}

struct Loop<'a> {
    edge: &'a Edge,
    core: Core,
    tasks: FuturesUnordered<BoxFuture<'a, ()>>,
    writes: mpsc::UnboundedSender<Work>,
    replies: BTreeMap<Ticket, oneshot::Sender<Result<BlockStatus, Problem>>>,
    imports: BTreeMap<Ticket, oneshot::Sender<()>>,
    tickets: Ticket,
    hand_ins: BTreeMap<Call, AbortHandle>,
    links: Links,
}

pub(super) async fn run(
    context: Context,
    station: Arc<Station>,
    force: Option<u64>,
    is_cut_off: Arc<AtomicBool>,
    mut visits: mpsc::UnboundedReceiver<Visit>,
) {
    let (log, records) = Log::open(station.disk.as_ref().map(|_| context.child("disk"))).await;
    station.watch.started(&records, force);
    let (producer, key) = (station.producer.clone(), station.key.clone());
    let senders = station.mailroom.as_ref().map(|it| it.senders.lock().clone()).unwrap_or_default();
    let (chain, seed) = (producer.chain.name.clone(), producer.rng.lock().random());
    let core = Core::with_senders(chain, key, senders, seed, records);
    let core = if station.disk.is_some() {
        core.forcing(force).from_turn(1000 * now_ms(&context))
    } else {
        core.without_recovery()
    };
    let ((events, mut news), (writes, work)) =
        (mpsc::unbounded_channel(), mpsc::unbounded_channel());
    let (homes, began_ms) = (vec![producer].into(), now_ms(&context));
    let edge = Edge { station, log, homes, began_ms, is_cut_off, events };
    let tasks = [edge.log.write(work, edge.events.clone()).boxed(), edge.keep_warm().boxed()];
    let (replies, imports, hand_ins, links) = Default::default();
    let mut this = Loop {
        edge: &edge,
        core,
        tasks: tasks.into_iter().collect(),
        writes,
        replies,
        imports,
        tickets: 0,
        hand_ins,
        links,
    };
    loop {
        let pause_ms = this.core.wake_ms().saturating_sub(edge.now_ms()).min(LONGEST_SLEEP_MS);
        let mut timer = std::pin::pin!(context.sleep(Duration::from_millis(pause_ms)));
        let event = loop {
            tokio::select! {
                // Answers come before timers, so that a pause here is not blamed on backers.
                biased;
                Some(event) = news.recv() => break event,
                Some(()) = this.tasks.next() => {}
                Some(visit) = visits.recv() => if let Some(event) = this.receive(visit) {
                    break event;
                },
                () = &mut timer => break Event::Timer,
            }
        };
        this.handle(event);
    }
}

impl<'a> Loop<'a> {
    fn receive(&mut self, visit: Visit) -> Option<Event> {
        match visit {
            Visit::Post(post, reply) => {
                self.tickets += 1;
                self.replies.insert(self.tickets, reply);
                return Some(Event::Post(self.tickets, post));
            }
            Visit::Status(id, reply) => drop(reply.send(self.core.status(id))),
            Visit::Proven(reply) => drop(reply.send(self.core.proven().cloned())),
            Visit::Mail(MailVisit::Look(look)) => look(self.core.office()),
            Visit::Mail(MailVisit::Sent(to, least, reply)) => {
                let (edge, (key, _)) = (self.edge, self.core.office().sent(&to, least)?);
                self.spawn(async move { drop(edge.letter(key).await.map(|it| reply.send(it))) });
            }
            Visit::Mail(MailVisit::Import(letter, reply)) => {
                self.tickets += 1;
                self.imports.insert(self.tickets, reply);
                return Some(Event::Mail(mail::Event::Import(self.tickets, letter)));
            }
        }
        None
    }

    fn handle(&mut self, event: Event) {
        let (home, now_ms) = (self.edge.home(), self.edge.now_ms());
        let (round_trip_ms, bundle_scale) =
            (self.edge.round_trip_ms(), home.site.setup.bundle_scale());
        let links = Links { round_trip_ms, warm: home.warm.ready(), bundle_scale };
        if std::mem::replace(&mut self.links, links.clone()) != links {
            self.core.handle(now_ms, Event::Links(links));
        }
        self.core.handle(now_ms, event);
        // The edge can be an epoch ahead of the core, whose backers then have other numbers, or none.
        if self.core.proven().is_some_and(|it| it.epoch() == home.site.validator_set.epoch()) {
            home.warm.aim_at(self.core.first_backers());
        }
        while let Some(action) = self.core.poll() {
            self.carry_out(action);
        }
    }

    fn carry_out(&mut self, action: Action) {
        let edge = self.edge;
        match action {
            Action::Reply(ticket, reply) => {
                let visitor = self.replies.remove(&ticket).expect("a post gets one reply");
                _ = visitor.send(reply.map(|receipt| receipt.status()));
            }
            Action::Placed(..) => unreachable!("simulated teams make no trials"),
            Action::Tell(status) => edge.station.watch.told(&status),
            Action::Append(batch) => {
                edge.show_blocks(&batch);
                _ = self.writes.send(Work::Append(batch));
            }
            Action::Prune(number) => _ = self.writes.send(Work::Prune(number)),
            Action::Ask(ask) => {
                let known = self.core.proven().map(|it| (it.age(), it.chain.digest()));
                let glance = self.core.proven().filter(|_| matches!(ask, Ask::Glance(_)));
                let glance = glance.map(|it| (it.clone(), self.core.line()));
                self.spawn(async move {
                    let mut answer = edge.answer(ask, known).await;
                    if let Some((known, line)) = glance {
                        answer = answer.map(|it| super::answers::glimpse(it, &known, &line));
                    }
                    edge.tell(Event::Answer(ask, answer));
                });
            }
            Action::Run(job) => self.spawn(async move {
                let output = edge.work(&job).await;
                edge.tell(Event::Ran(job, output));
            }),
            Action::Mail(action) => self.carry_out_mail(action),
            Action::Call(call, Request::Withdraw) => {
                self.hand_ins.remove(&call).iter().for_each(AbortHandle::abort)
            }
            Action::Call(call, request) => {
                let is_hand_in = matches!(request, Request::HandIn { .. });
                let (outcome, handle) = abortable(edge.call(call, request));
                self.hand_ins.extend(is_hand_in.then_some((call, handle)));
                self.spawn(async move {
                    let outcome = outcome.await.unwrap_or(Some(Outcome::Withdrawn));
                    outcome.into_iter().for_each(|outcome| edge.tell(Event::Called(call, outcome)));
                });
            }
        }
    }

    fn carry_out_mail(&mut self, action: mail::Action) {
        let edge = self.edge;
        match (action, &edge.station.mailroom) {
            (mail::Action::Ask(topic, ask), Some(mailroom)) => self.spawn(async move {
                let answer = edge.answer_mail(mailroom, ask).await;
                edge.tell(Event::Mail(mail::Event::Answer(topic, answer)));
            }),
            (mail::Action::Ask(..), None) => {}
            (mail::Action::Imported(ticket), _) => {
                _ = self.imports.remove(&ticket).expect("an import gets one reply").send(());
            }
        }
    }

    fn spawn(&mut self, task: impl Future<Output = ()> + Send + 'a) {
        self.tasks.push(task.boxed());
    }
}

impl Edge {
    pub fn tell(&self, event: Event) {
        _ = self.events.send(event);
    }

    pub fn home(&self) -> Producer {
        self.homes.lock().last().expect("it begins with one").clone()
    }

    pub fn in_epoch(&self, epoch: u32) -> Producer {
        let homes = self.homes.lock();
        let home = homes.iter().find(|home| home.site.validator_set.epoch() == epoch);
        home.expect("the core knows only the epochs that it was shown").clone()
    }

    pub fn now_ms(&self) -> u64 {
        now_ms(&self.station.producer.site.context)
    }

    pub async fn sleep(&self, time: Duration) {
        self.station.producer.site.context.sleep(time).await;
    }

    pub fn round_trip_ms(&self) -> u64 {
        self.station.producer.site.round_trip().as_millis() as u64 + self.station.distance_ms
    }

    /// What is sent during a cut arrives once that is over, and may be stale by then.
    pub async fn cross_the_cut(&self) {
        while self.is_cut_off.load(Relaxed) {
            self.sleep(GRAIN).await;
        }
    }

    pub async fn one_way(&self) {
        self.sleep(Duration::from_millis(self.round_trip_ms()) / 2).await;
        self.cross_the_cut().await;
    }

    /// The checker must know the truth about a block before any validator sees it.
    fn show_blocks(&self, batch: &Batch) {
        let Station { key, bodies, watch, .. } = &*self.station;
        for record in &batch.records {
            tracing::debug!(?record, "SIM gateway writes");
            watch.wrote(record);
            // A repeat writes an earlier run's record again, maybe before this run has found its epoch.
            if let Record::Signed(signed) = record
                && signed.epoch <= self.home().site.validator_set.epoch()
            {
                let home = self.in_epoch(signed.epoch);
                let known = home.site.checker.truth(signed.header.id());
                let truth = known.unwrap_or_else(|| bodies.truth(&home, key, signed).into());
                home.site.checker.made(truth.clone());
                watch.signed(&home.site, &truth);
            }
        }
    }

    async fn work(&self, job: &Job) -> Result<Output, Problem> {
        let (home, bodies) = (self.home(), &self.station.bodies);
        let (output, time) = match job {
            Job::Encode { bundle, validators } => {
                let time = cpu::coding(cpu::ENCODE_NS, bundle.bytes().len());
                (Ok(Output::ChunkRoot(bodies.root(bundle, *validators))), time)
            }
            Job::Stage(_) | Job::Vet { .. } => return Ok(Output::Done),
            Job::Prepare(_) => {
                return Err(Code::WrongMail.because("simulated teams make their own envelopes"));
            }
            Job::Rules(run) => {
                let schedule = home
                    .site
                    .state()
                    .and_then(|it| Some(it.chain(&home.chain.name)?.info().schedule));
                let terms = schedule.into_iter().flatten().find(|it| it.hash == run.rules);
                let (head, time) = bodies
                    .run(run, terms.ok_or(Code::Unavailable.because("nobody gives those rules"))?);
                (head.map(|head| Output::Head(head, time.as_millis() as u32)), time)
            }
        };
        if home.site.setup.hardware.is_some() {
            self.sleep(time).await;
        }
        output
    }

    async fn keep_warm(&self) {
        let mut home = self.home();
        while home.is_worth_warming() {
            let epoch = home.site.validator_set.epoch();
            home.keep_warm(|| self.home().site.validator_set.epoch() == epoch).await;
            home = self.home();
        }
    }
}
