//! Backers who take a chain's blocks, send their heartbeats, and do nothing else.
//!
//!     cargo test -p lattice-sim --test sim idle_backers:: -- --nocapture

use crate::play::{Times, Waits, add_chains, load, network, play, setting, state};
use lattice_adversary::Behaviour::Silent;
use lattice_sim::{Load, PROMISED_WAIT_MS, simulate};

/// The producer has so many blocks to deliver at once, as a gateway has after a pause. The
/// backers whom it asks first lie, and no other validator does.
fn waits_of_a_burst(blocks: u64, liars: usize) -> Waits {
    let mut setup = network(31);
    // A liar's own validator would otherwise give the blocks up after 30 s, and tell the producer.
    setup.policy.backing_life_ms = 300_000;
    let burst = Load { active_ms: [0, 50 + blocks * 100], ..load(100, 2000, 1.0) };
    add_chains(&mut setup, 1, burst);
    let mut group = Vec::new();
    simulate(&setup, async |world| {
        world.run_heights(1).await;
        group = state(world, 0).backers(world.validator_set(), &world.producers[0].chain.name);
    })
    .unwrap();
    setup.liars =
        group[..setting("LIARS", liars)].iter().map(|&liar| (liar, vec![Silent])).collect();
    play(&setup, Times { lies_from_s: 0, duration_s: 90 }, async |_, _| {})
}

#[test]
#[ignore = "slow"]
fn the_waits_of_a_chains_blocks_for_their_backers_do_not_add_up() {
    waits_of_a_burst(16, 3).assert_under(PROMISED_WAIT_MS);
}

#[test]
fn control_one_block_soon_finds_other_backers() {
    waits_of_a_burst(1, 3).assert_under(10_000);
}

/// Each liar adds its own backing to the honest backers' certificate, and is forgiven for it.
#[test]
fn nor_do_they_among_eight_liars_who_share_in_each_certificate() {
    waits_of_a_burst(16, 8).assert_under(PROMISED_WAIT_MS);
}
