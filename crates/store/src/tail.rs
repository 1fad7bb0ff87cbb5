//! Whether the bad end of a segment store with one key is more than a torn write (R12).
//!
//! Such a segment store has one write under way at most: two copies of a record, appended. A power
//! cut leaves each of its bytes as written, zero or absent. Anything else is damage.

use crate::{
    Key,
    record::{HEADER_BYTES, Header, Kind, Position},
};

/// `tail` runs from the first bad record, which is `at`, to the end of the segment.
pub fn is_damage(tail: &[u8], at: Position, key: &Key) -> bool {
    let from = |nth: usize| tail.get(nth..).unwrap_or_default();
    let place = |nth: usize| Position { offset: at.offset + nth as u32, ..at };
    let legible = |nth| Some((nth, Header::decode_exactly(from(nth).first_chunk()?, place(nth))?));
    let mut headers = (0..tail.len()).filter_map(legible);
    if headers.clone().any(|(_, header)| header.synced > at.offset) {
        return true;
    }
    let twin = headers.find(|(nth, header)| [0, header.record_bytes() as usize].contains(nth));
    let Some((_, header)) = twin else {
        return !could_be(tail, &[&[Kind::Put as u8][..], key].concat());
    };
    let second = header.record_bytes() as usize;
    let mut values = from(HEADER_BYTES).iter().zip(from(second + HEADER_BYTES));
    [0, second].iter().any(|&nth| !could_be(from(nth), &header.encode(place(nth))))
        || values.any(|(&one, &other)| one != 0 && other != 0 && one != other)
}

/// Whether a torn write of `written` could have left the start of `found`.
fn could_be(found: &[u8], written: &[u8]) -> bool {
    found.iter().zip(written).all(|(found, written)| *found == 0 || found == written)
}
