//! One program for each feature. All have the same allocator.
#![no_std]
#![allow(static_mut_refs, unsafe_op_in_unsafe_fn, dead_code)]
extern crate alloc;
mod work;

use core::alloc::{GlobalAlloc, Layout};

/// Bumps, and keeps a free list for each power of two.
struct Heap;
static mut FREE: [usize; 40] = [0; 40];
static mut TOP: usize = 0;
#[global_allocator]
static HEAP: Heap = Heap;

fn class(layout: Layout) -> usize {
    layout.size().max(16).next_power_of_two().trailing_zeros() as usize
}

unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (class, at) = (class(layout), FREE[class(layout)]);
        if at != 0 {
            FREE[class] = *(at as *const usize);
            return at as *mut u8;
        }
        if TOP == 0 {
            TOP = target::bottom();
        }
        let at = (TOP + 63) & !((1 << class.min(6)) - 1);
        TOP = at + (1 << class);
        target::reach(TOP);
        at as *mut u8
    }

    unsafe fn dealloc(&self, at: *mut u8, layout: Layout) {
        *(at as *mut usize) = core::mem::replace(&mut FREE[class(layout)], at as usize);
    }
}

#[unsafe(no_mangle)]
extern "C" fn alloc(len: usize) -> usize {
    unsafe { HEAP.alloc(Layout::from_size_align_unchecked(len, 8)) as usize }
}

#[unsafe(no_mangle)]
extern "C" fn validate(parent: usize, bundle: usize, len: usize) -> usize {
    let bundle = unsafe { core::slice::from_raw_parts(bundle as *const u8, len) };
    let head = work::validate(unsafe { &*(parent as *const [u8; 32]) }, bundle);
    alloc::boxed::Box::into_raw(alloc::boxed::Box::new(head)) as usize
}

mod target {
    use core::arch::wasm32::*;
    pub fn bottom() -> usize {
        memory_size::<0>() << 16
    }
    pub unsafe fn reach(top: usize) {
        static mut END: usize = 0;
        if top > END {
            END = top.next_multiple_of(2 << 20);
            assert!(memory_grow::<0>((END >> 16) - memory_size::<0>()) != usize::MAX);
        }
    }
    #[panic_handler]
    fn trap(_: &core::panic::PanicInfo<'_>) -> ! {
        unreachable()
    }
    mod host {
        #[link(wasm_import_module = "lattice")]
        unsafe extern "C" {
            pub fn keccak256(a: usize, b: usize, c: usize);
        }
    }
    #[unsafe(no_mangle)]
    unsafe extern "C" fn native_keccak256(a: usize, b: usize, c: usize) {
        host::keccak256(a, b, c)
    }
}
