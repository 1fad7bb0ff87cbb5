//! Reads of blocks from an epoch that was revived. Its validators are this epoch's, so each answers
//! from its own [estate](crate::estate), and asks its peers for what that lacks.

use super::Api;
use crate::estate::{MOST_RECORD_BYTES, Reader, Record, chunk_key, final_key, ruling_key};
use axum::{extract::State, response::Response};
use bytes::Bytes;
use futures::{StreamExt, stream};
use lattice_client::{Client, blocking};
use lattice_erasure::Code as Erasure;
use lattice_http::{
    Code, Problem,
    server::{Binary, Path, send},
};
use lattice_protocol::{
    BlockId, ChainName, Change, Digest, Header, Proof, ValidatorIndex, ValidatorSet, decode, encode,
};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, Weak},
    time::Duration,
};

/// Peers that one read asks at once.
const AT_ONCE: usize = 16;
const PEER_TIME: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(200);

pub struct Estate {
    peers: Client,
    /// A disk that was lost since has none, and nor has one whose estate has had its life.
    own: Mutex<Option<Arc<Reader>>>,
}

fn is_sound(network: &ValidatorSet, key: Digest, record: &Record) -> bool {
    record.keys().contains(&key)
        && match record {
            Record::Ruling(proof) => proof.verify_in_its_epoch(network).is_ok(),
            // The caller proves it, since the rebuilding needs that proof.
            Record::Chunk(..) => true,
        }
}

impl Estate {
    /// `None` unless this epoch is a revival.
    pub fn new(network: &Arc<ValidatorSet>, data: Option<&std::path::Path>) -> Option<Self> {
        network.revival()?;
        let own = data.map(Reader::open).transpose().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read the last epoch's proofs and chunks; peers are asked");
            None
        });
        Some(Self { peers: Client::new(network.clone()), own: own.flatten().map(Arc::new).into() })
    }

    /// With whether a final block's proof that is not here is nowhere.
    async fn own(&self, key: Digest) -> Result<(Option<Record>, bool), Problem> {
        let Some(reader) = self.own.lock().clone() else { return Ok((None, false)) };
        let read = blocking(move || reader.get(key).map(|record| (record, reader.is_whole)));
        read.await.map_err(|error| Code::Unavailable.because(error))
    }

    /// A record that cannot be had is an error, and one that the peer denies is `None`.
    async fn of_peer(&self, peer: ValidatorIndex, key: Digest) -> Result<Option<Record>, ()> {
        let path = format!("/v1/change/estate/{key}");
        let bytes = match self.peers.get_bytes(peer, &path, MOST_RECORD_BYTES, PEER_TIME).await {
            Err(no) if no.code() == Some(Code::NoRecord) => return Ok(None),
            bytes => bytes.map_err(drop)?,
        };
        let network = self.peers.validator_set().clone();
        let read = move || decode(&bytes).ok().filter(|it| is_sound(&network, key, it));
        blocking(read).await.map(Some).ok_or(())
    }

    /// Gives `take` each peer's record until it has enough. Short of that, this fails unless all have
    /// answered or a quorum has none. Many may have lost their disks, so fewer could miss every holder.
    async fn gather<T>(
        &self,
        key: Digest,
        mut take: impl FnMut(Record) -> Option<T>,
    ) -> Result<Option<T>, Problem> {
        let thresholds = self.peers.validator_set().thresholds();
        let mut order = Vec::from_iter(thresholds.indices());
        order.shuffle(&mut rand::rng());
        let mut answers =
            stream::iter(order).map(|peer| self.of_peer(peer, key)).buffer_unordered(AT_ONCE);
        let (mut answered, mut denials) = (0, 0);
        while let Some(answer) = answers.next().await {
            answered += usize::from(answer.is_ok());
            denials += usize::from(matches!(answer, Ok(None)));
            if let Some(enough) = answer.ok().flatten().and_then(&mut take) {
                return Ok(Some(enough));
            }
        }
        let silent = || {
            Code::Unavailable
                .because("the block may be from the last epoch, and too few validators answer")
        };
        (denials >= thresholds.quorum() || answered == thresholds.size())
            .then_some(None)
            .ok_or_else(silent)
    }

    /// What `take` makes of a record. Unless the read is `thorough`, no peer is asked.
    async fn find<T>(
        &self,
        (key, thorough): (Digest, bool),
        take: impl Fn(Record) -> Option<T>,
    ) -> Result<Option<T>, Problem> {
        match self.own(key).await {
            Ok((Some(record), _)) => Ok(take(record)),
            Ok((None, true)) => Ok(None),
            _ if thorough => self.gather(key, take).await,
            _ => Err(Code::Unavailable.because("the block may be from the last epoch")),
        }
    }

    async fn proof(&self, key: Digest, thorough: bool) -> Result<Option<Proof>, Problem> {
        let network = self.peers.validator_set();
        let linked = |record| {
            if let Record::Ruling(proof) = record { Some(network.linked(*proof)) } else { None }
        };
        self.find((key, thorough), linked).await
    }

    pub async fn ruling(&self, id: BlockId, thorough: bool) -> Result<Option<Proof>, Problem> {
        self.proof(ruling_key(id), thorough).await
    }

    pub async fn final_block(
        &self,
        name: &ChainName,
        number: u64,
    ) -> Result<Option<Proof>, Problem> {
        self.proof(final_key(name, number), true).await
    }

    /// Of a block that was saved. Those whose disks were lost may be enough for a denial, so they ask their peers.
    pub async fn header(&self, id: BlockId, thorough: bool) -> Result<Option<Header>, Problem> {
        let header =
            |record| if let Record::Chunk(header, _) = record { Some(*header) } else { None };
        self.find((chunk_key(id), thorough), header).await
    }

    pub async fn bundle(&self, id: BlockId) -> Result<Option<Bytes>, Problem> {
        let thresholds = self.peers.validator_set().thresholds();
        let (code, mut chunks) =
            (Erasure::new(thresholds.size(), thresholds.data_chunks()), BTreeMap::new());
        let take = |record| {
            let Record::Chunk(header, chunk) = record else { return None };
            let (root, length) = (header.chunk_root.0, header.bundle_bytes as usize);
            chunks.extend(code.prove(&root, length, chunk).map(|it| (it.index, it)));
            (chunks.len() == code.data_chunks()).then_some((root, length))
        };
        let Some((root, length)) = self.gather(chunk_key(id), take).await? else { return Ok(None) };
        let chunks = Vec::from_iter(chunks.into_values());
        Ok(blocking(move || code.rebuild(&root, length, &chunks).ok()).await)
    }
}

/// A proof or a chunk of the epoch that this one has revived, in borsh. Only peers need it.
#[utoipa::path(get, path = "/v1/change/estate/{key}", params(("key" = Digest, Path)),
    responses((status = 200, description = "The record", body = Binary,
        content_type = "application/octet-stream")))]
pub async fn record(
    State(api): State<Arc<Api>>,
    Path(key): Path<Digest>,
) -> Result<Response, Problem> {
    let found = match &api.predecessor.estate {
        Some(estate) => estate.own(key).await?.0,
        None => None,
    };
    send(
        &api.limits,
        encode(&found.ok_or(Code::NoRecord.because("it is not on this disk"))?).into(),
    )
}

/// Brings the closing to the relay chain, on which every chain arrives. Once the estate has had its
/// life, this frees the disk of it.
pub async fn run(api: Weak<Api>, data: Option<PathBuf>) {
    while let Some(api) = api.upgrade() {
        let (validator, predecessor) = (&api.validator, &api.predecessor);
        if let Some(arrival) =
            validator.validator_set().revival().filter(|_| validator.state().closing().is_none())
        {
            validator.consensus().offer(Change::Arrival(arrival).into());
        } else if predecessor.has_retired() && api.has_inherited() {
            predecessor.estate.iter().for_each(|estate| *estate.own.lock() = None);
            let folder = data.map(|data| data.join(crate::estate::FOLDER));
            return blocking(move || _ = folder.map(std::fs::remove_dir_all)).await;
        }
        drop(api);
        tokio::time::sleep(PAUSE).await;
    }
}
