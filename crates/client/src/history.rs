//! A run of a chain's final blocks, for one request.

use crate::{Client, Code, Error, reads::USUAL_HEADERS};
use futures::{StreamExt, TryStreamExt, stream};
use lattice_http::history::{HistoryPage, PAGE_BLOCKS};
use lattice_protocol::{ChainName, Proof, RulingKind, ValidatorIndex, encode};
use std::time::Duration;

/// A validator fills a page for up to a second, and its proofs take up to another to verify.
const PAGE_TIMEOUT: Duration = Duration::from_secs(3);
const VERIFIED_AT_ONCE: usize = 4;
/// What a proof takes without its links, which can be far longer.
const PROOF_BYTES: usize = 2 << 10;
const RUN_BYTES: usize = 1 << 20;
const ASKED_FOR_A_RUN: usize = 3;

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

    /// The verified finality proofs of up to `count` blocks from `first` on, for a caller that gets the
    /// others [one by one](Self::final_block). So it takes about a megabyte at most, and a short or
    /// empty run claims nothing.
    pub async fn final_run(&self, chain: &ChainName, first: u64, count: u64) -> Vec<Proof> {
        let fitting = RUN_BYTES / (PROOF_BYTES + encode(&self.validator_set().links()).len());
        let count = count.min(fitting as u64).clamp(1, PAGE_BLOCKS);
        let (client, Some(after)) = (self.polling(), first.checked_sub(1)) else {
            return Vec::new();
        };
        let ask = |at| client.history_at(at, chain, after, count);
        let judge = |page: Result<Vec<Proof>, Error>| match page {
            Err(error) if !error.is_lasting() => None,
            page => Some(page.unwrap_or_default()),
        };
        let run =
            self.quorum_query((1, self.some(ASKED_FOR_A_RUN)), PAGE_TIMEOUT, ask, judge).await;
        // A liar can pad a proof, and only a single read asks others for a shorter one.
        let is_usual = |proof: &Proof| proof.finality_certificate.headers.len() <= USUAL_HEADERS;
        run.into_iter().flatten().take_while(is_usual).collect()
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
