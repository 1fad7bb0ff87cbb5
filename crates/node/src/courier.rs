//! R15 to R17: a successor's validators carry its signals to the old epoch, and its chains from there.
//!
//! Each puts the arrivals only into its own pool. Any honest leader then includes them, and no leader
//! is sent the same records by hundreds.

use lattice_consensus::Finalized;
use lattice_protocol::{
    Arrival, Awaited, Change, Leaf, Params, RECEIPT_HEIGHT, Signal, ValidatorSet,
};
use lattice_relay::State;
use lattice_validator::Handle;
use std::time::Duration;

const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// A successor may have lapsed, and a trial may keep a chain for days.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// About so many validators send a signal in each round.
const SENDERS: usize = 8;
const BATCH_CHAINS: usize = 64;

/// The way to the old epoch's validators. Any request may be lost.
pub trait OldEpoch {
    /// All that it has handed over, verified, if that is more than the `known` chains.
    fn handover(&self, known: Option<usize>) -> impl Future<Output = Option<Arrival>> + Send;
    fn send(&self, signal: Signal) -> impl Future<Output = ()> + Send;
    /// True only if an honest validator says so.
    fn has_receipt(&self) -> impl Future<Output = bool> + Send;
}

/// One validator's part. It keeps nothing that a restart may not lose.
#[derive(Default)]
pub struct Courier {
    held: Option<Arrival>,
    without_news: Duration,
}

impl Courier {
    /// Gives the pause before the next round, unless none is needed. `lot` is random.
    pub async fn round(
        &mut self,
        validator: &Handle,
        old: &impl OldEpoch,
        lot: u32,
    ) -> Option<Duration> {
        let (validator_set, state) = (validator.validator_set(), validator.state());
        let is_sender = lot as usize % validator_set.thresholds().size() < SENDERS;
        match state.signal(validator_set) {
            None => self.without_news = Duration::ZERO,
            Some(signal) if signal.beacon.height == RECEIPT_HEIGHT => {
                if has_retired(validator_set, &state) || is_sender && old.has_receipt().await {
                    return None;
                } else if is_sender {
                    old.send(signal).await;
                }
            }
            Some(_) if state.is_settled() => {}
            Some(ready) => {
                if let Some(more) = old.handover(self.held.as_ref().map(|it| it.leaves.len())).await
                {
                    *self = Self { held: Some(more), without_news: Duration::ZERO };
                }
                match &self.held {
                    Some(all) => batches(&validator.state(), all)
                        .into_iter()
                        .for_each(|it| validator.consensus().offer(Change::Arrival(it).into())),
                    None if is_sender && state.closing().is_none() => old.send(ready).await,
                    None => {}
                }
            }
        }
        let pause = (self.without_news / 20).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        self.without_news += pause;
        Some(pause)
    }
}

/// What a closed epoch's validator answers from its `newest` relay block.
pub fn handover(newest: &Finalized, known: Option<usize>) -> Option<Arrival> {
    let Finalized { state, finality_certificate: seal, .. } = newest;
    (state.leaf_count() > known && seal.headers.len() == 1).then(|| state.arrival(seal.clone()))?
}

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

/// Whether all that the validators before these kept has had its life. Relay time follows most clocks
/// forward and never returns, so this goes by attested time.
pub(crate) fn has_retired(validator_set: &ValidatorSet, state: &State) -> bool {
    let params = validator_set.params();
    match validator_set.opening().and_then(|opening| opening.awaited.as_ref()) {
        None => state.clock_ms() > params.proof_life_ms(),
        Some(&Awaited { retention_ms, .. }) => {
            state.settled_age_ms() > Some(Params { retention_ms, ..params.clone() }.proof_life_ms())
        }
    }
}

/// Bug 355.
#[cfg(test)]
#[test]
fn the_old_epoch_is_asked_for_a_proofs_life_whatever_the_clocks_say() {
    let mut net = lattice_relay::testing::Net::new(4, 0);
    let params = net.validator_set.params().clone();
    net.idle(2 * params.proof_life_ms());
    assert!(!has_retired(&net.validator_set, &net.state));
    let time =
        lattice_protocol::Attestation::Clock { from_ms: 0, to_ms: params.proof_life_ms() + 1 };
    net.step(&[net.attested(time)]);
    assert!(has_retired(&net.validator_set, &net.state));
}
