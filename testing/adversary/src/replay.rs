//! Replaying old nonces, in the hope of displacing a fenced validator's fresh one (R12).

use crate::{liar::Mind, mouth::Mouth};
use lattice_consensus::{Log, wire::LogMessage};
use lattice_net::{Lane, To};
use lattice_protocol::Entry;
use std::ops::RangeInclusive;

const REMEMBERED: usize = 64;

pub async fn collect_nonces(mind: &Mind, log: &Log, heights: RangeInclusive<u64>) {
    for height in heights {
        let Some((block, _)) = log.block(height).await else { continue };
        let mut nonces = mind.nonces.lock();
        nonces.extend(block.entries.into_iter().filter(|entry| matches!(entry, Entry::Nonce(_))));
        let surplus = nonces.len().saturating_sub(REMEMBERED);
        nonces.drain(..surplus);
    }
}

pub fn send_nonces(mouth: &Mouth) {
    let nonces = mouth.mind.nonces.lock().clone();
    if !nonces.is_empty() {
        mouth.links.send(To::Others, Lane::Log, LogMessage::Entries(nonces).encode());
    }
}
