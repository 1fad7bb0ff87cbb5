//! The rules and limits of a scenario's toy chains.

use crate::scenario::{Chains, Producer};
use lattice_adversary::costly;
use lattice_devnet::Toy;
use lattice_executor::{Executor, toy};
use lattice_protocol::{Limits, Params, Registration, Rules};

/// Hosts differ in speed but share a genesis, so fuel limits allow for a machine this fast.
const MOST_ROUNDS_PER_MS: u32 = 400_000;

/// More than admission accepts.
const MOST_SLOW_FUNCTIONS: usize = 256;

/// How many rounds of work take a millisecond on this machine.
pub fn calibrate() -> u32 {
    toy::rounds_per_ms(&Executor::new()).min(MOST_ROUNDS_PER_MS)
}

/// With limits that fit the scenario's largest and dearest block. A hostile owner has the
/// default fuel on top of that.
pub fn registration_for(chain: &Toy, kind: &Chains) -> Registration {
    let bundle_bytes = kind.bundle_bytes[1];
    let rounds = (kind.cost_ms[1] * f64::from(MOST_ROUNDS_PER_MS)).ceil() as u32;
    let fuel = toy::fuel_for(rounds, bundle_bytes as usize);
    let limits = Limits { fuel, bundle_bytes, ..Limits::default() };
    let ample = Limits { fuel: fuel + Limits::default().fuel, ..limits };
    let memory_bytes = Params::default().caps.memory_bytes;
    let usual = Registration { interval_ms: kind.interval_ms, ..chain.registration(limits) };
    let rules = match kind.producer {
        Producer::SlowFuel => costly::chasing(chain.variant, ample, fuel),
        Producer::MemoryHog => {
            costly::chasing(chain.variant, Limits { memory_bytes, ..ample }, fuel)
        }
        _ => return usual,
    };
    Registration { rules, ..usual }
}

/// Rules that give the same heads. Each `salt` gives another module.
pub fn slow_to_compile(chain: &Toy, limits: Limits, salt: u64) -> Rules {
    costly::slow_to_compile(chain.variant, limits, MOST_SLOW_FUNCTIONS, salt)
}
