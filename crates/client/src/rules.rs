//! Running a chain's rules on the client's own machine.

use crate::{Code, Problem, Work};
use bytes::Bytes;
use lattice_executor::{Fault, Invalid, Limits, Mail, Outcome, Program, Refused, mail::Outbox};
use lattice_protocol::{Digest, Head, PartCount, Rules, RunTime, TimedRules};
use lattice_sandbox::{Run, Sandbox, Spent};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::sync::OnceCell;

/// Prepared rules that are kept. The oldest make room.
const PROGRAMS: usize = 8;
/// How long a block that has overrun its time in the interpreter waits to be timed in compiled code.
const COMPILING_TIME: Duration = Duration::from_secs(5);

/// Rules that were fetched or are on their way, by hash. Those unused for longest make room.
#[derive(Default)]
pub(crate) struct Fetched(Mutex<VecDeque<(Digest, Arc<OnceCell<TimedRules>>)>>);

impl Fetched {
    pub fn place(&self, hash: Digest) -> Arc<OnceCell<TimedRules>> {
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
    /// No verdict either, but honest backers would decline it.
    #[error(
        "the chain's rules take {took_ms} ms on it, and it declares {declared_ms}; put less work in \
         it, or declare more cpu_ms, of which the registrar allows the chain {allowed_ms}"
    )]
    TooSlow { took_ms: u64, declared_ms: u32, allowed_ms: u32 },
}

impl From<RunError> for Problem {
    fn from(why: RunError) -> Self {
        match why {
            RunError::Invalid(_) => Code::InvalidBlock.because(why),
            RunError::TooSlow { .. } => Code::TooSlow.because(why),
            RunError::Fault(_) => Code::Unavailable.because(why),
        }
    }
}

/// Runs rules as validators do: in the program's [`Sandbox`], or without one in this process.
#[derive(Default)]
pub struct Runner {
    programs: Mutex<VecDeque<(Digest, Program)>>,
    has_interpreted: AtomicBool,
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
        Ok(self.run_timed(rules, parent_head, bundle, parts)?.0)
    }

    /// The same, and holds the block to its time as a backer would. Its chain may have `allowed_ms`.
    pub fn run_within(
        &self,
        rules: &Rules,
        parent_head: Head,
        bundle: Bytes,
        time: (Work, u32),
    ) -> Result<Ran, RunError> {
        Self::within(rules, time, bundle.len(), || {
            self.run_plain(rules, parent_head, bundle.clone(), time.0.parts)
        })
    }

    pub(crate) fn within<T>(
        rules: &Rules,
        (work, allowed_ms): (Work, u32),
        bundle_bytes: usize,
        run: impl Fn() -> Result<(T, Spent), RunError>,
    ) -> Result<T, RunError> {
        let declared_ms = work.cpu_ms.unwrap_or(u32::MAX).min(allowed_ms);
        let time = RunTime::new(declared_ms, bundle_bytes as u32, work.parts);
        let (ran, took_ms) = Self::measure(rules, time, time.backing_limit_ms(), run)?;
        let too_slow = RunError::TooSlow { took_ms, declared_ms, allowed_ms };
        (took_ms <= time.backing_limit_ms()).then_some(ran).ok_or(too_slow)
    }

    /// What a backer would count against a block, exactly enough to compare it with `limit_ms`.
    pub(crate) fn measure<T>(
        rules: &Rules,
        time: RunTime,
        limit_ms: u64,
        run: impl Fn() -> Result<(T, Spent), RunError>,
    ) -> Result<(T, u64), RunError> {
        let ms = |time: Duration| time.as_millis() as u64;
        let counted_ms = |spent: Spent| time.counted_ms(ms(spent.all), ms(spent.counted));
        let has_code = |it: Sandbox| it.wait_for_code(&sandbox_rules(rules), COMPILING_TIME);
        let (mut ran, mut spent) = run()?;
        // Backers have compiled code, and in host functions that is no faster than the interpreter.
        if (counted_ms(spent)..ms(spent.all)).contains(&limit_ms)
            && Sandbox::own().is_some_and(has_code)
        {
            (ran, spent) = run()?;
        }
        // A busy neighbour can spoil one run.
        if counted_ms(spent) > limit_ms {
            (ran, spent) = run()?;
        }
        Ok((ran, counted_ms(spent)))
    }

    /// Compiles the rules now, so that their runs' times are true ones. Gives whether that worked.
    pub fn compile(&self, rules: &Rules) -> bool {
        Sandbox::own().is_some_and(|sandbox| sandbox.compile(&sandbox_rules(rules)).is_ok())
    }

    /// Has the rules compiled in the background, as validators do. Else only slow runs earn that.
    pub fn expect(rules: &Rules) {
        Sandbox::own().inspect(|sandbox| sandbox.expect(vec![sandbox_rules(rules)]));
    }

    /// Whether all its runs have ended in compiled code, so that their times are true ones.
    pub fn has_run_compiled(&self) -> bool {
        Sandbox::own().is_some() && !self.has_interpreted.load(Relaxed)
    }

    /// With the time that counts against the block. Without compiled code, that is an underestimate.
    pub fn run_timed(
        &self,
        rules: &Rules,
        parent_head: Head,
        bundle: Bytes,
        parts: PartCount,
    ) -> Result<(Ran, Duration), RunError> {
        self.run_plain(rules, parent_head, bundle, parts).map(|(ran, spent)| (ran, spent.counted))
    }

    pub(crate) fn run_plain(
        &self,
        rules: &Rules,
        parent_head: Head,
        bundle: Bytes,
        parts: PartCount,
    ) -> Result<(Ran, Spent), RunError> {
        self.execute(rules, parent_head, bundle, parts, None).map(|(ran, spent, _)| (ran, spent))
    }

    pub(crate) fn execute(
        &self,
        rules: &Rules,
        parent_head: Head,
        bundle: Bytes,
        parts: PartCount,
        mail: Option<Mail>,
    ) -> Result<(Ran, Spent, Outbox), RunError> {
        let (parts, confined) = (parts.get(), sandbox_rules(rules));
        let (outcome, spent) = if let Some(sandbox) = Sandbox::own() {
            let mut run = match mail {
                Some(mail) => sandbox.start_with_mail(confined, parent_head.0, bundle, mail),
                None => sandbox.start_parts(&confined, parent_head.0, &bundle, parts),
            };
            let outcome = run.finish(parts.into());
            self.has_interpreted.fetch_or(!run.runs().all(Run::is_native), Relaxed);
            (outcome, run.runs().map(Run::spent).sum())
        } else {
            let program = self.program(rules, confined.limits).map_err(Fault::new);
            let outcome = program.and_then(|program| match mail {
                Some(mail) => program.start_with_mail(parent_head.0, bundle, mail).finish(1),
                None => program.start_parts(parent_head.0, &bundle, parts).finish(parts.into()),
            });
            (outcome, Spent::default())
        };
        match outcome.map_err(|fault| RunError::Fault(fault.to_string()))? {
            Outcome::Head { head, fuel_used, outbox } => {
                Ok((Ran { head: Head(head), fuel: fuel_used }, spent, *outbox.unwrap_or_default()))
            }
            Outcome::Invalid(why @ (Invalid::OutOfFuel | Invalid::Memory)) if parts > 1 => {
                Err(RunError::Invalid(format!("{why}, of which each part has 1/{parts}")))
            }
            Outcome::Invalid(why) => Err(RunError::Invalid(why.to_string())),
        }
    }

    fn program(&self, rules: &Rules, limits: Limits) -> Result<Program, Refused> {
        let hash = key(rules);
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

/// What prepared code is kept under. It does not depend on a block's time.
fn key(rules: &Rules) -> Digest {
    rules.terms(0).hash()
}

fn sandbox_rules(rules: &Rules) -> lattice_sandbox::Rules {
    let limits = Limits { fuel: rules.limits.fuel, memory_bytes: rules.limits.memory_bytes };
    lattice_sandbox::Rules { hash: key(rules).0, module: rules.module.clone(), limits }
}
