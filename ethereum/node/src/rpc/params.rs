//! A request's parameters, and the ways in which they name a block.

use super::{Error, Result, View};
use crate::chain::Mined;
use ethrex_common::{H256, types::BlockHeader};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value;
use std::sync::Arc;

#[derive(Default)]
pub struct Params(pub Vec<Value>);

impl Params {
    /// One that is left out counts as null.
    pub fn get<T: DeserializeOwned>(&self, at: usize) -> Result<T> {
        T::deserialize(self.0.get(at).unwrap_or(&Value::Null))
            .map_err(|why| Error::params(format_args!("invalid argument {at}: {why}")))
    }

    pub fn hash(&self, at: usize) -> Result<H256> {
        self.get::<Data>(at)?;
        self.get(at)
    }

    pub fn block(&self, at: usize) -> Result<Named> {
        Ok(self.get::<Option<Named>>(at)?.unwrap_or(Named::Latest))
    }
}

fn digits(text: &str) -> std::result::Result<&str, String> {
    text.strip_prefix("0x").ok_or_else(|| "hex string without 0x prefix".into())
}

#[derive(Deserialize, Serialize, Clone)]
#[serde(try_from = "String", into = "String")]
pub struct Data(pub bytes::Bytes);

impl TryFrom<String> for Data {
    type Error = String;

    fn try_from(text: String) -> std::result::Result<Self, String> {
        alloy_primitives::hex::decode(digits(&text)?)
            .map(|it| Self(it.into()))
            .map_err(|why| why.to_string())
    }
}

impl From<Data> for String {
    fn from(data: Data) -> Self {
        alloy_primitives::hex::encode_prefixed(data.0)
    }
}

/// There is no block between `latest` and the pool, so `pending` is `latest`. `safe` is `finalized`.
#[derive(Clone, Copy, Deserialize, PartialEq, Eq)]
#[serde(try_from = "Value")]
pub enum Named {
    Latest,
    Pending,
    Finalized,
    Number(u64),
    Hash(H256),
}

impl TryFrom<Value> for Named {
    type Error = String;

    fn try_from(value: Value) -> std::result::Result<Self, String> {
        // EIP-1898.
        let inner = match (value.get("blockHash"), value.get("blockNumber")) {
            (Some(_), Some(_)) => return Err("it names both a hash and a number".into()),
            (hash, number) => hash.or(number).unwrap_or(&value),
        };
        Ok(match inner.as_str().ok_or("it names no block")? {
            "latest" => Self::Latest,
            "pending" => Self::Pending,
            "finalized" | "safe" => Self::Finalized,
            "earliest" => Self::Number(0),
            hash if hash.len() == 66 => Self::Hash(hash.parse().map_err(|_| "it is no hash")?),
            number => {
                Self::Number(u64::from_str_radix(digits(number)?, 16).map_err(|it| it.to_string())?)
            }
        })
    }
}

impl View<'_> {
    /// None for a block that is not in the chain, or not yet.
    pub(super) fn number(&self, named: Named) -> Result<Option<u64>> {
        let number = match named {
            Named::Latest | Named::Pending => Some(self.tips.latest.number),
            Named::Finalized => Some(self.tips.finalized),
            Named::Number(number) => Some(number),
            Named::Hash(hash) => match self.tips.recent.iter().find(|it| it.block.hash() == hash) {
                Some(recent) => Some(recent.block.header.number),
                // The disk may by now have a rival of a block in this view.
                None => self
                    .chain
                    .store
                    .number_of(hash)?
                    .filter(|it| self.tips.in_memory(*it).is_none()),
            },
        };
        let number = number.filter(|number| *number <= self.tips.latest.number);
        if number.is_none() || !matches!(named, Named::Number(_) | Named::Hash(_)) {
            self.demand_current()?;
        }
        Ok(number)
    }

    pub(super) fn header(&self, named: Named) -> Result<BlockHeader> {
        let number = self.number(named)?.ok_or_else(|| Error::refused("header not found"))?;
        let recent = self.tips.in_memory(number).map(|mined| Ok(mined.block.header.clone()));
        Ok(recent.unwrap_or_else(|| self.chain.store.header(number))?)
    }

    pub(super) fn mined(&self, named: Named) -> Result<Option<Arc<Mined>>> {
        let Some(number) = self.number(named)? else { return Ok(None) };
        let recent = self.tips.in_memory(number).cloned();
        Ok(Some(recent.map_or_else(|| self.chain.on_disk(number), Ok)?))
    }
}
