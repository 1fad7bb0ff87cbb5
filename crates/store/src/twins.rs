//! The bytes of a register's two files, and telling damage from a torn write (R12).
//!
//! A file that grows cannot tell them apart: a power cut leaves zeros or nothing at its end, and so
//! does damage. So each file is made at its full length, filled with [`BLANK`], and synced. Records
//! then overwrite the blanks in turn. The second file is the first with each byte scrambled, so that the
//! same damage means something else in each.
//!
//! A torn write leaves each byte as written or blank. So where neither file is blank, the two agree.
//! Zeros in both never agree, and a byte that is cut off or unreadable counts as zero. Damage to one
//! file does no harm, since a confirmed record is whole in the other.
//!
//! Damage can also leave a byte looking blank, or hit one that was written so. So the reader puts
//! the two files together, and then looks for a whole record that no torn write can have left.

use crate::record::Position;
use bytes::{Buf, BufMut, Bytes};

const BLANK: u8 = 0xa5;
/// With these, a zero in the second file stands neither for a zero nor for a blank.
const MASKS: [u8; 2] = [0xff, 0x33];
/// A checksum of the rest, the length of the file, and that of the value.
const HEADER_BYTES: usize = 12;
const LEAST_FILE_BYTES: usize = 64 << 10;
/// A file has room for at least this many records like its first.
const LEAST_RECORDS: usize = 4;
/// Each further byte doubles the search in [`hides_a_record`], and its odds of a false alarm.
const MOST_DOUBTFUL_BYTES: usize = 12;

pub struct Contents {
    /// The last one that is legible.
    pub value: Option<Bytes>,
    /// A later one may have been confirmed.
    pub is_damaged: bool,
    /// These files are not what a crash leaves of a generation that was only being begun.
    pub is_finished: bool,
}

/// What the second file holds where the first has `bytes`, from `offset` on.
pub fn scramble(offset: usize, bytes: &[u8]) -> Vec<u8> {
    let scramble = |(byte, at): (&u8, usize)| spread(byte.rotate_left(1)) ^ MASKS[at % 2];
    bytes.iter().zip(offset..).map(scramble).collect()
}

fn unscramble(at: usize, byte: u8) -> u8 {
    spread(byte ^ MASKS[at % 2]).rotate_right(1)
}

/// Turns a difference of one bit into one of three, so that a flipped bit in each file never leaves
/// them equal. It is its own inverse.
fn spread(byte: u8) -> u8 {
    byte ^ byte.rotate_left(1) ^ byte.rotate_left(5)
}

fn checksum(generation: u32, offset: usize, bytes: &[u8]) -> u32 {
    Position { segment: generation, offset: offset as u32 }.checksum(bytes)
}

pub fn record(generation: u32, offset: usize, file_bytes: usize, value: &[u8]) -> Vec<u8> {
    let mut record = vec![0; 4];
    record.put_u32_le(file_bytes as u32);
    record.put_u32_le(value.len() as u32);
    record.put_slice(value);
    let checksum = checksum(generation, offset, &record[4..]);
    record[..4].copy_from_slice(&checksum.to_le_bytes());
    record
}

/// A new first file, and where its one record ends.
pub fn file(generation: u32, value: &[u8]) -> (Vec<u8>, usize) {
    let end = HEADER_BYTES + value.len();
    let file_bytes = LEAST_FILE_BYTES.max(LEAST_RECORDS * end);
    let mut bytes = record(generation, 0, file_bytes, value);
    bytes.resize(file_bytes, BLANK);
    (bytes, end)
}

/// The value of the record at `offset`, and the length that it gives for the file.
fn decode(generation: u32, offset: usize, file: &[u8]) -> Option<(&[u8], usize)> {
    let mut header = file.get(offset..offset + HEADER_BYTES)?;
    let (sum, file_bytes, len) = (header.get_u32_le(), header.get_u32_le(), header.get_u32_le());
    let record = file[offset..].get(..HEADER_BYTES + len as usize)?;
    (checksum(generation, offset, &record[4..]) == sum)
        .then_some((&record[HEADER_BYTES..], file_bytes as usize))
}

/// Judges two files as they are on the disk. One that is missing is given as empty.
pub fn read(generation: u32, first: &[u8], second: &[u8]) -> Contents {
    let second: Vec<_> = second.iter().zip(0..).map(|(byte, at)| unscramble(at, *byte)).collect();
    let written = |(&one, &other)| if one == BLANK { other } else { one };
    let merged: Vec<_> = first.iter().zip(&second).map(written).collect();
    let files = [first, &second, &merged];
    let at = |offset| files.into_iter().find_map(|file| decode(generation, offset, file));
    let (mut last, mut end) = (None, 0);
    while let Some((value, file_bytes)) = at(end) {
        (last, end) = (Some((value, file_bytes)), end + HEADER_BYTES + value.len());
    }
    // The first record is synced before its generation counts.
    let Some((value, file_bytes)) = last else {
        let is_finished = (1..first.len().max(second.len())).any(|offset| at(offset).is_some());
        return Contents { value: None, is_damaged: true, is_finished };
    };
    let could_be_torn = |at: usize| {
        let one = first.get(at).copied().unwrap_or(0);
        let other = second.get(at).copied().unwrap_or(unscramble(at, 0));
        one == other || one == BLANK || other == BLANK
    };
    // Only the last write can be torn.
    let is_later_record = |offset| at(offset).is_some_and(|(_, len)| len == file_bytes);
    let has_later_record = (end..file_bytes).any(is_later_record);
    let is_damaged = !(end..file_bytes).all(could_be_torn)
        || has_later_record
        || hides_a_record(generation, end, files);
    // A second record is written only after the first has been confirmed.
    let has_second_record = end > HEADER_BYTES + value.len() || has_later_record;
    let is_finished =
        has_second_record || !is_damaged && first.len() == file_bytes && first == second;
    Contents { value: Some(Bytes::copy_from_slice(value)), is_damaged, is_finished }
}

/// Whether another reading of the few bytes in which the files differ gives a record at `offset`.
/// After a torn write none does, since every byte that is not blank is then right.
fn hides_a_record(generation: u32, offset: usize, [first, second, merged]: [&[u8]; 3]) -> bool {
    let differing = (offset..merged.len()).filter(|&at| first[at] != second[at]);
    let doubtful: Vec<_> = differing.take(MOST_DOUBTFUL_BYTES + 1).collect();
    let mut guess = merged.to_vec();
    match doubtful[..] {
        // Both files may be damaged in that byte.
        [at] => (0..=u8::MAX).any(|byte| {
            guess[at] = byte;
            decode(generation, offset, &guess).is_some()
        }),
        _ if doubtful.len() > MOST_DOUBTFUL_BYTES => false,
        _ => (0..1 << doubtful.len()).any(|choices: u32| {
            for (nth, &at) in doubtful.iter().enumerate() {
                guess[at] = if choices >> nth & 1 == 0 { first[at] } else { second[at] };
            }
            decode(generation, offset, &guess).is_some()
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Both files, short for speed, with a record for each value.
    fn files(values: &[&[u8]]) -> [Vec<u8>; 2] {
        let mut first = Vec::new();
        for value in values {
            first.extend(record(1, first.len(), 128, value));
        }
        first.resize(128, BLANK);
        let second = scramble(0, &first);
        [first, second]
    }

    fn is_kept_or_reported([first, second]: &[Vec<u8>; 2], last: &[u8]) -> bool {
        let Contents { value, is_damaged, .. } = read(1, first, second);
        is_damaged || value.as_deref() == Some(last)
    }

    /// The values are blank, or one bit away from looking so in either file.
    #[test]
    fn no_flipped_bit_in_each_file_undoes_a_write() {
        let near = [BLANK, BLANK ^ 1, BLANK ^ spread(1).rotate_right(1), BLANK];
        let sound = files(&[b"old", &near, &near]);
        let bits = 8 * (3 * HEADER_BYTES + 3 + 2 * near.len());
        for flips in (0..bits * bits).map(|both| [both / bits, both % bits]) {
            let mut damaged = sound.clone();
            damaged.iter_mut().zip(flips).for_each(|(file, bit)| file[bit / 8] ^= 1 << (bit % 8));
            assert!(is_kept_or_reported(&damaged, &near), "bits {flips:?}");
        }
    }

    #[test]
    fn blanks_in_different_places_of_the_two_files_are_mended() {
        let [mut first, mut second] = files(&[b"old", &[7; 60]]);
        first[15..50].fill(BLANK);
        second[50..90].copy_from_slice(&scramble(50, &[BLANK; 40]));
        let Contents { value, is_damaged, .. } = read(1, &first, &second);
        assert_eq!((value.as_deref(), is_damaged), (Some(&[7; 60][..]), false));
    }

    #[test]
    fn blanks_in_an_earlier_record_of_both_files_are_reported() {
        let [mut first, _] = files(&[b"old", b"newer", b"newest"]);
        first[15..32].fill(BLANK);
        assert!(read(1, &first, &scramble(0, &first)).is_damaged);
    }
}
