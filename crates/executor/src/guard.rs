//! Every validator admits what any owner sends, so a panic that one module can reach must refuse
//! that module, and not stop them all. A panic in a run cannot be caught, so runs need a sandbox.

use std::alloc::{Layout, handle_alloc_error};
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// The interpreter's panics end so when it cannot allocate. Its version is pinned, and so is this.
const OUT_OF_MEMORY: &str = "out of system memory";

thread_local! {
    static IS_GUARDED: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread will be caught. A hook runs before any unwinding, so one that
/// ends the process must ask this first.
pub fn is_guarded() -> bool {
    IS_GUARDED.get()
}

/// Does `work` on an owner's bytes. `None` if it panics, other than for want of memory.
pub fn guarded<T>(work: impl FnOnce() -> T) -> Option<T> {
    let was_guarded = IS_GUARDED.replace(true);
    let result = catch_unwind(AssertUnwindSafe(work));
    IS_GUARDED.set(was_guarded);
    if let Err(panic) = &result {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
        // To refuse the module for that would be to disagree with the other machines.
        if text.ends_with(OUT_OF_MEMORY) {
            handle_alloc_error(Layout::new::<u8>());
        }
    }
    result.ok()
}
