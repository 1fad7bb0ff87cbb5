//! Liars that disputes have shown up, and that leave room for fewer among the rest.
//!
//! A false dispute that has ended has disabled its accuser. One that is open already shows a liar: its
//! accuser, or else each who has voted for the block. So a flood of them makes itself cheaper.

use lattice_protocol::{Signers, Thresholds, ValidatorIndex};
use lattice_relay::{Dispute, State};
use std::collections::BTreeMap;

/// A liar can be mended while another is corrupted. So it counts for only this long in relay time, and
/// only in disputes that are no older.
pub const EXPOSED_MS: u64 = 60_000;
/// Each true accusation costs the liars two backers, so this many at once are rare.
const FLOOD: usize = 8;

#[derive(Default)]
pub struct Exposed {
    /// The time of the last state, and who was disabled by then.
    last: Option<(u64, Signers)>,
    /// A time at which each had not been found out yet.
    since: BTreeMap<ValidatorIndex, u64>,
    /// The others who have an open accusation, each with those who have voted for that block.
    contradicted: BTreeMap<ValidatorIndex, Vec<ValidatorIndex>>,
    is_flood: bool,
}

impl Exposed {
    /// Call it with each newer settled state.
    pub fn follow(&mut self, thresholds: Thresholds, state: &State) {
        let liars = Signers::from_iter(thresholds.indices().filter(|&it| state.is_disabled(it)));
        self.since.retain(|_, since| state.time_ms() < *since + EXPOSED_MS);
        let (last_ms, mut known) = self.last.take().unwrap_or((0, liars.clone()));
        let is_recent = state.time_ms() < last_ms + EXPOSED_MS;
        let new = liars.iter().filter(|&liar| known.insert(liar) && is_recent);
        self.since.extend(new.map(|liar| (liar, last_ms)));
        self.last = Some((state.time_ms(), known));
        self.contradicted = self.contradictions(state);
        self.is_flood =
            self.contradicted.len() >= FLOOD || self.count() >= FLOOD.max(thresholds.faulty() / 2);
    }

    fn contradictions(&self, state: &State) -> BTreeMap<ValidatorIndex, Vec<ValidatorIndex>> {
        // A dispute that was only joined has an accuser who has said nothing of its block.
        let counts = |dispute: &&Dispute| {
            dispute.invalid.contains(dispute.accuser)
                && !self.since.contains_key(&dispute.accuser)
                && state.time_ms() < dispute.opened_ms + EXPOSED_MS
        };
        let open = state.disputed().filter_map(|block| block.dispute.as_ref()).filter(counts);
        let open = BTreeMap::from_iter(open.map(|dispute| (dispute.accuser, &dispute.valid)));
        // So nobody is counted twice.
        let is_other = |one: &_| !self.since.contains_key(one) && !open.contains_key(one);
        let opponents = |(&accuser, valid): (&ValidatorIndex, &&Signers)| {
            let mut opponents = Vec::from_iter(valid.iter().filter(is_other));
            // Each list begins elsewhere, so that a search for a free one is short.
            let first = opponents.partition_point(|&one| one < accuser);
            opponents.rotate_left(first);
            (accuser, opponents)
        };
        open.iter().map(opponents).collect()
    }

    /// How many liars there are at least outside of `voters` and the disabled. Each is one of a pair who
    /// contradict each other, and no two pairs share a member.
    pub fn pairs_beside(&self, voters: &Signers) -> usize {
        let mut taken = voters.clone();
        let others = self.contradicted.iter().filter(|(accuser, _)| !voters.contains(**accuser));
        others.filter(|(_, opponents)| opponents.iter().any(|&one| taken.insert(one))).count()
    }

    /// How many liars will be known beside one dispute's voters, once the others have votes too.
    pub fn expected(&self) -> usize {
        self.count() + self.contradicted.len().saturating_sub(1)
    }

    /// Whether so many accusations are open that most of them must be false, or half of all possible liars
    /// have just been disabled. To count on none of the other half then costs few checks.
    pub fn is_flood(&self) -> bool {
        self.is_flood
    }

    pub fn count(&self) -> usize {
        self.since.len()
    }

    pub fn among(&self, voters: &Signers) -> usize {
        self.since.keys().filter(|&&liar| voters.contains(liar)).count()
    }
}
