//! Everything that a scenario's seed decides. Every host, and the audit, derives the same plan.
//!
//! Times are milliseconds from the start of the scenario's clock.

use crate::changes::{self, Turnover, members_at};
use crate::{Action, Chains, Hardware, Links, Phase, Producer, Region, Scenario, Through};
use lattice_adversary::Behaviour;
use lattice_protocol::{ChainName, Digest, Thresholds, ValidatorIndex, encode};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// The end of a fault that is never undone.
pub const NEVER: u64 = u64::MAX;

pub struct Plan {
    pub thresholds: Thresholds,
    pub duration_ms: u64,
    pub links: Option<Links>,
    pub through: Option<Through>,
    pub hardware: Option<Hardware>,
    pub chains: Vec<ChainPlan>,
    pub attackers: BTreeMap<ValidatorIndex, Attacker>,
    /// In order of time.
    pub strikes: Vec<Strike>,
    pub turnovers: Vec<Turnover>,
}

#[derive(Clone, Debug)]
pub struct ChainPlan {
    pub name: ChainName,
    pub kind: Chains,
    pub turns: Vec<Turn>,
}

/// One block falling due.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Turn {
    pub due_ms: u64,
    pub bundle_bytes: u32,
    /// Drawn from [`Chains::run_ms`].
    pub cost_ms: f64,
    pub misbehaves: bool,
    /// Uniform in 0..1, for the choices that are left to the producer.
    pub lot: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attacker {
    pub from_ms: u64,
    pub behaviours: Vec<Behaviour>,
}

/// One occurrence of a fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Strike {
    pub action: Action,
    pub during: Range<u64>,
    pub victims: BTreeSet<ValidatorIndex>,
    pub factor: f64,
}

impl Plan {
    pub fn new(scenario: &Scenario) -> Self {
        let thresholds = Thresholds::new(scenario.validators);
        let mut unused: Vec<_> = thresholds.indices().collect();
        let mut dice = Dice::new(scenario.seed, "attackers");
        let mut attackers = BTreeMap::new();
        for group in &scenario.adversaries {
            let role = Attacker { from_ms: ms(group.from_s), behaviours: group.behaviours.clone() };
            let drawn = dice.take(&mut unused, group.count);
            attackers.extend(drawn.into_iter().map(|validator| (validator, role.clone())));
        }
        let turnovers = changes::turnovers(scenario, &unused);
        let (chains, strikes) = (chains(scenario), strikes(scenario, &unused, &turnovers));
        Self {
            thresholds,
            duration_ms: ms(scenario.duration_s),
            links: scenario.network,
            through: scenario.through,
            hardware: scenario.hardware,
            chains,
            attackers,
            strikes,
            turnovers,
        }
    }

    pub fn is_honest(&self, validator: ValidatorIndex) -> bool {
        !self.attackers.contains_key(&validator)
    }

    pub fn strikes_on(&self, validator: ValidatorIndex) -> impl Iterator<Item = &Strike> {
        self.strikes.iter().filter(move |strike| strike.victims.contains(&validator))
    }

    /// Whether `validator` is honest, running and not cut off.
    pub fn is_sound(&self, validator: ValidatorIndex, at_ms: u64) -> bool {
        let out = |strike: &Strike| strike.action != Action::Slow && strike.during.contains(&at_ms);
        self.is_honest(validator) && !self.strikes_on(validator).any(out)
    }

    /// When the first fault or attack begins. Percentiles cover the blocks due from then on.
    pub fn first_trouble_ms(&self) -> u64 {
        let faults = self.strikes.iter().map(|strike| strike.during.start);
        let attacks = self.attackers.values().map(|attacker| attacker.from_ms);
        let malicious = self.chains.iter().filter(|chain| !chain.is_honest());
        let all = faults.chain(attacks).chain(malicious.map(|chain| ms(chain.kind.from_s)));
        all.filter(|&at_ms| at_ms < self.duration_ms).min().unwrap_or(0)
    }

    /// The spans in which a quorum is honest, running and connected.
    pub fn quorate(&self) -> Vec<Range<u64>> {
        let faults = self.strikes.iter().flat_map(|s| [s.during.start, s.during.end]);
        let attacks = self.attackers.values().map(|attacker| attacker.from_ms);
        let changes: Vec<_> = faults
            .chain(attacks)
            .chain(self.turnovers.iter().map(|it| it.at_ms))
            .chain([0, NEVER])
            .collect::<BTreeSet<_>>()
            .into_iter()
            .collect();
        let mut spans: Vec<Range<u64>> = Vec::new();
        for pair in changes.windows(2) {
            if self.largest_side(pair[0]) >= Thresholds::new(self.members(pair[0]).len()).quorum() {
                match spans.last_mut().filter(|span| span.end == pair[0]) {
                    Some(span) => span.end = pair[1],
                    None => spans.push(pair[0]..pair[1]),
                }
            }
        }
        spans
    }

    /// Whether saved blocks must be there at `at_ms`: no more than a third is faulty then, and
    /// no more than a third was ever malicious or without its disk at once.
    pub fn owes_bundles(&self, at_ms: u64) -> bool {
        let losses = || self.strikes.iter().filter(|strike| strike.action.loses_disk());
        let lost_at = |at_ms| {
            let together = losses().filter(|s| (s.during.start..=s.during.end).contains(&at_ms));
            together.map(|strike| strike.victims.len()).sum::<usize>()
        };
        let most_lost = losses().map(|strike| lost_at(strike.during.start)).max().unwrap_or(0);
        let sound = self.thresholds.indices().filter(|&v| self.is_sound(v, at_ms)).count();
        most_lost + self.attackers.len() <= self.thresholds.faulty()
            && sound >= self.thresholds.two_thirds()
    }

    fn members(&self, at_ms: u64) -> Vec<ValidatorIndex> {
        members_at(&self.turnovers, at_ms)
            .map_or_else(|| self.thresholds.indices().collect(), Vec::from)
    }

    /// The most validators that behave, run and can all reach each other.
    fn largest_side(&self, at_ms: u64) -> usize {
        let in_force: Vec<_> = self.strikes.iter().filter(|s| s.during.contains(&at_ms)).collect();
        let mut sides = BTreeMap::<Vec<bool>, usize>::new();
        for validator in self.members(at_ms) {
            let hit = |strike: &&Strike| strike.victims.contains(&validator);
            let attacks = self.attackers.get(&validator).is_some_and(|a| a.from_ms <= at_ms);
            if !attacks && !in_force.iter().any(|strike| strike.action.stops() && hit(strike)) {
                let cuts = in_force.iter().filter(|strike| strike.action == Action::Isolate);
                *sides.entry(cuts.map(hit).collect()).or_default() += 1;
            }
        }
        sides.into_values().max().unwrap_or(0)
    }
}

impl ChainPlan {
    pub fn is_honest(&self) -> bool {
        self.kind.producer == Producer::Honest
    }
}

pub fn ms(seconds: f64) -> u64 {
    (seconds * 1000.0).round() as u64
}

fn chains(scenario: &Scenario) -> Vec<ChainPlan> {
    let all = scenario.chains.iter().flat_map(|kind| (0..kind.count).map(move |nth| (kind, nth)));
    let plan = |(index, (kind, nth)): (usize, (&Chains, usize))| {
        let stem = match kind.producer {
            Producer::Honest => "toy".into(),
            other => format!("{other:?}").to_lowercase(),
        };
        let name = format!("{stem}-{index}");
        let turns = turns(scenario, kind, nth, &mut Dice::new(scenario.seed, &name));
        ChainPlan { name: name.parse().expect("a short, plain name"), kind: kind.clone(), turns }
    };
    all.enumerate().map(plan).collect()
}

fn turns(scenario: &Scenario, kind: &Chains, nth: usize, dice: &mut Dice) -> Vec<Turn> {
    let phase = match kind.phase {
        Phase::Aligned => 0.0,
        Phase::Spread => (nth as f64 + dice.unit()) / kind.count as f64,
    };
    let first_ms = ms(kind.from_s) + (phase * f64::from(kind.interval_ms)) as u64;
    let end_ms = ms(kind.until_s.unwrap_or(f64::MAX).min(scenario.duration_s));
    let ([least, most], [cheapest, dearest]) = (kind.bundle_bytes, kind.run_ms());
    let share = kind.misbehave_share.unwrap_or(1.0);
    let turn = |due_ms| {
        let bytes = f64::from(least) * (f64::from(most) / f64::from(least)).powf(dice.unit());
        Turn {
            due_ms,
            bundle_bytes: (bytes.round() as u32).clamp(least, most),
            cost_ms: cheapest + (dearest - cheapest) * dice.unit(),
            misbehaves: dice.unit() < share && kind.producer != Producer::Honest,
            lot: dice.unit(),
        }
    };
    let next = |&due_ms: &u64| {
        let peak_ms = kind.peak().and_then(|peak| peak.pause_ms(due_ms));
        Some(due_ms + peak_ms.unwrap_or(kind.interval_ms.into()))
    };
    let times = std::iter::successors(Some(first_ms), next);
    times.take_while(|due_ms| *due_ms < end_ms).map(turn).collect()
}

fn strikes(scenario: &Scenario, honest: &[ValidatorIndex], turnovers: &[Turnover]) -> Vec<Strike> {
    let mut occurrences = Vec::new();
    for fault in &scenario.faults {
        let step = fault.every_s.map_or(usize::MAX, |every| ms(every) as usize);
        let times = (ms(fault.at_s)..ms(scenario.duration_s)).step_by(step);
        occurrences.extend(times.map(|at_ms| (at_ms, fault)));
    }
    occurrences.sort_by_key(|occurrence| occurrence.0);
    let mut dice = Dice::new(scenario.seed, "faults");
    let mut back_at = BTreeMap::new();
    let mut strikes = Vec::new();
    for (at_ms, fault) in occurrences {
        let is_up = |validator: &_| back_at.get(validator).is_none_or(|&back| back <= at_ms);
        let is_there = |&validator: &_| fault.region.is_none_or(|it| it == Region::of(validator));
        let is_honest = |one: &_| honest.contains(one) || usize::from(*one) >= scenario.validators;
        let members = members_at(turnovers, at_ms).unwrap_or(honest).iter().copied();
        let mut up: Vec<_> = members.filter(is_honest).filter(is_up).filter(is_there).collect();
        let victims = dice.take(&mut up, fault.count);
        // Restarting is part of a wipe and of a rollback.
        let unless_told = if fault.action.loses_disk() { at_ms } else { NEVER };
        let end_ms = fault.for_s.map_or(unless_told, |for_s| at_ms + ms(for_s));
        if fault.action.stops() {
            back_at.extend(victims.iter().map(|&victim| (victim, end_ms)));
        }
        let factor = fault.factor.unwrap_or(1.0);
        strikes.push(Strike { action: fault.action, during: at_ms..end_ms, victims, factor });
    }
    strikes
}

/// Random numbers that no new version of a library can change.
pub(crate) struct Dice(Digest);

impl Dice {
    pub fn new(seed: u64, purpose: &str) -> Self {
        Self(Digest::of(purpose, &encode(&seed)))
    }

    fn unit(&mut self) -> f64 {
        self.0 = Digest::of("dice", &self.0);
        (self.0.number() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Removes up to `count` validators from `pool`.
    pub fn take(
        &mut self,
        pool: &mut Vec<ValidatorIndex>,
        count: usize,
    ) -> BTreeSet<ValidatorIndex> {
        let count = count.min(pool.len());
        (0..count).map(|_| pool.swap_remove((self.unit() * pool.len() as f64) as usize)).collect()
    }
}
