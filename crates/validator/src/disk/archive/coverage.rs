//! Which proofs the archive has, series by series, and which have had their life.
//!
//! The rulings of a series are numbered without a gap, and the state says which are behind the horizon.
//! So one more number tells repair what is missing, and is the evidence for "no ruling has this id".

use super::{ArchiveKeys, disputes};
use crate::{
    disk::index::Index,
    wire::{Query, Series},
};
use lattice_protocol::{BlockId, ChainName, Opening};
use lattice_relay::State;
use lattice_store::Key;
use parking_lot::Mutex;
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

/// The event loop gets a turn after so many.
const CHECKED_AT_ONCE: u64 = 2048;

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
    /// The proofs that are kept up to this number have been here since the last start or damage.
    through: BTreeMap<Series, u64>,
    /// Its rulings have been filed, unless a snapshot skipped them.
    state: Option<Arc<State>>,
    /// The numbers of the opening's tips.
    opening: BTreeMap<ChainName, u64>,
}

impl Inner {
    /// The last number that an earlier epoch has proven. No validator of this one has its proof.
    fn inherited(&self, series: &Series) -> Option<u64> {
        let Series::Final(chain) = series else { return None };
        let arrived = || Some(self.state.as_ref()?.arrived_tips()?.get(chain)?.number);
        arrived().or(self.opening.get(chain).copied())
    }

    /// The last number that has had its life.
    fn over(&self, series: &Series) -> u64 {
        let behind = self.state.as_ref().map(|state| match series {
            Series::Final(chain) => state.horizon().finalized(chain),
            Series::Dropped => state.horizon().dropped,
        });
        behind.max(self.inherited(series)).unwrap_or(0)
    }

    /// A chain's head must stay provable however long it is idle, so its tip is kept although it is over.
    fn first_kept(&self, series: &Series) -> u64 {
        let (over, tip) = (self.over(series), self.state.as_ref().map(|state| series.tip(state)));
        let is_own = *series != Series::Dropped && over > self.inherited(series).unwrap_or(0);
        if is_own && tip == Some(over) { over } else { over + 1 }
    }

    fn first_unchecked(&self, series: &Series) -> u64 {
        self.first_kept(series).max(self.through.get(series).map_or(0, |through| through + 1))
    }

    fn all_series(&self) -> impl Iterator<Item = Series> {
        let chains = self.state.iter().flat_map(|state| state.chains());
        chains.map(|chain| Series::Final(chain.name.clone())).chain([Series::Dropped])
    }
}

#[derive(Clone)]
pub struct Coverage {
    pub index: Arc<dyn Index>,
    pub(super) keys: ArchiveKeys,
    inner: Arc<Mutex<Inner>>,
}

impl Coverage {
    pub fn new(index: Arc<dyn Index>, keys: ArchiveKeys, opening: Option<&Opening>) -> Self {
        let tips = opening.into_iter().flat_map(|opening| &opening.chains);
        let opening = tips.map(|chain| (chain.name.clone(), chain.tip.number)).collect();
        Self { index, keys, inner: Arc::new(Mutex::new(Inner { opening, ..Inner::default() })) }
    }

    /// Of the records that may answer `query`.
    pub(super) fn keys_of(&self, query: &Query) -> Vec<Key> {
        let (side, half) = self.keys.half(query);
        self.index.keys_with(side, half)
    }

    pub fn has(&self, query: &Query) -> bool {
        !self.keys_of(query).is_empty()
    }

    pub fn is_final(&self, block: &BlockId) -> bool {
        self.keys_of(&Query::Block(*block)).iter().any(ArchiveKeys::is_final)
    }

    /// For each series that has any, the numbers that are not vouched for.
    pub fn unchecked(&self) -> BTreeMap<Series, RangeInclusive<u64>> {
        let inner = self.inner.lock();
        let unchecked = inner.all_series().filter_map(|series| {
            let tip = series.tip(inner.state.as_ref()?);
            let first = (inner.through.get(&series) != Some(&tip))
                .then(|| inner.first_unchecked(&series))?;
            (first <= tip).then_some((series, first..=tip))
        });
        unchecked.collect()
    }

    /// The outcomes that have disabled somebody, and are not here.
    pub fn lacking_evidence(&self) -> Vec<Query> {
        let wanted = self.state().as_deref().map(disputes).unwrap_or_default();
        wanted.into_iter().map(Query::Dispute).filter(|query| !self.has(query)).collect()
    }

    pub(super) fn state(&self) -> Option<Arc<State>> {
        self.inner.lock().state.clone()
    }

    pub fn is_damaged(&self) -> bool {
        self.index.lost(0).1 > 0
    }

    pub fn recall(&self) -> Recall {
        if self.is_damaged() || !self.unchecked().is_empty() {
            return Recall::Nothing;
        }
        let inner = self.inner.lock();
        let has_forgotten = !inner.opening.is_empty()
            || inner.all_series().any(|it| inner.over(&it) > 0 || inner.inherited(&it).is_some());
        if has_forgotten { Recall::Recent } else { Recall::Everything }
    }

    pub fn is_over(&self, series: &Series, number: u64) -> bool {
        number <= self.inner.lock().over(series)
    }

    pub fn is_kept(&self, series: &Series, number: u64) -> bool {
        number >= self.inner.lock().first_kept(series)
    }

    pub fn follow(&self, state: Arc<State>) {
        self.inner.lock().state = Some(state);
    }

    /// Vouches for up to `most` more of a series' proofs, and says whether they were all here.
    pub(super) fn advance(&self, series: &Series, most: u64) -> bool {
        let (half, mut inner) = (self.keys.numbers(series), self.inner.lock());
        let first = inner.first_unchecked(series);
        let gap = (first..first + most).find(|&it| self.index.keys_with(1, half(it)).is_empty());
        inner.through.insert(series.clone(), gap.unwrap_or(first + most) - 1);
        gap.is_none()
    }

    /// Vouches for all that are here up to each series' first gap. It asks only the index.
    pub(super) async fn check(&self) {
        for series in self.unchecked().into_keys() {
            while self.advance(&series, CHECKED_AT_ONCE) {
                commonware_runtime::reschedule().await;
            }
        }
    }

    /// Damage does not say which series it struck, so all are checked again.
    pub(super) fn note_damage(&self) {
        self.inner.lock().through.clear();
    }
}
