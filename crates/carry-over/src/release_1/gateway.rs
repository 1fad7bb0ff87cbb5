//! The first release's gateway directory (format 2). It is only read.

use anyhow::{Context, ensure};
use borsh::BorshDeserialize;
use bytes::Bytes;
use lattice_protocol::{BlockId, ChainName, Digest, Head, decode};
use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

/// A line break, 64 hex digits and another.
const CHECKSUM_BYTES: usize = 66;

#[derive(BorshDeserialize)]
pub struct Header {
    pub chain: ChainName,
    pub number: u64,
    pub parent: BlockId,
    pub parent_head: Head,
    pub head: Head,
    pub rules: Digest,
    pub bundle_bytes: u32,
    pub chunk_root: Digest,
}

/// A block that the gateway accepted, and has not seen end.
#[derive(BorshDeserialize)]
pub struct Queued {
    pub header: Header,
    _key_and_signature: [u8; 96],
    pub bundle: Bytes,
    pub chain_updates: Option<u64>,
}

pub struct GatewayDirectory {
    pub genesis: Digest,
    pub chain: ChainName,
    pub queue: Vec<Queued>,
    /// The statuses of blocks that ended without a finality proof, as JSON.
    pub dead: Vec<Vec<u8>>,
}

impl GatewayDirectory {
    pub fn read(root: &Path) -> anyhow::Result<Self> {
        let foreign =
            || format!("{} is no gateway's directory of the first release", root.display());
        let lock = File::open(root.join("owner")).with_context(foreign)?;
        ensure!(lock.try_lock().is_ok(), "a gateway is using {}; stop it first", root.display());
        let (genesis, chain) = owner(&std::io::read_to_string(&lock)?).with_context(foreign)?;
        let (mut queue, mut dead) = (Vec::new(), Vec::new());
        for path in blocks_in(&root.join("queue"))? {
            let queued = contents(&path)?.and_then(|bytes| decode(&bytes).ok());
            queue.push(queued.with_context(|| {
                format!(
                    "{} is damaged. To go on without that block, delete it and the later ones beside it",
                    path.display()
                )
            })?);
        }
        for path in blocks_in(&root.join("dead"))? {
            dead.extend(contents(&path)?);
        }
        Ok(Self { genesis, chain, queue, dead })
    }
}

fn owner(text: &str) -> Option<(Digest, ChainName)> {
    let (genesis, chain) = text.strip_prefix("2 ")?.strip_suffix('\n')?.split_once(' ')?;
    Some((genesis.parse().ok()?, chain.parse().ok()?))
}

/// The files named `NUMBER-ID`, in order.
fn blocks_in(folder: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in
        fs::read_dir(folder).with_context(|| format!("cannot read {}", folder.display()))?
    {
        let path = entry?.path();
        let parts = path.file_name().and_then(|name| name.to_str()?.split_at_checked(21));
        if parts.is_some_and(|(_, id)| id.parse::<BlockId>().is_ok()) {
            paths.push(path);
        }
    }
    paths.sort();
    Ok(paths)
}

/// `None` if the file fails its checksum.
fn contents(path: &Path) -> anyhow::Result<Option<Vec<u8>>> {
    let mut bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let sum = bytes.split_off(bytes.len().saturating_sub(CHECKSUM_BYTES));
    Ok((sum.trim_ascii() == blake3::hash(&bytes).to_hex().as_bytes()).then_some(bytes))
}
