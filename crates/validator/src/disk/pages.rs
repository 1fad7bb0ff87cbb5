//! R3: the full pages of the relay chain's records, by number. Each goes when the floor has passed it.
//!
//! Beside them lie this validator's *waivers*: notes that it signed for no saving which a held record
//! stands for. Each names one record, and stays true on any later disk. So an old copy can believe its own.

use crate::{Error, disk::chunks::read};
use lattice_protocol::{Digest, ValidatorIndex, encode};
use lattice_relay::{Page, Record};
use lattice_store::{Key, SegmentStore};

#[derive(Clone)]
pub struct Pages(pub SegmentStore);

fn key(number: u64) -> Key {
    Digest::of("page", &number).0
}

/// It names the validator, since an operator may have copied a peer's folder.
pub fn waiver_key(me: ValidatorIndex, record: &Record) -> Key {
    Digest::of("waiver", &(me, record)).0
}

impl Pages {
    pub async fn waive(&self, me: ValidatorIndex, records: &[Record]) -> Result<(), Error> {
        for record in records {
            self.0.put_unsynced(waiver_key(me, record), bytes::Bytes::new(), record.tick).await?;
        }
        Ok(self.0.sync().await?)
    }

    /// Keeps `page` if it is full. It is durable after the store's next sync.
    pub async fn file(&self, page: &Page) -> Result<(), Error> {
        if page.is_full() {
            self.0.put_unsynced(key(page.number), encode(page).into(), page.link().tick).await?;
        }
        Ok(())
    }

    pub async fn get(&self, number: u64) -> Option<Page> {
        read(&self.0, key(number)).await
    }
}
