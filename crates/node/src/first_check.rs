//! What only a validator's first check would need is made when it starts.
//!
//! The coder's tables take up to 8 MiB, and the starter is a whole process. Hundreds of validators on one
//! host would otherwise all make them during the same blocks. See `journal/measurements/first-run.md`.

use lattice_erasure::Code;
use lattice_net::{Urgency, Workers};
use lattice_sandbox::Sandbox;

pub(crate) fn prepare(workers: &impl Workers) {
    let prepare = || {
        Sandbox::own().inspect(Sandbox::prepare);
        // Every code has the same tables.
        _ = Code::new(4, 2).root(&[]);
    };
    workers.submit(Urgency::Check, Box::new(prepare));
}
