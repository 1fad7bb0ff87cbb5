//! A network at the default settings on the reference hardware, and its honest blocks' waits.

use lattice_adversary::Behaviour;
use lattice_protocol::{Params, ValidatorIndex};
use lattice_relay::State;
use lattice_sim::{Conduct, Hardware, Journey, Load, Setup, World, simulate};
use std::sync::Arc;

/// Well inside the promised 60 s, since larger networks than the tests' are slower.
pub const LIMIT_MS: u64 = 40_000;
/// How long blocks may take after the last one was made.
const DRAIN_MS: u64 = 60_000;
pub const TICK_MS: u64 = 100;

pub fn setting<T: std::str::FromStr<Err: std::fmt::Debug>>(name: &str, usual: T) -> T {
    std::env::var(name).map_or(usual, |text| text.parse().unwrap())
}

/// It has no chains yet, and no liars.
pub fn network(validators: ValidatorIndex) -> Setup {
    let params = Params::default();
    Setup {
        chains: Vec::new(),
        block_time_ms: params.block_time_ms,
        period_heights: params.period_heights,
        hardware: Some(Hardware::REFERENCE),
        quick: true,
        ..Setup::new(setting("SEED", 1), setting("VALIDATORS", validators))
    }
}

/// The most liars that the network tolerates. They have the indices below this number.
pub fn third(setup: &Setup) -> ValidatorIndex {
    (setup.validators - 1) / 3
}

pub fn with_liars(validators: ValidatorIndex, behaviours: &[Behaviour]) -> Setup {
    let setup = network(validators);
    Setup { liars: (0..third(&setup)).map(|liar| (liar, behaviours.to_vec())).collect(), ..setup }
}

pub fn load(interval_ms: u32, bundle_bytes: u32, cost_ms: f64) -> Load {
    Load { interval_ms, bundle_bytes: [bundle_bytes; 2], cost_ms: [cost_ms; 2], ..Load::TINY }
}

pub fn until_s(seconds: u64, load: Load) -> Load {
    Load { active_ms: [0, seconds * 1000], ..load }
}

/// Adds honest chains whose blocks are spread evenly over their interval.
pub fn add_chains(setup: &mut Setup, count: u32, load: Load) {
    for place in 0..count {
        setup.chains.push(Conduct::Honest);
        setup.loads.push(Load { phase_ms: Some(place * load.interval_ms / count), ..load });
    }
}

/// Adds chains that make no blocks by themselves, so that the test can act for their producers.
pub fn add_hostile_chains(setup: &mut Setup, count: usize, load: Load) -> std::ops::Range<usize> {
    let first = setup.chains.len();
    setup.chains.extend(vec![Conduct::Flood; count]);
    setup.loads.extend(vec![until_s(0, load); count]);
    first..first + count
}

pub fn state(world: &World, validator: ValidatorIndex) -> Arc<State> {
    world.handle(validator).expect("it is up").state()
}

pub fn lie_from_ms(world: &mut World, ms: u64) {
    world.machines.iter_mut().for_each(|machine| machine.lie_from_ms(ms));
}

/// When the liars begin, and when the producers stop, counted from the producers' start.
#[derive(Clone, Copy)]
pub struct Times {
    pub lies_from_s: u64,
    pub duration_s: u64,
}

/// From each honest block's making to its finality, or to the run's end if it never became final.
pub struct Waits(Vec<u64>);

impl Waits {
    pub fn mean_ms(&self) -> u64 {
        self.0.iter().sum::<u64>() / self.0.len() as u64
    }

    fn longest_ms(&self) -> u64 {
        *self.0.iter().max().expect("honest blocks were made")
    }

    #[track_caller]
    pub fn assert_under(&self, limit_ms: u64) {
        assert!(self.longest_ms() < limit_ms, "a block waited for {} ms", self.longest_ms());
    }
}

/// Plays the load. `meddle` is called at every tick, with the time since the producers' start.
pub fn play(setup: &Setup, times: Times, mut meddle: impl AsyncFnMut(&mut World, u64)) -> Waits {
    let mut waits = Waits(Vec::new());
    let summary = simulate(setup, async |world| {
        lie_from_ms(world, u64::MAX);
        world.run_heights(3).await;
        let began_ms = world.now_ms();
        lie_from_ms(world, began_ms + times.lies_from_s * 1000);
        world.produce();
        let end_ms = began_ms + setting("DURATION_S", times.duration_s) * 1000;
        let is_final = |block: &Journey| block.final_ms.is_some();
        while world.checker().is_content() && world.now_ms() < end_ms + DRAIN_MS {
            if world.now_ms() >= end_ms {
                world.producers.iter().for_each(|producer| producer.retire());
                if world.checker().journeys().iter().all(is_final) {
                    break;
                }
            }
            let tick_ms = world.now_ms();
            meddle(world, tick_ms - began_ms).await;
            world.run_for((tick_ms + TICK_MS).saturating_sub(world.now_ms())).await;
        }
        let wait_ms = |block: &Journey| block.final_ms.unwrap_or(world.now_ms()) - block.made_ms;
        let blocks = world.checker().journeys();
        waits.0.extend(blocks.iter().map(wait_ms));
        println!("the slowest: {:?}", blocks.iter().max_by_key(|block| wait_ms(block)));
        let finals = blocks.iter().filter(|block| is_final(block)).count();
        println!("{finals} of {} honest blocks are final", blocks.len());
    });
    println!("{} validators, {:?}", setup.validators, summary.unwrap().tally);
    println!("the longest wait is {} ms, and the mean {} ms", waits.longest_ms(), waits.mean_ms());
    waits
}

/// For an attack that is all in the liars' behaviours.
#[track_caller]
pub fn assert_no_stall(setup: &Setup, times: Times) {
    let waits = play(setup, times, async |_, _| {});
    waits.assert_under(LIMIT_MS);
}
