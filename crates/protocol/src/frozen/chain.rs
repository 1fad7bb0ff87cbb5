//! A chain as versions 2 and 3 keep it in a snapshot, and hand it over.

use super::Tip;
use crate::{BlockId, ChainName, Digest, Limits, PublicKey, Reservation, Serial};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::io;

/// An opening's records. A leaf of a handover is one [`Chain`], without its upload.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Records {
    pub modules: Vec<Bytes>,
    /// In order.
    pub chains: Vec<(ChainName, Chain)>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Chain {
    pub name: ChainName,
    pub owner: PublicKey,
    pub producers: Vec<PublicKey>,
    pub former_producers: Vec<PublicKey>,
    pub largest_bundle_bytes: u32,
    /// Version 2 hands over its present interval here.
    pub shortest_interval_ms: u32,
    pub largest_burst: u32,
    pub interval_ms: u32,
    pub burst: u32,
    pub sequence: u64,
    pub registrar_sequence: u64,
    /// The most that new rules may give a block.
    pub limits: Limits,
    pub reservation: Reservation,
    pub module_quota: u32,
    pub suspended_after: Option<u64>,
    pub upload: Option<Upload>,
    pub paid_ms: u64,
    pub included: Tip,
    pub finalized: Tip,
    pub mailbox: Option<Digest>,
    /// Those of the block after the final one.
    pub rules: Rules,
    /// Later ones, in order.
    pub upgrades: Vec<(Start, Rules)>,
    /// Oldest first.
    pub outgoing: Vec<Outgoing>,
    pub serials: Vec<Serial>,
    pub full_ms: u64,
    /// Each with its number.
    pub invalid: Vec<(u64, BlockId)>,
    /// By number, each with the number of the ruling that dropped it.
    pub drops: Vec<(u64, Vec<(BlockId, u64)>)>,
    pub suspects: Vec<PublicKey>,
    pub lapses: Lapses,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rules {
    pub module: Digest,
    pub limits: Limits,
}

impl Rules {
    /// What an old header names.
    pub fn hash(self) -> Digest {
        Digest::of("rules", &self)
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Upload {
    pub module: Digest,
    pub module_bytes: u32,
    pub parts: Vec<Bytes>,
}

/// Rules that an order has replaced, and that these blocks may still name.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Outgoing {
    pub rules: Rules,
    pub first_number: u64,
    pub last_number: u64,
    pub stamp: u64,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Lapses {
    pub on_trial: Vec<(Serial, Rules)>,
    pub turn_ms: u64,
    pub barred: Vec<(u64, BlockId)>,
    pub waits_until_ms: u64,
}

/// The first block under some rules.
#[derive(Clone, Copy, Debug)]
pub struct Start {
    pub number: u64,
    /// No order has named that block. Only version 3 says so, by a zero before the number.
    pub floats: bool,
}

impl BorshSerialize for Start {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.floats {
            0_u64.serialize(writer)?;
        }
        self.number.serialize(writer)
    }
}

impl BorshDeserialize for Start {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match u64::deserialize_reader(reader)? {
            0 => Self { number: u64::deserialize_reader(reader)?, floats: true },
            number => Self { number, floats: false },
        })
    }
}
