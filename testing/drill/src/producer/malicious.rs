//! Producers that cheat. They read the relay chain, know which validators collude, and at each turn
//! build on whatever their chain has there, so they carry on from its last good block.

use super::Producer;
use crate::{plan::Turn, record::Flaw, scenario::Producer as Kind};
use futures::future::join_all;
use lattice_adversary::{Behaviour, owner, producer as forge};
use lattice_client::{Basis, Draft};
use lattice_protocol::{ChainUpdate, SignedChainUpdate, Tip, ValidatorIndex};
use lattice_relay::Chain;
use rand::seq::SliceRandom;
use std::time::Duration;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout, timeout_at},
};

/// A turn that has not ended by then has lost its parent to a later one.
const TURN: Duration = Duration::from_secs(30);

/// How many backers an ordinary hand-in goes to.
const ASKED: usize = 3;

pub async fn run(mut producer: Producer) {
    let (clock, chain) = (producer.stage.clock, producer.plan().clone());
    let mut turns = JoinSet::new();
    // An invalid block waits for a turn at which its chain's backers include colluders.
    let mut owed = 0;
    for &turn in &chain.turns {
        clock.until(turn.due_ms).await;
        producer.move_to(producer.stage.holding(&chain.name));
        let (me, kind) = (producer.clone(), chain.kind.producer);
        owed += usize::from(turn.misbehaves && kind == Kind::Invalid);
        let plot = (owed > 0).then(|| me.plot(&turn)).flatten();
        owed -= usize::from(plot.is_some());
        turns.spawn(timeout(TURN, async move {
            match (kind, plot) {
                (_, Some((flaw, colluders))) => me.smuggle(turn, flaw, &colluders).await,
                (Kind::SlowCompile, _) => me.upgrade_and_swamp(turn).await,
                _ if !turn.misbehaves => me.behave(turn, me.tip()).await,
                (Kind::Equivocate, _) => me.equivocate(turn).await,
                (Kind::Oversize, _) => me.exceed(turn).await,
                (Kind::SlowFuel | Kind::MemoryHog | Kind::LargestModule, _) => me.swamp(turn).await,
                (Kind::HostileModule, _) => me.behave(turn, me.tip()).await,
                (Kind::Flood, _) => me.flood(turn).await,
                (Kind::OrderFlood, _) => me.chain_update(turn, owner::flood).await,
                (Kind::Hoard, _) => me.chain_update(turn, owner::hoard).await,
                _ => me.try_honest_backers(turn).await,
            }
        }));
    }
    turns.join_all().await;
}

impl Producer {
    /// Its chain's newest included block.
    pub(super) fn tip(&self) -> Tip {
        let ledger = self.stage.net.ledger.lock();
        ledger.state().chain(&self.toy().name).map_or(self.registration().origin(), |c| c.included)
    }

    /// All who may back its chain now, in a random order.
    pub(super) fn backers(&self) -> Vec<ValidatorIndex> {
        let (net, name) = (&self.stage.net, &self.toy().name);
        let state = net.ledger.lock().state().clone();
        let all = net.plan.thresholds.indices();
        let mut backers: Vec<_> =
            all.filter(|&v| state.may_back(&net.validator_set, name, v)).collect();
        backers.shuffle(&mut rand::rng());
        backers
    }

    /// A flaw that two of its backers would sign for, and those backers.
    fn plot(&self, turn: &Turn) -> Option<(Flaw, Vec<ValidatorIndex>)> {
        let mut flaws = [
            (Flaw::WrongHead, Behaviour::BackInvalid),
            (Flaw::BadEncoding, Behaviour::BadEncoding),
        ];
        flaws.rotate_left(usize::from(turn.lot < 0.5));
        let backers = self.backers();
        flaws.into_iter().find_map(|(flaw, behaviour)| {
            let colludes = |backer: &&ValidatorIndex| {
                let attacker = self.stage.net.plan.attackers.get(backer);
                attacker
                    .is_some_and(|a| a.from_ms <= turn.due_ms && a.behaviours.contains(&behaviour))
            };
            let colluders: Vec<_> = backers.iter().filter(colludes).take(ASKED).copied().collect();
            (colluders.len() >= 2).then_some((flaw, colluders))
        })
    }

    /// Makes a block on `parent`, and records it.
    pub(super) async fn make(&self, turn: Turn, parent: Tip, flaw: Option<Flaw>) -> Draft {
        let limits = self.registration().rules.limits;
        let (bundle_bytes, rounds) = match flaw {
            Some(Flaw::TooLarge) => (limits.bundle_bytes + 1, self.rounds(&turn)),
            // No round costs less than 16 fuel.
            Some(Flaw::TooCostly) => (turn.bundle_bytes.max(4), (limits.fuel / 16 + 1) as u32),
            _ => (turn.bundle_bytes, self.rounds(&turn)),
        };
        let (work, hash) = self.work(parent.head, bundle_bytes, rounds).await;
        let mut draft = self.draft(parent, work).await;
        let (validator_set, key) = (&self.stage.net.validator_set, &self.toy().key);
        let honest = draft.header.body.clone();
        draft.header = match flaw {
            Some(Flaw::WrongHead) => forge::wrong_head(validator_set, key, honest),
            Some(Flaw::BadEncoding) => {
                forge::bad_encoding(validator_set, key, honest, &draft.bundle)
            }
            _ => draft.header,
        };
        self.record(draft.id(), hash, turn.due_ms, flaw);
        draft
    }

    /// Hands a block to exactly these backers. Returns whether it was saved.
    pub(super) async fn push(&self, draft: &Draft, backers: &[ValidatorIndex]) -> bool {
        let id = draft.header.body.id();
        let hand_in = async |&backer: &ValidatorIndex| {
            let answer =
                self.client.hand_in(backer, &draft.header, backers, draft.bundle.clone()).await;
            self.update(id, |sent, now_ms| match &answer {
                Ok(_) => _ = sent.saved_ms.get_or_insert(now_ms),
                Err(refusal) => sent.refusal = Some(refusal.to_string()),
            });
            answer.is_ok()
        };
        join_all(backers.iter().map(hand_in)).await.contains(&true)
    }

    async fn push_to_any(&self, draft: &Draft) -> bool {
        let mut backers = self.backers();
        backers.truncate(ASKED);
        self.push(draft, &backers).await
    }

    async fn behave(&self, turn: Turn, parent: Tip) {
        // However it ends, the next turn starts from the relay chain.
        let _ = self.deliver(&self.make(turn, parent, None).await).await;
    }

    /// Gets an invalid block onto the relay chain, with a valid child for honest validators to
    /// waste their work on.
    async fn smuggle(&self, turn: Turn, flaw: Flaw, colluders: &[ValidatorIndex]) {
        let draft = self.make(turn, self.tip(), Some(flaw)).await;
        for _ in 0..3 {
            if self.push(&draft, colluders).await {
                return self.behave(turn, draft.header.body.tip()).await;
            }
            sleep(Duration::from_millis(500)).await;
        }
    }

    /// Without colluders it can only hope for a careless backer.
    async fn try_honest_backers(&self, turn: Turn) {
        let flaw = if turn.lot < 0.5 { Flaw::BadEncoding } else { Flaw::WrongHead };
        let draft = self.make(turn, self.tip(), Some(flaw)).await;
        self.push_to_any(&draft).await;
    }

    async fn equivocate(&self, turn: Turn) {
        let (parent, backers) = (self.tip(), self.backers());
        let (left, right) = backers.split_at(backers.len() / 2);
        let twins = tokio::join!(self.make(turn, parent, None), self.make(turn, parent, None));
        let [left, right] = [left, right].map(|side| &side[..side.len().min(ASKED)]);
        tokio::join!(self.push(&twins.0, left), self.push(&twins.1, right));
    }

    async fn exceed(&self, turn: Turn) {
        let flaw = if turn.lot < 0.5 { Flaw::TooLarge } else { Flaw::TooCostly };
        let draft = self.make(turn, self.tip(), Some(flaw)).await;
        join_all(self.backers().chunks(ASKED).map(|backers| self.push(&draft, backers))).await;
    }

    /// Until its next turn, builds on each block that is saved, and presses one that is refused
    /// on backer after backer, whatever they say about waiting.
    async fn flood(&self, turn: Turn) {
        let press = async || {
            let mut parent = self.tip();
            loop {
                let draft = self.make(turn, parent, None).await;
                let mut tries = 0;
                while tries < 10 && !self.push_to_any(&draft).await {
                    tries += 1;
                    sleep(Duration::from_millis(10)).await;
                }
                parent = if tries < 10 { draft.header.body.tip() } else { self.tip() };
            }
        };
        self.during(turn, join_all([press(), press()])).await;
    }

    /// Until its next turn, gives chain updates as its chain's owner, however they are answered.
    async fn chain_update(&self, turn: Turn, next: fn(&Chain) -> ChainUpdate) {
        let press = async {
            loop {
                let state = self.stage.net.ledger.lock().state().clone();
                let Some(chain) = state.chain(&self.toy().name) else { return };
                let (chain_update, basis) =
                    (next(chain), Basis::new(chain.sequence + chain.registrar_sequence));
                let chain_update = SignedChainUpdate::new(
                    &self.stage.net.validator_set,
                    &self.toy().key,
                    chain_update,
                );
                let _ = self.client.chain_update(&chain_update, basis).await;
                sleep(Duration::from_millis(100)).await;
            }
        };
        self.during(turn, press).await;
    }

    async fn during(&self, turn: Turn, work: impl Future) {
        let next_ms = turn.due_ms + u64::from(self.plan().kind.interval_ms);
        let end = self.stage.clock.instant(next_ms.min(self.stage.net.plan.duration_ms));
        let _ = timeout_at(end, work).await;
    }
}
