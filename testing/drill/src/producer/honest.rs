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
use futures::FutureExt;
use lattice_client::{Crossing, Draft};
use lattice_protocol::BlockId;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout_at},
};

/// About this many final blocks of a run are fetched back while it goes on.
const FETCHES: f64 = 100.0;

pub const RETRY: Duration = Duration::from_millis(500);

/// The blocks that are not final yet, by number.
type Queue = Arc<Mutex<BTreeMap<u64, (Draft, Turn)>>>;

pub async fn run(mut producer: Producer) {
    let (clock, chain) = (producer.stage.clock, producer.plan().clone());
    let (mut tip, queue) = (producer.registration().origin(), Queue::default());
    let (mut blocks, mut deliveries, mut fetches) =
        (making::blocks(producer.clone()), JoinSet::new(), JoinSet::new());
    let largest = chain.kind.bundle_bytes[1] as usize;
    let _ = timeout_at(clock.instant(0), producer.client.prepare(&chain.name, largest)).await;
    let (mut arrival, mut next, mut is_making) = (arrive(&producer).boxed(), None::<Made>, true);
    while is_making || !deliveries.is_empty() {
        tokio::select! {
            made = blocks.recv(), if is_making && next.is_none() => (is_making, next) = (made.is_some(), made),
            () = clock.until(next.as_ref().map_or(0, |made| made.turn.due_ms)), if next.is_some() => {
                let Some(Made { turn, work, hash }) = next.take() else { continue };
                let draft = producer.draft(tip, work).await;
                producer.record(draft.id(), hash, turn.due_ms, None);
                tip = draft.tip();
                queue.lock().insert(tip.number, (draft.clone(), turn));
                deliveries.spawn(see_through(producer.clone(), draft, queue.clone()));
            }
            Some(ended) = deliveries.join_next() => {
                if let Ok(Some((id, turn))) = ended {
                    fetches.spawn(fetch_back(producer.clone(), id, turn));
                }
            }
            crossing = &mut arrival => {
                deliveries.abort_all();
                let deliver = |producer, draft: Draft| {
                    tip = draft.tip();
                    deliveries.spawn(see_through(producer, draft, queue.clone()));
                };
                cross(&mut producer, crossing, &queue, deliver).await;
                arrival = arrive(&producer).boxed();
            }
        }
    }
    fetches.join_all().await;
}

/// It learns of the next epoch as any producer does.
fn arrive(producer: &Producer) -> impl Future<Output = Crossing> + use<> {
    let (client, chain) = (producer.client.clone(), producer.toy().name.clone());
    async move { client.wait_successor().await.wait_arrival(&chain).await }
}

/// Signs the queue again, and has no block wait for the signing of its children.
/// A twin takes its block's place in the record, with its first clock.
async fn cross(
    producer: &mut Producer,
    mut crossing: Crossing,
    queue: &Queue,
    mut deliver: impl FnMut(Producer, Draft),
) {
    let hash = crossing.client.validator_set().hash();
    let stage = producer.stage.onwards().find(|stage| stage.net.validator_set.hash() == hash);
    producer.move_to(stage.expect("the drill has founded every epoch"));
    let old = queue.lock().clone();
    for (number, (draft, turn)) in old {
        let twin = crossing.sign_again(&producer.toy().key, draft.clone()).await;
        let mut sent = producer.stage.sent.lock();
        if let Some(first) = sent.remove(&draft.id()) {
            sent.insert(twin.id(), Sent { id: twin.id(), ..first });
        }
        queue.lock().insert(number, (twin.clone(), turn));
        deliver(producer.clone(), twin);
    }
}

async fn see_through(producer: Producer, draft: Draft, queue: Queue) -> Option<(BlockId, Turn)> {
    let id = draft.id();
    while let Err(undelivered) = producer.deliver(&draft).await {
        tracing::debug!("{id:?} of {} is handed in again: {undelivered}", producer.toy().name);
        sleep(RETRY).await;
    }
    queue.lock().remove(&draft.header.body.number).map(|(_, turn)| (id, turn))
}

async fn fetch_back(producer: Producer, id: BlockId, turn: Turn) {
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
