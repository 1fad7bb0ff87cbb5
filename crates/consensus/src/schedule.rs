//! Who leads and who collects each view, and which of them are likely to be there.
//!
//! Only the rotation is agreed. The rest is this validator's guess, and a wrong one costs time.

use lattice_net::Links;
use lattice_protocol::{Digest, ValidatorIndex, ValidatorSet};
use std::{collections::BTreeSet, sync::Arc};

/// A leader announces itself this many views before its turn. Earlier would leave more leaders
/// trusted after they freeze; later would leave too few collectors known to be up.
const NOTICE_VIEWS: u64 = 7;
/// Up to this size votes go to everybody, which saves a hop.
const ALL_TO_ALL: usize = 10;
/// How many collectors get a vote the first, the second and every later time.
const COLLECTORS: [usize; 3] = [3, 8, 24];
/// Later tries also visit this many others, so that in the end they reach everybody.
const ROVING: u64 = 8;

/// The leaders' order: a shuffle seeded by the genesis hash.
#[derive(Clone, Debug)]
pub struct Rotation(Arc<[ValidatorIndex]>);

impl Rotation {
    pub fn new(validator_set: &ValidatorSet) -> Self {
        let mut order: Vec<_> = validator_set.thresholds().indices().collect();
        order.sort_by_cached_key(|index| Digest::of("leader", &(validator_set.hash(), index)));
        Self(order.into())
    }

    pub fn leader(&self, view: u64) -> ValidatorIndex {
        self.0[(view % self.0.len() as u64) as usize]
    }
}

#[derive(Clone, Copy, Default)]
struct Peer {
    /// The newest view for which it has announced itself.
    ready: u64,
    /// Our view when it did.
    announced_in: u64,
    /// Our view when it last sent anything.
    heard: Option<u64>,
    /// It was passed over, and has sent nothing since.
    absent: bool,
    disabled: bool,
}

pub struct Schedule {
    rotation: Rotation,
    me: ValidatorIndex,
    links: Arc<dyn Links>,
    peers: Vec<Peer>,
    /// The newest view that the engine has a certificate to enter.
    view: u64,
    /// The newest view whose leader is known to have proposed.
    proposed: u64,
    /// Announcements up to this view may have been made while we were away.
    unheard_until: u64,
    passed_over: BTreeSet<u64>,
    /// Whether this validator may sign and has caught up.
    pub fit_to_lead: bool,
}

impl Schedule {
    pub fn new(rotation: Rotation, me: ValidatorIndex, links: Arc<dyn Links>) -> Self {
        let peers = vec![Peer::default(); rotation.0.len()];
        let (view, proposed, unheard_until) = (0, 0, NOTICE_VIEWS);
        Self {
            rotation,
            me,
            links,
            peers,
            view,
            proposed,
            unheard_until,
            passed_over: BTreeSet::new(),
            fit_to_lead: false,
        }
    }

    pub fn view(&self) -> u64 {
        self.view
    }

    pub fn leader(&self, view: u64) -> ValidatorIndex {
        self.rotation.leader(view)
    }

    fn size(&self) -> u64 {
        self.peers.len() as u64
    }

    fn notice(&self) -> u64 {
        NOTICE_VIEWS.min(self.size() - 1)
    }

    pub fn is_all_to_all(&self) -> bool {
        self.peers.len() <= ALL_TO_ALL
    }

    /// Notes that `view` is next, and says whether its leader is worth waiting for.
    pub fn enter(&mut self, view: u64) -> bool {
        if view > self.view + self.notice() {
            self.unheard_until = view + self.notice();
        }
        self.view = self.view.max(view);
        let (expected, leader) = (self.expects(view), usize::from(self.leader(view)));
        self.peers[leader].absent = !expected && !self.peers[leader].disabled;
        if !expected {
            self.passed_over.insert(view);
        }
        self.passed_over.retain(|passed| passed + NOTICE_VIEWS > self.view);
        expected
    }

    /// Whether the leader of this recent view was waited for.
    pub fn was_awaited(&self, view: u64) -> bool {
        !self.passed_over.contains(&view)
    }

    pub fn note_proposal(&mut self, view: u64) {
        self.proposed = self.proposed.max(view);
    }

    pub fn note_heard(&mut self, peer: ValidatorIndex) {
        if let Some(peer) = self.peers.get_mut(usize::from(peer)) {
            (peer.heard, peer.absent) = (Some(self.view), false);
        }
    }

    pub fn note_ready(&mut self, peer: ValidatorIndex, view: u64) {
        if self.leader(view) == peer {
            let peer = &mut self.peers[usize::from(peer)];
            (peer.ready, peer.announced_in) = (view.max(peer.ready), self.view);
        }
    }

    /// The present view has timed out. Whatever stopped its leader may have stopped the next ones
    /// too, so only those count that have announced themselves again during it.
    pub fn doubt_announcements(&mut self) {
        let stale = self.peers.iter_mut().filter(|peer| peer.announced_in < self.view);
        stale.for_each(|peer| peer.ready = 0);
    }

    pub fn note_disabled(&mut self, is_disabled: impl Fn(ValidatorIndex) -> bool) {
        for (index, peer) in (0..).zip(&mut self.peers) {
            peer.disabled = is_disabled(index);
        }
    }

    /// This validator's coming turn, if it is time to announce it.
    pub fn turn_to_announce(&self) -> Option<u64> {
        let fit = self.fit_to_lead && !self.peers[usize::from(self.me)].disabled;
        let mut coming = (self.view..=self.view + self.notice()).filter(|_| fit);
        coming.find(|&view| self.leader(view) == self.me)
    }

    fn is_connected(&self, peer: ValidatorIndex) -> bool {
        peer == self.me || self.links.connected(peer)
    }

    pub fn seems_live(&self, peer: ValidatorIndex) -> bool {
        self.peers.get(usize::from(peer)).is_some_and(|p| !p.absent) && self.is_connected(peer)
    }

    /// Whether the leader of `view` is expected to take its turn.
    fn expects(&self, view: u64) -> bool {
        let leader = self.leader(view);
        let peer = self.peers[usize::from(leader)];
        let due = view > self.unheard_until && view < self.view + self.notice();
        !peer.disabled && (peer.ready >= view || !due) && self.is_connected(leader)
    }

    /// The next views whose leaders could still take an entry, with those leaders.
    pub fn open_turns(&self, count: usize) -> Vec<(u64, ValidatorIndex)> {
        let first = self.view.max(self.proposed + 1);
        let open = (first..first + self.size()).filter(|&view| self.expects(view));
        open.map(|view| (view, self.leader(view))).take(count).collect()
    }

    /// Who gets a vote of `view` at its `attempt`th sending, counted from 0: the coming leaders,
    /// who have just announced themselves. The very next is spared, since it has a block to build.
    pub fn collectors(&self, view: u64, attempt: u32) -> Vec<ValidatorIndex> {
        let after = view + 2..view + 2 + self.size();
        let leader = |view| self.leader(view);
        if self.is_all_to_all() {
            return after.map(leader).collect();
        }
        let count = COLLECTORS[(attempt as usize).min(COLLECTORS.len() - 1)];
        if count < COLLECTORS[2] {
            return after.filter(|&view| self.expects(view)).map(leader).take(count).collect();
        }
        // No guesses here: all who are stuck must meet at the same collectors.
        let roving = after.start + count as u64 + u64::from(attempt - 2) * ROVING;
        let mut all: Vec<_> =
            after.take(count).chain(roving..roving + ROVING).map(leader).collect();
        all.sort_unstable();
        all.dedup();
        all
    }

    /// Some peer to ask, chosen by `lot`. Those that seem live come first.
    pub fn somebody(&self, lot: u64) -> Option<ValidatorIndex> {
        let start = lot % self.size();
        let others = (start..start + self.size()).map(|view| self.leader(view));
        let mut others = others.filter(|&peer| peer != self.me);
        // One time in four it may be anybody, since a fenced peer is absent but can still serve.
        let choosy = !(lot >> 32).is_multiple_of(4);
        let live = others.clone().find(|&peer| choosy && self.seems_live(peer));
        live.or_else(|| others.find(|&peer| self.is_connected(peer)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_net::{Lane, To};

    struct AllUp;

    impl Links for AllUp {
        fn send(&self, _: To, _: Lane, _: bytes::Bytes) {}

        fn connected(&self, _: ValidatorIndex) -> bool {
            true
        }
    }

    /// In view 20 of a network in which validator `v` leads view `v`.
    fn schedule(announced: &[ValidatorIndex]) -> Schedule {
        let mut schedule = Schedule::new(Rotation((0..100).collect()), 0, Arc::new(AllUp));
        (1..=20).for_each(|view| _ = schedule.enter(view));
        announced.iter().for_each(|&peer| schedule.note_ready(peer, peer.into()));
        schedule
    }

    #[test]
    fn silent_and_disabled_validators_neither_lead_nor_collect() {
        let mut schedule = schedule(&[21, 23, 24, 25]);
        schedule.note_ready(21, 22);
        schedule.note_disabled(|peer| peer == 23);
        assert_eq!(schedule.collectors(20, 0), [24, 25, 27]);
        assert_eq!([21, 22, 23, 24].map(|view| schedule.enter(view)), [true, false, false, true]);
    }

    #[test]
    fn retries_reach_everybody_in_the_end_but_never_many_at_once() {
        let schedule = schedule(&[]);
        let tries: Vec<_> = (2..12).map(|attempt| schedule.collectors(20, attempt)).collect();
        assert!(tries.iter().all(|peers| peers.len() <= 32));
        assert!((0..100).all(|peer| tries.iter().any(|peers| peers.contains(&peer))));
    }
}
