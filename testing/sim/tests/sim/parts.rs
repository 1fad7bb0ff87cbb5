//! Blocks in parts are checked on several workers at once.

use crate::play::{Times, add_chains, load, network, play, with_liars};
use lattice_adversary::Behaviour::{ApproveBlindly, BackInvalid, FalseDispute};
use lattice_sim::{Conduct, Load};

const TIMES: Times = Times { lies_from_s: 0, duration_s: 20 };

fn heavy(parts: u8) -> Load {
    Load { parts: parts.try_into().unwrap(), ..load(4000, 20_000, 1600.0) }
}

/// A block is run twice in a row, by its backers and by its checkers.
#[test]
fn four_parts_spare_most_of_both_runs() {
    let [whole_ms, parted_ms] = [1, 4].map(|parts| {
        let mut setup = network(16);
        add_chains(&mut setup, 1, heavy(parts));
        play(&setup, TIMES, async |_, _| {}).mean_ms()
    });
    assert!(parted_ms + 2000 < whole_ms, "{parted_ms} ms in parts, and {whole_ms} ms whole");
}

/// The checker fails the run if an invalid block is final, or an honest validator punished.
#[test]
fn disputes_over_blocks_in_parts_end_rightly() {
    let mut setup = with_liars(7, &[BackInvalid, ApproveBlindly, FalseDispute]);
    add_chains(&mut setup, 1, heavy(4));
    setup.chains.push(Conduct::Invalid);
    setup.loads.push(heavy(8));
    let mut disabled = 0;
    let waits = play(&setup, TIMES, async |world, _| {
        let state = crate::play::state(world, 6);
        disabled = (0..2).filter(|&liar| state.is_disabled(liar)).count();
    });
    waits.assert_under(15_000);
    assert_eq!(disabled, 2);
}
