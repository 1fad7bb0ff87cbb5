//! Honest chains must be let in, even when others make their blocks late.

use crate::{
    hoard::Hoard,
    play::{LIMIT_MS, Times, add_chains, add_hostile_chains, load, network, play},
};
use lattice_sim::{Load, Setup};

fn assert_hoards_shut_nobody_out(mut setup: Setup, count: usize, load: Load, times: Times) {
    let slow = add_hostile_chains(&mut setup, count, load);
    let mut hoards: Vec<_> = slow.map(|chain| Hoard::new(chain, 60_000)).collect();
    let waits = play(&setup, times, async |world, at_ms| {
        for (place, hoard) in (0..).zip(&mut hoards).filter(|_| at_ms < times.duration_s * 1000) {
            // They begin one after another, within one interval.
            if hoard.is_empty() && at_ms >= place * 6000 / count as u64 {
                hoard.refill(world, |producer, tip| producer.make(tip, None));
            }
            hoard.hand_in_what_is_due(world);
        }
    });
    waits.assert_under(LIMIT_MS);
}

/// Forty chains hoard valid blocks that take 3 s each.
#[test]
#[ignore = "long"]
fn slow_chains_leave_a_late_chain_its_turn() {
    let mut setup = network(13);
    add_chains(&mut setup, 26, load(6000, 2000, 400.0));
    let times = Times { lies_from_s: 0, duration_s: 300 };
    assert_hoards_shut_nobody_out(setup, 40, load(6000, 2000, 3000.0), times);
}
