//! The core's requests to backers, and what is said of a block that gets nowhere.

use crate::{Gateway, State};
use lattice_client::{Error, Failures};
use lattice_http::{Code, wire::Stage};
use lattice_producer::{
    Event,
    deliver::{Call, Outcome, Request},
};
use lattice_protocol::{BlockId, ValidatorIndex};
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    sync::{oneshot, watch},
    task::JoinSet,
};

/// Until then a block's failures are not worth a word.
const OVERDUE: Duration = Duration::from_secs(4);

/// Why the lowest block that is not stored has failed. Backers may lie, so it ends nothing.
pub(crate) struct Obstacle {
    number: u64,
    block: BlockId,
    since: Instant,
    warned: Instant,
    failures: Failures,
    /// Proxies keep it from its backers, which only people can change.
    wall: Option<String>,
}

/// Its receivers wake only when another try has met a wall.
pub(crate) type Obstacles = watch::Sender<Option<Obstacle>>;

impl Obstacle {
    fn holds(&self, state: &State) -> bool {
        state.is_before(self.block, Stage::Backed)
    }

    fn words(&self) -> Option<String> {
        let by_most = self.failures.words().filter(|_| self.since.elapsed() >= OVERDUE);
        self.wall.clone().or(by_most)
    }
}

impl Gateway {
    /// Dropping a hand-in's sender withdraws it.
    pub(super) fn call(
        self: Arc<Self>,
        call: Call,
        request: Request,
        hand_ins: &mut BTreeMap<Call, oneshot::Sender<()>>,
        tasks: &mut JoinSet<()>,
    ) {
        let (open, withdrawn) = oneshot::channel();
        hand_ins.retain(|_, open| !open.is_closed());
        match &request {
            Request::Withdraw => drop(hand_ins.remove(&call)),
            Request::HandIn { .. } => {
                hand_ins.insert(call, open);
                tasks.spawn(async move {
                    tokio::select! {
                        biased;
                        () = self.carry(call, request) => {}
                        _ = withdrawn => self.tell(Event::Called(call, Outcome::Withdrawn)),
                    }
                });
            }
            Request::Quick => drop(tasks.spawn(async move {
                let is_over = |state: &State| !state.awaits(call.block, Stage::Final);
                tokio::select! {
                    () = self.carry(call, request) => {}
                    _ = self.until(Duration::MAX, is_over) => {}
                }
            })),
            _ => drop(tasks.spawn(async move { self.carry(call, request).await })),
        }
    }

    async fn carry(&self, call: Call, request: Request) {
        let block = call.block;
        let sent = match &request {
            Request::HandIn { header, bundle, .. } => Some((header.clone(), bundle.clone())),
            _ => None,
        };
        let first = std::sync::Once::new();
        let heard = |outcome| {
            first.call_once(|| tracing::debug!(target: "lattice::block", %block, "handed in"));
            self.tell(Event::Called(call, outcome));
        };
        let answer = match call.epoch == self.client.validator_set().epoch() {
            true => Box::pin(self.client.call(&self.key, call, request, heard)).await,
            false if matches!(request, Request::Quick) => return,
            false => Err(Code::Moved.because("its epoch is over").into()),
        };
        let error = match answer {
            Ok(outcome) => {
                return outcome.into_iter().for_each(|it| self.tell(Event::Called(call, it)));
            }
            Err(error) => error,
        };
        let walled_off = self.note_failure(call, error.clone());
        self.tell(Event::Called(call, Outcome::Failed(error.refusal())));
        if let Some((header, bundle)) = sent.filter(|_| !walled_off.is_empty())
            && let Some(wall) = self.client.wall((&header, &bundle), &walled_off, &error).await
        {
            self.edge.obstacle.send_modify(|obstacle| {
                if let Some(it) = obstacle.as_mut().filter(|it| it.block == block) {
                    it.wall = Some(wall);
                }
            });
        }
    }

    /// Gives the backers whose proxies have last refused this block.
    fn note_failure(
        &self,
        Call { number, block, to, .. }: Call,
        error: Error,
    ) -> Vec<ValidatorIndex> {
        let (state, mut walled_off) = (self.state.borrow(), Vec::new());
        self.edge.obstacle.send_if_modified(|obstacle| {
            obstacle.take_if(|it| it.block != block && (it.number >= number || !it.holds(&state)));
            let (since, (failures, wall)) = (Instant::now(), Default::default());
            let it = obstacle.get_or_insert(Obstacle {
                number,
                block,
                since,
                warned: since,
                failures,
                wall,
            });
            if it.block != block {
                return false;
            }
            it.wall.take_if(|_| !error.is_a_proxys_refusal());
            it.failures.note(to, error);
            walled_off = it.failures.walled_off();
            if it.warned.elapsed() >= OVERDUE && it.holds(&state) {
                it.warned = since;
                tracing::warn!(target: "lattice::block", %block, why = it.words(), "not saved yet");
            }
            false
        });
        walled_off
    }

    /// What keeps the block with this number, or an ancestor, from its backers.
    pub(crate) fn obstacle_to(&self, state: &State, number: u64) -> Option<String> {
        let obstacle = self.edge.obstacle.borrow();
        let it = obstacle.as_ref().filter(|it| it.number <= number && it.holds(state))?;
        Some(format!("block {} to reach its backers: {}", it.number, it.words()?))
    }

    /// Returns once another try has met a wall. Whoever waits for the block should hear of that.
    pub(crate) async fn obstructed(&self, number: u64) {
        let mut tries = self.edge.obstacle.subscribe();
        while tries.changed().await.is_ok()
            && self.obstacle_to(&self.state.borrow(), number).is_none()
        {}
    }
}
