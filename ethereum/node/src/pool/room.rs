//! What gives way when the pool is full.

use super::{Pool, Pooled, Queue};
use std::cmp::Reverse;

/// About 100,000 transfers.
const MAX_BYTES: usize = 128 << 20;
/// A search for room reads the whole pool, so it frees a tenth.
const SWEPT_BYTES: usize = MAX_BYTES / 10 * 9;

impl Queue {
    /// The first nonce that may give way. One that has been in a block never does.
    fn first_unplaced(&self) -> u64 {
        let placed = self.by_nonce.iter().rfind(|(_, it)| it.place.get().is_some());
        placed.map_or(0, |(nonce, _)| nonce + 1)
    }
}

impl Pool {
    /// What cannot run now pays nothing, so it gives way first, from the sender with the most of it.
    /// Then lower tips do. `next` is the nonce of the new one's sender.
    pub(super) fn make_room(&mut self, new: &Pooled, next: u64) -> bool {
        if self.bytes <= MAX_BYTES {
            return true;
        }
        let base_fee = self.head.base_fee_per_gas;
        let own = self.senders.get(&new.sender).map_or(0, |it| it.ready(base_fee).count() as u64);
        // A tip behind a gap may never be paid.
        let tip = new.tip(base_fee).filter(|_| new.tx.nonce() <= next + own).unwrap_or_default();
        if self.swept_for.is_some_and(|swept| tip <= swept * 2) {
            return false;
        }
        let (mut stuck, mut cheaper) = (vec![], vec![]);
        for (&sender, queue) in &self.senders {
            let (first, ready) = (queue.first_unplaced(), || queue.ready(base_fee));
            let gap = first.max(queue.next + ready().count() as u64);
            let bytes: usize = queue.by_nonce.range(gap..).map(|(_, it)| it.bytes).sum();
            stuck.push((Reverse(bytes), sender, gap));
            let tips = ready().map(|it| (it.tip(base_fee), sender, it.tx.nonce()));
            cheaper.extend(tips.filter(|it| it.0 < Some(tip) && it.2 >= first));
        }
        stuck.sort_unstable();
        cheaper.sort_unstable_by_key(|&(tip, _, nonce)| (tip, Reverse(nonce)));
        let cheaper = cheaper.into_iter().map(|(_, sender, from)| (sender, from));
        for (sender, from) in stuck.into_iter().map(|it| (it.1, it.2)).chain(cheaper) {
            if self.bytes > SWEPT_BYTES {
                self.drop_from(sender, from);
            }
        }
        self.swept_for = (self.bytes > SWEPT_BYTES).then_some(tip);
        self.bytes <= MAX_BYTES
    }
}
