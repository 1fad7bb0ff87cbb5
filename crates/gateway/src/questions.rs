//! What the gateway asks the network for its readers.
//!
//! One read can take hundreds of requests. So like questions are shared, few are open at once, and
//! they have a client of their own, for which no post and no delivery waits.

use super::rounds::Rounds;
use lattice_client::{Client, Error};
use lattice_http::{
    history::PAGE_BLOCKS,
    wire::{BlockStatus, ChainInfo, NodeStatus},
};
use lattice_protocol::{BlockId, ChainName, Proof};
use std::time::{Duration, Instant};
use tokio::sync::Mutex;

/// Different questions of one kind that are open at once. More wait their turn.
const ASKED: usize = 32;
/// The same for proofs that are waited for, each of which takes three sockets.
const WATCHED: usize = 128;
/// And for runs of proofs, each of which keeps a core busy for a moment.
const RUNS: usize = 4;
/// How long the network's status may take, and is then kept: this much, and more for each validator.
const STATUS_TIME: Duration = Duration::from_millis(500);
const STATUS_TIME_EACH: Duration = Duration::from_millis(3);

/// Which of [`Client`]'s manners a question is asked in.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Care {
    Current,
    Ruled,
    Polling,
    Hasty,
}

pub(super) struct Questions {
    pub client: Client,
    chains: Rounds<(ChainName, Care), Result<ChainInfo, Error>>,
    blocks: Rounds<(BlockId, Care), Result<BlockStatus, Error>>,
    rulings: Rounds<BlockId, Result<Proof, Error>>,
    finals: Rounds<(ChainName, u64), Result<Proof, Error>>,
    runs: Rounds<(ChainName, u64), Vec<Proof>>,
    awaited_rulings: Rounds<BlockId, Proof>,
    awaited_finals: Rounds<(ChainName, u64), Proof>,
    status: Mutex<Heard>,
}

struct Heard {
    status: NodeStatus,
    at: Instant,
    tried_at: Option<Instant>,
}

impl Questions {
    pub fn new(client: Client) -> Self {
        let status =
            NodeStatus { genesis: Some(client.validator_set().hash()), ..Default::default() };
        Self {
            client,
            chains: Rounds::new(ASKED),
            blocks: Rounds::new(ASKED),
            rulings: Rounds::new(ASKED),
            finals: Rounds::new(ASKED),
            runs: Rounds::new(RUNS),
            awaited_rulings: Rounds::new(WATCHED),
            awaited_finals: Rounds::new(WATCHED),
            status: Mutex::new(Heard { status, at: Instant::now(), tried_at: None }),
        }
    }

    fn with(&self, care: Care) -> Client {
        match care {
            Care::Current => self.client.clone(),
            Care::Ruled => self.client.by_rulings(),
            Care::Polling => self.client.polling(),
            Care::Hasty => self.client.hasty(),
        }
    }

    pub async fn chain(&self, name: &ChainName, care: Care) -> Result<ChainInfo, Error> {
        let client = self.with(care);
        self.chains.next((name.clone(), care), || client.certain_chain(name)).await
    }

    pub async fn block(&self, id: BlockId, care: Care) -> Result<BlockStatus, Error> {
        let client = self.with(care);
        self.blocks.next((id, care), || client.block(id)).await
    }

    pub async fn ruling(&self, id: BlockId) -> Result<Proof, Error> {
        self.rulings.next(id, || self.client.ruling(id)).await
    }

    /// Its "not final" claims nothing.
    pub async fn final_block(&self, name: &ChainName, number: u64) -> Result<Proof, Error> {
        let client = self.client.polling();
        self.finals.next((name.clone(), number), || client.final_block(name, number)).await
    }

    pub async fn final_run(&self, name: &ChainName, first: u64) -> Vec<Proof> {
        self.runs
            .any((name.clone(), first), || self.client.final_run(name, first, PAGE_BLOCKS))
            .await
    }

    pub async fn wait_ruling(&self, id: BlockId) -> Proof {
        self.awaited_rulings.any(id, || self.client.wait_ruling(id)).await
    }

    pub async fn wait_final_block(&self, name: &ChainName, number: u64) -> Proof {
        let watch = || self.client.wait_final_block(name, number);
        self.awaited_finals.any((name.clone(), number), watch).await
    }

    /// As a third and one vouch for it. If too few answer, it is their last word, which ages.
    pub async fn status(&self) -> NodeStatus {
        let size = self.client.validator_set().thresholds().size() as u32;
        let (time, mut last) = (STATUS_TIME + STATUS_TIME_EACH * size, self.status.lock().await);
        if last.tried_at.is_none_or(|at| at.elapsed() > time) {
            if let Some(status) = self.client.survey_status(time * 2).await {
                let height = status.height.max(last.status.height);
                (last.status, last.at) = (NodeStatus { height, ..status }, Instant::now());
            } else {
                (last.status.waiting_s, last.status.waiting_chains) = (0.0, 0);
            }
            last.tried_at = Some(Instant::now());
        }
        let relay_age_s = last.status.relay_age_s + last.at.elapsed().as_secs_f64();
        NodeStatus {
            relay_age_s,
            lag_s: relay_age_s.max(last.status.waiting_s),
            ..last.status.clone()
        }
    }
}
