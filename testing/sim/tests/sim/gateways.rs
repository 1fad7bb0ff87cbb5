//! The gateway's core among real validators. Every seed has a chain with two gateways, and
//! `lattice-sim --gateways` plays more of these, which have little else.

use lattice_sim::{Counts, Plan, play};

fn play_all(seeds: std::ops::Range<u64>) -> Counts {
    let mut counts = Counts::default();
    for seed in seeds {
        let again =
            |failure| panic!("{failure:?}\n  again: lattice-sim --gateways --replay {seed}");
        counts += &play(&Plan::for_gateways(seed)).unwrap_or_else(again).counts;
    }
    counts
}

#[test]
fn two_seeds_end_every_post() {
    assert!(play_all(0..2).get("gateway:final") > 0);
}

/// It catches the planted bugs whose names begin with `gateway-`.
#[test]
#[ignore = "slow"]
fn a_batch_of_seeds_ends_every_post_and_meets_each_kind_of_answer() {
    let counts = play_all(0..32);
    for kind in ["WrongParent", "Contested", "Internal", "twin", "told_dropped", "told_orphaned"] {
        assert!(counts.get(&format!("gateway:{kind}")) > 0, "no seed has met {kind}");
    }
}

/// It catches the planted bugs whose names begin with `recover-`.
#[test]
#[ignore = "slow"]
fn no_lost_disk_signs_a_sibling_of_a_stored_block() {
    let again = |seed| format!("lattice-sim --gateways --lost-disks --replay {seed}");
    let taken_up = |seed| {
        let summary = play(&Plan::for_lost_disks(seed))
            .unwrap_or_else(|it| panic!("{it:?}\n  again: {}", again(seed)));
        summary.counts.get("gateway:taken_up")
    };
    assert!((0..16).map(taken_up).sum::<u64>() > 0, "no seed has lost a stored block");
}
