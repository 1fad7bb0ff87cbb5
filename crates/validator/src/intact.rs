//! Whether this disk still has every chunk that the validator signed an availability vote for.
//!
//! Proving that repair has missed nothing takes two thirds of all inventories, which is too dear
//! for every restart. So a mark on the disk says that it is not needed. An empty disk has no mark,
//! and a restart in the middle of repair finds none.

use crate::{Error, chunks::read};
use lattice_protocol::encode;
use lattice_store::{Key, SegmentStore};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

const KEY: Key = [0; 32];

#[derive(Clone)]
pub struct Intact {
    store: SegmentStore,
    is_set: Arc<AtomicBool>,
}

impl Intact {
    pub async fn load(store: SegmentStore) -> Self {
        let is_set = store.damage_at_open() == 0 && read(&store, KEY).await == Some(true);
        Self { store, is_set: Arc::new(is_set.into()) }
    }

    pub fn get(&self) -> bool {
        self.is_set.load(Ordering::Relaxed)
    }

    pub async fn set(&self, intact: bool) -> Result<(), Error> {
        if self.is_set.swap(intact, Ordering::Relaxed) != intact {
            self.store.put(KEY, encode(&intact).into(), 0).await?;
        }
        Ok(())
    }
}
