//! Replaced terms that a queue from an earlier release may still name.
//!
//! Those releases confirmed a block under new rules at once. So their queues can have any number of
//! sets of terms, one after another, where today's have two. No order of this version adds more than
//! the chain had when it arrived, and all end within one queue from there.

use crate::Registered;
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{Digest, Header, RulesInfo, queue};
use std::{ops::RangeInclusive, sync::Arc};

/// The last block that a gateway of an earlier release can have confirmed. Any order may have slowed
/// the chain down under a long queue, and version 2 does not hand over how fast it was.
pub(crate) fn old_queue_end(final_number: u64, interval_ms: u32, has_had_orders: bool) -> u64 {
    final_number.saturating_add(queue(if has_had_orders { 1 } else { interval_ms }))
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Span {
    terms: Arc<Registered>,
    first: u64,
    last: u64,
    /// The first pending block that shows that its signer knew later terms.
    passed: Option<u64>,
}

impl Span {
    /// A rival of the block that has passed it is refused for its parent, since a drop can free it.
    fn covers(&self, number: u64) -> bool {
        (self.first..=self.last.min(self.passed.unwrap_or(u64::MAX))).contains(&number)
    }
}

/// A block that passes over a span, for later terms, ends that span and all before it.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Spared(Vec<Span>);

impl Spared {
    /// Adds what one order has replaced, given lowest blocks first. Those go last, so that whoever
    /// passes over them, and thus knows the order, ends the rest too.
    pub fn add(&mut self, spans: Vec<(RangeInclusive<u64>, Arc<Registered>)>) {
        for (numbers, terms) in spans.into_iter().rev().filter(|it| !it.0.is_empty()) {
            let (first, last) = numbers.into_inner();
            self.0.push(Span { terms, first, last, passed: None });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those that some block up to this one may name.
    pub fn up_to(&self, number: u64) -> impl Iterator<Item = &Arc<Registered>> {
        self.0.iter().filter(move |span| span.first <= number).map(|span| &span.terms)
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut Arc<Registered>> {
        self.0.iter_mut().map(|span| &mut span.terms)
    }

    fn place(&self, number: u64, hash: Digest) -> Option<usize> {
        self.0.iter().position(|span| span.terms.hash == hash && span.covers(number))
    }

    pub fn named(&self, number: u64, hash: Digest) -> Option<&Arc<Registered>> {
        self.place(number, hash).map(|at| &self.0[at].terms)
    }

    pub fn include(&mut self, &Header { number, rules, .. }: &Header) {
        let earlier = &self.0[..self.place(number, rules).unwrap_or(self.0.len())];
        let ended = earlier.iter().rposition(|span| span.covers(number)).map_or(0, |at| at + 1);
        self.0[..ended].iter_mut().for_each(|span| _ = span.passed.get_or_insert(number));
    }

    /// The blocks after this one are no longer pending.
    pub fn drop_after(&mut self, number: u64) {
        self.0.iter_mut().for_each(|span| _ = span.passed.take_if(|first| *first > number));
    }

    /// No block after this one may name any of them.
    pub fn end_at(&mut self, number: u64) {
        self.0.iter_mut().for_each(|span| span.last = span.last.min(number));
    }

    /// Forgets those that no block after the final one can name.
    pub fn settle(&mut self, final_number: u64) {
        self.0.retain_mut(|span| {
            span.first = span.first.max(final_number.saturating_add(1));
            span.first <= span.last && span.passed.is_none_or(|first| first > final_number)
        });
    }

    pub fn info(&self) -> impl Iterator<Item = RulesInfo> {
        self.0.iter().map(|span| {
            let last = span.passed.map_or(u64::MAX, |first| first.saturating_sub(1));
            RulesInfo::new(span.terms.terms(), span.first, span.last.min(last))
        })
    }
}
