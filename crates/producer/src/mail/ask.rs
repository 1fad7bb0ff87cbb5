//! What the office asks of its edge. The edge verifies each answer, and finds the epoch to ask.

use crate::record::Key;
use lattice_http::wire::Mailboxes;
use lattice_mail::{Cursor, Letter, Mailbox, Pile};
use lattice_protocol::{ChainName, Digest};
use std::sync::Arc;

/// What a question is about. At most one on each topic is open.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Topic(pub(super) About);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum About {
    Senders,
    Own(u64),
    Sender(ChainName),
    Anchor(ChainName),
    Read(ChainName, u64),
    /// The present step of a round's chore.
    Chore(super::rounds::Chore),
}

#[derive(Clone, Debug)]
pub enum Ask {
    /// One validator's list of the chains with a mailbox. With a hash, it waits a few seconds for another list.
    Senders(Option<Digest>),
    /// The mail of the chain's own final block with this number. `expired` denies it.
    Own(u64),
    /// The next few letters of a pair, up to the sender's block `tip`, from bundles or else from its keepers.
    Letters { from: ChainName, to: ChainName, tip: u64, cursor: Cursor },
    /// A keeper's word on whether messages from this chain wait.
    Waiting(ChainName),
    /// How many of the chain's messages this receiver's final mailbox counts.
    Taken(ChainName),
    /// An empty letter with a proof of this epoch, for the pile's run that begins with this number.
    Anchor(ChainName, Pile, u64),
    /// A letter from the log. Any lasting error says that it is damaged.
    Read(Key),
}

#[derive(Clone, Debug)]
pub enum Answer {
    Senders(Mailboxes),
    /// Its mailbox, and its letters with their receivers. The mailbox of a tip outlasts those.
    Own(Arc<Mailbox>, Vec<(ChainName, Letter)>),
    /// Each has a proof of this epoch. If some messages up to `tip` are nowhere, an empty one proves their count.
    Letters(Vec<Letter>, Cursor),
    Waiting(bool),
    Taken(u64),
    Letter(Arc<Letter>),
}
