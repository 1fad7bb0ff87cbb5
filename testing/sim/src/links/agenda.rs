//! Events by their time, and then by the order of their making.

use slab::Slab;
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    time::Duration,
};

/// A time in nanoseconds, and a counter.
type Key = (u64, u64);

pub struct Agenda<E> {
    /// Each with its place in `places`, so that the heap moves little memory.
    heap: BinaryHeap<Reverse<(Key, usize)>>,
    places: Slab<E>,
    /// Most events wait here, where they need no sorting.
    in_order: VecDeque<(Key, E)>,
    counter: u64,
}

impl<E> Agenda<E> {
    pub fn new() -> Self {
        let (heap, places, in_order) = Default::default();
        Self { heap, places, in_order, counter: 0 }
    }

    fn key(&mut self, at: Duration) -> Key {
        self.counter += 1;
        (at.as_nanos() as u64, self.counter)
    }

    pub fn add(&mut self, at: Duration, event: E) {
        let place = self.places.insert(event);
        let key = self.key(at);
        self.heap.push(Reverse((key, place)));
    }

    /// For an event that is no earlier than the last one that was added in this way.
    pub fn append(&mut self, at: Duration, event: E) {
        let key = self.key(at);
        debug_assert!(self.in_order.back().is_none_or(|last| last.0 < key));
        self.in_order.push_back((key, event));
    }

    fn first(&self) -> Option<Key> {
        let sorted = self.heap.peek().map(|Reverse(first)| first.0);
        sorted.into_iter().chain(self.in_order.front().map(|first| first.0)).min()
    }

    pub fn due(&self) -> Option<Duration> {
        self.first().map(|key| Duration::from_nanos(key.0))
    }

    /// The first event and its time, if that has come.
    pub fn take(&mut self, now: Duration) -> Option<(Duration, E)> {
        let key = self.first().filter(|key| key.0 <= now.as_nanos() as u64)?;
        let event = match self.in_order.pop_front_if(|first| first.0 == key) {
            Some((_, event)) => event,
            None => {
                let Reverse((_, place)) = self.heap.pop()?;
                self.places.remove(place)
            }
        };
        Some((Duration::from_nanos(key.0), event))
    }
}
