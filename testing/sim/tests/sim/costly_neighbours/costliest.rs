//! The costliest allowances that a genesis accepts, on validators with just the workers that it states.
//! Every chain is hostile, and spends all its fuel in the slowest way.

use super::*;
use lattice_protocol::WINDOW;
use lattice_relay::{calm_pending_ms, checkers_for};
use lattice_sim::Setup;
use std::cell::Cell;

/// Chains that keep the workers full of checks that are just too short to count as slow.
const QUICK_CHAINS: usize = 2;
const QUICK_MS: u64 = 480;
/// The last blow comes when every chain has long had all that it may have pending.
const BLOW_TICK: u64 = 150;

#[derive(Clone, Copy, PartialEq)]
enum Blow {
    /// Each liar accuses another block, and then does not vote.
    FalseDisputes,
    /// From then on the first chain's blocks are invalid.
    InvalidBlocks,
}

fn stating(checkers: u32, mut setup: Setup) -> Setup {
    setup.least_checkers = Some(checkers);
    setup.hardware.as_mut().unwrap().checkers = checkers as usize;
    setup
}

/// Gives two liars valid blocks from `tip` on, as far as the chain's window goes. Gives the last.
fn smuggle_run(world: &World, chain: usize, mut tip: Tip, cost_ms: u64) -> Tip {
    let (producer, liars) = (&world.producers[chain], lying_backers(world, chain));
    let state = state(world, world.checker().honest()[0]);
    while tip.number < state.chain(&producer.chain.name).unwrap().finalized.number + WINDOW {
        let truth = make(world, chain, tip, None, cost_ms);
        producer.hand_in_to(&truth, liars.clone());
        tip = truth.header.body.tip();
    }
    tip
}

/// Each liar accuses one of the newest blocks that it has not backed, and that nobody has accused.
fn accuse_all(world: &World, liars: ValidatorIndex, chains: usize) {
    let state = state(world, liars);
    let names = Vec::from_iter(world.producers[..chains].iter().map(|it| &it.chain.name));
    let open = state.pending().filter(|it| names.contains(&&it.header.body.chain));
    let mut open = Vec::from_iter(open.filter(|block| block.dispute.is_none()));
    for liar in (0..liars).filter(|&liar| state.may_accuse(liar)) {
        let Some(at) = open.iter().rposition(|it| !it.backers.contains(&liar)) else { continue };
        accuse(world, liar, open.remove(at).serial);
    }
}

/// As many chains as the genesis takes with room for so many `blocks` each. All but the quick ones
/// have these limits.
fn longest_life_at(checkers: u32, limits: Limits, blocks: u64, blow: Blow) -> u64 {
    let mut setup = stating(checkers, with_liars(10, &[BackInvalid, NoShow]));
    let fits = |chains: &usize| checkers_for(*chains, limits, blocks) <= checkers;
    let chains = (1..).take_while(fits).last().unwrap();
    let slow = chains - QUICK_CHAINS.min(chains / 2);
    add_hostile_chains(&mut setup, chains, load(200, 2000, 0.0));
    let mut life_ms = 0;
    simulate(&setup, async |world| {
        world.run_heights(3).await;
        // The shortest that is granted to a chain with room for one block.
        let interval_ms = calm_pending_ms(world.validator_set().params());
        for chain in 0..slow {
            allow_every(world, chain, limits, interval_ms).await;
        }
        let tips = Vec::from_iter(world.producers.iter().map(|it| Cell::new(it.tip())));
        let attack = |world: &World, tick: u64| {
            for chain in (0..chains).filter(|_| tick.is_multiple_of(5)) {
                let cost_ms = if chain < slow { worst_ms(limits) } else { QUICK_MS };
                let is_invalid = blow == Blow::InvalidBlocks && chain == 0 && tick >= BLOW_TICK;
                if chain < slow {
                    smuggle(world, chain, is_invalid.then_some(Flaw::WrongHead), cost_ms);
                } else {
                    tips[chain].set(smuggle_run(world, chain, tips[chain].get(), cost_ms));
                }
                // The honest backers' share of the workers is kept full as well.
                let producer = &world.producers[chain];
                let junk = make(world, chain, producer.tip(), Some(Flaw::WrongHead), cost_ms);
                producer.hand_in_to(&junk, (3..10).collect());
            }
            if blow == Blow::FalseDisputes && tick >= BLOW_TICK && tick.is_multiple_of(20) {
                accuse_all(world, 3, slow);
            }
        };
        life_ms = longest_life_ms(world, BLOW_TICK + 400, attack).await;
        assert!(state(world, 3).recent_disputes().count() > 0, "the blow was never struck");
    })
    .unwrap();
    life_ms
}

fn assert_all_end_in_time(checkers: u32, limits: Limits) {
    for blow in [Blow::FalseDisputes, Blow::InvalidBlocks] {
        assert_promised(longest_life_at(checkers, limits, 1, blow));
    }
}

#[test]
#[ignore = "slow"]
fn three_checkers_end_all_that_they_admit() {
    assert_all_end_in_time(3, Limits::default());
    assert_all_end_in_time(3, Limits { fuel: caps().fuel, ..Limits::default() });
}

#[test]
#[ignore = "slow"]
fn sixteen_checkers_end_all_that_they_admit_at_the_default_limits() {
    assert_all_end_in_time(16, Limits::default());
}

#[test]
#[ignore = "slow"]
fn eight_checkers_end_all_that_they_admit_at_the_cap_on_fuel() {
    assert_all_end_in_time(8, Limits { fuel: caps().fuel, ..Limits::default() });
}

#[test]
#[ignore = "slow"]
fn eight_checkers_end_all_that_they_admit_at_the_cap_on_memory() {
    assert_all_end_in_time(8, Limits { memory_bytes: caps().memory_bytes, ..Limits::default() });
    assert_all_end_in_time(8, caps());
}

#[test]
#[ignore = "takes minutes"]
fn the_default_genesis_ends_sixty_hostile_chains_blocks_on_the_checkers_that_it_states() {
    let checkers = Params::default().least_checkers;
    for blow in [Blow::FalseDisputes, Blow::InvalidBlocks] {
        assert_promised(longest_life_at(checkers, Limits::default(), 3, blow));
    }
}

/// The default genesis states 157 checkers, and the reference hardware has three.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "it took")] // Open bug 41.
fn all_that_the_default_genesis_admits_ends_in_time_on_the_reference_hardware() {
    let mut setup = with_liars(7, &[BackInvalid]);
    let chains = add_hostile_chains(&mut setup, 36, load(6000, 2000, 0.0));
    setup.least_checkers = Some(Params::default().least_checkers);
    let mut life_ms = 0;
    simulate(&setup, async |world| {
        world.run_heights(3).await;
        for chain in chains.clone() {
            allow(world, chain, Limits::default()).await;
        }
        let cost_ms = worst_ms(Limits::default());
        let attack = |world: &World, tick: u64| {
            for chain in chains.clone().filter(|_| tick.is_multiple_of(15)) {
                smuggle(world, chain, None, cost_ms);
            }
        };
        life_ms = longest_life_ms(world, 60, attack).await;
    })
    .unwrap();
    assert_promised(life_ms);
}

/// Few validators are drawn for a block here, so most must run it for its dispute. One after another,
/// the disputes took 71 s.
#[test]
#[ignore = "slow"]
fn a_flood_of_false_disputes_on_one_chains_costliest_blocks_ends_in_time() {
    let mut setup = stating(22, with_liars(58, &[BackInvalid, NoShow]));
    (setup.soundness_bits, setup.period_heights) = (1, 30);
    add_hostile_chains(&mut setup, 1, load(200, 2000, 0.0));
    let (limits, liars) =
        (Limits { fuel: caps().fuel, ..Limits::default() }, crate::play::third(&setup));
    let mut life_ms = 0;
    simulate(&setup, async |world| {
        world.run_heights(3).await;
        allow(world, 0, limits).await;
        world
            .expect("its group has two liars", 200_000, |it| lying_backers(it, 0).len() == 2)
            .await;
        let attack = |world: &World, tick: u64| match tick {
            0 => _ = smuggle_run(world, 0, world.producers[0].tip(), worst_ms(limits)),
            _ if tick.is_multiple_of(5) => accuse_all(world, liars, 1),
            _ => {}
        };
        life_ms = longest_life_ms(world, 300, attack).await;
        let disputes = state(world, liars).recent_disputes().count();
        assert!(disputes >= 12, "{disputes} disputes are no flood");
    })
    .unwrap();
    assert_promised(life_ms);
}
