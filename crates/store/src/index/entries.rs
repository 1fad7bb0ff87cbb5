//! One segment's part of the index. A day has tens of millions of entries, so each byte counts.

use crate::Key;

#[derive(Clone, Copy)]
pub struct Entry {
    pub key: Key,
    pub deadline_ms: u64,
    pub offset: u32,
    /// Of the whole record. Zero once it is replaced, expired or damaged.
    pub bytes: u32,
}

/// Numbers, each kept as its distance from the first, in as few bytes as the furthest needs.
#[derive(Default)]
pub struct Column {
    base: u64,
    width: usize,
    bytes: Vec<u8>,
}

fn width_of(distance: i64) -> usize {
    (65 - (distance ^ distance >> 63).leading_zeros()).div_ceil(8) as usize
}

impl Column {
    pub fn get(&self, nth: usize) -> u64 {
        let (sign, rest) =
            self.bytes[nth * self.width..][..self.width].split_last().expect("a byte");
        let distance =
            rest.iter().rfold(i64::from(*sign as i8), |sum, byte| sum << 8 | i64::from(*byte));
        self.base.wrapping_add_signed(distance)
    }

    pub fn set(&mut self, nth: usize, value: u64) {
        let distance = value.wrapping_sub(self.base) as i64;
        let width = width_of(distance);
        if width > self.width {
            let mut wider = Vec::with_capacity(self.len() * width);
            for nth in 0..self.len() {
                wider.extend(&self.get(nth).wrapping_sub(self.base).to_le_bytes()[..width]);
            }
            (self.bytes, self.width) = (wider, width);
        }
        self.bytes[nth * self.width..][..self.width]
            .copy_from_slice(&distance.to_le_bytes()[..self.width]);
    }

    fn len(&self) -> usize {
        self.bytes.len() / self.width
    }

    fn push(&mut self, nth: usize, value: u64) {
        if nth == 0 {
            (self.base, self.width) = (value, 1);
        }
        self.bytes.extend(value.wrapping_sub(self.base).to_le_bytes());
        self.bytes.truncate((nth + 1) * self.width);
        if width_of(value.wrapping_sub(self.base) as i64) > self.width {
            self.set(nth, value);
        }
    }
}

/// In the order of their offsets.
#[derive(Default)]
pub struct Entries {
    /// The rest of each key is zeros.
    key_bytes: usize,
    keys: Vec<u8>,
    pub offsets: Vec<u32>,
    pub bytes: Column,
    pub deadlines: Column,
}

impl Entries {
    pub fn new(key_bytes: usize) -> Self {
        Self { key_bytes, ..Self::default() }
    }

    pub fn key(&self, nth: usize) -> &[u8] {
        &self.keys[nth * self.key_bytes..][..self.key_bytes]
    }

    pub fn whole_key(&self, nth: usize) -> Key {
        let mut key = Key::default();
        key[..self.key_bytes].copy_from_slice(self.key(nth));
        key
    }

    pub fn get(&self, nth: usize) -> Entry {
        let (deadline_ms, bytes) = (self.deadlines.get(nth), self.bytes.get(nth) as u32);
        Entry { key: self.whole_key(nth), deadline_ms, offset: self.offsets[nth], bytes }
    }

    /// The places of those whose records are alive.
    pub fn live(&self) -> impl Iterator<Item = usize> {
        (0..self.offsets.len()).filter(|&nth| self.bytes.get(nth) > 0)
    }

    pub fn live_deadlines(&self) -> impl Iterator<Item = u64> {
        self.live().map(|nth| self.deadlines.get(nth))
    }

    /// Gives its place.
    pub fn push(&mut self, entry: Entry) -> usize {
        let nth = self.offsets.len();
        self.keys.extend(&entry.key[..self.key_bytes]);
        self.offsets.push(entry.offset);
        self.bytes.push(nth, entry.bytes.into());
        self.deadlines.push(nth, entry.deadline_ms);
        nth
    }

    pub fn shrink_to_fit(&mut self) {
        self.offsets.shrink_to_fit();
        [&mut self.keys, &mut self.bytes.bytes, &mut self.deadlines.bytes]
            .into_iter()
            .for_each(Vec::shrink_to_fit);
    }
}

#[cfg(test)]
#[test]
fn a_column_keeps_any_numbers_through_each_widening() {
    let edges = (0..64)
        .flat_map(|bit| [(1_u64 << bit) - 1, (1_u64 << bit).wrapping_neg(), 1 << bit, !(1 << bit)]);
    for base in [0, 1000, 1 << 63, u64::MAX] {
        let (mut column, all) =
            (Column::default(), Vec::from_iter(edges.clone().map(|it| it.wrapping_add(base))));
        for (nth, &value) in all.iter().enumerate() {
            column.push(nth, value);
            assert!((0..=nth).all(|earlier| column.get(earlier) == all[earlier]));
            assert_eq!(column.width == 1, nth < 30);
        }
    }
}
