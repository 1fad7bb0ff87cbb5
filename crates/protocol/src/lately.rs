//! A bounded memory of results that are dear to work out again.

use crate::Digest;
use parking_lot::Mutex;
use std::collections::HashMap;

/// Keeps at least the last `MOST` values, and at most twice as many.
pub(crate) struct Lately<V, const MOST: usize>(Mutex<[HashMap<Digest, V>; 2]>);

impl<V: Copy, const MOST: usize> Lately<V, MOST> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    pub fn get(&self, key: &Digest) -> Option<V> {
        self.0.lock().iter().find_map(|generation| generation.get(key)).copied()
    }

    pub fn insert(&self, key: Digest, value: V) {
        let [new, old] = &mut *self.0.lock();
        if new.len() >= MOST {
            *old = std::mem::take(new);
        }
        new.insert(key, value);
    }
}
