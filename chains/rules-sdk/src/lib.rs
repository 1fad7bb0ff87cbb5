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
//! A heavy block is final sooner if it is checked in [`Part`]s, on several cores at once.
//!
//! Take hashes and signatures from [`crypto`], which validators compute natively, for less fuel.
//! The feature `curves` adds P-256, pairings and KZG proofs. [`mail`] has messages between chains, and the time.

#![no_std]
#![warn(missing_docs)]

extern crate alloc;

#[cfg(target_arch = "wasm32")]
#[doc(hidden)]
pub mod guest;

#[cfg_attr(not(target_arch = "wasm32"), path = "native.rs")]
pub mod crypto;
#[cfg(feature = "curves")]
pub mod curves;
pub mod mail;

/// A chain's own commitment to its state.
pub type Head = [u8; 32];

/// One of the parts in which a block is checked. Each gets the whole bundle, in an instance of its
/// own. The block is valid if no part fails, and only the last part's head counts.
///
/// The producer chooses their number, so the parts together must check everything, however many they are.
///
/// ```
/// use lattice_rules_sdk::{Head, Part, crypto, export_rules};
///
/// /// Every byte must be even.
/// fn validate(parent_head: &Head, bundle: &[u8], part: Part) -> Result<Head, &'static str> {
///     if part.of(bundle).iter().any(|byte| byte % 2 == 1) {
///         return Err("an odd byte");
///     }
///     Ok(if part.is_last() { crypto::blake3(&[parent_head, bundle].concat()) } else { [0; 32] })
/// }
///
/// export_rules!(parts: validate);
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// From zero.
    pub index: u32,
    /// How many the block has.
    pub count: u32,
}

impl Part {
    /// A block in one piece.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Whether it must give the block's head.
    pub fn is_last(self) -> bool {
        self.index + 1 == self.count
    }

    /// Its share of `items`. Each item is in exactly one part's, and the shares are in order.
    pub fn of<T>(self, items: &[T]) -> &[T] {
        let edge = |index| (items.len() as u64 * u64::from(index) / u64::from(self.count)) as usize;
        &items[edge(self.index)..edge(self.index + 1)]
    }
}

/// Makes a module of a `fn(&Head, &[u8]) -> Result<Head, E>`. It supplies the exports `alloc` and
/// `validate`, the allocator and the panic handler.
///
/// With `parts:` before its name, the function also takes a [`Part`], and blocks may come in parts.
#[macro_export]
macro_rules! export_rules {
    (parts: $validate:path) => {
        const _: fn(&$crate::Head, &[u8], $crate::Part) -> Option<$crate::Head> =
            |h, b, p| $validate(h, b, p).ok();
        $crate::export_rules!(@module |h, b| $validate(h, b, $crate::Part::WHOLE));

        #[cfg(target_arch = "wasm32")]
        const _: () = {
            #[unsafe(export_name = "validate_part")]
            unsafe extern "C" fn export_validate_part(
                parent_head: &$crate::Head,
                bundle: *const u8,
                bundle_len: usize,
                index: u32,
                count: u32,
            ) -> *const $crate::Head {
                let part = $crate::Part { index, count };
                $crate::export_rules!(@call |h, b| $validate(h, b, part), parent_head, bundle, bundle_len)
            }
        };
    };
    ($validate:path) => {
        const _: fn(&$crate::Head, &[u8]) -> Option<$crate::Head> = |h, b| $validate(h, b).ok();
        $crate::export_rules!(@module $validate);
    };
    (@call $validate:expr, $parent_head:ident, $bundle:ident, $bundle_len:ident) => {{
        // SAFETY: the validator has written that many bytes to a place from `alloc`.
        let bundle = unsafe { ::core::slice::from_raw_parts($bundle, $bundle_len) };
        #[allow(unused_imports)]
        use $crate::guest::{ByDebug as _, ByDisplay as _, ByTrap as _};
        match ($validate)($parent_head, bundle) {
            Ok(head) => $crate::guest::answer(head),
            Err(error) => (&&&$crate::guest::Reason(error)).give(),
        }
    }};
    (@module $validate:expr) => {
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
                $crate::export_rules!(@call $validate, parent_head, bundle, bundle_len)
            }
        };
    };
}
