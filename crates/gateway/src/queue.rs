//! The queue of a gateway that is stopped, for its operator.

use crate::{
    folder::{DiskError, Folder},
    inherited::Inheritance,
    log::{Log, key_of, read_record},
};
use lattice_producer::{Action, Event, Listed, Producer, Record};
use lattice_protocol::{AnyProof, Seed, SigningKey};
use std::{path::Path, sync::Arc};

pub struct Queue {
    folder: Arc<Folder>,
    inheritance: Inheritance,
    log: Log,
    core: Producer,
}

#[derive(Debug, thiserror::Error)]
#[error("it is damaged")]
pub struct Damaged;

impl Queue {
    /// No gateway can start on the directory meanwhile.
    pub fn open(data: &Path) -> Result<Self, DiskError> {
        let (folder, chain) = Folder::open_any(data)?;
        let (folder, inheritance) = (Arc::new(folder), Inheritance::read(data)?);
        let (log, records) = Log::open(folder.clone())?;
        // It never hears of its chain, so it signs nothing.
        let core = Producer::new(chain, SigningKey::new(&Seed([0; 32])), 0, records);
        Ok(Self { folder, inheritance, log, core })
    }

    /// The finality proof in a file, if that is one of a log's and has one. It is not verified.
    pub fn proof_in(path: &Path) -> Result<Option<AnyProof>, Damaged> {
        let record = key_of(path).map(|_| read_record(path).ok_or(Damaged)).transpose()?;
        Ok(match record {
            Some((_, Record::Final(proof))) => Some(AnyProof::Ruled(proof)),
            Some((_, Record::Quick(proof))) => Some(AnyProof::Quick(proof)),
            _ => None,
        })
    }

    /// The posts that have neither ended nor been dropped, lowest first.
    pub fn list(&self) -> Vec<Listed> {
        let inherited = self.inheritance.queued().into_iter();
        let mut all = self.core.list();
        all.extend(inherited.map(|((number, _), header)| Listed {
            number,
            has_bundle: header.is_some(),
            header,
        }));
        all.sort_by_key(|it| it.number);
        all
    }

    /// Drops those from this number on, and gives them. They can still become final.
    pub fn drop_from(&mut self, number: u64) -> Result<Vec<Listed>, DiskError> {
        let dropped = Vec::from_iter(self.list().into_iter().filter(|it| it.number >= number));
        self.inheritance.drop_from(&self.folder, number)?;
        self.core.handle(0, Event::GiveUp(number));
        while let Some(action) = self.core.poll() {
            if let Action::Append(batch) = action {
                self.log.write_now(&batch.records)?;
            }
        }
        Ok(dropped)
    }
}
