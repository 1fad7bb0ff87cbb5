//! Records that the log cannot read.
//!
//! A damaged block has had its 200, and may be nowhere else. Its [`Key`] still tells its post and that
//! post's parent, so it keeps its place until it is posted again, rebuilt, or given up.

use super::waits_for;
use crate::{
    Producer,
    event::{Answer, Ask},
    path::Top,
    queue::Entry,
    record::{Key, PostId, Record},
};
use lattice_http::Problem;
use lattice_protocol::Header;

/// So many lost blocks are named in one answer.
const NAMED: usize = 4;

impl Producer {
    pub(crate) fn note_lacking(&mut self, key: Key) {
        if key.is_bundle() {
            self.note_reading(key, false);
        } else {
            self.recovery.lacking.entry(key).or_default();
        }
    }

    pub(crate) fn note_reading(&mut self, bundle: Key, is_sound: bool) {
        let unread = &mut self.recovery.unread;
        _ = if is_sound { unread.remove(&bundle) } else { unread.insert(bundle) };
    }

    pub(crate) fn lacks_bundle_of(&self, post: PostId) -> bool {
        let unread = &self.recovery.unread;
        let is_unread = |it: &Entry| unread.contains(&it.newest().signed.bundle_key());
        !unread.is_empty() && self.queue.get(post).is_some_and(is_unread)
    }

    /// The header of the lowest block above a gap names the highest that is missing.
    pub(crate) fn above_the_gap(&self) -> Option<&Header> {
        Some(&self.queue.get(*self.path.above_a_gap().first()?)?.newest().signed.header)
    }

    /// Nothing is known of a gap's lower blocks, unless their records are only damaged.
    pub(super) fn may_fill_the_gap(&self, post: PostId) -> bool {
        let is_known = |top: Top| self.damaged_children(top.post).next().is_some();
        self.above_the_gap().map(PostId::parent_of).is_some_and(|missing| {
            post == missing || post.number < missing.number && !self.path.top.is_some_and(is_known)
        })
    }

    /// Why the queue cannot go on without its team, if so. A block on top of it could not either.
    pub(crate) fn lacks(&self) -> Option<Problem> {
        let offered = self.path.offered().filter(|(post, _)| self.lacks_bundle_of(*post));
        let unread =
            offered.filter_map(|(post, _)| Some((post.number, self.standing(post)?.block)));
        let missing = self.above_the_gap().map(|child| (child.number - 1, child.parent));
        let all = Vec::from_iter(unread.chain(missing).take(NAMED));
        let first = all.first()?.0.min(self.path.top?.post.number + 1);
        let damaged = self.damaged_children(self.path.top?.post).take(1);
        let damaged =
            damaged.map(|key| format!("block {}, whose record is damaged,", key.number()));
        let each = all.iter().map(|(number, id)| format!("block {number}, {id},"));
        let each = Vec::from_iter(each.chain(damaged));
        let what = format!("{} which its disk lacks, to be posted again", each.join(" and "));
        Some(waits_for(&what, first))
    }

    pub(crate) fn note_given_up(&mut self, key: Key) {
        self.recovery.given_up.insert(key);
    }

    /// The log forgets a damaged record once it frees that part of the disk, so the loss is written down.
    pub(super) fn follow_damage(&mut self, final_number: u64) {
        let is_open = |key: &Key| key.is_signed() && key.number() > final_number;
        self.recovery.lacking.retain(|key, _| is_open(key));
        self.recovery.given_up.retain(is_open);
        self.recovery.unread.retain(|key| key.number() > final_number);
        let is_new = |(key, is_written): (&Key, &mut bool)| {
            (!std::mem::replace(is_written, true)).then_some(*key)
        };
        for key in Vec::from_iter(self.recovery.lacking.iter_mut().filter_map(is_new)) {
            self.write(Record::Lacks(key));
        }
    }

    /// A post that has another record is alive, or has freed its parent.
    pub(crate) fn damaged(&self) -> impl Iterator<Item = Key> {
        let is_missed = |key: &Key| {
            key.is_signed()
                && key.number() > self.final_number()
                && !self.recovery.given_up.contains(key)
                && !self.queue.known_at(key.number()).any(|post| key.is_of(post))
        };
        self.recovery.lacking.keys().copied().filter(is_missed)
    }

    pub(super) fn damaged_children(&self, parent: PostId) -> impl Iterator<Item = Key> {
        self.damaged().filter(move |key| key.is_on(parent))
    }

    pub(super) fn give_up_damaged(&mut self, parent: PostId) {
        for key in Vec::from_iter(self.damaged_children(parent)) {
            self.write(Record::GivenUp(key));
        }
    }

    /// A bundle that was stored before it was damaged need not be posted again.
    pub(super) fn fetch_unread_bundles(&mut self) {
        for (post, _) in Vec::from_iter(self.path.offered()) {
            let entry = self.queue.get(post).filter(|_| self.lacks_bundle_of(post));
            let Some(entry) = entry else { continue };
            let signed = entry.newest().signed.clone();
            // The error may pass.
            self.asks.want(Ask::Bundle(signed.bundle_key(), None));
            let same = entry.blocks.iter().filter(|it| it.signed.bundle == signed.bundle);
            for block in Vec::from_iter(same.cloned()) {
                let stored = self.asks.want(Ask::Stored(block.signed.epoch, block.id));
                if let Some(Ok(Answer::Bundle(bundle))) = stored {
                    // An earlier release may have queued this header with another envelope.
                    let is_same = bundle.hash() == signed.bundle;
                    self.mend(if is_same { signed } else { block.signed }, &bundle);
                    break;
                }
            }
        }
    }
}
