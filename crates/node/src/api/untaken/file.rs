//! A sender's file: a checksum, a version, and then what is kept.

use borsh::{BorshDeserialize, BorshSerialize};
use lattice_client::blocking;
use lattice_files as files;
use lattice_http::{
    Code, Problem,
    wire::{Backlog, Untaken},
};
use lattice_mail::Depot;
use lattice_protocol::{ChainName, Digest, decode, encode, format::UNTAKEN};
use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Kept {
    /// The relay time of the last round, unless that has left some messages unsought.
    pub whole_ms: Option<u64>,
    pub depot: Depot,
}

/// Some file systems take two names for one if only their case differs.
pub(super) fn path(folder: &Path, name: &ChainName) -> PathBuf {
    folder.join(format!("{name}.{}", name.tag()))
}

fn checksum(bytes: &[u8]) -> Digest {
    Digest::of("untaken", bytes)
}

fn disk_fails(error: io::Error) -> Problem {
    Code::Unavailable.because(format!("this validator cannot use its disk: {error}"))
}

impl Kept {
    /// A damaged file counts as none.
    pub async fn read(path: PathBuf) -> Result<Option<Self>, Problem> {
        blocking(move || match files::read_uncached(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            file => {
                let file = file.map_err(disk_fails)?;
                let sound = file.split_first_chunk().filter(|(sum, it)| checksum(it).0 == **sum);
                let Some((_, [version, bytes @ ..])) = sound else { return Ok(None) };
                UNTAKEN.check(*version).map_err(|error| Code::Unavailable.because(error))?;
                Ok(decode(bytes).ok())
            }
        })
        .await
    }

    pub async fn write(self, path: PathBuf) -> Result<Self, Problem> {
        blocking(move || {
            let bytes = encode(&(UNTAKEN.version, &self));
            let written = crate::data::write(&path, &[&checksum(&bytes).0[..], &bytes].concat());
            written.map(|()| self).map_err(disk_fails)
        })
        .await
    }

    pub fn account(&self) -> Arc<Untaken> {
        let backlog = |(to, it): (&ChainName, &lattice_mail::Backlog)| {
            let (taken, sent) = (it.untaken().start, it.untaken().end);
            (to.clone(), Backlog { taken, sent, kept: it.kept() })
        };
        Untaken(self.depot.backlogs().iter().map(backlog).collect()).into()
    }
}

/// One that stays is removed after the next start.
pub(super) async fn remove_unfinished(folder: PathBuf) {
    blocking(move || {
        for file in fs::read_dir(folder).into_iter().flatten().flatten() {
            if file.path().extension() == Some(files::UNFINISHED.as_ref()) {
                _ = crate::data::remove(&file.path());
            }
        }
    })
    .await;
}
