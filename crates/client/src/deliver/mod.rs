//! Seeing one block through to its end. `plan` decides; this file carries its steps out.

mod diagnosis;
mod lineage;
mod plan;
#[cfg(test)]
mod tests;
mod uploads;

pub(crate) use lineage::Lineage;
pub(crate) use uploads::Turn;

use crate::{
    Client, Code, Draft, Error, blocking,
    remote::Upload,
    wire::{HEARTBEAT, Stage},
};
use diagnosis::Leads;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use lattice_protocol::{
    BlockId, Candidate, MAX_BUNDLE_BYTES, Proof, RulingKind, ValidatorIndex, ValidatorSet,
};
use lineage::{Fate, Own};
use plan::{DeliveryStep, Plan, REBROADCAST_TO, Timeouts};
use std::{collections::BTreeMap, time::Duration};
use tokio::{sync::mpsc, time::Instant};

/// How often timers are looked at: less often as a delivery ages, for an outage leaves hundreds.
const TICKS: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(200)];
/// Saving a bundle of this size is expected to take twice as long as saving a tiny one.
const DOUBLING_BYTES: f64 = 3e6;
/// Slowness cannot be checked here. It takes this many backers (at a third liars, under 2^-30),
/// or two thirds of a small network, and long enough for a passing overload to end.
const SLOW_WITNESSES: usize = 19;
const SLOW_FOR: Duration = Duration::from_secs(30);
/// For this long after a chain was turned away, its bundles are sent only once a backer has agreed.
const WARY_FOR: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "it is passed once, and never stored")]
pub enum Progress {
    /// When a backer that did not turn it down later first agreed to take it. That is only known
    /// once the block is saved, so it is reported just before.
    Accepted(Instant),
    /// Verified: the bundle can be rebuilt whatever happens to a third of the validators.
    Saved(Candidate),
    /// Two validators say so. It is not reported for a block that was not seen saved.
    Included,
}

/// Why a block will never be final.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Undelivered {
    #[error("refused: {0}")]
    Refused(String),
    #[error("a dispute found it invalid")]
    Invalid,
    #[error("an ancestor will never be final")]
    Orphaned,
}

fn ending(proof: Proof) -> Result<Proof, Undelivered> {
    match proof.ruling.kind {
        RulingKind::Final => Ok(proof),
        RulingKind::Invalid => Err(Undelivered::Invalid),
        RulingKind::Orphaned | RulingKind::Upheld => Err(Undelivered::Orphaned),
    }
}

impl Client {
    /// Hands a block in and returns its verified finality proof, through any outage.
    ///
    /// Deliver a block's children at once, through the same client. Delivering a block again is
    /// harmless. Dropping the future stops the effort, but the block may still become final.
    pub async fn deliver(
        &self,
        draft: &Draft,
        on_progress: impl Fn(Progress),
    ) -> Result<Proof, Undelivered> {
        let header = &draft.header.body;
        let (own, parent) = {
            let mut lineage = self.0.lineage.lock();
            (Own::new(lineage.of(header.id())), lineage.of(header.parent))
        };
        let result = if (1..=MAX_BUNDLE_BYTES as usize).contains(&draft.bundle.len()) {
            Delivery::run(self, draft, &own, parent.subscribe(), on_progress).await
        } else {
            Err(Undelivered::Refused(format!("a bundle has 1 to {MAX_BUNDLE_BYTES} bytes")))
        };
        own.reach(if result.is_ok() { Fate::Final } else { Fate::Dead });
        result
    }

    fn timeout(&self, draft: &Draft) -> Timeouts {
        let block_time = Duration::from_millis(self.validator_set().params().block_time_ms.into());
        let silence = self.silence();
        let (saving, including) = self.with_times(&draft.header.body.chain, |times| {
            (times.saving.typical(), times.including.typical())
        });
        let saving = saving.unwrap_or(Duration::from_millis(400)).mul_f64(weight(draft));
        Timeouts {
            silence,
            saving: saving * 2 + silence + HEARTBEAT,
            including: including.unwrap_or(block_time * 2).mul_f64(1.5) + block_time + silence,
        }
    }
}

fn weight(draft: &Draft) -> f64 {
    1.0 + draft.bundle.len() as f64 / DOUBLING_BYTES
}

/// What a piece of I/O comes back with.
enum Event {
    Answer(ValidatorIndex, Result<Box<Candidate>, Error>),
    Grouped(Result<(), Error>),
    Checked(Result<Option<String>, ()>),
    Inquired,
    /// This validator says that the relay chain will not take the candidate.
    Lapsed(ValidatorIndex),
    Ended(Box<Result<Proof, Undelivered>>),
    Nothing,
}

/// What it says along the way. Hints are dropped when too many wait.
enum Hint {
    Heard(ValidatorIndex),
    Included(ValidatorIndex),
}

struct Delivery<'a> {
    client: &'a Client,
    draft: &'a Draft,
    own: &'a Own,
    start: Instant,
    plan: Plan,
    tasks: FuturesUnordered<BoxFuture<'a, Event>>,
    hints: mpsc::Sender<Hint>,
    candidate: Option<Candidate>,
    /// When it was first handed in, and when it could first have been included.
    handed_at: Option<Instant>,
    includable_at: Option<Instant>,
    /// When each backer that is still at work first answered.
    accepted_at: BTreeMap<ValidatorIndex, Instant>,
    included: bool,
    chain_unknown: bool,
    watching: bool,
    inquiring: bool,
    checked: bool,
}

impl<'a> Delivery<'a> {
    async fn run(
        client: &'a Client,
        draft: &'a Draft,
        own: &'a Own,
        mut parent: tokio::sync::watch::Receiver<Fate>,
        on_progress: impl Fn(Progress),
    ) -> Result<Proof, Undelivered> {
        let (hints, mut hinted) = mpsc::channel(64);
        let mut this = Self {
            client,
            draft,
            own,
            start: Instant::now(),
            plan: Plan::new(client.timeout(draft)),
            tasks: FuturesUnordered::new(),
            hints,
            candidate: None,
            handed_at: None,
            includable_at: None,
            accepted_at: BTreeMap::new(),
            included: false,
            chain_unknown: false,
            watching: false,
            inquiring: false,
            checked: false,
        };
        if client.group(&draft.header.body.chain).is_empty() {
            this.regroup();
        }
        loop {
            let fate = *parent.borrow_and_update();
            this.advance(fate, &on_progress)?;
            let tick = (this.start.elapsed() / 20).clamp(TICKS[0], TICKS[1]);
            tokio::select! {
                // Answers come before timers, so that a stall here is not blamed on backers.
                biased;
                Some(event) = this.tasks.next() => match event {
                    Event::Ended(ending) => return *ending,
                    event => {
                        // What a backer said before its answer must be noted before it.
                        while let Ok(hint) = hinted.try_recv() {
                            this.note(hint);
                        }
                        this.handle(event, &on_progress)?;
                    }
                },
                Some(hint) = hinted.recv() => this.note(hint),
                _ = parent.changed() => {}
                () = tokio::time::sleep(tick) => {}
            }
            while let Ok(hint) = hinted.try_recv() {
                this.note(hint);
            }
        }
    }

    fn note(&mut self, hint: Hint) {
        match hint {
            Hint::Heard(backer) => {
                self.accepted_at.entry(backer).or_insert_with(Instant::now);
                self.plan.heard(backer, self.start.elapsed());
            }
            Hint::Included(witness) => self.plan.included(witness),
        }
    }

    fn advance(&mut self, parent: Fate, report: &impl Fn(Progress)) -> Result<(), Undelivered> {
        if parent == Fate::Dead {
            return Err(Undelivered::Orphaned);
        }
        let chain = &self.draft.header.body.chain;
        self.plan.retime(self.client.timeout(self.draft));
        for step in self.plan.step(&self.client.group(chain), parent, self.start.elapsed()) {
            match step {
                DeliveryStep::HandIn { to, team } => {
                    let round_trip = self.client.0.peers.lock().round_trip();
                    for (&to, turn) in to.iter().zip(Turn::queue(to.len(), round_trip)) {
                        self.hand_in(to, &team, turn);
                    }
                }
                DeliveryStep::Frozen(backer) => self.client.0.peers.lock().down(backer),
                DeliveryStep::Rebroadcast => self.rebroadcast(),
                DeliveryStep::Neglected => self.blame(),
                DeliveryStep::Inquire => self.inquire(parent),
            }
        }
        self.own.set_blocked(parent == Fate::Blocked || self.plan.is_blocked());
        let saved = self.candidate.is_some();
        if saved && parent >= Fate::Included {
            self.includable_at.get_or_insert_with(Instant::now);
        }
        if self.plan.seems_included() {
            self.own.reach(Fate::Included);
            if saved && !std::mem::replace(&mut self.included, true) {
                if let Some(since) = self.includable_at {
                    self.client.with_times(chain, |times| times.including.add(since.elapsed()));
                }
                report(Progress::Included);
            }
        }
        // A long queue of blocks behind a stuck one holds no connections.
        let due = saved || self.plan.seems_included() || self.plan.is_troubled();
        if due && parent >= Fate::Saved && !std::mem::replace(&mut self.watching, true) {
            self.watch();
        }
        Ok(())
    }

    fn handle(&mut self, event: Event, report: &impl Fn(Progress)) -> Result<(), Undelivered> {
        match event {
            Event::Answer(backer, Ok(candidate)) => self.saved(backer, *candidate, report),
            Event::Answer(backer, Err(error)) => return self.failed(backer, &error),
            Event::Grouped(result) => {
                self.chain_unknown = result.is_err_and(|e| e.code() == Some(Code::UnknownChain));
                if self.chain_unknown {
                    self.inquire(Fate::Final);
                }
            }
            // If it was saved all the same, a dispute will end it, and there will be a proof.
            Event::Checked(Ok(Some(flaw))) if self.candidate.is_none() => {
                return Err(Undelivered::Refused(flaw));
            }
            Event::Checked(verdict) => self.checked = verdict.is_ok(),
            Event::Lapsed(witness) => self.plan.lapsed(witness, self.start.elapsed()),
            Event::Inquired => self.inquiring = false,
            Event::Ended(_) | Event::Nothing => {}
        }
        Ok(())
    }

    fn saved(&mut self, backer: ValidatorIndex, candidate: Candidate, report: &impl Fn(Progress)) {
        let now = self.start.elapsed();
        self.plan.saved(backer, now);
        if self.candidate.replace(candidate.clone()).is_some() {
            return;
        }
        let signers = candidate.backings.each_ref().map(|backing| backing.body.validator);
        let mut peers = self.client.0.peers.lock();
        let laggards = self.plan.laggards(now).into_iter().filter(|late| !signers.contains(late));
        laggards.for_each(|late| peers.strike(late));
        signers.into_iter().for_each(|signer| peers.credit(signer));
        drop(peers);
        let took = self.handed_at.map_or(now, |at| at.elapsed()).div_f64(weight(self.draft));
        self.client.with_times(&candidate.header.body.chain, |times| times.saving.add(took));
        self.own.reach(Fate::Saved);
        let accepted_at = self.accepted_at.values().min().copied().or(self.handed_at);
        report(Progress::Accepted(accepted_at.unwrap_or(self.start)));
        report(Progress::Saved(candidate));
    }

    fn failed(&mut self, backer: ValidatorIndex, error: &Error) -> Result<(), Undelivered> {
        let block = self.draft.id();
        tracing::debug!(target: "lattice::block", %block, backer, %error, "hand-in failed");
        let (client, draft, now) = (self.client, self.draft, self.start.elapsed());
        let retry_after = match error {
            Error::Problem(problem) => problem.retry_after(),
            _ => None,
        };
        self.accepted_at.remove(&backer);
        self.plan.failed(backer, error.code(), retry_after, now);
        let chain = &draft.header.body.chain;
        if self.plan.is_overloaded(client.group(chain).len()) {
            client.with_times(chain, |times| times.overloaded_at = Some(Instant::now()));
            // The wait for a turn says nothing about how long saving takes.
            self.handed_at = None;
        }
        match (error, error.code()) {
            (Error::Unreachable(_), _) => client.0.peers.lock().down(backer),
            (Error::Lie(_), _) => client.0.peers.lock().strike(backer),
            (_, Some(Code::NotBacker)) if self.plan.saying(error.code()) <= 2 => self.regroup(),
            (_, Some(Code::InvalidBlock | Code::WrongBundle)) => {
                client.0.peers.lock().strike(backer);
                if !std::mem::replace(&mut self.checked, true) {
                    self.tasks.push(client.flaw(draft).map(Event::Checked).boxed());
                }
            }
            (_, Some(Code::TooSlow)) if self.candidate.is_none() && now > SLOW_FOR => {
                let enough = client.validator_set().thresholds().two_thirds().min(SLOW_WITNESSES);
                if self.plan.saying(error.code()) as usize >= enough {
                    return Err(Undelivered::Refused(error.to_string()));
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn hand_in(&mut self, to: ValidatorIndex, team: &[ValidatorIndex], turn: Turn) {
        self.handed_at.get_or_insert_with(Instant::now);
        let (client, draft) = (self.client, self.draft);
        let overloaded_at =
            client.with_times(&draft.header.body.chain, |times| times.overloaded_at);
        let wary =
            self.plan.is_blocked() || overloaded_at.is_some_and(|at| at.elapsed() < WARY_FOR);
        let (team, hints) = (team.to_vec(), self.hints.clone());
        let attempt = async move {
            let heard = || drop(hints.try_send(Hint::Heard(to)));
            let upload = Upload { bundle: draft.bundle.clone(), wary, turn: Some(turn) };
            let candidate = client.hand_in_watched(to, &draft.header, &team, upload, heard).await?;
            let (validator_set, id) = (client.validator_set().clone(), draft.id());
            let checked =
                blocking(move || is_saved(&validator_set, id, &candidate).then_some(candidate));
            checked.await.map(Box::new).ok_or_else(|| Error::lie("a false certificate"))
        };
        self.tasks.push(attempt.map(move |answer| Event::Answer(to, answer)).boxed());
    }

    /// Takes back the credit that the block's signers got for saving it, and as much again.
    fn blame(&self) {
        let mut peers = self.client.0.peers.lock();
        for backing in self.candidate.iter().flat_map(|candidate| &candidate.backings) {
            (0..2).for_each(|_| peers.strike(backing.body.validator));
        }
    }

    fn rebroadcast(&mut self) {
        let (client, Some(candidate)) = (self.client, &self.candidate) else { return };
        for to in client.some(REBROADCAST_TO) {
            let candidate = candidate.clone();
            let offer = async move { client.post(to, "/v1/candidates", &candidate).await };
            let heard = move |answer: Result<_, Error>| match answer.err().and_then(|e| e.code()) {
                Some(Code::Stale) => Event::Lapsed(to),
                _ => Event::Nothing,
            };
            self.tasks.push(offer.map(heard).boxed());
        }
    }

    fn regroup(&mut self) {
        let refresh = self.client.refresh_group(&self.draft.header.body.chain);
        self.tasks.push(refresh.map(Event::Grouped).boxed());
    }

    fn inquire(&mut self, parent: Fate) {
        if std::mem::replace(&mut self.inquiring, true) {
            return;
        }
        let leads = Leads {
            parent: matches!(parent, Fate::Unknown | Fate::Final) && !self.plan.seems_included(),
            admission: self.chain_unknown || self.plan.objections() >= 2,
        };
        let ended = |ending| Event::Ended(Box::new(ending));
        let diagnosis = self.client.diagnosis(self.draft, leads);
        self.tasks.push(diagnosis.map(move |end| end.map_or(Event::Inquired, ended)).boxed());
        if !self.chain_unknown && !self.plan.seems_included() {
            self.regroup();
        }
    }

    fn watch(&mut self) {
        let (client, id, hints) = (self.client, self.draft.id(), self.hints.clone());
        let watch = async move {
            let hints = &hints;
            let ask = |at, wait| async move {
                let status = client.claimed_status(at, id, Some((Stage::Included, wait))).await?;
                if status.stage < Stage::Included {
                    return Err(Code::NotFinal.because("not included yet").into());
                }
                let _ = hints.try_send(Hint::Included(at));
                client.ruling_at(at, id, wait).await
            };
            Event::Ended(Box::new(ending(client.watch(ask).await)))
        };
        self.tasks.push(watch.boxed());
    }
}

/// Whether `candidate` shows that block `id` is backed twice and saved.
pub fn is_saved(validator_set: &ValidatorSet, id: BlockId, candidate: &Candidate) -> bool {
    let [first, second] = &candidate.backings;
    candidate.header.body.id() == id
        && candidate.header.check(validator_set).is_ok()
        && first.body.validator != second.body.validator
        && candidate.backings.iter().all(|b| b.body.block == id && b.check(validator_set).is_ok())
        && candidate.saved.check(validator_set, &id).is_ok()
}
