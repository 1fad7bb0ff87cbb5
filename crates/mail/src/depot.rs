//! One sender's untaken messages, which a few validators keep after their bundles have expired.
//!
//! Each sender has the same room, so it can crowd out nobody else, and its receivers share that fairly.

use crate::{Backlog, Letter, Source, backlog::HASH_BYTES};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{ChainName, Digest, ValidatorIndex, ValidatorSet};
use std::collections::BTreeMap;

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

    /// Leaves each receiver so many bytes of messages, and the hashes of its others.
    pub fn keep_bytes(&mut self, most: usize) {
        for backlog in self.backlogs.values_mut() {
            backlog.keep_bytes(most);
            backlog.keep_hashes(usize::MAX);
        }
    }

    /// Leaves `room` bytes of messages. Each backlog keeps its first ones, and at least a few hashes.
    pub fn trim(&mut self, room: usize) {
        for backlog in self.backlogs.values_mut() {
            backlog.keep_bytes(usize::MAX);
        }
        self.keep_bytes(fair_share(self.backlogs.values().map(Backlog::bytes), room));
        let hashes = self.backlogs.values().map(Backlog::hashes);
        let hashes = fair_share(hashes, room / HASH_SHARE / HASH_BYTES);
        for backlog in self.backlogs.values_mut().filter(|it| it.hashes() > hashes) {
            backlog.keep_hashes(hashes);
        }
    }
}
