//! Whether a saved certificate is recent.
//!
//! Its chunks' day counts from its tick, and its signatures hold for ever. So a lying backer can
//! show an old one again, or complete one from old votes, when the chunks are gone or about to go.

use crate::{Client, Code, Error, quorum_query::Denials};
use lattice_protocol::{SavedCertificate, VOTE_TICKS};
use std::time::Duration;
use tokio::time::Instant;

/// A certificate may be older than the relay chain allows by this share of the retention time, and
/// the answer is remembered for as long. That is four minutes, so few blocks need a survey. Twice
/// that, and the half hour in which holders sign again, must fit the floor's 40 minutes.
const GRACE_SHARE: u64 = 360;

impl Client {
    /// `Ok` if a third and one, who are synced, have not come far past the certificate's tick,
    /// and have not begun to count its day. It is `stale` if a third and one have.
    pub async fn confirm_recent(&self, saved: &SavedCertificate) -> Result<(), Error> {
        self.confirm_tick(saved.tick).await
    }

    /// The same for any certificate of the tick `saved`.
    pub async fn confirm_tick(&self, saved: u64) -> Result<(), Error> {
        let params = self.validator_set().params();
        let grace_ms = params.retention_ms / GRACE_SHARE;
        let covers = |(tick, asked): (u64, Instant)| {
            tick <= saved && asked.elapsed() < Duration::from_millis(grace_ms)
        };
        if self.0.recent_tick.lock().is_some_and(covers) {
            return Ok(());
        }
        let too_high = saved.saturating_add(VOTE_TICKS + 1 + grace_ms / params.tick_ms());
        let ask = |at| async move {
            match self.status(at).await? {
                status if !status.synced => Err(Code::NotSynced.because("it is not synced").into()),
                status => Ok(status
                    .validator
                    .is_none_or(|own| own.tick < too_high && own.unaged_tick <= saved)),
            }
        };
        let (asked, certain) = (Instant::now(), self.certain());
        let (mut votes, mut errors) = ([0; 2], Denials::new(usize::MAX));
        let judge = |answer: Result<bool, Error>| {
            let is_recent = answer.map_err(|error| errors.add(error)).ok()?;
            votes[usize::from(is_recent)] += 1;
            votes.contains(&certain).then_some(is_recent)
        };
        if !self.survey(certain, ask, judge).await.ok_or_else(|| errors.undecided())? {
            return Err(Code::Stale
                .because("the certificate is old, and so are its chunks")
                .into());
        }
        *self.0.recent_tick.lock() = Some((saved, asked));
        Ok(())
    }
}
