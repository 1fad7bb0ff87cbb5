//! Which proofs the archive has, series by series, and which have had their life.
//!
//! The rulings of a series are numbered without a gap, so two numbers say it all. They tell repair
//! what is missing, and they are the evidence for "no ruling has this id".

use super::{evidence, key, tips::tip_key};
use crate::{
    disk::index::Index,
    wire::{Query, Series},
};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{BlockId, ChainName, Opening, Proof, Serial, Tip};
use lattice_relay::State;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
};

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Span {
    /// The proofs up to this number have had their whole life, here or at an honest peer.
    over: u64,
    /// Those after it, up to this number, have been in the archive since it was last damaged.
    through: u64,
}

/// It is saved in the archive itself, so it cannot outlive the proofs that it vouches for.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Marks {
    spans: BTreeMap<Series, Span>,
    first_deadline_ms: Option<u64>,
    /// Whether any proof is known to have had its life.
    has_forgotten: bool,
}

/// What it proves that an id is not in the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Recall {
    Nothing,
    /// No block with that id ended within the life of a proof.
    Recent,
    /// None ever did.
    Everything,
}

#[derive(Default)]
struct Inner {
    marks: Marks,
    /// The marks know something that cannot be found out again from the archive alone.
    is_unsaved: bool,
    /// Its rulings have been filed, unless a snapshot skipped them.
    state: Option<Arc<State>>,
    /// The tips that an earlier epoch has proven.
    inherited: BTreeSet<BlockId>,
}

#[derive(Clone)]
pub struct Coverage {
    index: Arc<dyn Index>,
    inner: Arc<Mutex<Inner>>,
}

impl Coverage {
    pub fn new(index: Arc<dyn Index>) -> Self {
        Self { index, inner: Arc::default() }
    }

    fn deadline_ms(&self, series: &Series, number: u64) -> Option<u64> {
        self.index.kept_until(key(&series.query(number)))
    }

    /// By the index alone. [`Archive::check`](super::Archive::check) makes sure.
    pub fn seems_here(&self, series: &Series, number: u64) -> bool {
        self.deadline_ms(series, number).is_some()
    }

    /// For each series that has any, the numbers that are not vouched for.
    pub fn unchecked(&self) -> BTreeMap<Series, RangeInclusive<u64>> {
        let Inner { marks, state, .. } = &*self.inner.lock();
        let Some(state) = state else { return BTreeMap::new() };
        let finals = state.chains().map(|chain| Series::Final(chain.name.clone()));
        let unchecked = finals.chain([Series::Dropped]).filter_map(|series| {
            let through = marks.spans.get(&series).map_or(0, |span| span.through);
            let tip = series.tip(state);
            (through < tip).then_some((series, through + 1..=tip))
        });
        unchecked.collect()
    }

    /// The serials of the blocks whose disputes have disabled somebody.
    pub(super) fn disputes(&self) -> BTreeSet<Serial> {
        self.inner.lock().state.as_deref().map(evidence::serials).unwrap_or_default()
    }

    /// Those of them whose outcome is not here.
    pub fn lacking_evidence(&self) -> BTreeSet<Serial> {
        let is_lacking =
            |serial: &_| self.index.kept_until(key(&Query::Dispute(*serial))).is_none();
        self.disputes().into_iter().filter(is_lacking).collect()
    }

    /// The tips whose proofs have had their life, and are not here.
    fn lacking_tips(&self) -> Vec<Query> {
        let Some(state) = self.state() else { return Vec::new() };
        let lacking = state.chains().filter_map(|chain| {
            let (series, tip) = (Series::Final(chain.name.clone()), chain.finalized);
            let is_here = || {
                let has = |key| self.index.kept_until(key).is_some();
                has(tip_key(&tip.id))
                    || self.is_inherited(&tip.id)
                    || self.seems_here(&series, tip.number) && has(key(&Query::Block(tip.id)))
            };
            (tip.number > 0 && self.is_over(&series, tip.number) && !is_here())
                .then(|| series.query(tip.number))
        });
        lacking.collect()
    }

    /// All that is never over, and is not here.
    pub fn lacking_for_good(&self) -> Vec<Query> {
        self.lacking_evidence().into_iter().map(Query::Dispute).chain(self.lacking_tips()).collect()
    }

    pub(super) fn state(&self) -> Option<Arc<State>> {
        self.inner.lock().state.clone()
    }

    pub fn is_damaged(&self) -> bool {
        self.index.lost(0).1 > 0
    }

    pub fn is_unsaved(&self) -> bool {
        self.inner.lock().is_unsaved
    }

    pub fn recall(&self) -> Recall {
        if self.is_damaged() || !self.unchecked().is_empty() {
            Recall::Nothing
        } else if self.inner.lock().marks.has_forgotten {
            Recall::Recent
        } else {
            Recall::Everything
        }
    }

    pub fn is_over(&self, series: &Series, number: u64) -> bool {
        number <= self.inner.lock().marks.spans.get(series).map_or(0, |span| span.over)
    }

    /// Whether `proof` has had its life. A new disk can tell in no other way.
    pub fn has_outlived(&self, proof: &Proof) -> bool {
        Series::place_of(proof).is_some_and(|(series, number)| self.is_over(&series, number))
    }

    /// For each series that has one, the last number whose proof has had its life.
    pub fn last_over(&self) -> Vec<(Series, u64)> {
        let inner = self.inner.lock();
        let spans = inner.marks.spans.iter().filter(|(_, span)| span.over > 0);
        spans.map(|(series, span)| (series.clone(), span.over)).collect()
    }

    /// Each chain's proofs begin after its tip in `opening`. No validator of this epoch has earlier ones.
    pub fn begin_after(&self, opening: &Opening) {
        opening.chains.iter().for_each(|chain| self.inherit(&chain.name, &chain.tip));
    }

    fn inherit(&self, chain: &ChainName, tip: &Tip) {
        self.note_over(&Series::Final(chain.clone()), tip.number);
        self.inner.lock().inherited.insert(tip.id);
    }

    pub fn is_inherited(&self, tip: &BlockId) -> bool {
        self.inner.lock().inherited.contains(tip)
    }

    pub fn follow(&self, state: Arc<State>) {
        let known = self.state().and_then(|last| last.arrived_tips().map(BTreeMap::len));
        for (chain, tip) in
            state.arrived_tips().filter(|all| Some(all.len()) != known).into_iter().flatten()
        {
            self.inherit(chain, tip);
        }
        self.inner.lock().state = Some(state);
    }

    /// A proof has been written, or has been found to be here.
    pub fn note_here(&self, series: &Series, number: u64) {
        let Some(deadline_ms) = self.deadline_ms(series, number) else { return };
        let marks = &mut self.inner.lock().marks;
        marks.first_deadline_ms = marks.first_deadline_ms.into_iter().chain([deadline_ms]).min();
        let span = marks.spans.entry(series.clone()).or_default();
        span.through += u64::from(span.through + 1 == number);
    }

    /// A proof has had its life, and so have those before it in its series.
    pub fn note_over(&self, series: &Series, number: u64) {
        let Inner { marks, is_unsaved, .. } = &mut *self.inner.lock();
        marks.has_forgotten = true;
        let span = marks.spans.entry(series.clone()).or_default();
        *is_unsaved |= span.over < number;
        *span = Span { over: span.over.max(number), through: span.through.max(number) };
    }

    /// Damage does not say which series it struck, so all are checked again.
    pub(super) fn note_damage(&self) {
        self.inner.lock().marks.spans.values_mut().for_each(|span| span.through = span.over);
    }

    /// The archive is about to drop the records whose deadline is before `now_ms`.
    pub(super) fn note_pruning(&self, now_ms: u64) {
        let (spans, state) = {
            let Inner { marks, state, .. } = &mut *self.inner.lock();
            marks.has_forgotten |= marks.first_deadline_ms.is_some_and(|ms| ms < now_ms);
            (marks.spans.clone(), state.clone())
        };
        for (series, Span { mut over, .. }) in spans {
            let is_due =
                |number: &_| self.deadline_ms(&series, *number).is_some_and(|ms| ms < now_ms);
            // The steps below may pass it by, and no later proof would make up for that.
            // No drop may go unnoticed even for a while, and those are few.
            let tip = state.as_ref().map_or(0, |state| series.tip(state));
            let first = if series == Series::Dropped { over + 1 } else { tip };
            if let Some(last) = (first..=tip).rev().find(is_due) {
                self.note_over(&series, last);
                continue;
            }
            // Steps of every size, so that proofs which are lost everywhere hold nothing up.
            while let Some(number) = (0..32).rev().map(|bit| over + (1 << bit)).find(is_due) {
                over = number;
                self.note_over(&series, number);
            }
        }
    }

    pub(super) fn marks_to_save(&self) -> Marks {
        let mut inner = self.inner.lock();
        inner.is_unsaved = false;
        inner.marks.clone()
    }

    pub(super) fn resume(&self, marks: Marks) {
        self.inner.lock().marks = marks;
    }
}

/// Restored proofs can outlast newer ones, and some may be lost everywhere. Once the tip's proof had
/// gone unnoticed, nothing would ever say that it is over.
#[cfg(test)]
#[test]
fn the_proof_of_a_tip_is_not_pruned_unnoticed() {
    use lattice_relay::testing::{Net, chain};
    let mut net = Net::new(4, 1);
    for _ in 0..3 {
        net.idle(60_000);
        let serial = net.include(&chain(0));
        net.approve(serial);
    }
    let series = Series::Final(chain(0));
    let deadlines = [(1, 20), (2, 20), (3, 10)];
    let index = deadlines.map(|(number, ms)| (key(&series.query(number)), ms));
    let coverage = Coverage::new(Arc::new(Mutex::new(BTreeMap::from(index))));
    coverage.follow(Arc::new(net.state.clone()));
    (1..=3).for_each(|number| coverage.note_here(&series, number));
    coverage.note_pruning(15);
    assert!(coverage.is_over(&series, 3));
}

/// "Expired" by number rests on this. The blocks end at uneven times, some of them together.
#[cfg(test)]
#[test]
fn pruning_shows_which_final_blocks_are_old_and_never_calls_a_young_one_so() {
    use lattice_relay::testing::{Net, chain};
    let (mut net, series) = (Net::new(4, 1), Series::Final(chain(0)));
    let mut deadlines_ms = vec![20_000];
    for pause_ms in [0, 3000, 9000, 0, 25_000, 4000, 11_000, 11_000, 11_000, 50_000] {
        deadlines_ms.push(deadlines_ms[deadlines_ms.len() - 1] + pause_ms);
    }
    for _ in &deadlines_ms {
        net.idle(60_000);
        let serial = net.include(&chain(0));
        net.approve(serial);
    }
    let numbered = || (1..).zip(deadlines_ms.iter().copied());
    for step_ms in [500, 30_000] {
        let index = numbered().map(|(number, ms)| (key(&series.query(number)), ms));
        let index = Arc::new(Mutex::new(BTreeMap::from_iter(index)));
        let coverage = Coverage::new(index.clone());
        coverage.follow(Arc::new(net.state.clone()));
        numbered().for_each(|(number, _)| coverage.note_here(&series, number));
        for now_ms in (0..=150_000).step_by(step_ms) {
            coverage.note_pruning(now_ms);
            index.lock().retain(|_, deadline_ms| *deadline_ms >= now_ms);
            for (number, deadline_ms) in numbered() {
                let is_over = coverage.is_over(&series, number);
                assert_eq!(is_over, deadline_ms < now_ms, "block {number} at {now_ms} ms");
            }
        }
    }
}

/// Its block's header would be called "received" until a later ruling was pruned too.
#[cfg(test)]
#[test]
fn no_ruling_on_a_dropped_block_is_pruned_unnoticed() {
    use lattice_protocol::Verdict::Invalid;
    use lattice_relay::testing::{Net, chain};
    let mut net = Net::new(12, 1);
    let [first, ..] = [0; 4].map(|_| (net.idle(60_000), net.include(&chain(0))).1);
    let voters = net.everyone().filter(|one| !net.block(first).backers.contains(one));
    net.step(&Vec::from_iter(voters.map(|voter| net.votes(voter, &[(first, Invalid)]))));
    assert_eq!(net.state.dropped(), 4);
    let deadlines = [(1, 20), (2, 20), (3, 10), (4, 20)];
    let index = deadlines.map(|(number, ms)| (key(&Query::Dropped(number)), ms));
    let coverage = Coverage::new(Arc::new(Mutex::new(BTreeMap::from(index))));
    coverage.follow(Arc::new(net.state.clone()));
    (1..=4).for_each(|number| coverage.note_here(&Series::Dropped, number));
    coverage.note_pruning(15);
    assert!(coverage.is_over(&Series::Dropped, 3) && !coverage.is_over(&Series::Dropped, 4));
}
