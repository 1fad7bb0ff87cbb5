//! Founds a data directory, and resumes from one.

use super::log::{FORMAT, Log, MARKS, Marks, ORIGIN, Origin};
use super::{Chain, First, Line, Tips};
use crate::{block, pool::Pool, wait};
use anyhow::{Context, Result, ensure};
use ethrex_common::H256;
use ethrex_common::types::{BlockHeader, Genesis};
use ethrex_storage::{EngineType, Store, StoreConfig};
use lattice_protocol::BlockId;
use std::{path::Path, sync::Arc};

const CACHE_BYTES: usize = 2 << 30;

fn open_store(folder: &Path) -> Result<Store> {
    let config = StoreConfig { rocksdb_block_cache_size: CACHE_BYTES, ..StoreConfig::default() };
    let store = Store::new_with_config(folder, EngineType::RocksDB, config);
    store.with_context(|| format!("cannot open {}", folder.display()))
}

/// Gives the chain's first head. It keeps what the directory has, so it can be repeated.
pub fn found(data: &Path, genesis: Genesis) -> Result<H256> {
    lattice_files::make_folder(data)?;
    let log = Log::open(&data.join("blocks"))?;
    let first = First::new(genesis);
    let origin = Origin { format: FORMAT, hash: first.block.hash(), config: first.config };
    if let Some(Origin { hash, .. }) = log.get(ORIGIN)? {
        ensure!(hash == origin.hash, "{} holds another chain", data.display());
    } else {
        let tip = origin.hash;
        log.set(MARKS, &Marks { final_number: 0, final_id: BlockId::ZERO, shown: 0, tip })?;
        log.set(ORIGIN, &origin)?;
        log.sync()?;
    }
    let (unfinished, state) = (data.join("state.part"), data.join("state"));
    if !state.exists() {
        if unfinished.exists() {
            std::fs::remove_dir_all(&unfinished)?;
        }
        let mut store = open_store(&unfinished)?;
        first.write(&mut store)?;
        wait(store.shutdown())?;
        drop(store);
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
        ensure!(origin.format == FORMAT, "{} is of a later release", data.display());
        let marks: Marks = log.get(MARKS)?.with_context(unfounded)?;
        let mut store = open_store(&data.join("state"))?;
        wait(store.set_chain_config(&origin.config))?;
        wait(store.load_initial_state())?;

        let (base, missing) = since_stored_state(&store, &log, marks.tip).with_context(|| {
            format!("remove {}, and run `lattice-evm init` again", data.join("state").display())
        })?;
        wait(store.forkchoice_update(vec![], base.number, base.hash(), None, None))?;
        let base = Arc::new(base);
        let (finalized, floor) = (base.number, base.number);
        let chain = Self {
            store,
            log,
            pool: Pool::new(base.clone()).into(),
            tips: tokio::sync::watch::Sender::new(Tips { latest: base.clone(), finalized, floor }),
            line: Line::new(base, marks.final_id).into(),
            changed: Default::default(),
            steady: Default::default(),
            recent: Default::default(),
        };
        for hash in missing.into_iter().rev() {
            let block = chain.log.block(hash)?.context("a block has left the log")?;
            let (number, parent) = (block.header.number, chain.line.lock().head());
            let sealed = block::rerun(&chain.store, &parent, &block);
            chain.adopt(sealed.with_context(|| format!("block {number} fails"))?)?;
            let line = &mut *chain.line.lock();
            if number <= marks.final_number {
                chain.advance(line, 1, marks.final_id)?;
                chain.tips.send_modify(|tips| tips.finalized = number);
            } else if number <= marks.shown {
                chain.show(line, line.pending.len())?;
            }
        }
        Ok(chain)
    }
}

/// The newest ancestor of `tip` whose state is on disk, and the hashes after it, newest first.
fn since_stored_state(store: &Store, log: &Log, mut tip: H256) -> Result<(BlockHeader, Vec<H256>)> {
    let mut missing = vec![];
    loop {
        let header = match store.get_block_header_by_hash(tip)? {
            Some(header) => header,
            None => log.block(tip)?.context("the state fits none of the blocks")?.header,
        };
        if store.has_state_root(header.state_root)? {
            return Ok((header, missing));
        }
        missing.push(std::mem::replace(&mut tip, header.parent_hash));
    }
}
