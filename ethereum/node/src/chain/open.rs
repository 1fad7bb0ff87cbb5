//! Founds a data directory, and resumes from one.

use super::log::{FORMAT, Log, MARKS, Marks, ORIGIN, Origin};
use super::{Chain, First, Line, Tips};
use crate::{block, pool::Pool, store::Store};
use anyhow::{Context, Result, ensure};
use ethrex_common::H256;
use ethrex_common::types::{BlockHeader, Genesis};
use lattice_protocol::BlockId;
use std::{path::Path, sync::Arc};

/// Gives the chain's first head. It keeps what the directory has, so it can be repeated.
pub fn found(data: &Path, genesis: Genesis) -> Result<H256> {
    lattice_files::make_folder(data)?;
    let (log, first) = (Log::open(&data.join("blocks"))?, First::new(genesis));
    let origin = Origin { format: FORMAT, hash: first.block.hash(), config: first.config };
    if let Some(Origin { hash, .. }) = log.get(ORIGIN)? {
        ensure!(hash == origin.hash, "{} holds another chain", data.display());
    } else {
        let tip = origin.hash;
        log.add(&first.block)?;
        log.set(MARKS, &Marks { final_number: 0, final_id: BlockId::ZERO, shown: 0, tip })?;
        log.set(ORIGIN, &origin)?;
        log.sync()?;
    }
    let (unfinished, state) = (data.join("state.part"), data.join("state"));
    if !state.exists() {
        if unfinished.exists() {
            std::fs::remove_dir_all(&unfinished)?;
        }
        drop(first.write(&unfinished)?);
        std::fs::rename(&unfinished, &state)?;
        lattice_files::make_folder(data)?;
    }
    Ok(origin.hash)
}

impl Chain {
    /// Runs again the blocks whose state was only in memory.
    pub fn open(data: &Path) -> Result<Self> {
        let unfounded = || format!("{} has no state: run `lattice-evm init`", data.display());
        ensure!(data.join("state").exists() && data.join("blocks").exists(), unfounded());
        let log = Log::open(&data.join("blocks"))?;
        let origin: Origin = log.get(ORIGIN)?.with_context(unfounded)?;
        ensure!(origin.format == FORMAT, "{} is of another release", data.display());
        let marks: Marks = log.get(MARKS)?.with_context(unfounded)?;
        let advice =
            || format!("remove {}, and run `lattice-evm init` again", data.join("state").display());
        let store = Store::open(&data.join("state"), origin.config).with_context(advice)?;
        let base = Arc::new(store.base().with_context(advice)?);
        let missing = since(&base, &log, marks).with_context(advice)?;
        let tips = Tips { latest: base.clone(), finalized: base.number, recent: Arc::default() };
        let chain = Self {
            store,
            log,
            pool: Pool::new(base.clone()).into(),
            tips: tokio::sync::watch::Sender::new(tips),
            line: Line::new(base, marks.final_id).into(),
            changed: Default::default(),
            cached: Default::default(),
            dropped: Default::default(),
        };
        for hash in missing.into_iter().rev() {
            chain.replay(hash, marks).with_context(advice)?;
        }
        Ok(chain)
    }

    fn replay(&self, hash: H256, marks: Marks) -> Result<()> {
        let block = self.log.block(hash)?.context("a block has left the log")?;
        let (number, parent) = (block.header.number, self.line.lock().head());
        let sealed = block::rerun(&self.store, &parent, &block);
        self.adopt(sealed.with_context(|| format!("block {number} fails"))?);
        let line = &mut *self.line.lock();
        if number <= marks.final_number {
            self.advance(line, 1, marks.final_id);
            self.tips.send_modify(|tips| tips.finalized = number);
        } else if number <= marks.shown {
            self.show(line, line.pending.len());
        }
        self.write_old()
    }
}

/// The hashes of the blocks after `base`, newest first.
fn since(base: &BlockHeader, log: &Log, marks: Marks) -> Result<Vec<H256>> {
    ensure!(base.number <= marks.final_number, "the state is newer than the blocks");
    let (mut missing, mut hash) = (vec![], marks.tip);
    while hash != base.hash() {
        missing.push(hash);
        hash = log.block(hash)?.context("the state fits none of the blocks")?.header.parent_hash;
    }
    Ok(missing)
}
