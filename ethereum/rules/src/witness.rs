//! What a block reads, by hash.

use crate::Flaw;
use crate::trie::{Nodes, Place};
use alloy_consensus::Header;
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

    pub fn code(&self, hash: B256) -> Result<&'a [u8], Flaw> {
        self.0.get(&hash).copied().ok_or("the witness lacks a contract's code")
    }

    pub fn header(&self, hash: B256) -> Result<Header, Flaw> {
        let rlp = self.0.get(&hash).ok_or("the witness lacks a header")?;
        alloy_rlp::decode_exact(rlp).map_err(|_| "an ancestor is no header")
    }
}

impl<'a> Nodes for &Witness<'a> {
    type Node = &'a [u8];
    type Error = Flaw;

    fn get(&mut self, hash: B256, _: Place) -> Result<&'a [u8], Flaw> {
        self.0.get(&hash).copied().ok_or("the witness lacks a trie node")
    }
}
