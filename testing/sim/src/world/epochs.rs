//! The operators' part in changes of the validators.
//!
//! Each epoch is a [`World`] of its own, with links and workers of its own. The first holds the others.
//! Their beacon keys are dealt, and everything after the ceremony is the real thing.

use super::World;
use crate::{Change, Fault, Journey, Machine, Producer, Setup, Tally, Violation, courier, storm};
use commonware_runtime::{Handle, Spawner, Supervisor};
use lattice_protocol::{
    Endorsement, Founded, Params, Seed, Signed, ValidatorIndex, ValidatorSet, deal_charter,
};
use lattice_relay::State;
use lattice_scenario::Operator;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, VecDeque};

const ENDORSE_AGAIN_MS: u64 = 1000;

#[derive(Default)]
pub(crate) struct Epochs {
    /// The faults in force, which strike a new epoch too.
    pub faults: BTreeMap<usize, Fault>,
    /// After the first. The last may only be adopted.
    later: Vec<World>,
    lapsed: Vec<World>,
    /// How many have closed.
    closed: usize,
    agreed: VecDeque<Change>,
    /// Of the first agreed change, with the operator at each index.
    charter: Option<(Founded, Vec<Operator>)>,
    endorsed_ms: u64,
    abstainers: Option<Vec<Operator>>,
    /// These two are about the world's own epoch.
    couriers: Vec<Handle<()>>,
    pub is_over: bool,
}

impl World {
    /// Has the operators make a change. Its time counts from now.
    pub fn agree(&mut self, change: Change) {
        self.epochs.agreed.push_back(Change { at_ms: self.now_ms() + change.at_ms, ..change });
    }

    /// Names those who do not endorse. Otherwise the liars do not, unless a quorum needs them.
    pub fn abstain(&mut self, operators: &[Operator]) {
        self.epochs.abstainers = Some(operators.into());
    }

    /// The first epoch and each after it, up to an adopted one.
    pub fn epochs(&self) -> impl DoubleEndedIterator<Item = &Self> {
        [self].into_iter().chain(&self.epochs.later)
    }

    /// The last of [`Self::epochs`]. While time passes through it, only its own machines are looked after.
    pub fn newest(&mut self) -> &mut Self {
        match self.epochs.later.len() {
            0 => self,
            count => &mut self.epochs.later[count - 1],
        }
    }

    /// The successors whose adoption has lapsed. Their machines were switched off then.
    pub fn lapsed(&mut self) -> &mut [Self] {
        &mut self.epochs.lapsed
    }

    /// Whether this epoch's operators have switched it off for good.
    pub fn is_over(&self) -> bool {
        self.epochs.is_over
    }

    /// Whether every agreed change has taken effect, and every chain has arrived.
    pub fn has_changed(&self) -> bool {
        self.epochs.agreed.is_empty() && self.epochs().all(|it| it.checker().has_every_chain())
    }

    /// Where `operator` sits in this epoch.
    pub fn seat(&self, operator: Operator) -> Option<ValidatorIndex> {
        (0..).zip(&self.operators).find(|seat| *seat.1 == operator).map(|seat| seat.0)
    }

    /// [`Checker::is_settled`](crate::Checker::is_settled) in all epochs, with no change to come
    /// and no team at work.
    pub fn is_settled(&self) -> bool {
        self.has_changed()
            && !self.producers.iter().any(Producer::has_teams)
            && self.epochs().all(|epoch| epoch.checker().is_settled())
    }

    /// Of all epochs.
    pub fn tally(&self) -> Tally {
        let mut sum = Tally::default();
        self.epochs().for_each(|epoch| sum += epoch.checker().tally());
        sum
    }

    /// Of all epochs. A twin has its block's place.
    pub fn journeys(&self) -> Vec<Journey> {
        self.epochs().flat_map(|epoch| epoch.checker().journeys()).collect()
    }

    /// [`Checker::promise_from`](crate::Checker::promise_from) in all epochs, and those to come.
    pub fn promise_from(&self, from_ms: u64) {
        self.epochs().for_each(|epoch| epoch.checker().promise_from(from_ms));
    }

    /// Does this to each epoch that runs.
    pub fn in_each_epoch(&mut self, mut act: impl FnMut(&mut Self)) {
        if !self.is_over() {
            act(self);
        }
        self.epochs.later.iter_mut().filter(|epoch| !epoch.is_over()).for_each(act);
    }

    pub(crate) fn successors(&mut self) -> impl Iterator<Item = &mut Self> {
        self.epochs.later.iter_mut().chain(&mut self.epochs.lapsed)
    }

    /// Takes the steps that the relay chains call for.
    pub(super) async fn operate(&mut self) {
        if self.epochs.closed > 0 {
            self.in_each_epoch(Self::retire_if_due);
        }
        if self.epochs.agreed.front().is_none_or(|change| change.at_ms > self.now_ms()) {
            return;
        }
        let (state, count) = (self.open().checker().state(), self.epochs.closed);
        match (self.epochs.later.get(count), state.frozen_opening()) {
            (Some(new), _) if state.moved_to().is_some() => {
                self.open().site.next.send_replace(Some(new.site.clone()));
                self.epochs.agreed.pop_front();
                (self.epochs.closed, self.epochs.charter) = (count + 1, None);
            }
            (Some(_), Some(_)) => {}
            (Some(_), None) => {
                self.newest().switch_off();
                self.epochs.lapsed.extend(self.epochs.later.pop());
            }
            (None, Some(frozen)) => self.found_successor(frozen).await,
            (None, None) => self.endorse(),
        }
    }

    /// The epoch that has not closed.
    fn open(&self) -> &Self {
        self.epochs().nth(self.epochs.closed).expect("none closes without a successor")
    }

    fn retire_if_due(&mut self) {
        let info = self.checker().state().change_info(self.validator_set());
        if lattice_node::words::may_switch_off(self.validator_set(), &info) {
            tracing::info!(epoch = info.epoch, "SIM retires");
            self.checker().retires();
            self.switch_off();
        }
    }

    fn switch_off(&mut self) {
        self.machines.iter_mut().for_each(Machine::kill);
        if self.checker().has_every_chain() {
            self.epochs.couriers.iter().for_each(Handle::abort);
        }
        self.epochs.is_over = true;
    }

    fn deal(&self, change: &Change) -> (Founded, Vec<Operator>) {
        let rng = &mut ChaCha8Rng::from_seed(self.validator_set().hash().0);
        let seat = |&operator: &Operator| {
            let was = self.seat(operator);
            let kept = was.filter(|_| !change.new_keys.contains(&operator));
            let kept = kept.map(|at| self.machines[usize::from(at)].keys.seed.clone());
            let was = was.filter(|_| !change.pardons.contains(&operator));
            (operator, (kept.unwrap_or_else(|| Seed::random(rng)), was))
        };
        let mut seats = Vec::from_iter(change.members.iter().map(seat));
        seats.sort_by_cached_key(|(_, (seed, _))| seed.identity().public());
        let (operators, seats) = seats.into_iter().unzip();
        let params = self.validator_set().params().clone();
        let retention_ms = change.retention_ms.unwrap_or(params.retention_ms);
        let params = Params { retention_ms, ..params };
        let new = deal_charter(rng, self.validator_set(), seats, params, |_| Default::default());
        (new, operators)
    }

    /// Each operator gives the endorsement to its own validator, until the relay chain has it.
    fn endorse(&mut self) {
        if self.epochs.charter.is_none() {
            self.epochs.charter = Some(self.open().deal(&self.epochs.agreed[0]));
        } else if self.now_ms() < self.epochs.endorsed_ms + ENDORSE_AGAIN_MS {
            return;
        }
        self.epochs.endorsed_ms = self.now_ms();
        let proposal = self.epochs.charter.as_ref().and_then(|it| it.0.genesis.proposal());
        let (old, absences) = (self.open(), self.epochs.agreed[0].absences.unwrap_or(u16::MAX));
        let (validator_set, honest) = (old.validator_set(), old.checker().honest());
        for (machine, operator) in old.machines.iter().zip(&old.operators) {
            let validator = machine.index;
            let is_needed =
                honest.contains(&validator) || honest.len() < validator_set.thresholds().quorum();
            let abstainers = self.epochs.abstainers.as_ref();
            if abstainers.map_or(is_needed, |all| !all.contains(operator))
                && let Some(handle) = old.handle(validator)
            {
                let body = Endorsement { validator, number: 1, proposal, absences };
                let signed = Signed::new(validator_set, &machine.keys.seed.identity(), body);
                let change = lattice_protocol::Change::Endorsement(signed);
                if handle.state().check_change(validator_set, &change).is_ok() {
                    handle.consensus().forward(change.into());
                }
            }
        }
    }

    async fn found_successor(&mut self, frozen: &[u8]) {
        let (charter, operators) = self.epochs.charter.as_ref().expect("it was endorsed");
        let genesis = charter.genesis.clone().opened(frozen).expect("an opening");
        let validator_set = ValidatorSet::new(genesis).expect("a dealt charter");
        if let Err(why) = State::genesis(&validator_set) {
            let what = "the network fits its successor".into();
            return self.checker().report(Violation::Stuck(what, why.to_string()));
        }
        tracing::info!(epoch = validator_set.epoch(), ?operators, "SIM founds");
        let liar = |(index, operator): (_, &Operator)| {
            let liar = self.site.setup.liars.iter().find(|liar| liar.0 == *operator)?;
            Some((index, liar.1.clone()))
        };
        let setup = Setup {
            validators: operators.len() as ValidatorIndex,
            liars: (0..).zip(operators).filter_map(liar).collect(),
            ..self.site.setup.clone()
        };
        let (old, rng) = (self.open(), &mut ChaCha8Rng::from_seed(validator_set.hash().0));
        let ground = self.site.ground_for(self.epochs.later.len() + self.epochs.lapsed.len());
        let keys = (charter.validators.clone(), self.registrar.clone());
        let mut new = Self::build(ground, &setup, &validator_set, keys, Some(old), rng).await;
        new.operators.clone_from(operators);
        for (machine, &operator) in new.machines.iter_mut().zip(operators) {
            let before = old.seat(operator).map(|at| &old.machines[usize::from(at)]);
            machine.lie_from_ms(before.map_or(0, Machine::lies_from_ms));
            machine.start();
            let run = courier::run(old.site.clone(), new.site.clone(), machine.index, rng.random());
            new.epochs.couriers.push(new.site.context.child("courier").spawn(|_| run));
        }
        self.epochs.faults.values().for_each(|fault| storm::begin(&mut new, fault, None));
        self.epochs.later.push(new);
    }
}
