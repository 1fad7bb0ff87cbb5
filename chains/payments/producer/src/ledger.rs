//! The chain's whole state, which only its producer keeps.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};

use crate::Error;
use crate::files::{self, Existing};
use crate::rules::{
    self, Abroad, Account, Accounts, Address, Arrival, Bundle, Note, Partners, Route, State,
    Transfer,
};
use crate::wallet::{self, SigningKey};

const WHOLE: &str = "a ledger hides no account";

/// Every account, as of some block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ledger {
    pub(crate) state: State,
    last_transfer: Option<Transfer>,
    /// In the file they follow the rest, if the chain has any.
    #[borsh(skip)]
    partners: Option<Partners>,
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
        Ok(Self { state: State { currency, accounts }, last_transfer: None, partners: None })
    }

    /// The same for a chain that pays others. Money then comes and goes only through those.
    ///
    /// # Errors
    /// As [`Self::found`].
    pub fn with_partners(partners: Partners, funds: &[(Address, u64)]) -> Result<Self, Error> {
        let ledger = Self::found(partners.currency(), funds)?;
        Ok(Self { partners: Some(partners), ..ledger })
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
        self.body(transfers, self.abroad().ok())
    }

    /// The body of a block that pays an account on another chain.
    ///
    /// # Errors
    /// If this chain has no partners.
    pub fn remittance(
        &self,
        key: &SigningKey,
        route: Route,
        to: Address,
        amount: u64,
    ) -> Result<Vec<u8>, Error> {
        let nonce = self.account(&wallet::address(key)).nonce;
        let transfer =
            Transfer::sign(key, &route.currency(&self.state.currency), to, amount, nonce);
        Ok(self.body(
            Vec::new(),
            Some(Abroad { remittances: vec![(route, transfer)], ..self.abroad()? }),
        ))
    }

    /// The body of a block that takes these messages at this time. The rules would destroy a refund
    /// that its account has no room for, so that one waits, with its sender's later messages.
    ///
    /// # Errors
    /// If this chain has no partners, or all must wait.
    pub fn reception(&self, offered: Vec<Arrival>, time_ms: u64) -> Result<Vec<u8>, Error> {
        let arrivals = self.intake(&offered, time_ms, |_| true)?.arrivals;
        if let Some((from, _)) = offered.first().filter(|_| arrivals.is_empty()) {
            return Err(Error::NoRoom(from.clone()));
        }
        Ok(self
            .body(Vec::new(), Some(Abroad { arrivals, time_ms: Some(time_ms), ..self.abroad()? })))
    }

    /// The chains whose money this one takes.
    pub fn partners(&self) -> impl Iterator<Item = &String> {
        self.partners.iter().flat_map(|partners| &partners.chains)
    }

    /// Whether this chain takes that one's money.
    pub fn has_partner(&self, chain: &str) -> bool {
        self.partners.as_ref().is_some_and(|partners| partners.chains.contains(chain))
    }

    pub(crate) fn abroad(&self) -> Result<Abroad, rules::Error> {
        let partners = self.partners.clone().ok_or(rules::Error::NoPartner)?;
        Ok(Abroad { partners, time_ms: None, arrivals: Vec::new(), remittances: Vec::new() })
    }

    fn body(&self, transfers: Vec<Transfer>, abroad: Option<Abroad>) -> Vec<u8> {
        let mut touched = Vec::from_iter(transfers.iter().flat_map(|it| [it.from, it.to]));
        if let Some(Abroad { arrivals, remittances, .. }) = &abroad {
            let notes = arrivals.iter().filter_map(|(_, note)| *note);
            touched.extend(notes.map(|(Note::Pay { to, .. } | Note::Refund { to, .. })| to));
            touched.extend(remittances.iter().map(|(_, transfer)| transfer.from));
        }
        let accounts = self.state.accounts.witness(touched);
        let witness = State { currency: self.state.currency, accounts };
        followed_by(&Bundle { witness, transfers }, abroad.as_ref())
    }

    /// The ledger after a block.
    ///
    /// # Errors
    /// If the block is not valid on this ledger's head.
    pub fn after(&self, bundle: &[u8]) -> Result<Self, Error> {
        let (bundle, abroad) = Bundle::read(bundle)?;
        if bundle.witness.head() != self.head() {
            return Err(rules::Error::WrongWitness.into());
        }
        let mut next = self.clone();
        for transfer in bundle.transfers {
            next.state.apply(&transfer)?;
            next.last_transfer = Some(transfer);
        }
        if let Some(mut abroad) = abroad {
            next.state.settle(&abroad)?;
            next.last_transfer = abroad.remittances.pop().map(|(_, it)| it).or(next.last_transfer);
        }
        Ok(next)
    }

    /// The head that a bundle starts from.
    pub(crate) fn head_before(bundle: &[u8]) -> Option<[u8; 32]> {
        Some(Bundle::read(bundle).ok()?.0.witness.head())
    }

    /// The head that a valid bundle leads to. Its own witness is enough to tell.
    pub(crate) fn head_after(bundle: &[u8]) -> Option<[u8; 32]> {
        let (Bundle { mut witness, transfers }, abroad) = Bundle::read(bundle).ok()?;
        transfers.iter().try_for_each(|transfer| witness.apply(transfer)).ok()?;
        abroad.iter().try_for_each(|abroad| witness.settle(abroad).map(drop)).ok()?;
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
            let ledger = sound.and_then(|(mut body, _)| {
                let ledger = Self::deserialize(&mut body).ok()?;
                let partners = (!body.is_empty()).then(|| borsh::from_slice(body));
                Some(Self { partners: partners.transpose().ok()?, ..ledger })
            });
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
        let body = followed_by(self, self.partners.as_ref());
        files::write(path, &[&body[..], &Sha256::digest(&body)[..]].concat(), existing)
    }
}

fn followed_by(first: &impl BorshSerialize, rest: Option<&impl BorshSerialize>) -> Vec<u8> {
    let bytes = rest.map_or_else(|| borsh::to_vec(first), |rest| borsh::to_vec(&(first, rest)));
    bytes.expect("writing to memory cannot fail")
}

fn is_whole(accounts: &Accounts) -> bool {
    match accounts {
        Accounts::Branch(sides) => sides.iter().all(is_whole),
        other => !matches!(other, Accounts::Hidden(_)),
    }
}

/// Bugs 1221, 1843 and 1870. `lattice_files` knows a ledger by its layout.
#[cfg(test)]
#[test]
fn no_output_replaces_any_form_of_ledger() {
    let folder = tempfile::tempdir().unwrap();
    let (path, key) = (folder.path().join("ledger"), SigningKey::from_bytes(&[1; 32]));
    let with = |names: &[&str]| {
        Some(Partners { salt: [9; 32], chains: names.iter().map(|it| it.to_string()).collect() })
    };
    for accounts in [0, 1, 2, 200] {
        let funds = Vec::from_iter((0..accounts).map(|it| ([it; 32], 5)));
        let first = Ledger::found([3; 32], &funds).unwrap();
        for last_transfer in [None, Some(first.sign(&key, [0; 32], 1))] {
            for partners in [None, with(&[]), with(&["east", "north"])] {
                let (state, last_transfer) = (first.state.clone(), last_transfer.clone());
                let ledger = Ledger { state, last_transfer, partners };
                ledger.save(&path).unwrap();
                assert!(lattice_files::write_output(&path, b"output").is_err());
                assert_eq!(Ledger::load(&path).unwrap(), ledger);
            }
        }
    }
}
