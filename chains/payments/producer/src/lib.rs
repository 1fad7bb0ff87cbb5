//! The producer of the payments chain, whose rules are in `chains/payments`.
//!
//! It is what a chain's team writes for itself, so it uses nothing of Lattice Relay but a
//! gateway's HTTP. It keeps the whole state in a [`Ledger`], makes bundles from it, and moves it
//! forward only over blocks that are final. A [`Store`] writes each block down before it is handed in.
//! Only a [`Receipt`], which is checked offline, needs our libraries.

#![warn(missing_docs)]

mod files;
mod gateway;
mod intake;
mod ledger;
mod receipt;
mod store;
pub mod wallet;

pub use gateway::{Gateway, Inbox, News, Peer, Status, Tip};
pub use ledger::Ledger;
pub use payments_rules as rules;
pub use receipt::{BadReceipt, Payment, Receipt};
pub use store::Store;

/// The built rules.
pub const MODULE: &[u8] = include_bytes!("../../payments.wasm");
/// Their second version, which caps each transfer.
pub const MODULE_V2: &[u8] = include_bytes!("../../payments-v2.wasm");
/// The rules that also pay other chains.
pub const MODULE_PARTNERS: &[u8] = include_bytes!("../../payments-partners.wasm");

/// What can go wrong for the producer.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The rules do not allow it.
    #[error(transparent)]
    Rules(#[from] rules::Error),
    /// A ledger or a key could not be read or written.
    #[error("{}: {cause}", path.display())]
    File {
        /// Which.
        path: std::path::PathBuf,
        /// Why.
        cause: std::io::Error,
    },
    /// The gateway could not be reached, or its answer made no sense.
    #[error("no usable answer from the gateway")]
    Http(#[from] reqwest::Error),
    /// Nothing was sent, since others could have read the token.
    #[error(
        "the token would go to {0} in plain text. Use https://, or give --plain-http if nobody else can read that network"
    )]
    PlainText(String),
    /// The gateway said no.
    #[error("the gateway answered {0}")]
    Gateway(String),
    /// The network no longer keeps what was asked for.
    #[error("the gateway answered {0}")]
    Gone(String),
    /// The rules fail on the block or exceed their limits, so the gateway has not taken it.
    #[error("the gateway answered {0}")]
    Unfit(String),
    /// The block will never be final.
    #[error("the block was refused: {0}")]
    Refused(String),
    /// The payment has been honoured, and this file records that.
    #[error("this payment was accepted before; {} records that", .0.display())]
    Accepted(std::path::PathBuf),
    /// A command was killed after it had recorded the payment, and before it had noted its output.
    #[error(
        "a command that was accepting this payment was cut short, and may not have printed it; if you \
         have not honoured it, remove {} and try again",
        .0.display()
    )]
    CutShort(std::path::PathBuf),
    /// A payment could not be told of.
    #[error("cannot write the output: {0}")]
    Output(std::io::Error),
    /// A payment has not passed, and its record could not be taken back.
    #[error("this payment has not passed; remove {} and try again: {cause}", path.display())]
    Spent {
        /// The record.
        path: std::path::PathBuf,
        /// Why it stays.
        cause: std::io::Error,
    },
    /// Every sender's next message is a refund that the rules would destroy.
    #[error("nothing was received: a refund from {0} waits until its account has room for it")]
    NoRoom(String),
    /// No final block of the chain starts from the ledger's head.
    #[error(
        "this ledger is not the chain's, or the gateway is behind it: was the chain registered with its first head?"
    )]
    OtherChain,
}
