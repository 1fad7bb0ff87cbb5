//! A simulated file's bytes, which share their memory with equal ones elsewhere.
//!
//! Every validator of a simulated network stores the same relay blocks, and each file has two
//! versions. As plain copies they would take most of a large run's memory.

use bytes::Bytes;
use std::{
    cell::RefCell,
    collections::{BTreeMap, HashMap},
    ops::Range,
    sync::{Arc, Weak},
};

/// Less is not worth looking for.
pub const LEAST_SHARED_BYTES: usize = 4 << 10;
/// Validators write the same bytes at about the same time, so older ones can be forgotten.
const MOST_KNOWN: usize = 1 << 16;

thread_local! {
    /// By checksum.
    static KNOWN: RefCell<HashMap<u32, Weak<Vec<u8>>>> = RefCell::default();
}

struct Owner(Arc<Vec<u8>>);

impl AsRef<[u8]> for Owner {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// A copy of `bytes`, unless this thread has made one lately that is still in use.
pub fn shared(bytes: &[u8]) -> Bytes {
    KNOWN.with_borrow_mut(|known| {
        if known.len() >= MOST_KNOWN {
            known.clear();
        }
        let slot = known.entry(crc32fast::hash(bytes)).or_default();
        let earlier = slot.upgrade().filter(|earlier| **earlier == bytes);
        let copy = earlier.unwrap_or_else(|| Arc::new(bytes.to_vec()));
        *slot = Arc::downgrade(&copy);
        Bytes::from_owner(Owner(copy))
    })
}

#[derive(Clone, Default)]
pub struct Contents {
    /// By offset. None overlap, and what lies between them is zeros.
    parts: BTreeMap<usize, Bytes>,
    len: usize,
}

impl Contents {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn resize(&mut self, len: usize) {
        if len < self.len {
            self.erase(len..self.len);
        }
        self.len = len;
    }

    pub fn write(&mut self, offset: usize, bytes: Bytes) {
        let end = offset + bytes.len();
        self.len = self.len.max(end);
        if !bytes.is_empty() {
            self.erase(offset..end);
            self.parts.insert(offset, bytes);
        }
    }

    fn erase(&mut self, range: Range<usize>) {
        for at in [range.start, range.end] {
            if let Some((&offset, part)) = self.parts.range_mut(..at).next_back()
                && at < offset + part.len()
            {
                let rest = part.split_off(at - offset);
                self.parts.insert(at, rest);
            }
        }
        self.parts.extract_if(range, |_, _| true).for_each(drop);
    }

    /// `None` if the range goes beyond the end.
    pub fn read(&self, Range { start, end }: Range<usize>) -> Option<Vec<u8>> {
        let mut bytes = (end <= self.len).then(|| vec![0; end - start])?;
        let parts = self.parts.range(..end).rev();
        for (&offset, part) in parts.take_while(|(offset, part)| *offset + part.len() > start) {
            let (from, to) = (offset.max(start), end.min(offset + part.len()));
            bytes[from - start..to - start].copy_from_slice(&part[from - offset..to - offset]);
        }
        Some(bytes)
    }

    /// The last so many bytes, or all.
    pub fn tail(&self, bytes: usize) -> Vec<u8> {
        self.read(self.len.saturating_sub(bytes)..self.len).unwrap_or_default()
    }

    pub fn flip(&mut self, at: usize, mask: u8) {
        if let Some(byte) = self.read(at..at + 1) {
            self.write(at, vec![byte[0] ^ mask].into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng};

    #[test]
    fn it_reads_as_a_plain_copy_does() {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut contents, mut plain) = (Contents::default(), Vec::new());
        for _ in 0..10_000 {
            let (at, len) = (rng.random_range(0..60), rng.random_range(0..20));
            assert_eq!(contents.read(at..at + len).as_deref(), plain.get(at..at + len));
            if rng.random_bool(0.1) {
                contents.resize(at);
                plain.resize(at, 0);
            } else {
                let bytes: Vec<u8> = (0..len).map(|_| rng.random()).collect();
                plain.resize(plain.len().max(at + len), 0);
                plain[at..at + len].copy_from_slice(&bytes);
                contents.write(at, bytes.into());
            }
            assert_eq!(contents.tail(usize::MAX), plain);
        }
    }

    #[test]
    fn equal_bytes_share_their_memory() {
        let [first, other, again] = [1, 2, 1].map(|byte| shared(&[byte; 9]));
        assert_eq!((first.as_ptr(), &other[..]), (again.as_ptr(), &[2; 9][..]));
    }
}
