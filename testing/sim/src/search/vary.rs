//! Random strategies, and random changes to a strategy.

use super::{Action, Bounds, Chains, Fault, Hostile, Peers, Rule, Seats, Strategy, Trouble, Who};
use crate::Conduct;
use lattice_adversary::{
    Behaviour,
    reflect::{Edge, Kind},
};
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const MOST_RULES: usize = 10;
/// What one rule's unprompted messages may number in a second, and their repeats likewise.
const MOST_RATE: u64 = 3000;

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
    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        *all.choose(&mut self.rng).expect("there is a choice")
    }

    fn maybe<T>(&mut self, chance: f64, make: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.rng.random_bool(chance).then(|| make(self))
    }

    /// It has many rules, since most do nothing and shrinking removes those.
    pub fn strategy(&mut self) -> Strategy {
        let Bounds { seed, sizes, duration_s, .. } = self.bounds;
        let plain = Strategy::new(*seed, self.pick(sizes), *duration_s, self.pick(&HONEST));
        let rules = self.rng.random_range(2..=8);
        Strategy {
            period_heights: self.maybe(0.3, Self::period),
            seats: self.seats(),
            abstain: self.rng.random(),
            behaviours: BEHAVIOURS.into_iter().filter(|_| self.rng.random_bool(0.2)).collect(),
            stagger_ms: self.maybe(0.3, Self::time_ms).unwrap_or(0),
            hostile: self.maybe(0.3, Self::hostile),
            fault: self.maybe(0.35, Self::fault),
            rules: (0..rules).map(|_| self.rule(plain.validators)).collect(),
            ..plain
        }
    }

    /// One to three changes to `parent`, some of which may come from `other`.
    pub fn child(&mut self, parent: &Strategy, other: &Strategy) -> Strategy {
        let mut child = parent.clone();
        let mut changes = self.pick(&[1, 1, 2, 3]);
        while changes > 0 {
            let before = child.clone();
            if self.rng.random() {
                self.change_rules(&mut child, other);
            } else {
                self.change_setting(&mut child);
            }
            changes -= usize::from(child != before);
        }
        child.rules.iter_mut().for_each(|rule| afford(rule, child.validators));
        child
    }

    fn change_rules(
        &mut self,
        Strategy { rules, validators, .. }: &mut Strategy,
        other: &Strategy,
    ) {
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
            _ => rules.insert(place, self.rule(*validators)),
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
            (7, ..) => strategy.stagger_ms = self.maybe(0.8, Self::time_ms).unwrap_or(0),
            (8, hostile, _) => *hostile = self.maybe(0.6, Self::hostile),
            (9, _, fault) => *fault = self.maybe(0.7, Self::fault),
            (10.., Some(hostile), _) if self.rng.random_bool(0.8) => {
                let new = self.hostile();
                match self.rng.random_range(0..7) {
                    0 => hostile.conduct = new.conduct,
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
    fn time_ms(&mut self) -> u64 {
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
            repeats: self.pick(&[0, 0, 100, 1000]),
            chains,
        }
    }

    fn rule(&mut self, validators: u16) -> Rule {
        // Each wire type is as likely as the others, however many kinds it has.
        let family = |kind: &Kind| kind.name.split('.').next().map(String::from);
        let weight = |kind: &Kind| {
            1.0 / Kind::all().iter().filter(|other| family(other) == family(kind)).count() as f64
        };
        let kind = Kind::all().choose_weighted(&mut self.rng, weight).expect("there are kinds");
        let mut rule = Rule { kind: kind.name.clone(), ..Rule::default() };
        (0..6).for_each(|aspect| self.set_aspect(&mut rule, aspect));
        for _ in 0..self.rng.random_range(0..4) {
            self.set_aspect(&mut rule, 6);
        }
        afford(&mut rule, validators);
        rule
    }

    fn change_rule(&mut self, rule: &mut Rule) {
        let aspect = self.rng.random_range(0..9);
        self.set_aspect(rule, aspect);
    }

    fn set_aspect(&mut self, rule: &mut Rule, aspect: usize) {
        use {Action::*, Peers::*};
        let kind = Kind::named(&rule.kind).expect("rules are checked when they are read");
        match aspect {
            0 => rule.action = self.pick(&[Drop, Drop, Ignore, Change, Change, Send, Send, Send]),
            1 => {
                let variant = kind.variants.choose(&mut self.rng).map(|it| it.to_string());
                rule.holding = variant.filter(|_| self.rng.random());
            }
            2 => {
                let some = self.pick(&[Who::FirstLiar, Who::OtherLiars, Who::InTurn, Who::InTurn]);
                rule.by = self.pick(&[Who::Liars, some]);
            }
            3 => {
                let all = [All, All, Honest, One, AllButOne, Half, InTurn, Leaders, AllButLeaders];
                rule.peers = self.pick(&all);
            }
            4 => rule.every_ms = Some(self.time_ms().min(self.time_ms())),
            5 => {
                rule.delay_ms = self.maybe(0.3, Self::time_ms).unwrap_or(0);
                rule.repeats = self.pick(&[0, 0, 0, 10, 100, 300]);
            }
            8 => rule.set.retain(|_, _| self.rng.random()),
            _ => {
                // The outer fields are likelier, since the inner ones are many and mostly signed.
                let fields: Vec<_> = kind.fields.iter().collect();
                let field = fields.choose_weighted(&mut self.rng, |it| 0.6f64.powi(*it.1 as i32));
                if let Ok((name, _)) = field {
                    rule.set.insert(name.to_string(), self.pick(&Edge::ALL));
                }
            }
        }
    }
}

/// Lessens a flood to what is quick to simulate.
fn afford(rule: &mut Rule, validators: u16) {
    let liars = u64::from(validators) / 3;
    let senders = if matches!(rule.by, Who::FirstLiar | Who::InTurn) { 1 } else { liars };
    let peers = match rule.peers {
        Peers::One | Peers::InTurn => 1,
        Peers::Leaders => 4,
        _ => 2 * liars + 1,
    };
    let gap_ms = if rule.action == Action::Send { rule.turn_ms() } else { 1000 };
    let most = (MOST_RATE * gap_ms / 1000 / (senders * peers)).saturating_sub(1);
    rule.repeats = rule.repeats.min(most as u32);
}
