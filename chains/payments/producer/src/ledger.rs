//! The chain's whole state, which only its producer keeps.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};

use crate::Error;
use crate::files::{self, Existing};
use crate::rules::{self, Account, Accounts, Address, Bundle, State, Transfer};
use crate::wallet::{self, SigningKey};

const WHOLE: &str = "a ledger hides no account";

/// Every account, as of some block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ledger {
    state: State,
    last_transfer: Option<Transfer>,
}

impl Ledger {
    /// A new chain's first state. No money is made after this.
    ///
    /// # Errors
    /// If an account's funds add up to more than it can hold.
    pub fn found(currency: [u8; 32], funds: &[(Address, u64)]) -> Result<Self, Error> {
        let mut accounts = Accounts::Empty;
        for (address, amount) in funds {
            let balance = accounts.get(address)?.balance.checked_add(*amount);
            let balance = balance.ok_or(rules::Error::TooLarge)?;
            accounts.set(address, Account { balance, nonce: 0 })?;
        }
        Ok(Self { state: State { currency, accounts }, last_transfer: None })
    }

    /// The chain's head in this state.
    pub fn head(&self) -> [u8; 32] {
        self.state.head()
    }

    /// One account.
    pub fn account(&self, address: &Address) -> Account {
        self.state.accounts.get(address).expect(WHOLE)
    }

    /// The newest transfer that has taken effect.
    pub fn last_transfer(&self) -> Option<&Transfer> {
        self.last_transfer.as_ref()
    }

    /// Signs the next transfer from the account of `key`.
    pub fn sign(&self, key: &SigningKey, to: Address, amount: u64) -> Transfer {
        let nonce = self.account(&wallet::address(key)).nonce;
        Transfer::sign(key, &self.state.currency, to, amount, nonce)
    }

    /// The bundle of a block with these transfers, whether or not the rules will accept them.
    pub fn bundle(&self, transfers: Vec<Transfer>) -> Vec<u8> {
        let touched = transfers.iter().flat_map(|transfer| [transfer.from, transfer.to]);
        let accounts = self.state.accounts.witness(touched);
        let witness = State { currency: self.state.currency, accounts };
        borsh::to_vec(&Bundle { witness, transfers }).expect("writing to memory cannot fail")
    }

    /// The ledger after a block.
    ///
    /// # Errors
    /// If the block is not valid on this ledger's head.
    pub fn after(&self, bundle: &[u8]) -> Result<Self, Error> {
        let bundle: Bundle = borsh::from_slice(bundle).map_err(|_| rules::Error::Malformed)?;
        if bundle.witness.head() != self.head() {
            return Err(rules::Error::WrongWitness.into());
        }
        let mut next = self.clone();
        for transfer in bundle.transfers {
            next.state.apply(&transfer)?;
            next.last_transfer = Some(transfer);
        }
        Ok(next)
    }

    /// The head that a bundle starts from.
    pub(crate) fn head_before(bundle: &[u8]) -> Option<[u8; 32]> {
        Some(borsh::from_slice::<Bundle>(bundle).ok()?.witness.head())
    }

    /// The head that a valid bundle leads to. Its own witness is enough to tell.
    pub(crate) fn head_after(bundle: &[u8]) -> Option<[u8; 32]> {
        let Bundle { mut witness, transfers } = borsh::from_slice(bundle).ok()?;
        transfers.iter().try_for_each(|transfer| witness.apply(transfer)).ok()?;
        Some(witness.head())
    }

    /// Reads a ledger's file.
    ///
    /// # Errors
    /// If it cannot be read, or is no ledger.
    pub fn load(path: &Path) -> Result<Self, Error> {
        files::read(path, |bytes| {
            let parts = bytes.split_last_chunk::<32>();
            let sound = parts.filter(|(body, checksum)| Sha256::digest(body)[..] == checksum[..]);
            let ledger = sound.and_then(|(body, _)| borsh::from_slice::<Self>(body).ok());
            let ledger = ledger.filter(|ledger| is_whole(&ledger.state.accounts));
            ledger.ok_or_else(|| std::io::Error::other("not a ledger, or a damaged one"))
        })
    }

    /// Writes a new ledger's file.
    ///
    /// # Errors
    /// If it exists already, or cannot be written.
    pub fn create(&self, path: &Path) -> Result<(), Error> {
        self.write(path, Existing::Keep)
    }

    /// Replaces a ledger's file.
    ///
    /// # Errors
    /// If it cannot be written.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        self.write(path, Existing::Replace)
    }

    fn write(&self, path: &Path, existing: Existing) -> Result<(), Error> {
        let body = borsh::to_vec(self).expect("writing to memory cannot fail");
        files::write(path, &[&body[..], &Sha256::digest(&body)[..]].concat(), existing)
    }
}

fn is_whole(accounts: &Accounts) -> bool {
    match accounts {
        Accounts::Branch(sides) => sides.iter().all(is_whole),
        other => !matches!(other, Accounts::Hidden(_)),
    }
}
