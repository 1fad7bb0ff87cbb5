//! Which final proofs the archive has, chain by chain, and which have had their life.
//!
//! A chain's final blocks are numbered without a gap, so two numbers say it all. They tell repair
//! what is missing, and they are the evidence for "no final block has this id".

use super::key;
use crate::{index::Index, wire::Query};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{ChainName, Proof, RulingKind};
use lattice_relay::State;
use parking_lot::Mutex;
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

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
    spans: BTreeMap<ChainName, Span>,
    first_deadline_ms: Option<u64>,
    /// Whether any final proof is known to have had its life.
    has_forgotten: bool,
}

/// What it proves that an id is not in the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Recall {
    Nothing,
    /// No block with that id became final within the life of a proof.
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

    fn deadline_ms(&self, chain: &ChainName, number: u64) -> Option<u64> {
        self.index.kept_until(key(&Query::Final(chain.clone(), number)))
    }

    /// By the index alone. [`Archive::check`](super::Archive::check) makes sure.
    pub fn seems_here(&self, chain: &ChainName, number: u64) -> bool {
        self.deadline_ms(chain, number).is_some()
    }

    /// For each chain that has any, the final numbers that are not vouched for.
    pub fn unchecked(&self) -> BTreeMap<ChainName, RangeInclusive<u64>> {
        let Inner { marks, state, .. } = &*self.inner.lock();
        let chains = state.iter().flat_map(|state| state.chains());
        let unchecked = chains.filter_map(|chain| {
            let through = marks.spans.get(&chain.name).map_or(0, |span| span.through);
            let tip = chain.finalized.number;
            (through < tip).then(|| (chain.name.clone(), through + 1..=tip))
        });
        unchecked.collect()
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

    pub fn is_over(&self, chain: &ChainName, number: u64) -> bool {
        self.inner.lock().marks.spans.get(chain).is_some_and(|span| number <= span.over)
    }

    /// Whether `proof` is a final one that has had its life. A new disk can tell in no other way.
    pub fn has_outlived(&self, proof: &Proof) -> bool {
        proof.ruling.kind == RulingKind::Final
            && self.is_over(&proof.header.chain, proof.header.number)
    }

    /// For each chain that has one, the last number whose proof has had its life.
    pub fn last_over(&self) -> Vec<(ChainName, u64)> {
        let inner = self.inner.lock();
        let spans = inner.marks.spans.iter().filter(|(_, span)| span.over > 0);
        spans.map(|(chain, span)| (chain.clone(), span.over)).collect()
    }

    pub fn follow(&self, state: Arc<State>) {
        self.inner.lock().state = Some(state);
    }

    /// A proof has been written, or has been found to be here.
    pub fn note_here(&self, chain: &ChainName, number: u64) {
        let Some(deadline_ms) = self.deadline_ms(chain, number) else { return };
        let marks = &mut self.inner.lock().marks;
        marks.first_deadline_ms = marks.first_deadline_ms.into_iter().chain([deadline_ms]).min();
        let span = marks.spans.entry(chain.clone()).or_default();
        span.through += u64::from(span.through + 1 == number);
    }

    /// A proof has had its life, and so have those of its ancestors.
    pub fn note_over(&self, chain: &ChainName, number: u64) {
        let Inner { marks, is_unsaved, .. } = &mut *self.inner.lock();
        marks.has_forgotten = true;
        let span = marks.spans.entry(chain.clone()).or_default();
        *is_unsaved |= span.over < number;
        *span = Span { over: span.over.max(number), through: span.through.max(number) };
    }

    /// Damage does not say which chain it struck, so all are checked again.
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
        for (chain, Span { mut over, .. }) in spans {
            let is_due =
                |number: &_| self.deadline_ms(&chain, *number).is_some_and(|ms| ms < now_ms);
            // The steps below may pass it by, and no later proof would make up for that.
            let tip = state.as_ref().and_then(|state| Some(state.chain(&chain)?.finalized.number));
            if let Some(tip) = tip.filter(is_due) {
                self.note_over(&chain, tip);
                continue;
            }
            // Steps of every size, so that proofs which are lost everywhere hold nothing up.
            while let Some(number) = (0..32).rev().map(|bit| over + (1 << bit)).find(is_due) {
                over = number;
                self.note_over(&chain, number);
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
    let deadlines = [(1, 20), (2, 20), (3, 10)];
    let index = deadlines.map(|(number, ms)| (key(&Query::Final(chain(0), number)), ms));
    let coverage = Coverage::new(Arc::new(Mutex::new(BTreeMap::from(index))));
    coverage.follow(Arc::new(net.state.clone()));
    (1..=3).for_each(|number| coverage.note_here(&chain(0), number));
    coverage.note_pruning(15);
    assert!(coverage.is_over(&chain(0), 3));
}
