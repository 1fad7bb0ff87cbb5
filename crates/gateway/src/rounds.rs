//! Readers who ask the same share one question to the network.

use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Instant};
use tokio::sync::{Mutex as Turn, Semaphore};

/// The last answer, and when its question began. It lives for as long as somebody waits for a turn.
type Slot<V> = Arc<Turn<Option<(Instant, V)>>>;

pub(super) struct Rounds<K, V> {
    slots: Mutex<BTreeMap<K, Slot<V>>>,
    places: Semaphore,
}

impl<K: Ord + Clone, V: Clone> Rounds<K, V> {
    /// So many different questions may be open at once.
    pub fn new(places: usize) -> Self {
        Self { slots: Mutex::default(), places: Semaphore::new(places) }
    }

    /// The answer to a question that began after this call, and so misses nothing that its own would have.
    pub async fn next<F: Future<Output = V>>(&self, key: K, ask: impl FnOnce() -> F) -> V {
        self.since(Some(Instant::now()), key, ask).await
    }

    /// For an answer that cannot go stale.
    pub async fn any<F: Future<Output = V>>(&self, key: K, ask: impl FnOnce() -> F) -> V {
        self.since(None, key, ask).await
    }

    /// Whoever has the turn asks for all, and if it gives up, the next one does.
    async fn since<F: Future<Output = V>>(
        &self,
        since: Option<Instant>,
        key: K,
        ask: impl FnOnce() -> F,
    ) -> V {
        let _tidy = Tidy(self, key.clone());
        let slot = self.slots.lock().entry(key).or_default().clone();
        let mut last = slot.lock().await;
        if let Some((_, answer)) = last.as_ref().filter(|(began, _)| Some(*began) > since) {
            return answer.clone();
        }
        let _place = self.places.acquire().await;
        // Boxed, so that those who only wait need no room for the question.
        last.insert((Instant::now(), Box::pin(ask()).await)).1.clone()
    }
}

struct Tidy<'a, K: Ord, V>(&'a Rounds<K, V>, K);

impl<K: Ord, V> Drop for Tidy<'_, K, V> {
    fn drop(&mut self) {
        let mut slots = self.0.slots.lock();
        if slots.get(&self.1).is_some_and(|slot| Arc::strong_count(slot) == 1) {
            slots.remove(&self.1);
        }
    }
}

#[cfg(test)]
#[tokio::test]
async fn late_readers_share_the_next_question_and_never_the_open_one() {
    let (rounds, asked) = (Rounds::new(1), Mutex::new(0));
    let ask = || async {
        *asked.lock() += 1;
        let round = *asked.lock();
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        round
    };
    let mut reads = Vec::from_iter((0..20).map(|_| Box::pin(rounds.next((), ask))));
    let place = rounds.places.acquire().await;
    for read in &mut reads[..10] {
        assert!(futures::poll!(read).is_pending());
    }
    drop(place);
    assert_eq!(futures::future::join_all(reads).await, [[1; 10], [2; 10]].concat());
    assert!(rounds.slots.lock().is_empty());
}
