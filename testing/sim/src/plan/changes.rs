//! The changes of validators that a plan has.
//!
//! Plans name *operators*, as [scenarios](lattice_scenario::Turnover) do. A fault strikes an operator's
//! validator in each epoch that runs.

use super::{Episode, Plan, Storm};
use lattice_protocol::Thresholds;
use lattice_scenario::{Operator, Turnover};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeSet;

/// With it, a successor waits 5 s for the absent and not two minutes, which is much cheaper to play.
const SHORT_RETENTION_MS: u64 = 3_600_000;

#[derive(Clone, Debug, Default)]
pub struct Change {
    /// When the operators agree on it. It begins once the changes before it have taken effect.
    pub at_ms: u64,
    /// All who are validators afterwards.
    pub members: Vec<Operator>,
    pub new_keys: BTreeSet<Operator>,
    pub pardons: BTreeSet<Operator>,
    /// By default, as many as leave a quorum.
    pub absences: Option<u16>,
    /// By default it stays.
    pub retention_ms: Option<u64>,
}

impl Change {
    pub fn to(members: impl IntoIterator<Item = Operator>) -> Self {
        Self { members: members.into_iter().collect(), ..Self::default() }
    }
}

impl From<Turnover> for Change {
    fn from(Turnover { at_ms, members, new_keys }: Turnover) -> Self {
        Self { at_ms, members, new_keys, ..Self::default() }
    }
}

impl Plan {
    /// The same plan, with one or two random changes in its storm, and more faults around them.
    pub fn with_changes(mut self) -> Self {
        if !self.changes.is_empty() {
            return self;
        }
        let rng = &mut ChaCha8Rng::seed_from_u64(self.setup.seed.rotate_left(32) ^ 1);
        let liars = Vec::from_iter(self.setup.liars.iter().map(|liar| liar.0));
        let frail = BTreeSet::from_iter(self.episodes.iter().flat_map(|it| it.fault.losers()));
        let is_faulty = |one: &&Operator| liars.contains(one) || frail.contains(one);
        let (mut members, mut newcomers) =
            (Vec::from_iter(0..self.setup.validators), self.setup.validators..);
        let mut at_ms = 0;
        for _ in 0..*[1, 1, 2].choose(rng).expect("counts") {
            at_ms = rng.random_range(at_ms..self.storm_ms);
            let staying = *[0.0, 0.6, 0.9, 0.9, 1.0].choose(rng).expect("shares");
            members.retain(|_| rng.random_bool(staying));
            members.extend(newcomers.by_ref().take(rng.random_range(0..3)));
            let faulty = members.iter().filter(is_faulty).count();
            while members.len() < 4.max(3 * faulty + 1) {
                members.extend(newcomers.next());
            }
            let mut some = |all: &[Operator], chance| {
                BTreeSet::from_iter(all.iter().copied().filter(|_| rng.random_bool(chance)))
            };
            let (new_keys, pardons) = (some(&members, 0.2), some(&liars, 0.3));
            let retention_ms = rng.random_bool(0.9).then_some(SHORT_RETENTION_MS);
            let change = Change::to(members.clone());
            self.changes.push(Change { at_ms, new_keys, pardons, retention_ms, ..change });

            let (everyone, frail) = (members.clone(), frail.iter().copied().collect());
            let storm_ms = (self.storm_ms - at_ms).min(8000);
            let mut storm = Storm { rng: &mut *rng, everyone, frail, storm_ms };
            for episode in [(); 3].map(|()| storm.episode()) {
                self.episodes.push(Episode { at_ms: at_ms + episode.at_ms, ..episode });
            }
        }
        self
    }

    /// Whether those who are well make a quorum in every epoch.
    pub(super) fn has_quorums(&self, is_well: impl Fn(&Operator) -> bool) -> bool {
        let first = Vec::from_iter(0..self.setup.validators);
        self.changes.iter().map(|change| &change.members).chain([&first]).all(|members| {
            members.iter().filter(|one| is_well(one)).count()
                >= Thresholds::new(members.len()).quorum()
        })
    }
}
