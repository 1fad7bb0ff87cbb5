//! How a proposed block reaches everybody: pushed, directly or through relayers, or else pulled.
//!
//! Blocks are not signed. A block is let in if its leader sent it, or if the engine asks for its
//! digest. Any other waits in a short queue, in case the leader's vote is only a little behind it.

use super::{Done, Importer, block::Block};
use crate::{
    timing::{Timing, Usual},
    wire::ConsensusMessage,
};
use bytes::Bytes;
use lattice_net::{Runtime, To};
use lattice_protocol::{Digest, ValidatorIndex};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A leader sends a block to everybody itself if that takes no more than this.
const DIRECT_BYTES: usize = 2 << 20;
/// The most peers that a relayer serves.
const MAX_FORWARD: usize = 32;
/// Pushed blocks that nothing has vouched for yet: one for each sender.
const MAX_UNVOUCHED: usize = 6;
/// A pushed block's view must be this near to ours.
const NEAR_VIEWS: u64 = 4;
const PULL_LEAST_MS: u64 = 40;
/// The pause after a peer says that it lacks a block. It doubles every few tries.
const NEXT_PEER_MS: u64 = 10;

/// Splits `peers` among relayers, who are taken from its front.
fn relay_plan(peers: &[ValidatorIndex], bytes: usize) -> Vec<(To, Vec<ValidatorIndex>)> {
    if peers.len() * bytes <= DIRECT_BYTES || peers.len() <= 8 {
        return vec![(To::Others, Vec::new())];
    }
    let count = peers.len().isqrt().max(peers.len().div_ceil(MAX_FORWARD + 1));
    let (relayers, leaves) = peers.split_at(count);
    let share = |index| leaves.iter().copied().skip(index).step_by(count).collect();
    relayers.iter().enumerate().map(|(index, &peer)| (To::One(peer), share(index))).collect()
}

struct Pull {
    since_ms: u64,
    due_ms: u64,
    tries: u32,
    asked: Option<ValidatorIndex>,
}

#[derive(Default)]
pub struct Propagation {
    unvouched: VecDeque<(ValidatorIndex, Digest, Bytes)>,
    /// Views whose leaders have sent us a block.
    led: BTreeSet<u64>,
    pulls: BTreeMap<Digest, Pull>,
    /// The last block that came after a pull, and since when it had been wanted.
    pulled: Option<(Digest, u64)>,
    /// How long after its digest a pushed block comes.
    usual: Usual,
}

impl Propagation {
    fn first_pull_ms(&self, timing: Timing) -> u64 {
        self.usual.overdue_ms(PULL_LEAST_MS, timing.leader_timeout_ms / 4)
    }
}

impl<E: Runtime> Importer<E> {
    pub(super) fn push(&mut self, block: &Block) {
        // Starting far from our own turn, so that the coming collectors are not also relayers.
        let seed = block.header.view + self.shared.validator_set.thresholds().size() as u64 / 2;
        let mut peers = self.shared.schedule.lock().liveliest(seed);
        let next = self.shared.schedule.lock().open_turns(1);
        let direct = next.first().and_then(|(_, leader)| peers.iter().position(|p| p == leader));
        if let Some(position) = direct {
            // The next leader must not depend on a relayer.
            peers[..=position].rotate_right(1);
        }
        for (to, forward) in relay_plan(&peers, block.bytes.len()) {
            self.shared.send_consensus(
                to,
                &ConsensusMessage::Block { block: block.bytes.clone(), forward },
            );
        }
    }

    pub(super) fn on_block(&mut self, from: u16, bytes: Bytes, forward: Vec<ValidatorIndex>) {
        let Some(header) = Block::peek(&bytes) else { return };
        let (digest, view) = (header.digest(), header.view);
        let schedule = self.shared.schedule.lock();
        let (near, leader) = (view.abs_diff(schedule.view()) <= NEAR_VIEWS, schedule.leader(view));
        drop(schedule);
        let from_leader = near && from == leader && self.propagation.led.insert(view);
        if self.propagation.led.len() > 4 * NEAR_VIEWS as usize {
            self.propagation.led.pop_first();
        }
        if from_leader && (1..=MAX_FORWARD).contains(&forward.len()) {
            let message = ConsensusMessage::Block { block: bytes.clone(), forward: Vec::new() };
            let peers = forward.into_iter().collect::<BTreeSet<_>>().into_iter();
            let peers = peers.filter(|&peer| self.shared.validator_set.thresholds().contains(peer));
            self.shared.send_consensus(To::Some(peers.collect()), &message);
        }
        if let Some((_, since_ms)) = self.propagation.pulled.take_if(|pulled| pulled.0 == digest) {
            // A second copy: the pull was too early.
            self.propagation.usual.observe(self.now_ms().saturating_sub(since_ms));
        } else if self.tree.get(&digest).is_some() {
            // We have it already.
        } else if from_leader || self.propagation.pulls.contains_key(&digest) {
            self.admit(bytes);
        } else if near {
            self.propagation.unvouched.retain(|(sender, ..)| *sender != from);
            self.propagation.unvouched.push_back((from, digest, bytes));
            if self.propagation.unvouched.len() > MAX_UNVOUCHED {
                self.propagation.unvouched.pop_front();
            }
        }
    }

    pub(super) fn admit(&mut self, bytes: Bytes) -> bool {
        // A block that claims a far-off view would never be cleared away.
        let last_view = self.shared.schedule.lock().view().max(self.final_view) + NEAR_VIEWS;
        let block = Block::read(bytes).filter(|block| block.header.view <= last_view);
        let Some(block) = block else { return false };
        match self.propagation.pulls.remove(&block.digest) {
            Some(pull) if pull.tries > 0 => {
                self.propagation.pulled = Some((block.digest, pull.since_ms))
            }
            Some(pull) => {
                self.propagation.usual.observe(self.now_ms().saturating_sub(pull.since_ms))
            }
            None => self.propagation.usual.observe(0),
        }
        self.tree.insert(block);
        self.again = true;
        true
    }

    pub(super) fn on_no_block(&mut self, from: ValidatorIndex, digest: Digest) {
        let now_ms = self.now_ms();
        if let Some(pull) =
            self.propagation.pulls.get_mut(&digest).filter(|p| p.asked == Some(from))
        {
            let pause_ms = NEXT_PEER_MS << (pull.tries / 3).min(6);
            (pull.due_ms, pull.asked) = (pull.due_ms.min(now_ms + pause_ms), None);
        }
    }

    /// Fetches the `wanted` blocks, and stops fetching all others.
    pub(super) fn pull(&mut self, wanted: &BTreeSet<Digest>) {
        self.propagation.pulls.retain(|digest, _| wanted.contains(digest));
        let (now_ms, timing) = (self.now_ms(), self.shared.timing);
        for &digest in wanted {
            if !self.propagation.pulls.contains_key(&digest) && self.find_nearby(digest) {
                continue;
            }
            let first_ms = self.propagation.first_pull_ms(timing);
            let new = Pull { since_ms: now_ms, due_ms: now_ms + first_ms, tries: 0, asked: None };
            let pull = self.propagation.pulls.entry(digest).or_insert(new);
            if pull.due_ms <= now_ms {
                let lot = self.context.next_u64();
                pull.tries += 1;
                pull.asked = self.shared.schedule.lock().somebody(lot);
                // An answer that is merely slow still counts when it comes.
                pull.due_ms =
                    now_ms + (first_ms << (pull.tries / 3).min(8)).min(timing.leader_timeout_ms);
                if let Some(peer) = pull.asked {
                    self.shared.counters.pulls.inc();
                    self.shared.send_consensus(To::One(peer), &ConsensusMessage::WantBlock(digest));
                }
            }
            self.wake_ms = self.wake_ms.min(pull.due_ms);
        }
    }

    /// True if the block was waiting to be vouched for. Otherwise this looks on our own disk.
    fn find_nearby(&mut self, digest: Digest) -> bool {
        while let Some(at) = self.propagation.unvouched.iter().position(|held| held.1 == digest) {
            if self.propagation.unvouched.remove(at).is_some_and(|(_, _, bytes)| self.admit(bytes))
            {
                return true;
            }
        }
        if self.shared.archive.has_block(digest) {
            let archive = self.shared.archive.clone();
            self.jobs.push(Box::pin(async move { Done::Read(archive.block(digest).await) }));
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_block_reaches_each_peer_once_and_nobody_sends_many() {
        for size in [9, 10, 99, 599, 1023] {
            let peers: Vec<_> = (0..size).collect();
            let plan = relay_plan(&peers, 1 << 20);
            let mut reached = Vec::<ValidatorIndex>::new();
            for (to, forward) in &plan {
                let To::One(relayer) = to else { panic!("{size} peers were sent it directly") };
                assert!(forward.len() <= MAX_FORWARD && plan.len() <= MAX_FORWARD);
                reached.extend(forward.iter().chain([relayer]));
            }
            reached.sort_unstable();
            assert_eq!(peers, reached);
        }
    }
}
