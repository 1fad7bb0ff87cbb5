//! The mailboxes of idle chains, kept for good.
//!
//! A chain's next block begins with its tip's mailbox, and the bundle that has it expires. So each
//! validator writes it into the folder `mailboxes`, under its root. The state has that root, so a copy
//! from a peer or from the last epoch proves itself, and each chain takes one file at most.

use super::{Api, problems};
use axum::{extract::State, response::Response};
use futures::{StreamExt, stream};
use lattice_client::{Client, blocking, past::is_absent};
use lattice_files as files;
use lattice_http::{
    Code, Problem,
    server::{Binary, Caller, Path, Query, send},
};
use lattice_mail::{Mailbox, Opened};
use lattice_protocol::{BlockId, Digest, decode, encode};
use lattice_relay::State as RelayState;
use parking_lot::Mutex;
use serde::Deserialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::PathBuf,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep};
use utoipa::IntoParams;

pub(crate) const FOLDER: &str = "mailboxes";
const PAUSE: Duration = Duration::from_millis(500);
/// A tip is idle after this share of the retention. Files are checked, and lost ones sought, as often.
const IDLE_SHARE: u64 = 48;
/// Neither a start nor an arrival tells a tip's age. By this time busy chains have a newer one.
const AFTER_A_START: Duration = Duration::from_secs(8);
const AT_ONCE: usize = 4;

/// A final tip with a mailbox.
#[derive(Clone, Copy)]
struct Tip {
    id: BlockId,
    /// It became final in an earlier epoch.
    is_inherited: bool,
}

/// By the roots of their mailboxes.
fn tips(state: &RelayState) -> BTreeMap<Digest, Tip> {
    let tip = |chain: &lattice_relay::Chain| {
        let arrived = state.arrived_tips().and_then(|all| all.get(&chain.name));
        let tip = Tip { id: chain.finalized.id, is_inherited: arrived == Some(&chain.finalized) };
        chain.mailbox.zip(Some(tip))
    };
    state.chains().filter_map(tip).collect()
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// Its bundle has most of its life ahead.
    Young,
    Missing,
    Kept,
    /// Its bundle has expired, and a quorum lack it too.
    Nowhere,
    /// A quorum lack it, and the last epoch is past its time and silent. That may yet return with it.
    Forsaken,
}

struct Entry {
    standing: Standing,
    due: Instant,
    /// It has been missing since this run began.
    is_owed: bool,
}

impl Entry {
    /// Validators wait for different times, so that most copy from a peer and few rebuild the bundle.
    fn new(standing: Standing, wait: Duration) -> Self {
        let due = Instant::now() + wait.mul_f64(rand::random_range(1.0..2.0));
        Self { standing, due, is_owed: standing == Standing::Missing }
    }
}

pub struct IdleMailboxes {
    /// A simulated validator has none.
    folder: Option<PathBuf>,
    /// `None` until this run has seen a current state.
    entries: Mutex<Option<BTreeMap<Digest, Entry>>>,
    /// Beyond this relay time the entries are stale, as after a pause, and a tip may have any age.
    fresh_until_ms: AtomicU64,
}

impl IdleMailboxes {
    pub fn new(data: Option<&std::path::Path>) -> Self {
        let folder = data.map(|data| data.join(FOLDER));
        Self { folder, entries: Mutex::default(), fresh_until_ms: u64::MAX.into() }
    }

    /// How many this disk should have, and may lack.
    pub fn missing(&self, state: &RelayState) -> u64 {
        self.count(state, &[Standing::Missing])
    }

    /// Whether the last epoch has none that this disk lacks.
    pub fn are_inherited(&self, state: &RelayState) -> bool {
        self.count(state, &[Standing::Missing, Standing::Forsaken]) == 0
    }

    fn count(&self, state: &RelayState, these: &[Standing]) -> u64 {
        let entries = self.entries.lock();
        let is_stale = state.time_ms() > self.fresh_until_ms.load(Relaxed);
        let counts = |(root, tip): &(Digest, Tip)| match entries.as_ref().map(|all| all.get(root)) {
            Some(Some(entry)) if entry.standing == Standing::Young => is_stale,
            Some(Some(entry)) => these.contains(&entry.standing),
            Some(None) => tip.is_inherited || is_stale,
            None => self.folder.is_some(),
        };
        tips(state).into_iter().filter(counts).count() as u64
    }

    /// Whether this validator expects to get it.
    fn seeks(&self, state: &RelayState, root: Digest) -> bool {
        let is_a_tips = !state.is_settled() || state.chains().any(|it| it.mailbox == Some(root));
        self.folder.is_some() && is_a_tips && !self.is_given_up(root)
    }

    pub fn is_given_up(&self, root: Digest) -> bool {
        let standing = self.entries.lock().as_ref().and_then(|all| Some(all.get(&root)?.standing));
        matches!(standing, Some(Standing::Nowhere | Standing::Forsaken))
    }

    pub async fn kept(&self, root: Digest) -> Option<Mailbox> {
        decode(&self.read(root, false).await.ok()??).ok()
    }

    /// Whether it has all that it lacked at its start. It then stays so.
    pub fn are_restored(&self) -> bool {
        let entries = self.entries.lock();
        entries.as_ref().map_or(self.folder.is_none(), |all| all.values().all(|it| !it.is_owed))
    }

    /// A damaged file counts as none.
    async fn read(&self, root: Digest, is_a_check: bool) -> io::Result<Option<Vec<u8>>> {
        let Some(folder) = &self.folder else { return Ok(None) };
        let path = folder.join(root.to_string());
        let is_sound = move |it: &Vec<u8>| decode(it).is_ok_and(|it: Mailbox| it.root() == root);
        let read = move || if is_a_check { files::read_uncached(&path) } else { fs::read(&path) };
        blocking(move || match read() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            bytes => Ok(Some(bytes?).filter(is_sound)),
        })
        .await
    }

    /// Gives the roots that are due, and whether some file may no longer be needed.
    fn follow(
        &self,
        tips: &BTreeMap<Digest, Tip>,
        time_ms: u64,
        idle: Duration,
    ) -> (Vec<Digest>, bool) {
        let mut entries = self.entries.lock();
        let is_first = entries.is_none();
        let mut has_spent = is_first;
        let entries = entries.get_or_insert_default();
        for (_, old) in entries.extract_if(.., |root, _| !tips.contains_key(root)) {
            has_spent |= old.standing != Standing::Young;
        }
        for (root, tip) in tips {
            let (standing, wait) = match is_first || tip.is_inherited {
                true => (Standing::Missing, idle.min(AFTER_A_START)),
                false => (Standing::Young, idle),
            };
            entries.entry(*root).or_insert_with(|| Entry::new(standing, wait));
        }
        let until_ms = time_ms.saturating_add(idle.max(AFTER_A_START).as_millis() as u64);
        if time_ms > self.fresh_until_ms.swap(until_ms, Relaxed) {
            for entry in entries.values_mut().filter(|it| it.standing == Standing::Young) {
                let missing = Entry::new(Standing::Missing, idle.min(AFTER_A_START));
                *entry = Entry { is_owed: false, ..missing };
            }
        }
        let due = entries.iter().filter(|(_, it)| it.due <= Instant::now());
        (due.map(|(root, _)| *root).collect(), has_spent)
    }

    /// Has those sought at once whose files are gone.
    async fn miss_removed(&self, folder: PathBuf) {
        let there: BTreeSet<_> =
            blocking(move || files_in(folder).filter_map(|it| root_of(&it)).collect()).await;
        for (root, entry) in self.entries.lock().iter_mut().flatten() {
            if entry.standing == Standing::Kept && !there.contains(root) {
                (entry.standing, entry.due) = (Standing::Missing, Instant::now());
            }
        }
    }

    fn note(&self, root: Digest, standing: Standing, wait: Duration) {
        let (mut entries, mut entry) = (self.entries.lock(), Entry::new(standing, wait));
        let entries = entries.get_or_insert_default();
        entry.is_owed &= entries.get(&root).is_some_and(|old| old.is_owed);
        entries.insert(root, entry);
    }
}

fn files_in(folder: PathBuf) -> impl Iterator<Item = fs::DirEntry> {
    fs::read_dir(folder).into_iter().flatten().flatten()
}

fn root_of(file: &fs::DirEntry) -> Option<Digest> {
    file.file_name().to_str()?.parse().ok()
}

struct Keeper {
    folder: PathBuf,
    peers: Client,
    old: Option<Client>,
    idle: Duration,
}

/// `None` if they deny having it.
fn if_there<T>(answer: Result<T, impl Into<Problem>>) -> Result<Option<T>, Problem> {
    match answer.map_err(Into::into) {
        Err(no) if is_absent(no.code) => Ok(None),
        answer => answer.map(Some),
    }
}

impl Keeper {
    fn new(api: &Api) -> Option<Self> {
        let (folder, own) = (api.idle_mailboxes.folder.clone()?, api.validator.validator_set());
        let theirs = own.opening().and_then(|it| it.awaited.as_ref()).map(|it| it.retention_ms);
        let retention_ms = own.params().retention_ms.min(theirs.unwrap_or(u64::MAX));
        let idle = Duration::from_millis(retention_ms / IDLE_SHARE);
        let old = api.predecessor.client.as_ref().map(Client::apart);
        Some(Self { folder, peers: Client::of_past(own.clone()), old, idle })
    }

    async fn tend(&self, api: &Api, root: Digest, tip: Tip) {
        match self.keep(api, root, tip).await {
            Ok(standing) => api.idle_mailboxes.note(root, standing, self.idle),
            Err(error) => {
                tracing::warn!(block = %tip.id, %error, "an idle chain's mailbox is not kept yet");
                api.idle_mailboxes.note(root, Standing::Missing, self.idle.min(AFTER_A_START));
            }
        }
    }

    async fn keep(&self, api: &Api, root: Digest, tip: Tip) -> Result<Standing, Problem> {
        if let Ok(Some(_)) = api.idle_mailboxes.read(root, true).await {
            return Ok(Standing::Kept);
        }
        let mailbox = match self.find(api, root, tip).await {
            Ok(Some(mailbox)) => mailbox,
            origin => match if_there(self.peers.copy_of_mailbox(root).await)? {
                Some(mailbox) => mailbox,
                None if origin.is_err() && tip.is_inherited && api.predecessor.has_retired() => {
                    return Ok(Standing::Forsaken);
                }
                None => return origin.map(|_| Standing::Nowhere),
            },
        };
        let path = self.folder.join(root.to_string());
        let written = blocking(move || crate::data::write(&path, &encode(&mailbox)));
        written.await.map(|()| Standing::Kept).map_err(|error| Code::Unavailable.because(error))
    }

    /// From one of a few peers, or from where it began. Nothing, only if it is denied there.
    async fn find(&self, api: &Api, root: Digest, tip: Tip) -> Result<Option<Mailbox>, Problem> {
        if let Ok(mailbox) = self.peers.hasty().copy_of_mailbox(root).await {
            return Ok(Some(mailbox));
        }
        match self.old.as_ref().filter(|_| tip.is_inherited) {
            // It stays until a quorum here has its copies, so it is asked also when it is overdue.
            Some(old) => Self::of_last_epoch(old, root, tip).await,
            None if tip.is_inherited => {
                let absent = Code::NoRecord.because("it is from a revived epoch");
                let bundle = if_there(api.predecessor.bundle(tip.id, absent).await);
                match (Self::in_bundle(root, bundle).await?, api.predecessor.forebear()) {
                    (None, Some(forebear)) => if_there(forebear.idle_mailbox(root).await),
                    (mailbox, _) => Ok(mailbox),
                }
            }
            None => {
                let bundle = api
                    .validator
                    .bundle(tip.id, Caller::current().0)
                    .await
                    .map_err(problems::missing);
                Self::in_bundle(root, if_there(bundle)).await
            }
        }
    }

    async fn of_last_epoch(
        old: &Client,
        root: Digest,
        tip: Tip,
    ) -> Result<Option<Mailbox>, Problem> {
        let kept = if_there(old.idle_mailbox(root).await);
        if let Ok(Some(_)) = kept {
            return kept;
        }
        Self::in_bundle(root, if_there(old.bundle(tip.id).await))
            .await?
            .map_or(kept, |it| Ok(Some(it)))
    }

    async fn in_bundle(
        root: Digest,
        bundle: Result<Option<bytes::Bytes>, Problem>,
    ) -> Result<Option<Mailbox>, Problem> {
        let bundle = bundle?;
        Ok(blocking(move || {
            Some(Opened::new(&bundle?).ok()?.mailbox).filter(|it| it.root() == root)
        })
        .await)
    }

    /// One that stays is removed after the next start.
    async fn remove_all_but(&self, tips: BTreeMap<Digest, Tip>) {
        let folder = self.folder.clone();
        blocking(move || {
            for file in files_in(folder) {
                let is_unfinished = file.path().extension() == Some(files::UNFINISHED.as_ref());
                if root_of(&file).map_or(is_unfinished, |root| !tips.contains_key(&root)) {
                    _ = crate::data::remove(&file.path());
                }
            }
        })
        .await;
    }
}

pub async fn run(api: Weak<Api>) {
    let Some(keeper) = api.upgrade().and_then(|api| Keeper::new(&api)) else { return };
    while let Some(api) = api.upgrade() {
        if let Ok(state) = api.state() {
            let tips = tips(&state);
            if !tips.is_empty() {
                api.idle_mailboxes.miss_removed(keeper.folder.clone()).await;
            }
            let (due, has_spent) = api.idle_mailboxes.follow(&tips, state.time_ms(), keeper.idle);
            if !due.is_empty() {
                let (peers, moves) =
                    (keeper.peers.clone(), state.locations().values().cloned().collect());
                blocking(move || peers.note_locations(moves)).await;
            }
            let tend = |root| keeper.tend(&api, root, tips[&root]);
            stream::iter(due).for_each_concurrent(AT_ONCE, tend).await;
            if has_spent {
                keeper.remove_all_but(tips).await;
            }
        }
        drop(api);
        sleep(PAUSE).await;
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Purpose {
    /// For a validator that seeks its own copy. A 410 then says only that this one has none yet.
    #[serde(default)]
    pub copy: bool,
}

/// The mailbox of an idle chain's newest final block, by the root in that block's header.
#[utoipa::path(get, path = "/v1/mailboxes/{root}", params(("root" = Digest, Path), Purpose),
    responses((status = 200, description = "The mailbox, as the next block's envelope has it",
        body = Binary, content_type = "application/octet-stream")))]
pub async fn idle_mailbox(
    State(api): State<Arc<Api>>,
    Path(root): Path<Digest>,
    Query(Purpose { copy }): Query<Purpose>,
) -> Result<Response, Problem> {
    let read = api.limits.waits.take(1)?.hold(api.idle_mailboxes.read(root, false)).await?;
    let kept =
        read.map_err(|_| Code::Unavailable.because("this validator cannot read its disk"))?;
    if kept.is_none() && !copy && api.idle_mailboxes.seeks(&*api.state()?, root) {
        return Err(Code::Unavailable.because("this validator has not copied that mailbox yet"));
    }
    let bytes = kept.ok_or_else(|| Code::NoRecord.because("this validator has no such mailbox"))?;
    send(&api.limits, bytes.into())
}
