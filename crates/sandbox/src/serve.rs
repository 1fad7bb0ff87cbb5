//! A worker, from the inside.

use crate::{
    STARTER_NAME, os,
    wire::{Answer, Form, Order, RunOrder},
};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_executor::{
    Fault, Limits, Outcome, Program,
    engine::{Block, Compiler, Prepared},
};
use rustix::process::{Resource, Rlimit, setrlimit};
use std::{
    io::{self, Read, Write},
    panic, process,
    sync::Barrier,
    thread,
};

/// Carries out orders until one fails, or the parent goes away.
pub(crate) fn serve(name: &'static str, compiler: Option<Compiler>) -> ! {
    panic::set_hook(Box::new(|panic| {
        _ = send::<()>(Err(Fault::new(panic)), None);
        process::exit(1);
    }));
    _ = setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) });
    os::become_child(name);
    // Past this the main thread takes no lock, which a copy could never get.
    static STARTED: Barrier = Barrier::new(2);
    let serve = move || {
        STARTED.wait();
        if name == STARTER_NAME {
            compiler.inspect(|compiler| (compiler.prepare)());
            os::copy_on_request();
        }
        _ = Server { compiler, unconfined: os::confine().err(), kept: None }.serve();
        process::exit(0)
    };
    let thread = thread::Builder::new().stack_size(Compiler::STACK_BYTES).spawn(serve);
    let thread = thread.expect("the worker cannot start its thread");
    STARTED.wait();
    _ = thread.join();
    process::exit(1)
}

struct Server {
    compiler: Option<Compiler>,
    unconfined: Option<String>,
    kept: Option<Prepared>,
}

impl Server {
    /// Only a run with an outcome has surely read all that came with it. After anything else, the next
    /// bytes may be an owner's or a producer's, so no further order is read.
    fn serve(mut self) -> io::Result<()> {
        loop {
            let ending = match Order::deserialize_reader(&mut io::stdin())? {
                Order::Compile { module_bytes } => return send(self.compile(module_bytes), None),
                Order::Run(order) => self.run(order),
            };
            let has_failed = ending.is_err();
            send(ending, self.unconfined.clone())?;
            if has_failed {
                return Ok(());
            }
        }
    }

    /// A flaw in a compiler runs an owner's own machine code, so that is for confined workers only.
    fn compiler(&self) -> Result<Compiler, Fault> {
        match &self.unconfined {
            Some(why) => Err(Fault::new(format_args!("workers cannot be confined: {why}"))),
            None => self.compiler.ok_or_else(|| Fault::new("this program has no compiler")),
        }
    }

    fn compile(&self, module_bytes: usize) -> Result<Vec<u8>, Fault> {
        let module = receive(module_bytes)?;
        (self.compiler()?.compile)(&module)
    }

    #[allow(unsafe_code)]
    fn prepare(&self, form: Form, bytes: &[u8], limits: Limits) -> Result<Prepared, Fault> {
        if form == Form::Native {
            // SAFETY: another worker compiled it. If that one was taken over, this one is as confined.
            return unsafe { (self.compiler()?.load)(bytes, limits) };
        }
        let program = Program::prepare(bytes, limits).map_err(Fault::new)?;
        Ok(Box::new(move |block| program.run_from(block)))
    }

    fn run(&mut self, order: RunOrder) -> Result<Outcome, Fault> {
        let RunOrder { limits, parent_head, program, bundle_bytes, part, mail } = order;
        if let Some((form, bytes)) = program {
            self.kept = Some(self.prepare(form, &receive(bytes)?, limits)?);
        }
        let program = self.kept.as_ref().expect("the first order brings its program");
        let mut bundle = io::stdin().take(bundle_bytes as u64);
        let outcome = program(Block {
            parent_head,
            bundle: &mut bundle,
            bundle_bytes,
            part,
            mail: mail.map(|it| *it),
        })?;
        // Rules that fail early have not taken it.
        let mut rest = [0; 1 << 14];
        while bundle.read(&mut rest).map_err(Fault::new)? > 0 {}
        Ok(outcome)
    }
}

fn receive(count: usize) -> Result<Vec<u8>, Fault> {
    let mut bytes = vec![0; count];
    io::stdin().read_exact(&mut bytes).map(|()| bytes).map_err(Fault::new)
}

fn send<T: BorshSerialize>(ending: Result<T, Fault>, unconfined: Option<String>) -> io::Result<()> {
    io::stdout().write_all(&borsh::to_vec(&borsh::to_vec(&Answer { ending, unconfined })?)?)?;
    io::stdout().flush()
}
