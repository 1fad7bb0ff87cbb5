//! A run of a chain's final blocks, for one request.

use crate::{Client, Code, Error};
use futures::{StreamExt, TryStreamExt, stream};
use lattice_http::history::{HistoryPage, PAGE_BLOCKS};
use lattice_protocol::{ChainName, Proof, RulingKind, ValidatorIndex};
use std::time::Duration;

/// A validator fills a page for up to a second, and its proofs take up to another to verify.
const PAGE_TIMEOUT: Duration = Duration::from_secs(3);
const VERIFIED_AT_ONCE: usize = 4;

impl Client {
    /// The verified finality proofs of the chain's blocks from `after + 1` on, with none left out.
    ///
    /// There are at most `count`, and at most 256. There may be fewer, so ask again after the last.
    /// The list is empty only if no later block is final, and that is known as for [`Self::final_block`].
    pub async fn history(
        &self,
        chain: &ChainName,
        after: u64,
        count: u64,
    ) -> Result<Vec<Proof>, Error> {
        if count == 0 {
            return Ok(Vec::new());
        }
        let ask = |at| self.history_at(at, chain, after, count.min(PAGE_BLOCKS));
        match self.first_among(self.some(self.0.config.most_asked), PAGE_TIMEOUT, ask).await {
            Err(error) if error.code() == Some(Code::NotFinal) => Ok(Vec::new()),
            answer => answer,
        }
    }

    /// An empty page has no proof, so it counts as a denial.
    async fn history_at(
        &self,
        at: ValidatorIndex,
        chain: &ChainName,
        after: u64,
        count: u64,
    ) -> Result<Vec<Proof>, Error> {
        let (hint, since) = (self.hint(Duration::ZERO), self.since());
        let path = format!("/v1/chains/{chain}/history?{hint}{since}after={after}&count={count}");
        let HistoryPage { blocks, .. } = self.get_large(at, &path, |_| false).await?;
        if blocks.is_empty() {
            return Err(Code::NotFinal.because("no later block is final yet").into());
        }
        let checked = (0..count).zip(blocks).map(|(place, block)| async move {
            let is_next = |Proof { header, ruling, .. }: &Proof| {
                (&header.chain, Some(header.number), ruling.kind)
                    == (chain, after.checked_add(place + 1), RulingKind::Final)
            };
            let other = || Error::lie("that is not the next final block");
            self.believed(block.proof.filter(is_next).ok_or_else(other)?).await
        });
        stream::iter(Vec::from_iter(checked)).buffered(VERIFIED_AT_ONCE).try_collect().await
    }
}
