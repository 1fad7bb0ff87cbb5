//! One bad time server moves most clocks. That may cost time, but no block and no true answer.

use super::*;
use lattice_sim::{Setup, simulate};

pub fn set_clocks(world: &mut World, ahead_ms: u64) {
    world.machines.iter_mut().for_each(|machine| machine.set_skew_ms(ahead_ms as i64));
}

/// Every clock jumps ahead, until relay time has followed.
pub async fn jump(world: &mut World, by_ms: u64) {
    set_clocks(world, by_ms);
    let has_followed = |world: &World| {
        let is_ahead = |time_ms| time_ms + HOUR_MS > world.now_ms() + by_ms;
        world.handle(0).is_some_and(|one| is_ahead(one.state().time_ms()))
    };
    world.expect("relay time follows", 180_000, has_followed).await;
    world.run_heights(2).await;
}

fn setup(seed: u64) -> Setup {
    Setup { period_heights: PERIOD, ..Setup::new(seed, 4) }
}

#[test]
fn validators_that_start_with_clocks_ahead_delete_nothing() {
    simulate(&setup(53), async |world| {
        let truth = world.finalize_one(0).await;
        world.machines.iter_mut().for_each(Machine::crash);
        set_clocks(world, 48 * HOUR_MS);
        world.machines.iter_mut().for_each(Machine::start);
        world.run_heights(5 * PERIOD).await;
        world.expect_intact(0, &truth).await;
    })
    .unwrap();
}

#[test]
fn a_restart_does_not_make_a_validator_believe_a_jump() {
    simulate(&setup(54), async |world| {
        let truth = world.finalize_one(0).await;
        jump(world, 48 * HOUR_MS).await;
        for validator in 0..4 {
            world.machine(validator).kill();
            world.machine(validator).start();
            world.run_heights(5 * PERIOD).await;
        }
        world.require((0..4).any(|one| world.holds(one, &truth)), "a chunk is left anywhere");
        world.expect_intact(0, &truth).await;
    })
    .unwrap();
}

/// The clocks were wrong for about a minute, and are all right again.
fn disks_are_replaced_in_turn(jump_ms: u64) {
    simulate(&setup(55), async |world| {
        let truth = world.finalize_one(0).await;
        jump(world, jump_ms).await;
        set_clocks(world, 0);
        world.expect_intact(0, &truth).await;
        for validator in 0..4 {
            wipe(world, validator);
            world.expect("repair is done", 120_000, |world| is_done(world, validator)).await;
        }
        world.expect_intact(0, &truth).await;
    })
    .unwrap();
}

#[test]
fn repair_skips_no_block_after_a_jump_that_was_put_right() {
    disks_are_replaced_in_turn(48 * HOUR_MS);
}

#[test]
fn control_repair_skips_no_block_after_a_small_jump() {
    disks_are_replaced_in_turn(2 * HOUR_MS);
}

#[test]
fn a_block_that_was_saved_minutes_ago_is_not_called_expired_after_a_jump() {
    simulate(&setup(56), async |world| {
        world.run_heights(2).await;
        let truth = orphan(world);
        save(world, &truth, &[0, 1]).await;
        jump(world, 48 * HOUR_MS).await;
        set_clocks(world, 0);
        world.net().surrender(|packet| match message_of(packet) {
            Some(Message::Chunk { .. }) => Fate::Hold,
            _ => Fate::Deliver,
        });
        let answer = fetch(world, 0, &truth).await;
        world.net().release();
        world.expect_intact(0, &truth).await;
        assert_eq!(answer, Some(Missing::Unavailable), "while its chunks were slow");
    })
    .unwrap();
}

/// Disks are sized for a day of chunks, and for two after a jump. The network runs for 52 hours, with
/// a relay block every 50 s.
fn a_later_block_is_freed(jump_ms: u64) {
    simulate(&Setup { block_time_ms: 50_000, ..setup(57) }, async |world| {
        world.run_for(200_000).await;
        set_clocks(world, jump_ms);
        world.run_for(300_000).await;
        let lead_ms = world.handle(0).unwrap().state().time_ms().saturating_sub(world.now_ms());
        world.require(lead_ms + HOUR_MS > jump_ms, "relay time follows");
        set_clocks(world, 0);
        let truth = orphan(world);
        save(world, &truth, &[0, 1]).await;
        for _ in 0..2 * 52 {
            world.skip(HOUR_MS / 2).await;
            world.run_for(50).await;
        }
        world.require(world.checker().height() > 3000, "the relay chain has carried on");
        world.require(!(0..4).any(|one| world.holds(one, &truth)), "it is freed after 52 hours");
    })
    .unwrap();
}

#[test]
#[ignore = "slow"]
fn pruning_goes_on_after_a_jump_of_a_year_was_put_right() {
    a_later_block_is_freed(365 * 24 * HOUR_MS);
}

#[test]
#[ignore = "slow"]
fn control_pruning_goes_on_after_a_small_jump_was_put_right() {
    a_later_block_is_freed(2 * HOUR_MS);
}
