//! One block's run, in a fresh instance, a slice of fuel at a time.

use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use wasmtime::{Error, Global, Instance, Memory, Store, Trap, Val, WasmParams, WasmResults};

use crate::frame::STACK_SLOTS;
use crate::growth::Growth;
use crate::instrument::{STACK_EXPORT, START_EXPORT};
use crate::{Fault, Invalid, Outcome, Program};

/// The fuel in one [`Run::step`]: about 10 ms of ordinary work, but 200 ms of nothing but cache
/// misses. To share a core by the clock, take small slices with [`Program::start_sliced`].
pub const SLICE_FUEL: u64 = 50_000_000;

/// The most that a run holds beside its linear memory: a full stack, and the largest program.
pub const RUN_OVERHEAD_BYTES: u64 = STACK_SLOTS as u64 * 16 + (16 << 20);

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
            State::Running(run) => match run.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            {
                Poll::Pending => return None,
                Poll::Ready(ending) => ending,
            },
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
    /// Prepares a run. Nothing is allocated or executed before its first step.
    pub fn start(&self, parent_head: [u8; 32], bundle: Bytes) -> Run {
        self.start_sliced(parent_head, bundle, SLICE_FUEL)
    }

    /// As [`Program::start`], with slices of another size. The outcome does not depend on it.
    pub fn start_sliced(&self, parent_head: [u8; 32], bundle: Bytes, slice_fuel: u64) -> Run {
        Run(State::Running(Box::pin(self.clone().judge(parent_head, bundle, slice_fuel))))
    }

    /// Runs a block to its end.
    ///
    /// # Errors
    /// On a fault of this machine.
    pub fn run(&self, parent_head: [u8; 32], bundle: Bytes) -> Result<Outcome, Fault> {
        self.start(parent_head, bundle).finish()
    }

    async fn judge(self, parent_head: [u8; 32], bundle: Bytes, slice_fuel: u64) -> Ending {
        let mut store = Store::new(self.module.engine(), Growth::new(self.limits.memory_bytes));
        store.limiter(|growth| growth);
        // Wasmtime looks at the fuel only now and then, and reports an overdraft as none left.
        // With one unit to spare, none left means exactly that the limit was exceeded.
        let fuel = self.limits.fuel.saturating_add(1);
        store.fuel_async_yield_interval(Some(slice_fuel.max(1))).map_err(Fault::new)?;
        store.set_fuel(fuel).map_err(Fault::new)?;

        let result = match Instance::new_async(&mut store, &self.module, &[]).await {
            Ok(instance) => Guest::new(&mut store, instance).validate(parent_head, bundle).await,
            Err(error) => Err(error),
        };
        let fuel_left = store.get_fuel().map_err(Fault::new)?;
        Ok(match result {
            Ok(_) if fuel_left == 0 => Outcome::Invalid(Invalid::OutOfFuel),
            Ok(head) => Outcome::Head { head, fuel_used: fuel - fuel_left },
            Err(error) => Outcome::Invalid(blame(&error, store.data())?),
        })
    }
}

/// Tells the module's failures from this machine's.
fn blame(error: &Error, growth: &Growth) -> Result<Invalid, Fault> {
    let invalid = match (error.downcast_ref::<Invalid>(), error.downcast_ref::<Trap>()) {
        (Some(invalid), _) => invalid.clone(),
        (_, Some(Trap::OutOfFuel)) => Invalid::OutOfFuel,
        // The counted stack should overflow first. Where the native one does is up to the machine.
        (_, Some(Trap::StackOverflow) | None) => return Err(Fault::new(error)),
        (_, Some(trap)) => Invalid::Trap(trap.to_string().replace("wasm trap: ", "")),
    };
    Ok(match invalid {
        Invalid::Trap(_) | Invalid::BadPointer if growth.refused_memory => Invalid::Memory,
        invalid => invalid,
    })
}

/// Backs fresh memory with one system call, rather than a fault for each page. Only a hint.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn prefault(room: &mut [u8]) {
    const ALIGNMENT: usize = 1 << 16;
    if let Some(pages) = room.get_mut(room.as_ptr().align_offset(ALIGNMENT)..) {
        // SAFETY: the memory is ours, and this advice changes none of its contents.
        unsafe { libc::madvise(pages.as_mut_ptr().cast(), pages.len(), libc::MADV_POPULATE_WRITE) };
    }
}

/// Asks for huge pages, under which a cache miss needs no walk of the page tables as well. The
/// start of the memory is left out, so that small runs stay cheap. Only a hint.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn prefer_huge_pages(memory: *mut u8, most_bytes: u64) {
    const SMALL_BYTES: usize = 8 << 20;
    let length = (most_bytes.min(1 << 32) as usize).saturating_sub(SMALL_BYTES);
    // SAFETY: the engine reserves 4 GiB for each memory, and this advice changes no contents.
    unsafe { libc::madvise(memory.wrapping_add(SMALL_BYTES).cast(), length, libc::MADV_HUGEPAGE) };
}

/// An instance, seen through the interface of rules.
struct Guest<'a> {
    store: &'a mut Store<Growth>,
    instance: Instance,
    memory: Memory,
    stack: Global,
}

impl<'a> Guest<'a> {
    fn new(store: &'a mut Store<Growth>, instance: Instance) -> Self {
        let memory = instance.get_memory(&mut *store, "memory").expect("admission checked it");
        let stack = instance.get_global(&mut *store, STACK_EXPORT).expect("compiling added it");
        #[cfg(target_os = "linux")]
        prefer_huge_pages(memory.data_ptr(&*store), store.data().memory_bytes);
        Self { store, instance, memory, stack }
    }

    async fn validate(mut self, parent_head: [u8; 32], bundle: Bytes) -> Result<[u8; 32], Error> {
        if self.instance.get_func(&mut *self.store, START_EXPORT).is_some() {
            self.call::<(), ()>(START_EXPORT, ()).await?;
        }
        let (parent_at, _) = self.hand_over(&parent_head).await?;
        let (bundle_at, bundle_len) = self.hand_over(&bundle).await?;
        drop(bundle);
        let head_at: u32 = self.call("validate", (parent_at, bundle_at, bundle_len)).await?;
        let mut head = [0; 32];
        let read = self.memory.read(&*self.store, head_at as usize, &mut head);
        read.map_err(|_| Invalid::BadPointer)?;
        Ok(head)
    }

    /// Copies bytes to where the module wants them, and returns their place and length.
    async fn hand_over(&mut self, bytes: &[u8]) -> Result<(u32, u32), Error> {
        let len = u32::try_from(bytes.len()).map_err(|_| Invalid::Memory)?;
        let at: u32 = self.call("alloc", len).await?;
        let from_there = self.memory.data_mut(&mut *self.store).get_mut(at as usize..);
        let room = from_there.and_then(|rest| rest.get_mut(..bytes.len()));
        let room = room.ok_or(Invalid::BadPointer)?;
        #[cfg(target_os = "linux")]
        prefault(room);
        room.copy_from_slice(bytes);
        Ok((at, len))
    }

    async fn call<P, R>(&mut self, export: &str, params: P) -> Result<R, Error>
    where
        P: WasmParams + Sync,
        R: WasmResults + Sync,
    {
        let function = self.instance.get_typed_func::<P, R>(&mut *self.store, export)?;
        self.stack.set(&mut *self.store, Val::I32(0))?;
        let result = function.call_async(&mut *self.store, params).await;
        if self.stack.get(&mut *self.store).unwrap_i32() > STACK_SLOTS as i32 {
            return Err(Invalid::Stack.into());
        }
        result
    }
}
