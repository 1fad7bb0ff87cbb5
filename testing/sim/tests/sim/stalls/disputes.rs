//! False disputes in which the liars abstain, so that every honest vote is needed.

use crate::play::{Times, add_chains, assert_no_stall, load, with_liars};
use lattice_adversary::Behaviour::{
    Censor, FalseDispute, ForgeEntries, JunkEntries, LoneDispute, SerialDispute, WithholdProposal,
};

#[test]
#[ignore = "long"]
fn junk_at_the_leaders_keeps_no_dispute_open() {
    let mut setup = with_liars(151, &[WithholdProposal, ForgeEntries, LoneDispute]);
    add_chains(&mut setup, 4, load(6000, 2000, 100.0));
    assert_no_stall(&setup, Times { lies_from_s: 6, duration_s: 240 });
}

#[test]
#[ignore = "long"]
fn junk_and_censors_keep_no_dispute_open_when_every_block_is_accused() {
    let mut setup = with_liars(151, &[WithholdProposal, ForgeEntries, Censor, FalseDispute]);
    add_chains(&mut setup, 1, load(6000, 200, 0.0));
    assert_no_stall(&setup, Times { lies_from_s: 6, duration_s: 180 });
}

#[test]
#[ignore = "long"]
fn junk_and_disputes_one_after_another_do_not_add_up() {
    let mut setup = with_liars(151, &[WithholdProposal, ForgeEntries, SerialDispute]);
    add_chains(&mut setup, 4, load(6000, 2000, 100.0));
    assert_no_stall(&setup, Times { lies_from_s: 6, duration_s: 240 });
}

/// The chain's blocks come faster than disputes end.
#[test]
#[ignore = "long"]
fn disputes_one_after_another_do_not_add_up() {
    let mut setup = with_liars(151, &[WithholdProposal, SerialDispute]);
    add_chains(&mut setup, 1, load(1000, 2000, 100.0));
    assert_no_stall(&setup, Times { lies_from_s: 6, duration_s: 150 });
}

#[test]
#[ignore = "long"]
fn entries_that_fill_the_leaders_intake_keep_no_dispute_open() {
    let mut setup = with_liars(100, &[WithholdProposal, JunkEntries, ForgeEntries, FalseDispute]);
    add_chains(&mut setup, 4, load(6000, 2000, 100.0));
    assert_no_stall(&setup, Times { lies_from_s: 6, duration_s: 60 });
}
