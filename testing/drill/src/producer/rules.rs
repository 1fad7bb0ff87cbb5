//! The rules and limits of a scenario's toy chains.

use super::work;
use crate::scenario::{Chains, Producer};
use lattice_adversary::{
    costly,
    shapes::{SHAPES, Shape},
};
use lattice_devnet::Toy;
use lattice_executor::{MAX_CODE_BYTES, MAX_FUNCTION_BYTES, admit, toy};
use lattice_protocol::{Limits, PART_BYTES, Params, Registration, Rules, USUAL_BUNDLE_BYTES};
use lattice_scenario::reservation_for;

/// Hosts differ in speed but share a genesis, so fuel limits allow for a machine this fast.
const MOST_ROUNDS_PER_MS: u32 = 400_000;

/// The largest bundle and the work program's tree fit.
const PART_MEMORY_BYTES: u64 = 16 << 20;

/// The shapes that take longest to prepare, and most memory once prepared.
const WORST_SHAPES: [&str; 2] = ["long conversions", "tall growth"];

/// How many rounds of work take a millisecond on this machine, compiled if validators can do
/// that. Blocks that they interpret take longer than the scenario says, and never less.
pub fn calibrate() -> u32 {
    const ROUNDS: u32 = 3_000_000;
    let Some(sandbox) = lattice_sandbox::Sandbox::own() else { return MOST_ROUNDS_PER_MS };
    let limits = lattice_executor::Limits { fuel: toy::fuel_for(ROUNDS, 4), memory_bytes: 1 << 20 };
    let rules = lattice_sandbox::Rules { hash: [0; 32], module: toy::module(0).into(), limits };
    _ = sandbox.compile(&rules);
    let mut times = [(); 5].map(|()| {
        let mut run = sandbox.start(rules.clone(), [0; 32], ROUNDS.to_le_bytes().to_vec().into());
        run.finish().expect("this machine can run rules");
        run.cpu_time()
    });
    times.sort();
    ((f64::from(ROUNDS) / times[2].as_secs_f64() / 1e3) as u32).clamp(1, MOST_ROUNDS_PER_MS)
}

/// The rounds of a block that is to take `cost_ms`. On a machine so fast that they would not fit the
/// cap on fuel, the block takes less.
pub fn rounds_for(cost_ms: f64, rounds_per_ms: u32) -> u32 {
    ((cost_ms * f64::from(rounds_per_ms)).ceil() as u64).min(most_rounds()) as u32
}

fn most_rounds() -> u64 {
    let for_the_bundle = toy::fuel_for(0, USUAL_BUNDLE_BYTES as usize);
    let for_a_round = toy::fuel_for(1, 0) - toy::fuel_for(0, 0);
    (Params::default().caps.fuel - for_the_bundle) / for_a_round
}

/// What the report must say if [`rounds_for`] makes this block cheaper than the scenario asks.
pub fn shortening(cost_ms: f64, rounds_per_ms: u32) -> Option<String> {
    let most_ms = most_rounds() as f64 / f64::from(rounds_per_ms);
    (cost_ms > most_ms).then(|| {
        format!("blocks were cut to {most_ms:.0} ms, which is all that the cap on fuel allows here")
    })
}

/// With limits that fit the scenario's largest and dearest block. A hostile owner has the
/// default fuel on top of that.
pub fn registration_for(chain: &Toy, kind: &Chains) -> Registration {
    let bundle_bytes = kind.bundle_bytes[1];
    let (interval_ms, reservation) =
        (kind.interval_ms, reservation_for(kind.run_ms()[1], kind.peak()));
    if kind.part_count().get() > 1 {
        let usual =
            Registration::new(chain.name.clone(), chain.key.public(), in_parts(chain, kind));
        return Registration { interval_ms, reservation, ..usual };
    }
    if let Some([_, most_ms]) = kind.work_ms {
        let fuel = work::fuel_for(work::steps_for(most_ms), bundle_bytes);
        let limits = Limits { fuel, bundle_bytes, ..Limits::default() };
        let rules = Rules { module: work::module(chain.variant).into(), limits };
        let usual = Registration::new(chain.name.clone(), chain.key.public(), rules);
        return Registration { interval_ms, reservation, ..usual };
    }
    let rounds = rounds_for(kind.run_ms()[1], MOST_ROUNDS_PER_MS);
    let fuel = toy::fuel_for(rounds, bundle_bytes as usize);
    let limits = Limits { fuel, bundle_bytes, ..Limits::default() };
    let caps = Params::default().caps;
    let ample = Limits { fuel: fuel + Limits::default().fuel, ..limits }.capped(caps);
    let memory_bytes = caps.memory_bytes;
    let usual = Registration { interval_ms, reservation, ..chain.registration(limits) };
    let rules = match kind.producer {
        Producer::SlowFuel => costly::chasing(chain.variant, ample, fuel),
        Producer::MemoryHog => {
            costly::chasing(chain.variant, Limits { memory_bytes, ..ample }, fuel)
        }
        Producer::HostileModule => admitted_shape(chain, limits),
        Producer::LargestModule => {
            let shape = Shape::named(WORST_SHAPES[chain.variant as usize % WORST_SHAPES.len()]);
            costly::shaped(chain.variant, limits, shape, MAX_CODE_BYTES, 0)
        }
        _ => return usual,
    };
    Registration { module_quota: rules.usual_quota(), rules, ..usual }
}

/// Each part reads the whole bundle, and does its share of the work.
fn in_parts(chain: &Toy, kind: &Chains) -> Rules {
    let (parts, bundle_bytes) = (kind.part_count().get(), kind.bundle_bytes[1]);
    let (source, part_fuel) = match kind.work_ms {
        Some([_, most_ms]) => {
            let steps = work::steps_for(kind.part_ms(most_ms));
            (work::source(chain.variant), work::fuel_for(steps, bundle_bytes))
        }
        None => {
            let rounds = rounds_for(kind.run_ms()[1], MOST_ROUNDS_PER_MS) / u32::from(parts);
            (toy::source(chain.variant), toy::fuel_for(rounds, bundle_bytes as usize))
        }
    };
    let [fuel, memory_bytes] = [part_fuel, PART_MEMORY_BYTES].map(|one| one * u64::from(parts));
    let limits = Limits { fuel, memory_bytes, bundle_bytes };
    Rules { module: toy::with_parts(&source).into(), limits }
}

/// The chain's own shape, or the next that admission accepts. Neighbouring chains have them all.
fn admitted_shape(chain: &Toy, limits: Limits) -> Rules {
    let bounds = lattice_executor::Limits { fuel: limits.fuel, memory_bytes: limits.memory_bytes };
    let shapes = SHAPES.iter().cycle().skip(chain.variant as usize % SHAPES.len());
    let mut all = shapes.map(|it| costly::shaped(chain.variant, limits, it, MAX_FUNCTION_BYTES, 0));
    all.find(|rules| admit(&rules.module, bounds).is_ok()).expect("the shapes go round for ever")
}

/// Rules that give the same heads, and fill one chain update with the shape that is slowest to
/// prepare. Each `salt` gives another module.
pub fn slow_to_prepare(chain: &Toy, limits: Limits, salt: u64) -> Rules {
    costly::shaped(chain.variant, limits, Shape::named(WORST_SHAPES[0]), PART_BYTES, salt)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_that_the_cap_shortens_is_reported_and_the_briefs_blocks_never_are() {
        assert!(shortening(16_000.0, 200_000).is_some_and(|what| what.contains("9999 ms")));
        assert_eq!(shortening(16_000.0, 100_000), None);
        assert_eq!(shortening(100.0, MOST_ROUNDS_PER_MS), None);
    }
}
