//! The seam through which a simulator sees signature work.
//!
//! A simulator runs many validators on one thread. It needs to know what each would have spent, so
//! that it can let that much simulated time pass. It also saves real time by working out only once
//! what all of them work out from the very same inputs. A real validator installs no probe, and
//! then every function here just does the work.

use crate::Digest;
use std::{any::Any, cell::RefCell, rc::Rc};

/// An operation that takes long enough to matter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    HashToCurve,
    /// Decompressing one BLS signature.
    BlsParse,
    BlsSign,
    /// One pairing check over this many keys.
    BlsVerify {
        keys: usize,
    },
    /// Multiplying this many points by weights, and adding them up.
    BlsWeigh {
        points: usize,
    },
    Ed25519Sign,
    Ed25519Verify {
        signatures: usize,
    },
}

pub trait Probe {
    /// The running validator does `work`, whether or not its result is remembered.
    fn spend(&self, work: Work);

    /// What [`Self::keep`] was given for the same `inputs`, if it is still known.
    fn recall(&self, inputs: &Digest) -> Option<Rc<dyn Any>>;

    fn keep(&self, inputs: Digest, result: Rc<dyn Any>);
}

thread_local! {
    static PROBE: RefCell<Option<Rc<dyn Probe>>> = const { RefCell::new(None) };
}

/// Sets or removes the probe of this thread.
pub fn install(probe: Option<Rc<dyn Probe>>) {
    PROBE.set(probe);
}

pub(crate) fn spend(work: Work) {
    PROBE.with_borrow(|probe| probe.iter().for_each(|probe| probe.spend(work)));
}

/// Gives the result of `compute`, which must depend on nothing that `inputs` does not hash.
pub(crate) fn once<T: Copy + 'static>(
    work: Work,
    inputs: impl FnOnce() -> Digest,
    compute: impl FnOnce() -> T,
) -> T {
    let Some(probe) = PROBE.with_borrow(Clone::clone) else { return compute() };
    probe.spend(work);
    let inputs = inputs();
    let known = probe.recall(&inputs).and_then(|result| result.downcast_ref().copied());
    known.unwrap_or_else(|| {
        let result = compute();
        probe.keep(inputs, Rc::new(result));
        result
    })
}
