//! The work program, behind `work_ms`: the same steps on every machine and under every engine.

use bytes::Bytes;
use lattice_devnet::{Work, random_bundle};
use lattice_protocol::Head;

const SOURCE: &str = include_str!("../../../../chains/work/work.wat");

/// Measured once, with `experiments/work-anchor`. It must not follow our own engine or the machine,
/// or a faster one would gain nothing. See `journal/decisions/testing/honest-drills.md`.
const STEPS_PER_MS: f64 = 4000.0;

pub fn steps_for(work_ms: f64) -> u32 {
    (work_ms * STEPS_PER_MS).ceil() as u32
}

/// Each variant is another module, and gives other heads.
pub fn module(variant: u64) -> Vec<u8> {
    wat::parse_str(source(variant)).expect("the work program is well formed")
}

pub fn source(variant: u64) -> String {
    let declaration = |variant| format!("(global $variant i64 (i64.const {variant}))");
    SOURCE.replace(&declaration(0), &declaration(variant))
}

/// Fuel that suffices even if every step goes to the bottom of the tree.
pub fn fuel_for(steps: u32, bundle_bytes: u32) -> u64 {
    2_000 + 4_500 * u64::from(steps) + 6 * u64::from(bundle_bytes)
}

/// A block whose steps are done, and which lacks only its parent.
pub struct Prepared {
    bundle: Bytes,
    hash: Hash,
}

impl Prepared {
    /// New random bytes, of which there must be four. It takes about as long as a compiled run.
    pub fn new(variant: u64, bundle_bytes: u32, steps: u32) -> Self {
        let bundle = random_bundle(bundle_bytes, steps);
        let mut hash = [variant, bundle.len() as u64, 0, 0];
        bundle.chunks(32).for_each(|block| absorb(&mut hash, words(block)));
        let mut root = None;
        for _ in 0..steps {
            let key = hash[1] as u16;
            let top = update(&mut root, key, key, hash);
            absorb(&mut hash, top);
        }
        Self { bundle, hash }
    }

    pub fn on(mut self, parent: Head) -> Work {
        absorb(&mut self.hash, words(&parent.0));
        let mut head = Head::ZERO;
        head.0.copy_from_slice(self.hash.map(u64::to_le_bytes).as_flattened());
        Work { bundle: self.bundle, head }
    }
}

type Hash = [u64; 4];

#[derive(Default)]
struct Node {
    hash: Hash,
    children: [Option<Box<Node>>; 2],
    key: u16,
}

fn update(slot: &mut Option<Box<Node>>, key: u16, path: u16, value: Hash) -> Hash {
    let node = slot.get_or_insert_with(|| Box::new(Node { key, ..Node::default() }));
    let child = &mut node.children[usize::from(path & 1)];
    let below = if node.key == key { value } else { update(child, key, path >> 1, value) };
    absorb(&mut node.hash, below);
    node.hash
}

fn absorb([a, b, c, d]: &mut Hash, input: Hash) {
    *c ^= 0x9e37_79b9_7f4a_7c15;
    for (word, turns) in input.into_iter().zip([(32, 24), (16, 63), (32, 24), (16, 63)]) {
        *a = a.wrapping_add(*b).wrapping_add(word);
        *d = (*d ^ *a).rotate_right(turns.0);
        *c = c.wrapping_add(*d);
        *b = (*b ^ *c).rotate_right(turns.1);
    }
}

/// Up to 32 bytes, padded with zeros.
fn words(bytes: &[u8]) -> Hash {
    let mut block = [[0; 8]; 4];
    block.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
    block.map(u64::from_le_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_executor::{Limits, Outcome, Program};

    #[test]
    fn the_producer_finds_the_head_that_the_module_gives_within_its_fuel() {
        for (bytes, steps) in [(4, 0), (33, 1), (100, 1000), (1 << 20, 0), (64, 200_000)] {
            let parent = Head(rand::random());
            let Work { bundle, head } = Prepared::new(7, bytes, steps).on(parent);
            let limits = Limits { fuel: fuel_for(steps, bytes), memory_bytes: 16 << 20 };
            let outcome = Program::prepare(&module(7), limits).unwrap().run(parent.0, bundle);
            let is_same = matches!(outcome, Ok(Outcome::Head { head: ran, .. }) if ran == head.0);
            assert!(is_same, "{bytes} bytes, {steps} steps: {outcome:?}");
        }
    }

    #[test]
    fn the_program_is_the_one_that_was_measured() {
        assert_eq!(&blake3::hash(&module(0)).to_hex()[..16], "e7ad71523847af44");
    }
}
