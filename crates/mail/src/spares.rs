//! Which spare letters a receiver keeps on its disk, and which make way when that is full.

use lattice_protocol::ChainName;
use std::{collections::BTreeMap, ops::Range};

/// The least that a letter counts, so that their number is bounded too.
const LEAST_BYTES: usize = 4096;

/// One sender's.
#[derive(Debug, Default)]
struct Letters {
    /// By their first messages' numbers: where each ends, and its bytes. None lies within another.
    all: BTreeMap<u64, (u64, usize)>,
    bytes: usize,
}

#[derive(Debug, Default)]
pub struct Spares(BTreeMap<ChainName, Letters>);

impl Spares {
    pub fn bytes(&self) -> usize {
        self.0.values().map(|it| it.bytes).sum()
    }

    /// The numbers of the letter with this message.
    pub fn with(&self, from: &ChainName, message: u64) -> Option<Range<u64>> {
        let (first, (end, _)) = self.0.get(from)?.all.range(..=message).next_back()?;
        (message < *end).then_some(*first..*end)
    }

    /// Those of the first letter with that message or a later one.
    pub fn next(&self, from: &ChainName, least: u64) -> Option<Range<u64>> {
        let later = || self.0.get(from)?.all.range(least..).next().map(|(first, it)| *first..it.0);
        self.with(from, least).or_else(later)
    }

    pub fn peers(&self) -> impl Iterator<Item = &ChainName> {
        self.0.keys()
    }

    /// A sender with less than an equal share always has.
    pub fn has_room(&self, from: &ChainName, room: usize) -> bool {
        self.bytes() < room || self.0.get(from).is_none_or(|it| it.bytes < room / self.0.len())
    }

    /// Gives the letters that are needless now, since another has all their messages. It may be one itself.
    pub fn add(
        &mut self,
        from: ChainName,
        numbers: Range<u64>,
        bytes: usize,
    ) -> Vec<(ChainName, Range<u64>)> {
        match self.with(&from, numbers.start) {
            Some(held) if held == numbers => return Vec::new(),
            Some(held) if held.end >= numbers.end => return vec![(from, numbers)],
            _ => {}
        }
        let within = self.0.get(&from).into_iter().flat_map(|it| it.all.range(numbers.clone()));
        let within = Vec::from_iter(within.filter(|it| it.1.0 <= numbers.end).map(|it| *it.0));
        let needless = within.into_iter().filter_map(|first| self.remove(&from, first)).collect();
        let (letters, bytes) = (self.0.entry(from).or_default(), bytes.max(LEAST_BYTES));
        letters.all.insert(numbers.start, (numbers.end, bytes));
        letters.bytes += bytes;
        needless
    }

    pub fn remove(&mut self, from: &ChainName, first: u64) -> Option<(ChainName, Range<u64>)> {
        let letters = self.0.get_mut(from)?;
        let (end, bytes) = letters.all.remove(&first)?;
        letters.bytes -= bytes;
        if letters.all.is_empty() {
            self.0.remove(from);
        }
        Some((from.clone(), first..end))
    }

    /// Gives the letters that must go: the last ones of whoever has most.
    pub fn make_room(&mut self, room: usize) -> Vec<(ChainName, Range<u64>)> {
        let pushed_out = || {
            let largest = self.0.iter().max_by_key(|(_, it)| it.bytes);
            let (from, letters) = largest.filter(|_| self.bytes() > room)?;
            let (from, last) = (from.clone(), *letters.all.keys().next_back()?);
            self.remove(&from, last)
        };
        std::iter::from_fn(pushed_out).collect()
    }

    /// Gives the letters whose messages have all been `received`.
    pub fn prune(&mut self, received: impl Fn(&ChainName) -> u64) -> Vec<(ChainName, Range<u64>)> {
        let mut taken = Vec::new();
        for (from, letters) in &self.0 {
            let all = letters.all.iter().filter(|(_, (end, _))| *end <= received(from));
            taken.extend(all.map(|(first, _)| (from.clone(), *first)));
        }
        taken.into_iter().filter_map(|(from, first)| self.remove(&from, first)).collect()
    }
}
