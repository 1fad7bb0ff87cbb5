//! Each transaction is written down before it is accepted, so that a restart loses none.
//!
//! The folder has numbered files of RLP strings. Only the newest is written, and it soon has all
//! that the others still matter for.

use super::{Pooled, admit};
use crate::chain::Chain;
use anyhow::{Context, Result};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::{sync::Arc, time::Duration};

/// A power cut can take what was accepted within this time.
const SYNC_EVERY: Duration = Duration::from_secs(1);
/// A file is replaced once it has doubled, and grown by this.
const SLACK_BYTES: u64 = 1 << 20;

pub struct Journal {
    folder: PathBuf,
    number: u64,
    file: Arc<File>,
    first_bytes: u64,
}

pub(super) fn write(mut file: &File, all: &[Arc<Pooled>]) -> Result<()> {
    let mut bytes = vec![];
    for pooled in all {
        alloy_rlp::Encodable::encode(&pooled.tx.encode_canonical_to_vec()[..], &mut bytes);
    }
    file.write_all(&bytes).context("cannot store the transaction")
}

fn numbers(folder: &Path) -> Result<Vec<u64>> {
    let mut all = vec![];
    for entry in folder.read_dir()? {
        all.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
    }
    all.sort_unstable();
    Ok(all)
}

/// Begins the file with this number, and removes the earlier ones.
fn renew(chain: &Chain, folder: PathBuf, number: u64) -> Result<Journal> {
    let file = File::options().append(true).create_new(true).open(folder.join(number.to_string()));
    let (file, mut pool) = (Arc::new(file?), chain.pool.lock());
    (pool.journal, pool.is_torn) = (Some(file.clone()), false);
    let mut all: Vec<_> = pool.by_hash.values().cloned().collect();
    drop(pool);
    all.sort_unstable_by_key(|it| it.order);
    write(&file, &all)?;
    file.sync_data()?;
    lattice_files::sync(&folder)?;
    for old in numbers(&folder)?.into_iter().filter(|it| *it < number) {
        fs::remove_file(folder.join(old.to_string()))?;
    }
    Ok(Journal { folder, number, first_bytes: file.metadata()?.len(), file })
}

impl Journal {
    /// Admits again what an earlier run had accepted.
    pub fn open(chain: &Chain, data: &Path) -> Result<Self> {
        let folder = data.join("pool");
        lattice_files::make_folder(&folder)?;
        let found = numbers(&folder)?;
        for number in &found {
            let mut rest = &fs::read(folder.join(number.to_string()))?[..];
            // The last may be cut short. Most are refused, since they have run.
            while let Ok(raw) = alloy_rlp::Header::decode_bytes(&mut rest, false) {
                _ = admit(chain, raw);
            }
        }
        renew(chain, folder, found.last().map_or(0, |last| last + 1))
    }

    pub fn keep(mut self, chain: &Chain) -> Result<()> {
        loop {
            std::thread::sleep(SYNC_EVERY);
            self.file.sync_data()?;
            let is_torn = chain.pool.lock().is_torn;
            if is_torn || self.file.metadata()?.len() > 2 * self.first_bytes + SLACK_BYTES {
                self = renew(chain, self.folder, self.number + 1)?;
            }
        }
    }
}
