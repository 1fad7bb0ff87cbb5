//! Finding damage before a reader does. Reading a damaged file has it fetched again.
//!
//! A pass over the whole archive can take longer than validators keep a bundle. So each block is also
//! read at fixed ages within that time. That work grows with the chain's rate, and not with the archive.

use super::{Archive, fill::Filler};
use crate::Gateway;
use futures::future::select_all;
use std::{
    convert::Infallible,
    time::{Duration, UNIX_EPOCH},
};
use tokio::time::{Instant, sleep};

const HOUR: Duration = Duration::from_secs(3600);
/// A pass rests so many times as long as it has worked.
const REST: u32 = 9;
/// In twelfths of the time for which validators keep a bundle. The first is for a gateway that is down
/// at the second.
const AGES: [u64; 2] = [6, 11];
/// So many blocks in a row without a proof have expired, and are not just damaged.
const PROBES: usize = 8;

fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

impl Gateway {
    pub(super) async fn keep_checking(&self, archive: &Archive) -> Infallible {
        let at_ages = select_all(AGES.map(|age| Box::pin(self.check_at_age(archive, age))));
        tokio::join!(self.check_all(archive), at_ages).0
    }

    /// Validators have only the newest, so those come first.
    async fn check_all(&self, archive: &Archive) -> Infallible {
        let filler = Filler::new(self, archive);
        loop {
            for range in (&archive.ledger.whole() | &archive.ledger.lone()).into_iter().rev() {
                for number in range.rev() {
                    sleep(self.check(archive, &filler, number).await * REST).await;
                }
            }
            sleep(HOUR).await;
        }
    }

    /// A wrong clock only moves the checks.
    async fn check_at_age(&self, archive: &Archive, twelfths: u64) -> Infallible {
        let twelfth_ms = self.client.validator_set().params().retention_ms / 12;
        let (age_ms, filler) = (twelfths * twelfth_ms, Filler::new(self, archive));
        let mut next =
            self.first_since(archive, now_ms().saturating_sub(age_ms + twelfth_ms)).await;
        loop {
            let number = archive.ledger.whole_from(next, 1).pop();
            let due_ms = match number {
                Some(number) => {
                    self.time_ms(number).await.map_or(0, |it| it.saturating_add(age_ms))
                }
                None => u64::MAX,
            };
            match (number, due_ms.saturating_sub(now_ms())) {
                (Some(number), 0) => {
                    self.check(archive, &filler, number).await;
                    next = number + 1;
                }
                // The filler may bring an older one meanwhile.
                (_, wait_ms) => sleep(Duration::from_millis(wait_ms.min(twelfth_ms / 4))).await,
            }
        }
    }

    /// The least number from which on every kept block became final after `since_ms`.
    async fn first_since(&self, archive: &Archive, since_ms: u64) -> u64 {
        let (mut start, mut end) = (1, archive.ledger.whole().last().map_or(1, |it| it.end));
        while start < end {
            let (middle, mut time_ms) = (start.midpoint(end), None);
            let probes = archive.ledger.whole_from(middle, PROBES);
            for number in probes {
                if time_ms.is_none() {
                    time_ms = self.time_ms(number).await;
                }
            }
            if time_ms > Some(since_ms) { end = middle } else { start = middle + 1 }
        }
        start
    }

    /// When the block became final, if its proof is here.
    async fn time_ms(&self, number: u64) -> Option<u64> {
        let proof = self.in_archive(move |it, network| it.proof(network, number)).await.ok()??;
        Some(proof.finality_certificate.headers.first()?.time_ms)
    }

    /// Gives the time that the reading took.
    async fn check(&self, archive: &Archive, filler: &Filler<'_>, number: u64) -> Duration {
        let began = Instant::now();
        let read = move |it: &Archive, network: &_| match it.by_number(network, number)? {
            Some(kept) => {
                it.note_rules(&kept.header);
                it.bundle(network, kept.header.id())
            }
            None => Ok(None),
        };
        let (is_read, work) = (self.in_archive(read).await.is_ok(), began.elapsed());
        // An error may pass, so the block stays among those that are done.
        archive.ledger.note_check(number, is_read || filler.keep(number, None).await.is_ok());
        work
    }
}
