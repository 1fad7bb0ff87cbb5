//! Running a chain's rules on the client's own machine.

use bytes::Bytes;
use lattice_executor::{Fault, Invalid, Limits, Outcome, Program, Refused};
use lattice_protocol::{Digest, Head, PartCount, Rules};
use lattice_sandbox::Sandbox;
use parking_lot::Mutex;
use std::{collections::VecDeque, sync::Arc};
use tokio::sync::OnceCell;

/// Prepared rules that are kept. The oldest make room.
const PROGRAMS: usize = 8;

/// Rules that were fetched or are on their way, by hash. Those unused for longest make room.
#[derive(Default)]
pub(crate) struct Fetched(Mutex<VecDeque<(Digest, Arc<OnceCell<Rules>>)>>);

impl Fetched {
    pub fn place(&self, hash: Digest) -> Arc<OnceCell<Rules>> {
        let mut all = self.0.lock();
        let known = all.iter().position(|kept| kept.0 == hash).and_then(|at| all.remove(at));
        let place = known.map(|kept| kept.1).unwrap_or_default();
        all.push_front((hash, place.clone()));
        all.truncate(PROGRAMS);
        place
    }
}

/// The end of a valid run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ran {
    pub head: Head,
    pub fuel: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RunError {
    /// Every validator would say the same (R1).
    #[error("the chain's rules reject it: {0}")]
    Invalid(String),
    /// No verdict.
    #[error("the rules could not be run: {0}")]
    Fault(String),
}

/// Runs rules as validators do: in the program's [`Sandbox`], or without one in this process.
#[derive(Default)]
pub struct Runner {
    programs: Mutex<VecDeque<(Digest, Program)>>,
}

impl Runner {
    /// Blocks for as long as the rules run.
    pub fn run(&self, rules: &Rules, parent_head: Head, bundle: Bytes) -> Result<Ran, RunError> {
        self.run_parts(rules, parent_head, bundle, PartCount::ONE)
    }

    /// The same for a block of so many parts, which all run at once.
    pub fn run_parts(
        &self,
        rules: &Rules,
        parent_head: Head,
        bundle: Bytes,
        parts: PartCount,
    ) -> Result<Ran, RunError> {
        let parts = parts.get();
        let limits = Limits { fuel: rules.limits.fuel, memory_bytes: rules.limits.memory_bytes };
        let outcome = if let Some(sandbox) = Sandbox::own() {
            let (hash, module) = (rules.hash().0, rules.module.clone());
            let rules = lattice_sandbox::Rules { hash, module, limits };
            sandbox.start_parts(&rules, parent_head.0, &bundle, parts).finish(parts.into())
        } else {
            let program = self.program(rules, limits).map_err(Fault::new);
            program.and_then(|program| {
                program.start_parts(parent_head.0, &bundle, parts).finish(parts.into())
            })
        };
        match outcome.map_err(|fault| RunError::Fault(fault.to_string()))? {
            Outcome::Head { head, fuel_used } => Ok(Ran { head: Head(head), fuel: fuel_used }),
            Outcome::Invalid(why @ (Invalid::OutOfFuel | Invalid::Memory)) if parts > 1 => {
                Err(RunError::Invalid(format!("{why}, of which each part has 1/{parts}")))
            }
            Outcome::Invalid(why) => Err(RunError::Invalid(why.to_string())),
        }
    }

    fn program(&self, rules: &Rules, limits: Limits) -> Result<Program, Refused> {
        let hash = rules.hash();
        if let Some((_, program)) = self.programs.lock().iter().find(|kept| kept.0 == hash) {
            return Ok(program.clone());
        }
        let program = Program::prepare(&rules.module, limits)?;
        let mut programs = self.programs.lock();
        programs.push_front((hash, program.clone()));
        programs.truncate(PROGRAMS);
        Ok(program)
    }
}
