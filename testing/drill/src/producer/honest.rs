//! Hands in each block when it is due, on its own newest block, and retries.

use super::Producer;
use crate::record::{Fetch, Sent};
use lattice_client::Draft;
use lattice_protocol::BlockId;
use std::time::Duration;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout_at},
};

/// About this many final blocks of a run are fetched back while it goes on.
const FETCHES: f64 = 100.0;

const RETRY: Duration = Duration::from_millis(500);

pub async fn run(producer: Producer) {
    let (clock, chain) = (producer.stage.clock, producer.plan());
    let turns: usize = producer.stage.net.plan.chains.iter().map(|chain| chain.turns.len()).sum();
    let mut tip = producer.registration().origin();
    let mut deliveries = JoinSet::new();
    let largest = chain.kind.bundle_bytes[1] as usize;
    let _ = timeout_at(clock.instant(0), producer.client.prepare(&chain.name, largest)).await;
    for turn in &chain.turns {
        // A chain makes its block before it is due. Doing so late in the interval keeps that work
        // out of the way of the block before.
        clock.until(turn.due_ms.saturating_sub((chain.kind.interval_ms / 4).into())).await;
        let (work, hash) = producer.work(tip.head, turn.bundle_bytes, producer.rounds(turn)).await;
        clock.until(turn.due_ms).await;
        let draft = producer.draft(tip, work).await;
        producer.record(&draft, hash, turn.due_ms, None);
        tip = draft.header.body.tip();
        deliveries.spawn(see_through(producer.clone(), draft, turn.lot < FETCHES / turns as f64));
    }
    deliveries.join_all().await;
}

async fn see_through(producer: Producer, draft: Draft, then_fetch: bool) {
    let id = draft.header.body.id();
    while let Err(undelivered) = producer.deliver(&draft).await {
        tracing::debug!("{id:?} of {} is handed in again: {undelivered}", producer.toy().name);
        sleep(RETRY).await;
    }
    drop(draft);
    if then_fetch {
        fetch(&producer, id).await;
    }
}

async fn fetch(producer: &Producer, id: BlockId) {
    let began_ms = producer.stage.clock.now_ms();
    producer.update(id, |sent, _| sent.fetch = Some(Fetch { took_ms: None, bundle: None }));
    let bundle = loop {
        match producer.client.bundle(id).await {
            Ok(bundle) => break Sent::hash(&bundle),
            Err(_) => sleep(RETRY).await,
        }
    };
    producer.update(id, |sent, now_ms| {
        sent.fetch = Some(Fetch { took_ms: Some(now_ms - began_ms), bundle: Some(bundle) });
    });
}
