//! R10 to R12.

use crate::net::{Net, run};
use bytes::Bytes;
use lattice_consensus::{
    Mode,
    wire::{About, EngineMessage, Kind, Shown},
};
use lattice_net::Lane;
use lattice_store::disk::WithDisk;
use parking_lot::Mutex;
use std::sync::Arc;

fn was_fenced(net: &Net, validator: u16) -> bool {
    net.modes(validator).contains(&Mode::Fenced)
}

/// Keeps the relay chain busy for `count` blocks.
async fn work(net: &Net, count: usize) {
    for _ in 0..count {
        net.time_an_entry(0, 5000).await;
    }
}

#[test]
fn a_power_cut_at_each_disk_operation_of_a_round_of_views_fences_nobody() {
    run(4, 10, async |net| {
        net.advance(1, 3000).await;
        // Without 3 no view ends unless 2 votes, so 2 comes back to the very view that it left.
        net.crash(3);
        for operation in 1..=24 {
            net.disks[2].crash_at(operation);
            net.until("the cut", 20_000, |net| net.disks[2].is_down()).await;
            net.sleep(operation % 3 * 1300).await;
            net.crash(2);
            net.start(2);
            net.advance(1, 8000).await;
            assert!(!was_fenced(net, 2));
        }
    });
}

#[test]
fn a_network_that_loses_power_everywhere_comes_back() {
    for size in [4, 13] {
        run(size, 11, async |net| {
            net.advance(1, 3000).await;
            for cut in 0..40 / u64::from(size) {
                net.sleep(100).await;
                net.consensus(0).submit(net.nonce(0, cut).1);
                // At every stage of the block that this causes.
                net.sleep(8 + cut * u64::from(size)).await;
                (0..size).for_each(|validator| net.crash(validator));
                (0..size).for_each(|validator| net.start(validator));
                net.advance(2, 10_000).await;
                assert!((0..size).all(|validator| !was_fenced(net, validator)));
            }
        });
    }
}

#[test]
fn nothing_is_signed_until_a_quorum_has_answered() {
    run(4, 12, async |net| {
        net.advance(2, 3000).await;
        (1..4).for_each(|validator| net.crash(validator));
        let signed = |net: &Net| net.world().signed.keys().filter(|key| key.0 == 1).count();
        let before = signed(net);
        net.start(1);
        net.sleep(6000).await;
        assert_eq!((net.mode(1), signed(net)), (Mode::Starting, before));
        net.start(2);
        net.advance(2, 8000).await;
    });
}

#[test]
fn a_wiped_validator_signs_nothing_until_its_nonce_is_final_even_if_it_crashes_meanwhile() {
    run(4, 13, async |net| {
        net.advance(3, 4000).await;
        net.crash(2);
        net.disks[2].wipe();
        let before = net.last_signed(2);
        // Its nonce reaches no leader.
        net.meddle(|from, _, lane, message| {
            let entries = from == 2 && lane == Lane::Log && message[0] == 0;
            (!entries).then_some(message)
        });
        for _ in 0..2 {
            net.start(2);
            net.sleep(100).await;
            work(net, 5).await;
            net.until("it follows", 2000, |net| net.height(2) == net.top()).await;
            assert_eq!((net.modes(2), net.last_signed(2)), (vec![Mode::Fenced], before));
            net.crash(2);
        }
        net.world().meddler = None;
        net.start(2);
        net.advance(2, 5000).await;
        // Its votes now count, and it stays unfenced.
        net.crash(3);
        net.crash(2);
        net.start(2);
        net.advance(3, 10_000).await;
        assert!(!was_fenced(net, 2));
    });
}

#[test]
fn a_rolled_back_validator_is_fenced() {
    for size in [4, 13] {
        run(size, 14, async |net| {
            net.advance(1, 3000).await;
            let old = net.disks[2].copy();
            work(net, 2).await;
            net.crash(2);
            net.disks[2].restore(&old);
            // Its peers restart too, and answer from their disks.
            if size == 4 {
                for peer in [0, 1, 3] {
                    net.crash(peer);
                    net.start(peer);
                }
            }
            net.start(2);
            net.advance(2, 10_000).await;
            assert_eq!(net.modes(2)[0], Mode::Fenced);
        });
    }
}

#[test]
fn a_rollback_within_one_stalled_view_is_seen() {
    run(13, 15, async |net| {
        net.advance(2, 3000).await;
        net.sleep(100).await;
        let (old, signed_before) = (net.disks[2].copy(), net.last_signed(2));
        // Too few votes for a certificate reach the first collectors, and no retry gets through.
        net.meddle(|from, _, lane, message| match EngineMessage::decode(&message) {
            Some(EngineMessage::Vote { again, .. }) if lane == Lane::Engine => {
                (!again && (from == 2 || from % 2 == 1)).then_some(message)
            }
            _ => Some(message),
        });
        net.until("it votes", 3000, |net| net.last_signed(2) > signed_before).await;
        net.sleep(20).await;
        let (view, top) = (net.last_signed(2), net.top());
        net.crash(2);
        net.disks[2].restore(&old);
        net.start(2);
        net.sleep(5000).await;
        assert_eq!((net.mode(2), net.last_signed(2), net.top()), (Mode::Fenced, view, top));
        net.world().meddler = None;
        net.advance(2, 10_000).await;
    });
}

#[test]
fn a_liar_cannot_fence_an_honest_validator() {
    run(4, 16, async |net| {
        net.advance(2, 3000).await;
        net.crash(2);
        let overheard = Arc::new(Mutex::new(Vec::<Bytes>::new()));
        let told = Arc::new(Mutex::new(0));
        let lies = told.clone();
        net.meddle(move |from, to, lane, message| {
            match EngineMessage::decode(&message).filter(|_| lane == Lane::Engine) {
                Some(EngineMessage::Vote { vote, .. }) => overheard.lock().push(vote),
                Some(EngineMessage::Shown(honest)) if (from, to) == (3, 2) => {
                    // Another's genuine vote, the same with the signer changed, and its own old
                    // vote with the view changed; and a genuine certificate without it.
                    let others = overheard.lock().last().unwrap().clone();
                    let (mut renamed, mut moved) = (others.to_vec(), honest.votes[0].to_vec());
                    renamed[others.len() - 49] = 2;
                    moved[2] += 50;
                    let votes = vec![others, renamed.into(), moved.into()];
                    let mut future = honest.newest.clone().unwrap().to_vec();
                    future[2] += 50;
                    let certificates: Vec<Bytes> =
                        vec![honest.newest.unwrap(), future.clone().into()];
                    *lies.lock() += 1;
                    let (unfinalized, newest) = (certificates.clone(), Some(future.into()));
                    let shown =
                        Shown { votes, certificates, newest, unfinalized, ..Shown::default() };
                    return Some(EngineMessage::Shown(shown).encode());
                }
                _ => {}
            }
            Some(message)
        });
        work(net, 3).await;
        net.start(2);
        net.advance(2, 5000).await;
        net.crash(1);
        net.advance(2, 8000).await;
        assert!(*told.lock() > 0 && !was_fenced(net, 2));
    });
}

#[test]
fn a_damaged_record_never_stops_a_validator_for_good() {
    run(4, 17, async |net| {
        net.advance(1, 3000).await;
        for round in 0..12 {
            net.crash(2);
            (0..40).for_each(|_| assert!(net.disks[2].flip_bit_in("log-record")));
            // Scattered flips are mostly mended from the other file. These are not.
            let hits_both = round % 2 == 1;
            if hits_both {
                for folder in ["log-record", "log-record-copy"] {
                    assert!(net.disks[2].spoil_sector_at(folder, 0));
                }
            }
            net.start(2);
            net.advance(2, 8000).await;
            assert!(was_fenced(net, 2) || !hits_both);
        }
    });
}

#[test]
fn a_validator_cannot_be_founded_twice() {
    run(4, 18, async |net| {
        net.advance(1, 3000).await;
        net.crash(2);
        let context = commonware_runtime::Supervisor::child(&net.context, "again");
        let again = lattice_consensus::found(WithDisk::new(context, net.disks[2].clone())).await;
        assert!(matches!(again, Err(lattice_consensus::Error::Founded)));
    });
}

#[test]
fn a_disk_that_fails_stops_the_validator_before_another_vote_leaves() {
    run(4, 19, async |net| {
        net.advance(2, 3000).await;
        net.sleep(100).await;
        let signed = net.last_signed(2);
        net.disks[2].set_capacity(Some(0));
        net.until("it fails", 3000, |net| net.world().runs[2].failed.is_some()).await;
        work(net, 2).await;
        assert_eq!(net.last_signed(2), signed);
    });
}

#[test]
fn replayed_nonces_do_not_keep_a_validator_fenced() {
    run(7, 102, async |net| {
        net.advance(3, 5000).await;
        for _ in 0..2 {
            net.crash(6);
            net.disks[6].wipe();
            net.start(6);
            net.advance(1, 10_000).await;
        }
        let mut old = Vec::new();
        for height in 1..=net.height(0) {
            old.extend(net.consensus(0).block(height).await.unwrap().0.entries);
        }
        assert_eq!(old.len(), 2);
        let replay = lattice_consensus::wire::ConsensusMessage::Entries(old).encode();
        net.crash(6);
        net.disks[6].wipe();
        net.start(6);
        for _ in 0..250 {
            (1..6).for_each(|to| net.inject(0, to, Lane::Log, replay.clone()));
            net.sleep(20).await;
        }
        assert_eq!(net.mode(6), Mode::Voting);
        let nonce = net.state(6).unwrap().nonce(6);
        for _ in 0..50 {
            (1..6).for_each(|to| net.inject(0, to, Lane::Log, replay.clone()));
            net.sleep(20).await;
            assert_eq!(net.state(6).unwrap().nonce(6), nonce);
        }
    });
}

/// A finalization reaches the record only with the next vote. If those who lack it lack a new seed
/// of the rotation too, they disagree on every leader, and no later view can make up for it.
#[test]
fn a_finalization_that_survives_only_in_one_archive_reaches_everybody() {
    assert!((0..24).filter(|&seed| archive_outlives_record(seed)).count() > 0);
}

/// Says whether the power cut happened to keep the finalization, which was not synced.
fn archive_outlives_record(seed: u64) -> bool {
    let mut is_kept = false;
    run(4, seed, async |net| {
        net.advance(2, 3000).await;
        net.sleep(100).await;
        let kind = |lane, message: &Bytes| match EngineMessage::decode(message)? {
            EngineMessage::Vote { vote, .. } if lane == Lane::Engine => {
                Some(About::read(&vote)?.kind)
            }
            _ => None,
        };
        net.meddle(move |from, to, lane, message| {
            let passes = match kind(lane, &message) {
                Some(Kind::Finalize) => to == 0,
                Some(_) => true,
                None => from != 0 || lane != Lane::Engine,
            };
            passes.then_some(message)
        });
        let height = net.top() + 1;
        net.until("one has it", 3000, |net| net.height(0) == height).await;
        net.sleep(50).await;
        (0..4).for_each(|validator| net.crash(validator));
        net.meddle(move |_, _, lane, message| {
            kind(lane, &message).is_none_or(|kind| kind == Kind::Nullify).then_some(message)
        });
        (0..4).for_each(|validator| net.start(validator));
        net.sleep(500).await;
        is_kept = net.height(0) == height;
        let agree = |net: &Net| (1..4).all(|one| net.height(one) == net.height(0));
        net.until("all have it", 20_000, agree).await;
    });
    is_kept
}

/// No nonce can become final. `journal/bugs/bug-36-a-third-fenced.md` says why they cannot just go on.
#[test]
#[should_panic(expected = "not in time: all advance")] // Open bug 36.
fn the_relay_chain_goes_on_after_two_of_four_have_lost_their_disks_at_once() {
    run(4, 21, async |net| {
        net.until("it starts", 5000, |net| net.top() >= 2).await;
        for validator in [1, 2] {
            net.crash(validator);
            net.disks[usize::from(validator)].wipe();
            net.start(validator);
        }
        net.advance(2, 120_000).await;
    });
}

/// Each start costs views, and skipped views lengthen the deadline. That must not add up.
#[test]
fn a_bare_quorum_goes_on_within_a_minute_however_often_its_members_have_restarted() {
    crate::net::share_signature_work();
    crate::net::run_as(Default::default(), Default::default(), 7, 22, async |net| {
        net.advance(2, 10_000).await;
        (5..7).for_each(|validator| net.crash(validator));
        for round in 0..40 {
            net.crash(round % 5);
            net.start(round % 5);
            net.sleep(500 + 100 * u64::from(round)).await;
        }
        let began_ms = net.now_ms();
        net.advance(2, 60_000).await;
        println!("it went on after {} ms", net.now_ms() - began_ms);
    });
}

#[test]
fn a_network_that_loses_power_while_one_of_four_is_fenced_comes_back() {
    run(4, 23, async |net| {
        net.advance(2, 5000).await;
        for cut_ms in [0, 20, 100, 300, 700] {
            net.crash(1);
            net.disks[1].wipe();
            net.start(1);
            net.sleep(cut_ms).await;
            (0..4).for_each(|validator| net.crash(validator));
            (0..4).for_each(|validator| net.start(validator));
            net.advance(2, 20_000).await;
        }
    });
}
