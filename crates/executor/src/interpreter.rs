//! The reference engine, wasmi. Translating for it takes time in proportion to a module's size.

use std::future::poll_fn;
use std::task::{Context, Poll};

use wasmi::errors::{
    ErrorKind, HostError, InstantiationError, LimiterError, MemoryError, TableError,
};
use wasmi::{
    Caller, CompilationMode, Config, Engine, Error, FuncType, Global, Linker, Memory, Module,
    OperatorCost, ResourceLimiter, Store, TrapCode, TypedResumableCall, Val, ValType, WasmParams,
    WasmResults,
};

use crate::engine::{
    FUEL, Growth, HOST_FUNCTIONS, HOST_MODULE, HostFunction, Instance, START, Stop, VALIDATE_PART,
};
use crate::mail::Desk;
use crate::meter::MOST_FRAMES;
use crate::{Fault, Invalid, Limits, Trap, prices};

/// It holds the counted stack, and all that is not counted: the meter's locals, the operands that
/// are free or are vectors, and the last function's frame.
const STACK_BYTES: usize = 8 << 20;

/// An engine never frees code, so each module has its own. Its own fuel only cuts runs into slices.
pub(crate) fn translate(rewritten: &[u8]) -> Result<Module, Error> {
    let mut config = Config::default();
    config
        .compilation_mode(CompilationMode::Eager)
        .consume_fuel(true)
        .operator_cost(OperatorCost { nop: prices::NOP, ..OperatorCost::default() })
        .set_max_stack_height(STACK_BYTES)
        .set_max_recursion_depth(2 * MOST_FRAMES as usize)
        .set_max_cached_stacks(0);
    Module::new(&Engine::new(&config), rewritten)
}

struct Host {
    growth: Growth,
    /// The memory and the fuel. A host function that is itself an export has no caller to ask.
    exports: Option<(Memory, Global)>,
    desk: Option<Desk>,
}

pub(crate) struct Interpreted {
    store: Store<Host>,
    instance: wasmi::Instance,
    slice: u64,
}

impl Interpreted {
    pub fn new(module: &Module, limits: Limits, slice: u64) -> Result<Self, Stop> {
        let mut store = Store::new(
            module.engine(),
            Host { growth: Growth::new(limits), exports: None, desk: None },
        );
        store.limiter(|host| &mut host.growth);
        store.set_fuel(slice)?;
        let mut linker = Linker::new(module.engine());
        for function in &HOST_FUNCTIONS {
            let [params, results] = <[_; 2]>::from(function.arity).map(|it| vec![ValType::I32; it]);
            let call = |caller: Caller<'_, _>, given: &[_], results: &mut [_]| {
                call_host(function, caller, given).map(|it| results.fill(Val::I32(it as i32)))
            };
            let signature = FuncType::new(params, results);
            linker.func_new(HOST_MODULE, function.name, signature, call).map_err(Error::from)?;
        }
        let instance = linker.instantiate_and_start(&mut store, module);
        let instance = instance.map_err(|error| store.data().growth.explain(error.into()))?;
        store.data_mut().exports =
            instance.get_memory(&store, "memory").zip(instance.get_global(&store, FUEL));
        Ok(Self { store, instance, slice })
    }

    async fn call<P: WasmParams, R: WasmResults>(
        &mut self,
        name: &str,
        params: P,
    ) -> Result<R, Stop> {
        let function = self.instance.get_typed_func::<P, R>(&self.store, name)?;
        let mut call = function.call_resumable(&mut self.store, params)?;
        loop {
            match call {
                TypedResumableCall::Finished(results) => return Ok(results),
                TypedResumableCall::HostTrap(stopped) => return Err(stop(stopped.host_error())),
                TypedResumableCall::OutOfFuel(paused) => {
                    self.store.set_fuel(self.slice.max(paused.required_fuel()))?;
                    end_slice().await;
                    call = paused.resume(&mut self.store)?;
                }
            }
        }
    }
}

impl Instance for Interpreted {
    async fn start(&mut self) -> Result<(), Stop> {
        match self.instance.get_func(&self.store, START) {
            Some(_) => self.call(START, ()).await,
            None => Ok(()),
        }
    }

    async fn alloc(&mut self, len: u32) -> Result<u32, Stop> {
        self.call("alloc", len).await
    }

    async fn validate(&mut self, arguments: (u32, u32, u32)) -> Result<u32, Stop> {
        self.call("validate", arguments).await
    }

    async fn validate_part(&mut self, arguments: (u32, u32, u32, u32, u32)) -> Result<u32, Stop> {
        let typed = self
            .instance
            .get_typed_func::<(u32, u32, u32, u32, u32), u32>(&self.store, VALIDATE_PART);
        typed.map_err(|_| Invalid::NoParts)?;
        self.call(VALIDATE_PART, arguments).await
    }

    fn memory(&mut self) -> &mut [u8] {
        self.store.data().exports.expect(EXPORTED).0.data_mut(&mut self.store)
    }

    fn counter(&mut self, name: &str) -> i64 {
        let counter = self.instance.get_global(&self.store, name);
        counter.and_then(|counter| counter.get(&self.store).i64()).expect(EXPORTED)
    }

    fn set_fuel(&mut self, fuel: i64) {
        let (_, counter) = self.store.data().exports.expect(EXPORTED);
        counter.set(&mut self.store, Val::I64(fuel)).expect(EXPORTED);
    }

    fn growth(&self) -> &Growth {
        &self.store.data().growth
    }

    fn desk(&mut self) -> &mut Option<Desk> {
        &mut self.store.data_mut().desk
    }
}

const EXPORTED: &str = "a rewritten module exports it";

fn call_host(
    function: &HostFunction,
    mut caller: Caller<'_, Host>,
    given: &[Val],
) -> Result<u32, Error> {
    let (memory, counter) = caller.data().exports.expect(EXPORTED);
    let mut fuel = counter.get(&caller).i64().expect(EXPORTED);
    let arguments = std::array::from_fn(|at| given.get(at).and_then(Val::i32).unwrap_or(0) as u32);
    let (memory, host) = memory.data_and_store_mut(&mut caller);
    let result = function.call(memory, &mut fuel, host.desk.as_mut(), arguments);
    counter.set(caller, Val::I64(fuel))?;
    result.map_err(Error::host)
}

impl HostError for Invalid {}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        stop(&error)
    }
}

/// Tells the module's failures from this machine's.
fn stop(error: &Error) -> Stop {
    use TrapCode::*;
    if let Some(why) = error.downcast_ref::<Invalid>() {
        return why.clone().into();
    }
    Stop::Invalid(Invalid::Trap(match (error.as_trap_code(), error.kind()) {
        (Some(UnreachableCodeReached), _) => Trap::Unreachable,
        (Some(MemoryOutOfBounds), _) => Trap::Memory,
        (Some(TableOutOfBounds | IndirectCallToNull | BadSignature), _)
        | (_, ErrorKind::Instantiation(InstantiationError::ElementSegmentDoesNotFit { .. })) => {
            Trap::Table
        }
        (Some(IntegerDivisionByZero | IntegerOverflow | BadConversionToInteger), _) => Trap::Number,
        _ => return Stop::Fault(Fault::new(error)),
    }))
}

impl ResourceLimiter for Growth {
    fn memory_growing(
        &mut self,
        _: usize,
        to: usize,
        most: Option<usize>,
    ) -> Result<bool, LimiterError> {
        Ok(self.allows_memory(to, most))
    }

    fn memory_grow_failed(&mut self, error: &MemoryError) -> Result<(), LimiterError> {
        unless_paused(matches!(error, MemoryError::OutOfFuel { .. }))
    }

    fn table_growing(
        &mut self,
        _: usize,
        to: usize,
        most: Option<usize>,
    ) -> Result<bool, LimiterError> {
        Ok(self.allows_table(to, most))
    }

    fn table_grow_failed(&mut self, error: &TableError) -> Result<(), LimiterError> {
        unless_paused(matches!(error, TableError::OutOfFuel { .. }))
    }

    // Admission has bounded these three.
    fn instances(&self) -> usize {
        usize::MAX
    }

    fn tables(&self) -> usize {
        usize::MAX
    }

    fn memories(&self) -> usize {
        usize::MAX
    }
}

/// A run that has only used up its slice tries again in the next.
fn unless_paused(is_paused: bool) -> Result<(), LimiterError> {
    is_paused.then_some(()).ok_or(LimiterError::ResourceLimiterDeniedAllocation)
}

/// Makes this [`Run::step`](crate::Run::step) return, and the next one go on from here.
async fn end_slice() {
    let mut has_ended = false;
    let poll = |_: &mut Context<'_>| match std::mem::replace(&mut has_ended, true) {
        true => Poll::Ready(()),
        false => Poll::Pending,
    };
    poll_fn(poll).await;
}
