//! What a block reads, by hash.

use crate::Flaw;
use crate::source::{Item, Source};
use alloy_primitives::{B256, keccak256, map::FbHashMap};

pub struct Witness<'a>(FbHashMap<32, &'a [u8]>);

impl<'a> Witness<'a> {
    pub fn decode(mut rlp: &'a [u8]) -> alloy_rlp::Result<Self> {
        let mut items = alloy_rlp::Header::decode_bytes(&mut rlp, true)?;
        if !rlp.is_empty() {
            return Err(alloy_rlp::Error::UnexpectedLength);
        }
        let mut known = FbHashMap::with_capacity_and_hasher(items.len() / 200, Default::default());
        while !items.is_empty() {
            let item = alloy_rlp::Header::decode_bytes(&mut items, false)?;
            known.insert(keccak256(item), item);
        }
        Ok(Self(known))
    }
}

impl<'a> Source for &Witness<'a> {
    type Bytes = &'a [u8];

    fn get(&mut self, hash: B256, item: Item) -> Result<&'a [u8], Flaw> {
        self.0.get(&hash).copied().ok_or(match item {
            Item::Node(..) => "the witness lacks a trie node",
            Item::Code => "the witness lacks a contract's code",
            Item::Header(_) => "the witness lacks a header",
        })
    }
}
