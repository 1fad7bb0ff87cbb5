//! What cannot be computed again: every block that this node has made or followed, and how far it is.
//!
//! The store syncs nothing, and has the newest states only in memory. All of it can be made
//! again from this log and the genesis.

use crate::store;
use anyhow::{Context, Result, ensure};
use ethrex_common::H256;
use ethrex_common::types::{Block, ChainConfig};
use ethrex_rlp::{decode::RLPDecode, encode::RLPEncode};
use lattice_protocol::{BlockId, Digest};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::path::Path;

/// The layout of the data directory.
pub const FORMAT: u32 = 2;
pub const ORIGIN: &str = "origin";
pub const MARKS: &str = "marks";
pub const EPOCH: &str = "epoch";
const BUFFER_BYTES: usize = 16 << 20;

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

/// A set of the relay's validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub number: u32,
    pub hash: Digest,
}

pub struct Log(rocksdb::DB);

fn options() -> rocksdb::Options {
    let mut options = store::options();
    // A block is written once, and need not be moved again.
    options.set_write_buffer_size(BUFFER_BYTES);
    options
}

impl Log {
    /// Only where there is none. One write has it all.
    pub fn found(folder: &Path, origin: &Origin, first: &Block) -> Result<()> {
        let mut options = options();
        options.create_if_missing(true);
        let marks = Marks { final_number: 0, final_id: BlockId::ZERO, shown: 0, tip: origin.hash };
        let mut batch = rocksdb::WriteBatch::default();
        batch.put(origin.hash, first.encode_to_vec());
        batch.put(MARKS, serde_json::to_vec(&marks)?);
        batch.put(ORIGIN, serde_json::to_vec(origin)?);
        let log = rocksdb::DB::open(&options, folder);
        let log = Self(log.with_context(|| format!("cannot make {}", folder.display()))?);
        log.0.write(batch)?;
        log.sync()
    }

    /// RocksDB deletes each file that its manifest does not name. So a look that writes nothing comes first.
    pub fn open(folder: &Path) -> Result<(Self, Origin)> {
        let look = || Self(rocksdb::DB::open_for_read_only(&options(), folder, false)?).vet(folder);
        let kept = || format!("cannot open {}, which is left as it is", folder.display());
        let origin = look().with_context(kept)?;
        let log = rocksdb::DB::open(&options(), folder);
        Ok((Self(log.with_context(|| format!("cannot open {}", folder.display()))?), origin))
    }

    fn vet(&self, folder: &Path) -> Result<Origin> {
        let origin: Origin = self.get(ORIGIN)?.context("it names no chain")?;
        ensure!(origin.format == FORMAT, "it is of another release");
        let marks: Marks = self.get(MARKS)?.context("it names no newest block")?;
        let named = self.0.live_files()?;
        let is_stray = |file: &String| {
            file.ends_with(".sst") && !named.iter().any(|it| it.name.ends_with(file))
        };
        // A crash leaves such a table, but so does a manifest that was cut short. Then there is a gap
        // just before the blocks of the write-ahead logs, which fill two buffers at most.
        let (mut hash, mut unread) = (marks.tip, 4 * BUFFER_BYTES);
        if store::data_files(folder)?.iter().any(is_stray) {
            while hash != origin.hash && unread > 0 {
                let block = self.block(hash)?.context("its manifest lacks some of its blocks")?;
                (hash, unread) = (block.header.parent_hash, unread.saturating_sub(block.length()));
            }
        }
        Ok(origin)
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
