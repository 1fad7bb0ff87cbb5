//! Builds blocks on one thread and posts them on another, so that the two overlap.

mod fill;
mod inquiry;
mod post;

use crate::block::cost::Cost;
use crate::chain::{Chain, MAX_PENDING};
use crate::gateway::{Gateway, Patience};
use anyhow::Result;
use ethrex_common::types::{BlockHeader, ELASTICITY_MULTIPLIER, calculate_base_fee_per_gas};
use ethrex_common::{Address, H256};
use inquiry::Inquiry;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

/// An idle chain gets an empty block this often, so that its time and its confirmations go on.
const IDLE: Duration = Duration::from_secs(2);
const LOOK_AGAIN: Duration = Duration::from_millis(5);
const REFRESH_TERMS: Duration = Duration::from_secs(10);

pub struct Producer {
    chain: Arc<Chain>,
    gateway: Arc<Gateway>,
    fee_recipient: Address,
    /// None until this node has caught up with the relay.
    terms: Mutex<Option<Terms>>,
    /// Take it after the chain's `line`.
    inquiry: Mutex<Inquiry>,
}

#[derive(Clone, Copy)]
struct Terms {
    budget: Cost,
    interval: Duration,
}

pub fn now_s() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs())
}

/// The gas limit never changes here.
pub fn next_base_fee(parent: &BlockHeader) -> Option<u64> {
    let (limit, fee) = (parent.gas_limit, parent.base_fee_per_gas?);
    calculate_base_fee_per_gas(limit, limit, parent.gas_used, fee, ELASTICITY_MULTIPLIER)
}

impl Producer {
    pub fn new(chain: Arc<Chain>, gateway: Arc<Gateway>, fee_recipient: Address) -> Self {
        Self { chain, gateway, fee_recipient, terms: None.into(), inquiry: Default::default() }
    }

    /// The most that one transaction may cost.
    pub fn share(&self) -> Option<Cost> {
        self.terms.lock().map(|terms| terms.budget.share())
    }

    /// The registrar can change the chain's limits at any time.
    pub fn watch_terms(&self) -> Result<()> {
        let mut patience = Patience::default();
        loop {
            match self.gateway.info() {
                Ok(info) => {
                    let mut tips = self.chain.tips.subscribe();
                    crate::wait(tips.wait_for(|tips| tips.finalized >= info.finalized.number))?;
                    let newest = info.schedule.iter().find(|terms| terms.hash == info.rules);
                    let cpu_ms = newest.map_or(info.allowance.reservation.cpu_ms, |it| it.cpu_ms);
                    let budget = Cost::budget(cpu_ms, info.limits.fuel, info.limits.bundle_bytes);
                    let interval = Duration::from_millis(info.interval_ms.into());
                    *self.terms.lock() = Some(Terms { budget, interval });
                    std::thread::sleep(REFRESH_TERMS);
                }
                Err(error) => patience.bear("read the chain's terms", &error),
            }
        }
    }

    pub fn build(&self) -> Result<()> {
        let (mut last, mut last_parent) = (Instant::now(), None);
        loop {
            let Some((parent, terms)) = self.due(last, last_parent) else {
                std::thread::sleep(LOOK_AGAIN);
                continue;
            };
            (last, last_parent) = (Instant::now(), Some(parent.hash()));
            match self.fill(&parent, terms.budget) {
                Ok(Some(sealed)) => {
                    let (number, bytes) = (sealed.block.header.number, sealed.body.len());
                    let (transactions, run) =
                        (sealed.block.body.transactions.len(), last.elapsed());
                    self.chain.append(sealed)?;
                    tracing::debug!(number, transactions, bytes, ?run, all = ?last.elapsed(), "built");
                }
                Ok(None) => std::thread::sleep(LOOK_AGAIN),
                // A rollback may have taken the parent's state away.
                Err(_) if self.chain.line.lock().head().hash() != parent.hash() => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// The next block's parent, if it is time to build on it.
    fn due(&self, last: Instant, last_parent: Option<H256>) -> Option<(Arc<BlockHeader>, Terms)> {
        let terms = (*self.terms.lock())?;
        let (line, waited) = (self.chain.line.lock(), last.elapsed());
        let inquiring = self.inquiry.lock().is_open();
        // An inquiry needs each verdict before it can choose the next block.
        let room = line.unposted() <= usize::from(!inquiring) && line.pending.len() < MAX_PENDING;
        let head = line.head();
        let wanted = || {
            inquiring || waited >= IDLE || self.chain.pool.lock().has_ready(next_base_fee(&head))
        };
        // A block that was refused has not used the chain's interval.
        let is_time = waited >= terms.interval || inquiring && last_parent == Some(head.hash());
        (room && is_time && wanted()).then_some((head, terms))
    }
}
