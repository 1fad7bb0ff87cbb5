//! Coming back from behind.

use crate::net::{Net, run, run_as};
use commonware_runtime::Supervisor;
use lattice_consensus::{Mode, wire::ConsensusMessage};
use lattice_net::Lane;
use lattice_policy::Config as Policy;
use lattice_protocol::Params;
use parking_lot::Mutex;
use std::sync::Arc;

async fn work(net: &Net, count: usize) {
    for _ in 0..count {
        net.time_an_entry(0, 5000).await;
    }
}

/// Validator 3 spoils the last byte of every block and snapshot that it serves.
fn serve_lies(net: &Net) {
    net.meddle(|from, _, lane, message| match ConsensusMessage::decode(&message) {
        Some(ConsensusMessage::Finals { .. } | ConsensusMessage::Snapshot { .. })
            if from == 3 && lane == Lane::Log =>
        {
            let mut bytes = message.to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            Some(bytes.into())
        }
        _ => Some(message),
    });
}

#[test]
fn an_isolated_validator_gets_every_height_within_a_second_or_two() {
    run(4, 20, async |net| {
        net.advance(1, 3000).await;
        serve_lies(net);
        net.world().frozen.insert(2);
        work(net, 40).await;
        net.world().frozen.clear();
        net.advance(1, 2000).await;
        assert_eq!(net.world().runs[2].starts, [0]);
        assert_eq!(net.modes(2).last_chunk(), Some(&[Mode::Voting, Mode::Behind, Mode::Voting]));
        assert_eq!(net.consensus(2).header(20).await, net.consensus(0).header(20).await);
    });
}

#[test]
fn far_behind_it_jumps_to_a_snapshot_and_restarts_from_its_own() {
    run(4, 21, async |net| {
        net.advance(1, 3000).await;
        serve_lies(net);
        net.crash(2);
        // The snapshot has several pieces.
        for name in ["a", "bb", "ccc"] {
            net.register_a_large_chain(0, (name, 900_000), 3000).await;
        }
        work(net, 270).await;
        net.disks[2].wipe();
        net.start(2);
        net.advance(2, 4000).await;
        let starts = net.world().runs[2].starts.clone();
        assert!(matches!(starts[..], [0, jump] if jump >= 270), "{starts:?}");

        let top = net.top();
        (0..4).for_each(|validator| net.crash(validator));
        (0..4).for_each(|validator| net.start(validator));
        net.advance(2, 10_000).await;
        let world = net.world();
        assert!(world.runs.iter().all(|run| run.starts.len() == 1 && run.starts[0] + 66 >= top));
    });
}

#[test]
fn damaged_blocks_and_snapshots_are_fetched_again() {
    run(4, 22, async |net| {
        net.advance(1, 3000).await;
        work(net, 70).await;
        net.crash(2);
        (0..20).for_each(|_| assert!(net.disks[2].flip_bit_in("log-blocks")));
        (0..5).for_each(|_| assert!(net.disks[2].flip_bit_in("log-snapshots")));
        net.start(2);
        net.advance(1, 5000).await;
        assert!(!net.modes(2).contains(&Mode::Fenced));

        // And rot that is found only when a block is read.
        (0..20).for_each(|_| assert!(net.disks[2].flip_bit_in("log-blocks")));
        let mut missed = 0;
        for height in 1..70 {
            if net.consensus(2).block(height).await.is_none() {
                missed += 1;
                net.sleep(100).await;
            }
            assert_eq!(
                net.consensus(2).block(height).await.unwrap().0,
                net.consensus(0).block(height).await.unwrap().0
            );
        }
        assert!(missed > 0);
    });
}

#[test]
fn greedy_peers_share_one_budget_and_a_modest_one_goes_first() {
    run(13, 26, async |net| {
        net.advance(1, 3000).await;
        let from = net.top() + 1;
        net.register_a_large_chain(0, ("large", 900_000), 10_000).await;
        let served = Arc::new(Mutex::new([0; 13]));
        let counted = served.clone();
        net.meddle(move |_, to, lane, message| {
            if lane == Lane::Log && message.len() > 900_000 {
                counted.lock()[usize::from(to)] += message.len();
                return None;
            }
            Some(message)
        });
        let want = ConsensusMessage::WantFinals { from }.encode();
        for round in 0..200 {
            (1..12).for_each(|greedy| net.inject(greedy, 0, Lane::Log, want.clone()));
            match round {
                150 => net.inject(12, 0, Lane::Log, want.clone()),
                155 => assert!(served.lock()[12] > 0, "the modest peer waits"),
                _ => {}
            }
            net.sleep(20).await;
        }
        let served = *served.lock();
        // Four seconds and a burst of two at 32 MiB/s, and the reads that were under way.
        assert!(served.iter().sum::<usize>() < (6 * 32 + 8) << 20, "{served:?}");
        assert!(served[1..12].iter().all(|&bytes| bytes > 12 << 20), "{served:?}");
    });
}

#[test]
fn a_peer_that_drips_a_snapshot_is_given_up() {
    run(4, 27, async |net| {
        net.advance(1, 3000).await;
        net.crash(2);
        work(net, 270).await;
        // Whoever is asked lies, and answers each request just in time.
        let asked = Arc::new(Mutex::new(Vec::new()));
        let heard = asked.clone();
        net.meddle(move |_, to, lane, message| match ConsensusMessage::decode(&message) {
            Some(ConsensusMessage::WantSnapshot { piece, .. }) if lane == Lane::Log => {
                heard.lock().push((to, piece));
                None
            }
            Some(ConsensusMessage::WantFinals { .. } | ConsensusMessage::WantBlock { .. })
                if lane == Lane::Log =>
            {
                None
            }
            _ => Some(message),
        });
        net.start(2);
        let mut furthest = 0;
        for _ in 0..200 {
            net.sleep(300).await;
            let Some((liar, piece)) = asked.lock().drain(..).next_back() else { continue };
            if piece == 0 && furthest > 0 {
                break;
            }
            furthest = piece;
            let bytes = vec![0; 1 << 20].into();
            let drip = ConsensusMessage::Snapshot { height: 9999, piece, pieces: 100, bytes };
            net.inject(liar, 2, Lane::Log, drip.encode());
        }
        assert!((1..40).contains(&furthest), "it took {furthest} pieces");
        net.world().meddler = None;
        net.advance(2, 20_000).await;
    });
}

#[test]
fn when_no_peer_gives_it_the_old_blocks_it_takes_a_snapshot_instead() {
    run(4, 28, async |net| {
        net.advance(1, 3000).await;
        net.crash(2);
        work(net, 20).await;
        let last_lost = net.top();
        let lost = Vec::from_iter(net.world().finals.values().map(|it| it.0));
        net.meddle(move |_, _, lane, message| {
            match ConsensusMessage::decode(&message).filter(|_| lane == Lane::Log) {
                Some(ConsensusMessage::WantFinals { from }) if from <= last_lost => None,
                Some(ConsensusMessage::WantBlock { block, .. }) if lost.contains(&block) => None,
                _ => Some(message),
            }
        });
        net.start(2);
        net.advance(2, 10_000).await;
        assert_eq!(net.counted("jumps"), 1);
    });
}

#[test]
fn the_first_peer_is_not_believed_that_its_snapshot_is_huge() {
    run(4, 29, async |net| {
        net.advance(1, 3000).await;
        net.crash(2);
        work(net, 270).await;
        let (asked, mut has_lied) = (Arc::new(Mutex::new(Vec::new())), false);
        let heard = asked.clone();
        net.meddle(move |_, _, lane, message| {
            match ConsensusMessage::decode(&message).filter(|_| lane == Lane::Log) {
                Some(ConsensusMessage::WantSnapshot { piece, .. }) => heard.lock().push(piece),
                Some(ConsensusMessage::Snapshot { height, piece, .. }) if !has_lied => {
                    has_lied = true;
                    let (pieces, bytes) = (60, vec![0; 1 << 20].into());
                    return Some(
                        ConsensusMessage::Snapshot { height, piece, pieces, bytes }.encode(),
                    );
                }
                _ => {}
            }
            Some(message)
        });
        net.start(2);
        net.advance(2, 5000).await;
        assert_eq!(*asked.lock(), [0, 0]);
    });
}

/// A validator that does not know the order of leaders takes no block that is pushed to it.
#[test]
fn it_catches_up_although_blocks_become_final_faster_than_a_pull_begins() {
    let params = Params { leader_timeout_ms: 3000, ..Params::with_block_time(20) };
    run_as(params, Policy::default(), 7, 28, async |net| {
        net.advance(1, 5000).await;
        net.crash(2);
        work(net, 20).await;
        net.meddle(|_, to, lane, message| match ConsensusMessage::decode(&message) {
            Some(ConsensusMessage::Block(_)) if to == 2 && lane == Lane::Log => None,
            _ => Some(message),
        });
        net.start(2);
        let missed = net.top();
        work(net, 60).await;
        assert!(net.height(2) >= missed, "it is at {} of {}", net.height(2), net.top());
    });
}

/// Bug 115. Each snapshot left it far enough behind for another.
#[test]
fn it_catches_up_although_a_snapshot_takes_longer_than_256_heights() {
    let params = Params { leader_timeout_ms: 45_000, ..Params::with_block_time(20) };
    crate::net::share_signature_work();
    run_as(params, Policy::default(), 4, 30, async |net| {
        let pass = async |net: &Net, heights| {
            let goal = net.top() + heights;
            while net.top() < goal {
                net.time_an_entry(0, 200_000).await;
            }
        };
        net.advance(1, 200_000).await;
        net.crash(2);
        pass(net, 270).await;
        let pieces = Arc::new(Mutex::new(Vec::new()));
        let held = pieces.clone();
        net.meddle(move |from, _, lane, message| match ConsensusMessage::decode(&message) {
            Some(ConsensusMessage::Snapshot { .. }) if lane == Lane::Log => {
                held.lock().push((from, message));
                None
            }
            _ => Some(message),
        });
        net.start(2);
        while net.mode(2) != Mode::Voting {
            assert!(net.counted("jumps") < 2, "it is at {} of {}", net.height(2), net.top());
            pass(net, 1).await;
            let Some((from, piece)) = pieces.lock().pop() else { continue };
            // The snapshot fills its link, so it misses blocks that it would have kept.
            net.world().frozen.insert(2);
            pass(net, 10).await;
            net.world().frozen.clear();
            pass(net, 260).await;
            net.inject(from, 2, Lane::Log, piece);
        }
    });
}

/// Bug 152.
#[test]
fn a_liar_cannot_have_a_snapshot_replaced_while_it_is_fetched() {
    let chains = ["a", "bb", "ccc", "dddd"].map(String::from);
    fetch_a_snapshot_slowly(Params::with_block_time(20), &chains, 900_000, 400_000);
}

/// Bug 152. It takes over 320 s.
#[test]
#[ignore = "long"]
fn a_large_snapshot_arrives_over_a_thin_link() {
    let params = Params { total_module_bytes: 256 << 20, ..Params::with_block_time(20) };
    let chains = Vec::from_iter((1..=26).map(|nth| "x".repeat(nth)));
    fetch_a_snapshot_slowly(params, &chains, 2_000_000, 2_000_000);
}

/// Each piece takes 7 s to come, and validator 3 asks for a new snapshot every 3 s.
fn fetch_a_snapshot_slowly(params: Params, chains: &[String], module_bytes: usize, limit_ms: u64) {
    let params = Params { leader_timeout_ms: 45_000, ..params };
    crate::net::share_signature_work();
    run_as(params, Policy::default(), 4, 31, async |net| {
        net.advance(1, 200_000).await;
        net.crash(2);
        for name in chains {
            net.register_a_large_chain(0, (name, module_bytes), 200_000).await;
        }
        while net.top() < 270 {
            net.time_an_entry(0, 200_000).await;
        }
        let (pieces, clock) = (Arc::new(Mutex::new(Vec::new())), net.context.child("link"));
        let held = pieces.clone();
        net.meddle(move |from, to, lane, message| {
            match ConsensusMessage::decode(&message).filter(|_| lane == Lane::Log && to == 2) {
                Some(ConsensusMessage::Snapshot { .. }) if from != 3 => {
                    held.lock().push((lattice_net::now_ms(&clock) + 7000, from, message));
                    None
                }
                // The old blocks have expired.
                Some(ConsensusMessage::Finals { from, .. }) if from < 200 => {
                    Some(ConsensusMessage::Finals { from, blocks: Vec::new() }.encode())
                }
                Some(ConsensusMessage::Snapshot { .. }) => None,
                _ => Some(message),
            }
        });
        net.start(2);
        let (began_ms, mut lied_ms) = (net.now_ms(), 0);
        while net.counted("jumps") == 0 {
            let now_ms = net.now_ms();
            assert!(now_ms < began_ms + limit_ms, "no snapshot has come");
            if now_ms >= lied_ms + 3000 {
                lied_ms = now_ms;
                net.consensus(0).submit(net.nonce(0, now_ms).1);
                let want = ConsensusMessage::WantSnapshot { height: 0, piece: 0 }.encode();
                (0..2).for_each(|honest| net.inject(3, honest, Lane::Log, want.clone()));
            }
            for (_, from, piece) in pieces.lock().extract_if(.., |it| it.0 <= now_ms) {
                net.inject(from, 2, Lane::Log, piece);
            }
            net.sleep(100).await;
        }
    });
}

/// A backup that is copied over a stopped validator leaves its record of votes as it is, and takes
/// its relay blocks back. One validator that still has them is enough. With none, going on would
/// make other blocks final at the same heights.
#[test]
fn with_old_relay_blocks_it_goes_on_only_while_somebody_has_the_new() {
    run(4, 32, async |net| {
        net.advance(1, 3000).await;
        for struck in [3, 4] {
            let backups = Vec::from_iter(net.disks.iter().map(|disk| disk.copy()));
            work(net, 70).await;
            net.sleep(1000).await;
            (0..4).for_each(|validator| net.crash(validator));
            for (disk, old) in net.disks.iter().zip(&backups).take(struck) {
                let now = disk.copy().with_part_of(old, "log-blocks");
                disk.restore(&now.with_part_of(old, "log-snapshots"));
            }
            (0..4).for_each(|validator| net.start(validator));
            if struck == 3 {
                net.advance(2, 30_000).await;
            }
        }
        let top = net.top();
        net.sleep(60_000).await;
        assert!(net.top() == top && (0..4).all(|validator| net.mode(validator) == Mode::Behind));
    });
}

/// Bug 154. Once the first relay blocks have expired, nothing else leads on from the genesis.
#[test]
fn a_snapshot_that_the_start_could_not_read_is_used_once_it_reads_again() {
    run(4, 34, async |net| {
        let without_blocks = lattice_store::disk::SimDisk::new(0).copy();
        net.advance(1, 3000).await;
        work(net, 300).await;
        net.sleep(1000).await;
        (0..4).for_each(|validator| net.crash(validator));
        net.disks[0].restore(&net.disks[0].copy().with_part_of(&without_blocks, "log-blocks"));
        net.disks[0].fail_reads(5);
        net.start(0);
        net.sleep(1000).await;
        assert_eq!(net.height(0), 0);
        net.until("it has its snapshot", 60_000, |net| net.height(0) > 0).await;
    });
}

/// Bug 154. The failed reads hide the relay blocks from each start, and spare the record of votes.
#[test]
fn blocks_that_no_start_could_read_are_used_once_they_read_again() {
    run(4, 33, async |net| {
        net.advance(1, 3000).await;
        work(net, 10).await;
        net.sleep(1000).await;
        // Two record the last finalization with a vote to skip, so no later block is pulled.
        (0..2).for_each(|validator| net.crash(validator));
        net.sleep(5000).await;
        (2..4).for_each(|validator| net.crash(validator));
        net.disks.iter().for_each(|disk| disk.fail_reads(5));
        (0..4).for_each(|validator| net.start(validator));
        net.sleep(1000).await;
        assert!((0..4).all(|one| (net.height(one), net.mode(one)) == (0, Mode::Behind)));
        net.advance(2, 60_000).await;
    });
}

/// Bug 155. Each padded certificate is genuine, and leads to the newest finalization.
#[test]
fn a_padded_certificate_is_taken_only_if_nobody_gives_a_shorter() {
    for all_pad in [false, true] {
        run(4, 34, async |net| {
            net.advance(1, 3000).await;
            net.crash(2);
            work(net, 100).await;
            let mut certificates = Vec::new();
            for height in 1..=100 {
                certificates.push(net.consensus(0).block(height).await.unwrap().1);
            }
            let mut has_padded = false;
            net.meddle(move |_, _, lane, message| {
                match ConsensusMessage::decode(&message).filter(|_| lane == Lane::Log) {
                    Some(ConsensusMessage::Finals { from, mut blocks })
                        if from < 20 && (all_pad || !std::mem::replace(&mut has_padded, true)) =>
                    {
                        for (block, nth) in blocks.iter_mut().zip(from as usize - 1..) {
                            let between = certificates[nth..99].iter();
                            let between = between.map(|it| it.headers[0].clone());
                            block.finality_certificate = certificates[99].clone();
                            block.finality_certificate.headers.splice(..0, between);
                        }
                        Some(ConsensusMessage::Finals { from, blocks }.encode())
                    }
                    _ => Some(message),
                }
            });
            net.start(2);
            net.advance(1, 10_000).await;
            let (_, stored) = net.consensus(2).block(12).await.unwrap();
            assert_eq!(stored.headers.len() > 64, all_pad);
        });
    }
}
