//! Filling a follower's archive from another's, a page at a time. It takes only what verifies.

use super::{Archive, OFFERED, WHOLE};
use crate::{Gateway, folder::DiskError};
use futures::{StreamExt, TryStreamExt, stream};
use lattice_client::{blocking, describes};
use lattice_http::{
    Code, Problem,
    history::{FinalBlock, HistoryPage, PAGE_BLOCKS},
};
use lattice_protocol::ValidatorSet;
use serde::de::DeserializeOwned;
use std::{convert::Infallible, ops::Range, time::Duration};
use tokio::time::sleep;

const PAGES_AT_ONCE: usize = 4;
/// Of each page. A file system commits their syncs together.
const BLOCKS_AT_ONCE: usize = 8;
/// A page and the largest bundle, or the largest module, in hex.
const ANSWER_BYTES: usize = 40 << 20;
const TRIES: usize = 5;
const RETRY: Duration = Duration::from_secs(1);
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
                self.put_final(number, WHOLE, Some(&proof))?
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

impl Gateway {
    fn source(&self) -> Option<&str> {
        Some(self.following.as_ref()?.source.as_deref()?.trim_end_matches('/'))
    }

    /// A read of the chain.
    pub(super) async fn at_source<T: DeserializeOwned + Send + 'static>(
        &self,
        path: &str,
    ) -> Result<T, Problem> {
        let source = self.source().ok_or(Code::Expired.because("it has no source"))?;
        let (url, mut tries) = (format!("{source}/v1/chains/{}/{path}", self.chain), 1);
        let json = loop {
            match self.client.get_elsewhere(&url, ANSWER_BYTES).await {
                Err(error) if !error.is_lasting() && tries < TRIES => sleep(RETRY).await,
                answer => break answer?,
            }
            tries += 1;
        };
        blocking(move || serde_json::from_slice(&json))
            .await
            .map_err(|it| Code::Unavailable.because(lattice_client::printable(it)))
    }

    /// Asks once for all that the archive lacks.
    pub(super) async fn copy_source(&self, archive: &Archive) {
        let Some(source) = self.source() else { return };
        self.until(Duration::MAX, |state| state.terms().is_ok()).await;
        let (all, numbers) = (1..self.final_number() + 1, &archive.numbers);
        let mut wanted = numbers.lock().lost.clone();
        wanted.extend(numbers.lock().done.gaps(&all));
        let pages = wanted.into_iter().flat_map(|Range { start, end }| {
            (start..end).step_by(PAGE_BLOCKS as usize).map(move |at| at..end.min(at + PAGE_BLOCKS))
        });
        let copied = stream::iter(Vec::from_iter(pages)).map(Ok);
        match copied.try_for_each_concurrent(PAGES_AT_ONCE, |it| self.copy_range(it)).await {
            Ok(()) => tracing::info!(source, "the archive has all that its source can give"),
            Err(problem) => tracing::warn!(source, %problem, "the source will be asked again"),
        }
        numbers.lock().note_import();
    }

    pub(super) async fn keep_copying_source(&self, archive: &Archive) -> Infallible {
        let mut pause = 10 * RETRY;
        loop {
            sleep(pause).await;
            if !archive.numbers.lock().lost.is_empty() {
                self.copy_source(archive).await;
                pause = HOUR.min(2 * pause);
            }
        }
    }

    async fn copy_range(&self, Range { mut start, end }: Range<u64>) -> Result<(), Problem> {
        while start < end {
            let path = format!("history?after={}&count={}&bundles=true", start - 1, end - start);
            let blocks = match self.at_source::<HistoryPage>(&path).await {
                Ok(page) if page.blocks.is_empty() => return Ok(()),
                Ok(page) => page.blocks,
                Err(gone) if matches!(gone.code, Code::Expired | Code::NoRecord) => Vec::new(),
                Err(problem) => return Err(problem),
            };
            let numbered = Vec::from_iter((start..end).zip(blocks));
            start += numbered.len().max(1) as u64;
            let take = |(number, block)| async move {
                let taken =
                    self.in_archive(move |it, network| it.take(network, number, block)).await?;
                taken.ok_or_else(|| {
                    Code::Unavailable.because(format!("its block {number} does not verify"))
                })
            };
            stream::iter(numbered).map(Ok).try_for_each_concurrent(BLOCKS_AT_ONCE, take).await?;
        }
        Ok(())
    }
}
