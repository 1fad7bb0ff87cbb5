//! Searches for logs.

use super::params::{Data, Named};
use super::{Error, Result, View, quantity};
use crate::chain::Mined;
use ethrex_common::types::{BlockHeader, Log};
use ethrex_common::{Address, BloomInput, H256};
use ethrex_crypto::NativeCrypto;
use serde::Deserialize;
use serde_json::{Value, json};
use std::time::{Duration, Instant};

/// An answer ends with the block that passes this.
pub const MAX_LOGS: usize = 20_000;
pub const MAX_SEARCH: Duration = Duration::from_secs(5);
const MAX_CHOICES: usize = 1000;

/// None stands for any.
#[derive(Clone, Default, Deserialize)]
#[serde(untagged, expecting = "it is no value, list of values or null")]
enum Choices<T> {
    One(T),
    Many(Vec<T>),
    #[default]
    Any,
}

impl<T> Choices<T> {
    fn all(&self) -> &[T] {
        match self {
            Self::One(one) => std::slice::from_ref(one),
            Self::Many(many) => many,
            Self::Any => &[],
        }
    }

    fn admit(&self, test: impl Fn(&T) -> bool) -> bool {
        self.all().is_empty() || self.all().iter().any(test)
    }
}

#[derive(Clone, Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Query {
    from_block: Option<Named>,
    to_block: Option<Named>,
    block_hash: Option<H256>,
    #[serde(default)]
    address: Choices<Address>,
    topics: Option<Vec<Choices<H256>>>,
}

impl Query {
    fn topics(&self) -> &[Choices<H256>] {
        self.topics.as_deref().unwrap_or_default()
    }

    pub fn check(&self) -> Result<()> {
        let longest = self.topics().iter().map(|it| it.all().len()).max().unwrap_or_default();
        if self.topics().len() > 4 || longest.max(self.address.all().len()) > MAX_CHOICES {
            return Err(Error::params("too many topics or addresses"));
        }
        if self.block_hash.is_some() && self.from_block.or(self.to_block).is_some() {
            return Err(Error::params("it names both a block's hash and a range"));
        }
        Ok(())
    }

    /// For a filter, which gets each new block. Only numbers bound those.
    pub fn covers(&self, number: u64) -> bool {
        let early = matches!(self.from_block, Some(Named::Number(from)) if number < from);
        !early && !matches!(self.to_block, Some(Named::Number(to)) if number > to)
    }

    /// Such a filter hears of a block only once it is final.
    pub fn wants_only_final(&self) -> bool {
        self.to_block == Some(Named::Finalized)
    }

    fn may_match(&self, header: &BlockHeader) -> bool {
        let has = |bytes: &[u8]| header.logs_bloom.contains_input(BloomInput::Raw(bytes));
        !header.logs_bloom.is_zero()
            && self.address.admit(|address| has(&address.0))
            && self.topics().iter().all(|choices| choices.admit(|topic| has(&topic.0)))
    }

    fn matches(&self, log: &Log) -> bool {
        let mut pairs = self.topics().iter().zip(&log.topics);
        self.address.admit(|address| *address == log.address)
            && self.topics().len() <= log.topics.len()
            && pairs.all(|(choices, found)| choices.admit(|topic| topic == found))
    }

    pub fn search(&self, mined: &Mined, removed: bool, found: &mut Vec<Value>) {
        for (at, receipt) in mined.receipts.iter().enumerate() {
            let wanted = receipt.logs.iter().enumerate().filter(|(_, log)| self.matches(log));
            found.extend(wanted.map(|(index, _)| spelt(mined, at, index, removed)));
        }
    }
}

/// The log with this index, of the transaction at that one.
pub fn spelt(mined: &Mined, at: usize, index: usize, removed: bool) -> Value {
    let (header, log) = (&mined.block.header, &mined.receipts[at].logs[index]);
    json!({
        "address": log.address,
        "topics": log.topics,
        "data": Data(log.data.clone()),
        "blockNumber": quantity(header.number),
        "blockHash": header.hash(),
        "blockTimestamp": quantity(header.timestamp),
        "transactionHash": mined.block.body.transactions[at].hash(&NativeCrypto),
        "transactionIndex": quantity(at),
        "logIndex": quantity(mined.first_logs[at] + index as u64),
        "removed": removed,
    })
}

/// What logs take of an answer, where a long one counts for several.
pub fn weight(logs: &[Value]) -> usize {
    logs.iter().map(|log| 1 + log["data"].as_str().map_or(0, str::len) / 1024).sum()
}

impl View<'_> {
    pub(super) fn logs(&self, query: &Query) -> Result {
        query.check()?;
        let bound = |named: Option<Named>| {
            let named = query.block_hash.map(Named::Hash).or(named).unwrap_or(Named::Latest);
            let beyond = "block range extends beyond current head block";
            let why = if query.block_hash.is_some() { "unknown block" } else { beyond };
            self.number(named)?.ok_or_else(|| Error::params(why))
        };
        let (from, to) = (bound(query.from_block)?, bound(query.to_block)?);
        if from > to {
            return Err(Error::params("invalid block range params"));
        }
        let (mut found, mut size, start) = (vec![], 0, Instant::now());
        for number in from..=to {
            if size > MAX_LOGS || start.elapsed() > MAX_SEARCH {
                let last = number.max(from + 1) - 1;
                let advice =
                    format!("the query is too large: ask for blocks {from:#x} to {last:#x}");
                return Err(Error::new(Error::LIMIT, advice));
            }
            let before = found.len();
            self.search(query, &self.header(Named::Number(number))?, &mut found)?;
            size += weight(&found[before..]);
        }
        Ok(found.into())
    }

    pub(super) fn search(
        &self,
        query: &Query,
        of: &BlockHeader,
        found: &mut Vec<Value>,
    ) -> Result<()> {
        if query.may_match(of) {
            let mined = self.mined(Named::Number(of.number))?;
            query.search(&*mined.ok_or(Error::refused("a block is missing"))?, false, found);
        }
        Ok(())
    }
}
