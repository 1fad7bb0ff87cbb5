//! Write a chain's rules as one Rust function, from a parent head and a bundle to the new head.
//!
//! In a `#![no_std]` library:
//!
//! ```
//! use lattice_rules_sdk::{Head, export_rules};
//!
//! /// A chain that counts: each bundle must be the next number, as one byte.
//! fn validate(parent_head: &Head, bundle: &[u8]) -> Result<Head, &'static str> {
//!     match bundle {
//!         [next] if Some(*next) == parent_head[0].checked_add(1) => Ok([*next; 32]),
//!         _ => Err("not the next number"),
//!     }
//! }
//!
//! export_rules!(validate);
//! ```
//!
//! `cargo rustc --release --target wasm32-unknown-unknown --crate-type cdylib` then makes the
//! module. An error or a panic makes the block invalid, and the producer sees its text. The `alloc`
//! crate is available. On any other target the macro adds nothing, so a producer and its tests can
//! call the same function.
//!
//! Take hashes and signatures from [`crypto`], which validators compute natively, for less fuel.

#![no_std]
#![warn(missing_docs)]

#[cfg(target_arch = "wasm32")]
#[doc(hidden)]
pub mod guest;

#[cfg_attr(not(target_arch = "wasm32"), path = "native.rs")]
pub mod crypto;

/// A chain's own commitment to its state.
pub type Head = [u8; 32];

/// Makes a module of a `fn(&Head, &[u8]) -> Result<Head, E>`. It supplies the exports `alloc` and
/// `validate`, the allocator and the panic handler.
#[macro_export]
macro_rules! export_rules {
    ($validate:path) => {
        const _: fn(&$crate::Head, &[u8]) -> Option<$crate::Head> = |h, b| $validate(h, b).ok();

        #[cfg(target_arch = "wasm32")]
        const _: () = {
            #[global_allocator]
            static ALLOCATOR: $crate::guest::Bump = $crate::guest::Bump;

            #[panic_handler]
            fn reject(panic: &::core::panic::PanicInfo<'_>) -> ! {
                $crate::guest::reject(format_args!("{panic}"))
            }

            #[unsafe(export_name = "alloc")]
            extern "C" fn export_alloc(len: usize) -> *mut u8 {
                $crate::guest::take(len, 8)
            }

            #[unsafe(export_name = "validate")]
            unsafe extern "C" fn export_validate(
                parent_head: &$crate::Head,
                bundle: *const u8,
                bundle_len: usize,
            ) -> *const $crate::Head {
                // SAFETY: the validator has written that many bytes to a place from `alloc`.
                let bundle = unsafe { ::core::slice::from_raw_parts(bundle, bundle_len) };
                #[allow(unused_imports)]
                use $crate::guest::{ByDebug as _, ByDisplay as _, ByTrap as _};
                match $validate(parent_head, bundle) {
                    Ok(head) => $crate::guest::answer(head),
                    Err(error) => (&&&$crate::guest::Reason(error)).give(),
                }
            }
        };
    };
}
