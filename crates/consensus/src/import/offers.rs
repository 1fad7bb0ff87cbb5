//! The entries that peers have named to this validator as a coming leader, and which to fetch.
//!
//! A backlog may be many blocks long, so a leader fetches only what it could use. Names are cheap to
//! invent, so senders share the room equally, and those who have wasted some of it come last.

use crate::wire::Offer;
use lattice_protocol::{Signers, ValidatorIndex};
use lattice_relay::{KINDS, Kind, Load, MAX_CHAIN_UPDATE_BYTES, Name, Trial};
use std::collections::{BTreeMap, BTreeSet};

/// How many entries one sender may name at a time.
pub const MAX_OFFERS: usize = 256;
/// So many honest validators may hold an entry of one name. If more name it, most of them lie, and
/// asking them one by one would take longer than a leader has.
const HONEST_COPIES: usize = 3;

#[derive(Default)]
pub struct Offers {
    /// For each sender, the height of the state that lacks these entries, and the entries.
    named: BTreeMap<ValidatorIndex, (u64, Vec<Offer>)>,
    /// What has been asked for, with its size and the time by which it should have come.
    asked: BTreeMap<(Name, ValidatorIndex), (u32, u64)>,
}

/// What is taken of the blocks that a leader is preparing for.
struct Room {
    used: [Load; KINDS],
    limit: Load,
}

impl Room {
    fn add(&mut self, kind: Kind, bytes: u32) {
        self.used[kind as usize] = self.used[kind as usize] + kind.load(bytes as usize);
    }

    /// An entry has a place if its kind's share is not used up, or if it would displace later kinds.
    fn has_place(&self, kind: Kind, bytes: u32) -> bool {
        let own = self.used[kind as usize];
        let ahead = self.used[..=kind as usize].iter();
        let sum = ahead.fold(kind.load(bytes as usize), |sum, &used| sum + used);
        (sum.is_within(self.limit) || !kind.has_had_share(own, self.limit))
            && (kind != Kind::ChainUpdate || own.bytes < 2 * MAX_CHAIN_UPDATE_BYTES)
    }
}

impl Offers {
    pub fn is_empty(&self) -> bool {
        self.named.is_empty()
    }

    pub fn add(&mut self, from: ValidatorIndex, height: u64, offers: Vec<Offer>) {
        let named = self.named.entry(from).or_default();
        if named.0 != height {
            *named = (height, Vec::new());
        }
        let known: BTreeSet<_> = named.1.iter().map(|offer| offer.name).collect();
        named.1.extend(offers.into_iter().filter(|offer| !known.contains(&offer.name)));
        // The sort is stable, so each kind stays in its sender's order.
        named.1.sort_by_key(|offer| offer.name.kind);
        named.1.truncate(MAX_OFFERS);
    }

    /// A block of this height may have taken what was named before it. Senders will name the rest.
    pub fn forget_before(&mut self, height: u64) {
        self.named.retain(|_, named| named.0 >= height);
    }

    /// What to ask of whom, so that the pool behind `trial` fills up to `limit`. An entry that has
    /// not come by `due_ms` is asked of the others who named it.
    pub fn choose(
        &mut self,
        (trial, limit): (&Trial, Load),
        lacks: impl Fn(ValidatorIndex, Name) -> bool,
        (now_ms, due_ms): (u64, u64),
    ) -> BTreeMap<ValidatorIndex, Vec<Name>> {
        let mut room = Room { used: trial.used, limit };
        let mut wasteful = Signers::default();
        // For each name: whether a copy is on its way, whether one has failed, and how many offer it.
        let mut names = BTreeMap::<Name, (bool, bool, usize)>::new();
        self.asked.retain(|(name, _), _| !trial.names.contains(name));
        for (&(name, from), &(bytes, due_ms)) in &self.asked {
            let about = names.entry(name).or_default();
            about.2 += 1;
            if due_ms > now_ms && lacks(from, name) {
                room.add(name.kind, bytes);
                about.0 = true;
            } else if due_ms <= now_ms {
                wasteful.insert(from);
                about.1 = true;
            }
        }
        let mut queue = Vec::new();
        for (&from, (_, offers)) in &mut self.named {
            offers.retain(|&Offer { name, .. }| {
                !trial.names.contains(&name)
                    && !self.asked.contains_key(&(name, from))
                    && lacks(from, name)
            });
            let mut sum = 0;
            for &offer in offers.iter() {
                sum += u64::from(offer.bytes);
                names.entry(offer.name).or_default().2 += 1;
                queue.push((offer.name.kind, wasteful.contains(from), sum, from, offer));
            }
        }
        queue.sort_unstable_by_key(|&(kind, wasteful, sum, from, _)| (kind, wasteful, sum, from));
        let mut wants = BTreeMap::<_, Vec<_>>::new();
        for (kind, _, _, from, Offer { name, bytes }) in queue {
            let (awaited, failed, copies) = names.get_mut(&name).expect("it was just counted");
            let enough = *awaited && !*failed && *copies <= HONEST_COPIES;
            if !enough && room.has_place(kind, bytes) {
                *awaited = true;
                room.add(kind, bytes);
                self.asked.insert((name, from), (bytes, due_ms));
                wants.entry(from).or_default().push(name);
            }
        }
        self.named.retain(|_, (_, offers)| !offers.is_empty());
        // Entries that never prove useful must not pile up in a network where our turn is always near.
        self.asked.retain(|_, asked| asked.1 + 4 * (due_ms - now_ms) > now_ms);
        wants
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Load = Load::MAX;

    fn offers(keys: std::ops::Range<u64>, bytes: u32) -> Vec<Offer> {
        keys.map(|key| Offer { name: Name { kind: Kind::Commitment, key }, bytes }).collect()
    }

    fn round(all: &mut Offers, now_ms: u64) -> BTreeMap<ValidatorIndex, Vec<Name>> {
        all.choose((&Trial::default(), LIMIT), |_, _| true, (now_ms, now_ms + 400))
    }

    #[test]
    fn a_backlog_is_fetched_only_as_far_as_it_fits_and_equally_from_all() {
        let mut all = Offers::default();
        (0..100).for_each(|from| all.add(from, 1, offers(u64::from(from) * 99..9999, 2048)));
        let wants = round(&mut all, 0);
        assert_eq!(wants.values().map(Vec::len).sum::<usize>(), LIMIT.bytes / 2048);
        assert!(wants.len() == 100 && wants.values().all(|names| names.len() >= 5));
        assert!(round(&mut all, 100).is_empty(), "what is on its way takes room too");
    }

    #[test]
    fn one_copy_is_fetched_and_the_others_only_if_it_does_not_come() {
        let mut all = Offers::default();
        (0..3).for_each(|from| all.add(from, 1, offers(0..10, 5600)));
        assert_eq!(round(&mut all, 0).into_keys().collect::<Vec<_>>(), [0]);
        assert!(round(&mut all, 399).is_empty());
        assert_eq!(round(&mut all, 400).into_keys().collect::<Vec<_>>(), [1, 2]);
    }

    #[test]
    fn liars_who_name_an_honest_entry_or_a_lot_of_junk_do_not_keep_it_out() {
        let mut all = Offers::default();
        (0..333).for_each(|liar| all.add(liar, 1, offers(0..256, 2000)));
        all.add(500, 1, offers(0..100, 2000));
        assert_eq!(round(&mut all, 0)[&500].len(), 1);
        // The honest sender has answered, and the liars have not.
        let trial = Trial { names: [offers(0..1, 0)[0].name].into(), ..Trial::default() };
        all.choose((&trial, LIMIT), |_, _| true, (100, 500));
        assert!(!all.choose((&trial, LIMIT), |_, _| true, (400, 800))[&500].is_empty());
    }
}
