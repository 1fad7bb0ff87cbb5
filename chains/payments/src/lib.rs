//! A payments chain: signed transfers between accounts.
//!
//! Validators keep none of its state. The head commits to a Merkle tree of all accounts, and each
//! bundle carries, beside its transfers, a *witness*: the part of that tree which they touch. The
//! producer runs this same code natively, on the whole tree.

#![no_std]
#![warn(missing_docs)]

extern crate alloc;

mod abroad;
mod accounts;
mod state;
mod transfer;

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use lattice_rules_sdk::{Head, Part, crypto, export_rules};

pub use abroad::{Abroad, Arrival, Note, Partners, Route, validate_abroad};
pub use accounts::{Account, Accounts, Address};
pub use state::State;
pub use transfer::Transfer;

#[cfg(feature = "partners")]
export_rules!(validate_abroad);
#[cfg(not(any(feature = "v2", feature = "partners")))]
export_rules!(parts: validate_part);
#[cfg(feature = "v2")]
export_rules!(parts: validate_part_v2);

/// The most that one transfer may move under the second version of the rules.
pub const V2_MAX_AMOUNT: u64 = 1_000;

/// A block's contents. On the wire it is Borsh.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    /// The state before the block, without the accounts that it does not touch.
    pub witness: State,
    /// They take effect in this order, all or none.
    pub transfers: Vec<Transfer>,
}

/// Why a block is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error("the bundle is malformed")]
    Malformed,
    #[error("the witness does not match the parent head")]
    WrongWitness,
    #[error("the witness leaves out an account that a transfer touches")]
    MissingAccount,
    #[error("the transfer is not signed by its sender")]
    Forged,
    #[error("the transfer is not its sender's next one: a double spend, or one out of turn")]
    WrongNonce,
    #[error("the sender's balance is too low")]
    Overdrawn,
    #[error("the amount is too large")]
    TooLarge,
    #[error("the payee's chain is not one of this chain's partners")]
    NoPartner,
    #[error("the block has other messages or another time than it says")]
    WrongMail,
    #[error(transparent)]
    Unsent(#[from] lattice_rules_sdk::mail::Unsent),
}

/// The first version of the rules.
///
/// # Errors
/// Says why the block is invalid.
pub fn validate(parent_head: &Head, bundle: &[u8]) -> Result<Head, Error> {
    validate_part(parent_head, bundle, Part::WHOLE)
}

/// The same for one part of a block.
///
/// # Errors
/// Says why the block is invalid.
pub fn validate_part(parent_head: &Head, bundle: &[u8], part: Part) -> Result<Head, Error> {
    validate_up_to(u64::MAX, parent_head, bundle, part)
}

/// The second version, there to be upgraded to: it caps each transfer at [`V2_MAX_AMOUNT`].
///
/// # Errors
/// Says why the block is invalid.
pub fn validate_v2(parent_head: &Head, bundle: &[u8]) -> Result<Head, Error> {
    validate_part_v2(parent_head, bundle, Part::WHOLE)
}

fn validate_part_v2(parent_head: &Head, bundle: &[u8], part: Part) -> Result<Head, Error> {
    validate_up_to(V2_MAX_AMOUNT, parent_head, bundle, part)
}

/// Signatures are most of the work, so the parts share those. The last also moves the money.
fn validate_up_to(
    max_amount: u64,
    parent_head: &Head,
    bundle: &[u8],
    part: Part,
) -> Result<Head, Error> {
    let Bundle { witness: mut state, transfers } =
        borsh::from_slice(bundle).map_err(|_| Error::Malformed)?;
    if part.is_last() && state.head() != *parent_head {
        return Err(Error::WrongWitness);
    }
    part.of(&transfers).iter().try_for_each(|transfer| transfer.verify(&state.currency))?;
    if !part.is_last() {
        return Ok([0; 32]);
    }
    for transfer in &transfers {
        if transfer.amount > max_amount {
            return Err(Error::TooLarge);
        }
        state.apply_signed(transfer)?;
    }
    Ok(state.head())
}

/// Each kind of thing has its own tag, so that none can pass for another.
fn hash(tag: u8, thing: &impl BorshSerialize) -> [u8; 32] {
    // The SDK's allocator never frees, and nothing that is hashed is longer than this.
    let mut buffer = [0; 128];
    let mut rest = &mut buffer[..];
    (tag, thing).serialize(&mut rest).expect("it fits the buffer");
    let unused = rest.len();
    crypto::blake3(&buffer[..buffer.len() - unused])
}
