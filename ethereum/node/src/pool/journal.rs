//! Each transaction is written down before it is accepted, so that a restart loses none.
//!
//! The folder has numbered files of RLP strings. Each string is a transaction, the hash of one that was
//! dropped, or a zero and the hash of one that has been in a block. Only the newest file grows. The
//! one before has all that waited when it began.

use super::{Pooled, admit, count};
use crate::chain::Chain;
use anyhow::{Context, Result, ensure};
use ethrex_common::{H256, utils::keccak};
use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::{sync::Arc, time::Duration};

/// A power cut can take what was accepted within this time.
const SYNC_EVERY: Duration = Duration::from_secs(1);
/// The files are replaced once the newest is longer than the one before, by this.
const SLACK_BYTES: u64 = 1 << 20;

pub struct Journal {
    folder: PathBuf,
    number: u64,
    file: Arc<File>,
    first_bytes: u64,
}

/// The pool's hold on the newest file, once the journal is open.
#[derive(Default)]
pub(super) struct Pen {
    file: Option<Arc<File>>,
    /// Nothing could be read behind half a record. So the journal is renewed.
    is_torn: bool,
}

impl Pen {
    pub fn note(&mut self, records: impl IntoIterator<Item: AsRef<[u8]>>) -> Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        ensure!(!self.is_torn, "cannot store the transaction");
        let written = file.as_ref().write_all(&spelt(records));
        self.is_torn = written.is_err();
        written.context("cannot store the transaction")
    }
}

/// The records of those that have been in a block, in their order.
pub(super) fn places<'a>(all: impl Iterator<Item = &'a Arc<Pooled>>) -> Vec<Vec<u8>> {
    let mut placed: Vec<_> = all.filter_map(|it| Some((*it.place.get()?, it.hash))).collect();
    placed.sort_unstable();
    placed.into_iter().map(|(_, hash)| [&[0], &hash[..]].concat()).collect()
}

fn spelt(records: impl IntoIterator<Item: AsRef<[u8]>>) -> Vec<u8> {
    let mut bytes = vec![];
    records.into_iter().for_each(|it| alloy_rlp::Encodable::encode(it.as_ref(), &mut bytes));
    bytes
}

fn numbers(folder: &Path) -> Result<Vec<u64>> {
    let mut all = vec![];
    for entry in folder.read_dir()? {
        all.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
    }
    all.sort_unstable();
    Ok(all)
}

/// Makes the two files after the one with this number, and removes the earlier ones.
fn renew(chain: &Chain, folder: PathBuf, last: u64) -> Result<Journal> {
    let (number, path) = (last + 2, |number: u64| folder.join(number.to_string()));
    let file = Arc::new(File::create_new(path(number))?);
    let mut pool = chain.pool.lock();
    pool.journal = Pen { file: Some(file.clone()), is_torn: false };
    let mut all: Vec<_> = pool.by_hash.values().cloned().collect();
    drop(pool);
    all.sort_unstable_by_key(|it| it.order);
    let waiting =
        spelt(all.iter().map(|it| it.tx.encode_canonical_to_vec()).chain(places(all.iter())));
    lattice_files::replace(&path(last + 1), &waiting, lattice_files::PUBLIC)?;
    for old in numbers(&folder)?.into_iter().filter(|it| *it <= last) {
        fs::remove_file(path(old))?;
    }
    Ok(Journal { folder, number, first_bytes: waiting.len() as u64, file })
}

impl Journal {
    /// Admits again what an earlier run had accepted, and not dropped.
    pub fn open(chain: &Chain, data: &Path) -> Result<Self> {
        let folder = data.join("pool");
        lattice_files::make_folder(&folder)?;
        let (found, mut kept, mut orders) = (numbers(&folder)?, HashMap::new(), 0u64..);
        let mut placed = vec![];
        for number in &found {
            let mut rest = &fs::read(folder.join(number.to_string()))?[..];
            // The last may be cut short.
            while let Ok(record) = alloy_rlp::Header::decode_bytes(&mut rest, false) {
                match record.len() {
                    32 => _ = kept.remove(&H256::from_slice(record)),
                    33 => placed.push(H256::from_slice(&record[1..])),
                    _ => _ = kept.insert(keccak(record), (orders.next(), record.to_vec())),
                }
            }
        }
        let mut kept: Vec<_> = kept.into_values().collect();
        kept.sort_unstable();
        // Most are refused, since they have run.
        kept.iter().for_each(|(_, raw)| _ = admit::take(chain, raw, false));
        for pooled in placed.into_iter().filter_map(|hash| chain.pool.lock().get(hash)) {
            pooled.place.get_or_init(count);
        }
        renew(chain, folder, found.last().copied().unwrap_or_default())
    }

    pub fn keep(mut self, chain: &Chain) -> Result<()> {
        loop {
            std::thread::sleep(SYNC_EVERY);
            self.file.sync_data()?;
            let is_torn = chain.pool.lock().journal.is_torn;
            if is_torn || self.file.metadata()?.len() > self.first_bytes + SLACK_BYTES {
                self = renew(chain, self.folder, self.number)?;
            }
        }
    }
}
