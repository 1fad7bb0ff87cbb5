//! The verified letters from one chain to another that somebody keeps.

use crate::{Letter, MAX_IN_A_LETTER, Source};
use bytes::Bytes;
use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

/// About what a letter, and each message in it, take of memory beside the payloads.
const LETTER_BYTES: usize = 4096;
const MESSAGE_BYTES: usize = 64;

/// Clones share the letters.
#[derive(Clone, Debug, Default)]
pub struct Pile {
    /// By their first messages' numbers. None is empty or overlaps another, and there may be gaps.
    letters: BTreeMap<u64, Arc<Letter>>,
    /// An empty letter with a later proof, under which those whose own are too old can be taken.
    pub anchor: Option<Arc<Letter>>,
    bytes: usize,
}

fn weight(letter: &Letter) -> usize {
    LETTER_BYTES + letter.messages.iter().map(|it| it.len() + MESSAGE_BYTES).sum::<usize>()
}

impl Pile {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// With the anchor last.
    pub fn letters(&self) -> impl DoubleEndedIterator<Item = &Letter> {
        self.letters.values().chain(&self.anchor).map(|letter| &**letter)
    }

    /// How many messages its last letters prove to be sent.
    pub fn sent(&self) -> u64 {
        self.letters().rev().take(2).map(|letter| letter.source.sent()).max().unwrap_or(0)
    }

    /// The letters that hold message `first` and those after it, up to any gap.
    fn run(&self, first: u64) -> impl Iterator<Item = &Letter> {
        let start = self.letters.range(..=first).next_back().map_or(first, |(start, _)| *start);
        self.letters.range(start..).scan(first, |next, (_, letter)| {
            let holds = letter.numbers().contains(&std::mem::replace(next, letter.numbers().end));
            holds.then_some(&**letter)
        })
    }

    /// The lowest number from `first` on whose message is not here.
    pub fn lacks(&self, first: u64) -> u64 {
        self.run(first).last().map_or(first, |letter| letter.numbers().end)
    }

    pub(crate) fn payloads(&self, first: u64) -> impl Iterator<Item = &Bytes> {
        let passed = move |letter: &Letter| first.saturating_sub(letter.numbers().start) as usize;
        self.run(first).flat_map(move |letter| &letter.messages[passed(letter)..])
    }

    /// Keeps the first run of the letter's messages from `first` on that is not here, and gives that.
    /// It stops once the pile has `most_bytes`.
    pub fn add(&mut self, letter: &Letter, first: u64, most_bytes: usize) -> Option<Arc<Letter>> {
        let own = letter.numbers();
        let start = self.lacks(first.max(own.start));
        let end =
            self.letters.range(start..).next().map_or(own.end, |(next, _)| own.end.min(*next));
        let mut room = most_bytes.checked_sub(self.bytes + 1);
        let fitting = (start..end).take_while(|number| {
            let bytes = letter.messages[(number - own.start) as usize].len() + MESSAGE_BYTES;
            room.inspect(|left| room = left.checked_sub(bytes)).is_some()
        });
        let part = Arc::new(letter.only(start..fitting.last()? + 1));
        self.bytes += weight(&part);
        self.letters.insert(start, part.clone());
        Some(part)
    }

    /// Keeps what is new in a verified letter from message `first` on, up to `most_bytes`, and its proof if
    /// more can be taken with that. Gives what it has kept.
    pub fn file(
        &mut self,
        letter: &Letter,
        first: u64,
        most_bytes: usize,
        epochs: &RangeInclusive<u32>,
    ) -> Vec<Arc<Letter>> {
        let only_counts = letter.messages.is_empty() && self.lacks(first) == first;
        if only_counts && letter.source.sent() >= self.sent() {
            return vec![self.anchor.insert(letter.clone().into()).clone()];
        }
        let mut kept = Vec::from_iter(std::iter::from_fn(|| self.add(letter, first, most_bytes)));
        kept.extend(self.anchor_by(letter, first, epochs));
        kept
    }

    /// Takes a later anchor, unless a message that was lost since the last keeps it from proving as many.
    pub fn renew(&mut self, anchor: Arc<Letter>, first: u64, epochs: &RangeInclusive<u32>) -> bool {
        let (reach, old) = (self.reach(first, epochs), self.anchor.replace(anchor));
        let is_as_good = self.reach(first, epochs) >= reach;
        if !is_as_good {
            self.anchor = old;
        }
        is_as_good
    }

    /// Forgets the letters whose messages are all below `received`, and gives their first numbers.
    pub fn prune(&mut self, received: u64) -> Vec<u64> {
        self.anchor.take_if(|anchor| anchor.source.sent() <= received);
        let taken = self.letters.extract_if(..received, |_, it| it.numbers().end <= received);
        taken.inspect(|(_, letter)| self.bytes -= weight(letter)).map(|(first, _)| first).collect()
    }

    /// The end of the run from `first` that a block can take while the proofs of these `epochs` count.
    pub fn reach(&self, first: u64, epochs: &RangeInclusive<u32>) -> u64 {
        let lacks = self.lacks(first);
        // Beyond a letter's own end, its proof serves only with all the messages up to its source's.
        let end = |letter: &Letter| {
            [letter.source.sent(), letter.numbers().end].into_iter().find(|end| *end <= lacks)
        };
        let letters = self.run(first).chain(self.anchor.as_deref());
        letters.filter(|it| it.source.finality.is_fit(epochs)).filter_map(end).fold(first, u64::max)
    }

    /// Makes the anchor from a verified letter and gives it, if more messages can be taken with that.
    pub fn anchor_by(
        &mut self,
        letter: &Letter,
        first: u64,
        epochs: &RangeInclusive<u32>,
    ) -> Option<Arc<Letter>> {
        let (reach, lacks) = (self.reach(first, epochs), self.lacks(first));
        if reach == lacks {
            return None;
        }
        let old = self.anchor.replace(letter.only(lacks..lacks).into());
        if self.reach(first, epochs) > reach {
            return self.anchor.clone();
        }
        self.anchor = old;
        None
    }

    /// Whether it needs no new anchor, for its messages from `first` on or for skipping them.
    pub fn is_fit(&self, first: u64, epochs: &RangeInclusive<u32>) -> bool {
        self.reach(first, epochs) == self.lacks(first)
            && self.letters().rev().any(|it| it.source.finality.is_fit(epochs))
    }

    /// A letter with these messages. Without any, it proves as many to be sent as it can.
    pub fn letter(&self, numbers: Range<u64>, epochs: &RangeInclusive<u32>) -> Option<Letter> {
        let is_fit =
            |source: &&Source| source.finality.is_fit(epochs) && source.sent() >= numbers.end;
        if numbers.is_empty() {
            let source =
                self.letters().map(|it| &it.source).filter(is_fit).max_by_key(|it| it.sent())?;
            return Letter::join([], source, source.sent()..source.sent()).ok();
        }
        if numbers.end - numbers.start > MAX_IN_A_LETTER as u64 {
            return None;
        }
        let run = || self.run(numbers.start).chain(self.anchor.as_deref());
        run().enumerate().filter(|(_, letter)| is_fit(&&letter.source)).find_map(|(place, last)| {
            let needed = run()
                .enumerate()
                .take_while(|(at, it)| *at <= place || it.numbers().start < numbers.end);
            Letter::join(needed.map(|(_, letter)| letter), &last.source, numbers.clone()).ok()
        })
    }
}
