//! Rules that are prepared for the interpreter, and their runs in this process.

use std::io::Read;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use bytes::{Buf, Bytes};

use crate::engine::{self, Block};
use crate::interpreter::{self, Interpreted};
use crate::{Fault, Limits, Mail, Outcome, Part, Parts, Refused, Slices, admit};

/// The interpreter's steps in one [`Run::step`]. A step is about one fuel.
pub const SLICE_FUEL: u64 = 10_000_000;

/// The most that a run holds beside its linear memory: the largest program, and a full stack.
pub const RUN_OVERHEAD_BYTES: u64 = 48 << 20;

type Ending = Result<Outcome, Fault>;

/// Prepared rules with their limits. Clones share the code.
#[derive(Clone)]
pub struct Program {
    module: wasmi::Module,
    limits: Limits,
}

impl Program {
    /// Checks a binary module as [`admit`](crate::admit()) does, and translates all of it.
    ///
    /// # Errors
    /// Gives the reason why the module cannot be run.
    pub fn prepare(wasm: &[u8], limits: Limits) -> Result<Self, Refused> {
        let rewritten = engine::rewrite(wasm)?;
        admit::fits(wasm, limits)?;
        let module = interpreter::translate(&rewritten);
        Ok(Self { module: module.map_err(|why| Refused::Interpreter(why.to_string()))?, limits })
    }

    /// Begins a run. Nothing is allocated or executed before its first step.
    pub fn start(&self, parent_head: [u8; 32], bundle: Bytes) -> Run {
        self.start_sliced(parent_head, bundle, SLICE_FUEL)
    }

    /// As [`Program::start`], with slices of another size. The outcome does not depend on it.
    pub fn start_sliced(&self, parent_head: [u8; 32], bundle: Bytes, slice: u64) -> Run {
        self.start_part(parent_head, bundle, Part::WHOLE, None, slice)
    }

    /// As [`Program::start`], for a block of one or more parts.
    pub fn start_parts(&self, parent_head: [u8; 32], bundle: &Bytes, count: u8) -> Parts<Run> {
        Parts::new(count, |part| {
            self.start_part(parent_head, bundle.clone(), part, None, SLICE_FUEL)
        })
    }

    /// The same for a block with mail, which has one part.
    pub fn start_with_mail(&self, parent_head: [u8; 32], body: Bytes, mail: Mail) -> Parts<Run> {
        Parts::whole(self.start_part(parent_head, body, Part::WHOLE, Some(mail), SLICE_FUEL))
    }

    fn start_part(
        &self,
        parent_head: [u8; 32],
        bundle: Bytes,
        part: Part,
        mail: Option<Mail>,
        slice: u64,
    ) -> Run {
        let Self { module, limits } = self.clone();
        let block =
            Block { parent_head, bundle_bytes: bundle.len(), bundle: bundle.reader(), part, mail };
        Run(State::Running(Box::pin(async move {
            engine::judge(|share| Interpreted::new(&module, share, slice), limits, block).await
        })))
    }

    /// Runs a block to its end.
    ///
    /// # Errors
    /// On a fault of this machine.
    pub fn run(&self, parent_head: [u8; 32], bundle: Bytes) -> Ending {
        self.start(parent_head, bundle).finish()
    }

    /// As [`Program::run`], for a bundle that has yet to be read.
    ///
    /// # Errors
    /// On a fault of this machine, or of the reader.
    pub fn run_from(&self, block: Block<impl Read>) -> Ending {
        engine::run(|share| Interpreted::new(&self.module, share, u64::MAX), self.limits, block)
    }
}

/// A run under way. It may move between threads, and dropping it cancels it.
pub struct Run(State);

enum State {
    Running(Pin<Box<dyn Future<Output = Ending> + Send>>),
    Ended(Ending),
}

impl Run {
    /// Runs one slice. `None` means that there is more to do; an ending is repeated if asked for.
    pub fn step(&mut self) -> Option<Result<Outcome, Fault>> {
        let ending = match &mut self.0 {
            State::Ended(ending) => return Some(ending.clone()),
            // The future waits for nothing: it is pending only when its slice is used up.
            State::Running(run) => {
                match run.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                    Poll::Pending => return None,
                    Poll::Ready(ending) => ending,
                }
            }
        };
        self.0 = State::Ended(ending.clone());
        Some(ending)
    }

    /// Runs all remaining slices.
    ///
    /// # Errors
    /// On a fault of this machine.
    pub fn finish(mut self) -> Result<Outcome, Fault> {
        loop {
            if let Some(ending) = self.step() {
                return ending;
            }
        }
    }
}

impl Slices for Run {
    fn step(&mut self) -> Option<Result<Outcome, Fault>> {
        Self::step(self)
    }
}
