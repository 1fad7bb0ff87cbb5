//! Fetching a block that is needed and that nobody pushed in time.
//!
//! The times are fixed, so nothing that a relayer sends or holds back can put a pull off. Each round
//! asks several peers, because any one of them is likely to lack the block or to be hostile. Only
//! one of them may answer with a large block at first, and twice as many in each later round.

use super::{Done, Importer, block::Block, propagation::NEAR_VIEWS};
use crate::wire::ConsensusMessage;
use bytes::Bytes;
use lattice_net::{Runtime, To};
use lattice_protocol::Digest;
use std::collections::{BTreeMap, BTreeSet};

/// A block that comes in pieces gets this many times as long to arrive.
const PIECES_TIMEOUT: u64 = 4;
/// The time between rounds doubles after this many, and so on, up to the wait for a leader.
const QUICK_ROUNDS: u32 = 4;

struct Pull {
    since_ms: u64,
    /// When the newest round began.
    asked_ms: u64,
    rounds: u32,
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
                self.pulls.open.insert(digest, Pull { since_ms: now_ms, asked_ms: 0, rounds: 0 });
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
            let wait_ms = pull_ms << (pull.rounds / QUICK_ROUNDS).min(8);
            pull.asked_ms + wait_ms.min(self.shared.timing.leader_timeout_ms.max(pull_ms))
        } else if self.propagation.is_announced(digest) {
            pull.since_ms + PIECES_TIMEOUT * pull_ms
        } else if self.pulls.overdue == Some(digest) {
            pull.since_ms
        } else {
            pull.since_ms + pull_ms
        }
    }

    fn ask_for(&mut self, block: Digest) {
        let now_ms = self.now_ms();
        let Some(pull) = self.pulls.open.get_mut(&block) else { return };
        let any_size = 1 << pull.rounds.min(8);
        (pull.asked_ms, pull.rounds) = (now_ms, pull.rounds + 1);
        self.shared.counters.pulls.inc();
        let (mut asked, peers) = (BTreeSet::new(), self.shared.policy.pull_peers);
        // Twice as many lots as peers, since in a small network many fall on the same peer.
        for _ in 0..2 * peers {
            let peer = self.shared.schedule.lock().somebody(self.context.next_u64());
            if let Some(peer) = peer.filter(|&peer| asked.len() < peers && asked.insert(peer)) {
                let only_small = asked.len() > any_size;
                self.shared.send_consensus(
                    To::One(peer),
                    &ConsensusMessage::WantBlock { block, only_small },
                );
            }
        }
    }
}
