//! The nullifications of a long run of skipped views, in files that are only appended to.
//!
//! A proposal needs the nullification of every view since its parent, so they must outlive a power
//! cut. But the record is written whole with each vote, and must stay short. None of them is a vote
//! of ours, so damage here fences nobody: the engine asks its peers for what is missing.

use super::record::VoteRecord;
use crate::Error;
use bytes::Bytes;
use lattice_net::Runtime;
use lattice_protocol::{Digest, decode, encode, format::VOTE_RECORD};
use lattice_store::{Config, SegmentStore};

const FOLDER: &str = "log-skipped";

/// Each value is a batch of views with their nullifications. Its deadline is its last view.
#[derive(Clone)]
pub struct SkippedViews(SegmentStore);

impl SkippedViews {
    pub async fn open(context: impl Runtime) -> Result<Self, Error> {
        let (name, version) = (FOLDER.into(), VOTE_RECORD.version);
        let config = Config { name, version, segment_bytes: 256 << 10, segment_ms: u64::MAX };
        Ok(Self(SegmentStore::open(context, config).await?))
    }

    pub fn store(&self) -> (&'static str, SegmentStore) {
        (FOLDER, self.0.clone())
    }

    pub async fn read(&self) -> Result<Vec<(u64, Bytes)>, Error> {
        let mut all = Vec::new();
        for key in self.0.list(None, self.0.len().max(1)).await?.0 {
            match self.0.get(key).await {
                Ok(None) | Err(lattice_store::Error::Damaged) => {}
                Ok(Some(batch)) => all.extend(
                    decode::<Vec<(u64, Bytes)>>(&batch)
                        .map_err(|_| Error::Unreadable(VOTE_RECORD))?,
                ),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(all)
    }

    /// Runs `write`, which stores `record`. What the record no longer holds is synced before it,
    /// and what it no longer needs goes only after it.
    pub fn around<W: Future<Output = Result<(), Error>>>(
        &self,
        record: &mut VoteRecord,
        write: W,
    ) -> impl Future<Output = Result<(), Error>> + use<W> {
        let (store, batch, oldest) =
            (self.0.clone(), record.take_unstored(), record.oldest_skipped());
        async move {
            if let Some(last) = batch.iter().map(|(view, _)| *view).max() {
                store
                    .put(Digest::of("skipped views", &batch).0, encode(&batch).into(), last)
                    .await?;
            }
            write.await?;
            let oldest = oldest.min(store.latest_deadline_ms() + 1);
            if !store.expiring(oldest).is_empty() {
                store.prune(oldest).await?;
            }
            Ok(())
        }
    }
}
