//! Reads of blocks from an epoch that was revived. Its validators are this epoch's, so each answers
//! from its own [estate](crate::estate), and asks its peers for what that lacks.

mod peers;
mod repair;
mod standing;
#[cfg(test)]
mod tests;

use super::{Api, problems};
use crate::estate::{Key, List, Record, Writer, chunk_key, final_key, held, ruling_key};
use axum::{extract::State, response::Response};
use bytes::Bytes;
use lattice_client::{Client, blocking};
use lattice_http::{
    Code, Problem,
    server::{Binary, Path, Query, send},
};
use lattice_protocol::{
    BlockId, ChainName, Change, Digest, Header, Proof, RulingKind, SignedHeader, ValidatorIndex,
    encode,
};
use lattice_validator::{Handle, Missing};
use parking_lot::Mutex;
use peers::{PEER_TIME, Peers, Question, Rebuilt};
use standing::Standing;
use std::{
    path::PathBuf,
    sync::{Arc, Weak},
    time::Duration,
};

const PAUSE: Duration = Duration::from_millis(200);
const HELD_PAGE: usize = 64;

/// Tells how old the revived epoch's blocks are.
struct Age {
    retention_ms: u64,
    /// That epoch's last relay time.
    stopped_ms: u64,
    /// The attested time since the chains arrived. The time in which the network stood still is no age.
    since_ms: Box<dyn Fn() -> u64 + Send + Sync>,
}

impl Age {
    /// Without its ruling, a block may be from the last moment.
    fn is_within_its_day(&self, ruling: Option<&Proof>) -> bool {
        let ruled = ruling.and_then(|it| it.finality_certificate.headers.first());
        let before_ms = ruled.map_or(0, |it| self.stopped_ms.saturating_sub(it.time_ms));
        before_ms.saturating_add((self.since_ms)()) <= self.retention_ms
    }
}

pub struct Estate {
    me: ValidatorIndex,
    peers: Peers,
    age: Age,
    policy: lattice_policy::Config,
    /// `None` until it has been opened, and once it has had its life.
    own: Mutex<Option<Arc<Writer>>>,
    standing: Mutex<Standing>,
}

pub enum Bundle {
    Here(Bytes),
    /// Its day is not over, and too few of its chunks are left.
    Lost,
    /// It has had its day, or nothing is known of it.
    Absent,
}

impl Estate {
    /// `None` unless this epoch is a revival.
    pub fn of(validator: &Handle, peers: Client) -> Option<Arc<Self>> {
        let (network, me, own) = (validator.validator_set(), validator.index(), validator.clone());
        let opening = network.revival().and(network.opening())?;
        let age = Age {
            retention_ms: opening.awaited.as_ref()?.retention_ms,
            stopped_ms: opening.time_ms,
            since_ms: Box::new(move || own.state().settled_age_ms().unwrap_or(0)),
        };
        let policy = crate::priority::policy(network, me);
        Some(Self::new(me, Peers::over_http(peers), age, policy).into())
    }

    fn new(me: ValidatorIndex, peers: Peers, age: Age, policy: lattice_policy::Config) -> Self {
        let standing = Standing::new(peers.network.thresholds(), me).into();
        Self { me, peers, age, policy, own: None.into(), standing }
    }

    /// About how many proofs and chunks this disk lacks. It is zero only once its peers' lists show that.
    pub fn missing(&self) -> u64 {
        let losses = self.own.lock().as_ref().map(|own| own.reader.index().losses);
        losses.map_or(1, |losses| self.standing.lock().missing(losses))
    }

    /// Whether some are missing, and they are coming back.
    pub fn is_restoring(&self) -> bool {
        self.missing() > 0 && self.standing.lock().is_gaining()
    }

    pub fn has_lost_data(&self) -> bool {
        let own = self.own.lock().clone();
        own.is_some_and(|own| own.was_unfinished || own.reader.index().losses > 0)
    }

    /// Whether some are missing, and this disk is known to have lost data or cannot be read.
    pub fn is_damaged(&self) -> bool {
        let is_unread = self.own.lock().is_none();
        (is_unread || self.has_lost_data()) && self.missing() > 0
    }

    async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&crate::estate::Reader) -> std::io::Result<T> + Send + 'static,
    ) -> Result<T, Problem> {
        self.with_own(move |own| read(&own.reader)).await
    }

    async fn with_own<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Writer) -> std::io::Result<T> + Send + 'static,
    ) -> Result<T, Problem> {
        let unread = || Code::Unavailable.because("the last epoch's data has not been read yet");
        let own = self.own.lock().clone().ok_or_else(unread)?;
        blocking(move || read(&own)).await.map_err(|error| Code::Unavailable.because(error))
    }

    /// A page of the chain's stored blocks, as a running epoch lists its own.
    pub async fn held(
        &self,
        chain: ChainName,
        (after, past): (u64, Option<BlockId>),
    ) -> Result<Vec<SignedHeader>, Problem> {
        let start = (after, past.unwrap_or(BlockId([u8::MAX; 32])));
        self.with_own(move |own| {
            let place = |it: &SignedHeader| (it.body.number, it.body.id());
            let mut all = held::read(own.data(), &chain)?;
            all.drain(..all.partition_point(|it| place(it) <= start));
            if let Some(last) = all.get(HELD_PAGE - 1).map(place) {
                all.truncate(all.partition_point(|it| place(it) <= last));
            }
            Ok(all)
        })
        .await
    }

    /// From this disk alone, so `None` is no denial.
    async fn here(&self, key: Key) -> Result<Option<Record>, Problem> {
        self.read(move |own| own.get(key)).await
    }

    /// The same, if that settles the matter.
    async fn known(&self, key: Key) -> Option<Option<Record>> {
        // First, since repair may bring the record and end while the disk is read.
        let is_nowhere = self.own.lock().is_some() && self.standing.lock().is_nowhere(key);
        self.here(key).await.ok().filter(|found| found.is_some() || is_nowhere)
    }

    /// Unless the read is `thorough`, no peer is asked.
    async fn find(&self, key: Key, thorough: bool) -> Result<Option<Record>, Problem> {
        match self.known(key).await {
            Some(found) => Ok(found),
            None if thorough => self.peers.any(key).await,
            None => Err(Code::Unavailable.because("the block may be from the last epoch")),
        }
    }

    async fn proof(&self, key: Key, thorough: bool) -> Result<Option<Proof>, Problem> {
        let Some(Record::Ruling(proof)) = self.find(key, thorough).await? else { return Ok(None) };
        Ok(Some(self.peers.network.linked(*proof)))
    }

    pub async fn ruling(&self, id: BlockId, thorough: bool) -> Result<Option<Proof>, Problem> {
        match self.proof(ruling_key(id), thorough).await? {
            // An orphan may have become final later, when the disk that has this was behind.
            Some(end) if end.ruling.kind != RulingKind::Final => {
                let key = final_key(&end.header.chain, end.header.number);
                Ok(self
                    .proof(key, thorough)
                    .await?
                    .filter(|it| it.ruling.block == id)
                    .or(Some(end)))
            }
            found => Ok(found),
        }
    }

    pub async fn final_block(
        &self,
        name: &ChainName,
        number: u64,
    ) -> Result<Option<Proof>, Problem> {
        self.proof(final_key(name, number), true).await
    }

    /// Of a block of which somebody has a chunk.
    pub async fn header(&self, id: BlockId, thorough: bool) -> Result<Option<Header>, Problem> {
        Ok(self.find(chunk_key(id), thorough).await?.map(|it| it.header().clone()))
    }

    /// The same from this disk alone.
    pub async fn own_header(&self, id: BlockId) -> Result<Option<Header>, Problem> {
        Ok(self.here(chunk_key(id)).await?.map(|it| it.header().clone()))
    }

    /// Whether the bundle of this ruling's block is still owed.
    pub fn is_young(&self, ruling: &Proof) -> bool {
        self.age.is_within_its_day(Some(ruling))
    }

    pub async fn bundle(&self, id: BlockId) -> Result<Bundle, Problem> {
        let rebuilt = match self.known(chunk_key(id)).await {
            Some(None) => Rebuilt::TooFew(None),
            _ => self.peers.rebuild(id, PEER_TIME).await?,
        };
        let has_a_chunk = match rebuilt {
            Rebuilt::Bundle(bundle) => return Ok(Bundle::Here(bundle)),
            Rebuilt::Bad => return Err(problems::missing(Missing::BadEncoding)),
            Rebuilt::TooFew(shown) => shown.is_some(),
        };
        // If many disks were lost, denials do not show that it was never saved.
        let ruling = self.ruling(id, true).await?;
        let is_owed =
            (has_a_chunk || ruling.is_some()) && self.age.is_within_its_day(ruling.as_ref());
        Ok(if is_owed { Bundle::Lost } else { Bundle::Absent })
    }
}

impl Api {
    /// `None` unless this epoch is a revival, and still keeps its predecessor's data.
    async fn ask_estate(&self, question: Question) -> Result<Option<Vec<u8>>, Problem> {
        let Some(estate) = self.predecessor.kept_estate() else { return Ok(None) };
        estate.read(move |own| question.answer(own)).await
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
    let found = api.ask_estate(Question::Record(key.into())).await?;
    send(&api.limits, found.ok_or(Code::NoRecord.because("it is not on this disk"))?.into())
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Listing {
    /// Give a page of this list's keys.
    #[param(value_type = Option<u16>)]
    list: Option<List>,
    /// The last key of the page before.
    after: Option<Digest>,
}

/// The count and the sum of the keys in each list of those proofs and chunks, in borsh. Only peers need it.
#[utoipa::path(get, path = "/v1/change/estate", params(Listing),
    responses((status = 200, description = "The lists, or the keys", body = Binary,
        content_type = "application/octet-stream")))]
pub async fn lists(
    State(api): State<Arc<Api>>,
    Query(Listing { list, after }): Query<Listing>,
) -> Result<Response, Problem> {
    let page = |list| Question::Page(list, after.map(Key::from).unwrap_or_default());
    let found = api.ask_estate(list.map_or(Question::Summary, page)).await?;
    send(&api.limits, found.unwrap_or_else(|| encode(&Vec::<Key>::new())).into())
}

/// Keeps the estate whole until it has had its life, and then frees the disk of it.
pub async fn run(api: Weak<Api>, estate: Arc<Estate>, data: Option<PathBuf>) {
    let Some(data) = data else {
        until_over(api).await;
        return;
    };
    let is_over = tokio::select! {
        never = estate.tend(&data) => match never {},
        is_over = until_over(api) => is_over,
    };
    if is_over {
        *estate.own.lock() = None;
        blocking(move || _ = std::fs::remove_dir_all(data.join(crate::estate::FOLDER))).await;
    }
}

/// Brings the closing to the relay chain, on which every chain arrives. False if the validator stops first.
async fn until_over(api: Weak<Api>) -> bool {
    while let Some(api) = api.upgrade() {
        let (validator, predecessor) = (&api.validator, &api.predecessor);
        if let Some(arrival) =
            validator.validator_set().revival().filter(|_| validator.state().closing().is_none())
        {
            validator.consensus().offer(Change::Arrival(arrival).into());
        } else if predecessor.has_retired() && api.has_inherited() {
            return true;
        }
        drop(api);
        tokio::time::sleep(PAUSE).await;
    }
    false
}
