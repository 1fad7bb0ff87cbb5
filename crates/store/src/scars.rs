//! Damage that has been made good.
//!
//! A hole stays in its file until the segment is retired, so every opening finds it again. A *scar* is a
//! damaged stretch of the log in which no live record lies. A hole within scars has cost nothing, and
//! leaves a whole store whole. Each scar is the name of an empty file beside the [bounds](crate::bounds).

use crate::{
    files::Files,
    record::{FIRST_OFFSET, Position},
};
use commonware_runtime::{Clock, Error, Storage};
use rangemap::RangeSet;
use std::ops::Range;

/// Of [packed](Position::pack) positions.
pub type Stretches = RangeSet<u64>;

/// A segment from `offset` on.
pub fn tail(segment: u32, offset: u32) -> Range<u64> {
    let offset = if offset > FIRST_OFFSET { offset } else { 0 };
    Position { segment, offset }.pack()
        ..Position { segment, offset: u32::MAX }.pack().saturating_add(1)
}

fn name(scar: &Range<u64>) -> Vec<u8> {
    [scar.start.to_be_bytes(), scar.end.to_be_bytes()].concat()
}

fn parse(name: &[u8]) -> Option<Range<u64>> {
    let (start, end) = name.split_first_chunk()?;
    let scar = u64::from_be_bytes(*start)..u64::from_be_bytes(end.try_into().ok()?);
    Some(scar).filter(|it| !it.is_empty())
}

pub struct ScarFiles {
    partition: String,
    names: Vec<Range<u64>>,
}

impl ScarFiles {
    /// `names` are all in that partition.
    pub fn among(partition: &str, names: &[Vec<u8>]) -> Self {
        Self {
            partition: partition.into(),
            names: names.iter().filter_map(|it| parse(it)).collect(),
        }
    }

    pub fn get(&self) -> Stretches {
        self.names.iter().cloned().collect()
    }

    /// Returns once the change is durable. Each name is true by itself, so a crash may leave any of them.
    pub async fn set<E: Storage + Clock>(
        &mut self,
        files: &Files<E>,
        scars: &Stretches,
    ) -> Result<(), Error> {
        let names = Vec::from_iter(scars.iter().cloned());
        for new in names.iter().filter(|it| !self.names.contains(it)) {
            files.context.open(&self.partition, &name(new)).await?;
        }
        for old in self.names.iter().filter(|it| !names.contains(it)) {
            files.remove_name(&self.partition, &name(old)).await?;
        }
        self.names = names;
        Ok(())
    }
}
