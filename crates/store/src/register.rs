//! One value that must never quietly go back to an older one: the record of votes (R10, R12).
//!
//! Damage that zeroes or cuts off a file's last write leaves exactly what a power cut during that
//! write leaves, so no reading of one file can tell them apart. The value is therefore written to
//! two files at once, and the newer one counts. The two syncs overlap, so a write takes no longer.

use crate::{Config, Error, Key, SegmentStore};
use bytes::Bytes;
use commonware_runtime::{Clock, Metrics, Spawner, Storage};
use futures::future::try_join_all;

const KEY: Key = [0; 32];
/// Old versions are cleared away after this many writes.
const PRUNE_EVERY: u64 = 512;

/// A durable value, kept in the partition [`Config::name`] and in another with `-copy` added.
#[derive(Clone)]
pub struct Register([SegmentStore; 2]);

/// A record's deadline counts the writes, so pruning can only ever remove older versions.
fn version(store: &SegmentStore) -> u64 {
    store.kept_until(KEY).unwrap_or(0)
}

impl Register {
    /// Opens or creates both files. Unless one is damaged, both then hold the newest value.
    pub async fn open<E: Storage + Spawner + Clock + Metrics>(
        context: E,
        config: Config,
    ) -> Result<Self, Error> {
        let copy = Config { name: format!("{}-copy", config.name), ..config.clone() };
        let first = SegmentStore::open_for_one(context.child("first"), config, KEY).await?;
        let register =
            Self([first, SegmentStore::open_for_one(context.child("copy"), copy, KEY).await?]);
        let newest = version(register.newest());
        // A write to a damaged file would hide its damage from the next opening.
        if !register.is_damaged()
            && let Some(behind) = register.0.iter().find(|store| version(store) < newest)
            && let Some(value) = register.read().await?
        {
            behind.put_twice(KEY, value, newest).await?;
        }
        Ok(register)
    }

    fn newest(&self) -> &SegmentStore {
        let [first, copy] = &self.0;
        if version(copy) > version(first) { copy } else { first }
    }

    /// Whether opening found that a synced write may be lost.
    pub fn is_damaged(&self) -> bool {
        self.0.iter().any(|store| store.damage_at_open() > 0)
    }

    /// Whether it holds no value.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(SegmentStore::is_empty)
    }

    /// The newest value.
    pub async fn read(&self) -> Result<Option<Bytes>, Error> {
        self.newest().get(KEY).await
    }

    /// Resolves once `value` is synced to both files. One write at a time.
    pub async fn write(&self, value: Bytes) -> Result<(), Error> {
        let version = version(self.newest()) + 1;
        try_join_all(self.0.iter().map(|store| store.put_twice(KEY, value.clone(), version)))
            .await?;
        if version.is_multiple_of(PRUNE_EVERY) {
            try_join_all(self.0.iter().map(|store| store.prune(version))).await?;
        }
        Ok(())
    }
}
