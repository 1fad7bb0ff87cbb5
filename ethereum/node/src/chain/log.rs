//! What cannot be computed again: every block that this node has made or followed, and how far it is.
//!
//! The store syncs nothing, and has the newest states only in memory. All of it can be made
//! again from this log and the genesis.

use anyhow::{Context, Result};
use ethrex_common::H256;
use ethrex_common::types::{Block, ChainConfig};
use ethrex_rlp::{decode::RLPDecode, encode::RLPEncode};
use lattice_protocol::BlockId;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::path::Path;

/// The layout of the data directory.
pub const FORMAT: u32 = 2;
pub const ORIGIN: &str = "origin";
pub const MARKS: &str = "marks";

#[derive(Serialize, Deserialize)]
pub struct Origin {
    pub format: u32,
    pub hash: H256,
    pub config: ChainConfig,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Marks {
    pub final_number: u64,
    /// The relay's id of that block, which its child names.
    pub final_id: BlockId,
    /// The number of `latest`.
    pub shown: u64,
    /// The newest block. The others are its ancestors.
    pub tip: H256,
}

pub struct Log(rocksdb::DB);

impl Log {
    pub fn open(folder: &Path) -> Result<Self> {
        let mut options = rocksdb::Options::default();
        options.create_if_missing(true);
        options.set_keep_log_file_num(4);
        // A block is written once, and need not be moved again.
        options.set_enable_blob_files(true);
        options.set_min_blob_size(4096);
        options.set_write_buffer_size(16 << 20);
        let opened = rocksdb::DB::open(&options, folder);
        opened.map(Self).with_context(|| format!("cannot open {}", folder.display()))
    }

    pub fn block(&self, hash: H256) -> Result<Option<Block>> {
        Ok(self.0.get(hash)?.map(|rlp| Block::decode(&rlp)).transpose()?)
    }

    pub fn add(&self, block: &Block) -> Result<()> {
        Ok(self.0.put(block.hash(), block.encode_to_vec())?)
    }

    pub fn get<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        Ok(self.0.get(name)?.map(|json| serde_json::from_slice(&json)).transpose()?)
    }

    pub fn set(&self, name: &str, value: &impl Serialize) -> Result<()> {
        Ok(self.0.put(name, serde_json::to_vec(value)?)?)
    }

    /// A write survives a kill at once, and a power cut after this.
    pub fn sync(&self) -> Result<()> {
        Ok(self.0.flush_wal(true)?)
    }
}
