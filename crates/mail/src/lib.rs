//! Messages between chains. `docs/protocol/messages.md` has the reasons, and nothing here does I/O.
//!
//! A header commits to its chain's [`Mailbox`], which has a [`Log`] of what was sent to each peer.
//! A [`Letter`] proves some of those messages from a final header. The receiver puts it into the
//! [`Envelope`] with which its bundle begins, and its checkers verify it (R21).
//!
//! A producer keeps one sender's letters in a [`Pile`], and makes an [`Offer`] of them for a block.
//! A few validators keep a sender's untaken messages in a [`Depot`], with a [`Backlog`] for each receiver.
//! It may send only what has [`Room`] there, which its mailbox counts in a [`Ledger`].

mod backlog;
mod depot;
mod envelope;
mod finality;
mod known;
mod ledger;
mod letter;
mod log;
mod mailbox;
mod offer;
mod pile;
mod room;
mod senders;
mod silence;
mod spares;

pub use backlog::Backlog;
pub use depot::{Depot, Firm, keepers};
pub use envelope::{Cost, Envelope, Leeway, MAX_LETTERS, MAX_TAKEN, Opened};
pub use finality::Finality;
pub use ledger::Ledger;
pub use letter::{Cursor, Lacks, Letter, MAX_IN_A_LETTER, Source};
pub use log::Log;
pub use mailbox::{Mailbox, Row};
pub use offer::Offer;
pub use pile::Pile;
pub use room::{Full, ROOM_BYTES, Room};
pub use senders::Senders;
pub use silence::Silence;
pub use spares::Spares;

use lattice_protocol::{ChainName, ProofError};

/// Why a block's mail is invalid, or a letter is not genuine.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("the bundle does not begin with a well-formed envelope")]
    Malformed,
    #[error("only rules that import a function for mail can begin a mailbox")]
    Unwanted,
    #[error("a block with mail has one part")]
    Parts,
    #[error("the envelope costs {cost} fuel, and the chain's limit is {limit}")]
    Fuel { cost: u64, limit: u64 },
    #[error("a block may take {MAX_TAKEN} messages, from {MAX_LETTERS} senders")]
    TooMany,
    #[error("the envelope does not agree with the header")]
    Header,
    #[error("the block's time is before its parent's, which is {0}")]
    TimeFalls(u64),
    #[error("the letters are not one from each sender, in the order of their names")]
    Order,
    #[error("the letter from {from} starts at message {first}, and the next is {next}")]
    OutOfTurn { from: ChainName, first: u64, next: u64 },
    #[error("a letter's proof fails: {0}")]
    Proof(#[from] ProofError),
    #[error("the letter is not what {0} has sent to this chain")]
    Forged(ChainName),
    #[error("the rules send, skip or allow something else than the envelope says")]
    Outbox,
    #[error(transparent)]
    Full(#[from] Full),
    #[error(
        "the envelope is of an earlier release, and does not count its messages; prepare it again"
    )]
    Uncounted,
}
