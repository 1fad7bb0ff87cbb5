//! The seam through which a simulator sees a validator's work.
//!
//! A simulator runs many validators on one thread. It needs to know what each would have spent, so
//! that it can let that much simulated time pass. It also saves real time by working out only once
//! what all of them work out from the very same inputs. A real validator installs no probe, and
//! then every function here just does the work.
//!
//! A new loop over something that grows with the load should count its turns with `visiting`.

use crate::Digest;
use std::{
    any::Any,
    cell::{Cell, RefCell},
    rc::Rc,
};

/// An operation that takes long enough to matter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    HashToCurve,
    /// Decompressing one BLS signature.
    BlsParse,
    BlsSign,
    /// One pairing check over this many keys, and this many more whose half of the work is known.
    BlsVerify {
        keys: usize,
        prepared: usize,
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

/// An operation that is too short to tell a probe of, but that comes the more often the more blocks
/// and chains there are. These are only counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    /// One pending block or chain, in a pass over many.
    Visit,
    /// One found by its key.
    Lookup,
    /// One of the hashes that a ticket is made of.
    TicketHash,
    /// Adding one validator's key to a sum.
    KeySum,
}

impl Chore {
    const ALL: [Self; 4] = [Self::Visit, Self::Lookup, Self::TicketHash, Self::KeySum];

    #[inline]
    pub fn count(self, times: usize) {
        CHORES.with(|all| all[self as usize].update(|count| count.wrapping_add(times)));
    }

    /// How often this thread has done each since the last call.
    pub fn take_counts() -> [(Self, usize); 4] {
        CHORES.with(|all| Self::ALL.map(|chore| (chore, all[chore as usize].take())))
    }
}

/// Counts a [`Chore::Visit`] for each item that is taken.
pub fn visiting<T>(items: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
    items.inspect(|_| Chore::Visit.count(1))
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
    static CHORES: [Cell<usize>; 4] = const { [const { Cell::new(0) }; 4] };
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
