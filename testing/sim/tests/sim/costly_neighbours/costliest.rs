//! The costliest allowances that a genesis accepts, on validators with just the workers that it states.
//! Every chain is hostile, and has liars back blocks that take more than they declare.

use super::*;
use lattice_protocol::{CREDIT_MS, MAX_CPU_MS, Machines, Thresholds};
use lattice_relay::machines_for;
use lattice_sim::Setup;
use std::cell::Cell;

/// Chains whose short blocks keep to their time, and so can pause the others'.
const QUICK_CHAINS: usize = 2;
const QUICK_MS: u32 = 480;
const QUICK_INTERVAL_MS: u32 = 3000;
/// The last blow comes when every chain has long had all that it may have pending.
const BLOW_TICK: u64 = 150;
const BUNDLE_BYTES: u32 = 2000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Blow {
    /// Each liar accuses another block, and then does not vote.
    FalseDisputes,
    /// From then on the first chain's blocks are invalid.
    InvalidBlocks,
}

/// What every chain is allowed.
#[derive(Clone, Copy, Debug)]
struct Grant {
    cpu_ms: u32,
    interval_ms: u32,
    limits: Limits,
}

impl Grant {
    fn usual() -> Self {
        Self { cpu_ms: 800, interval_ms: 6000, limits: Limits::default() }
    }

    /// One block is its whole credit, so a lapse spares the validators no other.
    fn longest(limits: Limits) -> Self {
        Self { cpu_ms: MAX_CPU_MS, interval_ms: CREDIT_MS as u32, limits }
    }

    /// The most that keeps a block out of overtime, and the slowest use of all its fuel.
    fn costs_ms(self) -> [u64; 2] {
        [2 * u64::from(self.cpu_ms), worst_ms(self.limits).max(VERY_LONG_MS)]
    }
}

/// As many chains as a genesis takes that truthfully states so many workers, and then the `quick`.
fn filled(workers: u32, grant: Grant, quick: usize, mut setup: Setup) -> Setup {
    setup.machines = Machines { workers, ..Machines::default() };
    setup.hardware.as_mut().unwrap().checkers = workers as usize;
    let allowance = Allowance {
        limits: Limits { bundle_bytes: BUNDLE_BYTES, ..grant.limits },
        reservation: Reservation::full(grant.cpu_ms),
        interval_ms: grant.interval_ms,
        burst: 16,
        module_quota: 0,
    };
    let reservation = Reservation::full(QUICK_MS);
    let quick = vec![Allowance { reservation, interval_ms: QUICK_INTERVAL_MS, ..allowance }; quick];
    let thresholds = Thresholds::new(setup.validators.into());
    let needs = |count| machines_for(thresholds, [vec![allowance; count], quick.clone()].concat());
    let chains = (1..).take_while(|&count| needs(count).workers <= workers).last().unwrap();
    add_hostile_chains(&mut setup, chains, load(grant.interval_ms, BUNDLE_BYTES, 0.0));
    add_hostile_chains(&mut setup, quick.len(), load(QUICK_INTERVAL_MS, BUNDLE_BYTES, 0.0));
    setup
}

/// Gives two liars valid blocks from `tip` on, as far as the chain's window goes. Gives the last.
fn smuggle_run(world: &World, chain: usize, mut tip: Tip, cost_ms: u64) -> Tip {
    let (producer, liars) = (&world.producers[chain], lying_backers(world, chain));
    let state = state(world, world.checker().honest()[0]);
    let chain_state = state.chain(&producer.chain.name).unwrap();
    while tip.number < chain_state.finalized.number + chain_state.window() {
        let truth = make(world, chain, tip, None, cost_ms);
        producer.hand_in_to(&truth, liars.clone());
        tip = truth.header.body.tip();
    }
    tip
}

/// Each liar accuses one of the newest blocks that it has not backed, and that nobody has accused.
fn accuse_all(world: &World, liars: ValidatorIndex) {
    let state = state(world, liars);
    let mut open = Vec::from_iter(state.pending().filter(|block| block.dispute.is_none()));
    for liar in (0..liars).filter(|&liar| state.may_accuse(liar)) {
        let Some(at) = open.iter().rposition(|it| !it.backers.contains(&liar)) else { continue };
        accuse(world, liar, open.remove(at).serial);
    }
}

fn longest_life_at(
    (validators, workers): (ValidatorIndex, u32),
    grant: Grant,
    cost_ms: u64,
    blow: Blow,
) -> u64 {
    let setup =
        filled(workers, grant, QUICK_CHAINS, with_liars(validators, &[BackInvalid, NoShow]));
    let liars = crate::play::third(&setup);
    let (chains, mut life_ms) = (0..setup.chains.len() - QUICK_CHAINS, 0);
    let quick = chains.end..setup.chains.len();
    // A chain whose block lapses has none included later.
    let invalid_from = if cost_ms > 2 * u64::from(grant.cpu_ms) { 0 } else { BLOW_TICK };
    println!("{workers} workers, {} chains of {grant:?}, {cost_ms} ms, {blow:?}", chains.end);
    simulate(&setup, async |world| {
        world.run_heights(3).await;
        allow_all(world, chains.clone(), grant.limits, Some(grant.cpu_ms)).await;
        allow_all(world, quick.clone(), Limits::default(), Some(QUICK_MS)).await;
        let is_struck = Cell::new(false);
        let attack = |world: &World, tick: u64| {
            for chain in chains.clone().filter(|_| tick.is_multiple_of(5)) {
                let is_invalid = blow == Blow::InvalidBlocks && chain == 0 && tick >= invalid_from;
                smuggle(world, chain, is_invalid.then_some(Flaw::WrongHead), cost_ms);
                // The honest backers are kept busy as well.
                let producer = &world.producers[chain];
                let junk = make(world, chain, producer.tip(), Some(Flaw::WrongHead), cost_ms);
                producer.hand_in_to(&junk, (liars..validators).collect());
            }
            for chain in quick.clone().filter(|_| tick.is_multiple_of(5)) {
                smuggle(world, chain, None, QUICK_MS.into());
            }
            if blow == Blow::FalseDisputes && tick >= BLOW_TICK && tick.is_multiple_of(20) {
                accuse_all(world, liars);
            }
            let tally = || world.checker().tally();
            is_struck.set(is_struck.get() || tally().disputes + tally().invalid_included > 0);
        };
        life_ms = longest_life_ms(world, BLOW_TICK + 400, attack).await;
        assert!(is_struck.get(), "the blow was never struck");
    })
    .unwrap();
    life_ms
}

fn assert_all_end_in_time(workers: u32, grant: Grant) {
    let mut lives_ms = Vec::new();
    for cost_ms in grant.costs_ms() {
        let blows = [Blow::FalseDisputes, Blow::InvalidBlocks];
        lives_ms.extend(blows.map(|blow| longest_life_at((10, workers), grant, cost_ms, blow)));
    }
    lives_ms.into_iter().for_each(assert_promised);
}

#[test]
#[ignore = "slow"]
fn three_workers_end_all_that_they_admit_at_the_default_limits() {
    assert_all_end_in_time(3, Grant::usual());
}

#[test]
#[ignore = "slow"]
fn three_workers_end_all_that_they_admit_at_the_cap_on_time() {
    assert_all_end_in_time(3, Grant::longest(Limits { fuel: caps().fuel, ..Limits::default() }));
}

#[test]
#[ignore = "slow"]
fn the_default_genesis_ends_all_that_it_admits_at_the_cap_on_memory() {
    assert_all_end_in_time(Machines::default().workers, Grant::longest(caps()));
}

#[test]
#[ignore = "long"]
fn the_default_genesis_ends_all_that_it_admits_at_the_default_limits() {
    assert_all_end_in_time(Machines::default().workers, Grant::usual());
}

#[test]
#[ignore = "long"]
fn fourteen_workers_end_all_that_they_admit_at_the_cap_on_memory() {
    assert_all_end_in_time(14, Grant::longest(caps()));
}

/// A verdict takes only half of the honest validators here, but a lapse takes them all.
fn assert_all_lapse_in_time_among_many(interval_ms: u32) {
    let grant = Grant { interval_ms, ..Grant::longest(Limits::default()) };
    assert_promised(longest_life_at((43, 3), grant, VERY_LONG_MS, Blow::FalseDisputes));
}

#[test]
#[ignore = "long"]
fn a_larger_network_lapses_all_that_it_admits_in_time_if_one_block_is_a_credit() {
    assert_all_lapse_in_time_among_many(30_000);
}

#[test]
#[ignore = "long"]
fn a_larger_network_lapses_all_that_it_admits_in_time_if_two_blocks_are() {
    assert_all_lapse_in_time_among_many(15_000);
}

/// Few validators are drawn for a block here, so most must run it for its dispute. One after another,
/// the disputes took 71 s.
#[test]
#[ignore = "slow"]
fn a_flood_of_false_disputes_on_one_chains_costliest_blocks_ends_in_time() {
    let grant = Grant { interval_ms: 1000, ..Grant::longest(caps()) };
    let mut setup = filled(4, grant, 0, with_liars(58, &[BackInvalid, NoShow]));
    (setup.soundness_bits, setup.period_heights) = (1, 30);
    let (liars, mut life_ms) = (crate::play::third(&setup), 0);
    simulate(&setup, async |world| {
        world.run_heights(3).await;
        allow_all(
            world,
            0..1,
            Limits { fuel: caps().fuel, ..Limits::default() },
            Some(grant.cpu_ms),
        )
        .await;
        world
            .expect("its group has two liars", 200_000, |it| lying_backers(it, 0).len() == 2)
            .await;
        let attack = |world: &World, tick: u64| match tick {
            0 => _ = smuggle_run(world, 0, world.producers[0].tip(), grant.costs_ms()[0]),
            _ if tick.is_multiple_of(5) => accuse_all(world, liars),
            _ => {}
        };
        life_ms = longest_life_ms(world, 300, attack).await;
        let disputes = state(world, liars).recent_disputes().count();
        assert!(disputes >= 12, "{disputes} disputes are no flood");
    })
    .unwrap();
    assert_promised(life_ms);
}
