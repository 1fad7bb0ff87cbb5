//! A peer's snapshot is decoded before its root can be checked. An empty item takes a few bytes in
//! it and a hundred in memory, so each list that could hold such items is limited as it is read.

use crate::shared::Shared;
use borsh::BorshDeserialize;
use bytes::Bytes;
use lattice_protocol::PART_BYTES;
use std::io::{self, Read};

/// Far more modules, voters or editions of commitments than a state can have.
const MOST_ITEMS: u32 = 50_000;

/// Reads any list or map, unless it has too many items.
pub(crate) fn read_limited<R: Read, T: BorshDeserialize>(reader: &mut R) -> io::Result<T> {
    let count = u32::deserialize_reader(reader)?;
    if count > MOST_ITEMS {
        return Err(io::Error::other("a list is too long"));
    }
    T::deserialize_reader(&mut count.to_le_bytes().as_slice().chain(reader))
}

/// Reads an upload's parts, of which only the last may be short.
pub(crate) fn read_parts<R: Read>(reader: &mut R) -> io::Result<Vec<Shared<Bytes>>> {
    let mut parts: Vec<Shared<Bytes>> = Vec::new();
    for _ in 0..u32::deserialize_reader(reader)? {
        if parts.last().is_some_and(|part| part.len() != PART_BYTES) {
            return Err(io::Error::other("a part is not full"));
        }
        parts.push(Shared::deserialize_reader(reader)?);
    }
    Ok(parts)
}

#[cfg(test)]
#[test]
fn a_snapshot_cannot_list_empty_things_without_end() {
    use crate::{ballots::Ballots, commitments::Commitments, modules};
    use lattice_protocol::{Digest, decode, encode};
    let accepted = |count: u16| {
        let empty = vec![Vec::<u8>::new(); count.into()];
        let voters = Vec::from_iter((0..count).map(|voter| (voter, 0_u32)));
        let editions = Vec::from_iter((0..count).map(|number| (u64::from(number), 0_u32)));
        [
            decode::<modules::Upload>(&encode(&(Digest::ZERO, u32::MAX, &empty))).is_ok(),
            modules::read_chains(&mut &encode(&(&empty, 0_u32))[..]).is_ok(),
            decode::<Ballots>(&encode(&voters)).is_ok(),
            decode::<Commitments>(&encode(&(4_u64, 0_u64, editions))).is_ok(),
        ]
    };
    assert_eq!([accepted(1), accepted(u16::MAX)], [[true; 4], [false; 4]]);
}
