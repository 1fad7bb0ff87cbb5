//! What a transaction costs the validators. Gas bounds neither their time nor the witness's bytes.
//!
//! Times are the most that the module was measured to take, by `ethereum/tests/costs.mjs`.

use ethrex_common::types::Transaction;

const TRANSFER_GAS: u64 = 21_000;
const TRANSFER_NS: u64 = 100_000;
const NS_PER_BYTE: u64 = 8;
/// For all work. [`super::meter`] adds to it.
const NS_PER_GAS: u64 = 12;
const FUEL_PER_NS: u64 = 40;
/// That of `MODEXP`.
const WORST_NS_PER_GAS: u64 = 35;
/// The size of the largest contract, with its path, for 2,600 gas.
const WORST_BYTES_PER_GAS: u64 = 11;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    pub ns: u64,
    pub bytes: u64,
}

impl Cost {
    pub const UNBOUNDED: Self = Self { ns: u64::MAX / 2, bytes: u64::MAX / 2 };

    /// What a block may spend under a chain's terms. The rest of the bundle is for its envelope,
    /// and for the nodes that only the new root needs.
    pub fn budget(cpu_ms: u32, fuel: u64, bundle_bytes: u32) -> Self {
        let ns = (u64::from(cpu_ms) * 1_000_000).min(fuel / FUEL_PER_NS);
        Self { ns, bytes: u64::from(bundle_bytes) * 9 / 10 }
    }

    /// The most that one transaction may take of this budget.
    pub fn share(self) -> Self {
        Self { ns: self.ns / 2, bytes: self.bytes / 2 }
    }

    /// The time to declare for a block. Validators plan by it, so the chain's most would be a waste.
    /// It has room for the block's own work, and for a validator that is slower than ours was.
    pub fn declared_ms(self, budget: Self) -> u64 {
        (100_000_000 + 2 * self.ns).min(budget.ns) / 1_000_000
    }

    pub fn of(gas: u64, precompiles_ns: u64, bytes: u64) -> Self {
        let running = gas.saturating_sub(TRANSFER_GAS) * NS_PER_GAS + precompiles_ns;
        Self { ns: TRANSFER_NS + running + bytes * NS_PER_BYTE, bytes }
    }

    /// The most that a transaction could cost, by its gas limit.
    pub fn worst(tx: &Transaction) -> Self {
        let gas = tx.gas_limit();
        Self {
            ns: gas.saturating_mul(WORST_NS_PER_GAS),
            bytes: gas.saturating_mul(WORST_BYTES_PER_GAS),
        }
    }

    pub fn within(self, limit: Self) -> bool {
        self.ns <= limit.ns && self.bytes <= limit.bytes
    }

    pub fn capped(self, limit: Self) -> Self {
        Self { ns: self.ns.min(limit.ns), bytes: self.bytes.min(limit.bytes) }
    }

    pub fn plus(self, other: Self) -> Self {
        Self { ns: self.ns + other.ns, bytes: self.bytes + other.bytes }
    }
}
