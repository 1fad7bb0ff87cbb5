//! One sender's untaken messages, which a few validators keep after their bundles have expired.
//!
//! Each sender has the same room, so it can crowd out nobody else. An honest producer never overfills it.
//! If another does, the messages that are kept already stay, and the new ones share what is left.

use crate::{Backlog, Letter, Source, backlog::HASH_BYTES};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{ChainName, Digest, ValidatorIndex, ValidatorSet};
use std::collections::{BTreeMap, BTreeSet};

/// If a third of all validators are faulty, all of so many are with a chance below 2⁻³⁰.
const KEEPERS: usize = 20;
/// Hashes have this share of the messages' room, on top of it.
const HASH_SHARE: usize = 4;

/// The validators that keep this chain's untaken messages. In a small network, all do.
pub fn keepers(validator_set: &ValidatorSet, sender: &ChainName) -> Vec<ValidatorIndex> {
    let mut all = Vec::from_iter(validator_set.thresholds().indices());
    let founding = validator_set.founding_hash();
    for place in 0..KEEPERS.min(all.len()) {
        let draw = Digest::of("keeper", &(founding, sender, place as u8)).0;
        let draw = u32::from_le_bytes([draw[0], draw[1], draw[2], draw[3]]) as usize;
        let other = place + draw % (all.len() - place);
        all.swap(place, other);
    }
    all.truncate(KEEPERS);
    all
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Depot {
    /// By their receivers.
    backlogs: BTreeMap<ChainName, Backlog>,
}

/// Messages that no other may push out, since their bundles may have expired. By their receivers.
#[derive(Clone, Debug, Default)]
pub struct Firm(BTreeMap<ChainName, BTreeSet<u64>>);

impl Firm {
    fn has(&self, to: &ChainName, number: u64) -> bool {
        self.0.get(to).is_some_and(|numbers| numbers.contains(&number))
    }
}

/// The most that each may have of `room`, if those that want less get all that they want.
fn fair_share(wants: impl Iterator<Item = usize>, mut room: usize) -> usize {
    let mut wants = Vec::from_iter(wants);
    wants.sort_unstable();
    for (served, want) in wants.iter().enumerate() {
        let share = room / (wants.len() - served);
        if *want > share {
            return share;
        }
        room -= want;
    }
    usize::MAX
}

impl Depot {
    pub fn backlogs(&self) -> &BTreeMap<ChainName, Backlog> {
        &self.backlogs
    }

    pub fn hash(&self) -> Digest {
        Digest::of("depot", self)
    }

    /// Notes the row of the sender's newest block, and how many of its messages `to` has taken.
    pub fn follow(&mut self, to: &ChainName, source: Source, taken: u64) {
        if taken >= source.sent() {
            self.backlogs.remove(to);
            return;
        }
        let new = || Backlog::new(source.clone());
        let backlog = self.backlogs.entry(to.clone()).or_insert_with(new);
        (backlog.source, backlog.taken) = (source, backlog.taken.max(taken));
    }

    /// For each receiver, the first of the messages that have yet to be sought, if there are any.
    pub fn unsought(&self) -> BTreeMap<ChainName, u64> {
        let first = |(to, it): (&ChainName, &Backlog)| {
            let first = it.sought.max(it.taken);
            (first < it.source.sent()).then(|| (to.clone(), first))
        };
        self.backlogs.iter().filter_map(first).collect()
    }

    /// Every message to that receiver is now here, or has found no room, or is nowhere to be had.
    pub fn note_sought(&mut self, to: &ChainName) {
        if let Some(backlog) = self.backlogs.get_mut(to) {
            backlog.sought = backlog.source.sent();
        }
    }

    /// The letter must be true. Letters may come in any order.
    pub fn add(&mut self, to: &ChainName, letter: &Letter) {
        if let Some(backlog) = self.backlogs.get_mut(to) {
            backlog.add(letter);
        }
    }

    /// Takes what is true from another validator's copy, of any age or epoch.
    pub fn adopt(&mut self, copy: Self) {
        for (to, theirs) in copy.backlogs {
            if let Some(own) = self.backlogs.get_mut(&to) {
                own.adopt(theirs);
            }
        }
    }

    /// The same, within `room`. What it takes becomes firm, and may push out what is not.
    pub fn adopt_firmly(&mut self, copy: Self, room: usize, firm: &mut Firm) {
        let offered = copy.firm();
        self.adopt(copy);
        self.admit(room, firm, |to, number| offered.has(to, number));
        self.trim_beside(room, firm);
    }

    /// All that it has now.
    pub fn firm(&self) -> Firm {
        let numbers = |it: &Backlog| it.weights().map(|(number, _)| number).collect();
        Firm(self.backlogs.iter().map(|(to, it)| (to.clone(), numbers(it))).collect())
    }

    /// Adds each receiver's first `wanted` messages to `firm`. They share what that leaves of `room`.
    fn admit(&self, room: usize, firm: &mut Firm, wanted: impl Fn(&ChainName, u64) -> bool) {
        let (mut left, mut new) = (room, Vec::new());
        for (to, backlog) in &self.backlogs {
            let (old, mut others): (Vec<_>, _) =
                backlog.weights().partition(|it| firm.has(to, it.0));
            left = left.saturating_sub(old.iter().map(|it| it.1).sum());
            others.retain(|it| wanted(to, it.0));
            new.push((to, others));
        }
        let share = fair_share(new.iter().map(|(_, all)| all.iter().map(|it| it.1).sum()), left);
        for (to, all) in new {
            let fitting = all.into_iter().scan(share, |left, (number, weight)| {
                *left = left.checked_sub(weight)?;
                Some(number)
            });
            firm.0.entry(to.clone()).or_default().extend(fitting);
        }
    }

    /// Leaves only the hashes of its messages.
    pub fn forget_messages(&mut self) {
        for backlog in self.backlogs.values_mut() {
            backlog.keep_only(|_| false);
            backlog.keep_hashes(usize::MAX);
        }
    }

    /// [`Self::trim_beside`] with nothing firm.
    pub fn trim(&mut self, room: usize) {
        self.trim_beside(room, &Firm::default());
    }

    /// Leaves the `firm` messages, and of the others what fits `room`. Each backlog keeps its first
    /// ones, and at least a few hashes.
    pub fn trim_beside(&mut self, room: usize, firm: &Firm) {
        let mut kept = firm.clone();
        self.admit(room, &mut kept, |_, _| true);
        for (to, backlog) in &mut self.backlogs {
            backlog.keep_only(|number| kept.has(to, number));
            backlog.keep_hashes(usize::MAX);
        }
        let hashes = self.backlogs.values().map(Backlog::hashes);
        let hashes = fair_share(hashes, room / HASH_SHARE / HASH_BYTES);
        for backlog in self.backlogs.values_mut().filter(|it| it.hashes() > hashes) {
            backlog.keep_hashes(hashes);
        }
    }
}
