//! Forged certificates, which keep one honest validator's engine busy with pairings.

use crate::{liar::LiarState, outbound::Outbound};
use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::types::{Epoch, Round, View};
use lattice_consensus::wire::{self, EngineCertificate, EngineMessage};
use lattice_net::{Lane, To};
use lattice_protocol::ValidatorSet;

/// A little less than it takes to check one certificate.
const CHECK_US: u64 = 600;

/// A real certificate under a far-off view, which only a pairing can tell.
fn forgery(validator_set: &ValidatorSet, real: &Bytes) -> Option<Bytes> {
    let mut forged = wire::certificate(validator_set, real)?;
    let round = match &mut forged {
        EngineCertificate::Notarization(it) => &mut it.proposal.round,
        EngineCertificate::Nullification(it) => &mut it.round,
        EngineCertificate::Finalization(it) => &mut it.proposal.round,
    };
    *round = Round::new(Epoch::zero(), View::new(1 << 40));
    Some(EngineMessage::Certificate(forged.encode()).encode())
}

/// The allies take turns to spend their whole burst of messages on one validator, each just before
/// that has checked the last one's. In the next lap they go on to the next validator, so that their
/// bans are over before a victim's turn recurs. `before_ms` is the time of the last call.
pub fn send_a_burst_if_due(outbound: &Outbound, before_ms: u64) {
    let liar = &*outbound.liar_state;
    let LiarState { validator_set, allies, .. } = liar;
    // What the engine's budget lets one peer send at once.
    let burst = 2 * (40_000 / validator_set.thresholds().size() as u64).max(60);
    let turn_ms = burst * CHECK_US / 1000;
    let place = liar.place() as u64;
    let lap = |at_ms: u64| at_ms.saturating_sub(place * turn_ms) / (allies.len() as u64 * turn_ms);
    if lap(liar.now_ms()) == lap(before_ms) {
        return;
    }
    let real = liar.certificate.lock().clone();
    let Some(forgery) = real.and_then(|real| forgery(validator_set, &real)) else { return };
    let honest = liar.honest();
    let victim = honest[lap(liar.now_ms()) as usize % honest.len()];
    (0..burst).for_each(|_| outbound.links.send(To::One(victim), Lane::Engine, forgery.clone()));
}
