//! How often and how widely a missing block is asked for, and what asking can cost a peer.

use crate::net::{Net, run};
use commonware_runtime::Supervisor;
use lattice_consensus::wire::ConsensusMessage;
use lattice_net::{Lane, now_ms};
use lattice_protocol::ValidatorIndex;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

const VICTIM: ValidatorIndex = 3;

/// Keeps all blocks from the victim for `ms`. Gives its rounds of requests for the first of them: the
/// time of each, and how many peers it asked.
async fn rounds(net: &Net, ms: u64) -> Vec<(u64, usize)> {
    let rounds = Arc::new(Mutex::new(BTreeMap::new()));
    let (seen, clock, mut first) = (rounds.clone(), net.context.child("watch"), None);
    net.meddle(move |from, to, lane, message| {
        if let Some(ConsensusMessage::WantBlock { block, .. }) = ConsensusMessage::decode(&message)
            && (from, lane) == (VICTIM, Lane::Log)
            && *first.get_or_insert(block) == block
        {
            *seen.lock().entry(now_ms(&clock)).or_default() += 1;
        }
        (to != VICTIM || lane != Lane::Log).then_some(message)
    });
    net.sleep(ms).await;
    rounds.lock().clone().into_iter().collect()
}

#[test]
fn the_rounds_for_a_notarized_block_widen_and_then_come_more_seldom() {
    run(19, 1, async |net| {
        net.advance(2, 3000).await;
        let rounds = rounds(net, 2000).await;
        assert!(rounds.iter().any(|&(_, asked)| asked >= 24), "{rounds:?}");
        assert!(rounds.windows(2).any(|two| two[1].0 - two[0].0 > 250), "{rounds:?}");
    });
}

#[test]
fn on_a_slow_network_the_rounds_are_further_apart() {
    run(4, 2, async |net| {
        net.advance(1, 3000).await;
        net.world().delay_ms = 2400;
        net.time_an_entry(0, 180_000).await;
        let rounds = rounds(net, 30_000).await;
        assert!(rounds[1].0 - rounds[0].0 > 500, "{rounds:?}");
    });
}

/// The bytes of pieces that a peer gets for `count` requests for a block of 30 kB.
fn served(count: u16, others: u16) -> usize {
    let bytes = Arc::new(Mutex::new(0));
    let counted = bytes.clone();
    run(13, 3, async |net| {
        net.advance(1, 3000).await;
        net.register_a_large_chain(0, ("large", 30_000), 3000).await;
        let height = net.height(0);
        let block = net.world().finals[&height].0;
        net.meddle(move |_, _, lane, message| match ConsensusMessage::decode(&message) {
            Some(ConsensusMessage::Piece { piece, .. }) if lane == Lane::Log => {
                *counted.lock() += piece.chunk.data.len();
                None
            }
            _ => Some(message),
        });
        for piece in 0..count {
            let want = ConsensusMessage::WantBlock { block, piece, others };
            net.inject(1, 0, Lane::Log, want.encode());
        }
        net.sleep(50).await;
    });
    *bytes.lock()
}

#[test]
fn a_peer_sends_no_piece_when_those_who_were_asked_before_it_are_enough() {
    assert!(served(1, 5) > 0);
    assert_eq!(served(1, 6), 0);
}

#[test]
fn one_peer_gets_only_its_share_of_pieces() {
    // Two seconds' worth of a thirteenth of 32 MiB/s, where it asks for 10 MB.
    assert!((5_000_000..5_500_000).contains(&served(1000, 0)));
}

#[test]
fn a_validator_that_sees_finalizations_but_gets_no_blocks_knows_that_it_is_behind() {
    run(4, 4, async |net| {
        net.advance(1, 3000).await;
        rounds(net, 3000).await;
        assert_eq!(net.mode(VICTIM), lattice_consensus::Mode::Behind);
    });
}
