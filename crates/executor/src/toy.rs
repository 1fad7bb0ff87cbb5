//! The toy chain, which stands in for real chains in devnets, drills and tests.
//!
//! Its head mixes the parent head with every byte of the bundle. The bundle's first four bytes say
//! how many rounds of further mixing the block costs, so **call [`set_cost`] on every bundle**:
//! random bytes there ask for up to four billion rounds. The mixing is not cryptographic.

use std::time::Duration;

const SOURCE: &str = include_str!("../../../chains/toy/toy.wat");
const ODD: u64 = 0x9e37_79b9_7f4a_7c15;

/// The toy's rules as a binary module. Each variant is another module, and gives other heads.
pub fn module(variant: u64) -> Vec<u8> {
    wat::parse_str(source(variant)).expect("the toy's source is well formed")
}

/// The text of [`module`].
pub fn source(variant: u64) -> String {
    let declaration = |variant| format!("(global $variant i64 (i64.const {variant}))");
    SOURCE.replace(&declaration(0), &declaration(variant))
}

/// Gives the text of rules whose `validate` has no name a `validate_part`, which does all that it
/// does. So a block of N parts has the same head as one in one piece, and is N times the work.
pub fn with_parts(source: &str) -> Vec<u8> {
    let both = r#"(func (export "validate_part") (param i32 i32 i32 i32 i32) (result i32)
        (call $validate (local.get 0) (local.get 1) (local.get 2)))
      (func $validate (export "validate")"#;
    wat::parse_str(source.replace(r#"(func (export "validate")"#, both)).expect("well-formed rules")
}

/// Writes a block's cost into its bundle. A bundle of under four bytes gets the most that fits.
pub fn set_cost(bundle: &mut [u8], rounds: u32) {
    let room = bundle.len().min(4);
    let rounds = u64::from(rounds).min((1 << (8 * room)) - 1);
    bundle[..room].copy_from_slice(&rounds.to_le_bytes()[..room]);
}

/// Fuel that suffices for a block.
pub fn fuel_for(rounds: u32, bundle_len: usize) -> u64 {
    2_000 + 40 * u64::from(rounds) + 2 * bundle_len as u64
}

/// The head that [`module`] gives, computed natively. It takes under half as long.
pub fn head(variant: u64, parent_head: [u8; 32], bundle: &[u8]) -> [u8; 32] {
    let mut lanes = words(&parent_head);
    for block in bundle.chunks(32) {
        for (lane, word) in lanes.iter_mut().zip(words(block)) {
            *lane = (*lane ^ word).wrapping_mul(ODD).rotate_left(29);
        }
    }
    lanes[0] ^= variant;
    lanes[1] ^= bundle.len() as u64;
    let rounds = words(&bundle[..bundle.len().min(4)])[0];
    for _ in 0..rounds + 2 {
        for i in 0..4 {
            lanes[i] = (lanes[i] ^ lanes[(i + 3) % 4]).wrapping_mul(ODD).rotate_left(29);
        }
    }
    let mut head = [0; 32];
    head.copy_from_slice(lanes.map(u64::to_le_bytes).as_flattened());
    head
}

/// Up to 32 bytes as four words, padded with zeros.
fn words(bytes: &[u8]) -> [u64; 4] {
    let mut block = [[0; 8]; 4];
    block.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
    block.map(u64::from_le_bytes)
}

/// How long the calling thread has run.
pub fn thread_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// The same rules as [`module`] gives, with a custom section that brings them to `bytes` or more.
pub fn padded(variant: u64, bytes: usize) -> Vec<u8> {
    let mut module = module(variant);
    // The section's id, its length as four bytes of LEB128, and then zeros: an empty name first.
    let length = bytes.saturating_sub(module.len() + 5).max(1);
    let group = |shift: u32| (length >> shift) as u8 & 0x7f;
    module.extend([0, group(0) | 0x80, group(7) | 0x80, group(14) | 0x80, group(21)]);
    module.resize(module.len() + length, 0);
    module
}
