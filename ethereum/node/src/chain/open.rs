//! Founds a data directory, and resumes from one.

use super::log::{FORMAT, Log, MARKS, Marks, Origin};
use super::{Chain, First, Line, Tips};
use crate::store::{Store, data_files};
use crate::{block, pool::Pool};
use anyhow::{Context, Result, ensure};
use ethrex_common::H256;
use ethrex_common::types::{BlockHeader, Genesis};
use std::{path::Path, sync::Arc};

/// Gives the chain's first head. It keeps what the directory has, so it can be repeated.
pub fn found(data: &Path, genesis: Genesis) -> Result<H256> {
    let (blocks, state, first) = (data.join("blocks"), data.join("state"), First::new(genesis));
    let origin = Origin { format: FORMAT, hash: first.block.hash(), config: first.config };
    if data_files(&blocks)?.is_empty() {
        let (blocks, state) = (&blocks, &state);
        ensure!(
            data_files(state)?.is_empty(),
            "{} has a state, but {} has no blocks. Put them back, or remove the state too",
            state.display(),
            blocks.display()
        );
        lattice_files::make_folder(blocks)?;
        Log::found(blocks, &origin, &first.block)?;
    }
    let (_locked, stored) = Log::open(&blocks)?;
    ensure!(stored.hash == origin.hash, "{} holds another chain", data.display());
    lattice_files::make_folder(&state)?;
    first.write(&state).with_context(|| advice(data))?;
    lattice_files::make_folder(data)?;
    Ok(origin.hash)
}

fn advice(data: &Path) -> String {
    format!("empty {}, and run `lattice-evm init` again", data.join("state").display())
}

impl Chain {
    /// Runs again the blocks whose state was only in memory.
    pub fn open(data: &Path) -> Result<Self> {
        let (blocks, state) = (data.join("blocks"), data.join("state"));
        for folder in [&blocks, &state] {
            let name = folder.display();
            ensure!(!data_files(folder)?.is_empty(), "{name} has no data: run `lattice-evm init`");
        }
        let (log, origin) = Log::open(&blocks)?;
        let marks: Marks = log.get(MARKS)?.context("the log names no newest block")?;
        let advice = || advice(data);
        let store = Store::open(&state, origin.config, false).with_context(advice)?;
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
            if !chain.replay(hash, marks).with_context(advice)? {
                break;
            }
        }
        Ok(chain)
    }

    /// False for a block that the gateway never took, and that an earlier release has built wrongly.
    fn replay(&self, hash: H256, marks: Marks) -> Result<bool> {
        let block = self.log.block(hash)?.context("a block has left the log")?;
        let (number, parent) = (block.header.number, self.line.lock().head());
        let sealed = block::rerun(&self.store, &parent, &block);
        if sealed.is_err() && number > marks.shown {
            return Ok(false);
        }
        self.adopt(sealed.with_context(|| format!("block {number} fails"))?);
        let line = &mut *self.line.lock();
        if number <= marks.final_number {
            self.advance(line, 1, marks.final_id);
            self.tips.send_modify(|tips| tips.finalized = number);
        } else if number <= marks.shown {
            self.show(line, line.pending.len());
        }
        self.write_old().map(|()| true)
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
