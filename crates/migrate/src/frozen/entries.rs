//! The entries of the relay chain in versions 1 to 3, as far as a successor needs them.

#![allow(dead_code, reason = "an entry that is skipped is given by its shape")]

use super::{
    orders::Order,
    shapes::{Backing, Beacon, FirstHeader, KeySigned, Nonce, Signed, Votes},
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lattice_protocol::{
    BlockId, ChainName, Digest, FinalityCertificate, Header, Reservation, Signers,
};

/// A validator, and the opening of its ticket.
pub type FirstApproval = (u16, [u8; 16], [[u8; 24]; 4]);
pub type FirstCommitment = Box<Signed<(u16, u64, [[u8; 24]; 32])>>;
/// A serial, its approvers, and the sum of their signatures.
pub type Approvals = (u64, Signers, [u8; 48]);
pub type Proposal = (Digest, [u8; 96], Digest);
pub type Endorsement = (u16, u64, Option<Proposal>, u16);
/// A validator, the number of its move, its address and its URL.
pub type Location = (u16, u16, String, String);

/// What an offender signed.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    Backing(Backing),
    Votes(Votes),
    Approval(FirstCommitment, FirstApproval),
    Approvals(Approvals),
}

/// The validator, the block, its serial, and the height at which its dispute ended.
pub type Offence = (u16, BlockId, u64, u64, Evidence);

#[derive(BorshDeserialize)]
pub enum FirstEntry {
    Order(KeySigned<Order<()>>),
    Commitment(FirstCommitment),
    Beacon(Beacon),
    Votes(Votes),
    Certificate(u64, Vec<FirstApproval>),
    Evidence(u64, Vec<FirstApproval>),
    Candidate(Box<(KeySigned<FirstHeader>, [Backing; 2])>, (u64, u32, Signers, [u8; 48])),
    Nonce(Signed<Nonce>),
}

#[derive(BorshDeserialize)]
pub enum Entry {
    Order(KeySigned<Order<Reservation>>),
    Commitment(Signed<(u16, u64, [u8; 32])>),
    Beacon(Beacon),
    Votes(Votes),
    Certificate(Approvals, Vec<(u16, [u8; 32])>),
    Evidence(Approvals),
    Candidate(Box<(KeySigned<Header>, [Backing; 2])>, (u64, Signers, [u8; 48])),
    Nonce(Signed<Nonce>),
    Late(Signed<(u16, Vec<u64>)>),
    Change(Change),
    Attested(Attestation, Signers, [u8; 48]),
    Readers(u16, Digest),
}

#[derive(BorshDeserialize)]
pub enum Change {
    Endorsement(Signed<Endorsement>),
    Signal(Digest, Beacon, Vec<String>),
    Arrival(FinalityCertificate, (Signers, [Digest; 2]), Vec<(ChainName, Bytes, u32, Vec<Digest>)>),
    Move(Signed<Location>),
}

#[derive(BorshDeserialize)]
pub enum Attestation {
    Tick(u64),
    Clock(u64, u64),
    Held(u64, ChainName, BlockId),
}
