//! One block's run in a worker, a slice of time at a time.

use crate::{
    Rules, Sandbox,
    wire::{Answer, Order},
    worker::{Signal, Worker},
};
use bytes::Bytes;
use lattice_executor::{Fault, Outcome};
use std::{
    io,
    sync::Once,
    time::{Duration, Instant},
};

const SLICE: Duration = Duration::from_millis(25);
/// What a worker may map beside linear memory. It touches far less.
const SPARE_BYTES: u64 = 256 << 20;

/// A run under way. Its worker stands still between steps, and dropping it ends that worker.
pub struct Run {
    sandbox: Sandbox,
    rules: Rules,
    parent_head: [u8; 32],
    bundle: Bytes,
    worker: Option<Worker>,
    /// The worker's CPU clock when it was last read.
    clock: Duration,
    cpu_time: Duration,
}

impl Run {
    pub(crate) fn new(
        sandbox: Sandbox,
        rules: Rules,
        parent_head: [u8; 32],
        bundle: Bytes,
    ) -> Self {
        let (clock, cpu_time) = Default::default();
        Self { sandbox, rules, parent_head, bundle, worker: None, clock, cpu_time }
    }

    /// Runs one slice. `None` means that there is more to do. A step after the end begins again.
    pub fn step(&mut self) -> Option<Result<Outcome, Fault>> {
        let ending = self.slice().unwrap_or_else(|error| Some(Err(Fault::new(error))))?;
        match (self.worker.take(), &ending) {
            (Some(worker), Ok(_)) => self.sandbox.pool.give_back(worker),
            (Some(worker), Err(_)) => self.sandbox.pool.end(worker),
            (None, _) => {}
        }
        Some(ending)
    }

    /// Runs all remaining slices.
    ///
    /// # Errors
    /// On a fault of this machine, such as the worker's death.
    pub fn finish(&mut self) -> Result<Outcome, Fault> {
        loop {
            if let Some(ending) = self.step() {
                return ending;
            }
        }
    }

    /// The CPU time that workers have spent on it.
    pub fn cpu_time(&self) -> Duration {
        self.cpu_time
    }

    fn slice(&mut self) -> io::Result<Option<Result<Outcome, Fault>>> {
        let worker = match &mut self.worker {
            Some(worker) => worker.signal(Signal::CONT).map(|()| worker)?,
            None => {
                let worker = self.begin()?;
                self.worker.insert(worker)
            }
        };
        let answer = worker.listen(Instant::now() + SLICE)?;
        if answer.is_none() {
            worker.signal(Signal::STOP)?;
        }
        let before = std::mem::replace(&mut self.clock, worker.cpu_time());
        self.cpu_time += self.clock.saturating_sub(before);
        let Some(Answer { ending, unconfined }) = answer else { return Ok(None) };
        if let Some(why) = unconfined {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| tracing::warn!(why, "chains' rules are not confined"));
        }
        Ok(Some(ending))
    }

    fn begin(&mut self) -> io::Result<Worker> {
        let Rules { hash, module, limits } = self.rules.clone();
        let mut worker = self.sandbox.pool.take(hash)?;
        let module = (worker.holds.replace(hash) != Some(hash)).then_some(module);
        let order = borsh::to_vec(&Order {
            limits,
            parent_head: self.parent_head,
            module_bytes: module.as_ref().map(Bytes::len),
            bundle_bytes: self.bundle.len(),
        })?;
        // The interpreter doubles its room for a memory that grows.
        let memory_bytes = limits.memory_bytes.saturating_mul(2).saturating_add(SPARE_BYTES);
        let pieces = vec![order.into(), module.unwrap_or_default(), self.bundle.clone()];
        worker.ask(pieces, memory_bytes);
        self.clock = worker.cpu_time();
        Ok(worker)
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.worker.take().into_iter().for_each(|worker| self.sandbox.pool.end(worker));
    }
}
