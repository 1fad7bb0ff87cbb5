//! Which waiting messages a block takes by default. Senders take turns, so none can crowd out another.

use crate::{Cost, Letter, MAX_IN_A_LETTER, MAX_LETTERS, MAX_TAKEN, Mailbox, Pile};
use lattice_protocol::{ChainName, Digest, Limits};
use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

/// About what a letter has beside its messages.
const LETTER_BYTES: usize = 3000;
/// The SDK calls `receive` twice for each.
const MESSAGE_FUEL: u64 = 2100;

#[derive(Clone, Debug, Default)]
pub struct Offer {
    /// An empty one lets the rules skip messages that cannot be taken.
    pub letters: BTreeMap<ChainName, Letter>,
    /// The sender of each message, in turn. If not all fit, the last are left out.
    pub turns: Vec<ChainName>,
}

impl Offer {
    /// Fills half of the limits, and takes one message even if that is more. It takes none from a
    /// sender that `is_set_aside`.
    pub fn new(
        piles: &BTreeMap<ChainName, Pile>,
        mailbox: &Mailbox,
        epochs: &RangeInclusive<u32>,
        (limits, cpu_ms): (Limits, u32),
        is_set_aside: impl Fn(&ChainName) -> bool,
    ) -> Self {
        let fits = |cost: Cost| {
            let fuel = cost.fuel() + cost.bytes as u64 + MESSAGE_FUEL * cost.messages as u64;
            cost.letters <= MAX_LETTERS
                && cost.messages <= MAX_TAKEN
                && cost.bytes <= limits.bundle_bytes as usize / 2
                && fuel <= limits.fuel / 2
                && cost.time() <= Duration::from_millis(cpu_ms.into()) / 2
        };
        // The order changes with each block, so that those who did not fit do not stay last.
        let mut senders = Vec::from_iter(
            piles.iter().filter(|(from, pile)| pile.sent() > mailbox.received(from)),
        );
        let root = mailbox.root();
        senders.sort_by_cached_key(|(from, _)| Digest::of("turn", &(root, from)));
        let mut waiting = Vec::from_iter(senders.iter().map(|&(from, pile)| {
            let first = mailbox.received(from);
            let ready = if is_set_aside(from) { 0 } else { pile.reach(first, epochs) - first };
            (from, pile.payloads(first).take(MAX_IN_A_LETTER.min(ready as usize)))
        }));
        let (mut cost, mut counts, mut turns) = (Cost::default(), BTreeMap::new(), Vec::new());
        let with_letter = |cost: Cost| Cost {
            bytes: cost.bytes + LETTER_BYTES,
            letters: cost.letters + 1,
            ..cost
        };
        while !waiting.is_empty() {
            waiting.retain_mut(|(from, payloads)| {
                let Some(payload) = payloads.next() else { return false };
                let mut more = if counts.contains_key(from) { cost } else { with_letter(cost) };
                (more.bytes, more.messages) = (more.bytes + 4 + payload.len(), more.messages + 1);
                let is_taken = turns.is_empty() || fits(more);
                if is_taken {
                    cost = more;
                    *counts.entry(*from).or_insert(0) += 1;
                    turns.push(from.clone());
                }
                is_taken
            });
        }
        let mut letters = BTreeMap::new();
        for (from, pile) in senders {
            let count = counts.get(from).copied().or_else(|| {
                cost = with_letter(cost);
                fits(cost).then_some(0)
            });
            let first = mailbox.received(from);
            let letter = count.and_then(|count| pile.letter(first..first + count, epochs));
            letters.extend(letter.map(|letter| (from.clone(), letter)));
        }
        turns.retain(|from| letters.contains_key(from));
        Self { letters, turns }
    }

    /// The letters, with only the messages of the first so many turns.
    pub fn first(&self, turns: usize) -> Vec<Letter> {
        let mut left_out = BTreeMap::new();
        self.turns[turns..].iter().for_each(|from| *left_out.entry(from).or_insert(0) += 1);
        let cut = |(from, letter): (&ChainName, &Letter)| match left_out.get(from) {
            None => Some(letter.clone()),
            Some(count) => Some(letter.only(0..letter.numbers().end - count))
                .filter(|it| !it.messages.is_empty()),
        };
        self.letters.iter().filter_map(cut).collect()
    }

    /// Leaves out the message of this turn, and its sender's later ones. Gives what is left of that letter.
    pub fn stop_at(&mut self, turn: usize) -> &Letter {
        let from = self.turns[turn].clone();
        let count = self.turns.extract_if(turn.., |sender| *sender == from).count() as u64;
        let letter = self.letters.get_mut(&from).expect("each turn has its letter");
        *letter = letter.only(0..letter.numbers().end - count);
        letter
    }
}
