//! Feeds the ledger with the relay chain as it grows, and finds out when the network is ready.

use super::{LEAD_MS, blocking, clock::unix_ms, network::Network};
use anyhow::{Result, bail};
use futures::{StreamExt, stream};
use lattice_protocol::ValidatorIndex;
use std::{sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const POLL: Duration = Duration::from_millis(100);

/// The audit waits at most this long for the last blocks to end.
const LONGEST_DRAIN_MS: u64 = 20_000;

/// Relay blocks that are asked for together after the load. A far source takes a round trip for each.
const FETCHED_AT_ONCE: usize = 16;

/// Among many hosts each audits the whole relay chain, which takes a quarter of its validator's CPU
/// again. So that waits until the load is over, unless a malicious producer here needs the state.
pub fn is_put_off(net: &Network) -> bool {
    let mut own = net.plan.chains.iter().filter(|chain| net.runs_chain(&chain.name));
    net.layout.count() > 1 && own.all(|chain| chain.is_honest())
}

/// A validator that is sound when the load ends: this host's, or else one that few others ask.
fn last_source(net: &Network) -> Option<ValidatorIndex> {
    let sources = net.sources(net.plan.duration_ms);
    sources.get(net.layout.hosts.place % sources.len().max(1)).copied()
}

async fn let_the_load_pass(net: &Network, started_ms: u64, source: ValidatorIndex) {
    let end_ms = started_ms + net.plan.duration_ms;
    sleep(Duration::from_millis(end_ms.saturating_sub(unix_ms()))).await;
    let drained = async {
        loop {
            sleep(20 * POLL).await;
            let chains = net.probe.chains(source).await;
            if chains.is_ok_and(|all| all.iter().all(|it| it.included == it.finalized)) {
                return;
            }
        }
    };
    let _ = timeout(Duration::from_millis(LONGEST_DRAIN_MS), drained).await;
}

/// Takes the blocks that `source` has by now.
async fn catch_up(net: &Arc<Network>, source: ValidatorIndex) {
    let next = net.ledger.lock().state().height() + 1;
    let fetch = |height| net.probe.relay_block(source, height);
    let mut blocks = stream::iter(next..).map(fetch).buffered(FETCHED_AT_ONCE);
    while let Some(Ok((block, finality_certificate))) = blocks.next().await {
        let net = net.clone();
        if !blocking(move || net.append(&block, &finality_certificate)).await {
            return;
        }
    }
}

pub async fn follow(net: Arc<Network>) {
    // The plan cannot say whom to ask before the clock starts, so ask those that run.
    let honest = net.plan.thresholds.indices().filter(|&validator| net.plan.is_honest(validator));
    let (near, far): (Vec<_>, Vec<_>) = honest.partition(|&validator| net.layout.runs(validator));
    let (mut near, mut far) = (near.iter().cycle(), far.iter().cycle());
    let mut misses = 0;
    let (mut source, mut last_source) = (None, last_source(&net).filter(|_| is_put_off(&net)));
    loop {
        if let Some(&started_ms) = net.started_ms.get()
            && let Some(last_source) = last_source.take()
        {
            let_the_load_pass(&net, started_ms, last_source).await;
            catch_up(&net, last_source).await;
            source = Some(last_source);
        }
        let height = net.ledger.lock().state().height() + 1;
        let block = match source {
            Some(source) => net.probe.relay_block(source, height).await.ok(),
            None => None,
        };
        let shared = net.clone();
        if let Some((block, finality_certificate)) = block
            && blocking(move || shared.append(&block, &finality_certificate)).await
        {
            misses = 0;
            continue;
        }
        misses += 1;
        // After a while without news, this host's validators may all be down or cut off.
        let remote = (misses > 30 && misses % 2 == 0).then(|| far.next()).flatten();
        let running = near.by_ref().take(net.fleet.launches.len());
        let mut running = running.filter(|&&validator| net.fleet.pid(validator).is_some());
        source = remote.or_else(|| running.next()).or_else(|| far.next()).copied();
        sleep(POLL).await;
    }
}

/// Waits until every validator has its tickets on the relay chain, and all of this host's are
/// voting and connected to every other. Returns the relay time of the former.
pub async fn ready(net: &Network) -> Result<u64> {
    let size = net.plan.thresholds.size();
    let deadline_ms = unix_ms().max(net.layout.hosts.start_at_ms) + 120_000 + 200 * size as u64;
    let mut waiting: Vec<_> = net.fleet.launches.keys().copied().collect();
    loop {
        if let Some((_, last_words)) = net.fleet.reap().pop() {
            bail!("the network did not start: {last_words}");
        }
        let (committed_ms, height) = {
            let ledger = net.ledger.lock();
            (ledger.committed_ms(), ledger.state().height())
        };
        if let Some(committed_ms) = committed_ms {
            let unready = async |v| (!net.probe.is_ready(v).await).then_some(v);
            let unready = stream::iter(waiting).map(unready).buffer_unordered(32);
            waiting = unready.filter_map(std::future::ready).collect().await;
            // The other hosts will not wait for this one.
            let start_ms = net.layout.shared_start_ms(committed_ms);
            if waiting.is_empty() || start_ms.is_some_and(|at_ms| unix_ms() + LEAD_MS > at_ms) {
                if !waiting.is_empty() {
                    tracing::warn!("starting although validators {waiting:?} are not ready");
                }
                return Ok(committed_ms);
            }
        }
        if unix_ms() > deadline_ms {
            let (first, count) = (waiting[..waiting.len().min(5)].to_vec(), waiting.len());
            match committed_ms {
                None => bail!("the network did not start: at height {height} some have no tickets"),
                Some(_) => bail!("the network did not start: {count} are not ready, as {first:?}"),
            }
        }
        sleep(2 * POLL).await;
    }
}
