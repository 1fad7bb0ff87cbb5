//! What `export_rules!` needs inside the module.

extern crate alloc;

use core::alloc::{GlobalAlloc, Layout};
use core::arch::wasm32::{memory_grow, memory_size, unreachable};
use core::fmt::{Arguments, Write};
use core::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::Head;

const PAGE: usize = 65_536;

/// The first free byte, or zero before the first allocation.
static FREE: AtomicUsize = AtomicUsize::new(0);

/// An allocator that never frees. Every block has a fresh instance, so little would be gained.
pub struct Bump;

// SAFETY: `take` never hands out a byte twice, and a module has one thread.
unsafe impl GlobalAlloc for Bump {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        take(layout.size(), layout.align())
    }

    unsafe fn dealloc(&self, _: *mut u8, _: Layout) {}
}

/// Fresh memory, above all that the linker laid out. Traps at the chain's memory limit.
pub fn take(len: usize, align: usize) -> *mut u8 {
    let pages = memory_size::<0>();
    let free = match FREE.load(Relaxed) {
        0 => pages * PAGE,
        free => free,
    };
    let start = free.checked_next_multiple_of(align).unwrap_or_else(|| unreachable());
    let end = start.checked_add(len).unwrap_or_else(|| unreachable());
    let missing = end.div_ceil(PAGE).saturating_sub(pages);
    if missing > 0 && memory_grow::<0>(missing) == usize::MAX {
        unreachable();
    }
    FREE.store(end, Relaxed);
    core::ptr::with_exposed_provenance_mut(start)
}

/// Leaves the new head where the validator can read it.
pub fn answer(head: Head) -> *const Head {
    let place = take(size_of::<Head>(), 1).cast::<Head>();
    // SAFETY: the place is fresh, and large enough.
    unsafe { place.write(head) };
    place
}

#[link(wasm_import_module = "lattice")]
unsafe extern "C" {
    #[link_name = "reject"]
    fn host_reject(reason: *const u8, len: usize) -> !;
}

/// Makes the block invalid, and tells its producer why.
pub fn reject(reason: Arguments<'_>) -> ! {
    let mut text = alloc::string::String::new();
    _ = text.write_fmt(reason);
    // SAFETY: the host only reads those bytes.
    unsafe { host_reject(text.as_ptr(), text.len()) }
}

/// An error of any type. `(&&&Reason(error)).give()` finds the first of these traits that fits it.
pub struct Reason<E>(pub E);

pub trait ByDisplay {
    fn give(self) -> !;
}

impl<E: core::fmt::Display> ByDisplay for &&&Reason<E> {
    fn give(self) -> ! {
        reject(format_args!("{}", self.0))
    }
}

pub trait ByDebug {
    fn give(self) -> !;
}

impl<E: core::fmt::Debug> ByDebug for &&Reason<E> {
    fn give(self) -> ! {
        reject(format_args!("{:?}", self.0))
    }
}

pub trait ByTrap {
    fn give(self) -> !;
}

impl<E> ByTrap for &Reason<E> {
    fn give(self) -> ! {
        unreachable()
    }
}
