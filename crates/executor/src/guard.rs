//! Every validator admits what any owner sends, so a panic that one module can reach must refuse
//! that module, and not stop them all. A panic in a run cannot be caught, so runs need a sandbox.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

thread_local! {
    static IS_GUARDED: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread will be caught. A hook runs before any unwinding, so one that
/// ends the process must ask this first.
pub fn is_guarded() -> bool {
    IS_GUARDED.get()
}

/// Does `work` on an owner's bytes. `None` if it panics. Want of memory is no panic, but an abort.
pub fn guarded<T>(work: impl FnOnce() -> T) -> Option<T> {
    let was_guarded = IS_GUARDED.replace(true);
    let result = catch_unwind(AssertUnwindSafe(work));
    IS_GUARDED.set(was_guarded);
    result.ok()
}
