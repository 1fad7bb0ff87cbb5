//! Records that the log cannot read.
//!
//! A damaged block has had its 200, and may be nowhere else. Its [`Key`] still tells its post and that
//! post's parent, so it keeps its place until it is posted again, rebuilt, or given up.

use crate::{
    Producer,
    event::{Answer, Ask},
    record::{Key, PostId, Record},
};

impl Producer {
    pub(crate) fn note_lacking(&mut self, key: Key) {
        self.recovery.lacking.entry(key).or_default();
    }

    pub(crate) fn note_given_up(&mut self, key: Key) {
        self.recovery.given_up.insert(key);
    }

    /// The log forgets a damaged record once it frees that part of the disk, so the loss is written down.
    pub(super) fn follow_damage(&mut self, final_number: u64) {
        let is_open = |key: &Key| key.is_signed() && key.number() > final_number;
        self.recovery.lacking.retain(|key, _| is_open(key));
        self.recovery.given_up.retain(is_open);
        let is_new = |(key, is_written): (&Key, &mut bool)| {
            (!std::mem::replace(is_written, true)).then_some(*key)
        };
        for key in Vec::from_iter(self.recovery.lacking.iter_mut().filter_map(is_new)) {
            self.write(Record::Lacks(key));
        }
    }

    /// A post that has another record is alive, or has freed its parent.
    pub(super) fn damaged_children(&self, parent: PostId) -> impl Iterator<Item = Key> {
        let is_missed = move |key: &Key| {
            key.is_on(parent)
                && !self.recovery.given_up.contains(key)
                && !self.queue.known_at(parent.number + 1).any(|post| key.is_of(post))
        };
        self.recovery.lacking.keys().copied().filter(is_missed)
    }

    pub(super) fn give_up_damaged(&mut self, parent: PostId) {
        for key in Vec::from_iter(self.damaged_children(parent)) {
            self.write(Record::GivenUp(key));
        }
    }

    /// A bundle that was stored before it was damaged need not be posted again.
    pub(super) fn fetch_unread_bundles(&mut self) {
        for (post, _) in Vec::from_iter(self.path.offered()) {
            let Some(entry) = self.queue.get(post) else { continue };
            let signed = entry.newest().signed.clone();
            if !self.asks.get(&Ask::Bundle(signed.bundle_key(), None)).is_some_and(Result::is_err) {
                continue;
            }
            let same = entry.blocks.iter().filter(|it| it.signed.bundle == signed.bundle);
            for ask in Vec::from_iter(same.map(|it| Ask::Stored(it.signed.epoch, it.id))) {
                if let Some(Ok(Answer::Bundle(bundle))) = self.asks.want(ask) {
                    self.write_bundle(&signed, &bundle);
                    break;
                }
            }
        }
    }
}
