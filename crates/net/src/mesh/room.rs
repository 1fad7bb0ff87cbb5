//! The memory for long messages, from their first byte until they are in an inbox.
//!
//! A peer may begin a message on each lane and never finish it, and a third of 600 could park
//! gigabytes so. So all peers share one budget, and at its limit the oldest message is dropped. It
//! is the oldest and not the largest, since liars could each stay below an honest message's size.
//! To cost an honest peer a message, they must send the whole budget while that one is on its way.

use bytes::Bytes;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

const BUDGET_BYTES: usize = 512 << 20;
/// A message up to this long needs no room, so none of the engine's is ever dropped.
pub const SHORT_BYTES: usize = 64 << 10;

#[derive(Clone)]
pub struct Room(Arc<Mutex<Held>>);

struct Held {
    budget_bytes: usize,
    bytes: usize,
    next: u64,
    /// Each message's pieces, oldest message first. So a mere claim of length takes nothing.
    messages: BTreeMap<u64, Vec<Vec<u8>>>,
}

impl Held {
    fn remove(&mut self, number: u64) -> Option<Vec<Vec<u8>>> {
        let pieces = self.messages.remove(&number)?;
        self.bytes -= pieces.iter().map(Vec::len).sum::<usize>();
        Some(pieces)
    }
}

impl Default for Room {
    fn default() -> Self {
        Self::new(BUDGET_BYTES)
    }
}

impl Room {
    pub fn new(budget_bytes: usize) -> Self {
        Self(Arc::new(Held { budget_bytes, bytes: 0, next: 0, messages: BTreeMap::new() }.into()))
    }

    pub fn begin(&self) -> Long {
        let mut held = self.0.lock();
        let number = held.next;
        held.next += 1;
        held.messages.insert(number, Vec::new());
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
        let (piece, mut held) = (bytes.to_vec(), self.room.0.lock());
        let Some(pieces) = held.messages.get_mut(&self.number) else { return };
        pieces.push(piece);
        held.bytes += bytes.len();
        while held.bytes > held.budget_bytes
            && let Some(&oldest) = held.messages.keys().next()
        {
            held.remove(oldest);
        }
    }

    /// `None` if it had to make room.
    pub fn take(self) -> Option<Bytes> {
        let pieces = self.room.0.lock().remove(self.number)?;
        Some(pieces.concat().into())
    }
}

impl Drop for Long {
    fn drop(&mut self) {
        self.room.0.lock().remove(self.number);
    }
}
