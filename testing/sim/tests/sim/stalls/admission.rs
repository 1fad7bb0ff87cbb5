//! Honest chains must be let in, even when others make their blocks late.

use crate::{
    hoard::Hoard,
    play::{
        LIMIT_MS, Times, add_chains, add_hostile_chains, assert_no_stall, load, network, play,
        with_liars,
    },
};
use lattice_adversary::Behaviour::{NoShow, OverCall, WithholdProposal};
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

/// Bug 358. Forty chains hoard valid blocks that take 3 s each.
#[test]
#[ignore = "long"]
#[should_panic(expected = "a block waited for")] // Open bug 358.
fn slow_chains_leave_a_late_chain_its_turn() {
    let mut setup = network(13);
    add_chains(&mut setup, 26, load(6000, 2000, 400.0));
    let times = Times { lies_from_s: 0, duration_s: 300 };
    assert_hoards_shut_nobody_out(setup, 40, load(6000, 2000, 3000.0), times);
}

/// Liars make each approval slow, although the workers have time to spare. So many chains are
/// registered that each has only its own window.
#[test]
#[ignore = "long"]
fn slow_approvals_do_not_shrink_a_window_below_its_chains_rate() {
    let mut setup = with_liars(100, &[WithholdProposal, NoShow, OverCall]);
    add_chains(&mut setup, 1, load(1000, 2000, 10.0));
    add_chains(&mut setup, 4, load(6000, 2000, 3000.0));
    add_hostile_chains(&mut setup, 150, load(6000, 2000, 0.0));
    assert_no_stall(&setup, Times { lies_from_s: 6, duration_s: 150 });
}
