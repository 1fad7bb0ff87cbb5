//! How relay blocks travel, and what hostile leaders and relayers can do to them.

use crate::net::{Net, run, run_with};
use bytes::Bytes;
use lattice_consensus::wire::{About, ConsensusMessage, EngineMessage, Piece};
use lattice_erasure::{Code, Encoding};
use lattice_net::Lane;
use lattice_policy::Config;
use lattice_protocol::{Digest, Entry, RelayBlock, RelayHeader, decode, encode};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};

const SIZE: u16 = 37;
const HOSTILE: u16 = 12;

/// Chain updates make a block of 64 KiB at most, so this lets smaller ones travel in pieces.
fn small_pieces() -> Config {
    Config { direct_block_bytes: 100_000, whole_block_bytes: 20_000, ..Config::default() }
}

#[test]
fn pieces_reach_everybody_although_a_third_neither_relays_nor_votes() {
    run_with(small_pieces(), SIZE, 1, async |net| {
        net.advance(2, 3000).await;
        let sent = Arc::new(Mutex::new([0; SIZE as usize]));
        let (counted, mut leaders) = (sent.clone(), BTreeSet::new());
        net.meddle(move |from, _, lane, message| {
            let mut passes = from >= HOSTILE;
            if lane == Lane::Engine {
                let is_vote =
                    matches!(EngineMessage::decode(&message)?, EngineMessage::Vote { .. });
                return (passes || !is_vote || leaders.iter().any(|&(_, one)| one == from))
                    .then_some(message);
            }
            match ConsensusMessage::decode(&message)? {
                ConsensusMessage::Coming { view, .. } => passes |= leaders.insert((view, from)),
                ConsensusMessage::Piece(piece) => {
                    counted.lock()[usize::from(from)] += message.len();
                    passes |= leaders.contains(&(piece.view, from));
                }
                ConsensusMessage::WantBlock { .. } => passes = false,
                _ => passes = true,
            }
            passes.then_some(message)
        });
        net.register_a_large_chain(HOSTILE, ("large", 64 << 10), 30_000).await;
        net.advance(0, 3000).await;
        assert_eq!((net.counted("rebuilt"), net.counted("pulls")), (u64::from(SIZE) - 1, 0));
        assert!(sent.lock().iter().all(|&bytes| bytes < 6 * (64 << 10)), "{sent:?}");
    });
}

#[test]
fn those_who_lack_a_large_block_pull_it_in_pieces_and_false_ones_do_not_spoil_it() {
    const VICTIMS: u16 = 6;
    run_with(small_pieces(), SIZE, 2, async |net| {
        net.advance(2, 3000).await;
        let received = Arc::new(Mutex::new([0; SIZE as usize]));
        let counted = received.clone();
        net.meddle(move |from, to, lane, message| {
            match ConsensusMessage::decode(&message).filter(|_| lane == Lane::Log) {
                Some(ConsensusMessage::Piece(_)) if to < VICTIMS => None,
                Some(ConsensusMessage::PulledPiece { block, mut piece })
                    if from >= SIZE - HOSTILE =>
                {
                    let shards = vec![vec![0; piece.chunk.data.len()].into(); 16];
                    let junk = Encoding::from_shards(shards);
                    (piece.root, piece.chunk) = (junk.root(), junk.chunk(piece.chunk.index.into()));
                    Some(ConsensusMessage::PulledPiece { block, piece }.encode())
                }
                Some(ConsensusMessage::Block { .. } | ConsensusMessage::PulledPiece { .. }) => {
                    counted.lock()[usize::from(to)] += message.len();
                    Some(message)
                }
                _ => Some(message),
            }
        });
        net.register_a_large_chain(10, ("large", 64 << 10), 3000).await;
        net.advance(0, 3000).await;
        let received = *received.lock();
        let pulled = received.iter().filter(|&&bytes| bytes > 64 << 10).count();
        assert!(pulled >= usize::from(VICTIMS) - 1, "{received:?}");
        assert!(received.iter().all(|&bytes| bytes < 3 * (64 << 10)), "{received:?}");
    });
}

/// A block of this view that matches its header.
fn junk_block(net: &Net, view: u64, nonces: u64) -> Bytes {
    let entries: Vec<Entry> = (0..nonces).map(|number| net.nonce(0, number).1).collect();
    let header = RelayHeader {
        height: 1,
        view,
        parent: Digest::ZERO,
        time_ms: 0,
        entries: RelayBlock::entries_hash(&entries),
        state: Digest::ZERO,
        rulings: Digest::ZERO,
    };
    encode(&RelayBlock { header, entries }).into()
}

/// The bytes that honest validators pass on when a view's leader sends each of them `junk` five times.
fn amplified(junk: impl Fn(&Net, u64) -> ConsensusMessage) -> usize {
    let sent = Arc::new(Mutex::new(0));
    let counted = sent.clone();
    run(100, 3, async |net| {
        net.advance(1, 3000).await;
        let view = net.last_signed(0) + 2;
        net.meddle(move |_, _, lane, message| {
            *counted.lock() += if lane == Lane::Log { message.len() } else { 0 };
            None
        });
        net.sleep(100).await;
        *sent.lock() = 0;
        let message = junk(net, view).encode();
        for to in (0..500).map(|copy| copy % 100) {
            net.inject(net.rotation.leader(view), to, Lane::Log, message.clone());
        }
        net.sleep(20).await;
    });
    *sent.lock()
}

#[test]
fn a_hostile_leader_cannot_make_relayers_send_much_more_than_an_honest_one() {
    let whole = |block| ConsensusMessage::Block { block, relay: true };
    let (small, large) = (100, 1000);
    // Eight of each group's ten members are candidates, and each passes on one block.
    let bytes = amplified(|net, view| whole(junk_block(net, view, small)));
    assert!((1_000_000..80 * 9 * 11_000).contains(&bytes), "{bytes}");
    assert!(amplified(|net, view| whole(junk_block(net, view, large))) < 10_000);
    let unhashed = |net: &Net, view| whole(junk_block(net, view, small).slice(..9000));
    assert!(amplified(unhashed) < 10_000);
    let oversized = |_: &Net, view| {
        let encoding = Code::new(6, 1).encode(&[0; 100_000]);
        let (root, chunk) = (encoding.root(), encoding.chunk(0));
        ConsensusMessage::Piece(Piece { view, root, block_bytes: 10_000, chunk })
    };
    assert!(amplified(oversized) < 10_000);
}

/// Whether a burst of entries becomes final where only blocks of up to 2,500 bytes are in time.
fn drains_through_thin_links(least_block_bytes: usize) -> bool {
    let mut drained = false;
    run_with(Config { least_block_bytes, ..Config::default() }, SIZE, 4, async |net| {
        net.advance(2, 3000).await;
        let mut slow = BTreeSet::new();
        net.meddle(move |_, _, lane, message| {
            if lane == Lane::Log
                && let Some(ConsensusMessage::Block { block, .. }) =
                    ConsensusMessage::decode(&message)
                && block.len() > 2500
            {
                slow.insert(decode::<RelayBlock>(&block).unwrap().header.view);
            } else if lane == Lane::Engine
                && let Some(EngineMessage::Vote { vote, .. }) = EngineMessage::decode(&message)
                && About::read(&vote)
                    .is_some_and(|it| it.payload.is_some() && slow.contains(&it.view))
            {
                return None;
            }
            Some(message)
        });
        (0..SIZE).for_each(|sender| net.consensus(sender).submit(net.nonce(sender, 0).1));
        net.sleep(15_000).await;
        drained = (0..SIZE).all(|sender| net.state(0).unwrap().nonce(sender).is_some());
    });
    drained
}

#[test]
fn leaders_propose_less_when_large_blocks_fail() {
    assert!(drains_through_thin_links(2048));
    assert!(!drains_through_thin_links(lattice_relay::MAX_BLOCK_BYTES));
}
