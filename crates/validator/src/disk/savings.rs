//! R3: the period of the latest saving of each held block that is not final.
//!
//! Such a block can be saved again and again. The relay chain does not know of it, and the holders
//! only move a deadline. An old copy of a disk has the earlier deadline, or the note that the chunk
//! has had its life, and nothing on it shows that. But another honest holder has signed too. So
//! inventories give these periods, and repair takes the latest that any list gives.
//!
//! Repair passes a period on unchanged. A remaining life would grow with each restored chunk, and
//! validators would keep a block alive for each other for ever.

use crate::{
    Error,
    disk::{
        ages::slack_ms,
        chunks::{Chunks, read},
    },
};
use futures::future::try_join_all;
use lattice_protocol::{BlockId, Params, encode};
use lattice_store::Key;
use parking_lot::Mutex;
use std::collections::BTreeMap;

/// Anybody can ask for a vote in each period of a chunk's first hour, and each would need a note. So
/// only a few notes are exact, and the later ones vouch for some periods ahead.
const EXACT_NOTES: u32 = 3;
const PERIODS_AHEAD: u64 = 32;

#[derive(Clone, Copy, Default)]
struct Latest {
    period: u64,
    /// How many have been written in this run.
    notes: u32,
}

/// The periods that have been synced or read in this run. A chunk's record has that of its first
/// saving, and a note in the archive that of a later one.
#[derive(Default)]
pub(crate) struct Savings {
    latest: Mutex<BTreeMap<BlockId, Latest>>,
    /// So that no note overwrites a later one.
    noting: tokio::sync::Mutex<()>,
}

impl Savings {
    pub(crate) fn period(&self, block: &BlockId) -> Option<u64> {
        self.latest.lock().get(block).map(|latest| latest.period)
    }

    /// Call it only once the period is on the disk.
    fn remember(&self, block: BlockId, period: u64) -> u64 {
        let mut all = self.latest.lock();
        let latest = all.entry(block).or_default();
        latest.period = latest.period.max(period);
        latest.period
    }
}

/// Turns a block's id into the key of its note, and back. Every other key is a hash.
fn flipped(key: Key) -> Key {
    key.map(|byte| !byte)
}

impl Chunks {
    /// `None` if the block is final, since its ruling then tells its age, or if its chunk is not here.
    pub async fn latest_saving(&self, block: &BlockId) -> Option<u64> {
        if self.is_final(block) || !self.index.contains(block) {
            return None;
        }
        if let Some(period) = self.index.savings.period(block) {
            return Some(period);
        }
        let first = self.read(block).await?.period;
        Some(self.index.savings.remember(*block, first.max(self.noted(block).await)))
    }

    /// The periods for one page of the inventory, each with its block's place there.
    pub async fn latest_savings(&self, page: &[BlockId]) -> Vec<(u16, u64)> {
        let mut periods = Vec::new();
        for (place, block) in (0..).zip(page) {
            periods.extend(self.latest_saving(block).await.map(|period| (place, period)));
        }
        periods
    }

    /// The chunk's record is new. It may have replaced one that was damaged, or that raced with it.
    pub(crate) async fn on_written(&self, block: BlockId, period: u64) -> Result<(), Error> {
        let on_disk = period.max(self.noted(&block).await);
        let latest = self.index.savings.remember(block, on_disk);
        if latest > on_disk {
            self.write_note(block, latest).await?;
        }
        Ok(())
    }

    async fn noted(&self, block: &BlockId) -> u64 {
        read(&self.archive, flipped(block.0)).await.unwrap_or(0)
    }

    /// Syncs a note that a held block may have been saved in `period`, unless that is known.
    pub(crate) async fn note_saving(&self, block: BlockId, period: u64) -> Result<(), Error> {
        if self.latest_saving(&block).await.is_some_and(|latest| latest < period) {
            self.write_note(block, period).await?;
            self.index.savings.remember(block, period);
        }
        Ok(())
    }

    /// The same for a vote that no chain pays for.
    pub(crate) async fn note_free_vote(&self, block: BlockId, period: u64) -> Result<(), Error> {
        if self.latest_saving(&block).await.is_none_or(|latest| latest >= period) {
            return Ok(());
        }
        let notes = self.index.savings.latest.lock().get_mut(&block).map_or(0, |latest| {
            latest.notes += 1;
            latest.notes
        });
        self.note_saving(block, period + if notes > EXACT_NOTES { PERIODS_AHEAD } else { 0 }).await
    }

    async fn write_note(&self, block: BlockId, period: u64) -> Result<(), Error> {
        let turn = self.index.savings.noting.lock().await;
        let note = encode(&period.max(self.noted(&block).await)).into();
        self.archive.put_unsynced(flipped(block.0), note, self.ages.note_until_ms()).await?;
        drop(turn);
        Ok(self.archive.sync().await?)
    }

    /// Keeps a chunk for a saving that a peer has told of, if it is still here.
    pub async fn renew(&self, block: BlockId, period: u64) -> Result<(), Error> {
        if !self.index.outlasts(&block, period) {
            self.extend(&block).await?;
        }
        self.note_saving(block, period).await
    }

    /// Call it before the archive is pruned. A stall keeps chunks, so it must keep their notes too.
    pub async fn tend_savings(&self, params: &Params) -> Result<(), Error> {
        let is_wanted = |block: &BlockId| self.index.contains(block) && !self.is_final(block);
        self.index.savings.latest.lock().retain(|block, _| is_wanted(block));
        let expiring = self.archive.expiring(self.ages.now_ms() + slack_ms(params));
        let blocks = expiring.into_iter().map(|key| BlockId(flipped(key))).filter(is_wanted);
        try_join_all(blocks.map(|block| self.write_note(block, 0))).await.map(drop)
    }
}
