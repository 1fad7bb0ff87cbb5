//! A running network of the first release. What has no proof is taken from a third and one.

use super::{Order, Snapshot, Standing, Terms};
use anyhow::{Context, ensure};
use lattice_client::{Client, Code, Error};
use lattice_protocol::{ChainName, KeySigned, Proof, SigningKey, ValidatorSet, format};
use rand::seq::IteratorRandom;
use serde::de::DeserializeOwned;
use serde_json::Value;
use std::sync::Arc;

pub struct Network(Client);

impl Network {
    pub fn new(validator_set: Arc<ValidatorSet>) -> anyhow::Result<Self> {
        let version = validator_set.genesis().version;
        ensure!(
            version == format::FIRST_GENESIS.version,
            "only a genesis of version 1 is carried over, and this one has version {version}"
        );
        Ok(Self(Client::new(validator_set)))
    }

    pub fn validator_set(&self) -> &ValidatorSet {
        self.0.validator_set()
    }

    /// The `part` of an answer that a third and one give alike.
    async fn agreed<T: DeserializeOwned, P: PartialEq>(
        &self,
        path: &str,
        part: impl Fn(T) -> P,
    ) -> Result<P, Error> {
        self.0.agreed(self.0.certain(), async |at| self.0.get(at, path).await.map(&part)).await
    }

    pub(crate) async fn names(&self) -> Result<Vec<ChainName>, Error> {
        let names = |all: Vec<Standing>| all.into_iter().map(|chain| chain.name).collect();
        self.agreed("/v1/chains", names).await
    }

    /// Validators agree on these also while the chain is busy.
    pub(crate) async fn terms(&self, name: &ChainName) -> Result<Terms, Error> {
        self.agreed(&format!("/v1/chains/{name}"), Terms::without_tip).await
    }

    pub(crate) async fn standing(&self, name: &ChainName) -> Result<Standing, Error> {
        self.agreed(&format!("/v1/chains/{name}"), |whole| whole).await
    }

    pub(crate) async fn standings(&self) -> Result<Vec<Standing>, Error> {
        self.agreed("/v1/chains", |all| all).await
    }

    /// Hands an order to one validator, drawn at random. That may be a liar, who drops it.
    pub(crate) async fn send(&self, key: &SigningKey, order: Order) -> anyhow::Result<()> {
        let signed = KeySigned::new(self.validator_set(), key, order);
        Ok(self.0.post(self.anyone()?, "/v1/orders", &signed).await?)
    }

    fn anyone(&self) -> anyhow::Result<u16> {
        let all = self.validator_set().thresholds().indices();
        all.choose(&mut rand::rng()).context("the network has no validator")
    }

    /// The word of one validator, drawn at random.
    pub(crate) async fn offences(&self) -> anyhow::Result<Vec<Value>> {
        Ok(self.0.get(self.anyone()?, "/v1/offences").await?)
    }

    /// A final block's verified proof, unless that has expired.
    pub(crate) async fn proof(
        &self,
        name: &ChainName,
        number: u64,
    ) -> Result<Option<Proof>, Error> {
        match self.0.final_block(name, number).await {
            Err(error) if error.code() == Some(Code::Expired) => Ok(None),
            proof => proof.map(Some),
        }
    }

    /// Whether no tip has moved since `snapshot`, and the registrar has given no order. A snapshot
    /// from a seal that was called off is sealed too, and would revert final blocks.
    pub async fn stands_at(&self, snapshot: &Snapshot) -> Result<bool, Error> {
        let is_same = |now: Vec<Standing>| {
            let then =
                snapshot.chains.iter().map(|it| (&it.name, it.finalized, it.registrar_sequence));
            then.eq(now.iter().map(|it| (&it.name, it.finalized, it.registrar_sequence)))
        };
        self.agreed("/v1/chains", is_same).await
    }

    /// Names the chains whose owners have given orders that `snapshot` lacks, if there are any.
    pub async fn ordered_since(&self, snapshot: &Snapshot) -> Result<Option<String>, Error> {
        let changed = |now: Vec<Standing>| {
            let pairs = snapshot.chains.iter().zip(now);
            let changed = pairs.filter(|(then, now)| then.sequence != now.sequence);
            Vec::from_iter(changed.map(|(then, _)| then.name.to_string())).join(", ")
        };
        Ok(Some(self.agreed("/v1/chains", changed).await?).filter(|names| !names.is_empty()))
    }
}
