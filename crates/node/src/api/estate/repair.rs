//! Getting back from peers the proofs and chunks that this estate should have.
//!
//! No relay chain records them, so each start compares lists. Each peer has a task of its own, and a liar
//! holds up only that.

use super::{
    Estate,
    peers::{PAGE, PEER_TIME, Rebuilt, Silent},
    standing::{Peer, Standing},
};
use crate::estate::{Key, List, Record, Summary, Writer, ruling_key};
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
/// Between the questions to peers that have nothing more, taken together.
const REST: Duration = Duration::from_secs(1);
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

    /// Compares until nothing is left, and again after each loss. A peer may also get records that nobody
    /// else has, as when its old disk is found, so it is asked now and then.
    async fn follow(&self, peer: ValidatorIndex) -> Infallible {
        let rest = REST * self.estate.peers.network.thresholds().size() as u32;
        let (mut pause, mut done) = (PAUSE, None::<(u64, Summary)>);
        loop {
            let losses = self.own.reader.index().losses;
            done.take_if(|it| it.0 != losses);
            let compared = self.compare(peer, done.as_ref().map(|it| &it.1)).await;
            self.note(peer, |it| match compared {
                Ok((owed, _)) => *it = Peer { owed, is_read: true, is_silent: false, losses },
                Err(Silent) => (it.owed, it.is_silent) = (it.owed.max(done.is_none().into()), true),
            });
            if let Ok((0, lists)) = compared {
                (pause, done) = (PAUSE, Some((losses, lists)));
            }
            let is_done = done.is_some() && self.estate.standing.lock().peers[&peer].owed == 0;
            pause = LONGEST_PAUSE.min(pause * 2);
            let until = Instant::now() + if is_done { rest } else { pause };
            while Instant::now() < until && self.own.reader.index().losses == losses {
                sleep(PAUSE).await;
            }
        }
    }

    /// Restores what the peer lists, but for the lists that are `done`. Gives how many records must be
    /// tried again, and the peer's lists that differ from ours.
    async fn compare(
        &self,
        peer: ValidatorIndex,
        done: Option<&Summary>,
    ) -> Result<(u64, Summary), Silent> {
        let ours = |list| self.own.reader.index().summary.get(&list).copied().unwrap_or_default();
        let mut theirs = self.estate.peers.summary(peer).await?;
        theirs.retain(|list, sum| *sum != ours(*list));
        let is_new = |it: &(&List, &_)| done.is_none_or(|done| done.get(it.0) != Some(it.1));
        let mut lists = Vec::from_iter(theirs.iter().filter(is_new).map(|it| (*it.0, *it.1)));
        // The other peers' tasks are then at other lists.
        lists.shuffle(&mut rand::rng());
        // A list that has changed since is mostly that of a peer which is being repaired itself.
        let least = u32::from(done.is_none());
        let more = |it: &(List, (u32, _))| it.1.0.saturating_sub(ours(it.0).0).max(least).into();
        let counts: Vec<u64> = lists.iter().map(more).collect();
        let (mut unread, mut left) = (counts.iter().sum::<u64>(), 0);
        for ((list, sum), count) in lists.into_iter().zip(counts) {
            self.note(peer, |it| (it.owed, it.is_silent) = (unread + left, false));
            if sum != ours(list) {
                left += self.work_off(peer, list, done.is_some()).await?;
            }
            unread -= count;
        }
        let own = self.own.clone();
        blocking(move || own.sync()).await.or(Err(Silent))?;
        theirs.retain(|list, sum| *sum != ours(*list));
        Ok((left, theirs))
    }

    /// In a list that `has_changed`, the peer may have the chunk that was lacking for a rebuild.
    async fn work_off(
        &self,
        peer: ValidatorIndex,
        list: List,
        has_changed: bool,
    ) -> Result<u64, Silent> {
        let at_once = FETCHES.div_ceil(self.estate.peers.network.thresholds().size());
        let (mut after, mut left) = (Key::default(), 0);
        loop {
            sleep_until(self.charge(TRY_MS)).await;
            let mut keys = self.estate.peers.page(peer, (list, after)).await?;
            let next = keys.get(PAGE - 1).copied();
            if has_changed {
                keys.iter().for_each(|key| self.estate.standing.lock().want_again(*key));
            }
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
            && !estate.is_young(&proof)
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
