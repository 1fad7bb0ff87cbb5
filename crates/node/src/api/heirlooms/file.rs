//! The file of heirlooms, which may be removed, damaged or unreadable at any time.

use super::Heirlooms;
use lattice_client::blocking;
use lattice_files as files;
use lattice_protocol::{ChainName, Proof, ValidatorSet};
use lattice_relay::ProvenOffence;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    io,
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
};
use tokio::time::Instant;

pub const FILE: &str = "inherited.json";
/// A large file that has all is read again no faster than this.
const BYTES_PER_MS: usize = 100;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Kept {
    pub tips: BTreeMap<ChainName, Proof>,
    /// `None` until the whole list is here.
    pub offences: Option<Vec<ProvenOffence>>,
}

impl Kept {
    pub fn has(&self, name: &ChainName, number: u64) -> bool {
        self.tips.get(name).is_some_and(|it| it.header.number == number)
    }

    /// What is sound in `json`.
    pub async fn parse(json: Vec<u8>, own: Arc<ValidatorSet>) -> Self {
        blocking(move || {
            let mut kept: Self = serde_json::from_slice(&json).unwrap_or_default();
            kept.tips
                .retain(|name, it| it.header.chain == *name && it.verify_from(&own, 1).is_ok());
            kept.offences.take_if(|all| !are_proven(all, &own));
            kept
        })
        .await
    }
}

pub fn are_proven(all: &[ProvenOffence], own: &ValidatorSet) -> bool {
    all.iter().all(|it| it.offence.verify(own, &it.proof).is_ok())
}

#[derive(Clone, Default, PartialEq)]
pub struct Parts {
    /// With their numbers, since an earlier epoch's file has sound proofs of older tips.
    pub tips: BTreeMap<ChainName, u64>,
    pub offences: bool,
}

impl Parts {
    pub fn of(kept: &Kept) -> Self {
        let tips = kept.tips.iter().map(|(name, it)| (name.clone(), it.header.number));
        Self { tips: tips.collect(), offences: kept.offences.is_some() }
    }
}

pub struct Keeper {
    path: Option<PathBuf>,
    own: Arc<ValidatorSet>,
    /// What the file held at the last look.
    seen: Option<Vec<u8>>,
    read_at: Option<Instant>,
    has_failed: bool,
}

impl Keeper {
    pub fn new(data: Option<PathBuf>, own: Arc<ValidatorSet>) -> Self {
        Self {
            path: data.map(|data| data.join(FILE)),
            own,
            seen: None,
            read_at: None,
            has_failed: false,
        }
    }

    /// Gives the file and the `heirlooms` each what only the other has.
    pub async fn tend(&mut self, heirlooms: &Heirlooms) {
        let Some(path) = self.path.clone() else {
            let all = Parts::of(&heirlooms.kept.lock());
            *heirlooms.on_disk.lock() = Some(all);
            return;
        };
        let pause_ms = self.seen.as_ref().map_or(0, |json| json.len() / BYTES_PER_MS);
        let is_recent = |at: Instant| at.elapsed().as_millis() < pause_ms as u128;
        if heirlooms.are_written() && self.read_at.is_some_and(is_recent) {
            return;
        }
        self.read_at = Some(Instant::now());
        let failure = self.exchange(path, heirlooms).await.err();
        let had_failed = std::mem::replace(&mut self.has_failed, failure.is_some());
        if let Some(error) = failure.filter(|_| !had_failed) {
            tracing::warn!(%error, "cannot read or write {FILE}");
        }
    }

    async fn exchange(&mut self, path: PathBuf, heirlooms: &Heirlooms) -> io::Result<()> {
        let may_have_more =
            heirlooms.are_unread() && !heirlooms.are_gathered.load(Ordering::Relaxed);
        let json = match read(path.clone()).await {
            Err(error) if may_have_more => return Err(error),
            json => json.unwrap_or_default(),
        };
        if self.seen.as_ref() != Some(&json) {
            let mut found = Kept::parse(json.clone(), self.own.clone()).await;
            let parts = Parts::of(&found);
            {
                let mut kept = heirlooms.kept.lock();
                found.tips.append(&mut kept.tips);
                *kept =
                    Kept { tips: found.tips, offences: kept.offences.take().or(found.offences) };
            }
            (*heirlooms.on_disk.lock(), self.seen) = (Some(parts), Some(json));
        }
        if !heirlooms.are_written() {
            let kept = heirlooms.kept.lock().clone();
            let (parts, json) = (Parts::of(&kept), serde_json::to_vec(&kept)?);
            let write = move || crate::data::write(&path, &json).map(|()| json);
            self.seen = Some(blocking(write).await?);
            *heirlooms.on_disk.lock() = Some(parts);
        }
        Ok(())
    }
}

/// A missing file is empty.
pub async fn read(path: PathBuf) -> io::Result<Vec<u8>> {
    match blocking(move || files::read_uncached(&path)).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        json => json,
    }
}
