//! R3: the full pages of the relay chain's records, by number. Each goes when the floor has passed it.

use crate::{Error, disk::chunks::read};
use lattice_protocol::{Digest, encode};
use lattice_relay::Page;
use lattice_store::{Key, SegmentStore};

#[derive(Clone)]
pub struct Pages(pub SegmentStore);

fn key(number: u64) -> Key {
    Digest::of("page", &number).0
}

impl Pages {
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
