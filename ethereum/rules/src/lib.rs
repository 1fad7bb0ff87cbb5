//! Ethereum's Osaka rules as a chain of Lattice Relay. The head is the hash of the newest block.
//!
//! A body is an RLP block, and then its *witness*: an RLP list of the trie nodes, code and old headers
//! that the block reads, in any order. Each is found by its hash, so none can be forged.

#![no_std]
extern crate alloc;

pub mod ethereum;
#[cfg(target_arch = "wasm32")]
mod guest;
mod precompiles;
pub mod run;
mod signer;
pub mod source;
pub mod state;
pub mod trie;
mod witness;

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_primitives::B256;
use ethereum::{Block, Body, Fork};
use lattice_rules_sdk::{Head, mail};

/// Why a block is invalid.
pub type Flaw = &'static str;

/// How far a block's timestamp may be from the time that the relay chain vouches for. Without a
/// bound, a producer could open every timelock.
pub const CLOCK_SLACK_S: u64 = 30;
/// How long a block may wait for the relay chain.
pub const MAX_AGE_MS: u32 = 600_000;

/// The new head, if `body` is a valid child of the block with the hash `parent`.
pub fn validate(parent: &Head, body: &[u8]) -> Result<Head, Flaw> {
    let body = Body::decode(B256::from(parent), body)?;
    let Block { header, body: contents } = &body.block;
    let now_s = mail::now(MAX_AGE_MS) / 1000;
    require(header.timestamp.abs_diff(now_s) <= CLOCK_SLACK_S, "the timestamp is off the clock")?;
    // Ethereum demands a later second, but several of our blocks share one.
    require(header.timestamp >= body.parent.timestamp, "the timestamp is before the parent's")?;
    // Contracts may take it for random, and a producer would choose it.
    require(header.mix_hash.is_zero(), "prevrandao is not zero")?;
    require(contents.withdrawals.iter().flatten().count() == 0, "withdrawals would mint")?;
    require(!contents.transactions.iter().any(|tx| tx.is_eip4844()), "nobody keeps blobs")?;
    // The node's library could not read a higher one, and so could never follow that block.
    let fee_fits = |tx: &TxEnvelope| u64::try_from(tx.max_fee_per_gas()).is_ok();
    require(contents.transactions.iter().all(fee_fits), "a fee for gas has over 64 bits")?;
    // So one module serves every chain, and a head commits to its chain's id.
    require(header.extra_data == body.parent.extra_data, "the extra data is not the parent's")?;
    let id = header.extra_data[..].try_into().map_err(|_| "the extra data is no chain id")?;
    Ok(body.check(u64::from_be_bytes(id), Fork::Osaka)?.0)
}

fn require(holds: bool, otherwise: Flaw) -> Result<(), Flaw> {
    if holds { Ok(()) } else { Err(otherwise) }
}
