//! How far an estate has been compared with the peers', and so what it may say of itself.
//!
//! Every saved block has an honest holder in any quorum. So an estate that has all that a quorum list is
//! whole, and what none of them lists was never saved or has had its life.

use crate::estate::Key;
use lattice_protocol::{Thresholds, ValidatorIndex};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

/// If over a third of the disks were lost, the rest of the peers may have more than a quorum has. They
/// may be liars too, so they count only for this long after the last record has come back.
const PATIENCE: Duration = Duration::from_secs(10);
const MOST_ELSEWHERE: usize = 1 << 21;

#[derive(Clone, Copy)]
pub struct Peer {
    /// About how many of its records this estate still lacks.
    pub owed: u64,
    /// Each of its keys is here, or among those [`Standing::elsewhere`].
    pub is_read: bool,
    pub is_silent: bool,
    /// This estate's losses when the comparison began.
    pub losses: u64,
}

pub struct Standing {
    pub peers: BTreeMap<ValidatorIndex, Peer>,
    /// Chunks that a peer has and that were not restored, and whether they are still wanted.
    elsewhere: BTreeMap<Key, bool>,
    pub gained_at: Instant,
    /// Those who make a quorum with this validator.
    enough: usize,
}

impl Standing {
    pub fn new(thresholds: Thresholds, me: ValidatorIndex) -> Self {
        let unread = Peer { owed: 1, is_read: false, is_silent: false, losses: 0 };
        Self {
            peers: thresholds.indices().filter(|it| *it != me).map(|it| (it, unread)).collect(),
            elsewhere: BTreeMap::new(),
            gained_at: Instant::now(),
            enough: thresholds.quorum() - 1,
        }
    }

    pub fn is_gaining(&self) -> bool {
        self.gained_at.elapsed() < PATIENCE
    }

    /// The most that any peer who counts has left.
    fn left(&self, of: impl Fn(&Peer) -> u64) -> u64 {
        let mut all = Vec::from_iter(self.peers.values().map(&of));
        all.sort_unstable();
        let others = self.peers.values().filter(|it| !it.is_silent && self.is_gaining());
        all.into_iter().take(self.enough).chain(others.map(of)).max().unwrap_or(0)
    }

    /// `losses` is the estate's count of them.
    pub fn missing(&self, losses: u64) -> u64 {
        self.left(|peer| peer.owed.max(losses.saturating_sub(peer.losses)))
    }

    /// Whether the peers' lists bear out the denial of a key that the estate lacks.
    pub fn is_nowhere(&self, key: Key) -> bool {
        !self.elsewhere.contains_key(&key) && self.left(|peer| u64::from(!peer.is_read)) == 0
    }

    pub fn is_given_up(&self, key: Key) -> bool {
        self.elsewhere.get(&key) == Some(&false)
    }

    /// False if there is no room for that.
    pub fn note_elsewhere(&mut self, key: Key, is_wanted: bool) -> bool {
        let has_room = self.elsewhere.len() < MOST_ELSEWHERE || self.elsewhere.contains_key(&key);
        self.elsewhere.extend(has_room.then_some((key, is_wanted)));
        has_room
    }
}
