//! R21: what a chain's messages may still take of its keepers' room, as its own mailbox counts it.
//!
//! A message counts from its block on, until a later block shows a *receipt*: a final mailbox of the
//! receiver that has taken it. All of that is in the bundle, so checkers hold any producer to the room.

use crate::{Full, ROOM_BYTES, Source, backlog::weight};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{ChainName, read_at_most};
use lattice_rules_sdk::mail::MAX_PAYLOAD_BYTES;
use std::collections::BTreeMap;

/// Messages are counted in runs of at least this much, which a receipt frees together.
const RUN_BYTES: u32 = 1 << 20;
/// One receiver has at most half of the room.
const MOST_RUNS: usize = ROOM_BYTES / RUN_BYTES as usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Run {
    /// The number after its last message's.
    end: u64,
    bytes: u32,
}

/// Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Runs(#[borsh(deserialize_with = "read_at_most::<MOST_RUNS, _, _>")] Vec<Run>);

impl Runs {
    fn bytes(&self) -> u64 {
        self.0.iter().map(|run| u64::from(run.bytes)).sum()
    }

    /// What is left of a run is no more than so many of the largest messages.
    fn free(&mut self, taken: u64) {
        self.0.retain(|run| run.end > taken);
        if let Some(Run { end, bytes }) = self.0.first_mut() {
            let most = (*end - taken).saturating_mul(weight(MAX_PAYLOAD_BYTES) as u64);
            *bytes = most.min((*bytes).into()) as u32;
        }
    }
}

/// By their receivers.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ledger(
    #[borsh(deserialize_with = "read_at_most::<{ crate::mailbox::MOST_ROWS }, _, _>")]
    BTreeMap<ChainName, Runs>,
);

impl Ledger {
    /// No receiver's part of its encoding is longer.
    pub(crate) const MOST_ROW_BYTES: usize = 128 + 12 * MOST_RUNS;

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What it counts for each receiver.
    pub fn loads(&self) -> BTreeMap<ChainName, u64> {
        self.0.iter().map(|(to, runs)| (to.clone(), runs.bytes())).collect()
    }

    /// Counts the message that has made `to`'s log so long.
    pub(crate) fn add(&mut self, to: &ChainName, end: u64, payload_bytes: usize) {
        let (Runs(runs), bytes) = (self.0.entry(to.clone()).or_default(), weight(payload_bytes));
        let is_full = runs.len() == MOST_RUNS;
        let open = runs.pop_if(|last| last.bytes < RUN_BYTES || is_full).map_or(0, |it| it.bytes);
        runs.push(Run { end, bytes: open.saturating_add(bytes.try_into().unwrap_or(u32::MAX)) });
    }

    /// How many bytes this receipt would free.
    pub fn frees(&self, receipt: &Source) -> u64 {
        let mut runs = self.0.get(receipt.chain()).cloned().unwrap_or_default();
        let before = runs.bytes();
        runs.free(receipt.row.received);
        before - runs.bytes()
    }

    pub(crate) fn note(&mut self, receipt: &Source) {
        let Some(runs) = self.0.get_mut(receipt.chain()) else { return };
        runs.free(receipt.row.received);
        if runs.0.is_empty() {
            self.0.remove(receipt.chain());
        }
    }

    /// Whether a block that leaves it so may send to these.
    pub(crate) fn vet<'a>(&self, to: impl Iterator<Item = &'a ChainName>) -> Result<(), Full> {
        Full::vet(&self.loads(), to)
    }
}
