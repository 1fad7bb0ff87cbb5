//! Asking where the validators are now.
//!
//! A genesis has no numbers of moves, so a signed move may be older than the address that it replaces,
//! whether it comes from a file or from a liar. No address is therefore given up: once some validator
//! does not answer, the client asks wherever it has ever known one, and at the neighbouring epochs.

use crate::{
    Client, blocking,
    remote::{carry, parse, read},
};
use futures::{Stream, StreamExt, stream::FuturesUnordered};
use lattice_protocol::{Location, MAX_VALIDATORS, Signed};
use parking_lot::Mutex;
use std::{
    future::ready,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

const ASK_AGAIN: Duration = Duration::from_secs(2);
/// After this, a validator counts as silent.
const PATIENCE: Duration = Duration::from_secs(1);
const ASKED_AT_ONCE: usize = 3;
/// As many join them so often within the patience, for as long as all are silent.
const WAVES: u32 = 4;
const MOST_BYTES: usize = MAX_VALIDATORS << 10;

/// Places to ask at, with the client whose connections lead there.
struct Source {
    client: Client,
    query: &'static str,
    apis: Mutex<std::vec::IntoIter<String>>,
    has_failed: Notify,
    has_answered: AtomicBool,
}

impl Source {
    fn at(apis: Vec<String>, client: Client, query: &'static str) -> Arc<Self> {
        Arc::new(Self {
            client,
            query,
            apis: apis.into_iter().into(),
            has_failed: Notify::new(),
            has_answered: false.into(),
        })
    }

    fn of(client: Client, query: &'static str) -> Arc<Self> {
        let apis = client.some(usize::MAX).into_iter().map(|at| client.api_of(at)).collect();
        Self::at(apis, client, query)
    }
}

impl Client {
    /// A validator does not answer, and may have moved.
    pub(crate) fn look_for_movers(&self) {
        let mut locations = self.0.locations.lock();
        if !locations.are_ignored && locations.asked.is_none_or(|at| at.elapsed() >= ASK_AGAIN) {
            locations.asked = Some(Instant::now());
            tokio::spawn(self.clone().search_movers(watch::Sender::default()));
        }
    }

    /// Returns whether a validator has answered where it was thought to be, and gives up soon.
    /// The first may be a liar that leaves moves out, so later answers are still taken afterwards.
    pub async fn learn_locations(&self) -> bool {
        let all = self.validator_set().thresholds();
        let apis = || Vec::from_iter(all.indices().map(|at| self.api_of(at)));
        let (before, (count, mut answers)) = (apis(), watch::channel(0));
        tokio::spawn(self.clone().search_movers(count));
        let has_answered = answers.wait_for(|count| *count > 0).await.is_ok();
        // Or it has replayed old ones.
        if apis() != before {
            let enough = self.certain().min(ASKED_AT_ONCE);
            _ = timeout(PATIENCE, answers.wait_for(|count| *count >= enough)).await;
        }
        has_answered
    }

    pub(crate) async fn learn_from_heir(&self) {
        if let Some(heir) = self.heir_as_source() {
            _ = timeout(ASK_AGAIN, self.learn_from(heir).next()).await;
        }
    }

    fn heir_as_source(&self) -> Option<Arc<Source>> {
        self.0.heir.clone().map(|heir| Source::of(heir, "earlier=true&"))
    }

    /// `answers` counts those from where the validators were thought to be.
    async fn search_movers(self, answers: watch::Sender<usize>) {
        let own = Source::of(self.clone(), "");
        let count = |()| answers.send_modify(|count| *count += 1);
        let here = timeout(ASK_AGAIN, self.learn_from(own.clone()).map(count).count());
        let elsewhere = async {
            let asked = self.validator_set().thresholds().size().min(ASKED_AT_ONCE);
            let has_failed = timeout(PATIENCE, own.has_failed.notified()).await.is_ok();
            if has_failed || *answers.borrow() < asked {
                let left = Source::at(self.former_apis(), self.clone(), "");
                let forebear = self.forebear().map(|it| Source::of(it, "later=true&"));
                let all = [Some(left), forebear, self.heir_as_source()].into_iter().flatten();
                let all = futures::stream::select_all(all.map(|it| self.learn_from(it)));
                _ = timeout(ASK_AGAIN, all.count()).await;
            }
        };
        _ = tokio::join!(here, elsewhere);
    }

    /// Has an item for each answer that was taken. To be quick wins a liar no other's turn.
    fn learn_from(&self, source: Arc<Source>) -> impl Stream<Item = ()> + Unpin + Send {
        let lane = |(wave, source): (u32, Arc<Source>)| async move {
            if wave > 0 {
                sleep(PATIENCE * wave / WAVES).await;
                (!source.has_answered.load(Relaxed)).then_some(())?;
            }
            loop {
                let api = source.apis.lock().next()?;
                if self.learn_at(&source, &api).await.is_some() {
                    source.has_answered.store(true, Relaxed);
                    return Some(());
                }
                source.has_failed.notify_one();
            }
        };
        let wave = |wave| std::iter::repeat_n((wave, source.clone()), ASKED_AT_ONCE);
        FuturesUnordered::from_iter((0..=WAVES).flat_map(wave).map(lane)).filter_map(ready)
    }

    async fn learn_at(&self, Source { client, query, .. }: &Source, api: &str) -> Option<()> {
        let known = Location::digest_of(self.0.locations.lock().known.values());
        let url = format!("{api}/v1/change/locations?{query}known={known}");
        let request = client.request_at(reqwest::Method::GET, url);
        let answer = carry(&client.0.reads, request).await.ok()?;
        client.is_own_network(&answer).ok()?;
        let all: Vec<Signed<Location>> = parse(&read(answer, MOST_BYTES).await.ok()?).ok()?;
        if !all.is_empty() {
            let client = self.clone();
            blocking(move || client.note_locations(all)).await;
        }
        Some(())
    }
}
