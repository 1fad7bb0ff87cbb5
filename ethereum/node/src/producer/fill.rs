//! Chooses a block's transactions, by their tips, within the budget.

use super::{Producer, next_base_fee, now_s};
use crate::block::{Draft, Misfit, Sealed, cost::Cost};
use crate::pool::Pooled;
use anyhow::{Result, anyhow};
use ethrex_common::constants::DEFAULT_OMMERS_HASH;
use ethrex_common::{H256, types::BlockHeader};
use std::collections::{BinaryHeap, VecDeque};
use std::{cmp::Reverse, sync::Arc};

impl Producer {
    /// None if the block has failed here already, and its transactions are under inquiry.
    pub(super) fn fill(&self, parent: &BlockHeader, budget: Cost) -> Result<Option<Sealed>> {
        let header = self.header_after(parent);
        let trial = self.inquiry.lock().next_trial();
        let queues = match trial {
            Some(suspects) => vec![self.pooled(&suspects)],
            None => self.chain.pool.lock().ready(header.base_fee_per_gas),
        };
        let draft = self.draft(parent, &header, budget, queues)?;
        let hashes = draft.transactions.iter().map(|tx| tx.hash(&ethrex_crypto::NativeCrypto));
        let hashes: Vec<_> = hashes.collect();
        match draft.seal(vec![]) {
            Ok(sealed) => Ok(Some(sealed)),
            Err(error) if hashes.is_empty() => Err(error),
            Err(error) => {
                tracing::warn!(number = header.number, "cannot seal a block: {error:#}");
                self.inquiry.lock().refused(hashes);
                Ok(None)
            }
        }
    }

    fn pooled(&self, hashes: &[H256]) -> VecDeque<Arc<Pooled>> {
        let pool = self.chain.pool.lock();
        hashes.iter().filter_map(|hash| pool.get(*hash)).collect()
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
            requests_hash: Some(H256::zero()),
            ..BlockHeader::default()
        }
    }

    fn draft(
        &self,
        parent: &BlockHeader,
        header: &BlockHeader,
        budget: Cost,
        mut queues: Vec<VecDeque<Arc<Pooled>>>,
    ) -> Result<Draft> {
        let rank = |queue: &VecDeque<Arc<Pooled>>, at: usize| {
            queue.front().map(|it| (it.tip(header.base_fee_per_gas), Reverse(it.order), at))
        };
        let mut best: BinaryHeap<_> =
            queues.iter().zip(0..).filter_map(|(q, at)| rank(q, at)).collect();
        let mut draft = Draft::new(&self.chain.store, parent, header)?;
        let (share, mut spoilt) = (budget.share(), 0);
        while let Some((_, _, at)) = best.pop() {
            let Some(pooled) = queues[at].pop_front() else { continue };
            let worst = Cost::worst(&pooled.tx);
            // Running the block again takes time that nobody pays for. So after once, it takes only
            // what cannot be too costly.
            let risky = spoilt > 0 && !worst.within(share);
            let fits = draft.cost.plus(worst.capped(share)).within(budget);
            if risky || !fits || !draft.has_gas_for(&pooled.tx) {
                continue;
            }
            let Err(misfit) = draft.apply(&pooled.tx, share) else {
                best.extend(rank(&queues[at], at));
                continue;
            };
            let harmless = matches!(misfit, Misfit::Invalid(_));
            if !self.evict(parent, &pooled, &misfit, !harmless) {
                return Err(anyhow!("the head has changed"));
            }
            if !harmless {
                spoilt += 1;
                draft = self.redo(parent, header, draft)?;
                if spoilt > 1 {
                    break;
                }
            }
        }
        Ok(draft)
    }

    /// Only if the transaction has failed on what is still the head.
    fn evict(&self, parent: &BlockHeader, pooled: &Pooled, why: &Misfit, ban: bool) -> bool {
        let mut pool = self.chain.pool.lock();
        let current = pool.head.hash() == parent.hash();
        if current {
            tracing::info!(hash = ?pooled.hash, "dropping a transaction: {why}");
            pool.evict(pooled.hash, ban);
        }
        current
    }

    fn redo(&self, parent: &BlockHeader, header: &BlockHeader, spoilt: Draft) -> Result<Draft> {
        let mut draft = Draft::new(&self.chain.store, parent, header)?;
        for tx in &spoilt.transactions {
            draft.apply(tx, Cost::UNBOUNDED).map_err(|misfit| anyhow!("{misfit}"))?;
        }
        Ok(draft)
    }
}
