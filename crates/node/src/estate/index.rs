//! Where each record of an estate is, and the lists by which two validators compare their estates.

use super::{Key, Record};
use lattice_protocol::{Digest, decode, encode};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound::{Excluded, Unbounded},
};

const LISTS: u64 = 4096;
/// So many of a chain's numbers in a row share a list. Honest estates differ mostly in their oldest and
/// newest blocks, and so in few lists.
const SPAN: u64 = 256;

/// A list's number.
pub type List = u16;
/// How many keys each list has, and their sum.
pub type Summary = BTreeMap<List, (u32, u128)>;

#[derive(Default)]
pub struct Index {
    /// Each key's offset and list.
    places: BTreeMap<Key, [u64; 2]>,
    /// Those whose records were sound at their last reading.
    listed: BTreeSet<(List, Key)>,
    pub summary: Summary,
    /// It rises whenever a key leaves its list.
    pub losses: u64,
    /// How many bytes of records it covers.
    pub length: u64,
}

impl Index {
    pub const MOST_SUMMARY_BYTES: usize = 4 + LISTS as usize * 22;

    pub fn encode(&self) -> Vec<u8> {
        let bytes = encode(&(&self.places, self.length));
        [&crc32fast::hash(&bytes).to_le_bytes(), &bytes[..]].concat()
    }

    /// `None` if it is damaged, or from version 4.
    pub fn decode(file: &[u8]) -> Option<Self> {
        let (checksum, bytes) = file.split_first_chunk()?;
        (crc32fast::hash(bytes).to_le_bytes() == *checksum).then_some(())?;
        let (places, length): (BTreeMap<Key, [u64; 2]>, u64) = decode(bytes).ok()?;
        let listed = BTreeSet::from_iter(places.iter().map(|(key, it)| (it[1] as List, *key)));
        let mut index = Self { places, length, ..Self::default() };
        listed.iter().for_each(|&(list, key)| index.count(list, key, 1));
        Some(Self { listed, ..index })
    }

    /// Where records may begin. Both layouts have each offset in a word of its own, so damage
    /// costs only those that it has struck.
    pub fn offsets_in(file: &[u8], end: u64) -> BTreeSet<u64> {
        file.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)).filter(|it| *it < end).collect()
    }

    fn count(&mut self, list: List, key: Key, times: i32) {
        let (count, sum) = self.summary.entry(list).or_default();
        *count = count.wrapping_add_signed(times);
        *sum = sum.wrapping_add(u128::from_le_bytes(key.0).wrapping_mul(times as u128));
    }

    /// Of two with one key, the later is found.
    pub fn add(&mut self, record: &Record, offset: u64) {
        let header = record.header();
        let list = Digest::of("estate's list", &(&header.chain, header.number / SPAN)).number();
        for key in record.keys() {
            self.places.insert(key, [offset, list % LISTS]);
            self.note(key, offset, true);
        }
    }

    /// A key whose record cannot be read keeps its place: it is not denied, and may read again.
    pub fn note(&mut self, key: Key, offset: u64, is_sound: bool) {
        let Some(&[_, list]) = self.places.get(&key).filter(|it| it[0] == offset) else { return };
        let list = list as List;
        if is_sound && self.listed.insert((list, key)) {
            self.count(list, key, 1);
        } else if !is_sound && self.listed.remove(&(list, key)) {
            self.count(list, key, -1);
            self.losses += 1;
        }
    }

    pub fn forget_from(&mut self, offset: u64) {
        let later = self.places.iter().filter(|(_, it)| it[0] >= offset);
        for (key, offset) in Vec::from_iter(later.map(|(key, it)| (*key, it[0]))) {
            self.note(key, offset, false);
            self.places.remove(&key);
        }
    }

    pub fn offset(&self, key: Key) -> Option<u64> {
        self.places.get(&key).map(|it| it[0])
    }

    pub fn has(&self, key: Key) -> bool {
        self.places.get(&key).is_some_and(|it| self.listed.contains(&(it[1] as List, key)))
    }

    pub fn offsets(&self) -> BTreeSet<u64> {
        self.places.values().map(|it| it[0]).collect()
    }

    pub fn key_after(&self, key: Key) -> Option<Key> {
        self.places.range((Excluded(key), Unbounded)).next().map(|it| *it.0)
    }

    pub fn list(&self, list: List, after: Key) -> impl Iterator<Item = Key> {
        let later = self.listed.range((Excluded((list, after)), Unbounded));
        later.take_while(move |it| it.0 == list).map(|it| it.1)
    }
}
