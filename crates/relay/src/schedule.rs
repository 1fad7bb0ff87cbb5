//! Which terms a chain's blocks may name.
//!
//! The relay chain cannot see what a producer has queued, and does not guess. It keeps the `terms` in
//! force until a block under the `next` ones is final, so any block has a choice of at most two. A
//! gateway confirms a block under the next ones only once one is included. From then on orders wait,
//! and before it they may overwrite them. So only an order that names a block can drop a confirmed one.
//!
//! A chain that comes from an earlier release brings [more terms](Spared) for the queue that it had.

use crate::{Registered, Rejection, spared::Spared};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{AllowanceChanges, Digest, Header, RulesInfo};
use std::sync::Arc;

/// Terms that an order has brought.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Next {
    terms: Arc<Registered>,
    /// The first block that may name them. If no order named it, it is the one after the final tip,
    /// below which no drop can take the chain.
    from: u64,
    /// The first pending block that names them.
    begun: Option<u64>,
    /// An earlier release may have confirmed blocks under them.
    is_old: bool,
}

impl Next {
    fn new(terms: Arc<Registered>, from: u64) -> Self {
        Self { terms, from, begun: None, is_old: false }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Schedule {
    terms: Arc<Registered>,
    /// The last block that may name those. The first of `next` starts no later than the one after.
    last: u64,
    /// In order. There is more than one only while a change waits for a block that its order has
    /// named. With a single place, an owner could keep the registrar's cut out by a distant upgrade.
    next: Vec<Next>,
    spared: Spared,
    /// The last block that a gateway of an earlier release can have confirmed.
    pub old_queue_end: u64,
}

/// When an order's terms begin.
#[derive(Clone, Copy)]
pub(crate) enum Start {
    /// At this block, which is not included yet. No later one may name other terms.
    Named(u64),
    /// When the producer chooses. It has signed no block beyond `queue_end` so far.
    Open { after_final: u64, queue_end: u64 },
}

impl Start {
    fn number(self) -> u64 {
        let (Self::Named(number) | Self::Open { after_final: number, .. }) = self;
        number
    }
}

impl Schedule {
    pub fn new(terms: Arc<Registered>) -> Self {
        Self::inherited(terms, None, Spared::default(), 0)
    }

    /// That of a chain which an earlier release has stored. `later` are its named changes, in order.
    pub fn inherited(
        first: Arc<Registered>,
        later: impl IntoIterator<Item = (u64, Arc<Registered>)>,
        spared: Spared,
        old_queue_end: u64,
    ) -> Self {
        let old = |(from, terms)| Next { is_old: from <= old_queue_end, ..Next::new(terms, from) };
        let next = Vec::from_iter(later.into_iter().map(old));
        let last = next.first().map_or(u64::MAX, |next| next.from - 1);
        Self { terms: first, last, next, spared, old_queue_end }
    }

    pub fn in_force(&self) -> &Arc<Registered> {
        &self.terms
    }

    /// Oldest first.
    pub fn all(&self) -> impl Iterator<Item = &Arc<Registered>> {
        self.spared.up_to(u64::MAX).chain(self.scheduled())
    }

    fn scheduled(&self) -> impl Iterator<Item = &Arc<Registered>> {
        [&self.terms].into_iter().chain(self.next.iter().map(|next| &next.terms))
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut Arc<Registered>> {
        let next = self.next.iter_mut().map(|next| &mut next.terms);
        self.spared.all_mut().chain([&mut self.terms]).chain(next)
    }

    pub fn waiting(&self) -> usize {
        self.next.len()
    }

    /// Whether blocks alone can end some of its terms.
    pub fn is_changing(&self) -> bool {
        !self.next.is_empty() || !self.spared.is_empty()
    }

    /// The blocks from which on other terms may be named.
    pub fn starts(&self) -> impl Iterator<Item = u64> {
        self.next.iter().map(|next| next.from)
    }

    /// The terms that an order which starts at this block leaves in place.
    pub fn kept_before(&self, start: Start) -> impl Iterator<Item = &Arc<Registered>> {
        let earlier = self
            .next
            .iter()
            .filter(move |next| next.from < start.number() && matches!(start, Start::Named(_)));
        [&self.terms].into_iter().chain(earlier.map(|next| &next.terms))
    }

    /// What it leaves besides, for the queue of an earlier release.
    pub fn spared_before(&self, start: Start) -> impl Iterator<Item = &Arc<Registered>> {
        let last =
            if let Start::Named(number) = start { number.saturating_sub(1) } else { u64::MAX };
        let old = self.next.iter().filter(move |next| next.is_old && next.from <= last);
        self.spared.up_to(last).chain(old.map(|next| &next.terms))
    }

    /// All but the terms that only wait for the producer to choose them. The next upgrade replaces those,
    /// so they take no room from its upload, or an idle chain might never have that room.
    pub fn firm(&self, final_number: u64) -> impl Iterator<Item = &Arc<Registered>> {
        let named = self.next.iter().filter(move |next| next.from > final_number.saturating_add(1));
        self.spared.up_to(u64::MAX).chain([&self.terms]).chain(named.map(|next| &next.terms))
    }

    /// The newest terms of each block from this one on.
    pub fn due(&self, number: u64) -> impl Iterator<Item = &Arc<Registered>> {
        self.scheduled().skip(self.next_at(number).map_or(0, |at| at + 1))
    }

    fn next_at(&self, number: u64) -> Option<usize> {
        self.next.iter().rposition(|next| next.from <= number)
    }

    /// The newest terms that this block may name.
    pub fn newest_at(&self, number: u64) -> &Arc<Registered> {
        self.next_at(number).map_or(&self.terms, |at| &self.next[at].terms)
    }

    /// The first pending block under later terms than those in force.
    fn begun(&self) -> Option<u64> {
        self.next.iter().find_map(|next| next.begun)
    }

    /// A rival of that block is refused for its parent, and not for its terms, since a drop can free it.
    fn keeps_old(&self, number: u64, hash: Digest) -> bool {
        hash == self.terms.hash && number <= self.last.min(self.begun().unwrap_or(u64::MAX))
    }

    /// The terms of this block if it names `hash`. If they have another hash, it may not.
    pub fn named(&self, number: u64, hash: Digest) -> &Arc<Registered> {
        let own = if self.keeps_old(number, hash) { &self.terms } else { self.newest_at(number) };
        self.spared.named(number, hash).unwrap_or(own)
    }

    pub fn include(&mut self, header @ &Header { number, rules, .. }: &Header) {
        let is_old = self.keeps_old(number, rules) || self.spared.named(number, rules).is_some();
        if let Some(at) = self.next_at(number).filter(|_| !is_old) {
            self.next[at].begun.get_or_insert(number);
        }
        self.spared.include(header);
    }

    /// The blocks after this one are no longer pending.
    pub fn drop_after(&mut self, number: u64) {
        self.next.iter_mut().for_each(|next| _ = next.begun.take_if(|first| *first > number));
        self.spared.drop_after(number);
    }

    /// Puts the next terms in force, if no block after the final one can name the present ones.
    pub fn settle(&mut self, final_number: u64) {
        self.spared.settle(final_number);
        let has_ended = self.last <= final_number
            || self.begun().is_some_and(|first| first <= final_number)
            || self.terms.rules.module.is_empty();
        if let Some(at) = self.next_at(final_number + 1).filter(|_| has_ended) {
            self.put_in_force(at);
        }
    }

    /// Puts the newest terms of this block in force, and ends all earlier ones.
    pub fn switch_at(&mut self, number: u64) {
        self.spared = Spared::default();
        if let Some(at) = self.next_at(number) {
            self.put_in_force(at);
        }
    }

    fn put_in_force(&mut self, at: usize) {
        self.terms = self.next[at].terms.clone();
        self.next.drain(..=at);
        self.last = self.next.first().map_or(u64::MAX, |next| next.from - 1);
    }

    /// Confirmed blocks may rest on terms that a pending block names, so no order replaces those.
    pub fn vet_order(&self) -> Result<(), Rejection> {
        let wait = Rejection::Awaits("the first block under the last order's rules to be final");
        self.begun().map_or(Ok(()), |_| Err(wait))
    }

    /// Puts `terms` in place of all that wait for this start or a later one.
    pub fn upgrade(&mut self, start: Start, terms: Arc<Registered>) {
        self.spare(start);
        self.next.truncate(self.kept_before(start).count() - 1);
        self.next.push(Next::new(terms, start.number()));
        self.tidy(start);
    }

    /// Makes these changes to the terms of every block from this start on.
    pub fn amend(&mut self, start: Start, changes: AllowanceChanges) {
        self.spare(start);
        let from = start.number();
        let split = Next::new(self.newest_at(from).clone(), from);
        let later = self.next.split_off(self.next.partition_point(|next| next.from <= from));
        self.next.truncate(self.kept_before(start).count() - 1);
        self.next.extend([split].into_iter().chain(later).map(|next| {
            let terms = next.terms.under(changes.applied_to_terms(next.terms.terms()));
            Next { terms: Arc::new(terms), ..next }
        }));
        self.tidy(start);
    }

    /// Call it before an order changes anything. Only a named start may drop an earlier release's blocks.
    fn spare(&mut self, start: Start) {
        if let Start::Named(number) = start {
            self.spared.end_at(number - 1);
        } else if self.next.iter().any(|next| next.is_old) {
            let ends = self.starts().skip(1).map(|from| from - 1).chain([u64::MAX]);
            let old = self.next.iter().zip(ends).filter(|(next, _)| next.is_old);
            let old = old.map(|(next, last)| (next.from, last, &next.terms));
            let all = [(start.number(), self.last, &self.terms)].into_iter().chain(old);
            let end = self.old_queue_end;
            let spans = all.map(|(first, last, terms)| (first..=last.min(end), terms.clone()));
            self.spared.add(spans.collect());
            self.next.iter_mut().for_each(|next| next.is_old = false);
        }
    }

    /// Fixes the end of the terms in force, and forgets changes that change nothing.
    ///
    /// An open start ends them only if it takes something away. A mere upgrade or raise would otherwise
    /// stop a producer that keeps state, and has not been given the new rules within one queue.
    fn tidy(&mut self, start: Start) {
        self.next.dedup_by_key(|next| next.terms.hash);
        let first = &self.next[0].terms;
        let end = match start {
            Start::Named(number) => number - 1,
            Start::Open { .. } if self.terms.terms().is_within(&first.terms()) => u64::MAX,
            Start::Open { queue_end, .. } => queue_end.max(self.old_queue_end),
        };
        self.last = self.last.min(end);
        if first.hash == self.terms.hash {
            self.put_in_force(0);
        }
    }

    /// What a proof shows, for a chain with these tips. A forged snapshot gets here too.
    pub fn info(&self, final_number: u64, included_number: u64) -> Vec<RulesInfo> {
        let before = |number: u64| number.saturating_sub(1);
        let last = self.begun().map_or(self.last, before);
        let first = RulesInfo::new(self.terms.terms(), final_number.saturating_add(1), last);
        let ends = self.starts().skip(1).map(before).chain([u64::MAX]);
        let later = self.next.iter().zip(ends).map(|(next, last)| {
            let from = next.begun.unwrap_or(next.from.max(included_number.saturating_add(1)));
            RulesInfo::new(next.terms.terms(), from, last)
        });
        self.spared.info().chain([first]).chain(later).collect()
    }
}
