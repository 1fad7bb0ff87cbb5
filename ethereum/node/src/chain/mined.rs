//! A block with its receipts. ethrex would decode the whole block for each receipt.

use super::Chain;
use crate::wait;
use anyhow::{Result, ensure};
use ethrex_common::H256;
use ethrex_common::types::{Block, Receipt};
use std::sync::Arc;

const RECENT_BLOCKS: usize = 64;

pub struct Mined {
    pub block: Block,
    pub receipts: Vec<Receipt>,
    /// How many logs come before each receipt's.
    pub first_logs: Vec<u64>,
}

impl Chain {
    pub(super) fn remember(&self, block: Block, receipts: Vec<Receipt>) -> Arc<Mined> {
        let before = |count: &mut u64, receipt: &Receipt| {
            Some(std::mem::replace(count, *count + receipt.logs.len() as u64))
        };
        let first_logs = receipts.iter().scan(0, before).collect();
        _ = block.hash();
        let mined = Arc::new(Mined { block, receipts, first_logs });
        let mut recent = self.recent.lock();
        recent.push_front(mined.clone());
        let _oldest = (recent.len() > RECENT_BLOCKS).then(|| recent.pop_back());
        drop(recent);
        mined
    }

    /// Also one that has been rolled back, or is not shown yet.
    pub fn mined(&self, hash: H256) -> Result<Option<Arc<Mined>>> {
        if let Some(known) = self.recent.lock().iter().find(|it| it.block.hash() == hash) {
            return Ok(Some(known.clone()));
        }
        let Some(block) = wait(self.store.get_block_by_hash(hash))? else { return Ok(None) };
        let receipts = wait(self.store.get_receipts_for_block(&hash))?;
        ensure!(receipts.len() == block.body.transactions.len(), "receipts are missing");
        Ok(Some(self.remember(block, receipts)))
    }
}
