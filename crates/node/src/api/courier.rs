//! R15 to R17: a successor's validators carry its signals to the old epoch, and its chains from there.
//!
//! Each puts the arrivals only into its own pool. Any honest leader then includes them, and no leader
//! is sent the same records by hundreds.

use super::Api;
use lattice_client::Client;
use lattice_protocol::{Arrival, Change, Leaf, PhaseInfo, RECEIPT_HEIGHT};
use lattice_relay::State;
use std::{sync::Weak, time::Duration};
use tokio::time::{Instant, sleep};

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// A successor may have lapsed, and a trial may keep a chain for days.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// About so many validators send a signal in each round.
const SENDERS: u32 = 8;
const BATCH_CHAINS: usize = 64;

/// What `all` has for chains that are away. The first arrival counts even if it brings none.
fn batches(state: &State, all: &Arrival) -> Vec<Arrival> {
    let away = Vec::from_iter(all.leaves.iter().filter(|it| state.is_away(&it.chain)).cloned());
    let with = |leaves: &[Leaf]| Arrival {
        seal: all.seal.clone(),
        handover: all.handover.clone(),
        leaves: leaves.to_vec(),
    };
    let only_closing = (away.is_empty() && state.closing().is_none()).then(|| with(&[]));
    away.chunks(BATCH_CHAINS).map(with).chain(only_closing).collect()
}

pub async fn run(api: Weak<Api>, old: Client) {
    let (mut held, mut news) = (None::<Arrival>, Instant::now());
    while let Some(api) = api.upgrade() {
        let (validator_set, state) = (api.validator.validator_set(), api.validator.state());
        let size = validator_set.thresholds().size() as u32;
        let is_sender = rand::random_ratio(SENDERS.min(size), size);
        let has_closed = api.link().is_ok();
        match state.signal(validator_set) {
            None => news = Instant::now(),
            Some(signal) if signal.beacon.height == RECEIPT_HEIGHT => {
                let has_it = |info: lattice_protocol::ChangeInfo| {
                    matches!(info.phase, PhaseInfo::Closed { receipt_age_ms: Some(_), .. })
                };
                if api.predecessor.has_retired()
                    || is_sender && old.polling().change(None, has_it).await == Ok(true)
                {
                    return;
                } else if is_sender {
                    let _ = old.send_change(&Change::Signal(signal)).await;
                }
            }
            Some(_) if state.is_settled() => {}
            Some(ready) => {
                let known = held.as_ref().map(|all| all.leaves.len());
                if let Ok(Some(more)) = old.handover(validator_set, known).await {
                    (held, news) = (Some(more), Instant::now());
                }
                match &held {
                    Some(all) => batches(&api.validator.state(), all)
                        .into_iter()
                        .for_each(|it| api.validator.consensus().offer(Change::Arrival(it).into())),
                    None if is_sender && !has_closed => {
                        let _ = old.send_change(&Change::Signal(ready)).await;
                    }
                    None => {}
                }
            }
        }
        drop((state, api));
        sleep((news.elapsed() / 20).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
    }
}
