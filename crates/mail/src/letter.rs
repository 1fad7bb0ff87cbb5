//! A run of messages, with all that proves who sent them to whom, and in which places.

use crate::{
    Finality, Flaw, Log, Mailbox, Row,
    known::Known,
    log::{leaf, subtrees},
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lattice_protocol::{ChainName, Digest, ValidatorSet, merkle::climb, read_at_most};
use std::ops::Range;

pub const MAX_IN_A_LETTER: usize = 4096;

/// A final block of the sender, and its mailbox's row for the receiver.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Source {
    pub finality: Finality,
    pub row: Row,
    /// The row's place in that mailbox, and its Merkle path.
    pub index: u32,
    pub path: Vec<Digest>,
}

impl Source {
    /// How many messages it proves to be sent.
    pub fn sent(&self) -> u64 {
        self.row.sent.count()
    }

    /// Whose block it is.
    pub fn chain(&self) -> &ChainName {
        &self.finality.header().chain
    }

    /// Whether a final block has this row for `to`.
    pub fn verify(&self, validator_set: &ValidatorSet, to: &ChainName) -> Result<(), Flaw> {
        if !self.is_for(to) {
            return Err(Flaw::Forged(self.chain().clone()));
        }
        Ok(self.finality.verify(validator_set)?)
    }

    pub fn is_for(&self, to: &ChainName) -> bool {
        let rows = climb(self.row.leaf(to), self.index as usize, &self.path);
        let both = self.finality.header().mail.as_ref().zip(rows);
        both.is_some_and(|(mail, rows)| Mailbox::root_of(mail.time_ms, rows) == mail.mailbox)
    }
}

/// One without messages still proves how many were sent.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Letter {
    pub source: Source,
    /// The log as it was before the first message.
    pub before: Log,
    #[borsh(deserialize_with = "read_at_most::<MAX_IN_A_LETTER, _, _>")]
    pub messages: Vec<Bytes>,
    /// The roots of the subtrees from the last message to the end of the source's log.
    pub after: Vec<Digest>,
}

/// How far one sender's blocks have been read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    /// The last that was, if that is known.
    pub block: Option<u64>,
    /// The number of the next message that is wanted.
    pub message: u64,
}

/// A letter cannot be made without one that holds the message with this number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lacks(pub u64);

impl Letter {
    pub fn sender(&self) -> &ChainName {
        self.source.chain()
    }

    /// Those of its messages.
    pub fn numbers(&self) -> Range<u64> {
        self.before.count()..self.before.count() + self.messages.len() as u64
    }

    /// Whether its sender has sent these messages to `to`, in a final block.
    pub fn verify(&self, validator_set: &ValidatorSet, to: &ChainName) -> Result<(), Flaw> {
        let mut log = self.before.clone();
        self.messages.iter().for_each(|payload| log.push(payload));
        let rest = Vec::from_iter(subtrees(log.count()..self.source.sent()));
        let is_whole = rest.len() == self.after.len();
        rest.into_iter().zip(&self.after).for_each(|(subtree, root)| log.append(subtree, *root));
        if !is_whole || log != self.source.row.sent {
            return Err(Flaw::Forged(self.sender().clone()));
        }
        self.source.verify(validator_set, to)
    }

    /// The messages with these `numbers` under `source`, from other letters of the same pair.
    pub fn join<'a>(
        letters: impl IntoIterator<Item = &'a Self>,
        source: &Source,
        numbers: Range<u64>,
    ) -> Result<Self, Lacks> {
        let mut known = Known::default();
        let mut messages = Vec::from_iter(numbers.clone().map(|number| Err(Lacks(number))));
        for letter in letters {
            known.extend(letter.edges());
            for (number, payload) in letter.numbers().zip(&letter.messages) {
                if numbers.contains(&number) {
                    messages[(number - numbers.start) as usize] = Ok(payload.clone());
                } else {
                    known.extend([(number..number + 1, leaf(payload))]);
                }
            }
        }
        known.extend(source.row.sent.peaks());
        Self::around(&known, source, numbers, messages)
    }

    /// The subtrees before and after its messages.
    pub(crate) fn edges(&self) -> impl Iterator<Item = (Range<u64>, Digest)> {
        let after = subtrees(self.numbers().end..self.source.sent());
        self.before.peaks().chain(after.zip(self.after.iter().copied()))
    }

    /// Puts the hashes that prove them around the `messages` with these `numbers`.
    pub(crate) fn around(
        known: &Known,
        source: &Source,
        numbers: Range<u64>,
        messages: impl IntoIterator<Item = Result<Bytes, Lacks>>,
    ) -> Result<Self, Lacks> {
        let root = |subtree: Range<u64>| known.root(subtree.clone()).ok_or(Lacks(subtree.end - 1));
        let mut before = Log::default();
        for subtree in subtrees(0..numbers.start) {
            before.append(subtree.clone(), root(subtree)?);
        }
        Ok(Self {
            source: source.clone(),
            before,
            messages: messages.into_iter().collect::<Result<_, _>>()?,
            after: subtrees(numbers.end..source.sent()).map(root).collect::<Result<_, _>>()?,
        })
    }

    /// Only those of its messages that have these numbers.
    pub fn only(&self, numbers: Range<u64>) -> Self {
        let own = self.numbers();
        let start = numbers.start.clamp(own.start, own.end);
        Self::join([self], &self.source, start..numbers.end.clamp(start, own.end))
            .expect("a genuine letter has all that its parts need")
    }
}
