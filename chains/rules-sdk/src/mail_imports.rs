//! Mail inside a module.

use super::{Message, NAME_BYTES, PREFIX_BYTES, Unsent};
use alloc::vec;

// SAFETY: the host reads and writes only the bytes that these name.
#[link(wasm_import_module = "lattice")]
unsafe extern "C" {
    fn send(to: *const u8, to_len: usize, payload: *const u8, len: usize) -> u32;
    fn receive(out: *mut u8, room: usize) -> usize;
    safe fn now(max_age_ms: u32, out: &mut u64);
    fn skip(from: *const u8, from_len: usize, count: u32);
}

pub(super) fn call_send(to: &str, payload: &[u8]) -> Result<(), Unsent> {
    // SAFETY: each place and length are those of one slice.
    Err(match unsafe { send(to.as_ptr(), to.len(), payload.as_ptr(), payload.len()) } {
        0 => return Ok(()),
        1 => Unsent::BadName,
        2 => Unsent::TooLarge,
        3 => Unsent::TooManyReceivers,
        4 => Unsent::TooManyNewReceivers,
        _ => Unsent::TooManyMessages,
    })
}

pub(super) fn call_receive() -> Option<Message> {
    // SAFETY: without room, nothing is written.
    let mut bytes = vec![0; unsafe { receive(core::ptr::null_mut(), 0) }];
    if bytes.is_empty() {
        return None;
    }
    // SAFETY: the place and the length are those of one slice.
    unsafe { receive(bytes.as_mut_ptr(), bytes.len()) };
    let name = bytes[..NAME_BYTES].iter().take_while(|byte| **byte != 0);
    let from = name.copied().map(char::from).collect();
    let number = u64::from_le_bytes(*bytes[NAME_BYTES..].first_chunk()?);
    bytes.drain(..PREFIX_BYTES);
    Some(Message { from, number, payload: bytes })
}

pub(super) fn call_now(max_age_ms: u32) -> u64 {
    let mut time_ms = 0;
    now(max_age_ms, &mut time_ms);
    time_ms
}

pub(super) fn call_skip(from: &str, count: u32) {
    // SAFETY: the place and the length are those of one slice.
    unsafe { skip(from.as_ptr(), from.len(), count) }
}
