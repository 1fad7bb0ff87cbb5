//! The snapshots that peers may fetch.
//!
//! Anybody can ask for a new one, and that must not end a fetch that is under way. One for each peer
//! would take too much memory. So there are two: a snapshot that is replaced stays while it is being
//! fetched, and while both are, newcomers get the newer as it is.

use super::catch_up::{LONGEST_SNAPSHOT_MS, PIECE_BYTES};
use bytes::Bytes;
use lattice_protocol::ValidatorIndex;
use std::collections::BTreeMap;

/// A snapshot is offered for this long after it was made, and kept this long after its last use.
const SNAPSHOT_MS: u64 = 10_000;
/// A replaced snapshot stays for this long at most, so liars cannot keep one on offer for ever.
const LONGEST_FETCH_MS: u64 = 320_000;
/// A large one may stay this long for each piece, which is 1 Mbit/s.
const PIECE_MS: u64 = 8000;

struct Offer {
    height: u64,
    bytes: Bytes,
    made_ms: u64,
    used_ms: u64,
    /// The piece that each peer needs next, and when it got the one before.
    fetchers: BTreeMap<ValidatorIndex, (u32, u64)>,
}

impl Offer {
    fn longest_fetch_ms(&self) -> u64 {
        let pieces = self.bytes.len().div_ceil(PIECE_BYTES) as u64;
        (pieces * PIECE_MS).clamp(LONGEST_FETCH_MS, LONGEST_SNAPSHOT_MS)
    }

    fn is_being_fetched(&self, now_ms: u64) -> bool {
        self.fetchers.values().any(|(_, at_ms)| at_ms.abs_diff(now_ms) <= SNAPSHOT_MS)
    }
}

#[derive(Default)]
pub struct Offers {
    newer: Option<Offer>,
    /// With when it was replaced.
    older: Option<(Offer, u64)>,
}

impl Offers {
    pub fn expire(&mut self, now_ms: u64) {
        self.newer.take_if(|offer| offer.used_ms.abs_diff(now_ms) > SNAPSHOT_MS);
        self.older.take_if(|(offer, since_ms)| {
            !offer.is_being_fetched(now_ms) || since_ms.abs_diff(now_ms) > offer.longest_fetch_ms()
        });
    }

    /// The height of the snapshot that a fetch begins with. `None` if a new one is to be made.
    pub fn height_to_begin(&self, tip: u64, now_ms: u64) -> Option<u64> {
        let offer = self.newer.as_ref()?;
        let is_fresh = offer.height == tip || offer.made_ms.abs_diff(now_ms) < SNAPSHOT_MS;
        let must_stay = self.older.is_some() && offer.is_being_fetched(now_ms);
        (is_fresh || must_stay).then_some(offer.height)
    }

    pub fn add(&mut self, height: u64, bytes: Bytes, now_ms: u64) {
        let fetchers = BTreeMap::new();
        let offer = Offer { height, bytes, made_ms: now_ms, used_ms: now_ms, fetchers };
        if let Some(old) = self.newer.replace(offer).filter(|old| old.is_being_fetched(now_ms)) {
            self.older.get_or_insert((old, now_ms));
        }
    }

    /// A piece for `peer`, and how many there are.
    pub fn piece(
        &mut self,
        peer: ValidatorIndex,
        (height, piece): (u64, u32),
        now_ms: u64,
    ) -> Option<(Bytes, u32)> {
        let mut found = None;
        for offer in self.newer.iter_mut().chain(self.older.as_mut().map(|(offer, _)| offer)) {
            // A peer has one fetch at a time, and only its next piece keeps that alive.
            let expected = offer.fetchers.remove(&peer).map(|(next, _)| next);
            let part = offer.bytes.chunks(PIECE_BYTES).nth(piece as usize);
            let Some(part) = part.filter(|_| offer.height == height) else { continue };
            let pieces = offer.bytes.len().div_ceil(PIECE_BYTES) as u32;
            if (piece == 0 || expected == Some(piece)) && piece + 1 < pieces {
                offer.fetchers.insert(peer, (piece + 1, now_ms));
            }
            (found, offer.used_ms) = (Some((offer.bytes.slice_ref(part), pieces)), now_ms);
        }
        found
    }
}

/// Each liar takes a piece every 9 s, and begins anew once it has had the last or is refused.
#[cfg(test)]
#[test]
fn liars_end_no_fetch_and_keep_no_snapshot_on_offer_for_ever() {
    let bytes = Bytes::from(vec![0; 40 * PIECE_BYTES]);
    for (liars, oldest_s) in [(0, 10), (20, LONGEST_FETCH_MS / 1000 + 1)] {
        let (mut offers, mut places) = (Offers::default(), BTreeMap::new());
        for second in 0..3000_u64 {
            let now_ms = second * 1000;
            offers.expire(now_ms);
            let is_due = |peer: &u16| match u64::from(*peer) {
                0 => second % 7 == 0,
                liar => second >= 13 * liar && second % 9 == liar % 9,
            };
            for peer in (0..=liars).filter(is_due) {
                let (height, piece) = places.remove(&peer).unwrap_or_else(|| {
                    let height = offers.height_to_begin(second, now_ms).unwrap_or_else(|| {
                        offers.add(second, bytes.clone(), now_ms);
                        second
                    });
                    assert!(second - height <= oldest_s, "{height} is offered at {second}");
                    (height, 0)
                });
                let is_served = offers.piece(peer, (height, piece), now_ms).is_some();
                assert!(is_served || peer > 0, "the honest fetch ends at {second}");
                if is_served && piece + 1 < 40 {
                    places.insert(peer, (height, piece + 1));
                }
            }
        }
    }
}
