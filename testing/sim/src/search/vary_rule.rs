//! Random rules, and random changes to a rule.

use super::{Action, Peers, Rule, Who, vary::Dice};
use lattice_adversary::reflect::{Edge, Kind};
use rand::{RngExt, seq::IndexedRandom};

/// What one rule's unprompted messages may number in a second, and their repeats likewise.
const MOST_RATE: u64 = 3000;
/// The share of new rules that are floods. Independent choices would seldom add up to one.
const FLOODS: f64 = 0.2;

#[derive(Clone, Copy)]
enum Aspect {
    Action,
    Holding,
    Who,
    Peers,
    Turn,
    Copies,
    OneEdit,
    ManyEdits,
    FewerEdits,
}

impl Aspect {
    const BUT_EDITS: [Self; 6] =
        [Self::Action, Self::Holding, Self::Who, Self::Peers, Self::Turn, Self::Copies];
    const EDITS: [Self; 4] = [Self::OneEdit, Self::OneEdit, Self::ManyEdits, Self::FewerEdits];
}

fn family(kind: &Kind) -> &str {
    kind.name.split('.').next().unwrap_or_default()
}

impl Dice<'_> {
    pub(super) fn rule(&mut self) -> Rule {
        // Each wire type is as likely as the others, however many kinds it has.
        let weight = |kind: &Kind| {
            1.0 / Kind::all().iter().filter(|other| family(other) == family(kind)).count() as f64
        };
        let kind = Kind::all().choose_weighted(&mut self.rng, weight).expect("there are kinds");
        let whole_family = self.maybe(0.15, |_| format!("{}.*", family(kind)));
        let mut rule = Rule { kind: whole_family.unwrap_or(kind.name.clone()), ..Rule::default() };
        Aspect::BUT_EDITS.into_iter().for_each(|aspect| self.set_aspect(&mut rule, aspect));
        if self.rng.random_bool(FLOODS) {
            return self.flood(rule);
        }
        for _ in 0..self.rng.random_range(0..4) {
            let aspect = self.pick(&Aspect::EDITS);
            self.set_aspect(&mut rule, aspect);
        }
        rule
    }

    /// As many messages as can be afforded, mostly at one validator, with every field at one edge.
    fn flood(&mut self, rule: Rule) -> Rule {
        Rule {
            action: Action::Send,
            peers: self.pick(&[Peers::One, Peers::One, rule.peers]),
            repeats: MOST_RATE as u32,
            set: [("*".into(), self.pick(&Edge::ALL))].into(),
            ..rule
        }
    }

    pub(super) fn change_rule(&mut self, rule: &mut Rule) {
        let aspect = self.pick(&[&Aspect::BUT_EDITS[..], &Aspect::EDITS].concat());
        self.set_aspect(rule, aspect);
    }

    fn set_aspect(&mut self, rule: &mut Rule, aspect: Aspect) {
        use {Action::*, Peers::*};
        let kind = self.pick(&rule.kinds());
        // The outer fields are likelier, since the inner ones are many and mostly signed.
        let chance = |depth: usize| 0.6f64.powi(depth as i32 + 1);
        let fields: Vec<_> = kind.fields.iter().map(|(name, &at)| (*name, chance(at))).collect();
        match aspect {
            Aspect::Action => {
                rule.action = self.pick(&[Drop, Drop, Ignore, Change, Change, Send, Send, Send]);
            }
            Aspect::Holding => {
                let variant = kind.variants.choose(&mut self.rng).map(|it| it.to_string());
                rule.holding = variant.filter(|_| self.rng.random());
            }
            Aspect::Who => {
                let some = self.pick(&[Who::FirstLiar, Who::OtherLiars, Who::InTurn, Who::InTurn]);
                rule.by = self.pick(&[Who::Liars, Who::Liars, some]);
            }
            Aspect::Peers => {
                let some = self.pick(&[One, AllButOne, Half, InTurn, Leaders, AllButLeaders]);
                rule.peers = self.pick(&[All, Honest, some, some]);
            }
            Aspect::Turn => rule.every_ms = Some(self.time_ms().min(self.time_ms())),
            Aspect::Copies => {
                rule.delay_ms = self.maybe(0.3, Self::time_ms).unwrap_or(0);
                rule.repeats = self.pick(&[0, 0, 0, 10, 100]);
            }
            Aspect::OneEdit => {
                if let Ok((name, _)) = fields.choose_weighted(&mut self.rng, |field| field.1) {
                    rule.set.insert(name.to_string(), self.pick(&Edge::ALL));
                }
            }
            Aspect::ManyEdits => {
                for (name, chance) in fields {
                    rule.set.extend(self.maybe(chance, |it| (name.into(), it.pick(&Edge::ALL))));
                }
            }
            Aspect::FewerEdits => rule.set.retain(|_, _| self.rng.random()),
        }
    }
}

/// Lessens a flood to what is quick to simulate.
pub(super) fn afford(rule: &mut Rule, validators: u16) {
    let liars = u64::from(validators) / 3;
    let senders = if matches!(rule.by, Who::FirstLiar | Who::InTurn) { 1 } else { liars };
    let peers = match rule.peers {
        Peers::One | Peers::InTurn => 1,
        Peers::Leaders => 4,
        _ => 2 * liars + 1,
    };
    let messages = senders * peers * rule.kinds().len() as u64;
    let mut gap_ms = 1000;
    if rule.action == Action::Send {
        gap_ms = rule.turn_ms().max((messages * 1000 / MOST_RATE).next_multiple_of(50));
        rule.every_ms = Some(gap_ms);
    }
    let most = (MOST_RATE * gap_ms / 1000 / messages).saturating_sub(1);
    rule.repeats = rule.repeats.min(most as u32);
}
