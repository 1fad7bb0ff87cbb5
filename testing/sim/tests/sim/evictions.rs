//! Hostile chains keep the memory for runs full of valid blocks that overrun their time. No other
//! chain may be kept out of it, or its checks never end.

use crate::hoard::Hoard;
use crate::play::{Times, add_chains, add_hostile_chains, load, play, setting, with_liars};
use lattice_adversary::Behaviour::BackInvalid;
use lattice_protocol::ValidatorIndex;
use lattice_sim::{Flaw, Setup, World};

const PROMISED_MS: u64 = 60_000;
const VALIDATORS: ValidatorIndex = 7;
const LIARS: ValidatorIndex = 2;
/// A run reserves four times its bundle, so these decide whose reservation is the largest.
const SLOW_BUNDLE_BYTES: u32 = 100_000;
const SMALLER: u32 = 2000;
const LARGER: u32 = 200_000;

/// Plays six quick honest chains, and ten hostile ones that liars back, beside those of `setup`.
fn beside_hostile_chains(
    mut setup: Setup,
    hostile_bundle_bytes: u32,
    mut watch: impl FnMut(&World, u64),
) -> crate::play::Waits {
    add_chains(&mut setup, 6, load(3000, 2000, 10.0));
    let slow = load(6000, hostile_bundle_bytes, setting("HOSTILE_COST_MS", 10_000.0));
    let hostile = add_hostile_chains(&mut setup, setting("HOSTILE_CHAINS", 10), slow);
    let mut hoards: Vec<_> = hostile.map(|chain| Hoard::new(chain, 1000)).collect();
    hoards.iter_mut().for_each(|hoard| (hoard.size, hoard.backers_below) = (4, LIARS));
    play(&setup, Times { lies_from_s: 0, duration_s: 90 }, async |world, at_ms| {
        for hoard in &mut hoards {
            if hoard.is_empty() {
                hoard.refill(world, |producer, tip| producer.make(tip, None));
            }
            hoard.hand_in_what_is_due(world);
        }
        watch(world, at_ms);
    })
}

/// The honest chain makes a block every 12 s, whose check takes 2 s of one of three workers.
fn assert_a_slow_honest_chain_goes_on(hostile_bundle_bytes: u32) {
    let mut setup = with_liars(VALIDATORS, &[BackInvalid]);
    add_chains(&mut setup, 1, load(12_000, SLOW_BUNDLE_BYTES, 2000.0));
    beside_hostile_chains(setup, hostile_bundle_bytes, |_, _| {}).assert_under(PROMISED_MS);
}

#[test]
#[ignore = "slow"]
fn a_slow_honest_chain_goes_on_although_its_runs_are_the_largest() {
    assert_a_slow_honest_chain_goes_on(SMALLER);
}

/// The hostile chains bring just as much work.
#[test]
#[ignore = "slow"]
fn control_a_slow_honest_chain_goes_on_when_its_runs_are_not_the_largest() {
    assert_a_slow_honest_chain_goes_on(LARGER);
}

/// Two liars back one invalid block, whose check takes 2 s.
fn assert_an_invalid_block_is_thrown_out(hostile_bundle_bytes: u32) {
    const PLANTED_MS: u64 = 15_000;
    let mut setup = with_liars(VALIDATORS, &[BackInvalid]);
    let chain = add_hostile_chains(&mut setup, 1, load(6000, SLOW_BUNDLE_BYTES, 2000.0)).start;
    let (mut planted, mut pending_ms) = (None, 0);
    beside_hostile_chains(setup, hostile_bundle_bytes, |world, at_ms| {
        let producer = &world.producers[chain];
        if at_ms >= PLANTED_MS && planted.is_none() {
            let truth = producer.make(producer.tip(), Some(Flaw::WrongHead));
            producer.hand_in_to(&truth, (0..LIARS).collect());
            planted = Some(truth.id());
        }
        let state = crate::play::state(world, LIARS);
        if let Some(block) = planted.and_then(|id| state.pending_block(&id)) {
            pending_ms = state.time_ms() - block.timeline().included_ms;
        }
    });
    println!("the invalid block was pending for {pending_ms} ms");
    assert!((1..PROMISED_MS).contains(&pending_ms), "it was pending for {pending_ms} ms");
}

#[test]
#[ignore = "slow"]
fn an_invalid_block_is_thrown_out_although_its_run_is_the_largest() {
    assert_an_invalid_block_is_thrown_out(SMALLER);
}

#[test]
#[ignore = "slow"]
fn control_an_invalid_block_is_thrown_out_when_its_run_is_not_the_largest() {
    assert_an_invalid_block_is_thrown_out(LARGER);
}
