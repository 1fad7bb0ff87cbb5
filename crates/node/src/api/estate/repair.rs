//! Getting back from peers the proofs and chunks that this estate should have.
//!
//! No relay chain records them, so each start compares lists. Each peer has a task of its own, and a liar
//! holds up only that.

use super::{
    Estate,
    peers::{PAGE, PEER_TIME, Rebuilt, Silent},
    standing::{Peer, Standing},
};
use crate::estate::{Key, List, Record, Writer, ruling_key};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use lattice_client::blocking;
use lattice_protocol::{Header, ValidatorIndex};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use std::{convert::Infallible, path::Path, sync::Arc, time::Duration};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, sleep_until},
};

const PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// Records that are on their way at once, unless there are more peers.
const FETCHES: usize = 32;
const REBUILDS: usize = 8;
/// What any request takes of repair's time. A proof's check takes about so long.
const TRY_MS: u64 = 2;
/// A link slower than this counts as silent.
const LEAST_BYTES_PER_MS: u64 = 200;
const FETCH_TIME: Duration = Duration::from_secs(15);
/// How much is checked for damage after each pause, and how often all of it is in a bundle's life.
const CHECKED_BYTES: u64 = 2 << 20;
const CHECKS: u64 = 8;

struct Repair<'a> {
    estate: &'a Estate,
    own: Arc<Writer>,
    rebuilds: Semaphore,
    /// When repair's time is free again.
    free_at: Mutex<Instant>,
}

impl Estate {
    /// Opens the estate in `data`, and keeps it whole.
    pub(super) async fn tend(&self, data: &Path) -> Infallible {
        loop {
            let path = data.to_owned();
            let own = match blocking(move || Writer::open(&path)).await {
                Ok(own) => Arc::new(own),
                Err(error) => {
                    tracing::warn!(%error, "cannot open the last epoch's proofs and chunks");
                    sleep(LONGEST_PAUSE).await;
                    continue;
                }
            };
            let thresholds = self.peers.network.thresholds();
            *self.standing.lock() = Standing::new(thresholds, self.me);
            *self.own.lock() = Some(own.clone());
            let (rebuilds, free_at) = (Semaphore::new(REBUILDS), Instant::now().into());
            let repair = Repair { estate: self, own, rebuilds, free_at };
            let peers = thresholds.indices().filter(|it| *it != self.me);
            let following = async {
                join_all(peers.map(|peer| repair.follow(peer))).await;
                std::future::pending().await
            };
            tokio::select! {
                () = following => {}
                () = repair.check() => {}
            }
            tracing::warn!("the file with the last epoch's proofs and chunks has been changed");
            *self.own.lock() = None;
        }
    }
}

impl Repair<'_> {
    /// Looks for damage, until the file is no longer the one that was opened.
    async fn check(&self) {
        let round = Duration::from_millis(self.estate.age.retention_ms / CHECKS);
        let (mut after, mut began) = (Some(Key::default()), Instant::now());
        loop {
            let own = self.own.clone();
            let step = move || own.is_in_place().then(|| own.reader.check(after?, CHECKED_BYTES));
            let Some(next) = blocking(step).await else { return };
            after = next;
            if after.is_none() && began.elapsed() >= round {
                (after, began) = (Some(Key::default()), Instant::now());
            }
            sleep(PAUSE).await;
        }
    }

    fn note(&self, peer: ValidatorIndex, change: impl FnOnce(&mut Peer)) {
        self.estate.standing.lock().peers.get_mut(&peer).map(change);
    }

    /// Compares until nothing is left, and again after each loss.
    async fn follow(&self, peer: ValidatorIndex) -> Infallible {
        let mut pause = PAUSE;
        loop {
            let losses = self.own.reader.index().losses;
            let left = self.compare(peer).await;
            self.note(peer, |it| match left {
                Ok(owed) => *it = Peer { owed, is_read: true, is_silent: false, losses },
                Err(Silent) => (it.owed, it.is_silent) = (it.owed.max(1), true),
            });
            pause = if matches!(left, Ok(0)) { PAUSE } else { LONGEST_PAUSE.min(pause * 2) };
            sleep(pause).await;
            while matches!(left, Ok(0)) && self.own.reader.index().losses == losses {
                sleep(PAUSE).await;
            }
        }
    }

    /// Restores what the peer lists. Gives how many records must be tried again.
    async fn compare(&self, peer: ValidatorIndex) -> Result<u64, Silent> {
        let ours = |list| self.own.reader.index().summary.get(&list).copied().unwrap_or_default();
        let theirs = self.estate.peers.summary(peer).await?;
        let mut lists = Vec::from_iter(theirs.into_iter().filter(|it| it.1 != ours(it.0)));
        // The other peers' tasks are then at other lists.
        lists.shuffle(&mut rand::rng());
        let more = |&(list, (count, _)): &(List, (u32, u128))| count.saturating_sub(ours(list).0);
        let counts = Vec::from_iter(lists.iter().map(|it| u64::from(more(it).max(1))));
        let (mut unread, mut left) = (counts.iter().sum::<u64>(), 0);
        for ((list, sum), count) in lists.into_iter().zip(counts) {
            self.note(peer, |it| (it.owed, it.is_silent) = (unread + left, false));
            if sum != ours(list) {
                left += self.work_off(peer, list).await?;
            }
            unread -= count;
        }
        let own = self.own.clone();
        blocking(move || own.sync()).await.or(Err(Silent))?;
        Ok(left)
    }

    async fn work_off(&self, peer: ValidatorIndex, list: List) -> Result<u64, Silent> {
        let at_once = FETCHES.div_ceil(self.estate.peers.network.thresholds().size());
        let (mut after, mut left) = (Key::default(), 0);
        loop {
            sleep_until(self.charge(TRY_MS)).await;
            let mut keys = self.estate.peers.page(peer, (list, after)).await?;
            let next = keys.get(PAGE - 1).copied();
            keys.shuffle(&mut rand::rng());
            let tries = stream::iter(keys).map(|key| self.restore(peer, key));
            let count = |left, is_done: bool| std::future::ready(Ok(left + u64::from(!is_done)));
            left = tries.buffer_unordered(at_once).try_fold(left, count).await?;
            let Some(next) = next else { return Ok(left) };
            after = next;
        }
    }

    /// Takes so much of repair's time, and gives when that begins.
    fn charge(&self, ms: u64) -> Instant {
        let mut free_at = self.free_at.lock();
        let begins = Instant::now().max(*free_at);
        *free_at = begins + Duration::from_millis(ms);
        begins
    }

    fn is_wanted(&self, key: Key) -> bool {
        let is_here = self.own.reader.index().has(key);
        !is_here
            && !self.estate.standing.lock().is_given_up(key)
            && (!key.is_a_chunks() || self.estate.age.is_within_its_day(None))
    }

    /// False if it must be tried again.
    async fn restore(&self, peer: ValidatorIndex, key: Key) -> Result<bool, Silent> {
        if self.is_wanted(key) {
            sleep_until(self.charge(TRY_MS)).await;
        }
        if !self.is_wanted(key) {
            return Ok(true);
        }
        let record = match self.estate.peers.record(peer, key, FETCH_TIME).await? {
            None => return Ok(true),
            Some(Record::Chunk(header, _)) => {
                let _turn = self.rebuilds.acquire().await;
                if !self.is_wanted(key) {
                    return Ok(true);
                }
                match self.own_chunk(header).await {
                    Ok(record) => record,
                    Err(is_wanted) => {
                        let is_noted = self.estate.standing.lock().note_elsewhere(key, is_wanted);
                        return (is_noted || !is_wanted).then_some(!is_wanted).ok_or(Silent);
                    }
                }
            }
            Some(proof) => proof,
        };
        let own = self.own.clone();
        if let Err(error) = blocking(move || own.restore(key, &record)).await {
            tracing::warn!(%error, "cannot restore a proof or a chunk of the last epoch");
            return Err(Silent);
        }
        self.estate.standing.lock().gained_at = Instant::now();
        Ok(true)
    }

    /// If there is none, it tells whether there may yet be.
    async fn own_chunk(&self, header: Box<Header>) -> Result<Record, bool> {
        let (estate, id) = (self.estate, header.id());
        if let Ok(Some(Record::Ruling(proof))) = estate.here(ruling_key(id)).await
            && !estate.age.is_within_its_day(Some(&proof))
        {
            return Err(false);
        }
        let (code, bytes) = (estate.peers.code(), u64::from(header.bundle_bytes));
        let transfer_ms = code.chunk_len(bytes as usize) as u64 / LEAST_BYTES_PER_MS;
        let rebuilt =
            estate.peers.rebuild(id, PEER_TIME + Duration::from_millis(transfer_ms)).await;
        let Rebuilt::Bundle(bundle) = rebuilt.or(Err(true))? else { return Err(false) };
        self.charge(estate.policy.repair_ms(bytes));
        let index = estate.peers.network.thresholds().chunk_of(&id, estate.me);
        Ok(Record::Chunk(header, blocking(move || code.encode_shared(bundle).chunk(index)).await))
    }
}
