//! Filling a follower's archive from another's, a page at a time. It takes only what verifies.

use super::{Archive, OFFERED};
use crate::{Gateway, folder::DiskError};
use futures::{StreamExt, TryStreamExt, stream};
use lattice_client::{Error, blocking, describes};
use lattice_http::{
    Code, Problem,
    history::{FinalBlock, HistoryPage, PAGE_BLOCKS},
};
use lattice_protocol::ValidatorSet;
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

impl Archive {
    /// `None` if it is not what it claims. A block without a proof counts once its child has named it. So does
    /// one of an earlier epoch, whose keys can prove anything.
    fn take(
        &self,
        network: &ValidatorSet,
        number: u64,
        block: FinalBlock,
    ) -> Result<Option<()>, DiskError> {
        let FinalBlock { header, proof, bundle, .. } = block;
        if (&header.chain, header.number) != (&self.chain, number)
            || proof
                .as_ref()
                .is_some_and(|it| it.header != header || !self.is_proof(network, number, it))
            || !describes(network, &header, &bundle)
        {
            return Ok(None);
        }
        self.put_block(&header, &bundle)?;
        match proof {
            Some(proof) if proof.genesis == network.hash() => {
                self.put_final(number, true, Some(&proof))?
            }
            Some(proof) => {
                let json = serde_json::to_vec(&proof).expect("a proof is plain data");
                self.write(&self.final_path(number, OFFERED), &json)?;
            }
            None => {}
        }
        Ok(Some(()))
    }
}

/// What one pass over the source has found.
#[derive(Default)]
struct Pass {
    /// It has given these, or said that it never will.
    exhausted: RangeSet<u64>,
    taken: u64,
    /// The blocks that it may give later, and why it has not given the last of them.
    passed_over: (u64, Option<Problem>),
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
            let new =
                RangeSet::from_iter(lost.iter().flat_map(|it| Vec::from_iter(asked.gaps(it))));
            if !new.is_empty() {
                self.copy(archive, source, &new).await;
                (asked, pause, last) = (lost, 10 * RETRY, Instant::now());
            } else if !lost.is_empty() && last.elapsed() >= pause {
                self.copy(archive, source, &lost).await;
                (asked, pause, last) = (lost, HOUR.min(2 * pause), Instant::now());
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
        let Pass { exhausted, taken, passed_over: (passed_over, why) } = pass.into_inner();
        archive.ledger.note_copy(exhausted, taken > 0);
        match end.err().or(why) {
            None => tracing::info!(source, "the archive has all that its source can give"),
            Some(problem) => {
                tracing::warn!(source, taken, passed_over, %problem, "the source will be asked again")
            }
        }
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
            let blocks = match self.at_source::<HistoryPage>(&path).await {
                Ok(page) if page.blocks.is_empty() => {
                    pass_over(end - start, Code::NotFinal.because("it is behind"));
                    break;
                }
                Ok(page) => page.blocks,
                Err(gone) if matches!(gone.code(), Some(Code::Expired | Code::NoRecord)) => {
                    pass.lock().exhausted.insert(start..start + 1);
                    Vec::new()
                }
                Err(error) if is_silence(&error) || error.is_lasting() => return Err(error.into()),
                Err(error) => {
                    pass_over(1, error.into());
                    sleep(STEP_PAUSE).await;
                    Vec::new()
                }
            };
            let numbered = Vec::from_iter((start..end).zip(blocks));
            start += numbered.len().max(1) as u64;
            let take = |(number, block)| async move {
                if self
                    .in_archive(move |it, network| it.take(network, number, block))
                    .await?
                    .is_none()
                {
                    pass_over(
                        1,
                        Code::Unavailable.because(format!("its block {number} does not verify")),
                    );
                } else {
                    let mut pass = pass.lock();
                    pass.exhausted.insert(number..number + 1);
                    pass.taken += 1;
                }
                Ok::<_, Problem>(())
            };
            stream::iter(numbered).map(Ok).try_for_each_concurrent(BLOCKS_AT_ONCE, take).await?;
        }
        Ok(())
    }
}
