//! The relay chain moves on, whoever is dead, frozen or hostile.

use crate::net::{Net, run, run_with};
use commonware_runtime::{Clock, Supervisor};
use lattice_consensus::wire::{About, ConsensusMessage, EngineMessage, Kind};
use lattice_net::Lane;
use lattice_policy::Config;
use lattice_protocol::{Entry, RelayBlock, decode, encode};
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

/// The deadline of a view in these networks.
const LEADER_MS: u64 = 1200;

/// The longest that any of `count` entries, submitted one after another, took to be final.
async fn worst_entry_ms(net: &Net, validator: u16, count: usize, limit_ms: u64) -> u64 {
    let mut worst_ms = 0;
    for _ in 0..count {
        worst_ms = worst_ms.max(net.time_an_entry(validator, limit_ms).await);
    }
    worst_ms
}

#[test]
fn an_idle_log_beats_slowly_and_an_entry_makes_the_next_block() {
    for size in [4, 13] {
        run(size, 1, async |net| {
            net.advance(2, 3000).await;
            let idle = net.top();
            net.sleep(2000).await;
            assert!((2..=4).contains(&(net.top() - idle)));
            let before = net.height(1);
            assert!(worst_entry_ms(net, 1, 15, 1000).await < 160);
            assert!(net.height(1) <= before + 16);
            let (block, finality_certificate) = net.consensus(2).block(before + 2).await.unwrap();
            assert_eq!(finality_certificate.verify(&net.validator_set), Ok(&block.header));
            assert!(matches!(block.entries[..], [Entry::Nonce(_)]));
            assert_eq!((net.counted("skipped"), net.counted("pulls")), (0, 0));
        });
    }
}

#[test]
fn slow_leaders_keep_the_idle_pace_although_entries_wait_and_lose_no_view() {
    for size in [4, 13] {
        run(size, 1, async |net| {
            net.advance(2, 3000).await;
            (0..size).for_each(|one| net.consensus(one).set_leads_slowly(true));
            let (height, began_ms) = (net.top(), net.now_ms());
            worst_entry_ms(net, 1, 30, 2000).await;
            assert!((net.now_ms() - began_ms) / (net.top() - height) >= 500);
            assert_eq!(net.counted("skipped"), 0);
            (0..size).for_each(|one| net.consensus(one).set_leads_slowly(false));
            net.advance(1, 3000).await;
            assert!(worst_entry_ms(net, 1, 5, 1000).await < 160);
        });
    }
}

#[test]
fn the_same_seed_gives_the_same_log() {
    let finals = || {
        let mut finals = None;
        run(5, 2, async |net| {
            net.advance(1, 3000).await;
            net.crash(4);
            worst_entry_ms(net, 0, 6, 3000).await;
            finals = Some((net.world().finals.clone(), net.counted("skipped")));
        });
        finals
    };
    assert_eq!(finals(), finals());
}

#[test]
fn dead_and_frozen_leaders_are_passed_over_without_a_time_out() {
    run(16, 3, async |net| {
        net.advance(1, 3000).await;
        [3, 9].into_iter().for_each(|dead| net.crash(dead));
        net.world().frozen.extend([5, 12]);
        // Those that had announced themselves cost a time-out.
        worst_entry_ms(net, 0, 8, 4 * LEADER_MS).await;
        assert!(worst_entry_ms(net, 0, 26, LEADER_MS).await < 250);
        assert!(net.counted("skipped") > 0);
        assert!([3, 9, 5, 12].iter().all(|&gone| !net.consensus(0).seems_live(gone)));
        assert!(
            net.consensus(0).leaders(5).iter().all(|&leader| net.consensus(0).seems_live(leader))
        );
        net.world().frozen.clear();
        net.advance(2, 3000).await;
    });
}

#[test]
fn coming_leaders_that_freeze_together_cost_one_time_out_each() {
    run(16, 25, async |net| {
        net.advance(1, 3000).await;
        worst_entry_ms(net, 0, 8, 1000).await;
        let coming = net.consensus(0).leaders(4);
        net.world().frozen.extend(&coming);
        let submitter = (0..16).find(|validator| !coming.contains(validator)).unwrap();
        assert!(worst_entry_ms(net, submitter, 3, 6 * LEADER_MS).await < 4 * LEADER_MS + 300);
    });
}

#[test]
fn hostile_collectors_that_censor_and_show_certificates_to_few_only_slow_it() {
    run(16, 4, async |net| {
        net.advance(1, 3000).await;
        // Five in a row, so that some views have only hostile collectors at first.
        let hostile: Vec<_> = (8..13).map(|view| net.rotation.leader(view)).collect();
        let (honest, rotation) = (net.rotation.leader(0), net.rotation.clone());
        net.meddle(move |from, to, lane, message| {
            if !hostile.contains(&from) || hostile.contains(&to) || lane != Lane::Engine {
                return Some(message);
            }
            match EngineMessage::decode(&message)? {
                EngineMessage::Certificate(_) => to % 4 == 0,
                EngineMessage::Vote { vote, .. } => {
                    let About { view, kind, .. } = About::read(&vote)?;
                    kind == Kind::Notarize && rotation.leader(view) == from
                }
                EngineMessage::Resolver(_) => false,
                _ => true,
            }
            .then_some(message)
        });
        assert!(worst_entry_ms(net, honest, 24, 4 * LEADER_MS).await < LEADER_MS);
    });
}

#[test]
fn a_leader_that_spoils_or_hides_its_block_loses_only_its_own_view() {
    run(4, 5, async |net| {
        net.advance(1, 3000).await;
        net.meddle(|from, to, lane, message| match ConsensusMessage::decode(&message) {
            Some(ConsensusMessage::Block(block)) if lane == Lane::Log && from == 3 => {
                let mut block: RelayBlock = decode(&block).unwrap();
                block.entries.clear();
                block.header.time_ms += u64::from(to);
                Some(ConsensusMessage::Block(encode(&block).into()).encode())
            }
            _ => Some(message),
        });
        worst_entry_ms(net, 0, 8, 3 * LEADER_MS).await;
    });
}

#[test]
fn a_block_that_reaches_only_one_peer_is_pulled_in_time() {
    run(7, 6, async |net| {
        net.advance(1, 3000).await;
        let rotation = net.rotation.clone();
        net.meddle(move |from, to, lane, message| match ConsensusMessage::decode(&message) {
            Some(ConsensusMessage::Block(block)) if lane == Lane::Log => {
                let leader = rotation.leader(decode::<RelayBlock>(&block).unwrap().header.view);
                (from != leader || to == (leader + 1) % 7).then_some(message)
            }
            _ => Some(message),
        });
        assert!(worst_entry_ms(net, 0, 10, 3 * LEADER_MS).await < LEADER_MS);
        assert!(net.counted("pulls") > 0);
    });
}

#[test]
fn a_small_block_goes_whole_through_relayers_even_if_some_drop_it() {
    for droppers in [0, 12] {
        let policy = Config { direct_block_bytes: 100_000, ..Config::default() };
        run_with(policy, 37, 23, async |net| {
            net.advance(2, 3000).await;
            let copies = Arc::new(Mutex::new([0; 37]));
            let sent = copies.clone();
            net.meddle(move |from, _, lane, message| match ConsensusMessage::decode(&message) {
                Some(ConsensusMessage::Piece { relay, .. }) if lane == Lane::Log => {
                    sent.lock()[usize::from(from)] += 1;
                    (from >= droppers || relay).then_some(message)
                }
                _ => Some(message),
            });
            net.register_a_large_chain(0, ("large", 12 << 10), LEADER_MS / 2).await;
            net.advance(0, LEADER_MS / 2).await;
            let (copies, pulls) = (*copies.lock(), net.counted("pulls"));
            if droppers == 0 {
                assert_eq!(
                    (copies.iter().sum::<u32>(), copies.iter().max(), pulls),
                    (36, Some(&6), 0)
                );
            } else {
                assert!(pulls > 0);
            }
        });
    }
}

#[test]
fn a_clock_far_ahead_never_gets_onto_the_log_and_one_behind_stops_nobody() {
    for skew_ms in [30_000, -30_000] {
        run(4, 7, async |net| {
            net.crash(3);
            net.skews_ms[3] = skew_ms;
            net.start(3);
            net.advance(1, 6000).await;
            worst_entry_ms(net, 0, 6, 3 * LEADER_MS).await;
            let time_ms = net.state(0).unwrap().time_ms();
            assert!(time_ms.abs_diff(net.now_ms()) < 3 * LEADER_MS);
        });
    }
}

#[test]
fn a_stalled_network_stays_quiet_and_moves_on_when_it_heals() {
    run(40, 8, async |net| {
        net.advance(1, 3000).await;
        net.world().frozen.extend(0..14);
        net.sleep(5000).await;
        let top = net.top();
        let messages = net.world().messages;
        net.sleep(2200).await;
        // Two retries by 26 validators, each a vote and its certificates to 32 peers at most.
        assert!(net.world().messages - messages <= 2 * 26 * 4 * 32);
        assert_eq!(net.top(), top);
        net.world().frozen.remove(&0);
        net.until("it moves", 20 * LEADER_MS, |net| net.top() > top).await;
    });
}

#[test]
fn a_network_far_slower_than_the_time_outs_still_moves_and_then_recovers_its_speed() {
    for size in [4, 13] {
        run(size, 24, async |net| {
            net.advance(1, 3000).await;
            net.world().delay_ms = 2 * LEADER_MS;
            net.time_an_entry(0, 150 * LEADER_MS).await;
            worst_entry_ms(net, 0, 3, 60 * LEADER_MS).await;
            net.world().delay_ms = 0;
            worst_entry_ms(net, 0, 25, 30 * LEADER_MS).await;
            // A leader that freezes costs one ordinary time-out again.
            let next = net.consensus(0).leaders(3).into_iter().find(|&leader| leader != 0).unwrap();
            net.world().frozen.insert(next);
            assert!(worst_entry_ms(net, 0, 3, 3 * LEADER_MS).await < LEADER_MS + 300);
        });
    }
}

#[test]
fn junk_from_a_peer_stops_nothing() {
    run(4, 9, async |net| {
        net.advance(1, 3000).await;
        let mut flips = 0usize;
        net.meddle(move |from, _, _, message| {
            let mut bytes = message.to_vec();
            if from == 3 {
                flips += 7;
                let at = flips % bytes.len();
                bytes[at] ^= 1 << (flips % 8);
            }
            Some(bytes.into())
        });
        for round in 0..8u8 {
            for (lane, to) in [(Lane::Engine, 0), (Lane::Log, 1)] {
                (0..200).for_each(|len| net.inject(3, to, lane, vec![round; len].into()));
            }
            net.time_an_entry(0, 3 * LEADER_MS).await;
        }
    });
}

/// A view has three syncs in a row: the leader's vote, the others', and their votes to finalize.
#[test]
fn a_block_is_synced_while_its_votes_travel() {
    const SYNC_MS: u64 = 40;
    run(4, 46, async |net| {
        net.advance(1, 3000).await;
        for disk in &net.disks {
            let clock = net.context.child("slow");
            disk.set_sync_latency(move || clock.sleep(Duration::from_millis(SYNC_MS)));
        }
        net.time_an_entry(0, 3000).await;
        assert!(net.time_an_entry(0, 3000).await < 4 * SYNC_MS);
    });
}

/// The others are a bare quorum. Of the liars' messages only announcements and false intents arrive.
#[test]
fn liars_who_skip_their_views_and_forge_intents_hold_up_no_block_that_is_notarized() {
    crate::net::share_signature_work();
    run(16, 26, async |net| {
        net.advance(2, 5000).await;
        net.meddle(|from, _, lane, message| match EngineMessage::decode(&message) {
            _ if from >= 5 => Some(message),
            _ if lane != Lane::Engine => None,
            Some(EngineMessage::Intent { view, signature, again }) => {
                Some(EngineMessage::Intent { view: view + 1, signature, again }.encode())
            }
            Some(EngineMessage::Ready { .. }) => Some(message),
            _ => None,
        });
        for _ in 0..24 {
            let height = net.consensus(5).certified_height() + 1;
            let is_notarized = |net: &Net| net.consensus(5).certified_height() >= height;
            net.until("it is notarized", 7 * LEADER_MS, is_notarized).await;
            net.until("it is final", LEADER_MS / 2, |net| net.height(5) >= height).await;
        }
    });
}
