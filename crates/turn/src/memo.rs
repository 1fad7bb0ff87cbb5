//! Results by the digest of what they follow from, so that no lie can displace a truth.

use lattice_protocol::Digest;
use std::collections::BTreeMap;

/// What is not used for so many steps is dropped.
const STEPS: u32 = 64;

pub struct Memo<T>(BTreeMap<Digest, (T, u32)>);

impl<T> Default for Memo<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> Memo<T> {
    /// Call it once in each step.
    pub fn age(&mut self) {
        self.0.retain(|_, (_, idle)| {
            *idle += 1;
            *idle <= STEPS
        });
    }

    pub fn get(&mut self, key: &Digest) -> Option<&mut T> {
        self.0.get_mut(key).map(Self::used)
    }

    pub fn get_or(&mut self, key: Digest, make: impl FnOnce() -> T) -> &mut T {
        Self::used(self.0.entry(key).or_insert_with(|| (make(), 0)))
    }

    fn used((value, idle): &mut (T, u32)) -> &mut T {
        *idle = 0;
        value
    }
}
