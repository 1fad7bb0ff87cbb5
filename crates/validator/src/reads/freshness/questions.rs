//! Those who wait to be current, and the roots of their nonces that are on their way. No I/O.
//!
//! A newer root replaces an older one at the leaders, so each covers everybody who is still waiting.

use super::Moment;
use lattice_protocol::{Branch, Digest, Readers, merkle::Tree};
use std::collections::{BTreeMap, VecDeque};
use tokio::sync::oneshot;

/// With so many unanswered, the newest is left to arrive. Else a slow relay chain would answer only
/// those that are forgotten.
const OPEN_QUESTIONS: usize = 4;
/// The newest is submitted again so often, since a full queue drops it.
const REPEAT_MS: u64 = 1000;

pub(super) struct Answer {
    pub height: u64,
    pub root: Digest,
    pub branch: Branch,
}

struct Question {
    asked: Moment,
    tree: Tree,
    /// Whose leaves follow the validator's own.
    readers: Vec<u64>,
}

pub(super) struct Questions {
    /// The validator's own nonce. Each follows from the last, and only its hash leaves.
    secret: Digest,
    /// A millisecond for each validator, so that all together send a leader 3,000 a second at most.
    pause_ms: u64,
    waiting: BTreeMap<u64, (Digest, oneshot::Sender<Answer>)>,
    next_reader: u64,
    /// The first reader that no question covers.
    first_unasked: u64,
    open: VecDeque<Question>,
    /// By the monotonic clock.
    sent_ms: u64,
}

impl Questions {
    pub fn new(secret: [u8; 32], validators: usize) -> Self {
        Self {
            secret: Digest(secret),
            pause_ms: validators as u64,
            waiting: BTreeMap::new(),
            next_reader: 0,
            first_unasked: 0,
            open: VecDeque::new(),
            sent_ms: 0,
        }
    }

    pub fn wait(&mut self, nonce: Digest) -> oneshot::Receiver<Answer> {
        let (reply, answer) = oneshot::channel();
        self.waiting.insert(self.next_reader, (Readers::nonce_leaf(nonce), reply));
        self.next_reader += 1;
        answer
    }

    /// When the newest open question was asked.
    pub fn open_since(&self) -> Option<Moment> {
        self.open.back().map(|question| question.asked)
    }

    /// The root to submit now, if any.
    pub fn ask(&mut self, is_doubtful: bool, now: Moment) -> Option<Digest> {
        let rested_ms = now.monotonic_ms.saturating_sub(self.sent_ms);
        let is_wanted = is_doubtful || self.first_unasked < self.next_reader;
        // Each open question makes the next wait longer, so that the few cover a relay block's time.
        let pause_ms =
            self.pause_ms.max(25 * (1 << self.open.len()) * u64::from(!self.open.is_empty()));
        let is_new = is_wanted && self.open.len() < OPEN_QUESTIONS && rested_ms >= pause_ms;
        if !is_new && (self.open.is_empty() || rested_ms < REPEAT_MS) {
            return None;
        }
        self.waiting.retain(|_, (_, reply)| !reply.is_closed());
        if is_new {
            self.secret = Digest::of("next secret", &self.secret);
            let leaves = self.waiting.values().map(|&(leaf, _)| leaf);
            let tree =
                Tree::new([Readers::nonce_leaf(self.secret)].into_iter().chain(leaves).collect());
            let readers = self.waiting.keys().copied().collect();
            self.open.push_back(Question { asked: now, tree, readers });
            self.first_unasked = self.next_reader;
        }
        self.sent_ms = now.monotonic_ms;
        self.open.back().map(|question| question.tree.root())
    }

    /// Serves the readers under a root that is final at `height`. Returns when it was asked.
    pub fn answer(&mut self, root: Digest, height: u64) -> Option<Moment> {
        let place = self.open.iter().position(|question| question.tree.root() == root)?;
        let Question { asked, tree, readers } = self.open.drain(..=place).next_back()?;
        for (index, reader) in (1..).zip(readers) {
            if let Some((_, reply)) = self.waiting.remove(&reader) {
                let branch = Branch { index, path: tree.path(index as usize) };
                let _ = reply.send(Answer { height, root, branch });
            }
        }
        Some(asked)
    }
}
