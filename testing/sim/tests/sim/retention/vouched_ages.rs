//! Bug 85: a disk that has not seen a ruling grow old takes its age from its peers.

use super::*;
use lattice_validator::wire::OldHeights;

async fn expect_refusal(world: &World, asked: ValidatorIndex, truth: &Truth, is: Option<Missing>) {
    assert_eq!(refusal(world, asked, truth).await, is, "at validator {asked}");
}

/// `from` tells `to` that every height is as old as can be.
fn lie(world: &World, from: ValidatorIndex, to: ValidatorIndex) {
    let heights: OldHeights = std::array::from_fn(|_| u64::MAX);
    let bytes = encode(&Message::Ages(Box::new(heights))).into();
    assert!(world.net().inject(Packet { from, to, lane: Lane::Duty, bytes }));
}

/// These give no true ages from now on.
fn silence(world: &World, liars: &'static [ValidatorIndex]) {
    world.net().surrender(move |packet| match decode(&packet.bytes) {
        Ok(Message::Ages(_)) if liars.contains(&packet.from) => Fate::Lose,
        _ => Fate::Deliver,
    });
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
    liars.repeat(3).into_iter().for_each(|liar| lie(world, liar, wiped));
    world.expect_health(60_000).await;
}

/// With the liars' word and relay time on its side, one honest age that is too great would do.
#[test]
fn liars_wrong_clocks_and_new_disks_end_no_day_early() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(29, 7) }, async |world| {
        let truth = world.finalize_one(0).await;
        let day_over_ms = world.now_ms() + 24 * HOUR_MS;
        set_clocks_ahead(world).await;
        silence(world, &[5, 6]);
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
fn one_false_age_too_many_ends_no_day_while_relay_time_is_right() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(30, 4) }, async |world| {
        let truth = world.finalize_one(0).await;
        silence(world, &[2, 3]);
        wipe_among(world, &[2, 3], 0).await;
        expect_refusal(world, 0, &truth, None).await;
    })
    .unwrap();
}

/// This is beyond what is promised, and the answer is wrong. But nothing may be lost by it.
#[test]
fn false_ages_that_are_believed_keep_no_chunk_from_being_restored() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(31, 4) }, async |world| {
        let truth = world.finalize_one(0).await;
        set_clocks_ahead(world).await;
        silence(world, &[2, 3]);
        wipe_among(world, &[2, 3], 0).await;
        expect_refusal(world, 0, &truth, Some(Missing::Expired)).await;
        world.run_heights(PRUNING_HEIGHTS).await;
        assert_eq!(holders(world, &truth), [0, 1, 2, 3]);

        world.net().release();
        restart_all(world).await;
        expect_refusal(world, 0, &truth, None).await;
    })
    .unwrap();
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
        silence(world, &[5, 6]);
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
        silence(world, &[3]);
        for (one, copy) in (0..).zip(&copies) {
            world.machine(one).kill();
            world.machine(one).disk.restore(copy);
            world.machine(one).start();
            world.expect_health(60_000).await;
            lie(world, 3, one);
        }
        wipe_among(world, &[3], 2).await;
        for asked in 0..3 {
            expect_refusal(world, asked, &truth, None).await;
        }
    })
    .unwrap();
}

/// Enough chunks are left to rebuild it, since each of the two was off for a part of its day.
#[test]
fn a_holder_that_was_switched_off_calls_a_bundle_expired_with_the_others() {
    simulate(&Setup { period_heights: PERIOD, ..Setup::new(34, 4) }, async |world| {
        let truth = world.finalize_one(0).await;
        switch_off_for(world, 1, 3 * HOUR_MS).await;
        switch_off_for(world, 0, 22 * HOUR_MS).await;
        world.age(HOUR_MS).await;
        assert_eq!(holders(world, &truth), [0, 1]);
        for asked in 0..4 {
            expect_refusal(world, asked, &truth, Some(Missing::Expired)).await;
        }
    })
    .unwrap();
}
