//! A toy chain: its registration, and its blocks.

use crate::scenario::{Chains, Producer};
use bytes::Bytes;
use lattice_adversary::costly;
use lattice_client::Draft;
use lattice_executor::{Executor, toy};
use lattice_protocol::{
    ChainName, Digest, Head, Limits, Params, Registration, Rules, Seed, SigningKey, Tip,
    ValidatorSet,
};

/// Hosts differ in speed but share a genesis, so fuel limits allow for a machine this fast.
const MOST_ROUNDS_PER_MS: u32 = 400_000;

/// More than admission accepts.
const MOST_SLOW_FUNCTIONS: usize = 256;

#[derive(Clone)]
pub struct Toy {
    pub name: ChainName,
    /// Each variant is another module.
    variant: u64,
    pub key: SigningKey,
}

/// A bundle, and the head that it leads to.
#[derive(Clone)]
pub struct Work {
    pub bundle: Bytes,
    pub head: Head,
}

impl Toy {
    pub fn new(name: ChainName, variant: u64, seed: &Seed) -> Self {
        Self { name, variant, key: SigningKey::new(seed) }
    }

    /// How many rounds of work take a millisecond on this machine.
    pub fn calibrate() -> u32 {
        toy::rounds_per_ms(&Executor::new()).min(MOST_ROUNDS_PER_MS)
    }

    pub fn registration(&self, limits: Limits) -> Registration {
        let rules = Rules { module: toy::module(self.variant).into(), limits };
        Registration::new(self.name.clone(), self.key.public(), rules)
    }

    /// With limits that fit the scenario's largest and dearest block. A hostile owner has the
    /// default fuel on top of that.
    pub fn registration_for(&self, kind: &Chains) -> Registration {
        let bundle_bytes = kind.bundle_bytes[1];
        let rounds = (kind.cost_ms[1] * f64::from(MOST_ROUNDS_PER_MS)).ceil() as u32;
        let fuel = toy::fuel_for(rounds, bundle_bytes as usize);
        let limits = Limits { fuel, bundle_bytes, ..Limits::default() };
        let ample = Limits { fuel: fuel + Limits::default().fuel, ..limits };
        let memory_bytes = Params::default().caps.memory_bytes;
        let usual = Registration { interval_ms: kind.interval_ms, ..self.registration(limits) };
        let rules = match kind.producer {
            Producer::SlowFuel => costly::chasing(self.variant, ample, fuel),
            Producer::MemoryHog => {
                costly::chasing(self.variant, Limits { memory_bytes, ..ample }, fuel)
            }
            _ => return usual,
        };
        Registration { rules, ..usual }
    }

    /// Rules that give the same heads. Each `salt` gives another module.
    pub fn slow_to_compile(&self, limits: Limits, salt: u64) -> Rules {
        costly::slow_to_compile(self.variant, limits, MOST_SLOW_FUNCTIONS, salt)
    }

    /// New random bytes that cost `rounds` to run. Making them takes as long.
    pub fn work(&self, parent: Head, bundle_bytes: u32, rounds: u32) -> Work {
        let mut bundle = vec![0; bundle_bytes as usize];
        blake3::Hasher::new_keyed(&rand::random()).finalize_xof().fill(&mut bundle);
        toy::set_cost(&mut bundle, rounds);
        Work { head: Head(toy::head(self.variant, parent.0, &bundle)), bundle: bundle.into() }
    }

    /// Encodes and signs.
    pub fn draft(
        &self,
        validator_set: &ValidatorSet,
        parent: Tip,
        rules: Digest,
        work: Work,
    ) -> Draft {
        Draft::new(
            validator_set,
            &self.key,
            self.name.clone(),
            parent,
            rules,
            work.head,
            work.bundle,
        )
    }
}
