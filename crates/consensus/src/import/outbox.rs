//! This validator's entries on their way to the relay chain.
//!
//! An entry is pushed to the first leaders who could take it. If it were pushed to every later
//! leader too, a backlog would be sent again in each view, and would fill the links that should
//! clear it. So later leaders get only its name, until it is final, and fetch what they can use.

use super::offers::MAX_OFFERS;
use crate::wire::Offer;
use lattice_protocol::{Entry, ValidatorIndex, ValidatorSet};
use lattice_relay::{Kind, Name, Standing, State, entry_bytes};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Entries wait this long for others to share a message with.
const BATCH_MS: u64 = 3;
/// Beyond either bound the oldest entries are given up.
const MAX_ENTRIES: usize = 4096;
const MAX_BYTES: usize = 32 << 20;
/// Any order without a module is smaller.
const SMALL_CHAIN_UPDATE_BYTES: usize = 1024;
/// An entry that is early for this many heights in a row is given up.
const EARLY_HEIGHTS: u32 = 1024;

struct Waiting {
    name: Name,
    entry: Entry,
    bytes: usize,
    /// How many more leaders get it unasked.
    pushes: usize,
    /// The coming turns whose leaders have been sent it.
    sent: Vec<u64>,
    /// Whether the coming leaders have heard of it since the head last moved.
    told: bool,
    early_heights: u32,
}

/// A coming leader, and how many bytes it has been pushed: of other entries, and of orders.
struct Turn {
    leader: ValidatorIndex,
    pushed: [usize; 2],
}

/// What one leader is to be sent.
pub struct Parcel {
    pub leader: ValidatorIndex,
    pub entries: Vec<Entry>,
    pub offers: Vec<Offer>,
}

pub struct Outbox {
    leaders: usize,
    push_bytes: usize,
    waiting: VecDeque<Waiting>,
    names: BTreeSet<Name>,
    bytes: usize,
    turns: BTreeMap<u64, Turn>,
    due_ms: Option<u64>,
}

impl Waiting {
    fn is_module(&self) -> bool {
        self.name.kind == Kind::ChainUpdate && self.bytes > SMALL_CHAIN_UPDATE_BYTES
    }
}

impl Outbox {
    pub fn new(policy: &lattice_policy::Config) -> Self {
        Self {
            leaders: policy.entry_leaders,
            push_bytes: policy.entry_push_bytes,
            waiting: VecDeque::new(),
            names: BTreeSet::new(),
            bytes: 0,
            turns: BTreeMap::new(),
            due_ms: None,
        }
    }

    /// Without `push`, leaders get only its name. Returns how many entries were given up.
    pub fn add(&mut self, entry: Entry, push: bool, now_ms: u64) -> u64 {
        let waiting = Waiting {
            name: Name::of(&entry),
            bytes: entry_bytes(&entry),
            entry,
            pushes: if push { self.leaders } else { 0 },
            sent: Vec::new(),
            told: false,
            early_heights: 0,
        };
        // Parts of modules never push other entries out. Their senders repeat them.
        if waiting.is_module() && self.bytes > MAX_BYTES / 2 {
            return 1;
        }
        if !self.names.insert(waiting.name) {
            // A later entry may be better, as a wider certificate is. Chain updates must keep their
            // order.
            let replaced = |old: &Waiting| {
                old.name == waiting.name
                    && old.name.kind != Kind::ChainUpdate
                    && old.entry != waiting.entry
            };
            let place = self.waiting.iter().position(replaced);
            let Some(old) = place.and_then(|place| self.waiting.remove(place)) else { return 0 };
            self.bytes -= old.bytes;
        }
        self.bytes += waiting.bytes;
        self.waiting.push_back(waiting);
        self.due_ms.get_or_insert(now_ms + BATCH_MS);
        let mut lost = 0;
        while self.waiting.len() > MAX_ENTRIES || self.bytes > MAX_BYTES {
            let oldest = self.waiting.pop_front().expect("it is over its bound");
            self.names.remove(&oldest.name);
            self.bytes -= oldest.bytes;
            lost += 1;
        }
        lost
    }

    /// The head has moved, which makes leaders forget the names that they have heard.
    pub fn look_again(&mut self, now_ms: u64) {
        self.waiting.iter_mut().for_each(|waiting| waiting.told = false);
        self.note_new_turns(now_ms);
    }

    /// The coming leaders may have changed.
    pub fn note_new_turns(&mut self, now_ms: u64) {
        self.due_ms = Some(now_ms).filter(|_| !self.waiting.is_empty());
    }

    pub fn due_ms(&self) -> Option<u64> {
        self.due_ms
    }

    /// What the leaders of `turns` should hear about the entries that `head` lacks.
    pub fn flush(
        &mut self,
        validator_set: &ValidatorSet,
        head: &State,
        turns: &[(u64, ValidatorIndex)],
    ) -> Vec<Parcel> {
        self.due_ms = None;
        self.turns.retain(|&view, turn| turns.contains(&(view, turn.leader)));
        let has_new_turn = self.turns.len() < turns.len();
        let mut due = Vec::new();
        for waiting in self.waiting.iter_mut() {
            waiting.sent.retain(|view| self.turns.contains_key(view));
            if std::mem::replace(&mut waiting.told, true) && !has_new_turn {
                continue;
            }
            match head.standing(validator_set, &waiting.entry) {
                Standing::Spent(_) => {}
                standing => due.push((standing == Standing::Early, waiting)),
            }
        }
        due.sort_by_key(|(early, waiting)| (waiting.name.kind, waiting.is_module(), *early));
        let mut parcels = Vec::new();
        for &(view, leader) in turns {
            let turn = self.turns.entry(view).or_insert(Turn { leader, pushed: [0; 2] });
            let mut parcel = Parcel { leader, entries: Vec::new(), offers: Vec::new() };
            for (_, waiting) in due.iter_mut().filter(|(_, one)| !one.sent.contains(&view)) {
                // Modules have an allowance of their own, or owners could use up everybody's.
                let pushed = &mut turn.pushed[usize::from(waiting.is_module())];
                let pushes = waiting.pushes > 0 && *pushed < self.push_bytes;
                waiting.pushes = waiting.pushes.saturating_sub(1);
                if pushes {
                    *pushed += waiting.bytes;
                    waiting.sent.push(view);
                    parcel.entries.push(waiting.entry.clone());
                } else if parcel.offers.len() < MAX_OFFERS {
                    parcel.offers.push(Offer { name: waiting.name, bytes: waiting.bytes as u32 });
                }
            }
            parcels.push(parcel);
        }
        parcels.retain(|parcel| !parcel.entries.is_empty() || !parcel.offers.is_empty());
        parcels
    }

    /// The entries that a coming leader asks for. It gets each only once in its turn.
    pub fn answer(
        &mut self,
        validator_set: &ValidatorSet,
        head: &State,
        leader: ValidatorIndex,
        names: &[Name],
    ) -> Vec<Entry> {
        let turn = self.turns.iter().find(|(_, turn)| turn.leader == leader);
        let Some((&view, _)) = turn else { return Vec::new() };
        let names: BTreeSet<_> = names.iter().take(MAX_OFFERS).collect();
        let asked = self.waiting.iter_mut().filter(|waiting| {
            names.contains(&waiting.name)
                && !waiting.sent.contains(&view)
                && !matches!(head.standing(validator_set, &waiting.entry), Standing::Spent(_))
        });
        let send = |waiting: &mut Waiting| {
            waiting.sent.push(view);
            waiting.entry.clone()
        };
        asked.map(send).collect()
    }

    /// Forgets what is spent in the final `state`.
    pub fn prune(&mut self, validator_set: &ValidatorSet, state: &State) {
        self.waiting.retain_mut(|waiting| {
            waiting.early_heights = match state.standing(validator_set, &waiting.entry) {
                Standing::Ready => 0,
                Standing::Early => waiting.early_heights + 1,
                Standing::Spent(_) => EARLY_HEIGHTS,
            };
            let keep = waiting.early_heights < EARLY_HEIGHTS;
            if !keep {
                self.names.remove(&waiting.name);
                self.bytes -= waiting.bytes;
            }
            keep
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{ChainUpdate, PART_BYTES, Part, Rules};
    use lattice_relay::testing::{Net, chain};

    fn outbox() -> Outbox {
        Outbox::new(&lattice_policy::Config::default())
    }

    #[test]
    fn a_body_goes_to_two_leaders_once_and_its_name_to_each_later_one_until_it_is_final() {
        let (mut net, mut outbox) = (Net::new(4, 1), outbox());
        let entry = Entry::Candidate(Box::new(net.candidate(net.header(&chain(0), 0))));
        let names = [Name::of(&entry)];
        outbox.add(entry.clone(), true, 0);
        let flush = |outbox: &mut Outbox, net: &Net, view: u64| {
            outbox.look_again(0);
            let turns = [view, view + 1].map(|view| (view, view as ValidatorIndex));
            let parcels = outbox.flush(&net.validator_set, &net.state, &turns).into_iter();
            Vec::from_iter(parcels.map(|p| (p.leader, p.entries.len(), p.offers.len())))
        };
        assert_eq!(flush(&mut outbox, &net, 1), [(1, 1, 0), (2, 1, 0)]);
        assert_eq!(flush(&mut outbox, &net, 2), [(3, 0, 1)]);
        let answers =
            [2, 3, 3, 9].map(|to| outbox.answer(&net.validator_set, &net.state, to, &names).len());
        assert_eq!(answers, [0, 1, 0, 0]);
        assert_eq!(flush(&mut outbox, &net, 50), [(50, 0, 1), (51, 0, 1)]);
        net.step(&[entry]);
        assert_eq!(flush(&mut outbox, &net, 51), []);
    }

    #[test]
    fn parts_of_modules_push_no_other_entry_out_and_few_are_sent() {
        let (net, mut outbox) = (Net::new(4, 200), outbox());
        let block = Entry::Candidate(Box::new(net.candidate(net.header(&chain(0), 0))));
        let rules = Rules { module: vec![0; PART_BYTES].into(), limits: Default::default() };
        let part = Part::split(&rules).next().unwrap();
        for index in 0..600 {
            let chain_update =
                ChainUpdate::Upload { chain: chain(index), sequence: 0, part: part.clone() };
            outbox.add(net.chain_update(&net.producer, chain_update), true, 0);
            if index == 50 {
                outbox.add(block.clone(), true, 0);
            }
        }
        let sent = outbox.flush(&net.validator_set, &net.state, &[(1, 0)]).remove(0).entries;
        assert!(sent[0] == block && sent.len() == 1 + 2, "{}", sent.len());
    }

    #[test]
    fn endless_variants_of_a_candidate_or_an_order_take_one_place_each() {
        let (net, mut outbox) = (Net::new(4, 1), outbox());
        let mut candidate = net.candidate(net.header(&chain(0), 0));
        let chain_update =
            ChainUpdate::SetProducers { chain: chain(0), sequence: 0, producers: Vec::new() };
        let Entry::ChainUpdate(mut chain_update) = net.chain_update(&net.identity(0), chain_update)
        else {
            unreachable!()
        };
        outbox.add(net.commitment(0, 0), true, 0);
        for variant in 0..2 * MAX_ENTRIES as u32 {
            candidate.backings[0].body.cost_ms = variant;
            chain_update.signature.0[..4].copy_from_slice(&variant.to_le_bytes());
            assert_eq!(outbox.add(Entry::Candidate(Box::new(candidate.clone())), true, 0), 0);
            assert_eq!(outbox.add(Entry::ChainUpdate(chain_update.clone()), true, 0), 0);
        }
        assert_eq!(outbox.waiting.len(), 3);
        assert_eq!(outbox.waiting[2].entry, Entry::Candidate(Box::new(candidate)));
    }
}
