//! How relay blocks travel, and what hostile leaders and relayers can do to them.

use crate::net::{Net, run, run_with};
use bytes::Bytes;
use lattice_consensus::wire::{ConsensusMessage, EngineMessage, Piece};
use lattice_erasure::{Code, Encoding};
use lattice_net::Lane;
use lattice_policy::Config;
use lattice_protocol::{Digest, Entry, RelayBlock, RelayHeader, encode};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};

const SIZE: u16 = 37;
const HOSTILE: u16 = 12;

/// Chain updates make a block of 64 KiB at most, so this lets smaller ones travel in pieces.
fn small_pieces() -> Config {
    Config { direct_block_bytes: 100_000, ..Config::default() }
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
                ConsensusMessage::Piece { piece, relay } => {
                    counted.lock()[usize::from(from)] += message.len();
                    passes |= relay;
                    leaders.extend(relay.then_some((piece.view, from)));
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
        let (counted, mut asked) = (received.clone(), BTreeSet::new());
        net.meddle(move |from, to, lane, message| {
            match ConsensusMessage::decode(&message).filter(|_| lane == Lane::Log) {
                Some(ConsensusMessage::WantBlock { .. }) => {
                    asked.insert((from, to));
                    Some(message)
                }
                Some(ConsensusMessage::Piece { .. }) if !asked.contains(&(to, from)) => {
                    (to >= VICTIMS).then_some(message)
                }
                Some(ConsensusMessage::Piece { mut piece, relay }) if from >= SIZE - HOSTILE => {
                    let shards = vec![vec![0; piece.chunk.data.len()].into(); 16];
                    let junk = Encoding::from_shards(shards);
                    (piece.root, piece.chunk) = (junk.root(), junk.chunk(piece.chunk.index.into()));
                    Some(ConsensusMessage::Piece { piece, relay }.encode())
                }
                Some(ConsensusMessage::Block(_) | ConsensusMessage::Piece { .. }) => {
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
    // A block as its own only piece, with a length that it claims.
    let whole = |view, block: Bytes, block_bytes: usize| {
        let encoding = Code::new(1, 1).encode(&block);
        let (root, chunk, block_bytes) = (encoding.root(), encoding.chunk(0), block_bytes as u32);
        let piece = Piece { view, block: Digest::ZERO, root, block_bytes, chunk };
        ConsensusMessage::Piece { piece, relay: true }
    };
    let junk = |nonces| {
        move |net: &Net, view| {
            let block = junk_block(net, view, nonces);
            whole(view, block.clone(), block.len())
        }
    };
    let (small, large) = (100, 1000);
    // Eight of each group's ten members are candidates, and each passes on one block.
    let bytes = amplified(junk(small));
    assert!((1_000_000..80 * 9 * 11_000).contains(&bytes), "{bytes}");
    assert!(amplified(junk(large)) < 10_000);
    // A relayer cannot tell a piece of junk from a piece of a block, but it is held to the same bound.
    let cut_short = |net: &Net, view| whole(view, junk_block(net, view, small).slice(..9000), 9000);
    assert!(amplified(cut_short) < 80 * 9 * 11_000);
    assert!(amplified(|net, view| ConsensusMessage::Block(junk_block(net, view, small))) < 10_000);
    assert!(amplified(|_, view| whole(view, vec![0; 100_000].into(), 10_000)) < 10_000);
}
