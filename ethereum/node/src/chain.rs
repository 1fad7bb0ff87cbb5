//! The node's blocks. Each is first *built*, then *shown* as `latest` once the gateway has run the
//! rules on it, and then *final*. A block's number is the same on the relay.

mod first;
mod log;
mod mined;
mod open;

pub use first::First;
pub use log::Epoch;
pub use mined::Mined;
pub use open::found;

use crate::block::{Sealed, cost::Cost, state::State};
use crate::{pool::Pool, store::Store};
use anyhow::Result;
use bytes::Bytes;
use ethrex_common::types::{Block, BlockHeader};
use ethrex_common::{Address, H256};
use lattice_protocol::BlockId;
use log::{EPOCH, Log, MARKS, Marks};
use parking_lot::{Condvar, Mutex};
use std::{collections::VecDeque, sync::Arc};

/// The most blocks that may wait for finality.
pub const MAX_PENDING: usize = 64;

pub struct Chain {
    pub store: Store,
    log: Log,
    /// Take it after `line`, if both are needed.
    pub pool: Mutex<Pool>,
    pub line: Mutex<Line>,
    /// Tells of each change of `line`.
    pub changed: Condvar,
    pub tips: tokio::sync::watch::Sender<Tips>,
    cached: Mutex<VecDeque<Arc<Mined>>>,
    dropped: Mutex<VecDeque<Arc<Mined>>>,
}

/// What clients may see. A copy stays true to its moment, whatever is rolled back later.
#[derive(Clone)]
pub struct Tips {
    pub latest: Arc<BlockHeader>,
    pub finalized: u64,
    /// The blocks up to `latest` that may not be on disk yet.
    pub recent: Arc<VecDeque<Arc<Mined>>>,
}

/// The newest final block, and its descendants.
pub struct Line {
    pub finalized: Arc<BlockHeader>,
    pub final_id: BlockId,
    pub pending: VecDeque<Pending>,
    /// How many of those are shown.
    shown: usize,
}

pub struct Pending {
    pub header: Arc<BlockHeader>,
    pub mined: Arc<Mined>,
    pub body: Bytes,
    pub cost: Cost,
    /// As in [`Sealed`].
    nonces: Vec<(Address, u64)>,
    /// Its id on the relay, while the gateway is taken to have it.
    pub id: Option<BlockId>,
    /// How often it has failed after the gateway took it.
    pub failures: u32,
}

impl Line {
    fn new(finalized: Arc<BlockHeader>, final_id: BlockId) -> Self {
        Self { finalized, final_id, pending: VecDeque::new(), shown: 0 }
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

    /// The newest epoch whose proof this node has verified, if that was not its genesis's.
    pub fn epoch(&self) -> Result<Option<Epoch>> {
        self.log.get(EPOCH)
    }

    /// It is synced with the next final block.
    pub fn set_epoch(&self, epoch: Epoch) -> Result<()> {
        self.log.set(EPOCH, &epoch)
    }

    /// Adds a block on top, unless the head has changed since it was built. It is on disk before
    /// anybody can post it: it could become final while this node is down.
    pub fn append(&self, sealed: Sealed) -> Result<()> {
        self.await_disk()?;
        self.log.add(&sealed.block)?;
        self.log.sync()?;
        self.adopt(sealed);
        self.mark(&self.line.lock())
    }

    fn adopt(&self, Sealed { block, receipts, layer, nonces, cost, body }: Sealed) {
        self.store.hold(&block.header, layer);
        let (header, mined) =
            (Arc::new(block.header.clone()), Arc::new(Mined::new(block, receipts)));
        let mut line = self.line.lock();
        if line.head().hash() == header.parent_hash {
            self.pool.lock().built(header.clone(), &mined.block.body.transactions, &nonces);
            let (id, failures) = (None, 0);
            line.pending.push_back(Pending { header, mined, body, cost, nonces, id, failures });
            self.changed.notify_all();
        }
    }

    /// The gateway has taken the pending block at this position.
    pub fn accept(&self, line: &mut Line, position: usize, id: BlockId) -> Result<()> {
        line.pending[position].id = Some(id);
        self.changed.notify_all();
        if position >= line.shown {
            self.log
                .set(MARKS, &Marks { shown: line.under(position + 1).number, ..marks(line) })?;
            self.show(line, position + 1);
        }
        Ok(())
    }

    /// Shows so many pending blocks, which may be fewer than before.
    fn show(&self, line: &mut Line, count: usize) {
        let (kept, shown) = (line.shown.min(count), std::mem::replace(&mut line.shown, count));
        for hidden in line.pending.range(kept..shown) {
            mined::remember(&mut self.dropped.lock(), hidden.mined.clone(), 2 * MAX_PENDING);
        }
        self.tips.send_modify(|tips| {
            let recent = Arc::make_mut(&mut tips.recent);
            recent.truncate(recent.len() - (shown - kept));
            recent.extend(line.pending.range(kept..count).map(|it| it.mined.clone()));
            tips.latest = line.under(count).clone();
        });
    }

    /// Keeps the first `count` pending blocks. The others' transactions wait in the pool again.
    pub fn roll_back(&self, line: &mut Line, count: usize) -> Result<()> {
        if count < line.shown {
            tracing::warn!(to = line.under(count).number, "rolling back blocks that were shown");
            self.show(line, count);
        }
        if line.pending.drain(count..).count() > 0 {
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
        self.advance(&mut line, position + 1, id);
        self.mark(&line)?;
        let number = line.finalized.number;
        drop(line);
        self.log.sync()?;
        self.tips.send_modify(|tips| tips.finalized = number);
        Ok(true)
    }

    fn advance(&self, line: &mut Line, count: usize, id: BlockId) {
        if line.shown < count {
            self.show(line, count);
        }
        if line.pending[count - 1].id != Some(id) {
            line.forget_ids();
        }
        (line.finalized, line.final_id) = (line.under(count).clone(), id);
        line.shown -= count;
        for pending in line.pending.drain(..count) {
            self.pool.lock().finalized(&pending.nonces);
        }
        self.changed.notify_all();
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
