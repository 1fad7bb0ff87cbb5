//! What the states of versions 1 to 3 share. What is only hashed is given by its shape alone, and a
//! map is read as its list of pairs.

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{BlockId, ChainName, Digest, Head, Header, Signers, decode, encode};
use std::io;

pub type Signed<T> = (T, [u8; 64]);
/// With the signer's key.
pub type KeySigned<T> = (T, lattice_protocol::PublicKey, [u8; 64]);
/// A validator, its block and the cost.
pub type Backing = Signed<(u16, BlockId, u32)>;
/// A validator, and for each serial whether it calls that block invalid.
pub type Votes = Signed<(u16, Vec<(u64, bool)>)>;
pub type Beacon = (u64, [u8; 48]);
/// The last is the newest beacon's height and randomness.
pub type Groups = (u64, Digest, Digest, (u64, Digest));
pub type Leaders = (Digest, Digest, u64);
pub type Nonce = (u16, u64, Digest);
pub type EndedDispute = (ChainName, BlockId, [u64; 4], Dispute);
/// A block's number and id.
pub type Numbered = (u64, BlockId);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Dispute {
    pub accuser: u16,
    pub opened_ms: u64,
    pub valid: Signers,
    pub invalid: Signers,
    /// Whether the block was found invalid.
    pub outcome: Option<bool>,
}

/// A block's header in version 1.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct FirstHeader(ChainName, u64, BlockId, [Head; 2], Digest, u32, Digest);

impl From<FirstHeader> for Header {
    /// Version 2 has three more fields. Left unstated, they change no id.
    fn from(first: FirstHeader) -> Self {
        decode(&encode(&(first, [0_u8; 3]))).expect("the headers of version 2 decode for ever")
    }
}

/// A part of the state, as the part above it commits to it.
pub fn hash(part: &impl BorshSerialize) -> Digest {
    Digest::of("state", &encode(part))
}

/// Unlike borsh, the root counts a list's items in eight bytes.
pub struct List<T>(Vec<T>);

pub fn list<'a, T, U>(items: &'a [T], each: impl Fn(&'a T) -> U) -> List<U> {
    List(items.iter().map(each).collect())
}

/// Of a list whose items are written whole.
pub fn hash_whole(items: &[impl BorshSerialize]) -> Digest {
    hash(&list(items, |item| item))
}

/// Of a list whose items are parts of their own.
pub fn hash_parts(items: &[impl BorshSerialize]) -> Digest {
    hash(&list(items, hash))
}

/// The same for a map.
pub fn hash_values(pairs: &[(impl BorshSerialize, impl BorshSerialize)]) -> Digest {
    hash(&list(pairs, |(key, value)| (key, hash(value))))
}

pub fn hash_ballots(ballots: &[(u16, Vec<Votes>)]) -> Digest {
    hash(&list(ballots, |(voter, all)| (voter, hash_parts(all))))
}

impl<T: BorshSerialize> BorshSerialize for List<T> {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        (self.0.len() as u64).serialize(out)?;
        self.0.iter().try_for_each(|item| item.serialize(out))
    }
}

pub fn take<T: BorshDeserialize>(rest: &mut &[u8]) -> anyhow::Result<T> {
    T::deserialize(rest).context("the snapshot is damaged, or of another version")
}
