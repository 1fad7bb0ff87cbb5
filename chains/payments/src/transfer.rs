//! An order to pay, signed by the payer.

use borsh::{BorshDeserialize, BorshSerialize};
#[cfg(not(target_arch = "wasm32"))]
use ed25519_dalek::{Signer, SigningKey};
use lattice_rules_sdk::crypto::ed25519_verify;

use crate::{Address, Error, hash};

/// Moves `amount` from one account to another, once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    /// Who pays.
    pub from: Address,
    /// Who is paid.
    pub to: Address,
    /// How much.
    pub amount: u64,
    /// How many transfers the payer has sent before this one.
    pub nonce: u64,
    /// By `from`, over all of the above and the currency.
    pub signature: [u8; 64],
}

impl Transfer {
    /// A transfer from the account of `key`.
    #[cfg(not(target_arch = "wasm32"))]
    pub fn sign(
        key: &SigningKey,
        currency: &[u8; 32],
        to: Address,
        amount: u64,
        nonce: u64,
    ) -> Self {
        let from = key.verifying_key().to_bytes();
        let unsigned = Self { from, to, amount, nonce, signature: [0; 64] };
        Self { signature: key.sign(&unsigned.message(currency)).to_bytes(), ..unsigned }
    }

    pub(crate) fn verify(&self, currency: &[u8; 32]) -> Result<(), Error> {
        let is_signed = ed25519_verify(&self.from, &self.signature, &self.message(currency));
        is_signed.then_some(()).ok_or(Error::Forged)
    }

    fn message(&self, currency: &[u8; 32]) -> [u8; 32] {
        hash(b'T', &(currency, self.from, self.to, self.amount, self.nonce))
    }
}
