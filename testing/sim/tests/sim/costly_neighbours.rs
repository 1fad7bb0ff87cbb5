//! What chains can do within their allowances, to each other and to their own included blocks.
//! Each runs on the reference hardware, with the default genesis.
//!
//!     cargo test -p lattice-sim --test sim costly_neighbours:: -- --nocapture

mod costliest;
mod lapses;

use crate::play::{add_chains, add_hostile_chains, load, network, setting, state, with_liars};
use lattice_adversary::Behaviour::{BackInvalid, NoShow};
use lattice_protocol::{
    Allowance, AllowanceChanges, ChainUpdate, Entry, KeySigned, Limits, MAX_CPU_MS, Params,
    Reservation, Serial, Signed, SigningKey, Tip, ValidatorIndex, Verdict, Votes,
};
use lattice_sim::{Flaw, PROMISED_WAIT_MS, Truth, World, simulate};
use std::{ops::Range, sync::Arc, time::Duration};

const TICK_MS: u64 = 100;
/// A run is given up once a block has waited this long.
const PATIENCE_MS: u64 = 300_000;
/// Longer than any test waits for a block.
const VERY_LONG_MS: u64 = 104_000;

fn caps() -> Limits {
    Params::default().caps
}

/// At 5.2 ns for a unit of the slowest fuel.
fn worst_ms(limits: Limits) -> u64 {
    limits.fuel * 52 / 10_000_000
}

/// A block whose rules run for `cost_ms`.
fn make(world: &World, chain: usize, parent: Tip, flaw: Option<Flaw>, cost_ms: u64) -> Arc<Truth> {
    let made = world.producers[chain].make(parent, flaw);
    let (header, bundle, chunks) = (made.header.clone(), made.bundle.clone(), made.chunks.clone());
    let cost = Duration::from_millis(cost_ms);
    let truth = Arc::new(Truth { header, bundle, chunks, flaw, cost });
    world.checker().made(truth.clone());
    truth
}

fn allowance(world: &World, chain: usize) -> Allowance {
    state(world, 0).chain(&world.producers[chain].chain.name).unwrap().allowance()
}

/// The registrar gives the chain this fuel and memory.
async fn allow(world: &mut World, chain: usize, limits: Limits) {
    allow_all(world, chain..chain + 1, limits, None).await;
}

/// The same for several chains, and perhaps with another time for a block.
async fn allow_all(world: &mut World, chains: Range<usize>, limits: Limits, cpu_ms: Option<u32>) {
    let Limits { fuel, memory_bytes, .. } = limits;
    let mut granted = Vec::new();
    for chain in chains {
        let (old, name) = (allowance(world, chain), world.producers[chain].chain.name.clone());
        let limits = Limits { fuel, memory_bytes, ..old.limits };
        let reservation = cpu_ms.map_or(old.reservation, Reservation::full);
        let (new, from_number) = (Allowance { limits, reservation, ..old }, Some(1));
        let update = ChainUpdate::SetAllowance {
            chain: name,
            sequence: 0,
            changes: AllowanceChanges::between(old, new),
            from_number,
        };
        let signed =
            KeySigned::new(world.validator_set(), &SigningKey::new(&world.registrar), update);
        world.handle(world.checker().honest()[0]).unwrap().submit_chain_update(signed).unwrap();
        world.producers[chain].chain.rules.limits = limits;
        world.producers[chain].chain.reservation = reservation;
        granted.push((chain, new));
    }
    let has_all =
        |world: &World| granted.iter().all(|&(chain, new)| allowance(world, chain) == new);
    world.expect("it is allowed", 60_000, has_all).await;
    world.run_for(1000).await;
}

/// The chain's owner asks for a longer interval, which counts as lowering its allowance.
async fn lengthen_interval(world: &mut World, chain: usize, interval_ms: u32) {
    let new = Allowance { interval_ms, ..allowance(world, chain) };
    let (producer, name) = (&world.producers[chain], world.producers[chain].chain.name.clone());
    let update = ChainUpdate::LowerAllowance {
        chain: name,
        sequence: 0,
        changes: AllowanceChanges::between(allowance(world, chain), new),
        from_number: None,
    };
    world.handle(0).unwrap().submit_chain_update(producer.sign(update)).unwrap();
    world.expect("it is lowered", 20_000, |world| allowance(world, chain) == new).await;
    world.run_for(1000).await;
}

fn lying_backers(world: &World, chain: usize) -> Vec<ValidatorIndex> {
    let (honest, producer) = (world.checker().honest(), &world.producers[chain]);
    let mut liars = state(world, honest[0]).backers(world.validator_set(), &producer.chain.name);
    liars.retain(|backer| !honest.contains(backer));
    liars.truncate(2);
    liars
}

/// Gives the chain's next block to two liars, who back it without running it to its end.
fn smuggle(world: &World, chain: usize, flaw: Option<Flaw>, cost_ms: u64) {
    let (producer, liars) = (&world.producers[chain], lying_backers(world, chain));
    producer.hand_in_to(&make(world, chain, producer.tip(), flaw, cost_ms), liars);
}

/// The honest chains work for 30 s. Gives their longest wait. `meddle` gets each tick's number.
async fn longest_honest_wait_ms(world: &mut World, mut meddle: impl FnMut(&World, u64)) -> u64 {
    world.produce();
    let is_open = |world: &World| world.checker().journeys().iter().any(|it| it.final_ms.is_none());
    for tick in 0..PATIENCE_MS / TICK_MS {
        if tick * TICK_MS >= 30_000 {
            world.producers.iter().for_each(|producer| producer.retire());
            if !is_open(world) {
                break;
            }
        }
        meddle(world, tick);
        world.run_for(TICK_MS).await;
    }
    let journeys = world.checker().journeys();
    let longest_ms = journeys.iter().map(|one| one.wait_ms(0, world.now_ms())).max().unwrap();
    let finals = journeys.iter().filter(|one| one.final_ms.is_some()).count();
    let disputes = state(world, 0).pending().filter(|block| block.is_disputed()).count();
    let stopped = world.counts().get("dropped:check_stopped");
    println!(
        "{finals} of {} honest blocks are final, and the longest wait is {longest_ms} ms; \
         {disputes} disputes are open, and {stopped} checks were stopped",
        journeys.len()
    );
    longest_ms
}

#[track_caller]
fn assert_promised(wait_ms: u64) {
    assert!(wait_ms < PROMISED_WAIT_MS, "it took {wait_ms} ms");
}

/// No validator lies. One chain's producer hands in two cheap blocks to two backers each, and their
/// two costly children to all. Each validator then owes a cheap one an approval.
fn wait_beside_one_owner(memory_bytes: u64) -> u64 {
    let mut setup = network(10);
    add_chains(&mut setup, 2, load(6000, 2000, 1.0));
    let hog = add_hostile_chains(&mut setup, 1, load(6000, 2000, 0.0)).start;
    let mut wait_ms = 0;
    simulate(&setup, async |world| {
        world.run_heights(3).await;
        allow(world, hog, Limits { memory_bytes, ..caps() }).await;
        lengthen_interval(world, hog, setting("INTERVAL_MS", 60_000)).await;
        let producer = world.producers[hog].clone();
        let group = state(world, 0).backers(world.validator_set(), &producer.chain.name);
        let (mut tip, costly) = (producer.tip(), (&group[..], VERY_LONG_MS));
        for (backers, cost_ms) in [(&group[..2], 1), (&group[2..4], 1), costly, costly] {
            let truth = make(world, hog, tip, None, cost_ms);
            producer.hand_in_to(&truth, backers.to_vec());
            tip = truth.header.body.tip();
            world.run_for(5).await;
        }
        wait_ms = longest_honest_wait_ms(world, |_, _| {}).await;
    })
    .unwrap();
    wait_ms
}

#[test]
fn a_check_that_waits_for_its_own_chains_memory_holds_up_no_other_chain() {
    assert_promised(wait_beside_one_owner(caps().memory_bytes));
}

#[test]
fn control_the_same_blocks_hold_up_nobody_while_memory_suffices() {
    assert_promised(wait_beside_one_owner(Limits::default().memory_bytes));
}

/// The honest chain's checks take 1 s, and may use all the memory that a chain may have. One hostile
/// chain keeps a long run going. Each of the others brings a block of 200 ms every 3 s, and all of
/// those together need less than half a worker. A liar accuses the first honest block.
fn wait_beside_quick_evictors(evictors: usize) -> u64 {
    let mut setup = with_liars(10, &[BackInvalid, NoShow]);
    add_chains(&mut setup, 1, load(6000, 2000, 1000.0));
    // With so many, each of eight chains at the caps may have three blocks pending, so the relay chain
    // does not throttle the evictors. The validators still have only three.
    let long = add_hostile_chains(&mut setup, 1, load(6000, 2000, 0.0)).start;
    let quick = add_hostile_chains(&mut setup, evictors, load(3000, 2000, 200.0));
    let (mut wait_ms, mut included) = (0, Vec::new());
    simulate(&setup, async |world| {
        world.run_heights(3).await;
        for chain in 0..quick.end {
            allow(world, chain, caps()).await;
        }
        // The accuser is about to be disabled, and the relay chain then takes no block that it backed.
        let spoiled = std::cell::RefCell::new(Vec::new());
        let attack = |world: &World, tick: u64| {
            if tick.is_multiple_of(15) {
                smuggle(world, long, None, VERY_LONG_MS);
            }
            for (place, chain) in (0..).zip(quick.clone()) {
                if (tick + place * 30 / evictors as u64).is_multiple_of(30) {
                    smuggle(world, chain, None, 200);
                    let accuses = |liar| !state(world, 0).may_accuse(liar);
                    let is_spoiled = lying_backers(world, chain).into_iter().any(accuses);
                    spoiled.borrow_mut().extend(is_spoiled.then_some(chain));
                }
            }
        };
        for tick in 0..300 {
            attack(world, tick);
            world.run_for(TICK_MS).await;
        }
        let mut has_accused = false;
        let meddle = |world: &World, tick| {
            attack(world, tick);
            has_accused = has_accused || accuse_the_honest_chain(world);
        };
        wait_ms = longest_honest_wait_ms(world, meddle).await;
        // Their last blocks may still be on their way.
        world.run_for(5000).await;
        let number = |chain: usize| {
            state(world, 0).chain(&world.producers[chain].chain.name).unwrap().included.number
        };
        included = quick
            .clone()
            .map(|it| number(it) + u64::from(spoiled.borrow().contains(&it)))
            .collect();
    })
    .unwrap();
    println!("the evictors had {included:?} blocks included");
    // Each hands in at least twenty.
    assert!(
        included.iter().all(|&blocks| blocks >= 20),
        "the evictors were throttled: {included:?}"
    );
    wait_ms
}

/// False while the chain has no pending block that some liar has not backed.
fn accuse_the_honest_chain(world: &World) -> bool {
    let (state, name) = (state(world, 0), &world.producers[0].chain.name);
    let Some(block) = state.pending().find(|block| block.header.body.chain == *name) else {
        return false;
    };
    let Some(liar) = (0..3).rev().find(|liar| !block.backers.contains(liar)) else { return false };
    accuse(world, liar, block.serial);
    true
}

fn accuse(world: &World, liar: ValidatorIndex, serial: Serial) {
    let votes = Votes { validator: liar, verdicts: vec![(serial, Verdict::Invalid)] };
    let identity = world.machines[usize::from(liar)].keys.seed.identity();
    let entry = Entry::Votes(Signed::new(world.validator_set(), &identity, votes));
    world.handle(liar).unwrap().consensus().submit(entry);
}

#[test]
#[ignore = "slow"]
fn quick_checks_cannot_evict_a_slow_honest_check_for_ever() {
    assert_promised(wait_beside_quick_evictors(6));
}

#[test]
fn control_the_long_run_alone_does_not_hold_it_up() {
    assert_promised(wait_beside_quick_evictors(0));
}

/// No validator lies. Hostile producers hand in invalid blocks that are just too short to count as
/// slow, three at a time, whenever a backer has room. The honest chain makes a block every 12 s, and
/// so needs under half of an equal share of the workers. Gives how many became final in 120 s.
fn blocks_beside_full_queues(cost_ms: f64) -> u64 {
    let mut setup = network(4);
    add_chains(&mut setup, 1, load(12_000, 100, cost_ms));
    let hostile = add_hostile_chains(&mut setup, 24, load(6000, 100, 480.0));
    let mut gained = 0;
    simulate(&setup, async |world| {
        world.run_heights(3).await;
        world.produce();
        let name = world.producers[0].chain.name.clone();
        let number = |world: &World| state(world, 0).chain(&name).unwrap().finalized.number;
        world.expect("its first block is final", 40_000, |world| number(world) > 0).await;
        let mut before = 0;
        for tick in 0..1400 {
            for chain in hostile.clone() {
                let producer = &world.producers[chain];
                let invalid = || make(world, chain, producer.tip(), Some(Flaw::WrongHead), 480);
                let header = invalid().header.clone();
                let is_open = |&one: &_| world.handle(one).unwrap().may_hand_in(&header).is_ok();
                let open: Vec<ValidatorIndex> = (0..setup.validators).filter(is_open).collect();
                for _ in 0..if open.is_empty() { 0 } else { 3 } {
                    producer.hand_in_to(&invalid(), open.clone());
                }
            }
            if tick == 200 {
                before = number(world);
            }
            world.run_for(TICK_MS).await;
        }
        gained = number(world) - before;
        println!("{gained} of 10 honest blocks became final in 120 s");
    })
    .unwrap();
    gained
}

#[test]
#[ignore = "slow"]
fn full_queues_do_not_shut_out_a_chain_whose_blocks_cost_more() {
    let finals = blocks_beside_full_queues(650.0);
    assert!(finals >= 5, "only {finals} of its blocks became final");
}

/// An equal share of three workers among 25 chains is 1,440 ms in 12 s.
#[test]
#[ignore = "slow"]
fn full_queues_leave_a_costly_chain_a_whole_equal_share() {
    let finals = blocks_beside_full_queues(1300.0);
    assert!(finals >= 9, "only {finals} of its blocks became final");
}

#[test]
#[ignore = "slow"]
fn control_full_queues_do_not_shut_out_a_cheap_chain() {
    assert!(blocks_beside_full_queues(100.0) >= 9);
}

/// The longest that any included block stays pending. `meddle` is called for `ticks` ticks.
async fn longest_life_ms(world: &mut World, ticks: u64, meddle: impl Fn(&World, u64)) -> u64 {
    let (mut longest_ms, witness) = (0, world.checker().honest()[0]);
    for tick in 0.. {
        if tick < ticks {
            meddle(world, tick);
        }
        world.run_for(TICK_MS).await;
        let state = state(world, witness);
        let oldest_ms = state.pending().map(|block| block.timeline().included_ms).min();
        longest_ms = longest_ms.max(oldest_ms.map_or(0, |ms| world.now_ms() - ms));
        let is_over = tick >= ticks + 50 && oldest_ms.is_none();
        if is_over || longest_ms >= PATIENCE_MS || !world.checker().is_content() {
            break;
        }
    }
    let counts = world.counts();
    let [included, checked, stopped] =
        ["relay:included", "done:checked", "dropped:check_stopped"].map(|name| counts.get(name));
    println!(
        "a block was pending for {longest_ms} ms; {included} were included, {checked} checks \
         finished, and {stopped} were stopped"
    );
    longest_ms
}

/// As in `scenarios/hostile-owners.toml`: the default fuel, spent in the slowest way, for 60 s.
#[test]
#[ignore = "slow"]
fn included_blocks_of_five_chains_at_the_default_limits_end_in_time() {
    let mut setup = with_liars(10, &[BackInvalid]);
    let hostile = add_hostile_chains(&mut setup, setting("CHAINS", 5), load(6000, 2000, 0.0));
    let mut life_ms = 0;
    simulate(&setup, async |world| {
        world.run_heights(3).await;
        for chain in hostile.clone() {
            allow(world, chain, Limits::default()).await;
        }
        let attack = |world: &World, tick: u64| {
            for chain in hostile.clone().filter(|_| tick.is_multiple_of(15)) {
                smuggle(world, chain, None, worst_ms(Limits::default()));
            }
        };
        life_ms = longest_life_ms(world, 600, attack).await;
    })
    .unwrap();
    assert_promised(life_ms);
}

#[test]
fn one_invalid_block_at_the_cap_on_fuel_ends_in_time() {
    let mut setup = with_liars(10, &[BackInvalid]);
    let chain = add_hostile_chains(&mut setup, 1, load(6000, 2000, 0.0)).start;
    let mut life_ms = 0;
    simulate(&setup, async |world| {
        world.run_heights(3).await;
        allow(world, chain, caps()).await;
        let attack =
            |world: &World, _| smuggle(world, chain, Some(Flaw::WrongHead), worst_ms(caps()));
        life_ms = longest_life_ms(world, 1, attack).await;
    })
    .unwrap();
    assert_promised(life_ms);
}

/// No validator lies. A chain with the caps on fuel and time hands in one valid block, which takes
/// all that time, beside a busy chain. The machines take `slowness` times as long as they should.
fn assert_a_slow_valid_block_is_included(slowness: u64) {
    let cost_ms = u64::from(MAX_CPU_MS);
    let mut setup = network(4);
    // At this load a period then lasts about as long as a busy network's does.
    setup.period_heights = 100;
    add_chains(&mut setup, 1, load(1000, 100, 1.0));
    let chain = add_hostile_chains(&mut setup, 1, load(6000, 100, 0.0)).start;
    let mut is_included = false;
    simulate(&setup, async |world| {
        world.run_heights(3).await;
        allow_all(world, chain..chain + 1, caps(), Some(MAX_CPU_MS)).await;
        world.machines.iter().for_each(|machine| machine.set_check_factor(slowness as f64));
        world.produce();
        let producer = world.producers[chain].clone();
        let truth = make(world, chain, producer.tip(), None, cost_ms);
        for _ in 0..(slowness * cost_ms + 30_000) / 2000 {
            producer.hand_in_to(&truth, (0..3).collect());
            world.run_for(2000).await;
            is_included = state(world, 0).chain(&producer.chain.name).unwrap().included.number > 0;
            if is_included {
                break;
            }
        }
    })
    .unwrap();
    assert!(is_included, "it was never included");
}

/// Its check must not outlast the time in which its backers' certificate is good.
#[test]
fn a_valid_block_at_the_cap_on_time_is_included_although_its_backers_are_five_times_too_slow() {
    [1, 5].into_iter().for_each(assert_a_slow_valid_block_is_included);
}
