//! Going on in the next epoch, with the queue (R17).
//!
//! A [`Gateway`] serves one epoch. When the chain has arrived in a later one, the queued blocks are
//! signed again into a folder `epoch-N` of the data directory, which appears whole or not at all.
//! Another `Gateway` starts on that, and takes over the requests that are under way.

use super::{
    DiskError, Error, Gateway,
    disk::name_of,
    founding, leftovers,
    recover::earlier::mark_of,
    twin_files::{TWINS, twin_files},
};
use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use lattice_client::{Crossing, blocking};
use lattice_http::{
    Problem,
    server::{Caller, Hint, Reads},
    wire::{BlockStatus, ChainInfo, NodeStatus, Stage},
};
use lattice_protocol::{
    BlockId, ChainName, Digest, Header, Proof, RulesInfo, TimedRules, ValidatorSet,
};
use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::sync::{OwnedMutexGuard, watch};

pub(super) const GENESIS: &str = "genesis.json";

pub(super) type Twins = BTreeMap<BlockId, BlockId>;

/// A gateway's place among the epochs.
pub(super) struct Epoch {
    pub folder: PathBuf,
    /// From the ids that blocks had in earlier epochs to those that they have here.
    pub twins: watch::Sender<Twins>,
    /// From twins that are not queued yet to the ids under which an earlier epoch holds them.
    pub originals: parking_lot::Mutex<BTreeMap<BlockId, BlockId>>,
    /// The oldest epoch that has listed its blocks at the start. None before it was needed.
    pub oldest_listed: AtomicU32,
    /// Whether the chain has arrived in a later epoch, so that this one can answer no post.
    pub is_over: AtomicBool,
    next: watch::Sender<Option<Arc<Gateway>>>,
}

impl Epoch {
    pub fn in_folder(folder: &Path) -> Result<Self, DiskError> {
        let path = folder.join(TWINS);
        let twins = match fs::read(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(BTreeMap::new()),
            json => json.and_then(|json| Ok(serde_json::from_slice(&json)?)),
        };
        let twins = twins.map_err(|error| DiskError::Io(path, error))?;
        Ok(Self {
            folder: folder.into(),
            twins: watch::Sender::new(twins),
            originals: Default::default(),
            oldest_listed: 1.into(),
            is_over: false.into(),
            next: watch::Sender::default(),
        })
    }

    /// The twins once these `later` ones have joined them.
    pub fn twins_after(&self, later: &Twins) -> Twins {
        joined(self.twins.borrow().clone(), later)
    }
}

pub(super) fn joined(mut twins: Twins, later: &Twins) -> Twins {
    twins.values_mut().for_each(|id| *id = *later.get(id).unwrap_or(id));
    twins.extend(later);
    twins
}

/// The folder of the newest epoch that `data` has been used in, and that epoch. It may be before or
/// after the `given` one.
pub(super) fn locate(
    data: &Path,
    given: &Arc<ValidatorSet>,
) -> Result<(PathBuf, Arc<ValidatorSet>), DiskError> {
    let Some((_, folder)) = leftovers::epoch_folders(data)?.into_iter().max() else {
        let owner = fs::read_to_string(data.join("owner")).unwrap_or_default();
        let hash = owner.split(' ').nth(1).and_then(|hash| hash.parse().ok());
        let mut earlier = std::iter::successors(Some(given.clone()), |it| it.predecessor());
        let found = hash.and_then(|hash| earlier.find(|it| it.hash() == hash));
        return Ok((data.into(), found.unwrap_or_else(|| given.clone())));
    };
    let path = folder.join(GENESIS);
    let kept =
        fs::read(&path).and_then(|it| ValidatorSet::from_json(&it).map_err(std::io::Error::other));
    let kept = kept.map_err(|error| DiskError::Io(path, error))?;
    let follows = |one: &ValidatorSet, other: &ValidatorSet| {
        one.ancestry().any(|it| it.hash() == other.hash())
    };
    match (follows(&kept, given), follows(given, &kept)) {
        // The given file may have newer URLs.
        (true, true) => Ok((folder, given.clone())),
        // Its adoption has lapsed.
        _ if given.seats().and(given.predecessor()).is_some_and(|it| follows(&kept, &it)) => {
            Ok((folder, kept))
        }
        (false, false) => Err(DiskError::Foreign(data.into())),
        _ => Ok((folder, kept)),
    }
}

impl Gateway {
    /// Stops for good, and writes the next epoch's folder.
    pub(super) async fn cross(
        &self,
        data: &Path,
        crossing: &mut Crossing,
    ) -> Result<PathBuf, Error> {
        std::mem::forget(self.writing.lock().await);
        let (headers, dead) = self.change(|ledger| ledger.stop());
        let crossing_over = headers.clone();
        self.on_disk(move |disk| disk.archive_all_but(&crossing_over)).await?;
        let (new, chain) = (crossing.client.validator_set().clone(), self.chain.clone());
        let all = leftovers::list(data, &new, &chain).await?;
        let (own, mut drafts) = (self.client.validator_set().epoch(), Vec::new());
        for file in &all {
            let is_at_home = file.is_at_home(&self.epoch.folder, own);
            if !is_at_home && !file.ended_before(own, &dead) {
                drafts.push(file.load().await?);
            } else if is_at_home && !headers.contains(&file.header) {
                // A final block's file stays in the queue until its letters are written.
                self.keep_unproven(&BlockStatus::new(&file.header, Stage::Final)).await;
            }
        }
        let mut damaged = self.ledger.borrow().damaged.clone();
        for header in headers {
            let (number, id) = (header.number, header.id());
            match self.on_disk(move |disk| disk.load(&header)).await {
                Ok(draft) => drafts.push(draft),
                // It has become final meanwhile.
                Err(_) if self.ledger.borrow().queued(id).is_none() => {}
                Err(error) if error.is_a_loss() => _ = damaged.insert(number, id),
                Err(error) => return Err(error.into()),
            }
        }
        drafts.sort_by_key(|draft| draft.header.body.number);
        let mut queue = Vec::new();
        for draft in drafts {
            queue.push(crossing.sign_again(&self.key, draft).await);
        }
        let (epoch, blocks) = (new.epoch(), queue.len());
        let folder = data.join(format!("epoch-{epoch}"));
        let mut files = vec![(GENESIS.into(), new.genesis().without_records().to_json())];
        if self.ledger.borrow().has_recovered() {
            files.push((mark_of(&new), String::new()));
        }
        files.extend(twin_files(&self.epoch.twins_after(&crossing.twins)));
        // An empty file keeps a lost block's place.
        let empty = |(number, id)| (format!("queue/{}", name_of(number, id)), String::new());
        files.extend(damaged.into_iter().map(empty));
        let write = move || {
            // An attempt that was cut short may have written blocks that have ended since.
            _ = fs::remove_dir_all(folder.with_added_extension(lattice_files::UNFINISHED));
            founding::found_with(&folder, new, &chain, (&queue, &dead), &files)?;
            all.iter().for_each(leftovers::Queued::remove);
            Ok::<_, DiskError>(folder)
        };
        let folder = blocking(write).await?;
        tracing::info!(epoch, blocks, "the gateway has followed its chain into a later epoch");
        Ok(folder)
    }

    pub(super) fn give_way_to(&self, next: Arc<Self>) {
        self.change(super::Ledger::stop);
        self.epoch.next.send_replace(Some(next));
    }

    pub(super) fn newest(self: &Arc<Self>) -> Arc<Self> {
        let next = self.epoch.next.borrow().clone();
        next.map_or_else(|| self.clone(), |next| next.newest())
    }

    pub(super) fn twin_of(&self, id: BlockId) -> BlockId {
        self.epoch.twins.borrow().get(&id).copied().unwrap_or(id)
    }

    /// Waits for a post's turn, and gives the gateway that is to take it. All epochs share the turns.
    pub(super) async fn take_turn(self: Arc<Self>) -> (Arc<Self>, OwnedMutexGuard<()>) {
        let (newest, turn) = loop {
            let (turn, newest) = (self.turn.clone().lock_owned().await, self.newest());
            if !newest.epoch.is_over.load(Relaxed) {
                break (newest, turn);
            }
            // The crossing waits for a turn too.
            drop(turn);
            drop(newest.epoch.next.subscribe().wait_for(Option::is_some).await);
        };
        if !Arc::ptr_eq(&self, &newest) {
            newest.catch_up().await;
        }
        (newest, turn)
    }

    /// Runs `read` at the newest gateway, and again if that gives way or an id changes meanwhile.
    pub(super) async fn across<F: Future>(
        self: &Arc<Self>,
        read: impl Fn(Arc<Self>) -> F,
    ) -> F::Output {
        loop {
            let gateway = self.newest();
            let mut next = gateway.epoch.next.subscribe();
            let mut twins = gateway.epoch.twins.subscribe();
            tokio::select! {
                biased;
                Ok(()) = twins.changed() => {}
                answer = read(gateway) => return answer,
                () = async { drop(next.wait_for(Option::is_some).await) } => {}
            }
        }
    }
}

/// `status`, for a caller that has `asked` about it under this id or an earlier one.
pub(super) fn as_asked(status: BlockStatus, asked: BlockId) -> BlockStatus {
    BlockStatus { replaces: Some(asked).filter(|asked| *asked != status.id), ..status }
}

/// The answers of whichever gateway is the newest. An earlier id stands for its twin's.
pub(super) struct Newest(pub Arc<Gateway>);

#[async_trait]
impl Reads for Newest {
    async fn block(
        &self,
        id: BlockId,
        until: Stage,
        wait: Duration,
        hint: Hint,
    ) -> Result<BlockStatus, Problem> {
        let read = |it: Arc<Gateway>| async move {
            let (id, as_final) =
                (it.present_id(id).await, |it| BlockStatus::new(&it, Stage::Final));
            let kept = it.kept_header_of(id).await.map(|header| header.map(as_final));
            let status = it.or_told(kept, it.block(id, until, wait, hint)).await?;
            Ok::<_, Problem>(
                it.final_twin(&status).await?.as_ref().map_or(status, BlockStatus::ruled),
            )
        };
        Ok(as_asked(self.0.across(read).await?, id))
    }

    async fn bundle(&self, id: BlockId, caller: Caller) -> Result<Bytes, Problem> {
        let read = |it: Arc<Gateway>| async move {
            let id = it.present_id(id).await;
            it.or_told(it.kept_bundle(id).await, it.bundle(id, caller)).await
        };
        self.0.across(read).await
    }

    async fn ruling(&self, id: BlockId, wait: Duration) -> Result<Proof, Problem> {
        let read = |it: Arc<Gateway>| async move {
            let id = it.present_id(id).await;
            it.or_told(it.kept_proof(id).await, it.ruling(id, wait)).await
        };
        self.0.across(read).await
    }

    async fn chain(&self, name: &ChainName) -> Result<ChainInfo, Problem> {
        self.0.across(|it| async move { Reads::chain(&*it, name).await }).await
    }

    async fn rules(
        &self,
        name: &ChainName,
        number: Option<u64>,
        hash: Option<Digest>,
    ) -> Result<TimedRules, Problem> {
        self.0.across(|it| async move { Reads::rules(&*it, name, number, hash).await }).await
    }

    async fn final_block(
        &self,
        name: &ChainName,
        number: u64,
        wait: Duration,
    ) -> Result<Proof, Problem> {
        let read = |it: Arc<Gateway>| async move {
            let kept = it.kept_proof_at(name, number).await;
            it.or_told(kept, it.final_block(name, number, wait)).await
        };
        self.0.across(read).await
    }

    async fn arrived_tip(&self, proof: &Proof) -> Option<lattice_protocol::ArrivedTip> {
        self.0.newest().questions.client.arrived_tip(proof).await
    }

    async fn poll_final_block(
        &self,
        name: &ChainName,
        number: u64,
        wait: Duration,
    ) -> Result<Proof, Problem> {
        let read = |it: Arc<Gateway>| async move {
            let kept = it.kept_proof_at(name, number).await;
            it.or_told(kept, it.poll_final_block(name, number, wait)).await
        };
        self.0.across(read).await
    }

    async fn kept_header(&self, name: &ChainName, number: u64) -> Result<Option<Header>, Problem> {
        self.0.newest().kept_header_at(name, number).await
    }

    async fn schedule(&self, name: &ChainName) -> Result<Vec<RulesInfo>, Problem> {
        self.0.newest().known_schedule(name).await
    }

    fn stages(&self, name: &ChainName) -> BoxStream<'static, BlockStatus> {
        Reads::stages(&*self.0, name)
    }

    async fn status(&self) -> NodeStatus {
        self.0.newest().status().await
    }

    fn readiness(&self) -> Result<(), Problem> {
        self.0.newest().readiness()
    }

    fn metrics(&self) -> String {
        self.0.newest().metrics()
    }
}
