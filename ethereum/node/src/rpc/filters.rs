//! Filters and subscriptions. Each only remembers how far it has read, so a slow client costs nothing.

use super::logs::{MAX_LOGS, MAX_SEARCH, Query, weight};
use super::params::{Named, Params};
use super::{Error, Result, View, blocks};
use ethrex_common::{H256, U256};
use parking_lot::Mutex;
use serde_json::{Value, json};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

const MAX_FILTERS: usize = 2000;
/// As in geth.
const UNUSED: Duration = Duration::from_secs(300);

pub enum Topic {
    Logs(Query),
    Hashes,
    Heads,
    Transactions,
}

pub struct Filter {
    topic: Topic,
    /// The newest block that it has told of.
    seen: H256,
    arrived: u64,
}

/// Each with the time of its last use.
#[derive(Default)]
pub struct Filters(Mutex<HashMap<U256, (Instant, Shared)>>);

type Shared = Arc<Mutex<Filter>>;

/// Nobody else can guess it.
pub fn new_id() -> U256 {
    rand::random::<u128>().into()
}

impl View<'_> {
    fn end_for(&self, topic: &Topic) -> Named {
        match topic {
            Topic::Logs(query) if query.wants_only_final() => Named::Finalized,
            _ => Named::Latest,
        }
    }

    pub(super) fn filter(&self, topic: Topic) -> Result<Filter> {
        if let Topic::Logs(query) = &topic {
            query.check()?;
        }
        let seen = self.header(self.end_for(&topic))?.hash();
        Ok(Filter { topic, seen, arrived: self.chain.pool.lock().arrived() })
    }

    /// What is new to it. Logs of blocks that were rolled back come again, as `removed`.
    pub(super) fn changes(&self, filter: &mut Filter) -> Result<Vec<Value>> {
        if let Topic::Transactions = filter.topic {
            let pool = self.chain.pool.lock();
            let new = pool.arrivals_since(std::mem::replace(&mut filter.arrived, pool.arrived()));
            drop(pool);
            return Ok(new.into_iter().map(|hash| json!(hash)).collect());
        }
        let (mut found, mut seen, start) = (vec![], filter.seen, Instant::now());
        let mut next = loop {
            if let Some(number) = self.number(Named::Hash(seen))? {
                break number + 1;
            }
            let dropped = self.chain.dropped(seen).ok_or(Error::refused("filter not found"))?;
            if let Topic::Logs(query) = &filter.topic
                && query.covers(dropped.block.header.number)
            {
                query.search(&dropped, true, &mut found);
            }
            seen = dropped.block.header.parent_hash;
        };
        let (end, mut size) = (self.header(self.end_for(&filter.topic))?.number, 0);
        // The rest is left for the next call.
        while next <= end && size <= MAX_LOGS && start.elapsed() < MAX_SEARCH {
            let (header, before) = (self.header(Named::Number(next))?, found.len());
            match &filter.topic {
                Topic::Logs(query) if query.covers(next) => {
                    self.search(query, &header, &mut found)?
                }
                Topic::Hashes => found.push(json!(header.hash())),
                Topic::Heads => found.push(blocks::head(&header)),
                _ => {}
            }
            (seen, next, size) = (header.hash(), next + 1, size + weight(&found[before..]));
        }
        filter.seen = seen;
        Ok(found)
    }

    pub(super) fn install(&self, topic: Topic) -> Result {
        let (filter, id) = (self.filter(topic)?, new_id());
        let mut all = self.node.filters.0.lock();
        all.retain(|_, (used, _)| used.elapsed() < UNUSED);
        if all.len() >= MAX_FILTERS {
            return Err(Error::new(Error::LIMIT, "too many filters"));
        }
        all.insert(id, (Instant::now(), Arc::new(filter.into())));
        Ok(json!(id))
    }

    fn installed(&self, params: &Params) -> Result<Shared> {
        let mut all = self.node.filters.0.lock();
        let (used, filter) =
            all.get_mut(&params.get(0)?).ok_or(Error::refused("filter not found"))?;
        *used = Instant::now();
        Ok(filter.clone())
    }

    pub(super) fn filter_changes(&self, params: &Params) -> Result {
        let filter = self.installed(params)?;
        let mut filter = filter.lock();
        // Another request may have taken it beyond what this one sees.
        Ok(self.node.view().changes(&mut filter)?.into())
    }

    pub(super) fn filter_logs(&self, params: &Params) -> Result {
        match &self.installed(params)?.lock().topic {
            Topic::Logs(query) => self.logs(query),
            _ => Err(Error::refused("filter not found")),
        }
    }

    pub(super) fn uninstall(&self, params: &Params) -> Result {
        Ok(self.node.filters.0.lock().remove(&params.get(0)?).is_some().into())
    }
}
