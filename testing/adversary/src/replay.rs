//! Replaying old nonces, in the hope of displacing a fenced validator's fresh one (R12).

use crate::{liar::LiarState, outbound::Outbound};
use lattice_consensus::{Consensus, wire::ConsensusMessage};
use lattice_net::{Lane, To};
use lattice_protocol::Entry;
use std::ops::RangeInclusive;

const REMEMBERED: usize = 64;

pub async fn collect_nonces(
    liar_state: &LiarState,
    consensus: &Consensus,
    heights: RangeInclusive<u64>,
) {
    for height in heights {
        let Some((block, _)) = consensus.block(height).await else { continue };
        let mut nonces = liar_state.nonces.lock();
        nonces.extend(block.entries.into_iter().filter(|entry| matches!(entry, Entry::Nonce(_))));
        let surplus = nonces.len().saturating_sub(REMEMBERED);
        nonces.drain(..surplus);
    }
}

pub fn send_nonces(outbound: &Outbound) {
    let nonces = outbound.liar_state.nonces.lock().clone();
    if !nonces.is_empty() {
        outbound.links.send(To::Others, Lane::Log, ConsensusMessage::Entries(nonces).encode());
    }
}
