//! The edge of the [core](lattice_producer): it has the clock, the disk and the sockets.
//!
//! Whoever has an event hands it to the core at once, under the lock of the [`State`]. Replies go straight
//! to their posts, and one loop carries out all other actions. The core bounds those: it never has two
//! questions or jobs open on one subject.

mod asks;
mod calls;
mod jobs;
mod lists;
mod news;
mod rules;
mod state;

pub(crate) use state::{Reply, State, Waiter};

use crate::{Error, Gateway, log::Work};
use lattice_client::blocking;
use lattice_producer::{Action, Ask, Event, Record, deliver::Outcome};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    convert::Infallible,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::{Notify, Semaphore, mpsc},
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

const DISK_RETRY: Duration = Duration::from_millis(500);
const LONGEST_SLEEP_MS: u64 = 60_000;

pub(crate) struct Edge {
    began: Instant,
    actions: mpsc::UnboundedSender<Action>,
    writes: mpsc::UnboundedSender<Work>,
    /// The core wants its timer sooner than it did, or has broken.
    alarm: Notify,
    /// Jobs that take a core, and those that take the disk.
    cores: Semaphore,
    stages: Semaphore,
    /// The newest fetch of the chain's rules.
    rules: Mutex<Option<rules::Fetch>>,
    pub obstacle: calls::Obstacles,
}

/// What the edge's loops take their work from.
pub(crate) struct Queues(mpsc::UnboundedReceiver<Action>, mpsc::UnboundedReceiver<Work>);

impl Edge {
    pub fn new() -> (Self, Queues) {
        let ((actions, to_do), (writes, to_write)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let cores = std::thread::available_parallelism().map_or(2, |it| it.get().max(2));
        let (cores, stages) = (Semaphore::new(cores), Semaphore::new(jobs::STAGES));
        let (alarm, rules, obstacle) = Default::default();
        let began = Instant::now();
        let edge = Self { began, actions, writes, alarm, cores, stages, rules, obstacle };
        (edge, Queues(to_do, to_write))
    }
}

impl Gateway {
    pub(crate) fn now_ms(&self) -> u64 {
        self.edge.began.elapsed().as_millis() as u64
    }

    pub(crate) fn tell(&self, event: Event) {
        // Backers' heartbeats would wake everybody who waits.
        let is_quiet = matches!(event, Event::Called(_, Outcome::Heard));
        self.state.send_if_modified(|state| {
            self.handle(state, event);
            !is_quiet
        });
    }

    pub(crate) fn handle(&self, state: &mut State, event: Event) {
        let wake_ms = state.core.wake_ms();
        let pass = || {
            let links = self.client.links(&self.chain);
            if !self.is_over() && std::mem::replace(&mut state.links, links.clone()) != links {
                state.core.handle(self.now_ms(), Event::Links(links));
            }
            state.core.handle(self.now_ms(), event);
        };
        // A broken core must not answer any more, and only a start can read its log again.
        let is_broken = *self.is_broken.borrow() || catch_unwind(AssertUnwindSafe(pass)).is_err();
        if is_broken {
            self.is_broken.send_replace(true);
            return;
        }
        while let Some(action) = state.core.poll() {
            match action {
                Action::Reply(ticket, reply) => {
                    state.reply(ticket, reply.map(|it| Reply::Taken(it.status())));
                }
                Action::Placed(ticket, place) => state.reply(ticket, Ok(Reply::Placed(place))),
                Action::Tell(status) => state.note(status, &self.stages),
                Action::Append(batch) => {
                    state.unsynced += 1;
                    let staged = state.staged_for(&batch);
                    _ = self.edge.writes.send(Work::Append(batch, staged));
                }
                Action::Prune(number) => _ = self.edge.writes.send(Work::Prune(number)),
                // Polls overlap, so they go on by themselves. The edge has an office of its own.
                Action::Ask(Ask::News) | Action::Mail(_) => {}
                action => _ = self.edge.actions.send(action),
            }
        }
        if state.core.wake_ms() < wake_ms {
            self.edge.alarm.notify_one();
        }
    }

    /// Returns only if the core has broken one of its invariants.
    pub(crate) async fn run_core(self: &Arc<Self>, Queues(actions, writes): Queues) -> Error {
        let mut is_broken = self.is_broken.subscribe();
        tokio::select! {
            () = self.carry_out(actions) => {}
            never = self.keep_writing_log(writes) => match never {},
            _ = is_broken.wait_for(|it| *it) => {}
        }
        Error::Broken
    }

    /// Returns if a task has panicked, since the core would wait for its answer for ever.
    async fn carry_out(self: &Arc<Self>, mut actions: mpsc::UnboundedReceiver<Action>) {
        let (mut tasks, mut hand_ins) = (JoinSet::new(), BTreeMap::new());
        loop {
            let wake_ms = self.state.borrow().core.wake_ms().min(self.now_ms() + LONGEST_SLEEP_MS);
            tokio::select! {
                // Answers come before timers, so that a pause here is not blamed on backers.
                biased;
                Some(action) = actions.recv() => match (self.newest(), action) {
                    (gateway, Action::Ask(ask)) => _ = tasks.spawn(gateway.ask(ask)),
                    (gateway, Action::Run(job)) => _ = tasks.spawn(gateway.run(job)),
                    (gateway, Action::Call(call, request)) => {
                        gateway.call(call, request, &mut hand_ins, &mut tasks);
                    }
                    _ => {}
                },
                Some(ended) = tasks.join_next() => if ended.is_err() {
                    return;
                },
                () = self.edge.alarm.notified() => {}
                () = sleep_until(self.edge.began + Duration::from_millis(wake_ms)) => {
                    self.newest().tell(Event::Timer);
                }
            }
        }
    }

    /// A full disk may be freed, so each batch is tried until it is synced.
    async fn keep_writing_log(
        self: &Arc<Self>,
        mut writes: mpsc::UnboundedReceiver<Work>,
    ) -> Infallible {
        loop {
            let mut all = Vec::new();
            writes.recv_many(&mut all, usize::MAX).await;
            while let Err(error) = self.log.write(&all).await {
                tracing::error!(%error, "the gateway's disk fails");
                self.newest().tell(Event::DiskFails);
                sleep(DISK_RETRY).await;
            }
            let (gateway, mut posts, mut kept_from) = (self.newest(), Vec::new(), 0);
            for work in all {
                match work {
                    Work::Append(mut batch, _) => {
                        let records = std::mem::take(&mut batch.records).into_iter();
                        posts.extend(records.filter(|it| matches!(it, Record::Signed(_))));
                        gateway.change(|state| {
                            state.unsynced -= 1;
                            gateway.handle(state, Event::Synced(batch.synced()));
                        });
                    }
                    Work::Prune(number) => kept_from = number,
                }
            }
            let log = self.log.clone();
            blocking(move || log.tidy(&posts, kept_from)).await;
        }
    }
}
