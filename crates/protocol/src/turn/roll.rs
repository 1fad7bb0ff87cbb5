//! R26: what validators ask of the next epoch, and whom the registrar admits to it.

use crate::{
    BlsKey, BlsSignature, ByValidator, Digest, Genesis, Location, Member, Params, PublicKey, Seed,
    Signature, Statement, ValidatorIndex, keys,
};
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub const MAX_SETTINGS_BYTES: usize = 1024;

/// A key's own word that it wants a seat. It is good in any epoch.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    BorshSchema,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Card {
    pub identity: PublicKey,
    pub voting: BlsKey,
    pub possession: BlsSignature,
    /// Both are empty if it replaces a key, whose place it keeps.
    pub address: String,
    pub api: String,
    /// So that nobody can hand its seat, and its punishment, to another's key.
    pub replaces: Option<PublicKey>,
    pub signature: Signature,
}

impl Card {
    /// A newcomer's, for the registrar.
    pub fn joining(seed: &Seed, address: String, api: String) -> Self {
        Self::new(seed, (address, api), None)
    }

    /// That of a validator's next key.
    pub fn replacing(seed: &Seed, present: PublicKey) -> Self {
        Self::new(seed, Default::default(), Some(present))
    }

    fn new(seed: &Seed, (address, api): (String, String), replaces: Option<PublicKey>) -> Self {
        let Member { identity, voting, possession, address, api, .. } =
            seed.member(BlsKey::ZERO, address, api);
        let signature = Signature::ZERO;
        let card = Self { identity, voting, possession, address, api, replaces, signature };
        Self { signature: seed.identity().sign(&card.message()), ..card }
    }

    fn message(&self) -> Digest {
        Digest::of("card for a seat", &Self { signature: Signature::ZERO, ..self.clone() })
    }

    /// What about its place is out of range, if anything.
    pub fn flaw(&self) -> Option<&'static str> {
        match self.replaces {
            None => Location::new(0, 1, self.address.clone(), self.api.clone()).flaw(),
            Some(_) if self.address.is_empty() && self.api.is_empty() => None,
            Some(_) => Some("the place of a key that replaces another"),
        }
    }

    /// Whether its maker holds both of its keys. That takes a pairing.
    pub fn is_genuine(&self) -> bool {
        let signed = self.identity.parsed().zip(self.signature.parsed());
        signed.is_some_and(|(key, signature)| keys::verify(&(key, self.message(), signature)))
            && self.member().holds_its_key()
    }

    /// Without a share of the beacon's key.
    pub fn member(&self) -> Member {
        let Self { identity, voting, possession, address, api, .. } = self.clone();
        Member { identity, voting, possession, beacon: BlsKey::ZERO, address, api }
    }
}

/// What a genesis has beside its validators and its chains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub version: u8,
    pub params: Params,
    pub registrar: PublicKey,
}

impl Settings {
    pub fn of(genesis: &Genesis) -> Self {
        let Genesis { version, registrar, .. } = *genesis;
        Self { version, params: genesis.params.clone(), registrar }
    }
}

/// What the next epoch is to run under.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    BorshSchema,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// [`Settings`] in JSON. The relay chain only compares them, so they may be a later version's.
    pub settings: String,
    /// See [`Roll::least`].
    pub least: u16,
}

impl Terms {
    pub fn new(settings: &Settings, least: u16) -> Self {
        Self { settings: serde_json::to_string(settings).expect("they have a JSON form"), least }
    }

    /// `None` if this software cannot read them.
    pub fn settings(&self) -> Option<Settings> {
        serde_json::from_str(&self.settings).ok()
    }
}

#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    BorshSchema,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Wish {
    /// Takes back a wish to leave or to rotate.
    Stay,
    Leave,
    Rotate(Box<Card>),
    Hold(bool),
    Accept(Option<Terms>),
    /// Nothing but to end a dismissal, as every request does.
    Here,
}

#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    BorshSchema,
    Serialize,
    Deserialize,
)]
pub struct Request {
    pub validator: ValidatorIndex,
    /// It must be above [`Standing::number`], so that nobody can replay an old one.
    pub number: u64,
    pub wish: Wish,
}

impl Statement for Request {
    const KIND: &'static str = "request";
}

impl ByValidator for Request {
    fn validator(&self) -> ValidatorIndex {
        self.validator
    }
}

#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    BorshSchema,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Act {
    Admit(Box<Card>),
    /// Takes this validator's seat, unless it speaks up in time.
    Dismiss(PublicKey),
    /// Takes back this key's admission or dismissal.
    Revoke(PublicKey),
}

/// The registrar's.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    BorshSchema,
    Serialize,
    Deserialize,
)]
pub struct Decree {
    /// It must be above [`Roll::decrees`].
    pub number: u64,
    pub act: Act,
}

impl Statement for Decree {
    const KIND: &'static str = "decree";
}

#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Plan {
    #[default]
    Stay,
    Leave,
    Rotate(Box<Card>),
}

/// What the roll has of one validator. Times are the roll's own.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Standing {
    /// That of its newest request.
    pub number: u64,
    /// When it will have paid for its requests.
    pub paid_ms: u64,
    pub plan: Plan,
    pub planned_ms: u64,
    pub holds: bool,
    /// With the time since which it has.
    pub accepts: Option<(Terms, u64)>,
    /// From when it can lose its seat, if the registrar has dismissed it.
    pub dismissed_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Admission {
    pub card: Card,
    /// From when it can get a seat.
    pub from_ms: u64,
}

#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Roll {
    /// Only of those who have made a request, or were dismissed.
    pub standings: BTreeMap<ValidatorIndex, Standing>,
    /// Oldest first.
    pub admissions: Vec<Admission>,
    /// The number of the newest decree.
    pub decrees: u64,
    /// Nobody leaves or is dismissed if fewer validators would remain.
    pub least: u16,
}

impl Roll {
    pub fn standing(&self, validator: ValidatorIndex) -> Standing {
        self.standings.get(&validator).cloned().unwrap_or_default()
    }
}
