//! What the log holds of the chain's messages.

use crate::record::Key;
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_mail::{Letter, Mailbox};
use lattice_protocol::ChainName;
use std::{ops::Range, sync::Arc};

/// The first byte of their keys.
const KIND: u8 = 16;

/// How a letter has come here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Way {
    /// The gateway has fetched it from the validators.
    In,
    /// The team has posted it, so it is offered whoever has sent it.
    Imported,
    /// The chain has sent it.
    Out,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fact {
    /// That of the chain's final block with this number.
    Mailbox(u64, Arc<Mailbox>),
    /// With the other chain of its pair.
    Letter(Way, ChainName, Arc<Letter>),
    /// It takes the place of the fact with this key. If a backup brings that back, it goes again.
    Spent([u8; 32]),
}

pub(super) fn mailbox_key(number: u64) -> Key {
    Key::new(KIND, number, &())
}

pub(super) fn letter_key(way: Way, peer: &ChainName, numbers: &Range<u64>) -> Key {
    Key::new(KIND + 1, numbers.start, &(way, peer, numbers.end))
}

impl Fact {
    pub fn key(&self) -> Key {
        match self {
            Self::Mailbox(number, _) => mailbox_key(*number),
            Self::Letter(way, peer, letter) => letter_key(*way, peer, &letter.numbers()),
            Self::Spent(key) => Key(*key),
        }
    }

    /// No number of blocks makes a message old.
    pub fn kept_until(&self) -> u64 {
        if matches!(self, Self::Spent(_)) { 0 } else { u64::MAX }
    }
}
