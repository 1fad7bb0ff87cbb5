//! The relay chain on disk: blocks by digest, finality certificates by height, and one snapshot of
//! the state.
//!
//! Whatever is damaged counts as absent, so it is fetched again and never served.

use crate::{Error, wire::CertifiedBlock};
use bytes::Bytes;
use lattice_net::Runtime;
use lattice_protocol::{
    Digest, FinalityCertificate, RelayHeader, ValidatorSet, decode, encode,
    format::{self, Format},
};
use lattice_relay::State;
use lattice_store::{Config, Key, SegmentStore};
use std::sync::Arc;

/// How long, in relay time, a block is kept, unless the network's retention is shorter still.
const KEEP_MS: u64 = 3_600_000;
const SNAPSHOT: Key = [0; 32];

/// A final state, and the proof of it.
#[derive(Clone)]
pub struct Tip {
    pub state: Arc<State>,
    /// The digest of its header.
    pub digest: Digest,
    /// The genesis has none.
    pub finality_certificate: Option<FinalityCertificate>,
}

impl Tip {
    pub fn height(&self) -> u64 {
        self.state.height()
    }

    pub fn view(&self) -> u64 {
        self.finality_certificate
            .as_ref()
            .and_then(|finality_certificate| finality_certificate.headers.first())
            .map_or(0, |header| header.view)
    }

    pub fn to_snapshot(&self) -> Option<Bytes> {
        Some(encode(&(self.finality_certificate.as_ref()?, &*self.state)).into())
    }

    /// Checks the finality certificate, and the state against it.
    pub fn from_snapshot(validator_set: &ValidatorSet, snapshot: &[u8]) -> Option<Self> {
        let mut rest = snapshot;
        let finality_certificate: FinalityCertificate =
            borsh::BorshDeserialize::deserialize(&mut rest).ok()?;
        let header = finality_certificate.verify(validator_set).ok()?;
        let (digest, state) = (header.digest(), decode::<State>(rest).ok()?);
        let genuine = state.root() == header.state && state.height() == header.height;
        genuine.then(|| Self {
            state: Arc::new(state),
            digest,
            finality_certificate: Some(finality_certificate),
        })
    }
}

const BLOCKS: &str = "log-blocks";
const SNAPSHOTS: &str = "log-snapshots";

#[derive(Clone)]
pub struct Archive {
    blocks: SegmentStore,
    snapshots: SegmentStore,
    keep_ms: u64,
}

impl Archive {
    pub async fn open(context: impl Runtime, validator_set: &ValidatorSet) -> Result<Self, Error> {
        let open = |name: &str, Format { version, .. }, segment_bytes, segment_ms| {
            let config = Config { name: name.into(), version, segment_bytes, segment_ms };
            SegmentStore::open(context.child("store"), config)
        };
        let keep_ms = KEEP_MS.min(validator_set.params().retention_ms);
        let blocks = open(BLOCKS, format::RELAY_ARCHIVE, 64 << 20, keep_ms.div_ceil(6)).await?;
        let snapshots = open(SNAPSHOTS, format::SNAPSHOT, 1 << 20, u64::MAX).await?;
        Ok(Self { blocks, snapshots, keep_ms })
    }

    pub fn stores(&self) -> [(&'static str, SegmentStore); 2] {
        [(BLOCKS, self.blocks.clone()), (SNAPSHOTS, self.snapshots.clone())]
    }

    fn finality_certificate_key(height: u64) -> Key {
        Digest::of("seal", &height).0
    }

    pub async fn block(&self, digest: Digest) -> Option<Bytes> {
        self.blocks.get(digest.0).await.ok()?
    }

    pub fn has_block(&self, digest: Digest) -> bool {
        self.blocks.contains(digest.0)
    }

    pub fn has_finality_certificate(&self, height: u64) -> bool {
        self.blocks.contains(Self::finality_certificate_key(height))
    }

    pub async fn finality_certificate(&self, height: u64) -> Option<FinalityCertificate> {
        decode(&self.blocks.get(Self::finality_certificate_key(height)).await.ok()??).ok()
    }

    pub async fn certified(&self, height: u64) -> Option<CertifiedBlock> {
        let finality_certificate = self.finality_certificate(height).await?;
        let block = self.block(finality_certificate.headers.first()?.digest()).await?;
        Some(CertifiedBlock { finality_certificate, block })
    }

    /// Final blocks from `from` on, up to the first gap, until `count` or `bytes` is reached.
    pub async fn run_of_certified(
        &self,
        from: u64,
        count: u64,
        bytes: usize,
    ) -> Vec<CertifiedBlock> {
        let (mut run, mut total) = (Vec::new(), 0);
        for height in from..from.saturating_add(count) {
            let Some(certified) = self.certified(height).await else { break };
            total += certified.block.len()
                + certified.finality_certificate.headers.len() * size_of::<RelayHeader>();
            if total > bytes && !run.is_empty() {
                break;
            }
            run.push(certified);
        }
        run
    }

    /// Returns once the block is synced.
    pub async fn put_block(&self, header: &RelayHeader, block: Bytes) -> Result<(), Error> {
        Ok(self.blocks.put(header.digest().0, block, self.deadline_ms(header)).await?)
    }

    /// Not synced: the next block's sync covers it, and peers can give it again.
    pub async fn put_certified(&self, certified: &CertifiedBlock) -> Result<(), Error> {
        let Some(header) = certified.finality_certificate.headers.first() else { return Ok(()) };
        let (digest, until_ms) = (header.digest(), self.deadline_ms(header));
        if !self.has_block(digest) {
            self.blocks.put_unsynced(digest.0, certified.block.clone(), until_ms).await?;
        }
        let finality_certificate = encode(&certified.finality_certificate).into();
        Ok(self
            .blocks
            .put_unsynced(
                Self::finality_certificate_key(header.height),
                finality_certificate,
                until_ms,
            )
            .await?)
    }

    fn deadline_ms(&self, header: &RelayHeader) -> u64 {
        header.time_ms.saturating_add(self.keep_ms)
    }

    /// Makes `state` the one to restart from, and clears away what that makes needless.
    pub async fn put_snapshot(&self, state: &State, snapshot: Bytes) -> Result<(), Error> {
        self.blocks.sync().await?;
        self.snapshots.put(SNAPSHOT, snapshot, state.height()).await?;
        self.snapshots.prune(state.height()).await?;
        self.blocks.prune(state.time_ms()).await?;
        Ok(())
    }

    pub fn has_snapshot(&self) -> bool {
        self.snapshots.contains(SNAPSHOT)
    }

    pub async fn snapshot(&self) -> Option<Bytes> {
        self.snapshots.get(SNAPSHOT).await.ok()?
    }

    /// The stored snapshot, or the genesis if there is none. One that is intact but makes no sense
    /// was written by other software, and starting over would only hide that.
    pub async fn newest_snapshot(&self, validator_set: &ValidatorSet) -> Result<Tip, Error> {
        match self.snapshots.get(SNAPSHOT).await {
            Ok(Some(bytes)) => {
                return Tip::from_snapshot(validator_set, &bytes)
                    .ok_or(Error::Unreadable(format::SNAPSHOT));
            }
            Ok(None) if self.snapshots.damage_at_open() == 0 => {}
            Ok(None) | Err(lattice_store::Error::Damaged) => {
                tracing::warn!("the snapshot is damaged; catching up from the genesis");
            }
            Err(error) => return Err(error.into()),
        }
        let state = Arc::new(State::genesis(validator_set).map_err(Error::Genesis)?);
        Ok(Tip { state, digest: validator_set.hash(), finality_certificate: None })
    }
}
