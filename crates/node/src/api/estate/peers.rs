//! Asking the other validators for what their estates have. None is trusted.

use crate::estate::{Index, Key, List, Reader, Record, Summary, chunk_key};
use bytes::Bytes;
use futures::{Stream, StreamExt, future::BoxFuture, stream};
use lattice_client::{Client, blocking};
use lattice_erasure::Code as Erasure;
use lattice_http::{Code, Problem};
use lattice_protocol::{
    BlockId, Digest, Header, MAX_BUNDLE_BYTES, Proof, ValidatorIndex, ValidatorSet, decode, encode,
};
use rand::seq::SliceRandom;
use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

/// Peers that one read asks at once.
const AT_ONCE: usize = 16;
pub const PEER_TIME: Duration = Duration::from_secs(3);
/// The keys in one answer.
pub const PAGE: usize = 1024;
/// A proof, or what a chunk's record has beside the chunk, with room to spare.
const SMALL_BYTES: usize = 256 << 10;

#[derive(Clone, Copy)]
pub enum Question {
    Record(Key),
    Summary,
    /// A list's keys after this one.
    Page(List, Key),
}

impl Question {
    /// `None` is a denial.
    pub fn answer(self, own: &Reader) -> io::Result<Option<Vec<u8>>> {
        Ok(match self {
            Self::Record(key) => own.get(key)?.map(|record| encode(&bare(record))),
            Self::Summary => Some(encode(&own.index().summary)),
            Self::Page(list, after) => {
                Some(encode(&Vec::from_iter(own.index().list(list, after).take(PAGE))))
            }
        })
    }
}

/// Without what its reader can add, and a liar could pad.
fn bare(record: Record) -> Record {
    match record {
        Record::Ruling(it) => {
            Record::Ruling(Proof { links: Vec::new(), anchor: None, ..*it }.into())
        }
        chunk => chunk,
    }
}

/// The peer has given neither an answer nor a denial.
pub struct Silent;

pub type Answer = Result<Option<Bytes>, Silent>;
pub type Wire =
    Box<dyn Fn(ValidatorIndex, Question, Duration) -> BoxFuture<'static, Answer> + Send + Sync>;

pub enum Rebuilt {
    Bundle(Bytes),
    /// Its producer has encoded it badly.
    Bad,
    /// So many lack their chunks that the rest are too few. `None` if nobody has shown one.
    TooFew(Option<Box<Header>>),
}

pub struct Peers {
    pub network: Arc<ValidatorSet>,
    pub wire: Wire,
}

fn code_of(network: &ValidatorSet) -> Erasure {
    Erasure::new(network.thresholds().size(), network.thresholds().data_chunks())
}

fn is_sound(network: &ValidatorSet, record: &Record) -> bool {
    match record {
        Record::Ruling(it) => it.ruling.kind.is_ending() && it.verify_in_its_epoch(network).is_ok(),
        Record::Chunk(header, chunk) => {
            let (root, length) = (&header.chunk_root.0, header.bundle_bytes);
            (1..=MAX_BUNDLE_BYTES).contains(&length)
                && code_of(network).prove(root, length as usize, chunk.clone()).is_ok()
        }
    }
}

fn too_few_answer() -> Problem {
    Code::Unavailable.because("the block may be from the last epoch, and too few validators answer")
}

impl Peers {
    pub fn over_http(client: Client) -> Self {
        let network = client.validator_set().clone();
        let most = code_of(&network).chunk_len(MAX_BUNDLE_BYTES as usize) + SMALL_BYTES;
        let wire: Wire = Box::new(move |peer, question, time| {
            let (rest, limit) = match question {
                Question::Record(key) => (format!("/{}", Digest::from(key)), most),
                Question::Summary => (String::new(), Index::MOST_SUMMARY_BYTES),
                Question::Page(list, after) => {
                    (format!("?list={list}&after={}", Digest::from(after)), 4 + PAGE * 16)
                }
            };
            let (client, path) = (client.clone(), format!("/v1/change/estate{rest}"));
            Box::pin(async move {
                match client.get_bytes(peer, &path, limit, time).await {
                    Err(no) if no.code() == Some(Code::NoRecord) => Ok(None),
                    bytes => bytes.map(Some).or(Err(Silent)),
                }
            })
        });
        Self { network, wire }
    }

    pub fn code(&self) -> Erasure {
        code_of(&self.network)
    }

    async fn listing<T: borsh::BorshDeserialize + Default>(
        &self,
        peer: ValidatorIndex,
        question: Question,
    ) -> Result<T, Silent> {
        let bytes = (self.wire)(peer, question, PEER_TIME).await?;
        bytes.map_or(Ok(T::default()), |bytes| decode(&bytes).or(Err(Silent)))
    }

    pub async fn summary(&self, peer: ValidatorIndex) -> Result<Summary, Silent> {
        self.listing(peer, Question::Summary).await
    }

    pub async fn page(&self, peer: ValidatorIndex, at: (List, Key)) -> Result<Vec<Key>, Silent> {
        self.listing(peer, Question::Page(at.0, at.1)).await
    }

    /// A false record counts as a denial, which its sender could have sent anyway.
    pub async fn record(
        &self,
        peer: ValidatorIndex,
        key: Key,
        time: Duration,
    ) -> Result<Option<Record>, Silent> {
        let Some(bytes) = (self.wire)(peer, Question::Record(key), time).await? else {
            return Ok(None);
        };
        let network = self.network.clone();
        let is_it = move |it: &Record| it.keys().contains(&key) && is_sound(&network, it);
        Ok(blocking(move || decode(&bytes).ok().map(bare).filter(is_it)).await)
    }

    fn survey(
        &self,
        key: Key,
        time: Duration,
    ) -> impl Stream<Item = Result<Option<Record>, Silent>> {
        let mut order = Vec::from_iter(self.network.thresholds().indices());
        order.shuffle(&mut rand::rng());
        stream::iter(order).map(move |peer| self.record(peer, key, time)).buffer_unordered(AT_ONCE)
    }

    /// Anybody's record. A denial takes a quorum's, and waits for all, since many may have lost their disks.
    pub async fn any(&self, key: Key) -> Result<Option<Record>, Problem> {
        let (mut answers, mut denials) = (self.survey(key, PEER_TIME), 0);
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(None) => denials += 1,
                Ok(found) => return Ok(found),
                Err(Silent) => {}
            }
        }
        (denials >= self.network.thresholds().quorum()).then_some(None).ok_or_else(too_few_answer)
    }

    /// It fails if the silent could make up the difference.
    pub async fn rebuild(&self, id: BlockId, time: Duration) -> Result<Rebuilt, Problem> {
        let (code, thresholds) = (self.code(), self.network.thresholds());
        let (mut answers, mut chunks) = (self.survey(chunk_key(id), time), BTreeMap::new());
        let (mut shown, mut denials) = (None, 0);
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(Some(Record::Chunk(header, chunk))) => {
                    // Only a liar has another's chunk.
                    denials += usize::from(chunks.insert(chunk.index, chunk).is_some());
                    let (root, length) = (header.chunk_root.0, header.bundle_bytes as usize);
                    if chunks.len() == code.data_chunks() {
                        let rebuild = move || {
                            let all =
                                chunks.into_values().flat_map(|it| code.prove(&root, length, it));
                            code.rebuild(&root, length, &Vec::from_iter(all))
                        };
                        return Ok(blocking(rebuild).await.map_or(Rebuilt::Bad, Rebuilt::Bundle));
                    }
                    shown = Some(header);
                }
                Ok(_) => denials += 1,
                Err(Silent) => {}
            }
            if shown.is_some() && thresholds.includes_a_holder(denials) {
                break;
            }
        }
        thresholds
            .includes_a_holder(denials)
            .then_some(Rebuilt::TooFew(shown))
            .ok_or_else(too_few_answer)
    }
}
