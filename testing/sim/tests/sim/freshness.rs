//! A validator answers from its state only while that is current, whatever its clock says.

use lattice_net::Lane;
use lattice_sim::{Fate, Setup, World, fuzz::Server, simulate};
use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

async fn status(world: &mut World, server: &Server, path: &str) -> u16 {
    let request = format!("GET {path} HTTP/1.1\r\nHost: here\r\nConnection: close\r\n\r\n");
    server.ask(world, request.into(), u64::MAX).await.unwrap()[9..12].parse().unwrap()
}

fn set_clocks(world: &mut World, skew_ms: i64) {
    (0..4).for_each(|validator| world.machine(validator).set_skew_ms(skew_ms));
}

fn is_current(world: &World) -> bool {
    let status = world.handle(0).unwrap().status();
    status.synced && status.lag_ms <= world.validator_set().params().stall_ms()
}

async fn expect_current_throughout(world: &mut World, ms: u64) {
    for _ in 0..ms / 100 {
        world.run_for(100).await;
        assert!(is_current(world), "it is not ready after {} ms", world.elapsed_ms());
    }
}

#[test]
fn a_validator_that_is_cut_off_is_not_ready_although_relay_time_is_ahead_of_its_clock() {
    simulate(&Setup::new(1, 4), async |world| {
        world.run_heights(3).await;
        let server = Server::new(world).unwrap();
        set_clocks(world, -600_000);
        expect_current_throughout(world, 60_000).await;

        world.net().cut_off(&[0], false);
        world.run_for(world.validator_set().params().stall_ms() + 1000).await;
        let name = world.handle(0).unwrap().state().chains().next().unwrap().name.clone();
        for path in ["/readyz".into(), format!("/v1/chains/{name}")] {
            assert_eq!(status(world, &server, &path).await, 503, "{path}");
        }
        world.net().heal();
        world.expect("it is ready again", 10_000, is_current).await;
    })
    .unwrap();
}

/// It hears everything, in order, and never goes long without a new block. But it hears it all late.
#[test]
fn a_validator_that_is_fed_old_blocks_slowly_is_not_ready() {
    simulate(&Setup::new(2, 4), async |world| {
        world.run_heights(3).await;
        set_clocks(world, -600_000);
        let stall_ms = world.validator_set().params().stall_ms();
        let (feed, fed) = std::sync::mpsc::channel();
        world.net().surrender(move |packet| {
            // Asking for blocks would bring it new ones.
            if packet.to == 0 {
                feed.send(packet.clone()).unwrap();
            }
            let is_lost = packet.to == 0 || (packet.from == 0 && packet.lane != Lane::Duty);
            if is_lost { Fate::Lose } else { Fate::Deliver }
        });
        let (mut steps, mut heights) = (std::collections::VecDeque::new(), Vec::new());
        for step in 0..6 * stall_ms / 50 {
            world.run_for(50).await;
            steps.push_back(Vec::from_iter(fed.try_iter()));
            if step % 2 == 1 {
                let due = steps.pop_front().into_iter().flatten();
                due.for_each(|packet| _ = world.net().inject(packet));
            }
            heights.push(world.handle(0).unwrap().status().height);
        }
        let lately = heights[heights.len() - (stall_ms / 100) as usize];
        assert!(heights.last() > Some(&lately), "it is still being fed");
        assert!(!is_current(world));
    })
    .unwrap();
}

#[test]
fn a_forward_step_of_all_clocks_stops_no_hand_in_and_reads_only_for_a_moment() {
    simulate(&Setup::new(3, 4), async |world| {
        world.run_heights(3).await;
        let truth = world.producers[0].make(world.producers[0].tip(), None);
        for step in 1..=3 {
            set_clocks(world, step * 20_000);
            let answer = world.handle(0).unwrap().may_hand_in(&truth.header);
            assert!(answer.is_ok(), "{answer:?}");
            world.run_for(3000).await;
            expect_current_throughout(world, 20_000).await;
        }
    })
    .unwrap();
}

/// A holder whose clock is an hour past relay time may have slept, and relay time follows a step only
/// after a minute. So it signs on a quorum's word that its state is current.
#[test]
fn a_forward_step_of_hours_holds_up_no_block() {
    let mut is_final = false;
    simulate(&Setup::new(5, 4), async |world| {
        world.run_heights(3).await;
        set_clocks(world, 2 * 3_600_000);
        let truth = world.producers[0].make(world.producers[0].tip(), None);
        for _ in 0..10 {
            world.producers[0].hand_in(&truth);
            world.run_for(2000).await;
        }
        is_final = world.checker().is_final(truth.id());
    })
    .unwrap();
    assert!(is_final, "it is not final 20 s after the step");
}

/// It may have helped to finalize a block that it no longer knows of.
#[test]
fn a_validator_names_no_height_between_its_restart_and_its_next_vote() {
    simulate(&Setup::new(4, 4), async |world| {
        world.run_heights(3).await;
        let is_stalled = Arc::new(AtomicBool::new(true));
        let stalled = is_stalled.clone();
        world.net().surrender(move |packet| match packet.lane {
            Lane::Log if stalled.load(Relaxed) => Fate::Lose,
            _ => Fate::Deliver,
        });
        world.run_for(5000).await;
        world.machine(0).crash();
        world.machine(0).start();
        for is_answered in [false, true] {
            world.run_for(10_000).await;
            let server = Server::new(world).unwrap();
            assert_eq!(status(world, &server, "/v1/chains/any/voucher").await == 200, is_answered);
            is_stalled.store(false, Relaxed);
        }
    })
    .unwrap();
}

/// Bug 118. The dashboard counts the validators that vote by this metric.
#[test]
fn the_metric_synced_says_what_readyz_says() {
    let synced = |world: &World| {
        let is_one = |line: &&str| line.contains("_synced{") && line.ends_with(" 1");
        world.metrics().lines().filter(is_one).count()
    };
    simulate(&Setup::new(1, 4), async |world| {
        world.run_heights(3).await;
        world.expect("all are synced", 5000, |world| synced(world) == 4).await;
        world.net().cut_off(&[0], false);
        world.run_for(world.validator_set().params().stall_ms() + 1000).await;
        assert_eq!((is_current(world), synced(world)), (false, 3));
        world.net().heal();
        world.expect("all are synced again", 10_000, |world| synced(world) == 4).await;
    })
    .unwrap();
}

/// For a minute every event loop keeps waking late, and slow syncs make each relay block take seconds.
#[test]
fn starved_validators_do_not_all_keep_asking_each_other_while_the_relay_chain_is_slow() {
    const SIZE: u16 = 49;
    let (mut questions, mut heights) = (0, 0);
    simulate(&Setup { quick: true, ..Setup::new(6, SIZE) }, async |world| {
        let sent = Arc::new(AtomicU64::new(0));
        let counted = sent.clone();
        world.net().tap(move |_, lane, bytes| {
            counted.fetch_add(crate::lag::is_question(lane, bytes).into(), Relaxed);
        });
        world.run_heights(3).await;
        world.run_for(10_000).await;
        let before = (sent.load(Relaxed), world.handle(0).unwrap().state().height());
        (0..SIZE).for_each(|validator| world.machine(validator).set_sync_ms(1500));
        for _ in 0..30 {
            (0..SIZE).for_each(|validator| world.machine(validator).pause());
            world.run_for(200).await;
            (0..SIZE).for_each(|validator| world.machine(validator).resume());
            world.run_for(1800).await;
        }
        // In rounds of one message from everybody to everybody.
        questions = (sent.load(Relaxed) - before.0) / u64::from(SIZE * (SIZE - 1));
        heights = world.handle(0).unwrap().state().height() - before.1;
        (0..SIZE).for_each(|validator| world.machine(validator).set_sync_ms(3));
    })
    .unwrap();
    assert!(heights >= 5 && questions <= 2, "{questions} questions each, in {heights} heights");
}
