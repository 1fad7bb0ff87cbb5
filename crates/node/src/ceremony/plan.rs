//! Who founds the network, and with which settings: the genesis, but for the beacon's key.

use super::{Card, Error, Following, folder};
use commonware_cryptography::{
    bls12381::{
        dkg::feldman_desmedt::{Info, Reveal},
        primitives::{sharing::Mode, variant::MinSig},
    },
    ed25519,
};
use commonware_utils::{N3f1, ordered::Set};
use lattice_files as files;
use lattice_protocol::{
    Digest, GenesisError, MAX_VALIDATORS, Params, PublicKey, Thresholds, ValidatorIndex, format,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, num::NonZeroU32, path::Path};

#[derive(Clone, Debug, borsh::BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Terms {
    version: u8,
    nonce: Digest,
    params: Params,
    registrar: PublicKey,
    cards: Vec<Card>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    follows: Option<Following>,
}

/// A plan whose cards have all been checked.
#[derive(Clone, Debug)]
pub struct Plan {
    terms: Terms,
    fingerprint: Digest,
    keys: Vec<ed25519::PublicKey>,
}

impl Plan {
    /// A plan for a new network. It has a fresh nonce, so no two ceremonies share a message.
    pub fn new(params: Params, registrar: PublicKey, cards: Vec<Card>) -> Result<Self, Error> {
        Self::following(params, registrar, cards, None)
    }

    /// The same, or with `follows` a plan for the next epoch of a running one.
    pub fn following(
        params: Params,
        registrar: PublicKey,
        mut cards: Vec<Card>,
        follows: Option<Following>,
    ) -> Result<Self, Error> {
        cards.sort_by_key(|card| card.identity);
        let version = format::PLAN.version;
        Self::checked(Terms {
            version,
            nonce: Digest(rand::random()),
            params,
            registrar,
            cards,
            follows,
        })
    }

    fn checked(terms: Terms) -> Result<Self, Error> {
        let cards = &terms.cards;
        if !(4..=MAX_VALIDATORS).contains(&cards.len()) {
            return Err(GenesisError::Size(cards.len()).into());
        }
        terms.params.check()?;
        let voting: BTreeSet<_> = cards.iter().map(|card| card.voting).collect();
        let sound = voting.len() == cards.len()
            && terms
                .follows
                .iter()
                .all(|it| [it.places.len(), it.seats.was.len()] == [cards.len(); 2])
            && cards.is_sorted_by(|a, b| a.identity < b.identity)
            && cards.iter().all(|card| card.check().is_ok());
        let keys: Option<_> = cards.iter().map(|card| card.identity.parsed()).collect();
        let keys = keys.filter(|_| sound).ok_or(Error::BadPlan)?;
        Ok(Self { fingerprint: Digest::of("plan", &terms), terms, keys })
    }

    /// Reads the plan from the shared folder. The fingerprint must come by a trusted road.
    pub fn load(shared: &Path, fingerprint: Digest) -> Result<Self, Error> {
        let json = folder::read(&shared.join(fingerprint.to_string()).join("plan.json")).ok();
        let json = json.and_then(|bytes| files::text(&bytes).ok()).unwrap_or_default();
        format::PLAN.check_json(json.as_bytes())?;
        let terms = serde_json::from_str::<Terms>(&json).ok();
        let terms = terms.filter(|terms| Digest::of("plan", terms) == fingerprint);
        Self::checked(terms.ok_or(Error::NoPlan(fingerprint))?)
    }

    pub fn save(&self, shared: &Path) -> Result<(), Error> {
        let json = serde_json::to_vec_pretty(&self.terms).expect("every field has a JSON form");
        let path = folder::prepare(shared, self)?.join("plan.json");
        Ok(files::create(&path, &json, files::PUBLIC)?)
    }

    /// The hash of everything in the plan. It becomes the genesis's nonce.
    pub fn fingerprint(&self) -> Digest {
        self.fingerprint
    }

    /// In the order of the genesis.
    pub fn cards(&self) -> &[Card] {
        &self.terms.cards
    }

    pub fn follows(&self) -> Option<&Following> {
        self.terms.follows.as_ref()
    }

    /// That of the genesis. A plan of an earlier release founds what that release would.
    pub fn version(&self) -> u8 {
        self.terms.version
    }

    pub fn params(&self) -> &Params {
        &self.terms.params
    }

    pub fn registrar(&self) -> PublicKey {
        self.terms.registrar
    }

    pub fn thresholds(&self) -> Thresholds {
        Thresholds::new(self.keys.len())
    }

    pub fn index_of(&self, identity: &PublicKey) -> Option<ValidatorIndex> {
        let found = self.cards().binary_search_by(|card| card.identity.cmp(identity));
        found.ok().map(|index| index as ValidatorIndex)
    }

    /// The key generation's round. Its threshold is the validator set's quorum.
    pub fn round(&self) -> Info<MinSig, ed25519::PublicKey> {
        let all = Set::from_iter_dedup(self.keys.iter().cloned());
        let (mode, name) = (Mode::NonZeroCounter, &self.fingerprint.0);
        Info::new::<N3f1>(name, 0, None, mode, Reveal::V1, all.clone(), all)
            .expect("a plan has founders")
    }

    pub(super) fn key(&self, founder: ValidatorIndex) -> ed25519::PublicKey {
        self.keys[usize::from(founder)].clone()
    }

    pub(super) fn size(&self) -> NonZeroU32 {
        NonZeroU32::new(self.keys.len() as u32).expect("a plan has founders")
    }
}

#[cfg(test)]
#[test]
fn golden_plans_are_as_pinned() {
    let net = lattice_relay::testing::Net::new(4, 0);
    let place = |port: u16| (format!("host:{port}"), format!("http://host:1{port}"));
    let cards = (1..).map(place).zip(net.keys.iter());
    let cards =
        Vec::from_iter(cards.map(|((address, api), keys)| Card::new(&keys.seed, address, api)));
    let next = Following {
        epoch: 1,
        predecessor: net.validator_set.hash(),
        version_since: 1,
        predecessor_apis: cards.iter().map(|card| card.api.clone()).collect(),
        seats: lattice_protocol::Succession::after(
            &net.validator_set,
            vec![Some(0), Some(1), None, Some(3)],
        )
        .seats
        .unwrap(),
        places: (101..105).map(place).collect(),
    };
    let mut golden = lattice_relay::golden::Golden::default();
    for (name, follows) in [("first plan", None), ("next plan", Some(next))] {
        let version = format::PLAN.version;
        let (params, registrar) = (net.validator_set.params().clone(), net.registrar.public());
        let (cards, follows) = (cards.clone(), follows.clone());
        let terms = Terms { version, nonce: Digest::ZERO, params, registrar, cards, follows };
        golden.text(&format!("{name}: JSON"), serde_json::to_string(&terms).unwrap());
        golden.text(&format!("{name}: fingerprint"), Plan::checked(terms).unwrap().fingerprint);
    }
    golden.check("plans.txt");
}
