//! Random strategies, and random changes to a strategy.

use super::{Bounds, Chains, Fault, Hostile, Rule, Seats, Strategy, Trouble, vary_rule::afford};
use crate::{Conduct, Hardware};
use lattice_adversary::Behaviour;
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const MOST_RULES: usize = 10;
/// Each is shared out among the validators, since every one of them pays for a hostile block.
const MOST_HAND_INS: u64 = 12_000;
const MOST_HOSTILE_CHAINS: u32 = 520;

/// Each is well within what the reference hardware can do, so no wait is owed to honest overload.
const HONEST: [Chains; 4] = [
    Chains { count: 3, interval_ms: 3000, bundle_bytes: 1000, cost_ms: 1 },
    Chains { count: 1, interval_ms: 1000, bundle_bytes: 1000, cost_ms: 100 },
    Chains { count: 2, interval_ms: 6000, bundle_bytes: 400_000, cost_ms: 10 },
    Chains { count: 12, interval_ms: 6000, bundle_bytes: 1000, cost_ms: 400 },
];

/// Rules over messages can do what the others do.
const BEHAVIOURS: [Behaviour; 9] = [
    Behaviour::BackInvalid,
    Behaviour::BadEncoding,
    Behaviour::ApproveBlindly,
    Behaviour::NoShow,
    Behaviour::LateApproval,
    Behaviour::FalseDispute,
    Behaviour::DoubleVote,
    Behaviour::Censor,
    Behaviour::WithholdProposal,
];

pub struct Dice<'a> {
    pub rng: ChaCha8Rng,
    pub bounds: &'a Bounds,
}

impl Dice<'_> {
    pub(super) fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        *all.choose(&mut self.rng).expect("there is a choice")
    }

    pub(super) fn maybe<T>(&mut self, chance: f64, make: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.rng.random_bool(chance).then(|| make(self))
    }

    /// It has many rules, since most do nothing and shrinking removes those.
    pub fn strategy(&mut self) -> Strategy {
        let Bounds { seed, sizes, duration_s, .. } = self.bounds;
        let plain = Strategy::new(*seed, self.pick(sizes), *duration_s, self.pick(&HONEST));
        let rules = self.rng.random_range(2..=8);
        affordable(Strategy {
            period_heights: self.maybe(0.3, Self::period),
            seats: self.seats(),
            // Most stalls are worst when every honest validator is needed.
            abstain: self.rng.random_bool(0.7),
            behaviours: BEHAVIOURS.into_iter().filter(|_| self.rng.random_bool(0.2)).collect(),
            accuse_every_ms: self.maybe(0.15, Self::time_ms),
            abstain_after_ms: self.maybe(0.5, Self::time_ms).unwrap_or(0),
            hostile: self.maybe(0.3, Self::hostile),
            fault: self.maybe(0.35, Self::fault),
            rules: (0..rules).map(|_| self.rule()).collect(),
            ..plain
        })
    }

    /// One to three changes to `parent`, some of which may come from `other`.
    pub fn child(&mut self, parent: &Strategy, other: &Strategy) -> Strategy {
        let mut child = parent.clone();
        let mut changes = self.pick(&[1, 1, 2, 3]);
        while changes > 0 {
            let before = child.clone();
            if self.rng.random() {
                self.change_rules(&mut child.rules, other);
            } else {
                self.change_setting(&mut child);
            }
            changes -= usize::from(child != before);
        }
        affordable(child)
    }

    fn change_rules(&mut self, rules: &mut Vec<Rule>, other: &Strategy) {
        let place = self.rng.random_range(0..rules.len().max(1));
        match (self.rng.random_range(0..8), rules.get_mut(place)) {
            (0..3, Some(rule)) => self.change_rule(rule),
            (3, Some(rule)) => {
                let mut twin = rule.clone();
                self.change_rule(&mut twin);
                rules.insert(place, twin);
            }
            (4, Some(_)) => drop(rules.remove(place)),
            (5, _) => rules.extend(other.rules.choose(&mut self.rng).cloned()),
            _ => rules.insert(place, self.rule()),
        }
        if rules.len() > MOST_RULES {
            rules.remove(self.rng.random_range(0..rules.len()));
        }
    }

    fn change_setting(&mut self, strategy: &mut Strategy) {
        match (self.rng.random_range(0..14), &mut strategy.hostile, &mut strategy.fault) {
            (0, ..) => strategy.validators = self.pick(&self.bounds.sizes),
            (1, ..) => strategy.honest = self.pick(&HONEST),
            (2, ..) => strategy.period_heights = self.maybe(0.6, Self::period),
            (3, ..) => strategy.seats = self.seats(),
            (4, ..) => strategy.abstain ^= true,
            (5 | 6, ..) => {
                let behaviour = self.pick(&BEHAVIOURS);
                if strategy.behaviours.extract_if(.., |one| *one == behaviour).count() == 0 {
                    strategy.behaviours.push(behaviour);
                }
            }
            (7, ..) if self.rng.random() => strategy.abstain_after_ms = self.time_ms(),
            (7, ..) => strategy.accuse_every_ms = self.maybe(0.8, Self::time_ms),
            (8, hostile, _) => *hostile = self.maybe(0.6, Self::hostile),
            (9, _, fault) => *fault = self.maybe(0.7, Self::fault),
            (10.., Some(hostile), _) if self.rng.random_bool(0.8) => {
                let new = self.hostile();
                match self.rng.random_range(0..7) {
                    0 => (hostile.conduct, hostile.to_liars) = (new.conduct, new.to_liars),
                    1 => (hostile.batch, hostile.first_last) = (new.batch, new.first_last),
                    2 => hostile.gap_ms = new.gap_ms,
                    3 => hostile.repeats = new.repeats,
                    4 => hostile.chains.cost_ms = new.chains.cost_ms,
                    5 => hostile.chains.interval_ms = new.chains.interval_ms,
                    _ => hostile.chains = Chains { cost_ms: hostile.chains.cost_ms, ..new.chains },
                }
            }
            (10 | 11, _, Some(fault)) => fault.for_s = self.fault().for_s,
            (12.., _, Some(fault)) => fault.lead_ms = self.fault().lead_ms,
            _ => {}
        }
    }

    fn period(&mut self) -> u64 {
        self.pick(&[12, 24, 60])
    }

    fn seats(&mut self) -> Seats {
        self.pick(&[Seats::Random, Seats::Random, Seats::Lowest, Seats::Highest])
    }

    /// Log-uniform, from 50 ms to 6 s.
    pub(super) fn time_ms(&mut self) -> u64 {
        50 * 120f64.powf(self.rng.random()) as u64
    }

    fn fault(&mut self) -> Fault {
        Fault {
            trouble: self.pick(&[Trouble::Absence, Trouble::Restart, Trouble::ThinLink]),
            for_s: self.pick(&[3, 10, 20, 40]),
            many: self.rng.random_bool(0.25),
            lead_ms: self.maybe(0.8, Self::time_ms).unwrap_or(0),
        }
    }

    fn hostile(&mut self) -> Hostile {
        use Conduct::{Equivocate, Flood, Invalid, MemoryHog, SlowFuel};
        let count = self.pick(&[1, 1, 4, 12, 40]);
        let chains = Chains {
            count,
            interval_ms: self.pick(&[2000, 6000]),
            bundle_bytes: self.pick(&[500, 500, 1_000_000 / count]),
            cost_ms: self.pick(&[1, 400, 3000, 3000]),
        };
        Hostile {
            conduct: self.pick(&[Flood, Flood, Flood, Invalid, Equivocate, SlowFuel, MemoryHog]),
            batch: self.maybe(0.7, |dice| dice.pick(&[2, 6, lattice_protocol::WINDOW])),
            gap_ms: self.time_ms(),
            first_last: self.rng.random(),
            to_liars: self.rng.random(),
            repeats: self.pick(&[0, 3000]),
            chains,
        }
    }
}

/// Lessens floods to what is quick to simulate, and to what is more than plain overload.
fn affordable(mut strategy: Strategy) -> Strategy {
    let Strategy { validators, honest, .. } = strategy;
    // Workers are shared by chain. With more chains than this an honest one would need over half of
    // its share, and its blocks would rightly queue at their producer.
    let sharing = Hardware::REFERENCE.checkers as u32 * honest.interval_ms / (2 * honest.cost_ms);
    let most_chains = (MOST_HOSTILE_CHAINS / u32::from(validators)).min(sharing - honest.count);
    strategy.rules.iter_mut().for_each(|rule| afford(rule, validators));
    if let Some(Hostile { repeats, chains, .. }) = &mut strategy.hostile {
        *repeats = (*repeats).min(MOST_HAND_INS / u64::from(validators));
        chains.count = chains.count.min(most_chains).max(1);
    }
    strategy
}
