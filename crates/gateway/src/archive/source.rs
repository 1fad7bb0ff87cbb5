//! Filling a follower's archive from another's, a page at a time. It takes only what verifies.

use super::Archive;
use crate::Gateway;
use futures::{StreamExt, TryStreamExt, stream};
use lattice_client::{Error, blocking};
use lattice_http::{
    Code, Problem,
    history::{HistoryPage, PAGE_BLOCKS},
};
use parking_lot::Mutex;
use rangemap::RangeSet;
use serde::de::DeserializeOwned;
use std::{convert::Infallible, ops::Range, time::Duration};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

const PAGES_AT_ONCE: usize = 4;
/// Of each page. A file system commits their syncs together.
const BLOCKS_AT_ONCE: usize = 8;
/// A page and the largest bundle, or the largest module, in hex.
const ANSWER_BYTES: usize = 40 << 20;
const TRIES: usize = 5;
const RETRY: Duration = Duration::from_secs(1);
/// After a block that the source cannot give now.
const STEP_PAUSE: Duration = Duration::from_millis(50);
const HOUR: Duration = Duration::from_secs(3600);

/// What one pass over the source has found.
#[derive(Default)]
struct Pass {
    /// It has given these, or said that it never will.
    answered: RangeSet<u64>,
    taken: u64,
    has_headers: bool,
    /// The blocks that it may give later, and why it has not given the last of them.
    passed_over: (u64, Option<Problem>),
}

fn without(all: &RangeSet<u64>, others: &RangeSet<u64>) -> RangeSet<u64> {
    all.iter().flat_map(|range| others.gaps(range)).collect()
}

/// Whether it tells nothing of what was asked for.
fn is_silence(error: &Error) -> bool {
    !matches!(error, Error::Lie(_)) && error.code().is_none_or(|code| code == Code::Busy)
}

impl Gateway {
    pub(super) fn source(&self) -> Option<&str> {
        Some(self.following.as_ref()?.source.as_deref()?.trim_end_matches('/'))
    }

    /// A read of the chain.
    pub(super) async fn at_source<T: DeserializeOwned + Send + 'static>(
        &self,
        path: &str,
    ) -> Result<T, Error> {
        let source = self.source().ok_or(Code::Expired.because("it has no source"))?;
        let (url, mut tries) = (format!("{source}/v1/chains/{}/{path}", self.chain), 1);
        let json = loop {
            match self.client.get_elsewhere(&url, ANSWER_BYTES).await {
                Err(error) if is_silence(&error) && tries < TRIES => sleep(RETRY).await,
                answer => break answer?,
            }
            tries += 1;
        };
        blocking(move || serde_json::from_slice(&json))
            .await
            .map_err(|it| Code::Unavailable.because(lattice_client::printable(it)).into())
    }

    /// Asks for all that the archive lacks, and ends `first_pass`. Later it asks for what the validators
    /// do not have: at once, and then ever more seldom.
    pub(super) async fn keep_copying_source(
        &self,
        archive: &Archive,
        first_pass: oneshot::Sender<()>,
    ) -> Infallible {
        let Some(source) = self.source() else {
            drop(first_pass);
            return std::future::pending().await;
        };
        self.until(Duration::MAX, |state| state.terms().is_ok()).await;
        let mut asked = RangeSet::from_iter(archive.ledger.open(self.final_number()));
        self.copy(archive, source, &asked).await;
        drop(first_pass);
        let (mut pause, mut last) = (10 * RETRY, Instant::now());
        loop {
            sleep(RETRY).await;
            let lost = archive.ledger.lost();
            // One that has come since may be lost anew.
            asked = without(&asked, &without(&archive.ledger.whole(), &lost));
            let new = without(&lost, &asked);
            if !new.is_empty() {
                self.copy(archive, source, &new).await;
                (asked, pause, last) = (&asked | &new, 10 * RETRY, Instant::now());
            } else if !lost.is_empty() && last.elapsed() >= pause {
                self.copy(archive, source, &lost).await;
                (pause, last) = (HOUR.min(2 * pause), Instant::now());
            }
        }
    }

    async fn copy(&self, archive: &Archive, source: &str, wanted: &RangeSet<u64>) {
        let pages = wanted.iter().flat_map(|&Range { start, end }| {
            (start..end).step_by(PAGE_BLOCKS as usize).map(move |at| at..end.min(at + PAGE_BLOCKS))
        });
        let (pages, pass) = (stream::iter(Vec::from_iter(pages)).map(Ok), Mutex::default());
        let end =
            pages.try_for_each_concurrent(PAGES_AT_ONCE, |it| self.copy_range(it, &pass)).await;
        let Pass { answered, taken, has_headers, passed_over: (passed_over, why) } =
            pass.into_inner();
        archive.ledger.note_copy(wanted, &answered, taken > 0 || has_headers);
        match end.err().or(why) {
            None => tracing::info!(source, "the archive has all that its source can give"),
            Some(problem) => {
                tracing::warn!(source, taken, passed_over, %problem, "the source will be asked again")
            }
        }
    }

    /// For a block whose bundle is not to be had, since its header may be all that proves its ancestors.
    /// Returns whether there was one to take.
    async fn copy_header(&self, number: u64) -> Result<bool, Problem> {
        let page =
            self.at_source::<HistoryPage>(&format!("history?after={}&count=1", number - 1)).await;
        let block = match page {
            Err(error) if is_silence(&error) => return Err(error.into()),
            page => page.ok().and_then(|it| it.blocks.into_iter().next()),
        };
        let Some(block) = block else { return Ok(false) };
        Ok(self
            .in_archive(move |it, network| it.take(network, number, (block, false)))
            .await?
            .is_some())
    }

    /// Fails only if the source is silent, or the archive's own disk fails.
    async fn copy_range(
        &self,
        Range { mut start, end }: Range<u64>,
        pass: &Mutex<Pass>,
    ) -> Result<(), Problem> {
        let pass_over = |count, why| {
            let passed_over = &mut pass.lock().passed_over;
            *passed_over = (passed_over.0 + count, Some(why));
        };
        while start < end {
            let path = format!("history?after={}&count={}&bundles=true", start - 1, end - start);
            let mut is_denied = false;
            let blocks = match self.at_source::<HistoryPage>(&path).await {
                Ok(page) if page.blocks.is_empty() => {
                    pass_over(end - start, Code::NotFinal.because("it is behind"));
                    break;
                }
                Ok(page) => page.blocks,
                Err(gone) if matches!(gone.code(), Some(Code::Expired | Code::NoRecord)) => {
                    is_denied = true;
                    Vec::new()
                }
                Err(error) if is_silence(&error) || error.is_lasting() => return Err(error.into()),
                Err(error) => {
                    pass_over(1, error.into());
                    sleep(STEP_PAUSE).await;
                    Vec::new()
                }
            };
            if blocks.is_empty() && self.copy_header(start).await? {
                pass.lock().has_headers = true;
            }
            if is_denied {
                pass.lock().answered.insert(start..start + 1);
            }
            let numbered = Vec::from_iter((start..end).zip(blocks));
            start += numbered.len().max(1) as u64;
            let take = |(number, block)| async move {
                if self
                    .in_archive(move |it, network| it.take(network, number, (block, true)))
                    .await?
                    .is_none()
                {
                    pass_over(
                        1,
                        Code::Unavailable.because(format!("its block {number} does not verify")),
                    );
                } else {
                    let mut pass = pass.lock();
                    pass.answered.insert(number..number + 1);
                    pass.taken += 1;
                }
                Ok::<_, Problem>(())
            };
            stream::iter(numbered).map(Ok).try_for_each_concurrent(BLOCKS_AT_ONCE, take).await?;
        }
        Ok(())
    }
}
