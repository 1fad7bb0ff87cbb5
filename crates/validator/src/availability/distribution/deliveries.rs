//! Which holders a backer sends their chunks to, and when. No I/O.
//!
//! A time-out that adds traffic whenever the network is slow keeps the network slow. So time alone
//! is no reason to send. A backer compares the other backers' holders with its own, and it repeats
//! a chunk only after a reconnection, or when votes have stopped coming altogether.

use lattice_policy::Config;
use lattice_protocol::ValidatorIndex;
use std::sync::Arc;

/// A backer that lets votes trickle in can put off a cover or a repeat by this factor at most.
const MOST_STRETCH: u64 = 3;

#[derive(Clone, Copy, Default)]
struct Holder {
    /// The place of the backer whose share it is in.
    share: usize,
    /// This backer has taken it on.
    is_ours: bool,
    /// Its chunk went out on the present connection.
    is_sent: bool,
    /// Its answer counts towards the pace.
    is_timed: bool,
    has_voted: bool,
}

#[derive(Clone, Copy)]
struct Share {
    is_covered: bool,
    voted_at: u64,
}

pub struct Deliveries {
    policy: Arc<Config>,
    holders: Vec<Holder>,
    shares: Vec<Share>,
    /// This backer's place in the producer's order.
    place: usize,
    /// When the timed chunks went out, and how many more answers make half of them.
    timed_at: u64,
    awaited: usize,
    /// How long that half took. A third of the holders can neither stretch nor shorten it much.
    pace_ms: Option<u64>,
    /// When this backer last took holders on, and when any holder last voted.
    sent_at: u64,
    voted_at: u64,
    repeats: u32,
    /// Where the next sample of holders begins.
    cursor: usize,
}

impl Deliveries {
    /// `is_ours` says for each backer whether its share falls to this one from the start.
    pub fn new(policy: Arc<Config>, size: usize, place: usize, is_ours: &[bool], now: u64) -> Self {
        let weights = policy.distribution_shares.into_iter().take(is_ours.len()).enumerate();
        let pattern: Vec<_> = weights.flat_map(|(share, weight)| vec![share; weight]).collect();
        let holder =
            |&share: &usize| Holder { share, is_ours: is_ours[share], ..Holder::default() };
        let share = |&is_covered: &bool| Share { is_covered, voted_at: now };
        Self {
            holders: pattern.iter().cycle().take(size).map(holder).collect(),
            shares: is_ours.iter().take(policy.distribution_shares.len()).map(share).collect(),
            place,
            timed_at: now,
            awaited: 0,
            pace_ms: None,
            sent_at: now,
            voted_at: now,
            repeats: 0,
            cursor: place * policy.sample_peers,
            policy,
        }
    }

    /// Starts timing our own holders. A backer that has none left takes a few, to learn the pace.
    pub fn begin(&mut self, needs_votes: bool, is_connected: impl Fn(ValidatorIndex) -> bool) {
        for (index, holder) in (0..).zip(&mut self.holders) {
            holder.is_timed = holder.is_ours && !holder.has_voted && is_connected(index);
        }
        if needs_votes && self.holders.iter().all(|holder| !holder.is_timed) {
            let count = self.policy.sample_peers.min(self.holders.len().div_ceil(5));
            self.take_sample(count, |index, holder| !holder.has_voted && is_connected(index));
        }
        self.awaited = self.holders.iter().filter(|holder| holder.is_timed).count().div_ceil(2);
    }

    /// Takes on the next `count` holders that are `wanted`, and times them.
    fn take_sample(&mut self, count: usize, wanted: impl Fn(ValidatorIndex, &Holder) -> bool) {
        let size = self.holders.len();
        let ring = (self.cursor..self.cursor + size).map(|index| index % size);
        let wanted = |&index: &usize| wanted(index as ValidatorIndex, &self.holders[index]);
        let sample: Vec<_> = ring.filter(wanted).take(count).collect();
        self.holders.iter_mut().for_each(|holder| holder.is_timed = false);
        self.awaited = sample.len().div_ceil(2);
        for index in sample {
            let share = self.holders[index].share;
            self.holders[index] =
                Holder { share, is_ours: true, is_timed: true, ..Holder::default() };
            self.cursor = index + 1;
        }
    }

    /// A holder's first vote.
    pub fn on_vote(&mut self, from: ValidatorIndex, now: u64) {
        let Some(holder) = self.holders.get_mut(usize::from(from)) else { return };
        (holder.has_voted, self.voted_at) = (true, now);
        if !holder.is_ours {
            self.shares[holder.share].voted_at = now;
        }
        if std::mem::take(&mut holder.is_timed) && self.awaited > 0 {
            self.awaited -= 1;
            if self.awaited == 0 {
                self.pace_ms.get_or_insert(now - self.timed_at);
            }
        }
    }

    /// How long another backer's holders may be silent. It is unknown until ours have answered.
    pub fn patience_ms(&self) -> Option<u64> {
        // Backers that joined later take turns, so that one of them can do it for all.
        let turn = 1 + (self.place + 1).saturating_sub(self.shares.len()) as u64;
        self.pace_ms.map(|pace_ms| turn * (2 * pace_ms).max(self.policy.least_cover_ms))
    }

    /// Takes on the shares of the backers that seem to have failed. Says whether there were any.
    pub fn cover(&mut self, now: u64) -> bool {
        let Some(patience_ms) = self.patience_ms() else { return false };
        let is_overdue = now >= self.timed_at + MOST_STRETCH * patience_ms;
        let mut has_covered = false;
        for (place, share) in self.shares.iter_mut().enumerate() {
            let is_silent = now >= share.voted_at.max(self.timed_at) + patience_ms;
            if !share.is_covered && (is_overdue || is_silent) {
                let holders = self.holders.iter_mut().filter(|holder| holder.share == place);
                holders.for_each(|holder| holder.is_ours = true);
                (share.is_covered, has_covered, self.sent_at) = (true, true, now);
            }
        }
        has_covered
    }

    pub fn cover_all(&mut self) {
        self.holders.iter_mut().for_each(|holder| holder.is_ours = true);
    }

    /// Whether votes have stopped for so long that holders must have dropped their chunks.
    pub fn is_stuck(&self, now: u64) -> bool {
        let first_ms = self.policy.resend_ms.max(2 * self.patience_ms().unwrap_or(0));
        let wait_ms = first_ms << self.repeats.saturating_sub(1).min(8);
        now >= (self.sent_at.max(self.voted_at) + wait_ms)
            .min(self.sent_at + MOST_STRETCH * wait_ms)
    }

    /// Makes the `missing` holders due again. While few have answered at all, the network is slow or
    /// cut, and a sample is enough to find out when that ends.
    pub fn repeat(&mut self, now: u64, missing: impl Fn(ValidatorIndex) -> bool) {
        let count = if self.pace_ms.is_some() { usize::MAX } else { self.policy.sample_peers };
        self.take_sample(count, |index, _| missing(index));
        (self.timed_at, self.sent_at, self.repeats) = (now, now, self.repeats + 1);
    }

    /// After an outage the wait before a repeat has grown for nothing.
    pub fn forget_repeats(&mut self) {
        self.repeats = 0;
    }

    /// The holders to send to now. What was on its way when a connection broke is taken as lost.
    pub fn take_due(
        &mut self,
        is_connected: impl Fn(ValidatorIndex) -> bool,
    ) -> Vec<ValidatorIndex> {
        let mut due = Vec::new();
        for (index, holder) in (0..).zip(&mut self.holders) {
            if holder.is_ours && !holder.has_voted {
                let was_sent = std::mem::replace(&mut holder.is_sent, is_connected(index));
                due.extend((holder.is_sent && !was_sent).then_some(index));
            }
        }
        due
    }
}
