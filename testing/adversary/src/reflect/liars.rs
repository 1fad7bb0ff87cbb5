//! Applies a strategy's rules to packets. The liars share all that any of them hears.

use super::{Action, Field, Heard, Keys, Kind, Peers, Rule, Who};
use bytes::Bytes;
use lattice_net::Lane;
use lattice_protocol::ValidatorIndex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use std::{cell::LazyCell, collections::BTreeMap, iter::repeat_n, time::Duration};

/// One message on its way to one validator.
#[derive(Clone, Debug)]
pub struct Packet {
    pub from: ValidatorIndex,
    pub to: ValidatorIndex,
    pub lane: Lane,
    pub bytes: Bytes,
}

/// Packets, each with its delay.
pub type Sends = Vec<(Duration, Packet)>;

/// Larger messages are not kept as examples, since reading them again and again is slow.
const EXAMPLE_BYTES: usize = 64 << 10;

/// The part of a strategy that is about messages.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lies {
    pub seed: u64,
    /// From then on the liars sign nothing but accusations.
    pub abstain_from_ms: Option<u64>,
    pub rules: Vec<Rule>,
}

/// A rule, for one of its kinds.
struct Active {
    rule: Rule,
    kind: &'static Kind,
    /// The newest message that the rule is about.
    example: Option<Field>,
    /// The last turn in which it sent.
    turn: Option<u64>,
}

pub struct Liars {
    liars: Vec<ValidatorIndex>,
    honest: Vec<ValidatorIndex>,
    keys: BTreeMap<ValidatorIndex, Keys>,
    abstain_from_ms: Option<u64>,
    rules: Vec<Active>,
    /// The newest message of each kind, with its place in the order of hearing.
    newest: BTreeMap<&'static str, (u64, &'static Kind, Bytes)>,
    hearings: u64,
    heard: Heard,
    leaders: Vec<ValidatorIndex>,
    /// For how long they have been lying.
    age_ms: Option<u64>,
    rng: ChaCha8Rng,
}

impl Liars {
    /// Only the liars whose `keys` are given sign what they edit.
    pub fn new(
        lies: &Lies,
        liars: Vec<ValidatorIndex>,
        honest: Vec<ValidatorIndex>,
        keys: BTreeMap<ValidatorIndex, Keys>,
    ) -> Self {
        let activate = |rule: &Rule| {
            let active = |kind| Active { rule: rule.clone(), kind, example: None, turn: None };
            Vec::from_iter(rule.kinds().into_iter().map(active))
        };
        Self {
            keys,
            liars,
            honest,
            abstain_from_ms: lies.abstain_from_ms,
            rules: lies.rules.iter().flat_map(activate).collect(),
            newest: BTreeMap::new(),
            hearings: 0,
            heard: Heard::default(),
            leaders: Vec::new(),
            age_ms: None,
            rng: ChaCha8Rng::seed_from_u64(lies.seed),
        }
    }

    /// What is sent in place of a packet that a validator sent.
    pub fn rewrite(&mut self, packet: Packet) -> Sends {
        let Packet { from, to, lane, .. } = packet;
        let kind = Kind::of(lane, &packet.bytes);
        let field = LazyCell::new(|| kind?.read(&packet.bytes));
        let is_about = |one: &Active| {
            let holds = |variant| field.as_ref().is_some_and(|field| field.holds(variant));
            kind.is_some_and(|kind| std::ptr::eq(kind, one.kind))
                && one.rule.holding.as_deref().is_none_or(holds)
        };
        let is_overheard = self.is_liar(from) || self.is_liar(to);
        if let Some(kind) = kind.filter(|_| is_overheard && packet.bytes.len() <= EXAMPLE_BYTES) {
            self.hearings += 1;
            self.newest.insert(&kind.name, (self.hearings, kind, packet.bytes.clone()));
            for one in &mut self.rules {
                if one.rule.action == Action::Send && is_about(one) {
                    one.example.clone_from(&field);
                }
            }
        }
        if self.age_ms.is_none() {
            return vec![(Duration::ZERO, packet.clone())];
        }
        let is_vote = |field: &Field| field.is_signed() && !field.holds("Invalid");
        let abstain = self.abstain_from_ms.is_some_and(|from_ms| self.age_ms >= Some(from_ms));
        if abstain && self.is_liar(from) && field.as_ref().is_some_and(is_vote) {
            return Sends::new();
        }
        let applies = |one: &Active| {
            is_about(one)
                && match one.rule.action {
                    Action::Drop | Action::Change => self.covers(&one.rule, from, to),
                    Action::Ignore => self.covers(&one.rule, to, from),
                    Action::Send => false,
                }
        };
        match self.rules.iter().position(applies) {
            None => vec![(Duration::ZERO, packet.clone())],
            Some(rule) if self.rules[rule].rule.action == Action::Change => {
                field.clone().map_or(Sends::new(), |field| self.tell(rule, field, from, &[to]))
            }
            Some(_) => Sends::new(),
        }
    }

    /// Tells them how long they have lied and who leads next. Gives what they send unprompted.
    pub fn tick(&mut self, age_ms: u64, leaders: Vec<ValidatorIndex>) -> Sends {
        (self.age_ms, self.leaders) = (Some(age_ms), leaders);
        let mut newest: Vec<_> = std::mem::take(&mut self.newest).into_values().collect();
        newest.sort_by_key(|(place, ..)| *place);
        for field in newest.iter().filter_map(|(_, kind, bytes)| kind.read(bytes)) {
            self.heard.note(&field);
        }
        (0..self.rules.len()).flat_map(|rule| self.send(rule)).collect()
    }

    fn send(&mut self, index: usize) -> Sends {
        let turn = Some(self.turn(&self.rules[index].rule));
        let is_due = std::mem::replace(&mut self.rules[index].turn, turn) != turn;
        let Active { rule, kind, example, .. } = &self.rules[index];
        if rule.action != Action::Send || !is_due {
            return Sends::new();
        }
        let invent = || kind.invent(rule.holding.as_deref(), &self.heard);
        let (field, rule) = (example.clone().unwrap_or_else(invent), rule.clone());
        let mut sends = Sends::new();
        for from in self.liars.clone() {
            let mut peers = self.honest.clone();
            peers.retain(|&peer| self.covers(&rule, from, peer));
            if !peers.is_empty() {
                sends.extend(self.tell(index, field.clone(), from, &peers));
            }
        }
        sends
    }

    /// Edits, signs, delays and repeats a message, as a rule says.
    fn tell(
        &mut self,
        rule: usize,
        mut field: Field,
        from: ValidatorIndex,
        peers: &[ValidatorIndex],
    ) -> Sends {
        let Active { rule, kind, .. } = &self.rules[rule];
        field.edit(kind, &rule.set, &self.heard, &mut self.rng);
        // Without edits, what was overheard is replayed under its own signatures.
        if !rule.set.is_empty()
            && !rule.set.contains_key("signature")
            && let Some(keys) = self.keys.get(&from)
        {
            keys.sign(&mut field);
        }
        let bytes = field.encode();
        let (lane, delay) = (kind.lane(&bytes), Duration::from_millis(rule.delay_ms));
        let send = |&to| (delay, Packet { from, to, lane, bytes: bytes.clone() });
        peers.iter().flat_map(|to| repeat_n(send(to), 1 + rule.repeats as usize)).collect()
    }

    fn is_liar(&self, validator: ValidatorIndex) -> bool {
        self.liars.contains(&validator)
    }

    fn turn(&self, rule: &Rule) -> u64 {
        self.age_ms.unwrap_or(0) / rule.turn_ms()
    }

    /// Whether `actor` now follows the rule towards `peer`.
    fn covers(&self, rule: &Rule, actor: ValidatorIndex, peer: ValidatorIndex) -> bool {
        let (turn, liars) = (self.turn(rule) as usize, self.liars.len());
        let acts = match rule.by {
            Who::Liars => self.is_liar(actor),
            Who::FirstLiar => actor == self.liars[0],
            Who::OtherLiars => actor != self.liars[0] && self.is_liar(actor),
            Who::InTurn => actor == self.liars[turn % liars],
            Who::Everybody => true,
        };
        let Ok(place) = self.honest.binary_search(&peer) else {
            return acts && rule.peers == Peers::All;
        };
        acts && match rule.peers {
            Peers::All | Peers::Honest => true,
            Peers::One => place == 0,
            Peers::AllButOne => place > 0,
            Peers::Half => place % 2 == 0,
            Peers::InTurn if rule.by == Who::InTurn => place == turn / liars % self.honest.len(),
            Peers::InTurn => place == turn % self.honest.len(),
            Peers::Leaders => self.leaders.contains(&peer),
            Peers::AllButLeaders => !self.leaders.contains(&peer),
        }
    }
}
