//! Blocks with their receipts: the recent ones in memory, and the others on disk.

use super::{Chain, Tips};
use anyhow::{Context, Result};
use ethrex_common::H256;
use ethrex_common::types::{Block, Receipt};
use ethrex_crypto::NativeCrypto;
use rustc_hash::FxHashMap;
use std::{collections::VecDeque, sync::Arc};

/// So many blocks stay in memory with their states,
const KEPT_BLOCKS: usize = 128;
/// unless they have more gas than this, since a restart must run them again,
const KEPT_GAS: u64 = 800_000_000;
/// but always so many final ones.
const KEPT_FINAL_BLOCKS: u64 = 8;
/// No block is added while the disk is further behind.
const MAX_UNWRITTEN: usize = 16;
/// Clients tend to ask for many receipts of one old block.
const CACHED_BLOCKS: usize = 16;

pub struct Mined {
    pub block: Block,
    pub receipts: Vec<Receipt>,
    /// How many logs come before each receipt's.
    pub first_logs: Vec<u64>,
    pub index: FxHashMap<H256, usize>,
}

impl Mined {
    pub fn new(block: Block, receipts: Vec<Receipt>) -> Self {
        let before = |count: &mut u64, receipt: &Receipt| {
            Some(std::mem::replace(count, *count + receipt.logs.len() as u64))
        };
        let first_logs = receipts.iter().scan(0, before).collect();
        let hashes = block.body.transactions.iter().map(|tx| tx.hash(&NativeCrypto));
        Self { index: hashes.zip(0..).collect(), block, receipts, first_logs }
    }

    pub fn gas_used(&self, at: usize) -> u64 {
        let before = at.checked_sub(1).map_or(0, |last| self.receipts[last].cumulative_gas_used);
        self.receipts[at].cumulative_gas_used - before
    }
}

/// Adds one, and forgets the oldest beyond the limit.
pub(super) fn remember(all: &mut VecDeque<Arc<Mined>>, new: Arc<Mined>, limit: usize) {
    all.push_front(new);
    all.truncate(limit);
}

impl Tips {
    pub fn in_memory(&self, number: u64) -> Option<&Arc<Mined>> {
        let back = self.latest.number.checked_sub(number)?;
        self.recent.iter().nth_back(back.try_into().ok()?)
    }

    /// How many of the recent blocks should be on disk.
    fn unwritten(&self) -> usize {
        let mut gas: u64 = self.recent.iter().map(|it| it.block.header.gas_used).sum();
        let counted = self.recent.iter().zip((1..=self.recent.len()).rev());
        let due = counted.take_while(|(mined, left)| {
            let (header, too_many) = (&mined.block.header, *left > KEPT_BLOCKS || gas > KEPT_GAS);
            gas -= header.gas_used;
            too_many && header.number + KEPT_FINAL_BLOCKS <= self.finalized
        });
        due.count()
    }
}

impl Chain {
    /// A block that has left the memory.
    pub fn on_disk(&self, number: u64) -> Result<Arc<Mined>> {
        if let Some(known) = self.cached.lock().iter().find(|it| it.block.header.number == number) {
            return Ok(known.clone());
        }
        let block = self.log.block(self.store.header(number)?.hash())?;
        let mined = Mined::new(block.context("a block is missing")?, self.store.receipts(number)?);
        let mined = Arc::new(mined);
        remember(&mut self.cached.lock(), mined.clone(), CACHED_BLOCKS);
        Ok(mined)
    }

    /// A block that was shown, and has lately been rolled back.
    pub fn dropped(&self, hash: H256) -> Option<Arc<Mined>> {
        self.dropped.lock().iter().find(|it| it.block.hash() == hash).cloned()
    }

    /// Moves old blocks to the disk, for good.
    pub fn keep_writing(&self) -> Result<()> {
        let mut tips = self.tips.subscribe();
        loop {
            drop(crate::wait(tips.wait_for(|tips| tips.unwritten() > 0))?);
            self.write_old()?;
        }
    }

    pub(super) fn write_old(&self) -> Result<()> {
        let tips = self.tips();
        for mined in tips.recent.iter().take(tips.unwritten()) {
            self.store.write(mined)?;
            self.tips.send_modify(|tips| _ = Arc::make_mut(&mut tips.recent).pop_front());
        }
        Ok(())
    }

    pub(super) fn await_disk(&self) -> Result<()> {
        let mut tips = self.tips.subscribe();
        Ok(crate::wait(tips.wait_for(|tips| tips.unwritten() <= MAX_UNWRITTEN)).map(drop)?)
    }
}
