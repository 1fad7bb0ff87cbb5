//! A worker, from the inside.

use crate::{
    os,
    wire::{Answer, Order},
};
use borsh::BorshDeserialize;
use lattice_executor::{Fault, Outcome, Program, engine::Block};
use rustix::process::{Resource, Rlimit, setrlimit};
use std::{
    io::{self, Read, Write},
    panic, process,
};

/// Carries out orders until the parent goes away.
pub(crate) fn serve() -> ! {
    panic::set_hook(Box::new(|panic| {
        _ = send(&Answer { ending: Err(Fault::new(panic)), unconfined: None });
        process::exit(1);
    }));
    _ = setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) });
    os::become_worker();
    let unconfined = os::confine().err();
    let mut kept = None;
    while let Ok(order) = Order::deserialize_reader(&mut io::stdin()) {
        let ending = run(&order, &mut kept);
        _ = send(&Answer { ending, unconfined: unconfined.clone() });
    }
    process::exit(0)
}

fn run(order: &Order, kept: &mut Option<Program>) -> Result<Outcome, Fault> {
    if let Some(module_bytes) = order.module_bytes {
        *kept = None;
        let mut module = vec![0; module_bytes];
        io::stdin().read_exact(&mut module).map_err(Fault::new)?;
        *kept = Some(Program::prepare(&module, order.limits).map_err(Fault::new)?);
    }
    let program = kept.as_ref().expect("the first order brings its rules");
    let mut bundle = io::stdin().take(order.bundle_bytes as u64);
    let Order { parent_head, bundle_bytes, .. } = *order;
    let outcome = program.run_from(Block { parent_head, bundle: &mut bundle, bundle_bytes })?;
    // Rules that fail early have not taken it.
    let mut rest = [0; 1 << 16];
    while bundle.read(&mut rest).map_err(Fault::new)? > 0 {}
    Ok(outcome)
}

fn send(answer: &Answer) -> io::Result<()> {
    io::stdout().write_all(&borsh::to_vec(&borsh::to_vec(answer)?)?)?;
    io::stdout().flush()
}
