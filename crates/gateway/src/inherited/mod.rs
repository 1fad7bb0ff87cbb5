//! What a gateway of versions 1 to 3 has left, in the folder `inherited`.
//!
//! Its blocks have no lines, and only the chain's tip at its arrival in version 4 gives them. So the gateway
//! posts them to its own core, parents first, as their team would. Other posts wait until it has.
//!
//! | file | holds |
//! |---|---|
//! | `queue/NUMBER-ID` | a block that is yet to be posted. If it is damaged, it keeps that block's place |
//! | `dead/NUMBER-ID` | the status of one that has ended without a finality proof |
//! | `twins/ID-ID` | nothing. The block with the first id has gone on under the second |

mod gaps;
mod posting;

use crate::{
    Gateway,
    folder::{DiskError, Folder, block_named, entries, name_of, unsealed},
};
use bytes::Bytes;
use lattice_http::{
    Problem,
    wire::{BlockStatus, Stage},
};
use lattice_protocol::{BlockId, ChainName, Header, ValidatorSet, decode, encode};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};
use tokio::sync::watch;

/// What an earlier release's data directory holds.
#[derive(Default)]
pub struct Estate {
    pub queue: Vec<(Header, Bytes)>,
    /// Queued blocks of which only the names are left.
    pub damaged: Vec<(u64, BlockId)>,
    pub dead: Vec<BlockStatus>,
    pub twins: BTreeMap<BlockId, BlockId>,
}

/// Makes `data` a data directory of this release, for the epoch of `network`.
pub fn found(
    data: &Path,
    network: &ValidatorSet,
    chain: &ChainName,
    estate: &Estate,
) -> Result<(), DiskError> {
    let folder = Folder::open(data, network, chain)?;
    crate::epochs::keep(&folder, network)?;
    for (header, bundle) in &estate.queue {
        folder
            .write(&path(data, "queue", header.number, header.id()), &encode(&(header, bundle)))?;
    }
    estate.damaged.iter().try_for_each(|it| folder.write(&path(data, "queue", it.0, it.1), &[]))?;
    estate.dead.iter().try_for_each(|status| write_end(&folder, status))?;
    estate.twins.iter().try_for_each(|(old, new)| write_twin(&folder, *old, *new))
}

fn path(data: &Path, kind: &str, number: u64, id: BlockId) -> PathBuf {
    data.join("inherited").join(kind).join(name_of(number, id))
}

fn write_end(folder: &Folder, status: &BlockStatus) -> Result<(), DiskError> {
    let json = serde_json::to_vec(status).expect("it is plain data");
    folder.write(&path(&folder.root, "dead", status.number, status.id), &json)
}

fn write_twin(folder: &Folder, old: BlockId, new: BlockId) -> Result<(), DiskError> {
    folder.write(&folder.root.join(format!("inherited/twins/{old}-{new}")), &[])
}

fn read_block(path: &Path) -> Option<(Header, Bytes)> {
    decode(unsealed(&fs::read(path).ok()?)?).ok()
}

#[derive(Default)]
struct Books {
    /// `None` for a damaged file.
    queue: BTreeMap<(u64, BlockId), Option<Header>>,
    dead: BTreeMap<BlockId, BlockStatus>,
    twins: BTreeMap<BlockId, BlockId>,
}

#[derive(Default)]
pub(crate) struct Inheritance {
    books: Mutex<Books>,
    /// Why no new post is taken, while none is.
    wait: watch::Sender<Option<Wait>>,
}

#[derive(Clone)]
enum Wait {
    Posting,
    /// For a lost block with this number. It has this id, if anything tells.
    Gap(u64, Option<BlockId>),
}

impl Inheritance {
    pub fn read(data: &Path) -> Result<Self, DiskError> {
        let (all, mut books) =
            (|kind| entries(&data.join("inherited").join(kind)), Books::default());
        for path in all("queue")? {
            let header = || read_block(&path).map(|it| it.0);
            books.queue.extend(block_named(&path).map(|block| (block, header())));
        }
        for path in all("dead")? {
            let file = fs::read(&path).unwrap_or_default();
            let status =
                unsealed(&file).and_then(|it| serde_json::from_slice::<BlockStatus>(it).ok());
            books.dead.extend(status.map(|it| (it.id, it)));
        }
        let pair = |path: PathBuf| {
            let (old, new) = path.file_name()?.to_str()?.split_once('-')?;
            old.parse::<BlockId>().ok().zip(new.parse::<BlockId>().ok())
        };
        books.twins.extend(all("twins")?.into_iter().filter_map(pair));
        let wait = watch::Sender::new((!books.queue.is_empty()).then_some(Wait::Posting));
        Ok(Self { books: books.into(), wait })
    }

    /// Of a block that has not been posted, or has ended without that.
    pub fn status(&self, id: BlockId) -> Option<BlockStatus> {
        let books = self.books.lock();
        let queued = books.queue.iter().find(|it| it.0.1 == id).and_then(|it| it.1.as_ref());
        let queued = queued.map(|header| BlockStatus::new(header, Stage::Received));
        queued.or_else(|| books.dead.get(&id).cloned())
    }

    /// Lowest first. A damaged one has no header.
    pub fn queued(&self) -> Vec<((u64, BlockId), Option<Header>)> {
        self.books.lock().queue.clone().into_iter().collect()
    }

    /// For a gateway that is stopped.
    pub fn drop_from(&self, folder: &Folder, first: u64) -> Result<(), DiskError> {
        // From the top, so that a crash leaves no gap.
        for ((number, id), header) in self.queued().into_iter().rev().filter(|it| it.0.0 >= first) {
            let reason = Some("an operator has dropped it".into());
            let end =
                header.map(|it| BlockStatus { reason, ..BlockStatus::new(&it, Stage::Dropped) });
            end.iter().try_for_each(|end| write_end(folder, end))?;
            folder.remove(&path(&folder.root, "queue", number, id))?;
            self.books.lock().queue.remove(&(number, id));
        }
        Ok(())
    }

    pub fn first_queued(&self) -> Option<u64> {
        self.books.lock().queue.keys().next().map(|it| it.0)
    }

    /// An id that this block has had before.
    pub fn original(&self, id: BlockId) -> Option<BlockId> {
        self.originals(id).pop()
    }

    fn originals(&self, id: BlockId) -> Vec<BlockId> {
        self.books.lock().twins.iter().filter(|it| *it.1 == id).map(|it| *it.0).collect()
    }

    pub fn readiness(&self) -> Result<(), Problem> {
        self.wait.borrow().as_ref().map_or(Ok(()), |wait| Err(wait.problem()))
    }
}

impl Gateway {
    /// The id under which a block of an earlier release has gone on. It may have had an earlier one again.
    pub(crate) fn heir_of(&self, id: BlockId) -> BlockId {
        let (mut last, mut seen) = (id, BTreeSet::from([id]));
        let books = self.inheritance.books.lock();
        while let Some(&next) = books.twins.get(&last).filter(|it| seen.insert(**it)) {
            last = next;
        }
        last
    }

    pub(crate) async fn inherited_bundle(&self, id: BlockId) -> Option<Bytes> {
        let path = path(&self.folder.root, "queue", self.inheritance.status(id)?.number, id);
        Some(lattice_client::blocking(move || read_block(&path)).await?.1)
    }
}
