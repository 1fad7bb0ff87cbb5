//! A range of a chain's history, in one request.
//!
//! A page ends before the first block that cannot be given, for whatever reason. The next request
//! begins with that block, and gets its error. So no gap is ever inside a page, or passed over.

use super::{
    Caller, Hint, Path, Permit, Query, Site, Subject,
    rate::Meter,
    routes::{Since, send_json, to_json},
};
use crate::{
    Code, Problem,
    history::{FinalBlock, HistoryPage, PAGE_BLOCKS},
    runs::{Run, with_runs},
};
use axum::{Extension, extract::State, response::Response};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, channel::mpsc, stream};
use lattice_protocol::{ChainName, Proof};
use serde::Deserialize;
use std::{
    future::{pending, ready},
    num::NonZeroU64,
    time::Duration,
};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};
use utoipa::IntoParams;

/// A page takes no further block once it has this much JSON.
const PAGE_BYTES: usize = 4 << 20;
/// Nor after this long from its first block.
const PAGE_TIME: Duration = Duration::from_secs(1);
/// The first block may take this long.
const FIRST_TIME: Duration = Duration::from_secs(60);
const PROOFS_AT_ONCE: usize = 8;
/// Half of a validator's places for rebuilding large bundles.
const BUNDLES_AT_ONCE: usize = 4;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Range {
    /// Start after this block number. By default, with the first block.
    #[serde(default)]
    after: u64,
    /// The most blocks wanted. By default, and at most, 256.
    #[param(value_type = Option<u64>, minimum = 1)]
    count: Option<NonZeroU64>,
    /// Also give each block's bundle.
    // It saves a request for each block. It is off because a validator must rebuild each bundle. Turn it
    // on to rebuild a chain's state. See `journal/decisions/gateway/history-and-archives.md`.
    #[serde(default)]
    bundles: bool,
}

/// A chain's final blocks in order, with their proofs.
#[utoipa::path(get, path = "/v1/chains/{name}/history",
    params(("name" = ChainName, Path), Range, Hint, Since),
    responses((status = 200, description = "One page", body = HistoryPage)))]
pub(super) async fn history(
    State(site): State<Site>,
    Path(name): Path<ChainName>,
    Query(Range { after, count, bundles }): Query<Range>,
    Query(hint): Query<Hint>,
    Query(since): Query<Since>,
    meter: Option<Extension<Meter>>,
) -> Result<Response, Problem> {
    let (site, name, first) = (&site, &name, after.saturating_add(1));
    let last = after.saturating_add(count.map_or(PAGE_BLOCKS, u64::from).min(PAGE_BLOCKS));
    let read = |wait| site.reads.final_block(name, first, wait);
    let start = match site.denying(Subject::Number(name, first), (Duration::ZERO, hint), read).await
    {
        Err(problem) if problem.code == Code::NotFinal => {
            return send_json(&site.limits, to_json(&HistoryPage::default()));
        }
        proof => site.with_header((name, first), since, proof).await?,
    };
    let single = |number| async move {
        let proof = site.reads.poll_final_block(name, number, Duration::ZERO).await;
        site.with_header((name, number), since, proof).await
    };
    let singles = |next| stream::iter(next..=last).map(single).buffered(PROOFS_AT_ONCE);
    // A run is worth its cost only for more than the singles that come at once.
    let run = |next: u64| {
        let is_long = last.saturating_sub(next) >= PROOFS_AT_ONCE as u64;
        is_long.then(|| site.run((name, next), since, Ok))?
    };
    let later =
        with_runs(first.saturating_add(1), singles, run).take(last.saturating_sub(first) as usize);
    let paid = |block| ready(meter.as_ref().map_or(Ok(()), |it| it.count()).map(|()| block));
    let blocks = stream::iter([Ok(start)]).chain(later.and_then(paid));
    let (seats, room) = (site.limits.waits.take(PROOFS_AT_ONCE)?, site.limits.downloads.take(0)?);
    let page = seats.hold(room.hold(fill(site, blocks.boxed(), bundles, &room))).await???;
    // Hand-ins share this thread, and must not wait for megabytes of hex.
    let json = spawn_blocking(move || to_json(&page)).await;
    drop(room);
    send_json(&site.limits, json.map_err(|error| Code::Internal.because(error))?)
}

/// Fails only if the first block does.
async fn fill(
    site: &Site,
    blocks: impl Stream<Item = Result<FinalBlock, Problem>> + Send,
    bundles: bool,
    room: &Permit,
) -> Result<HistoryPage, Problem> {
    let (sender, fitting) = mpsc::unbounded();
    // Proofs are read on while bundles are waited for. A read that is begun and not polled would keep
    // its turn, and those for whom the page waits may be in line behind it.
    let finding = async move {
        let (mut blocks, mut bytes) = (Box::pin(blocks), 0);
        while bytes < PAGE_BYTES
            && let Some(block) = blocks.next().await
        {
            let block = block.and_then(|block| {
                let hex = usize::from(bundles) * 2 * block.header.bundle_bytes as usize;
                let size = to_json(&block).len() + hex;
                bytes += size;
                room.grow(size).map(|()| block)
            });
            let is_last = block.is_err();
            if sender.unbounded_send(block).is_err() || is_last {
                break;
            }
        }
    };
    tokio::select! {
        never = finding.then(|()| pending()) => never,
        page = gather(site, fitting, bundles) => page,
    }
}

async fn gather(
    site: &Site,
    fitting: impl Stream<Item = Result<FinalBlock, Problem>> + Send,
    bundles: bool,
) -> Result<HistoryPage, Problem> {
    let whole = fitting.map(|block| async move {
        let mut block = block?;
        if bundles {
            block.bundle = site.reads.bundle(block.id, Caller::current()).await?;
        }
        Ok::<_, Problem>(block)
    });
    let mut whole = whole.buffered(BUNDLES_AT_ONCE).boxed();
    let late = |_| Code::TimedOut.because("the page's first bundle has not come");
    let mut blocks = Vec::from_iter(timeout(FIRST_TIME, whole.try_next()).await.map_err(late)??);
    let mut rest = whole.take_until(Box::pin(sleep(PAGE_TIME)));
    while let Some(Ok(block)) = rest.next().await {
        blocks.push(block);
    }
    Ok(HistoryPage { next: blocks.last().map(|block| block.header.number), blocks })
}

fn proven(since: Since, proof: Proof) -> FinalBlock {
    FinalBlock::new(proof.header.clone(), Some(since.trim(proof).0))
}

impl Site {
    /// [`Reads::final_run`](super::Reads::final_run), with each block made into an `item`.
    pub(super) fn run<T: 'static>(
        &self,
        (name, first): (&ChainName, u64),
        since: Since,
        item: fn(FinalBlock) -> T,
    ) -> Option<Run<T>> {
        let each = move |proof| item(proven(since, proof));
        let proofs = self.reads.final_run(name, first)?;
        Some(proofs.map(move |all| all.into_iter().map(each).collect()).boxed())
    }

    /// The final block whose `proof` was asked for. An archive may have it without one.
    pub(super) async fn with_header(
        &self,
        (name, number): (&ChainName, u64),
        since: Since,
        proof: Result<Proof, Problem>,
    ) -> Result<FinalBlock, Problem> {
        match proof {
            Ok(proof) => Ok(proven(since, proof)),
            Err(gone) if gone.code == Code::Expired => {
                Ok(FinalBlock::new(self.reads.kept_header(name, number).await?.ok_or(gone)?, None))
            }
            Err(problem) => Err(problem),
        }
    }
}
