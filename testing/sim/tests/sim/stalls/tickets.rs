//! Blocks are included only once a quorum has committed to tickets for them.

use crate::play::{
    LIMIT_MS, Times, add_chains, assert_no_stall, load, play, setting, state, third, until_s,
    with_liars,
};
use lattice_adversary::Behaviour::{
    Censor, ForgeEntries, NoShow, WithholdChunks, WithholdCommitments, WithholdProposal,
};
use lattice_sim::Machine;

/// The liars file no commitments, so every honest one is needed.
#[test]
#[ignore = "long"]
fn junk_at_the_leaders_keeps_out_no_commitment() {
    let mut setup = with_liars(151, &[WithholdProposal, WithholdCommitments, ForgeEntries]);
    // With this seed some commitments fall due just before two hostile leaders.
    setup.seed = setting("SEED", 2);
    add_chains(&mut setup, 4, load(6000, 200, 1.0));
    // These only use up the tickets that everybody filed at the start.
    add_chains(&mut setup, 56, until_s(36, load(2000, 200, 1.0)));
    assert_no_stall(&setup, Times { lies_from_s: 0, duration_s: 180 });
}

/// A third are down until their tickets have run out. As they come back another third begin to
/// lie, and so hold half of the pending blocks' tickets.
#[test]
#[ignore = "long"]
fn blocks_with_the_fewest_tickets_are_approved_in_time() {
    const OUTAGE_S: u64 = 41;
    let mut setup = with_liars(100, &[WithholdProposal, NoShow, Censor, WithholdChunks]);
    add_chains(&mut setup, 4, load(6000, 200, 100.0));
    add_chains(&mut setup, 56, until_s(OUTAGE_S + 1, load(2000, 200, 1.0)));
    let absent = usize::from(setup.validators - third(&setup))..;
    let times = Times { lies_from_s: OUTAGE_S, duration_s: 90 };
    let mut fewest = usize::MAX;
    let waits = play(&setup, times, async |world, at_ms| {
        let switch = if at_ms < OUTAGE_S * 1000 { Machine::kill } else { Machine::start };
        world.machines[absent.clone()].iter_mut().for_each(switch);
        fewest = state(world, 0).pending().map(|block| block.tickets).fold(fewest, usize::min);
    });
    assert_eq!(fewest, absent.start, "the tickets of those who were down must have run out");
    waits.assert_under(LIMIT_MS);
}
