//! Which of a key's records is the newest, once one was copied past a tail that could not be read.
//!
//! That tail may have a newer value than the copy. So such a copy ranks by its *origin*, which is where
//! its value stood before. On the disk, the record before the copy names that place.

use super::Index;
use crate::{
    Key,
    record::{Header, Kind, Position},
};

impl Index {
    /// Where the value that the index has for `key` stands in the order of writing.
    fn origin(&self, key: &Key) -> Option<Position> {
        let slot = self.slot(key).or_else(|| Some(self.unread.get(key)?.slot));
        let forgotten = || Some(Position { segment: *self.forgotten.get(key)?, offset: 0 });
        let place = slot.map(|slot| self.segments.found(slot).at).or_else(forgotten)?;
        Some(self.copied_from.get(key).copied().unwrap_or(place))
    }

    /// What a copy of `key` must name, if anything.
    pub fn origin_to_name(&self, key: &Key) -> Option<Position> {
        if self.unread_tails.is_empty() { None } else { self.origin(key) }
    }

    /// Whether the index has a newer value than one from `origin`, though that may be lost or expired.
    pub(super) fn has_newer(&self, key: &Key, origin: Position) -> bool {
        self.origin(key) > Some(origin)
    }

    /// Whether it has that very value, and can read it.
    pub(super) fn has_same(&self, key: &Key, origin: Position) -> bool {
        self.slot(key).is_some() && self.origin(key) == Some(origin)
    }

    pub(super) fn note_origin(&mut self, key: Key, origin: Option<Position>) {
        match origin {
            Some(origin) => self.copied_from.insert(key, origin),
            None => self.copied_from.remove(&key),
        };
    }
}

/// Reads the origins from records that it is shown in their order.
#[derive(Default)]
pub struct Origins(Option<Position>);

impl Origins {
    pub fn of_next(&mut self, header: &Header) -> Option<Position> {
        let named = std::mem::replace(&mut self.0, header.named_origin());
        named.filter(|_| header.kind == Kind::Copy)
    }
}
