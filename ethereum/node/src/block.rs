//! Runs transactions. The rules' own code runs those of a block, in a [`Draft`]. ethrex's EVM only
//! answers calls and traces, in a [`Machine`].

pub mod cost;
mod draft;
mod meter;
pub mod state;

pub use draft::{Draft, Sealed, rerun};

use cost::Cost;
use ethrex_vm::{Evm, EvmError};
use meter::Metered;
use state::State;
use std::sync::Arc;

/// The EVM on the state after a block, which holds each transaction to a limit.
pub struct Machine {
    state: Arc<State>,
    pub vm: Evm,
    precompiles: Arc<Metered>,
}

/// Why a transaction was not applied.
#[derive(Debug)]
pub enum Misfit {
    Invalid(String),
    TooCostly,
    /// The state cannot be read.
    Fault(anyhow::Error),
}

impl std::fmt::Display for Misfit {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Invalid(why) => f.write_str(why),
            Self::TooCostly => f.write_str(
                "the transaction reads more state, or needs more time, than a block can give it",
            ),
            Self::Fault(fault) => write!(f, "{fault:#}"),
        }
    }
}

impl Machine {
    pub fn new(state: Arc<State>) -> Self {
        let precompiles = Arc::new(Metered::default());
        precompiles.restart(u64::MAX);
        Self { vm: Evm::new_from_db_for_l1(state.clone(), precompiles.clone()), state, precompiles }
    }

    /// `run` also gives the gas that was used before any refund.
    pub fn within<T>(
        &mut self,
        limit: Cost,
        run: impl FnOnce(&mut Evm) -> Result<(T, u64), EvmError>,
    ) -> Result<(T, Cost), Misfit> {
        let before = self.state.bytes_read();
        self.state.limit_reads(Some(before + limit.bytes as usize));
        self.precompiles.restart(limit.ns);
        let outcome = run(&mut self.vm);
        let gas = outcome.as_ref().map_or(0, |it| it.1);
        let bytes = (self.state.bytes_read() - before) as u64;
        let cost = Cost::of(gas, self.precompiles.spent_ns(), bytes);
        self.state.limit_reads(None);
        self.precompiles.restart(u64::MAX);
        match outcome {
            _ if !cost.within(limit) => Err(Misfit::TooCostly),
            Ok((result, _)) => Ok((result, cost)),
            Err(EvmError::Transaction(why)) => Err(Misfit::Invalid(why)),
            Err(fault) => Err(Misfit::Fault(fault.into())),
        }
    }
}
