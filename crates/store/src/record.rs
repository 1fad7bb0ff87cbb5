//! The bytes on disk.
//!
//! A segment is two *marks*, then records: a [`Header`] and a value each. An index file is a
//! segment's headers alone. Every checksum covers its own position too, so bytes that land in the
//! wrong place are never believed.
//!
//! An old copy of a segment is sound in itself. So each segment's first header holds a [`Link`] to
//! the segment before it.

use crate::Key;
use bytes::{Buf, BufMut};

pub const HEADER_BYTES: usize = 57;
pub const MARK_BYTES: usize = 8;
/// Where a segment's first record starts. There are two marks, as a crash may tear one.
pub const FIRST_OFFSET: u32 = 2 * MARK_BYTES as u32;

/// The CRC-32 of any bytes that are followed by their own.
const CRC_RESIDUE: u32 = 0x2144_df1c;

/// A doubt about a key that begins so names the origin of the copy that follows it.
const ORIGIN: &[u8; 24] = b"the next copy comes from";

/// Where a record starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub segment: u32,
    pub offset: u32,
}

impl Position {
    pub fn pack(self) -> u64 {
        u64::from(self.segment) << 32 | u64::from(self.offset)
    }

    /// The key that [names](Header::named_origin) this place.
    pub fn as_origin(self) -> Key {
        let mut key = Key::default();
        let mut out = &mut key[..];
        out.put_slice(ORIGIN);
        out.put_u64(self.pack());
        key
    }

    pub fn checksum(self, bytes: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&self.pack().to_le_bytes());
        hasher.update(bytes);
        hasher.finalize()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Sets a key's value and deadline.
    Put = 1,
    /// Moves a key's deadline later. It has no value.
    Extend = 2,
    /// A put by which pruning copied a record forward.
    Copy = 3,
    /// A read of the key failed, so every opening checks its value. It has no value itself.
    Doubt = 4,
}

impl Kind {
    pub fn has_value(self) -> bool {
        matches!(self, Self::Put | Self::Copy)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub kind: Kind,
    pub key: Key,
    pub deadline_ms: u64,
    pub value_bytes: u32,
    pub value_checksum: u32,
    /// How much of the segment was synced when this record was written. A bad record below that
    /// offset is damage, not a torn tail (R11). Nothing is synced before a segment's first record,
    /// so that one has the segment's [`Link`] here.
    pub synced: u32,
}

impl Header {
    pub fn encode(&self, at: Position) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        let (body, checksum) = bytes.split_at_mut(HEADER_BYTES - 4);
        body.copy_from_slice(&self.body());
        checksum.copy_from_slice(&at.checksum(body).to_le_bytes());
        bytes
    }

    fn body(&self) -> [u8; HEADER_BYTES - 4] {
        let mut bytes = [0; HEADER_BYTES - 4];
        let mut out = &mut bytes[..];
        out.put_u8(self.kind as u8);
        out.put_slice(&self.key);
        out.put_u64_le(self.deadline_ms);
        out.put_u32_le(self.value_bytes);
        out.put_u32_le(self.value_checksum);
        out.put_u32_le(self.synced);
        bytes
    }

    /// Reads the header that `bytes` start with, mending one flipped bit: a lost header would
    /// take the start of every later record with it. At this length CRC-32 tells one flip from
    /// two or three.
    pub fn decode(bytes: &[u8], at: Position) -> Option<Self> {
        let bytes = bytes.first_chunk::<HEADER_BYTES>()?;
        Self::decode_exactly(bytes, at).or_else(|| {
            (0..HEADER_BYTES * 8).find_map(|bit| {
                let mut mended = *bytes;
                mended[bit / 8] ^= 1 << (bit % 8);
                Self::decode_exactly(&mended, at)
            })
        })
    }

    fn decode_exactly(bytes: &[u8; HEADER_BYTES], at: Position) -> Option<Self> {
        // A start does this for every record, and fewer than 64 bytes would be summed one by one.
        let (mut placed, mut body) = ([0; 8 + HEADER_BYTES], &bytes[..]);
        placed[..8].copy_from_slice(&at.pack().to_le_bytes());
        placed[8..].copy_from_slice(bytes);
        if crc32fast::hash(&placed) != CRC_RESIDUE {
            return None;
        }
        let kind = match body.get_u8() {
            1 => Kind::Put,
            2 => Kind::Extend,
            3 => Kind::Copy,
            4 => Kind::Doubt,
            _ => return None,
        };
        let mut key = Key::default();
        body.copy_to_slice(&mut key);
        let header = Self {
            kind,
            key,
            deadline_ms: body.get_u64_le(),
            value_bytes: body.get_u32_le(),
            value_checksum: body.get_u32_le(),
            synced: body.get_u32_le(),
        };
        at.offset.checked_add(header.value_bytes)?.checked_add(HEADER_BYTES as u32)?;
        Some(header)
    }

    pub fn named_origin(&self) -> Option<Position> {
        let mut place = (self.kind == Kind::Doubt).then(|| self.key.strip_prefix(ORIGIN))??;
        Some(Position { segment: place.get_u32(), offset: place.get_u32() })
    }

    pub fn record_bytes(&self) -> u32 {
        HEADER_BYTES as u32 + self.value_bytes
    }

    pub fn matches(&self, value: &[u8]) -> bool {
        value.len() == self.value_bytes as usize && crc32fast::hash(value) == self.value_checksum
    }
}

/// A checksum of a segment's headers, from the first up to some point.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link(pub u32);

impl Link {
    /// Of no header at all, so it fits every segment.
    pub const EMPTY: Self = Self(FIRST_OFFSET);

    /// Leaves out the header's own checksum, which would cancel the rest.
    pub fn then<'a>(self, headers: impl IntoIterator<Item = &'a Header>) -> Self {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.0);
        hasher.update(Vec::from_iter(headers.into_iter().map(Header::body)).as_flattened());
        Self(hasher.finalize())
    }
}

/// A mark says how much of its segment is synced. It vouches for the last batch, which no later
/// header can.
pub fn encode_mark(segment: u32, synced: u32) -> [u8; MARK_BYTES] {
    let checksum = Position { segment, offset: synced }.checksum(b"mark");
    (u64::from(checksum) << 32 | u64::from(synced)).to_le_bytes()
}

/// The highest sound mark at the start of a segment.
pub fn decode_marks(segment: u32, bytes: &[u8]) -> u32 {
    let marks = bytes.chunks_exact(MARK_BYTES).take(2).filter_map(|mark| {
        let synced = (&mark[..]).get_u32_le();
        (encode_mark(segment, synced) == mark).then_some(synced)
    });
    marks.fold(FIRST_OFFSET, u32::max)
}
