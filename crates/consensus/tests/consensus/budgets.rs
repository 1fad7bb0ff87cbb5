//! What one peer can make a validator do.

use crate::net::run;
use bytes::Bytes;
use lattice_consensus::wire::{ConsensusMessage, EngineMessage};
use lattice_net::Lane;
use lattice_protocol::Digest;

/// Sends 24,000 copies within 60 ms, and gives the number that were not refused.
fn taken(lane: Lane, message: Bytes) -> u64 {
    let mut refused = 0;
    run(4, 1, async |net| {
        net.advance(1, 3000).await;
        for _ in 0..6 {
            (0..4000).for_each(|_| net.inject(3, 0, lane, message.clone()));
            net.sleep(10).await;
        }
        refused = net.counted("refused");
    });
    24_000 - refused
}

#[test]
fn a_peer_has_a_budget_of_messages_for_the_engine() {
    assert!((20_000..21_000).contains(&taken(Lane::Engine, EngineMessage::Hello.encode())));
}

#[test]
fn a_peer_has_a_budget_of_messages_for_the_importer() {
    let want = ConsensusMessage::WantBlock { block: Digest::ZERO, piece: 0, others: 0 };
    assert!((8000..9000).contains(&taken(Lane::Log, want.encode())));
}
