//! Hands in each block when it is due, on its own newest block, and retries.

use super::{
    Producer,
    making::{self, Made},
};
use crate::{
    plan::Turn,
    record::{Fetch, Sent},
};
use bytes::Bytes;
use lattice_client::Draft;
use lattice_protocol::BlockId;
use std::time::Duration;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout_at},
};

/// About this many final blocks of a run are fetched back while it goes on.
const FETCHES: f64 = 100.0;

pub const RETRY: Duration = Duration::from_millis(500);

pub async fn run(producer: Producer) {
    let (clock, chain) = (producer.stage.clock, producer.plan());
    let mut tip = producer.registration().origin();
    let (mut blocks, mut deliveries) = (making::blocks(producer.clone()), JoinSet::new());
    let largest = chain.kind.bundle_bytes[1] as usize;
    let _ = timeout_at(clock.instant(0), producer.client.prepare(&chain.name, largest)).await;
    while let Some(Made { turn, work, hash }) = blocks.recv().await {
        clock.until(turn.due_ms).await;
        let draft = producer.draft(tip, work).await;
        producer.record(draft.id(), hash, turn.due_ms, None);
        tip = draft.header.body.tip();
        deliveries.spawn(see_through(producer.clone(), draft, turn));
    }
    deliveries.join_all().await;
}

async fn see_through(producer: Producer, draft: Draft, turn: Turn) {
    let id = draft.id();
    while let Err(undelivered) = producer.deliver(&draft).await {
        tracing::debug!("{id:?} of {} is handed in again: {undelivered}", producer.toy().name);
        sleep(RETRY).await;
    }
    drop(draft);
    let bundle = async {
        loop {
            match producer.client.bundle(id).await {
                Ok(bundle) => return bundle,
                Err(_) => sleep(RETRY).await,
            }
        }
    };
    fetch(&producer, id, turn, bundle).await;
}

/// Fetches a final block back, if the lot fell on it.
pub async fn fetch(from: &Producer, id: BlockId, turn: Turn, bundle: impl Future<Output = Bytes>) {
    let turns: usize = from.stage.net.plan.chains.iter().map(|chain| chain.turns.len()).sum();
    if turn.lot >= FETCHES / turns as f64 {
        return;
    }
    let began_ms = from.stage.clock.now_ms();
    from.update(id, |sent, _| sent.fetch = Some(Fetch { took_ms: None, bundle: None }));
    let bundle = Sent::hash(&bundle.await);
    from.update(id, |sent, now_ms| {
        sent.fetch = Some(Fetch { took_ms: Some(now_ms - began_ms), bundle: Some(bundle) });
    });
}
