//! Payments between chains. The payer's chain takes the money and sends a note, and the payee's adds it.
//!
//! Any chain can send any note, so money is accepted only from the [`Partners`] that the currency names.
//! It goes back only if the payee's chain refuses it, and never because nothing was heard.

use alloc::{collections::BTreeSet, string::String, vec::Vec};

use borsh::{BorshDeserialize, BorshSerialize};
use lattice_rules_sdk::{Head, crypto, mail};

use crate::{Account, Address, Bundle, Error, State, Transfer};

/// A deadline may be missed by this much, since a block takes some time to be included.
const MAX_AGE_MS: u32 = 60_000;

/// What a chain's currency is the hash of, if it pays other chains.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Partners {
    /// Tells this chain from every other with the same partners.
    pub salt: [u8; 32],
    /// The chains that it pays, and whose money it takes. It trusts their rules, and so their owners.
    pub chains: BTreeSet<String>,
}

fn long_hash(tag: u8, thing: &impl BorshSerialize) -> [u8; 32] {
    crypto::blake3(&borsh::to_vec(&(tag, thing)).expect("it is written to memory"))
}

impl Partners {
    /// See [`State::currency`].
    pub fn currency(&self) -> [u8; 32] {
        long_hash(b'C', self)
    }
}

/// The chain of a payee, and how long the money may take.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Route {
    /// The payee's.
    pub chain: String,
    /// After this time, in milliseconds since 1970, that chain sends the money back.
    pub deadline_ms: Option<u64>,
}

impl Route {
    /// What a transfer is signed for in place of the currency, so that it can go nowhere else.
    pub fn currency(&self, own: &[u8; 32]) -> [u8; 32] {
        long_hash(b'R', &(own, self))
    }
}

/// The payload of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Note {
    Pay { from: Address, to: Address, amount: u64, deadline_ms: Option<u64> },
    Refund { to: Address, amount: u64 },
}

/// A message's sender, and its note unless it is something else.
pub type Arrival = (String, Option<Note>);

/// What follows the [`Bundle`] in a block of a chain with partners. It repeats the messages and the
/// time, so that a ledger can follow from the bodies alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Abroad {
    /// The chain's.
    pub partners: Partners,
    /// The block's time, if it takes any message.
    pub time_ms: Option<u64>,
    /// The messages that it takes.
    pub arrivals: Vec<Arrival>,
    /// Transfers to other chains.
    pub remittances: Vec<(Route, Transfer)>,
}

impl Bundle {
    /// Reads a block of any payments chain.
    ///
    /// # Errors
    /// If it is malformed.
    pub fn read(mut body: &[u8]) -> Result<(Self, Option<Abroad>), Error> {
        let bundle = Self::deserialize(&mut body).map_err(|_| Error::Malformed)?;
        let abroad = (!body.is_empty()).then(|| borsh::from_slice(body)).transpose();
        Ok((bundle, abroad.map_err(|_| Error::Malformed)?))
    }
}

impl State {
    /// Carries out a block's dealings with other chains, and gives the notes to send to each.
    ///
    /// # Errors
    /// Says why the block is invalid. No message can be the reason.
    pub fn settle<'a>(&mut self, abroad: &'a Abroad) -> Result<Vec<(&'a str, Note)>, Error> {
        let Abroad { partners, time_ms, arrivals, remittances } = abroad;
        if partners.currency() != self.currency {
            return Err(Error::NoPartner);
        }
        let mut notes = Vec::new();
        for (chain, note) in arrivals {
            let (is_partner, time_ms) =
                (partners.chains.contains(chain), time_ms.ok_or(Error::WrongMail)?);
            match *note {
                Some(Note::Pay { from, to, amount, deadline_ms }) => {
                    let is_welcome =
                        is_partner && deadline_ms.is_none_or(|last_ms| time_ms <= last_ms);
                    if !(is_welcome && self.credit(&to, amount)?) {
                        notes.push((&**chain, Note::Refund { to: from, amount }));
                    }
                }
                Some(Note::Refund { to, amount }) if is_partner => _ = self.credit(&to, amount)?,
                _ => {}
            }
        }
        for (route, transfer) in remittances {
            if !partners.chains.contains(&route.chain) {
                return Err(Error::NoPartner);
            }
            transfer.verify(&route.currency(&self.currency))?;
            let &Transfer { from, to, amount, .. } = transfer;
            self.accounts.set(&from, self.debited(transfer)?)?;
            notes.push((
                &route.chain,
                Note::Pay { from, to, amount, deadline_ms: route.deadline_ms },
            ));
        }
        Ok(notes)
    }

    /// Whether the account had room. It has, while all partners' money together fits one account.
    fn credit(&mut self, to: &Address, amount: u64) -> Result<bool, Error> {
        let payee = self.accounts.get(to)?;
        let Some(balance) = payee.balance.checked_add(amount) else { return Ok(false) };
        self.accounts.set(to, Account { balance, ..payee }).map(|()| true)
    }
}

/// The rules of a chain with partners.
///
/// # Errors
/// Says why the block is invalid.
pub fn validate_abroad(parent_head: &Head, body: &[u8]) -> Result<Head, Error> {
    let (Bundle { witness: mut state, transfers }, abroad) = Bundle::read(body)?;
    let abroad = abroad.ok_or(Error::Malformed)?;
    if state.head() != *parent_head {
        return Err(Error::WrongWitness);
    }
    let arrivals =
        core::iter::from_fn(mail::receive).map(|it| (it.from, borsh::from_slice(&it.payload).ok()));
    if !arrivals.eq(abroad.arrivals.iter().cloned())
        || abroad.time_ms.is_some_and(|it| it != mail::now(MAX_AGE_MS))
    {
        return Err(Error::WrongMail);
    }
    transfers.iter().try_for_each(|transfer| state.apply(transfer))?;
    for (chain, note) in state.settle(&abroad)? {
        mail::send(chain, &borsh::to_vec(&note).expect("it is written to memory"))?;
    }
    Ok(state.head())
}
