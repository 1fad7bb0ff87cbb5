//! The run of one block, or of one of its parts, in a worker, a slice of time at a time.
//!
//! Fuel bounds the interpreter's time, but not that of compiled code: an optimiser can move work out
//! of an arm that is never paid for. So native code gets a limit by the clock. If it overruns that,
//! or fails in any other way, the block is interpreted, and the verdict is the same.
//!
//! Whether a machine has that code is not the block's doing. So a run changes over whenever the
//! code comes, and its interpreted time is held against it only if its rules cannot be compiled.

use crate::{
    Rules, Sandbox, Spent,
    spent::{scaled, unscaled},
    wire::{Answer, Form, Order, RunOrder},
    worker::Worker,
};
use bytes::Bytes;
use lattice_executor::{Fault, Limits, Mail, Outcome, Part, Slices, mail::MAX_SENT_BYTES};
use std::{io, sync::Once, time::Duration};

const SLICE: Duration = Duration::from_millis(25);
/// A worker that has had no core would be stopped before it did anything, and then queue for one
/// anew. So a slice goes on until the worker has done a short run's work, or for this many slices.
const MOST_SLICES_IN_ONE: usize = 40;
/// What a worker may map beside linear memory. It touches far less.
const SPARE_BYTES: u64 = 256 << 20;
const MOST_ANSWER_BYTES: usize = 1 << 12;
/// With the names and the lengths.
const MOST_OUTBOX_BYTES: usize = MAX_SENT_BYTES + (1 << 20);
/// A worker may have to be started for a run, so a shorter one earns no compiling.
const SHORT_RUN: Duration = Duration::from_millis(5);
/// One worker's death may be chance.
const NATIVE_TRIES: u8 = 2;

/// Ordinary rules take under 1 ns for each fuel, and as long to first touch each byte of memory.
fn native_time(Limits { fuel, memory_bytes }: Limits) -> Duration {
    let for_fuel = Duration::from_nanos(fuel) * 3 / 2;
    Duration::from_millis(100) + for_fuel + Duration::from_nanos(memory_bytes)
}

/// A run under way. Its worker stands still between steps, and dropping it ends that worker.
pub struct Run {
    sandbox: Sandbox,
    rules: Rules,
    parent_head: [u8; 32],
    bundle: Bytes,
    part: Part,
    pub(crate) mail: Option<Box<Mail>>,
    worker: Option<Worker>,
    form: Form,
    native_tries: u8,
    cpu_time: Duration,
    /// In the attempts that were given up, and on the reference core in this one.
    earlier: Spent,
    attempt: Duration,
}

impl Run {
    pub(crate) fn new(
        sandbox: Sandbox,
        rules: Rules,
        parent_head: [u8; 32],
        bundle: Bytes,
        part: Part,
    ) -> Self {
        let (worker, native_tries, cpu_time, earlier, attempt) = Default::default();
        let form = Form::Module;
        Self {
            sandbox,
            rules,
            parent_head,
            bundle,
            part,
            mail: None,
            worker,
            form,
            native_tries,
            cpu_time,
            earlier,
            attempt,
        }
    }

    /// Runs one slice. `None` means that there is more to do. A step after the end begins again.
    pub fn step(&mut self) -> Option<Result<Outcome, Fault>> {
        let ending = self.advance();
        self.pause();
        ending
    }

    /// The same, but its worker goes on. One that stands still loses its core, and the cache there.
    fn advance(&mut self) -> Option<Result<Outcome, Fault>> {
        let before = self.cpu_time.max(SHORT_RUN);
        let ending = self.slice().unwrap_or_else(|error| Some(Err(Fault::new(error))));
        let Sandbox { pool, compiled, health, .. } = &self.sandbox;
        if self.form == Form::Module {
            compiled.on_interpreted(&self.rules, self.cpu_time.saturating_sub(before));
        }
        match ending? {
            Ok(outcome) => {
                self.worker.take().into_iter().for_each(|worker| pool.give_back(worker));
                Some(Ok(outcome))
            }
            Err(fault) if self.is_native() => {
                // The code is sound if it is only slow on this block, and other chains may share it.
                if self.worker.as_ref().is_some_and(|it| it.used() > self.native_time()) {
                    self.native_tries = NATIVE_TRIES;
                } else {
                    compiled.on_failure(&self.rules, &fault);
                }
                self.end_worker();
                None
            }
            Err(fault) => {
                health.doubt();
                self.end_worker();
                Some(Err(fault))
            }
        }
    }

    /// Runs all remaining slices.
    ///
    /// # Errors
    /// On a fault of this machine, such as the death of a worker that was interpreting.
    pub fn finish(&mut self) -> Result<Outcome, Fault> {
        loop {
            if let Some(ending) = self.advance() {
                return ending;
            }
        }
    }

    /// The CPU time that workers have spent on it.
    pub fn cpu_time(&self) -> Duration {
        self.cpu_time
    }

    /// The same for the reference core, and how much of that counts against the block.
    pub fn spent(&self) -> Spent {
        let attempt = if self.is_native() { Spent::native } else { Spent::interpreted };
        // Code that has failed on this very block may do so on every machine, and every time.
        let has_failed = self.native_tries > 0 && !self.is_native();
        let is_excused = !has_failed && !self.sandbox.compiled.is_hopeless(&self.rules);
        Spent { is_excused, ..self.earlier.then(attempt(self.attempt)) }
    }

    /// After this long on this machine, native code is given up.
    fn native_time(&self) -> Duration {
        native_time(self.part.share(self.rules.limits)).max(unscaled(self.sandbox.patience))
    }

    /// Whether its last step ran compiled code.
    pub fn is_native(&self) -> bool {
        self.form == Form::Native
    }

    fn slice(&mut self) -> io::Result<Option<Result<Outcome, Fault>>> {
        let time = self.native_time();
        let is_overdue = !self.sandbox.patience.is_zero() && self.cpu_time > self.sandbox.patience;
        let may_try_again = is_overdue && self.native_tries < NATIVE_TRIES && !self.is_native();
        let wants_code = self.native_tries == 0 || may_try_again;
        if let Some(code) = wants_code.then(|| self.sandbox.compiled.code(&self.rules)).flatten() {
            self.native_tries += 1;
            self.begin(Form::Native, code)?;
        } else if let Some(worker) = &mut self.worker {
            worker.set_stopped(false)?;
        } else {
            self.begin(Form::Module, self.rules.module.clone())?;
        }
        let worker = self.worker.as_mut().expect("it has begun");
        let (before, mut answer) = (worker.used(), Ok(None));
        for _ in 0..MOST_SLICES_IN_ONE {
            answer = worker.listen(SLICE);
            if !matches!(answer, Ok(None)) || worker.used() >= before + SHORT_RUN {
                break;
            }
        }
        let used = worker.used() - before;
        self.cpu_time += used;
        // A short run is within any block's time, and not worth a benchmark.
        self.attempt += if worker.used() > 2 * SHORT_RUN { scaled(used) } else { used };
        let Some(Answer { ending, unconfined }) = answer? else {
            if self.form == Form::Native && worker.has_outrun(time) {
                return Err(io::Error::other(format!("their native code takes over {time:.1?}")));
            }
            return Ok(None);
        };
        if let Some(why) = unconfined {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| {
                tracing::warn!(why, "workers cannot be confined, so rules are only interpreted")
            });
        }
        Ok(Some(ending))
    }

    fn begin(&mut self, form: Form, program: Bytes) -> io::Result<()> {
        self.end_worker();
        (self.earlier, self.attempt, self.form) = (self.spent(), Duration::ZERO, form);
        let (limits, wanted) =
            (self.rules.limits, (self.sandbox.chain.clone(), self.rules.hash, form));
        let worker = self.worker.insert(self.sandbox.pool.take(&wanted)?);
        let program = worker.holds.replace(wanted).is_none().then_some(program);
        let order = borsh::to_vec(&Order::Run(RunOrder {
            limits,
            parent_head: self.parent_head,
            program: program.as_ref().map(|program| (form, program.len())),
            bundle_bytes: self.bundle.len(),
            part: self.part,
            mail: self.mail.clone(),
        }))?;
        // The interpreter doubles its room for a memory that grows.
        let memory_bytes =
            self.part.share(limits).memory_bytes.saturating_mul(2).saturating_add(SPARE_BYTES);
        let pieces = vec![order.into(), program.unwrap_or_default(), self.bundle.clone()];
        let answer_bytes = if self.mail.is_some() { MOST_OUTBOX_BYTES } else { MOST_ANSWER_BYTES };
        worker.ask(pieces, memory_bytes, answer_bytes);
        Ok(())
    }

    fn end_worker(&mut self) {
        self.worker.take().into_iter().for_each(|worker| self.sandbox.pool.end(worker));
    }
}

impl Slices for Run {
    fn step(&mut self) -> Option<Result<Outcome, Fault>> {
        self.advance()
    }

    fn pause(&mut self) {
        if self.worker.as_mut().is_some_and(|worker| worker.set_stopped(true).is_err()) {
            self.end_worker();
        }
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.end_worker();
    }
}
