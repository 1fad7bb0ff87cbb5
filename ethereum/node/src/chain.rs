//! The node's blocks. Each is first *built*, then *shown* as `latest` once the gateway has run the
//! rules on it, and then *final*. A block's number is the same on the relay.

mod first;
mod log;
mod mined;
mod open;

pub use first::First;
pub use mined::Mined;
pub use open::found;

use crate::block::{Sealed, state::State};
use crate::{pool::Pool, wait};
use anyhow::Result;
use bytes::Bytes;
use ethrex_common::H256;
use ethrex_common::types::{Block, BlockHeader};
use ethrex_storage::{Store, UpdateBatch};
use lattice_protocol::BlockId;
use log::{Log, MARKS, Marks};
use parking_lot::{Condvar, Mutex, RwLock};
use std::{collections::VecDeque, sync::Arc};

/// The most blocks that may wait for finality. ethrex writes a state for good 128 blocks later.
pub const MAX_PENDING: usize = 64;
/// The states of so many blocks stay readable,
const KEPT_BLOCKS: usize = 120;
/// unless they have more gas than this, since a restart must run them again,
const KEPT_GAS: u64 = 800_000_000;
/// but always those of so many final blocks.
const KEPT_FINAL_BLOCKS: u64 = 8;

pub struct Chain {
    pub store: Store,
    log: Log,
    /// Take it after `line`, if both are needed.
    pub pool: Mutex<Pool>,
    pub line: Mutex<Line>,
    /// Tells of each change of `line`.
    pub changed: Condvar,
    pub tips: tokio::sync::watch::Sender<Tips>,
    /// While a reader holds it, no shown block is rolled back. It must not take `line`.
    pub steady: RwLock<()>,
    recent: Mutex<VecDeque<Arc<Mined>>>,
}

/// What clients may see. The store has all of it already.
#[derive(Clone)]
pub struct Tips {
    pub latest: Arc<BlockHeader>,
    pub finalized: u64,
    /// The oldest block whose state is not being pruned.
    pub floor: u64,
}

/// The newest final block, and its descendants.
pub struct Line {
    pub finalized: Arc<BlockHeader>,
    pub final_id: BlockId,
    pub pending: VecDeque<Pending>,
    /// How many of those are shown.
    shown: usize,
    /// The gas of each block after the floor.
    kept: VecDeque<u64>,
}

pub struct Pending {
    pub header: Arc<BlockHeader>,
    pub mined: Arc<Mined>,
    pub body: Bytes,
    /// Its id on the relay, while the gateway is taken to have it.
    pub id: Option<BlockId>,
    /// How often it has failed after the gateway took it.
    pub failures: u32,
}

impl Line {
    fn new(finalized: Arc<BlockHeader>, final_id: BlockId) -> Self {
        Self { finalized, final_id, pending: VecDeque::new(), shown: 0, kept: VecDeque::new() }
    }

    /// The block after the first `count` pending ones builds on this.
    fn under(&self, count: usize) -> &Arc<BlockHeader> {
        count.checked_sub(1).map_or(&self.finalized, |at| &self.pending[at].header)
    }

    pub fn head(&self) -> Arc<BlockHeader> {
        self.under(self.pending.len()).clone()
    }

    pub fn position(&self, hash: H256) -> Option<usize> {
        self.pending.iter().position(|it| it.header.hash() == hash)
    }

    pub fn unposted(&self) -> usize {
        self.pending.iter().filter(|it| it.id.is_none()).count()
    }

    /// Has every pending block posted again, which is always safe.
    pub fn forget_ids(&mut self) {
        self.pending.iter_mut().for_each(|it| it.id = None);
    }
}

impl Chain {
    pub fn tips(&self) -> Tips {
        self.tips.borrow().clone()
    }

    /// Any block that this node has ever built or followed.
    pub fn logged(&self, hash: H256) -> Result<Option<Block>> {
        self.log.block(hash)
    }

    /// Adds a block on top, unless the head has changed since it was built. It is on disk before
    /// anybody can post it: it could become final while this node is down.
    pub fn append(&self, sealed: Sealed) -> Result<bool> {
        self.log.add(&sealed.block)?;
        self.log.sync()?;
        let adopted = self.adopt(sealed)?;
        self.mark(&self.line.lock())?;
        Ok(adopted)
    }

    fn adopt(&self, Sealed { block, receipts, writes, nonces, body }: Sealed) -> Result<bool> {
        let (hash, header) = (block.hash(), Arc::new(block.header.clone()));
        let Some(floor) = self.raise_floor(header.parent_hash) else { return Ok(false) };
        self.store.store_block_updates(UpdateBatch {
            account_updates: writes.state_updates,
            storage_updates: writes.storage_updates,
            code_updates: writes.code_updates,
            blocks: vec![block.clone()],
            receipts: vec![(hash, receipts.clone())],
            // The floor's state is written for good. It is counted back from the parent.
            commit_depth: Some((header.number - floor) as usize),
            wait_for_flush: false,
        })?;
        let mined = self.remember(block, receipts);
        let mut line = self.line.lock();
        if line.head().hash() != header.parent_hash {
            return Ok(false);
        }
        self.pool.lock().built(header.clone(), &mined.block.body.transactions, &nonces);
        line.kept.push_back(header.gas_used);
        line.pending.push_back(Pending { header, mined, body, id: None, failures: 0 });
        self.changed.notify_all();
        Ok(true)
    }

    /// The floor is always final, so it is an ancestor of the head whatever happens later.
    fn raise_floor(&self, head: H256) -> Option<u64> {
        let mut line = Some(self.line.lock()).filter(|line| line.head().hash() == head)?;
        let Tips { finalized, mut floor, .. } = self.tips();
        while floor + KEPT_FINAL_BLOCKS < finalized
            && (line.kept.len() > KEPT_BLOCKS || line.kept.iter().sum::<u64>() > KEPT_GAS)
        {
            line.kept.pop_front();
            floor += 1;
        }
        self.tips.send_if_modified(|tips| {
            tips.floor = floor;
            false
        });
        Some(floor)
    }

    /// The gateway has taken the pending block at this position.
    pub fn accept(&self, line: &mut Line, position: usize, id: BlockId) -> Result<()> {
        line.pending[position].id = Some(id);
        self.changed.notify_all();
        if position >= line.shown {
            self.log
                .set(MARKS, &Marks { shown: line.under(position + 1).number, ..marks(line) })?;
            self.show(line, position + 1)?;
        }
        Ok(())
    }

    fn show(&self, line: &mut Line, count: usize) -> Result<()> {
        let new = line.pending.range(line.shown.min(count)..count);
        let new = new.map(|it| (it.header.number, it.header.hash())).collect();
        let (latest, finalized) = (line.under(count).clone(), Some(line.finalized.number));
        wait(self.store.forkchoice_update(new, latest.number, latest.hash(), None, finalized))?;
        line.shown = count;
        self.tips.send_modify(|tips| tips.latest = latest);
        Ok(())
    }

    /// Keeps the first `count` pending blocks. The others' transactions wait in the pool again.
    pub fn roll_back(&self, line: &mut Line, count: usize) -> Result<()> {
        if count < line.shown {
            tracing::warn!(to = line.under(count).number, "rolling back blocks that were shown");
            let _alone = self.steady.write();
            self.show(line, count)?;
        }
        let dropped = line.pending.drain(count..).count();
        if dropped > 0 {
            line.kept.truncate(line.kept.len() - dropped);
            let state = State::after(&self.store, &line.head());
            self.pool.lock().rewind(line.head(), |sender| Ok(state.account(sender)?.nonce))?;
            self.changed.notify_all();
        }
        self.mark(line)
    }

    /// A pending block has a finality proof, under this id. False if no such block is pending.
    pub fn finalize(&self, hash: H256, id: BlockId) -> Result<bool> {
        let mut line = self.line.lock();
        let Some(position) = line.position(hash) else { return Ok(false) };
        self.advance(&mut line, position + 1, id)?;
        self.mark(&line)?;
        let number = line.finalized.number;
        drop(line);
        self.log.sync()?;
        self.tips.send_modify(|tips| tips.finalized = number);
        Ok(true)
    }

    fn advance(&self, line: &mut Line, count: usize, id: BlockId) -> Result<()> {
        if line.shown < count {
            self.show(line, count)?;
        }
        if line.pending[count - 1].id != Some(id) {
            line.forget_ids();
        }
        (line.finalized, line.final_id) = (line.under(count).clone(), id);
        line.shown -= count;
        for pending in line.pending.drain(..count) {
            self.pool.lock().finalized(&pending.mined.block.body.transactions);
        }
        self.changed.notify_all();
        Ok(())
    }

    fn mark(&self, line: &Line) -> Result<()> {
        self.log.set(MARKS, &marks(line))
    }
}

fn marks(line: &Line) -> Marks {
    Marks {
        final_number: line.finalized.number,
        final_id: line.final_id,
        shown: line.under(line.shown).number,
        tip: line.head().hash(),
    }
}
