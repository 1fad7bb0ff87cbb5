//! Estates on real folders, which ask each other without sockets. The clock is paused.

use super::super::{peers::*, *};
use crate::estate::{
    Reader,
    tests::{Block, write},
};
use lattice_relay::testing::Net;
use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};
use tempfile::TempDir;
use tokio::{task::JoinHandle, time::sleep};

pub const DAY_MS: u64 = 86_400_000;
/// When the revived epoch stopped.
pub const STOPPED_MS: u64 = 3 * DAY_MS;

type Lie = Box<dyn Fn(Question) -> Option<Vec<u8>> + Send + Sync>;

#[derive(Default)]
pub struct Shared {
    running: Mutex<BTreeMap<ValidatorIndex, Arc<Estate>>>,
    pub liars: Mutex<BTreeMap<ValidatorIndex, Lie>>,
    pub since_ms: AtomicU64,
    pub questions: AtomicU64,
}

impl Shared {
    async fn answer(
        self: Arc<Self>,
        peer: ValidatorIndex,
        question: Question,
        time: Duration,
    ) -> Answer {
        self.questions.fetch_add(1, Relaxed);
        sleep(Duration::from_millis(20)).await;
        if let Some(lie) = self.liars.lock().get(&peer) {
            return Ok(lie(question).map(Bytes::from));
        }
        let Some(estate) = self.running.lock().get(&peer).cloned() else {
            sleep(time).await;
            return Err(Silent);
        };
        Ok(estate.read(move |own| question.answer(own)).await.or(Err(Silent))?.map(Bytes::from))
    }
}

pub struct World {
    pub net: Net,
    pub shared: Arc<Shared>,
    tasks: BTreeMap<ValidatorIndex, JoinHandle<std::convert::Infallible>>,
    folder: TempDir,
}

impl World {
    pub fn new(size: ValidatorIndex) -> Self {
        let (net, folder) = (Net::new(size, 1), TempDir::new().unwrap());
        Self { net, shared: Arc::default(), tasks: BTreeMap::new(), folder }
    }

    pub fn data(&self, at: ValidatorIndex) -> PathBuf {
        self.folder.path().join(at.to_string())
    }

    /// A block that was stored by the `holders`. They have its finality proof too, if it has a time.
    pub fn block(&self, number: u64, holders: &[ValidatorIndex], final_ms: Option<u64>) -> Block {
        let block = Block::new(&self.net, number);
        let proof = final_ms.map(|ms| block.ruling(&self.net, RulingKind::Final, ms));
        for &at in holders {
            write(
                &self.data(at),
                &Vec::from_iter(proof.clone().into_iter().chain([block.chunk(&self.net, at)])),
            );
        }
        block
    }

    pub fn start(&mut self, all: impl IntoIterator<Item = ValidatorIndex>) {
        for at in all {
            let (shared, clock) = (self.shared.clone(), self.shared.clone());
            let wire: Wire = Box::new(move |peer, question, time| {
                Box::pin(shared.clone().answer(peer, question, time))
            });
            let since_ms = Box::new(move || clock.since_ms.load(Relaxed));
            let age = Age { retention_ms: DAY_MS, stopped_ms: STOPPED_MS, since_ms };
            let peers = Peers { network: self.net.validator_set.clone(), wire };
            let (estate, data) =
                (Arc::new(Estate::new(at, peers, age, Default::default())), self.data(at));
            self.shared.running.lock().insert(at, estate.clone());
            self.tasks.insert(at, tokio::spawn(async move { estate.tend(&data).await }));
        }
    }

    pub async fn stop(&mut self, at: ValidatorIndex) {
        self.shared.running.lock().remove(&at);
        self.tasks.remove(&at).unwrap().abort();
        // The clock moves only once its last work on the disk has ended.
        sleep(Duration::from_secs(1)).await;
    }

    pub async fn replace_disk(&mut self, at: ValidatorIndex) {
        self.stop(at).await;
        std::fs::remove_dir_all(self.data(at)).unwrap();
        self.start([at]);
    }

    pub fn at(&self, at: ValidatorIndex) -> Arc<Estate> {
        self.shared.running.lock()[&at].clone()
    }

    /// Whether it lacks nothing within a minute.
    pub async fn gets_whole(&self, at: ValidatorIndex) -> bool {
        let whole = async {
            while self.at(at).missing() > 0 {
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), whole).await.is_ok()
    }

    /// Whether its disk has its own chunk of the block.
    pub fn has_chunk(&self, at: ValidatorIndex, block: &Block) -> bool {
        self.on_disk(at, chunk_key(block.id())) == Some(encode(&block.chunk(&self.net, at)))
    }

    pub fn on_disk(&self, at: ValidatorIndex, key: Key) -> Option<Vec<u8>> {
        Some(encode(&Reader::open(&self.data(at)).unwrap()?.get(key).ok()??))
    }

    pub async fn bundle(&self, at: ValidatorIndex, block: &Block) -> &'static str {
        match self.at(at).bundle(block.id()).await {
            Ok(Bundle::Here(bundle)) if bundle == block.bundle => "here",
            Ok(Bundle::Here(_)) => "wrong",
            Ok(Bundle::Lost) => "lost",
            Ok(Bundle::Absent) => "absent",
            Err(_) => "unsure",
        }
    }
}
