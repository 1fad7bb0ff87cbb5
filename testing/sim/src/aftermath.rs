//! What some seeds play once their network has recovered: wrong clocks, new disks and a whole day.
//!
//! The storm has left blocks of every kind on the disks, and none of this may lose one.

use crate::{Machine, Setup, World, storm::expect_all_intact};
use lattice_protocol::ValidatorIndex;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

const HOUR_MS: u64 = 3_600_000;
/// The relay chain doubts a jump of the clocks for a minute.
const STEP_MS: u64 = 240_000;

/// Pruning takes five periods to watch, which is too dear in a large network or with long ones.
pub(crate) fn is_played(setup: &Setup) -> bool {
    setup.seed.is_multiple_of(2) && setup.validators <= 7 && setup.period_heights <= 12
}

/// Nothing was saved before `began_ms`.
pub(crate) async fn play(world: &mut World, setup: &Setup, began_ms: u64) {
    tracing::info!("SIM aftermath");
    // Every honest block is final. New disks learn that again, which must not count as a wait.
    world.checker().close_heights();
    let rng = &mut ChaCha8Rng::seed_from_u64(!setup.seed);
    // A wiped validator is faulty until it is repaired, and the liars may be all that are allowed.
    let may_wipe = setup.liars.is_empty();
    world.machines.iter_mut().for_each(|machine| machine.lie_from_ms(u64::MAX));
    let ahead_ms = *[26, 72, 365 * 24].choose(rng).expect("hours") * HOUR_MS;
    set_clocks(world, ahead_ms, rng.random()).await;
    let follows = |world: &World| {
        let is_ahead = |time_ms| time_ms + HOUR_MS > world.now_ms() + ahead_ms;
        world.handle(0).is_some_and(|handle| is_ahead(handle.state().time_ms()))
    };
    world.expect("relay time follows the clocks", STEP_MS, follows).await;
    for is_put_right in [false, true] {
        if is_put_right {
            set_clocks(world, 0, rng.random()).await;
        }
        let wipes = may_wipe && rng.random();
        for validator in 0..setup.validators {
            if wipes || rng.random() {
                restart(world, validator, wipes).await;
            }
        }
        world.run_heights(5 * setup.period_heights).await;
    }
    world.age_until(began_ms + 24 * HOUR_MS - 600_000).await;
    expect_all_intact(world).await;
}

async fn set_clocks(world: &mut World, ahead_ms: u64, is_at_a_start: bool) {
    if is_at_a_start {
        world.machines.iter_mut().for_each(Machine::crash);
    }
    world.machines.iter_mut().for_each(|machine| machine.set_skew_ms(ahead_ms as i64));
    world.machines.iter_mut().for_each(Machine::start);
    world.expect_health(STEP_MS).await;
}

async fn restart(world: &mut World, validator: ValidatorIndex, is_wiped: bool) {
    let machine = world.machine(validator);
    machine.crash();
    if is_wiped {
        machine.disk.wipe();
    }
    machine.start();
    let is_back = |world: &World| {
        let status = world.handle(validator).map(|handle| handle.status());
        status.is_some_and(|status| status.synced && (!is_wiped || status.repair.missing == 0))
    };
    world.expect("it is back", STEP_MS, is_back).await;
}
