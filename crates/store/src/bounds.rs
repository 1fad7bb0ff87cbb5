//! Which segments a segment store must have, whether it is whole, and how far it extended deadlines.
//!
//! Nothing inside a folder can show that its first or last file is gone, or the folder itself. So
//! this is kept in a second folder, as the name of an empty file: a name cannot be torn.

use crate::{extensions::Extensions, files::Files, scars::ScarFiles};
use commonware_runtime::{Clock, Error, Storage};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bounds {
    /// Earlier segments were retired.
    pub first: u32,
    /// Each segment from `first` up to this one, which is not included, holds a synced record.
    pub end: u32,
    pub is_whole: bool,
    pub extensions: Extensions,
}

impl Bounds {
    fn name(self) -> Vec<u8> {
        let (first, end) = (self.first.to_be_bytes(), self.end.to_be_bytes());
        [&first[..], &end, &[self.is_whole.into()], &self.extensions.encode()].concat()
    }

    fn parse(name: &[u8]) -> Option<Self> {
        let (first, rest) = name.split_first_chunk()?;
        let (end, rest) = rest.split_first_chunk()?;
        let (&whole @ (0 | 1), rest) = rest.split_first()? else { return None };
        let (first, end) = (u32::from_be_bytes(*first), u32::from_be_bytes(*end));
        Some(Self { first, end, is_whole: whole == 1, extensions: Extensions::decode(rest)? })
    }

    /// A crash may leave the old name beside the new one. The numbers only rise.
    fn merge(self, other: Self) -> Self {
        Self {
            first: self.first.max(other.first),
            end: self.end.max(other.end),
            is_whole: self.is_whole && other.is_whole,
            extensions: self.extensions.merge(other.extensions),
        }
    }
}

/// The names in the partition `NAME-bounds`.
pub struct BoundsFile {
    partition: String,
    names: Vec<Bounds>,
    pub scars: ScarFiles,
}

impl BoundsFile {
    pub async fn open<E: Storage + Clock>(files: &Files<E>) -> Result<Self, Error> {
        let partition = format!("{}-bounds", files.partition);
        let names = files.scan(&partition).await?;
        let scars = ScarFiles::among(&partition, &names);
        let names = names.iter().filter_map(|name| Bounds::parse(name)).collect();
        Ok(Self { partition, names, scars })
    }

    /// They are written before any mark in a segment says that a record is synced.
    pub fn is_missing(&self) -> bool {
        self.names.is_empty()
    }

    pub fn get(&self) -> Bounds {
        self.names.iter().copied().reduce(Bounds::merge).unwrap_or_default()
    }

    /// Returns once the change is durable.
    pub async fn set<E: Storage + Clock>(
        &mut self,
        files: &Files<E>,
        bounds: Bounds,
    ) -> Result<(), Error> {
        if self.get() == bounds {
            return Ok(());
        }
        if !self.names.contains(&bounds) {
            files.context.open(&self.partition, &bounds.name()).await?;
        }
        for old in std::mem::replace(&mut self.names, vec![bounds]) {
            if old != bounds {
                files.remove_name(&self.partition, &old.name()).await?;
            }
        }
        Ok(())
    }
}
