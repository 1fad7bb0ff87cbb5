//! Fetching a block that is needed and that nobody pushed in time.
//!
//! The times are fixed, so nothing that a relayer sends or holds back can put a pull off. Each round
//! asks several peers, because any one of them is likely to lack the block or to be hostile. For a
//! large block each sends only one piece. So a round never brings more than a push would, and its
//! cost is spread over many peers.

use super::{
    Done, Importer,
    block::{Block, MAX_ENCODED_BYTES},
    pieces::{Collection, prove, shape_of},
    propagation::NEAR_VIEWS,
    route::Shape,
};
use crate::wire::{ConsensusMessage, Piece};
use bytes::Bytes;
use lattice_net::{Runtime, To};
use lattice_protocol::{Digest, ValidatorIndex};
use std::collections::{BTreeMap, BTreeSet};

/// A block that comes in pieces gets this many times as long to arrive.
const PIECES_TIMEOUT: u64 = 6;
/// For a small block, the time between rounds doubles only after every so many.
const QUICK_ROUNDS: u32 = 4;
/// After so many rounds for a large block its pieces are dropped, since false ones would pile up.
const KEEP_ROUNDS: u32 = 16;

#[derive(Default)]
struct Pull {
    since_ms: u64,
    rounds: u32,
    /// The rounds that asked for every piece.
    wide_rounds: u32,
    /// When the next round is due, once there has been one.
    due_ms: u64,
    /// A peer has answered with a piece.
    is_large: bool,
    /// How many answers each peer may still send.
    owed: BTreeMap<ValidatorIndex, u32>,
    pieces: Collection,
}

#[derive(Default)]
pub struct Pulls {
    open: BTreeMap<Digest, Pull>,
    /// The parent of the block that was pulled last. It is too old for a push to be under way.
    overdue: Option<Digest>,
}

impl Pulls {
    pub fn awaits(&self, digest: Digest) -> bool {
        self.open.contains_key(&digest)
    }
}

impl<E: Runtime> Importer<E> {
    pub(super) fn admit(&mut self, bytes: Bytes) {
        // A block that claims a far-off view would never be cleared away.
        let last_view = self.shared.schedule.lock().view().max(self.final_view) + NEAR_VIEWS;
        if let Some(block) = Block::read(bytes).filter(|block| block.header.view <= last_view) {
            self.take_in(block);
        }
    }

    pub(super) fn take_in(&mut self, block: Block) {
        if self.pulls.open.remove(&block.digest).is_some_and(|pull| pull.rounds > 0) {
            self.pulls.overdue = Some(block.header.parent);
        }
        self.tree.insert(block);
        self.again = true;
    }

    /// Fetches the `wanted` blocks, and stops fetching all others.
    pub(super) fn pull(&mut self, wanted: &BTreeSet<Digest>) {
        self.pulls.open.retain(|digest, _| wanted.contains(digest));
        let now_ms = self.now_ms();
        for &digest in wanted {
            if let Some(block) = self.propagation.take_unvouched(digest) {
                self.take_in(block);
                continue;
            }
            if !self.pulls.awaits(digest) {
                self.pulls.open.insert(digest, Pull { since_ms: now_ms, ..Pull::default() });
                self.read_from_disk(digest);
            }
            if self.next_round_ms(digest) <= now_ms {
                self.ask_for(digest);
            }
            self.wake_at(self.next_round_ms(digest));
        }
    }

    fn read_from_disk(&mut self, digest: Digest) {
        if self.shared.archive.has_block(digest) {
            let archive = self.shared.archive.clone();
            self.jobs.push(Box::pin(async move { Done::Read(archive.block(digest).await) }));
        }
    }

    fn next_round_ms(&self, digest: Digest) -> u64 {
        let (pull, pull_ms) = (&self.pulls.open[&digest], self.shared.policy.pull_ms);
        if pull.rounds > 0 {
            pull.due_ms
        } else if self.propagation.is_announced(digest) {
            pull.since_ms + PIECES_TIMEOUT * pull_ms
        } else if self.pulls.overdue == Some(digest) {
            pull.since_ms
        } else {
            pull.since_ms + pull_ms
        }
    }

    fn ask_for(&mut self, block: Digest) {
        let (now_ms, shared) = (self.now_ms(), &self.shared);
        let Some(pull) = self.pulls.open.get_mut(&block) else { return };
        let (mut requests, pull_ms) = (shared.policy.pull_peers, shared.policy.pull_ms);
        let timeout_ms = shared.timing.leader_timeout_ms.max(pull_ms);
        pull.rounds += 1;
        let mut wait_ms = timeout_ms.min(pull_ms << (pull.rounds / QUICK_ROUNDS).min(8));
        if pull.is_large || self.propagation.has_pieces(block) {
            let largest = Shape::coded(shared.validator_set.thresholds(), MAX_ENCODED_BYTES);
            requests = requests.max(largest.relayers);
            pull.wide_rounds += 1;
            // On a slow link the last round's pieces may still be coming.
            wait_ms = (2 * timeout_ms).min(pull_ms << pull.wide_rounds.min(8));
            if pull.wide_rounds.is_multiple_of(KEEP_ROUNDS) {
                (pull.pieces, pull.owed) = Default::default();
            }
        }
        pull.due_ms = now_ms + wait_ms;
        shared.counters.pulls.inc();
        let (schedule, mut asked) = (shared.schedule.lock(), BTreeSet::new());
        for piece in 0..requests as u16 {
            // A few lots, since in a small network many fall on a peer that has been asked.
            let lots = std::iter::repeat_with(|| schedule.somebody(self.context.next_u64()));
            let lots: Vec<_> = lots.take(3).flatten().collect();
            let fresh = lots.iter().find(|peer| !asked.contains(*peer));
            let Some(&peer) = fresh.or(lots.first()) else { return };
            asked.insert(peer);
            *pull.owed.entry(peer).or_default() += 1;
            shared.send_consensus(To::One(peer), &ConsensusMessage::WantBlock { block, piece });
        }
    }

    pub(super) fn on_pulled_piece(&mut self, from: ValidatorIndex, digest: Digest, piece: &Piece) {
        let Some(pull) = self.pulls.open.get_mut(&digest) else { return };
        let Some(owed) = pull.owed.get_mut(&from).filter(|owed| **owed > 0) else { return };
        *owed -= 1;
        let Some(shape) = shape_of(self.shared.validator_set.thresholds(), piece) else { return };
        let Some(chunk) = prove(shape, piece) else { return };
        pull.is_large = true;
        if let Some(rebuild) = pull.pieces.add(shape, piece, chunk) {
            self.work(move || {
                let block = rebuild().filter(|block| block.digest == digest);
                Done::Read(block.map(|block| block.bytes))
            });
        }
    }
}
