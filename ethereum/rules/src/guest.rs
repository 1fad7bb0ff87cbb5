//! The module's exports. The SDK's macro would bring an allocator that never frees, which the EVM
//! outgrows.

#![allow(unsafe_code)]

use alloc::{boxed::Box, vec::Vec};
use core::mem::ManuallyDrop;
use lattice_rules_sdk::{Head, guest::reject};

#[global_allocator]
static ALLOCATOR: dlmalloc::GlobalDlmalloc = dlmalloc::GlobalDlmalloc;

#[panic_handler]
fn trap(panic: &core::panic::PanicInfo<'_>) -> ! {
    reject(format_args!("{}", panic.message()))
}

#[unsafe(export_name = "alloc")]
extern "C" fn room(len: usize) -> *mut u8 {
    ManuallyDrop::new(Vec::with_capacity(len)).as_mut_ptr()
}

#[unsafe(export_name = "validate")]
unsafe extern "C" fn validate(parent: &Head, body: *const u8, len: usize) -> *const Head {
    // SAFETY: the validator has written that many bytes to a place from `alloc`.
    let body = unsafe { core::slice::from_raw_parts(body, len) };
    let head = crate::validate(parent, body).unwrap_or_else(|flaw| reject(format_args!("{flaw}")));
    Box::into_raw(Box::new(head))
}
