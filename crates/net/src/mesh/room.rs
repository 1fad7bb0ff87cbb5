//! The memory for long messages, from their first byte until they are in an inbox.
//!
//! A peer may begin a message on each lane and never finish it, and a third of 600 could park
//! gigabytes so. So all peers share one budget. Half of it is divided equally among those who hold
//! something, and a peer within that share loses nothing, so no flood keeps a piece of a snapshot out.
//! Of the others' messages the oldest is dropped at the limit, and not the largest, since liars could
//! each stay below an honest message's size. To cost an honest peer such a message, they must send the
//! other half of the budget while it is on its way.

use bytes::Bytes;
use lattice_protocol::ValidatorIndex;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

const BUDGET_BYTES: usize = 512 << 20;
/// A message up to this long needs no room, so none of the engine's is ever dropped.
pub const SHORT_BYTES: usize = 64 << 10;

/// The room that all peers share, as one of them uses it.
#[derive(Clone)]
pub struct Room {
    held: Arc<Mutex<Held>>,
    peer: ValidatorIndex,
}

#[derive(Default)]
struct Held {
    budget_bytes: usize,
    bytes: usize,
    /// Only of the peers that hold some.
    bytes_of: BTreeMap<ValidatorIndex, usize>,
    next: u64,
    /// Each message's sender and pieces, oldest first. So a mere claim of length takes nothing.
    messages: BTreeMap<u64, (ValidatorIndex, Vec<Vec<u8>>)>,
}

impl Held {
    fn remove(&mut self, number: u64) -> Option<Vec<Vec<u8>>> {
        let (peer, pieces) = self.messages.remove(&number)?;
        let bytes: usize = pieces.iter().map(Vec::len).sum();
        self.bytes -= bytes;
        let left = self.bytes_of.remove(&peer).unwrap_or_default() - bytes;
        self.bytes_of.extend((left > 0).then_some((peer, left)));
        Some(pieces)
    }

    /// Over the budget there is always one, since some peer is then beyond its share.
    fn oldest_beyond_a_share(&self) -> Option<u64> {
        let share_bytes = self.budget_bytes / 2 / self.bytes_of.len().max(1);
        let is_beyond = |peer| self.bytes_of.get(peer).is_some_and(|&bytes| bytes > share_bytes);
        self.messages.iter().find(|(_, (peer, _))| is_beyond(peer)).map(|(&number, _)| number)
    }
}

impl Default for Room {
    fn default() -> Self {
        Self::new(BUDGET_BYTES)
    }
}

impl Room {
    pub fn new(budget_bytes: usize) -> Self {
        Self { held: Arc::new(Held { budget_bytes, ..Held::default() }.into()), peer: 0 }
    }

    pub fn of(&self, peer: ValidatorIndex) -> Self {
        Self { held: self.held.clone(), peer }
    }

    pub fn begin(&self) -> Long {
        let mut held = self.held.lock();
        let number = held.next;
        held.next += 1;
        held.messages.insert(number, (self.peer, Vec::new()));
        Long { room: self.clone(), number }
    }
}

/// One message in the room. Dropping it frees its memory.
pub struct Long {
    room: Room,
    number: u64,
}

impl Long {
    pub fn extend(&self, bytes: &[u8]) {
        let (piece, mut held) = (bytes.to_vec(), self.room.held.lock());
        let Some((_, pieces)) = held.messages.get_mut(&self.number) else { return };
        pieces.push(piece);
        held.bytes += bytes.len();
        *held.bytes_of.entry(self.room.peer).or_default() += bytes.len();
        while held.bytes > held.budget_bytes
            && let Some(oldest) = held.oldest_beyond_a_share()
        {
            held.remove(oldest);
        }
    }

    /// `None` if it had to make room.
    pub fn take(self) -> Option<Bytes> {
        let pieces = self.room.held.lock().remove(self.number)?;
        Some(pieces.concat().into())
    }
}

impl Drop for Long {
    fn drop(&mut self) {
        self.room.held.lock().remove(self.number);
    }
}
