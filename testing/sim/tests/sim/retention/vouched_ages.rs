//! Bug 85: a disk that has not seen a ruling grow old takes its age from the relay chain's clock.

use super::*;
use lattice_protocol::Attestation;

async fn expect_refusal(world: &World, asked: ValidatorIndex, truth: &Truth, is: Option<Missing>) {
    assert_eq!(refusal(world, asked, truth).await, is, "at validator {asked}");
}

/// `from` tells every collector that two days have passed, and then two more.
fn lie(world: &World, from: ValidatorIndex) {
    let (set, now_ms) = (world.validator_set(), world.handle(from).unwrap().state().clock_ms());
    let votes = [now_ms, now_ms + 48 * HOUR_MS].map(|from_ms| {
        let step = Attestation::Clock { from_ms, to_ms: from_ms + 48 * HOUR_MS };
        step.vote(set, &world.machines[usize::from(from)].keys)
    });
    let bytes = bytes::Bytes::from(encode(&Message::Attest(votes.into())));
    for to in set.thresholds().indices() {
        world.net().inject(Packet { from, to, lane: Lane::Duty, bytes: bytes.clone() });
    }
}

/// Relay time then calls every earlier ruling old.
async fn set_clocks_ahead(world: &mut World) {
    world.machines.iter_mut().for_each(|machine| machine.set_skew_ms(48 * HOUR_MS as i64));
    let has_followed = |world: &World| {
        world.handle(0).is_some_and(|one| one.state().time_ms() > world.now_ms() + 47 * HOUR_MS)
    };
    world.expect("relay time follows", 180_000, has_followed).await;
}

/// The liars speak first, and more than once.
async fn wipe_among(world: &mut World, liars: &[ValidatorIndex], wiped: ValidatorIndex) {
    world.machine(wiped).kill();
    world.machine(wiped).disk.wipe();
    world.machine(wiped).start();
    world.expect("it has started", 10_000, |world| world.handle(wiped).is_some()).await;
    liars.repeat(3).into_iter().for_each(|liar| lie(world, liar));
    world.expect_health(60_000).await;
}

/// The liars' votes and relay time are all for an early end.
#[test]
fn liars_wrong_clocks_and_new_disks_end_no_day_early() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(29, 7) }, async |world| {
        let truth = world.finalize_one(0).await;
        let day_over_ms = world.now_ms() + 24 * HOUR_MS;
        set_clocks_ahead(world).await;
        for (left_ms, order) in [(12 * HOUR_MS, [0, 1, 2, 3, 4]), (HOUR_MS / 6, [4, 2, 0, 3, 1])] {
            world.age_until(day_over_ms - left_ms).await;
            for wiped in order {
                wipe_among(world, &[5, 6], wiped).await;
            }
        }
        for asked in 0..5 {
            expect_refusal(world, asked, &truth, None).await;
        }
        world.require(world.now_ms() < day_over_ms, "its day is not over");
        world.age_until(day_over_ms + 3 * HOUR_MS).await;
        for asked in 0..5 {
            expect_refusal(world, asked, &truth, Some(Missing::Expired)).await;
        }
    })
    .unwrap();
}

/// The second lie stands for an honest validator whose monotonic clock has run away.
#[test]
fn one_false_age_too_many_ends_no_day_and_keeps_no_chunk_from_being_restored() {
    for is_relay_time_right in [true, false] {
        simulate(&Setup { period_heights: PERIOD, ..Setup::new(30, 4) }, async |world| {
            let truth = world.finalize_one(0).await;
            if !is_relay_time_right {
                set_clocks_ahead(world).await;
            }
            wipe_among(world, &[2, 3], 0).await;
            wipe_among(world, &[2, 3], 0).await;
            world.run_heights(PRUNING_HEIGHTS).await;
            expect_refusal(world, 0, &truth, None).await;
            assert_eq!(holders(world, &truth), [0, 1, 2, 3]);
        })
        .unwrap();
    }
}

#[test]
fn a_block_that_is_included_late_lasts_a_day_from_then_on_new_disks() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(32, 7) }, async |world| {
        world.run_heights(1).await;
        let producer = world.producers[0].clone();
        let parent = producer.make(producer.tip(), None);
        let truth = producer.make(parent.header.body.tip(), None);
        save_again(world, &truth).await;
        world.age(20 * HOUR_MS).await;
        restart_all(world).await;
        let day_over_ms = world.now_ms() + 24 * HOUR_MS;
        [&parent, &truth].into_iter().for_each(|block| producer.hand_in(block));
        world.expect("it is final", 60_000, |world| world.checker().is_final(truth.id())).await;

        set_clocks_ahead(world).await;
        world.age_until(day_over_ms - HOUR_MS / 6).await;
        wipe_among(world, &[5, 6], 0).await;
        expect_refusal(world, 0, &truth, None).await;
    })
    .unwrap();
}

/// An old copy has an old running time, and old milestones to go with it.
#[test]
fn old_copies_of_the_disks_vouch_for_no_more_than_the_truth() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(33, 4) }, async |world| {
        world.run_heights(1).await;
        world.age(30 * HOUR_MS).await;
        let copies = [0, 1].map(|one| world.machine(one).disk.copy());
        world.age(10 * HOUR_MS).await;
        world.expect_health(60_000).await;
        let truth = world.finalize_one(0).await;
        let day_over_ms = world.now_ms() + 24 * HOUR_MS;
        set_clocks_ahead(world).await;
        world.age_until(day_over_ms - HOUR_MS / 6).await;
        for (one, copy) in (0..).zip(&copies) {
            world.machine(one).kill();
            world.machine(one).disk.restore(copy);
            world.machine(one).start();
            world.expect_health(60_000).await;
            lie(world, 3);
        }
        wipe_among(world, &[3], 2).await;
        for asked in 0..3 {
            expect_refusal(world, asked, &truth, None).await;
        }
    })
    .unwrap();
}

/// Each of the two was off for a part of its day.
#[test]
fn a_holder_that_was_switched_off_calls_a_bundle_expired_with_the_others() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(34, 4) }, async |world| {
        let truth = world.finalize_one(0).await;
        switch_off_for(world, 1, 3 * HOUR_MS).await;
        switch_off_for(world, 0, 22 * HOUR_MS).await;
        world.age(HOUR_MS).await;
        assert_eq!(holders(world, &truth), [0; 0]);
        for asked in 0..4 {
            expect_refusal(world, asked, &truth, Some(Missing::Expired)).await;
        }
    })
    .unwrap();
}
