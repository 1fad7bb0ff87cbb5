//! Chooses a block's transactions, by their tips, within the budget.

use super::{Producer, next_base_fee, now_s};
use crate::block::{Draft, Misfit, Sealed, cost::Cost};
use crate::pool::Pooled;
use anyhow::{Result, ensure};
use ethrex_common::constants::DEFAULT_OMMERS_HASH;
use ethrex_common::{H256, types::BlockHeader};
use std::collections::{BinaryHeap, VecDeque};
use std::{cmp::Reverse, sync::Arc};

/// Those that a block was tried with in vain.
#[derive(Default)]
struct Failures {
    invalid: Vec<Arc<Pooled>>,
    costly: Vec<H256>,
}

impl Producer {
    /// None if the block has failed here already, and its transactions are under inquiry.
    pub fn fill(&self, parent: &BlockHeader, budget: Cost) -> Result<Option<Sealed>> {
        let header = self.header_after(parent);
        let mut draft = Draft::new(&self.chain.store, parent, &header)?;
        let queues = self.admitted(header.base_fee_per_gas);
        let failures = choose(&mut draft, queues, header.base_fee_per_gas, budget)?;
        self.evict(parent, failures)?;
        let hashes = draft.transactions.iter().map(|tx| tx.hash(&ethrex_crypto::NativeCrypto));
        let hashes: Vec<_> = hashes.collect();
        match draft.seal(vec![]) {
            Ok(sealed) => Ok(Some(sealed)),
            Err(error) if hashes.is_empty() => Err(error),
            Err(error) => {
                tracing::warn!(number = header.number, "cannot seal a block: {error:#}");
                self.inquiry.lock().refused(header.number, hashes);
                Ok(None)
            }
        }
    }

    /// Each sender's transactions that the next block may have.
    fn admitted(&self, base_fee: Option<u64>) -> Vec<VecDeque<Arc<Pooled>>> {
        let finalized = self.chain.tips().finalized;
        let (mut inquiry, mut pool) = (self.inquiry.lock(), self.chain.pool.lock());
        for hash in inquiry.convict(finalized, |hash| pool.get(hash).is_some()) {
            tracing::warn!(?hash, "dropping a transaction that the relay refuses");
            pool.evict(hash, true);
        }
        let (admitted, mut queues) = (inquiry.next(), pool.ready(base_fee));
        drop((inquiry, pool));
        for queue in &mut queues {
            queue.truncate(queue.iter().take_while(|it| admitted.has(&it.hash)).count());
        }
        queues
    }

    /// Only if they have failed on what is still the head.
    fn evict(&self, parent: &BlockHeader, Failures { invalid, costly }: Failures) -> Result<()> {
        let mut pool = self.chain.pool.lock();
        ensure!(pool.head.hash() == parent.hash(), "the head has changed");
        for hash in costly {
            tracing::info!(?hash, "dropping a transaction: {}", Misfit::TooCostly);
            pool.evict(hash, true);
        }
        if !invalid.is_empty() {
            for hash in pool.drop_invalid(&invalid) {
                tracing::info!(?hash, "dropping a transaction that is no longer valid");
            }
        }
        Ok(())
    }

    fn header_after(&self, parent: &BlockHeader) -> BlockHeader {
        BlockHeader {
            parent_hash: parent.hash(),
            number: parent.number + 1,
            timestamp: now_s().max(parent.timestamp),
            coinbase: self.fee_recipient,
            gas_limit: parent.gas_limit,
            base_fee_per_gas: next_base_fee(parent),
            extra_data: parent.extra_data.clone(),
            ommers_hash: *DEFAULT_OMMERS_HASH,
            blob_gas_used: Some(0),
            excess_blob_gas: Some(0),
            parent_beacon_block_root: Some(H256::zero()),
            withdrawals_root: Some(H256::zero()),
            requests_hash: Some(H256::zero()),
            ..BlockHeader::default()
        }
    }
}

/// Those that were rolled back go first, in the order that they had. Then the best tips do.
///
/// One that is too costly takes time that nobody pays for, and its tip is no bid. So after the first,
/// those that might be go by their arrival, which no later one can overtake. The second is the last.
fn choose(
    draft: &mut Draft,
    mut queues: Vec<VecDeque<Arc<Pooled>>>,
    base_fee: Option<u64>,
    budget: Cost,
) -> Result<Failures> {
    let (share, mut failures) = (budget.share(), Failures::default());
    let is_risky = |pooled: &Pooled| !Cost::worst(&pooled.tx).within(share);
    let rank = |queue: &VecDeque<Arc<Pooled>>, at: usize, is_wary: bool| {
        let first = queue.front()?;
        let tip = first.tip(base_fee).filter(|_| !(is_wary && is_risky(first)));
        Some((Reverse(first.place()), tip, Reverse(first.order), at))
    };
    let mut best: BinaryHeap<_> =
        queues.iter().zip(0..).filter_map(|(queue, at)| rank(queue, at, false)).collect();
    while let Some((.., at)) = best.pop() {
        let Some(pooled) = queues[at].pop_front() else { continue };
        let fits = draft.cost.plus(Cost::worst(&pooled.tx).capped(share)).within(budget);
        let is_barred = failures.costly.len() > 1 && is_risky(&pooled);
        if is_barred || !fits || !draft.has_gas_for(&pooled.tx) {
            continue;
        }
        match draft.apply(&pooled.tx, share) {
            Ok(()) => best.extend(rank(&queues[at], at, !failures.costly.is_empty())),
            Err(Misfit::Invalid(why)) => {
                tracing::debug!(hash = ?pooled.hash, "a transaction fails: {why}");
                failures.invalid.push(pooled);
            }
            Err(Misfit::TooCostly) => {
                failures.costly.push(pooled.hash);
                best =
                    best.into_iter().filter_map(|(.., at)| rank(&queues[at], at, true)).collect();
            }
            Err(Misfit::Fault(fault)) => return Err(fault),
        }
    }
    Ok(failures)
}
