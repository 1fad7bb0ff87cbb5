//! Which peers are worth asking, and how much each may ask. Only speed depends on this.

use crate::bucket::Bucket;
use lattice_protocol::{Signers, Thresholds, ValidatorIndex};

/// A peer that has owed an answer for this long is not counted on until it gives one.
const OVERDUE_MS: u64 = 1000;
/// One that has owed it this long is not merely caught in a jam.
const MUTE_MS: u64 = 6000;
/// A peer is absent if its last sign of life is this much older than the newest saved certificate.
const ABSENT_MS: u64 = 3000;
const DISTRUST_MS: u64 = 30_000;
const PROBE_EVERY_MS: u64 = 10_000;
/// A peer may ask for this much service at once, from each budget.
const BURST_US: u64 = 4_000_000;

/// What a peer's requests are charged to.
#[derive(Clone, Copy)]
pub enum Budget {
    Approval,
    Dispute,
    Client,
    Repair,
    AvailabilityVotes,
    Signatures,
}

#[derive(Clone, Default)]
struct Peer {
    owes_since: Option<u64>,
    asked_at: u64,
    seen_at: u64,
    distrusted_until: u64,
    has_forged: bool,
    budgets: [Bucket; 6],
}

/// The better to ask, the lower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PeerScore {
    Reliable,
    Absent,
    Overdue,
    Mute,
    Distrusted,
    Disconnected,
}

/// Whether there is a connection to a peer.
pub type IsConnected = Box<dyn Fn(ValidatorIndex) -> bool + Send + Sync>;

pub struct Peers {
    peers: Vec<Peer>,
    me: ValidatorIndex,
    is_connected: IsConnected,
    certified_at: u64,
}

impl Peers {
    pub fn new(thresholds: Thresholds, me: ValidatorIndex, is_connected: IsConnected) -> Self {
        Self { peers: vec![Peer::default(); thresholds.size()], me, is_connected, certified_at: 0 }
    }

    fn peer(&mut self, peer: ValidatorIndex) -> &mut Peer {
        &mut self.peers[usize::from(peer)]
    }

    pub fn connected(&self, peer: ValidatorIndex) -> bool {
        peer == self.me || (self.is_connected)(peer)
    }

    pub fn peer_score(&self, index: ValidatorIndex, now: u64) -> PeerScore {
        let peer = &self.peers[usize::from(index)];
        if !self.connected(index) {
            PeerScore::Disconnected
        } else if now < peer.distrusted_until {
            PeerScore::Distrusted
        } else if peer.owes_since.is_some_and(|since| now > since + MUTE_MS) {
            PeerScore::Mute
        } else if peer.owes_since.is_some_and(|since| now > since + OVERDUE_MS) {
            PeerScore::Overdue
        } else if peer.seen_at + ABSENT_MS < self.certified_at {
            PeerScore::Absent
        } else {
            PeerScore::Reliable
        }
    }

    /// A frozen peer keeps its connection, but it stops signing availability votes.
    pub fn certified(&mut self, holders: &Signers, now: u64) {
        self.certified_at = now;
        for (index, peer) in (0..).zip(&mut self.peers) {
            if holders.contains(index) {
                peer.seen_at = now;
            }
        }
    }

    pub fn heard(&mut self, peer: ValidatorIndex, now: u64) {
        self.peer(peer).seen_at = now;
    }

    pub fn asked(&mut self, peer: ValidatorIndex, now: u64) {
        let peer = self.peer(peer);
        peer.asked_at = now;
        peer.owes_since.get_or_insert(now);
    }

    pub fn answered(&mut self, peer: ValidatorIndex) {
        self.peer(peer).owes_since = None;
    }

    /// Whether an overdue peer should get a chance to show that it is back.
    pub fn due_a_probe(&self, peer: ValidatorIndex, now: u64) -> bool {
        now > self.peers[usize::from(peer)].asked_at + PROBE_EVERY_MS
    }

    pub fn distrust(&mut self, peer: ValidatorIndex, now: u64) {
        self.peer(peer).distrusted_until = now + DISTRUST_MS;
    }

    /// Finding a forgery among hundreds of signatures is dear, so it is remembered for good. That
    /// does an honest peer no harm: its signatures still count whenever they are needed.
    pub fn note_forgers(&mut self, forgers: &[ValidatorIndex]) {
        forgers.iter().for_each(|&forger| self.peer(forger).has_forged = true);
    }

    pub fn has_forged(&self, peer: ValidatorIndex) -> bool {
        self.peers[usize::from(peer)].has_forged
    }

    /// Takes `price_us` from a budget that refills in real time. False if the peer is over it.
    pub fn spend(&mut self, peer: ValidatorIndex, budget: Budget, price_us: u64, now: u64) -> bool {
        self.peer(peer).budgets[budget as usize].take(now * 1000, price_us, BURST_US)
    }

    /// Adds to a peer's debt, once it is known what its request cost.
    pub fn charge(&mut self, peer: ValidatorIndex, budget: Budget, price_us: u64, now: u64) {
        self.peer(peer).budgets[budget as usize].charge(now * 1000, price_us);
    }
}
