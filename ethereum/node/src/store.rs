//! All that follows from the blocks: the state, the receipts and the indexes.
//!
//! The disk has only final blocks, and one state, whose nodes are filed by their place. What later
//! blocks have made is in memory, by its hash. So a rollback needs no work here, and since all that
//! is read is checked against its hash, a read is right or finds nothing.

use crate::chain::Mined;
use anyhow::{Context, Result};
use bytes::Bytes;
use ethrex_common::types::{BlockHeader, ChainConfig, Receipt};
use ethrex_common::{H256, utils::keccak};
use ethrex_rlp::{decode::RLPDecode, encode::RLPEncode};
use lattice_evm_rules::trie::Place;
use parking_lot::{Mutex, RwLock};
use rocksdb::{BlockBasedOptions, Cache, DB, Options, WriteBatch};
use rustc_hash::FxHashMap;
use std::{collections::BTreeMap, path::Path, sync::Arc};

const CACHE_BYTES: usize = 1 << 30;
const WRITES_IN_A_BATCH: usize = 100_000;

#[derive(Clone, Copy)]
pub enum Key {
    /// With the key of the account whose storage it is in.
    Node(Option<H256>, Place),
    Code(H256),
    Header(u64),
    Receipts(u64),
    NumberOf(H256),
    BlockOf(H256),
    /// The number of the newest block on disk.
    Base,
}

impl Key {
    pub fn bytes(self) -> Vec<u8> {
        let with = |tag: u8, rest: &[u8]| [&[tag], rest].concat();
        match self {
            Self::Node(None, place) => [b'a'].into_iter().chain(place.nibbles()).collect(),
            Self::Node(Some(owner), place) => {
                [b's'].into_iter().chain(owner.0).chain(place.nibbles()).collect()
            }
            Self::Code(hash) => with(b'c', &hash.0),
            Self::Header(number) => with(b'h', &number.to_be_bytes()),
            Self::Receipts(number) => with(b'r', &number.to_be_bytes()),
            Self::NumberOf(block) => with(b'n', &block.0),
            Self::BlockOf(tx) => with(b't', &tx.0),
            Self::Base => vec![b'b'],
        }
    }
}

/// A key, and what it now has, with its hash.
pub type Write = (Vec<u8>, Option<(H256, Bytes)>);

/// What one block writes, in order.
pub type Layer = Vec<Write>;

#[derive(Clone)]
pub struct Store {
    pub config: ChainConfig,
    shared: Arc<Shared>,
}

struct Shared {
    disk: DB,
    /// With the highest number of a block that has made it.
    fresh: RwLock<FxHashMap<H256, (Bytes, u64)>>,
    /// By the block's number and hash. Some are of blocks that were rolled back.
    layers: Mutex<BTreeMap<(u64, H256), Layer>>,
}

/// What both databases have in common.
pub fn options() -> Options {
    let mut options = Options::default();
    options.set_keep_log_file_num(4);
    options.set_max_open_files(crate::files::for_each_database());
    // Blocks and receipts are large enough to go into files of their own.
    options.set_enable_blob_files(true);
    options.set_min_blob_size(4096);
    options
}

/// The names of a database's files that hold anything. Nothing may be founded where there are any.
pub fn data_files(folder: &Path) -> Result<Vec<String>> {
    let list = || -> std::io::Result<_> {
        let mut names = vec![];
        for entry in folder.read_dir()? {
            let (entry, kinds) = (entry?, [".sst", ".blob", ".log"]);
            let name = entry.file_name().to_string_lossy().into_owned();
            let is_data =
                kinds.iter().any(|it| name.ends_with(it)) && entry.path().metadata()?.len() > 0;
            names.extend(is_data.then_some(name));
        }
        Ok(names)
    };
    if folder.try_exists()? { list() } else { Ok(vec![]) }
        .with_context(|| format!("cannot read {}", folder.display()))
}

/// No write-ahead log is synced, so a power cut can take the end of one and leave the next. RocksDB
/// would not notice that gap. Without the later ones the state is only older.
fn drop_later_logs(folder: &Path) -> Result<()> {
    let mut logs = vec![];
    for entry in folder.read_dir()? {
        let path = entry?.path();
        let stem = path.file_name().and_then(|it| it.to_str()?.strip_suffix(".log"));
        logs.extend(
            stem.and_then(|it| it.parse::<u64>().ok()).map(|number| (number, path.clone())),
        );
    }
    logs.sort();
    logs.iter().skip(1).try_for_each(|(_, path)| std::fs::remove_file(path))?;
    Ok(lattice_files::sync(folder)?)
}

impl Store {
    pub fn open(folder: &Path, config: ChainConfig, is_new: bool) -> Result<Self> {
        let mut tables = BlockBasedOptions::default();
        tables.set_block_cache(&Cache::new_lru_cache(CACHE_BYTES));
        tables.set_bloom_filter(10.0, false);
        let mut options = options();
        options.create_if_missing(is_new);
        options.set_block_based_table_factory(&tables);
        options.set_max_background_jobs(4);
        // Hashes do not shrink. Receipts do.
        options.set_compression_type(rocksdb::DBCompressionType::None);
        options.set_blob_compression_type(rocksdb::DBCompressionType::Lz4);
        // Most reads are of nodes that have not changed lately.
        options.set_memtable_whole_key_filtering(true);
        options.set_memtable_prefix_bloom_ratio(0.02);
        drop_later_logs(folder)?;
        let disk = DB::open(&options, folder);
        let disk = disk.with_context(|| format!("cannot open {}", folder.display()))?;
        let (fresh, layers) = Default::default();
        Ok(Self { config, shared: Arc::new(Shared { disk, fresh, layers }) })
    }

    /// A trie node, code or a header. None if its place has something else by now.
    pub fn preimage(&self, hash: H256, key: Key) -> Result<Option<Bytes>> {
        if let Some((fresh, _)) = self.shared.fresh.read().get(&hash) {
            return Ok(Some(fresh.clone()));
        }
        let found = self.shared.disk.get_pinned(key.bytes())?;
        Ok(found.filter(|it| keccak(it) == hash).map(|it| Bytes::copy_from_slice(&it)))
    }

    fn get<T: RLPDecode>(&self, key: Key) -> Result<Option<T>> {
        Ok(self.shared.disk.get_pinned(key.bytes())?.map(|rlp| T::decode(&rlp)).transpose()?)
    }

    pub fn is_founded(&self) -> Result<bool> {
        Ok(self.get::<u64>(Key::Base)?.is_some())
    }

    /// The block whose state is on disk. The next four find only it and its ancestors.
    pub fn base(&self) -> Result<BlockHeader> {
        self.header(self.get(Key::Base)?.context("it has no block")?)
    }

    pub fn header(&self, number: u64) -> Result<BlockHeader> {
        self.get(Key::Header(number))?.context("a header is missing")
    }

    pub fn receipts(&self, number: u64) -> Result<Vec<Receipt>> {
        self.get(Key::Receipts(number))?.context("a block's receipts are missing")
    }

    pub fn number_of(&self, block: H256) -> Result<Option<u64>> {
        self.get(Key::NumberOf(block))
    }

    pub fn block_of(&self, tx: H256) -> Result<Option<u64>> {
        self.get(Key::BlockOf(tx))
    }

    /// Makes a block's state readable.
    pub fn hold(&self, header: &BlockHeader, mut layer: Layer) {
        let (number, hash) = (header.number, header.hash());
        layer.push((Key::Header(number).bytes(), Some((hash, header.encode_to_vec().into()))));
        let mut fresh = self.shared.fresh.write();
        for (hash, item) in layer.iter().filter_map(|write| write.1.as_ref()) {
            let newest = &mut fresh.entry(*hash).or_insert_with(|| (item.clone(), number)).1;
            *newest = number.max(*newest);
        }
        drop(fresh);
        self.shared.layers.lock().insert((number, hash), layer);
    }

    /// Makes the base's final child the base. A crash leaves either, since one write has it all.
    pub fn write(&self, mined: &Mined) -> Result<()> {
        let (number, hash) = (mined.block.header.number, mined.block.hash());
        let rivals_too = ..(number + 1, H256::zero());
        let done: BTreeMap<_, _> =
            self.shared.layers.lock().extract_if(rivals_too, |_, _| true).collect();
        let mut batch = batch_of(done.get(&(number, hash)).context("a block's state is missing")?);
        for tx in mined.index.keys() {
            batch.put(Key::BlockOf(*tx).bytes(), number.encode_to_vec());
        }
        batch.put(Key::Receipts(number).bytes(), mined.receipts.encode_to_vec());
        batch.put(Key::NumberOf(hash).bytes(), number.encode_to_vec());
        batch.put(Key::Base.bytes(), number.encode_to_vec());
        self.shared.disk.write(batch)?;
        let mut fresh = self.shared.fresh.write();
        for (hash, _) in done.values().flatten().filter_map(|write| write.1.as_ref()) {
            if fresh.get(hash).is_some_and(|(_, newest)| *newest <= number) {
                fresh.remove(hash);
            }
        }
        drop(fresh);
        Ok(())
    }

    /// Writes the genesis, which may be too large for one write.
    pub fn found(&self, genesis: &Mined, state: &[Write]) -> Result<()> {
        for some in state.chunks(WRITES_IN_A_BATCH) {
            self.shared.disk.write_without_wal(batch_of(some))?;
        }
        // The base comes last, since it says that all is there.
        self.shared.disk.flush()?;
        self.hold(&genesis.block.header, vec![]);
        self.write(genesis)?;
        Ok(self.shared.disk.flush()?)
    }
}

/// Sorted writes are cheaper. Those of one key keep their order.
fn batch_of(writes: &[Write]) -> WriteBatch {
    let mut sorted: Vec<_> = writes.iter().collect();
    sorted.sort_by_key(|write| &write.0);
    let mut batch = WriteBatch::default();
    for last in sorted.chunk_by(|a, b| a.0 == b.0).filter_map(<[_]>::last) {
        match last {
            (key, Some((_, item))) => batch.put(key, item),
            (key, None) => batch.delete(key),
        }
    }
    batch
}
