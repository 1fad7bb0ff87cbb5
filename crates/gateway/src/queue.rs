//! The queue of a gateway that is stopped, for its operator.

use crate::{
    folder::{DiskError, Folder},
    log::Log,
};
use lattice_producer::{Action, Event, Listed, Producer};
use lattice_protocol::{Seed, SigningKey};
use std::{path::Path, sync::Arc};

pub struct Queue {
    log: Log,
    core: Producer,
}

impl Queue {
    /// No gateway can start on the directory meanwhile.
    pub fn open(data: &Path) -> Result<Self, DiskError> {
        let (folder, chain) = Folder::open_any(data)?;
        let (log, records) = Log::open(Arc::new(folder))?;
        // It never hears of its chain, so it signs nothing.
        Ok(Self { log, core: Producer::new(chain, SigningKey::new(&Seed([0; 32])), 0, records) })
    }

    /// The posts that have neither ended nor been dropped, lowest first.
    pub fn list(&self) -> Vec<Listed> {
        self.core.list()
    }

    /// Drops those from this number on, and gives them. They can still become final.
    pub fn drop_from(&mut self, number: u64) -> Result<Vec<Listed>, DiskError> {
        let dropped = Vec::from_iter(self.list().into_iter().filter(|it| it.number >= number));
        self.core.handle(0, Event::GiveUp(number));
        while let Some(action) = self.core.poll() {
            if let Action::Append(batch) = action {
                self.log.write_now(&batch.records)?;
            }
        }
        Ok(dropped)
    }
}
