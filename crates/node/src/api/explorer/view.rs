//! Everything on the explorer's page but one block's timeline.

use super::history::{History, Waits};
use lattice_protocol::{BlockId, ChainName, Digest, ValidatorIndex, ValidatorSet, Verdict};
use lattice_relay::{Pending, State};
use lattice_validator::Handle;
use serde::Serialize;
use std::collections::BTreeMap;

const ENDED_DISPUTES: usize = 32;

/// A stage, with `included` split at the draw.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum ExplorerStep {
    Included,
    Checking,
    Disputed,
    Approved,
    Final,
    Invalid,
    Orphaned,
}

#[derive(Clone, Copy, Serialize)]
pub struct Block {
    pub id: BlockId,
    pub number: u64,
    pub stage: ExplorerStep,
    /// Once it has ended.
    pub wait_ms: Option<u64>,
}

impl Block {
    fn pending(block: &Pending) -> Self {
        let stage = match block {
            _ if block.is_disputed() => ExplorerStep::Disputed,
            Pending { approved: true, .. } => ExplorerStep::Approved,
            Pending { beacon: Some(_), .. } => ExplorerStep::Checking,
            _ => ExplorerStep::Included,
        };
        Self { id: block.id, number: block.header.body.number, stage, wait_ms: None }
    }
}

#[derive(Serialize)]
struct Chain {
    name: ChainName,
    #[serde(rename = "final")]
    finalized: u64,
    /// Newest first.
    blocks: Vec<Block>,
}

#[derive(Serialize)]
struct Dispute {
    block: BlockId,
    chain: ChainName,
    number: u64,
    accuser: ValidatorIndex,
    valid: usize,
    invalid: usize,
    outcome: &'static str,
}

impl Dispute {
    /// `otherwise` is what it means to have no verdict.
    fn new(
        (block, chain, number): (BlockId, &ChainName, u64),
        dispute: &lattice_relay::Dispute,
        otherwise: &'static str,
    ) -> Self {
        let outcome = match dispute.outcome {
            Some(Verdict::Valid) => "valid",
            Some(Verdict::Invalid) => "invalid",
            None => otherwise,
        };
        let (valid, invalid) = (dispute.valid.len(), dispute.invalid.len());
        let (chain, accuser) = (chain.clone(), dispute.accuser);
        Self { block, chain, number, accuser, valid, invalid, outcome }
    }
}

#[derive(Serialize)]
pub struct View {
    genesis: Digest,
    validator: ValidatorIndex,
    height: u64,
    time_ms: u64,
    lag_ms: u64,
    synced: bool,
    two_thirds: usize,
    shortage: bool,
    /// What is left to lend.
    free_cpu_ms: u64,
    free_bytes: u64,
    validators: Vec<&'static str>,
    chains: Vec<Chain>,
    waits: Vec<Waits>,
    disputes: Vec<Dispute>,
    /// Empty unless the validators are changing.
    change: String,
}

impl View {
    pub fn new(validator: &Handle, history: &History) -> Self {
        let (validator_set, state, status) =
            (validator.validator_set(), validator.state(), validator.status());
        let standing = |index| match index {
            _ if state.is_disabled(index) => "disabled",
            _ if index != validator.index() && !validator.consensus().seems_live(index) => "down",
            _ => "live",
        };
        let free = state.free_room(validator_set);
        Self {
            shortage: state.is_in_shortage(),
            free_cpu_ms: free.cpu_ms,
            free_bytes: free.bytes,
            genesis: validator_set.hash(),
            validator: validator.index(),
            height: state.height(),
            time_ms: state.time_ms(),
            lag_ms: status.lag_ms,
            synced: status.synced,
            two_thirds: validator_set.thresholds().two_thirds(),
            validators: validator_set.thresholds().indices().map(standing).collect(),
            chains: chains(&state, history),
            waits: history.waits(),
            disputes: disputes(&state),
            change: change(validator_set, &state),
        }
    }
}

fn change(validator_set: &ValidatorSet, state: &State) -> String {
    let info = state.change_info(validator_set);
    let is_proposed = info.endorsements.iter().any(|endorsement| endorsement.proposal.is_some());
    let is_changing = is_proposed || info.phase.successor().is_some() || !state.is_settled();
    let words = is_changing.then(|| crate::words::describe_change(validator_set, &info));
    words.and_then(Result::ok).unwrap_or_default()
}

fn chains(state: &State, history: &History) -> Vec<Chain> {
    let mut pending: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for block in state.pending() {
        let blocks = pending.entry(&block.header.body.chain).or_default();
        blocks.insert(0, Block::pending(block));
    }
    let lanes = state.chains().map(|chain| {
        let mut blocks = pending.remove(&chain.name).unwrap_or_default();
        // An orphan may be included again.
        let ended = history.ended(&chain.name);
        blocks.extend(ended.filter(|block| state.pending_block(&block.id).is_none()));
        Chain { name: chain.name.clone(), finalized: chain.finalized.number, blocks }
    });
    lanes.collect()
}

/// The open ones, most votes first, and then the newest that have ended.
fn disputes(state: &State) -> Vec<Dispute> {
    let open = state.open_disputes().into_iter().map(|(block, dispute)| {
        let about = (block.id, &block.header.body.chain, block.header.body.number);
        Dispute::new(about, dispute, "open")
    });
    let mut disputes: Vec<_> = open.collect();
    disputes.sort_by_key(|dispute| std::cmp::Reverse(dispute.valid + dispute.invalid));
    let ended = state.recent_disputes().rev().take(ENDED_DISPUTES);
    disputes.extend(ended.map(|e| Dispute::new((e.id, &e.chain, e.number), &e.dispute, "moot")));
    disputes
}
