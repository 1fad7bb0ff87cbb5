//! One block's run, in a fresh instance, a slice of fuel at a time.

use std::future::poll_fn;
use std::io::Read;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

use bytes::{Buf, Bytes};
use wasmi::errors::{ErrorKind, InstantiationError};
use wasmi::{
    Error, Instance, Memory, Store, TrapCode, TypedResumableCall, WasmParams, WasmResults,
};

use crate::growth::Growth;
use crate::host::{self, Host};
use crate::rewrite::START_EXPORT;
use crate::{Fault, Invalid, Outcome, Program};

/// The fuel in one [`Run::step`]: about 4 ms of ordinary work, but 60 ms of nothing but cache
/// misses. To share a core by the clock, take small slices with [`Program::start_sliced`].
pub const SLICE_FUEL: u64 = 10_000_000;

/// The most that a run holds beside its linear memory: the largest program, and a full stack.
pub const RUN_OVERHEAD_BYTES: u64 = 48 << 20;

type Ending = Result<Outcome, Fault>;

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

impl Program {
    /// Begins a run. Nothing is allocated or executed before its first step.
    pub fn start(&self, parent_head: [u8; 32], bundle: Bytes) -> Run {
        self.start_sliced(parent_head, bundle, SLICE_FUEL)
    }

    /// As [`Program::start`], with slices of another size. The outcome does not depend on it.
    pub fn start_sliced(&self, parent_head: [u8; 32], bundle: Bytes, slice_fuel: u64) -> Run {
        let bundle = (bundle.len(), bundle.reader());
        Run(State::Running(Box::pin(self.clone().judge(parent_head, bundle, slice_fuel))))
    }

    /// Runs a block to its end.
    ///
    /// # Errors
    /// On a fault of this machine.
    pub fn run(&self, parent_head: [u8; 32], bundle: Bytes) -> Result<Outcome, Fault> {
        self.start(parent_head, bundle).finish()
    }

    /// As [`Program::run`], for a bundle that is read straight into the module's memory.
    ///
    /// # Errors
    /// On a fault of this machine, or of the reader.
    pub fn run_from(&self, parent_head: [u8; 32], bundle: impl Read, bytes: usize) -> Ending {
        let mut run = pin!(self.clone().judge(parent_head, (bytes, bundle), u64::MAX));
        loop {
            if let Poll::Ready(ending) = run.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            {
                return ending;
            }
        }
    }

    async fn judge(
        self,
        parent_head: [u8; 32],
        bundle: (usize, impl Read),
        slice_fuel: u64,
    ) -> Ending {
        let growth = Growth::new(self.limits.memory_bytes);
        let host = Host { growth, reserve: self.limits.fuel, memory: None };
        let mut store = Store::new(self.module.engine(), host);
        store.limiter(|host| &mut host.growth);
        let result = match Guest::new(&mut store, &self, slice_fuel) {
            Ok(guest) => guest.validate(parent_head, bundle).await,
            Err(stop) => Err(stop),
        };
        match result {
            Ok(head) => {
                let left = store.get_fuel().map_err(Fault::new)? + store.data().reserve;
                Ok(Outcome::Head { head, fuel_used: self.limits.fuel - left })
            }
            Err(Stop::Invalid(Invalid::Trap(_) | Invalid::BadPointer))
                if store.data().growth.refused_memory =>
            {
                Ok(Outcome::Invalid(Invalid::Memory))
            }
            Err(Stop::Invalid(why)) => Ok(Outcome::Invalid(why)),
            Err(Stop::Fault(fault)) => Err(fault),
        }
    }
}

/// Why a run gave no head.
enum Stop {
    Invalid(Invalid),
    Fault(Fault),
}

/// Tells the module's failures from this machine's.
impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        let trap = match error.kind() {
            ErrorKind::Instantiation(InstantiationError::ElementSegmentDoesNotFit { .. }) => {
                Some(TrapCode::TableOutOfBounds)
            }
            _ => error.as_trap_code(),
        };
        match trap {
            // `Growth` limits growth in this way only when this machine has failed to give it.
            Some(TrapCode::OutOfSystemMemory | TrapCode::GrowthOperationLimited) | None => {
                Self::Fault(Fault::new(error))
            }
            Some(TrapCode::OutOfFuel) => Self::Invalid(Invalid::OutOfFuel),
            Some(TrapCode::StackOverflow) => Self::Invalid(Invalid::Stack),
            Some(trap) => Self::Invalid(Invalid::Trap(trap.to_string())),
        }
    }
}

/// An instance, seen through the interface of rules.
struct Guest<'a> {
    store: &'a mut Store<Host>,
    instance: Instance,
    memory: Memory,
    slice_fuel: u64,
}

impl<'a> Guest<'a> {
    fn new(store: &'a mut Store<Host>, program: &Program, slice_fuel: u64) -> Result<Self, Stop> {
        let linker = host::linker(store.engine()).map_err(Error::from)?;
        let instance = linker.instantiate_and_start(&mut *store, &program.module)?;
        let memory = instance.get_memory(&*store, "memory").expect("admission checked it");
        store.data_mut().memory = Some(memory);
        let mut guest = Self { store, instance, memory, slice_fuel };
        guest.refuel(0)?;
        Ok(guest)
    }

    async fn validate(
        mut self,
        parent_head: [u8; 32],
        bundle: (usize, impl Read),
    ) -> Result<[u8; 32], Stop> {
        if self.instance.get_func(&*self.store, START_EXPORT).is_some() {
            self.call::<(), ()>(START_EXPORT, ()).await?;
        }
        let (parent_at, _) = self.hand_over((32, &parent_head[..])).await?;
        let (bundle_at, bundle_len) = self.hand_over(bundle).await?;
        let head_at: u32 = self.call("validate", (parent_at, bundle_at, bundle_len)).await?;
        let mut head = [0; 32];
        let read = self.memory.read(&*self.store, head_at as usize, &mut head);
        read.map_err(|_| Stop::Invalid(Invalid::BadPointer))?;
        Ok(head)
    }

    /// Copies bytes to where the module wants them, and returns their place and length.
    async fn hand_over(
        &mut self,
        (count, mut bytes): (usize, impl Read),
    ) -> Result<(u32, u32), Stop> {
        let len = u32::try_from(count).map_err(|_| Stop::Invalid(Invalid::Memory))?;
        let at: u32 = self.call("alloc", len).await?;
        let place =
            self.memory.data_mut(&mut *self.store).get_mut(at as usize..at as usize + count);
        let read = bytes.read_exact(place.ok_or(Stop::Invalid(Invalid::BadPointer))?);
        read.map_err(|error| Stop::Fault(Fault::new(error)))?;
        Ok((at, len))
    }

    async fn call<P: WasmParams, R: WasmResults>(
        &mut self,
        export: &str,
        params: P,
    ) -> Result<R, Stop> {
        let function = self.instance.get_typed_func::<P, R>(&*self.store, export)?;
        let mut call = function.call_resumable(&mut *self.store, params)?;
        loop {
            match call {
                TypedResumableCall::Finished(results) => return Ok(results),
                TypedResumableCall::HostTrap(stopped) => {
                    let trap = stopped.host_error().as_trap_code();
                    let other = || Error::new(stopped.host_error().to_string());
                    return Err(trap.map_or_else(other, Error::from).into());
                }
                TypedResumableCall::OutOfFuel(paused) => {
                    self.refuel(paused.required_fuel())?;
                    end_slice().await;
                    call = paused.resume(&mut *self.store)?;
                }
            }
        }
    }

    /// Gives the interpreter the fuel for a slice, or `required` if that is more.
    fn refuel(&mut self, required: u64) -> Result<(), Stop> {
        let left = self.store.get_fuel()? + self.store.data().reserve;
        if left < required {
            return Err(Stop::Invalid(Invalid::OutOfFuel));
        }
        let slice = self.slice_fuel.clamp(required, left);
        self.store.data_mut().reserve = left - slice;
        Ok(self.store.set_fuel(slice)?)
    }
}

/// Makes this [`Run::step`] return, and the next one go on from here.
async fn end_slice() {
    let mut has_ended = false;
    let poll = |_: &mut Context<'_>| match std::mem::replace(&mut has_ended, true) {
        true => Poll::Ready(()),
        false => Poll::Pending,
    };
    poll_fn(poll).await;
}
