//! Queued blocks that lie in another epoch's folder, or were signed for another epoch.
//!
//! A backup that is copied over the data directory leaves such blocks, and each may have got 200.
//! So every start and every crossing gathers them. A file goes only once its block is in the queue in use.

use crate::{
    crossing::Epoch,
    disk::{Disk, DiskError, at, is_a_blocks_name, read_queued},
};
use lattice_client::{Client, Draft, blocking};
use lattice_http::wire::BlockStatus;
use lattice_protocol::{ChainName, Header, SigningKey, ValidatorSet};
use std::{
    fs,
    io::ErrorKind::{NotADirectory, NotFound},
    path::{Path, PathBuf},
    sync::Arc,
};

/// A sound file of a queue.
pub(crate) struct Queued {
    path: PathBuf,
    pub header: Header,
    /// The one that it was signed for.
    epoch: u32,
}

impl Queued {
    fn is_in(&self, folder: &Path) -> bool {
        self.path.starts_with(folder.join("queue"))
    }

    /// Whether the gateway of that folder and epoch finds it by itself.
    pub fn is_at_home(&self, folder: &Path, epoch: u32) -> bool {
        self.is_in(folder) && self.epoch == epoch
    }

    /// Its twin would have no record of that end, and would compete with its replacement.
    pub fn ended_before(&self, epoch: u32, dead: &[BlockStatus]) -> bool {
        let is_own = |it: &BlockStatus| it.header == self.header && it.stage.is_dead();
        self.epoch < epoch && dead.iter().any(is_own)
    }

    pub async fn load(&self) -> Result<Draft, DiskError> {
        let path = self.path.clone();
        blocking(move || read_queued(&path)).await
    }

    /// One that stays is taken up again, which does no harm.
    pub fn remove(&self) {
        _ = fs::remove_file(&self.path);
    }
}

/// What is in `folder`, if that is one.
pub(crate) fn entries(folder: &Path) -> Result<Vec<PathBuf>, DiskError> {
    match fs::read_dir(folder) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(Vec::new()),
        all => all.and_then(|all| all.map(|it| Ok(it?.path())).collect()).map_err(at(folder)),
    }
}

/// The chain's blocks in all queues under `data`, parents first, from `newest` or an epoch before it.
pub(crate) async fn list(
    data: &Path,
    newest: &Arc<ValidatorSet>,
    chain: &ChainName,
) -> Result<Vec<Queued>, DiskError> {
    let (data, newest, chain) = (data.to_owned(), newest.clone(), chain.clone());
    blocking(move || {
        let mut paths = entries(&data.join("queue"))?;
        for (_, folder) in epoch_folders(&data)? {
            paths.extend(entries(&folder.join("queue"))?);
        }
        let mut all = Vec::new();
        for path in paths.into_iter().filter(|path| is_a_blocks_name(path)) {
            let signed = match read_queued(&path) {
                // It has become final meanwhile.
                Err(DiskError::Io(_, error)) if error.kind() == NotFound => continue,
                Err(DiskError::Damaged(_)) => {
                    tracing::error!(path = %path.display(), "a queued block is damaged");
                    continue;
                }
                draft => draft?.header,
            };
            match newest.ancestry().find(|it| signed.body.chain == chain && signed.check(it).is_ok()) {
                Some(it) => all.push(Queued { path, header: signed.body, epoch: it.epoch() }),
                None => tracing::warn!(path = %path.display(), "a block of no known epoch is left alone"),
            }
        }
        all.sort_by_key(|file| file.header.number);
        Ok(all)
    })
    .await
}

pub(crate) fn epoch_folders(data: &Path) -> Result<Vec<(u32, PathBuf)>, DiskError> {
    let numbered = |path: PathBuf| {
        Some((path.file_name()?.to_str()?.strip_prefix("epoch-")?.parse().ok()?, path))
    };
    Ok(entries(data)?.into_iter().filter_map(numbered).collect())
}

/// Moves all leftovers into the queue of `home`. Only those of earlier epochs need the network.
/// If that shows the chain in a later epoch, it gives that, and leaves them to the crossing.
pub(crate) async fn take_up(
    client: &Client,
    chain: &ChainName,
    key: &SigningKey,
    data: &Path,
    home: &Path,
) -> Result<Option<Client>, DiskError> {
    let (network, own) = (client.validator_set().clone(), client.validator_set().epoch());
    let mut left = list(data, &network, chain).await?;
    left.retain(|file| !file.is_at_home(home, own));
    if left.is_empty() {
        return Ok(None);
    }
    tracing::info!(blocks = left.len(), "taking up the blocks of another queue before listening");
    let (folder, name) = (home.to_owned(), chain.clone());
    let (disk, found) = blocking(move || Disk::open(&folder, network, &name)).await?;
    let (epoch, mut crossing) = (Epoch::in_folder(home)?, None);
    if left.iter().any(|file| file.epoch < own) {
        let arrived = crossing.insert(client.clone().wait_arrival(chain).await);
        if arrived.client.validator_set().epoch() > own {
            return Ok(Some(arrived.client.clone()));
        }
        arrived.twins.clone_from(&epoch.twins.borrow());
    }
    let (mut drafts, mut spent) = (Vec::new(), Vec::new());
    for file in left {
        if !file.ended_before(own, &found.dead) {
            let mut draft = file.load().await?;
            if let Some(crossing) = crossing.as_mut().filter(|_| file.epoch < own) {
                draft = crossing.sign_again(key, draft).await;
            }
            drafts.push(draft);
        }
        spent.push(file);
    }
    // A block that keeps its id is written over its old file.
    spent.retain(|file| !file.is_in(home) || drafts.iter().all(|it| it.header.body != file.header));
    blocking(move || {
        crossing.iter().try_for_each(|it| disk.record_twins(&epoch.twins_after(&it.twins)))?;
        drafts.iter().try_for_each(|draft| disk.restore(draft))?;
        disk.is_in_place()?;
        spent.iter().for_each(Queued::remove);
        Ok(None)
    })
    .await
}
