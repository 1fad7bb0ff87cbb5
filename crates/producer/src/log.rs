//! Which records are on disk. Only this module can make a [`Durable`], and only from a [`Synced`].

use crate::record::Record;

/// Records that are written in this order, and then synced.
#[derive(Debug)]
pub struct Batch {
    number: u64,
    pub records: Vec<Record>,
}

impl Batch {
    /// Call it once this batch and all before it are synced.
    pub fn synced(self) -> Synced {
        Synced(self.number)
    }
}

#[derive(Debug)]
pub struct Synced(u64);

/// The batch that has a record. Those that a start has read have the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Written(u64);

/// Shows that a record outlasts a power cut.
pub(crate) struct Durable(());

#[derive(Default)]
pub(crate) struct Log {
    unsent: Vec<Record>,
    sent: u64,
    synced: u64,
    is_failing: bool,
}

impl Log {
    pub fn append(&mut self, record: Record) -> Written {
        self.unsent.push(record);
        Written(self.sent + 1)
    }

    /// That of all records so far.
    pub fn newest(&self) -> Written {
        Written(self.sent + u64::from(!self.unsent.is_empty()))
    }

    pub fn unsent(&self) -> usize {
        self.unsent.len()
    }

    pub fn batch(&mut self) -> Option<Batch> {
        self.unsent.first()?;
        self.sent += 1;
        Some(Batch { number: self.sent, records: std::mem::take(&mut self.unsent) })
    }

    pub fn note_synced(&mut self, Synced(number): Synced) {
        assert!((self.synced + 1..=self.sent).contains(&number), "batches are synced in order");
        (self.synced, self.is_failing) = (number, false);
    }

    pub fn note_failure(&mut self) {
        self.is_failing = self.synced < self.sent;
    }

    pub fn is_failing(&self) -> bool {
        self.is_failing
    }

    pub fn durable(&self, Written(number): Written) -> Option<Durable> {
        (number <= self.synced).then_some(Durable(()))
    }
}
