//! An instance of compiled rules.

use lattice_executor::{
    Fault, Invalid, Limits, Trap,
    engine::{
        FUEL, Growth, HOST_FUNCTIONS, HOST_MODULE, HostFunction, Instance, START, Stop,
        VALIDATE_PART,
    },
    mail::Desk,
};
use wasmtime::{
    Caller, Error, Global, InstancePre, Linker, Memory, Module, ResourceLimiter, Result, Store,
    Val, WasmParams, WasmResults, bail,
};

const EXPORTED: &str = "a rewritten module exports it";

pub(crate) struct Host {
    growth: Growth,
    /// The size to which the memory was last allowed to grow.
    granted_bytes: usize,
    /// The memory and the fuel.
    exports: Option<(Memory, Global)>,
    desk: Option<Desk>,
}

pub(crate) fn link(module: &Module) -> Result<InstancePre<Host>> {
    let mut linker = Linker::new(module.engine());
    for function in &HOST_FUNCTIONS {
        macro_rules! link {
            ($($argument:ident)*, $result:expr) => {
                linker.func_wrap(HOST_MODULE, function.name, |caller: Caller<'_, Host>, $($argument: u32),*| {
                    call_host(function, caller, &[$($argument),*]).map($result)
                })?
            };
        }
        match function.arity {
            (2, 0) => link!(a b, drop),
            (2, 1) => link!(a b, u32::cast_signed),
            (3, 0) => link!(a b c, drop),
            (3, 1) => link!(a b c, u32::cast_signed),
            (4, 1) => link!(a b c d, u32::cast_signed),
            arity => bail!("no host function can have the arity {arity:?} yet"),
        };
    }
    linker.instantiate_pre(module)
}

fn call_host(function: &HostFunction, mut caller: Caller<'_, Host>, given: &[u32]) -> Result<u32> {
    let (memory, counter) = caller.data().exports.expect(EXPORTED);
    let mut fuel = counter.get(&mut caller).unwrap_i64();
    let arguments = std::array::from_fn(|at| given.get(at).copied().unwrap_or(0));
    let (memory, host) = memory.data_and_store_mut(&mut caller);
    let result = function.call(memory, &mut fuel, host.desk.as_mut(), arguments);
    counter.set(caller, Val::I64(fuel))?;
    Ok(result?)
}

pub(crate) struct Native {
    store: Store<Host>,
    instance: wasmtime::Instance,
}

impl Native {
    pub fn new(linked: &InstancePre<Host>, limits: Limits) -> Result<Self, Stop> {
        let host =
            Host { growth: Growth::new(limits), granted_bytes: 0, exports: None, desk: None };
        let mut store = Store::new(linked.module().engine(), host);
        store.limiter(|host| host);
        let instance = linked.instantiate(&mut store);
        let instance = instance.map_err(|error| store.data().growth.explain(stop(error)))?;
        let memory = instance.get_memory(&mut store, "memory");
        #[cfg(target_os = "linux")]
        prefer_huge_pages(memory.expect(EXPORTED).data_mut(&mut store));
        store.data_mut().exports = memory.zip(instance.get_global(&mut store, FUEL));
        Ok(Self { store, instance })
    }

    fn call<P: WasmParams, R: WasmResults>(&mut self, name: &str, params: P) -> Result<R, Stop> {
        let function = self.instance.get_typed_func::<P, R>(&mut self.store, name);
        let result = function.and_then(|function| function.call(&mut self.store, params));
        let bytes = self.memory().len();
        self.store.data().has_grown(bytes).and(result).map_err(stop)
    }
}

impl Instance for Native {
    async fn start(&mut self) -> Result<(), Stop> {
        self.instance.get_func(&mut self.store, START).map_or(Ok(()), |_| self.call(START, ()))
    }

    async fn alloc(&mut self, len: u32) -> Result<u32, Stop> {
        self.call("alloc", len)
    }

    async fn validate(&mut self, arguments: (u32, u32, u32)) -> Result<u32, Stop> {
        self.call("validate", arguments)
    }

    async fn validate_part(&mut self, arguments: (u32, u32, u32, u32, u32)) -> Result<u32, Stop> {
        let typed = self
            .instance
            .get_typed_func::<(u32, u32, u32, u32, u32), u32>(&mut self.store, VALIDATE_PART);
        typed.map_err(|_| Invalid::NoParts)?;
        self.call(VALIDATE_PART, arguments)
    }

    fn memory(&mut self) -> &mut [u8] {
        self.store.data().exports.expect(EXPORTED).0.data_mut(&mut self.store)
    }

    fn counter(&mut self, name: &str) -> i64 {
        let counter = self.instance.get_global(&mut self.store, name).expect(EXPORTED);
        counter.get(&mut self.store).unwrap_i64()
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

/// Touching 5 MiB in small pages takes longer than hashing them. A small run stays within the first
/// 2 MiB, and would only pay for clearing those, so they are left out unless it begins with more.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn prefer_huge_pages(memory: &mut [u8]) {
    const SMALL_BYTES: usize = 2 << 20;
    let skipped = if memory.len() > SMALL_BYTES { 0 } else { SMALL_BYTES };
    let rest = memory.as_mut_ptr().wrapping_add(skipped).cast();
    // SAFETY: Wasmtime reserves 4 GiB for a memory, and this advice changes no contents.
    unsafe { libc::madvise(rest, (1 << 32) - skipped, libc::MADV_HUGEPAGE) };
}

/// Tells the module's failures from this machine's.
fn stop(error: Error) -> Stop {
    use wasmtime::Trap::*;
    Stop::Invalid(Invalid::Trap(match error.downcast_ref() {
        Some(UnreachableCodeReached) => Trap::Unreachable,
        Some(MemoryOutOfBounds) => Trap::Memory,
        Some(TableOutOfBounds | IndirectCallToNull | BadSignature) => Trap::Table,
        Some(IntegerDivisionByZero | IntegerOverflow | BadConversionToInteger) => Trap::Number,
        _ => {
            return error
                .downcast()
                .map_or_else(|error| Stop::Fault(Fault::new(error)), Stop::Invalid);
        }
    }))
}

impl Host {
    /// Wasmtime reports this machine's failure to grow a memory just as it does a module's asking for
    /// over 4 GiB. So we look afterwards, and a run that has seen such a failure gets no verdict.
    fn has_grown(&self, bytes: usize) -> Result<()> {
        wasmtime::ensure!(bytes >= self.granted_bytes, "there was no memory for the module");
        Ok(())
    }
}

impl ResourceLimiter for Host {
    fn memory_growing(&mut self, from: usize, to: usize, most: Option<usize>) -> Result<bool> {
        self.has_grown(from)?;
        let is_allowed = self.growth.allows_memory(to, most);
        self.granted_bytes = if is_allowed { to } else { from };
        Ok(is_allowed)
    }

    fn table_growing(&mut self, _: usize, to: usize, most: Option<usize>) -> Result<bool> {
        Ok(self.growth.allows_table(to, most))
    }

    fn table_grow_failed(&mut self, error: Error) -> Result<()> {
        Err(error)
    }
}
