//! The chain's state, and what a transfer does to it.

use borsh::{BorshDeserialize, BorshSerialize};
use lattice_rules_sdk::Head;

use crate::{Account, Accounts, Error, Transfer, hash};

/// All that a head commits to.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct State {
    /// Tells this chain from every other with the same rules. Transfers are signed for one only.
    pub currency: [u8; 32],
    /// All accounts, or a witness of some.
    pub accounts: Accounts,
}

impl State {
    /// The chain's head in this state.
    pub fn head(&self) -> Head {
        hash(b'H', &(self.currency, self.accounts.root()))
    }

    /// Checks a transfer and carries it out.
    ///
    /// # Errors
    /// Says why it is not allowed. The state is then as it was.
    pub fn apply(&mut self, transfer: &Transfer) -> Result<(), Error> {
        transfer.verify(&self.currency)?;
        self.apply_signed(transfer)
    }

    /// The payer's account after a transfer.
    pub(crate) fn debited(&self, transfer: &Transfer) -> Result<Account, Error> {
        let sender = self.accounts.get(&transfer.from)?;
        if transfer.nonce != sender.nonce {
            return Err(Error::WrongNonce);
        }
        let balance = sender.balance.checked_sub(transfer.amount).ok_or(Error::Overdrawn)?;
        Ok(Account { balance, nonce: sender.nonce + 1 })
    }

    /// As [`Self::apply`], where another checks the signature.
    pub(crate) fn apply_signed(&mut self, transfer: &Transfer) -> Result<(), Error> {
        let sender = self.debited(transfer)?;
        let to_self = transfer.to == transfer.from;
        let mut payee = if to_self { sender } else { self.accounts.get(&transfer.to)? };
        payee.balance = payee.balance.checked_add(transfer.amount).ok_or(Error::TooLarge)?;
        self.accounts.set(&transfer.from, sender)?;
        self.accounts.set(&transfer.to, payee)
    }
}
