//! Makes an honest chain's bundles and heads before they are due, so that no wait includes that.

use super::{Producer, work::Prepared};
use crate::{plan::Turn, play::blocking, record::Sent, scenario::Chains};
use futures::{StreamExt, stream};
use lattice_devnet::Work;
use lattice_protocol::Digest;
use std::time::Duration;
use tokio::{sync::mpsc, time::sleep_until};

/// Steps may take this many times as long here as on the reference core, and still be in time.
const SLOWEST: f64 = 3.0;
/// A block whose steps end this late has been held up by the drill itself.
const LATE_MS: u64 = 1000;

pub struct Made {
    pub turn: Turn,
    pub work: Work,
    /// Of the bundle, for the record.
    pub hash: Digest,
}

/// How much earlier than other chains' blocks those of `kind` are begun.
pub fn head_start_ms(kind: &Chains) -> u64 {
    kind.work_ms.map_or(0, |[_, most]| (most * SLOWEST) as u64)
}

/// The chain's blocks in order, each on the head of the one before. Dropping it ends the making.
pub(super) fn blocks(producer: Producer) -> mpsc::Receiver<Made> {
    let (made, blocks) = mpsc::channel(1);
    tokio::spawn(async move {
        match producer.plan().kind.work_ms {
            Some(_) => make_several_at_once(&producer, made).await,
            None => make_in_turn(&producer, made).await,
        }
    });
    blocks
}

/// Beginning late in the interval keeps that work out of the way of the block before.
async fn until_begun(producer: &Producer, turn: Turn) {
    let kind = &producer.plan().kind;
    let ahead = Duration::from_millis(u64::from(kind.interval_ms / 4) + head_start_ms(kind));
    sleep_until(producer.stage.clock.instant(turn.due_ms) - ahead).await;
}

async fn make_in_turn(producer: &Producer, made: mpsc::Sender<Made>) -> Option<()> {
    let mut head = producer.registration().first_head;
    for &turn in &producer.plan().turns {
        let place = made.reserve().await.ok()?;
        until_begun(producer, turn).await;
        let (work, hash) = producer.work(head, turn.bundle_bytes, producer.rounds(&turn)).await;
        head = work.head;
        place.send(Made { turn, work, hash });
    }
    Some(())
}

/// A block's steps may take longer than its chain's interval.
async fn make_several_at_once(producer: &Producer, made: mpsc::Sender<Made>) -> Option<()> {
    let (chain, mut head) = (producer.plan(), producer.registration().first_head);
    let at_once = 2 + head_start_ms(&chain.kind) / u64::from(chain.kind.interval_ms);
    let tasks = stream::iter(chain.turns.clone()).map(|turn| prepare(producer.clone(), turn));
    let mut prepared = tasks.map(tokio::spawn).buffered(at_once as usize);
    for &turn in &chain.turns {
        let work = prepared.next().await?.ok()?.on(head);
        head = work.head;
        let block = blocking(move || Made { turn, hash: Sent::hash(&work.bundle), work }).await;
        made.send(block).await.ok()?;
    }
    Some(())
}

async fn prepare(producer: Producer, turn: Turn) -> Prepared {
    let (stage, variant, steps) = (&producer.stage, producer.toy().variant, producer.rounds(&turn));
    until_begun(&producer, turn).await;
    // One that begins late was held back by a gateway, which is the network's fault.
    let began_in_time = stage.clock.now_ms() + head_start_ms(&producer.plan().kind) <= turn.due_ms;
    let prepared = blocking(move || Prepared::new(variant, turn.bundle_bytes, steps)).await;
    if began_in_time && stage.clock.now_ms() >= turn.due_ms + LATE_MS {
        stage.net.handicap("this machine was too slow to make its blocks in time".into());
    }
    prepared
}
