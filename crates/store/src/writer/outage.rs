//! Telling when a running store's disk reads nothing at all, and when it reads again.
//!
//! The pauses between tries are long for the sake of bad sectors, and must not outlast an outage.
//! Nor does the lack of lost keys mean anything in one, since they are written off or put again
//! meanwhile. So after a failed read each look reads a byte from the device, until that works.

use super::{QueuedRecord, Writer, rescue::MOST_RESCUES};
use crate::{
    index::Suspicion,
    record::{FIRST_OFFSET, Kind},
};
use bytes::Bytes;
use commonware_runtime::{Clock, Error as DiskError, Storage};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Outage {
    #[default]
    None,
    /// A read has failed since the last look.
    Suspected,
    /// No read worked at the last look.
    Going,
    /// The disk reads again, and what it could not read has yet to be tried.
    Ending,
}

impl Outage {
    pub fn note_failure(&mut self) {
        *self = match *self {
            Self::None | Self::Suspected => Self::Suspected,
            Self::Going | Self::Ending => Self::Going,
        };
    }
}

impl<E: Storage + Clock> Writer<E> {
    pub(super) async fn follow_outage(&mut self) -> Result<(), DiskError> {
        let (outage, losses) = {
            let index = self.shared.index.lock();
            (index.outage, index.losses)
        };
        if matches!(outage, Outage::None | Outage::Ending) {
            return Ok(());
        }
        let mut reads = self.shared.reads_anything().await;
        // An idle store whose last records are on a bad sector must not seem to be out for good. So
        // it tries a record in a new segment.
        let is_new = !reads && outage == Outage::Suspected;
        if is_new && self.open.len > FIRST_OFFSET && self.rescues < MOST_RESCUES {
            self.rescues += 1;
            self.seal().await?;
        }
        if !reads && self.open.len == FIRST_OFFSET {
            let filler = QueuedRecord::new(Kind::Doubt, [0; 32], Bytes::new(), 0);
            self.append(&[filler], true).await?;
            reads = self.shared.reads_anything().await;
        }
        let mut index = self.shared.index.lock();
        if !reads {
            if is_new {
                tracing::error!(store = self.config.name, "the disk reads nothing");
            }
            index.outage = Outage::Going;
        } else if outage == Outage::Going {
            index.outage = Outage::Ending;
            let stuck = index.suspects.values_mut().filter(|it| **it == Suspicion::Stuck);
            stuck.for_each(|suspicion| *suspicion = Suspicion::Due);
        } else if index.losses == losses {
            index.outage = Outage::None;
        }
        Ok(())
    }
}
