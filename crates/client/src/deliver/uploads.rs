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
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    /// When each copy starts, if each takes so many milliseconds, and a round trip takes 100.
    async fn starts(takes_ms: [u64; 3]) -> Vec<u128> {
        let began = Instant::now();
        let upload = async |(turn, ms): (Turn, u64)| {
            turn.wait().await;
            let start = began.elapsed().as_millis();
            sleep(Duration::from_millis(ms)).await;
            start
        };
        join_all(Turn::queue(3, Duration::from_millis(100)).zip(takes_ms).map(upload)).await
    }

    #[tokio::test(start_paused = true)]
    async fn quick_copies_go_one_after_another() {
        assert_eq!(starts([80, 80, 80]).await, [0, 80, 160]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_copy_costs_each_of_the_others_a_round_trip() {
        assert_eq!(starts([9000, 80, 80]).await, [0, 100, 280]);
    }

    #[tokio::test(start_paused = true)]
    async fn on_a_thin_link_the_third_copy_waits_for_the_two_that_are_needed() {
        assert_eq!(starts([1600, 1550, 800]).await, [0, 100, 1650]);
    }
}
