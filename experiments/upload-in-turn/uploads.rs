//! The order in which the copies of a bundle take the producer's link.
//!
//! Three copies side by side all arrive after three times the time of one, and nothing can start
//! before then. In turn, the first backer is sending chunks while the others still receive. But a
//! connection may also be slow because it is cold or its backer is faulty, and then the link is
//! idle. So a copy waits only one round trip for a single copy ahead of it.

use crate::remote::QUICK;
use std::{collections::BTreeSet, time::Duration};
use tokio::{sync::watch, time::timeout};

/// One copy's place in the queue. Dropping it lets the next one go.
pub(crate) struct Turn {
    place: usize,
    unsent: watch::Sender<BTreeSet<usize>>,
    round_trip: Duration,
}

impl Turn {
    /// The places of `count` copies, first to last.
    pub fn queue(count: usize, round_trip: Duration) -> impl Iterator<Item = Self> {
        let unsent = watch::Sender::new((0..count).collect());
        (0..count).map(move |place| Self { place, unsent: unsent.clone(), round_trip })
    }

    pub async fn wait(&self) {
        let mut unsent = self.unsent.subscribe();
        let ahead = |unsent: &BTreeSet<usize>| unsent.range(..self.place).count();
        drop(timeout(QUICK, unsent.wait_for(|unsent| ahead(unsent) <= 1)).await);
        drop(timeout(self.round_trip, unsent.wait_for(|unsent| ahead(unsent) == 0)).await);
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.unsent.send_modify(|unsent| _ = unsent.remove(&self.place));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    fn three(round_trip: Duration) -> [Turn; 3] {
        let mut turns = Turn::queue(3, round_trip);
        [(); 3].map(|()| turns.next().unwrap())
    }

    fn may_go(turn: &Turn) -> bool {
        turn.wait().now_or_never().is_some()
    }

    #[tokio::test]
    async fn copies_go_one_after_another() {
        let [first, second, third] = three(Duration::from_secs(3600));
        assert!(may_go(&first) && !may_go(&second));
        drop(first);
        assert!(may_go(&second) && !may_go(&third));
        drop(second);
        assert!(may_go(&third));
    }

    #[tokio::test]
    async fn one_stalled_copy_holds_the_others_up_for_only_a_round_trip() {
        let [_stalled, second, third] = three(Duration::from_millis(1));
        assert!(timeout(QUICK / 2, second.wait()).await.is_ok());
        assert!(timeout(Duration::from_millis(50), third.wait()).await.is_err());
        drop(second);
        assert!(timeout(QUICK / 2, third.wait()).await.is_ok());
    }
}
