//! Which peers are worth asking, and how much each may ask. Only speed depends on this.

use crate::bucket::Bucket;
use lattice_policy::{Config, peer_score::PeerHistory};
use lattice_protocol::{Signers, Thresholds, ValidatorIndex};
use std::sync::Arc;

pub use lattice_policy::peer_score::PeerScore;

/// A peer may ask for this much service at once, from each budget.
const BURST_US: u64 = 4_000_000;

/// What a peer's requests are charged to.
#[derive(Clone, Copy, strum::EnumCount)]
pub enum Budget {
    Approval,
    Dispute,
    Client,
    Repair,
    /// Apart from the budgets for chunks, so that a flood of lookups stops no rebuild.
    Lookups,
    AvailabilityVotes,
    Signatures,
}

#[derive(Clone, Default)]
struct Peer {
    history: PeerHistory,
    has_forged: bool,
    budgets: [Bucket; <Budget as strum::EnumCount>::COUNT],
}

/// Whether there is a connection to a peer.
pub type IsConnected = Box<dyn Fn(ValidatorIndex) -> bool + Send + Sync>;

pub struct Peers {
    policy: Arc<Config>,
    peers: Vec<Peer>,
    me: ValidatorIndex,
    is_connected: IsConnected,
    certified_at: u64,
}

impl Peers {
    pub fn new(
        policy: Arc<Config>,
        thresholds: Thresholds,
        me: ValidatorIndex,
        is_connected: IsConnected,
    ) -> Self {
        let peers = vec![Peer::default(); thresholds.size()];
        Self { policy, peers, me, is_connected, certified_at: 0 }
    }

    fn peer(&mut self, peer: ValidatorIndex) -> &mut Peer {
        &mut self.peers[usize::from(peer)]
    }

    pub fn connected(&self, peer: ValidatorIndex) -> bool {
        peer == self.me || (self.is_connected)(peer)
    }

    pub fn peer_score(&self, index: ValidatorIndex, now: u64) -> PeerScore {
        if !self.connected(index) {
            return PeerScore::Disconnected;
        }
        self.peers[usize::from(index)].history.score(&self.policy, now, self.certified_at)
    }

    /// A frozen peer keeps its connection, but it stops signing availability votes.
    pub fn certified(&mut self, holders: &Signers, now: u64) {
        self.certified_at = now;
        for (index, peer) in (0..).zip(&mut self.peers) {
            if holders.contains(index) {
                peer.history.seen(now);
            }
        }
    }

    pub fn heard(&mut self, peer: ValidatorIndex, now: u64) {
        self.peer(peer).history.seen(now);
    }

    pub fn asked(&mut self, peer: ValidatorIndex, now: u64) {
        self.peer(peer).history.asked(now);
    }

    pub fn answered(&mut self, peer: ValidatorIndex) {
        self.peer(peer).history.answered();
    }

    /// Whether an overdue peer should get a chance to show that it is back.
    pub fn due_a_probe(&self, peer: ValidatorIndex, now: u64) -> bool {
        self.peers[usize::from(peer)].history.is_due_a_probe(&self.policy, now)
    }

    pub fn distrust(&mut self, peer: ValidatorIndex, now: u64) {
        self.peer(peer).history.lied(now);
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
