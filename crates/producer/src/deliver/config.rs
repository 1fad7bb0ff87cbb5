//! All of a producer's tuning, in one place.

use lattice_http::wire::MAX_TEAM;
use lattice_policy::Backoff;
use std::time::Duration;

const THIN_BYTES_PER_MS: usize = 1500;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Backers kept at work. Two must sign, so with three one may fail at no cost. A very small
    /// network [may get more](lattice_policy::one_run).
    pub backers_at_work: usize,
    /// Backers brought in each time that a block is overdue.
    pub backers_added: usize,
    /// Backers brought in for one who is alone. With a third lying, all of them fail once in 27.
    pub partners_added: usize,
    /// How many validators are offered a saved block at a time.
    pub offered_to: usize,
    /// Pauses begin at this length, and double.
    pub first_pause_ms: u64,
    /// No claim and no measurement puts a step off for longer.
    pub longest_pause_ms: u64,
    /// A chain's blocks of so long a time form a convoy: see [`Self::leads`].
    pub convoy_ms: u64,
    /// A saved block without a proof is handed in again after this long, whatever anybody says.
    pub hand_in_again_ms: u64,
    /// A bundle of up to this size goes with its header, and a larger one once the backer has agreed.
    /// That makes a refusal cheap. On a warm connection any bundle goes at once.
    pub unasked_bytes: usize,
    /// A warm connection carries a byte this often. Linux halves its window after 200 ms or more.
    pub warm_gap: Duration,
    /// Connections are kept warm for this long after a chain's last large block.
    pub warm_time: Duration,
    /// How long a connection stays warm when its backer is no longer among the first.
    pub warm_overlap_time: Duration,
    /// After a refusal or a failure, a backer is not warmed for this long, or until it saves a block.
    pub warm_rest_time: Duration,
    /// The time limit for an answer that takes the validator no work.
    pub request_time: Duration,
    /// The time limit for handing a bundle in, or fetching one.
    pub transfer_time: Duration,
    /// How long a validator may hold a poll.
    pub poll_time: Duration,
    /// The pause before each poll for a block that backers are too busy to take.
    pub waiting_poll_gap: Duration,
    /// How long a validator that failed is asked last, unless it makes up for it.
    pub avoid_time: Duration,
    /// Like answers that make an unprovable, but harmless, claim worth repeating.
    pub witnesses: usize,
    /// The most validators asked for something that any one of them can prove.
    pub most_asked: usize,
    /// Sockets that a client's surveys share. A survey needs at most four times `most_asked`.
    pub survey_sockets: usize,
    /// A longer list of chains is a lie, since no network may have more.
    pub most_chains: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            backers_at_work: 3,
            backers_added: 2,
            partners_added: 3,
            offered_to: 3,
            first_pause_ms: 250,
            longest_pause_ms: 4000,
            convoy_ms: 6000,
            hand_in_again_ms: 12_000,
            unasked_bytes: 16 << 10,
            warm_gap: Duration::from_millis(150),
            warm_time: Duration::from_secs(180),
            warm_overlap_time: Duration::from_secs(4),
            warm_rest_time: Duration::from_secs(15),
            request_time: Duration::from_secs(5),
            transfer_time: Duration::from_secs(90),
            poll_time: Duration::from_secs(4),
            waiting_poll_gap: Duration::from_secs(45),
            avoid_time: Duration::from_secs(120),
            witnesses: 4,
            most_asked: 24,
            survey_sockets: 3072,
            most_chains: 1024,
        }
    }
}

impl Config {
    /// A pause that begins at `first_ms`, has doubled `times`, and keeps to the cap.
    pub(crate) fn doubled_ms(&self, first_ms: u64, times: u32) -> u64 {
        Backoff::new(first_ms.min(self.longest_pause_ms), self.longest_pause_ms).pause_ms(times)
    }

    /// The pause after `earlier` others.
    pub fn pause_ms(&self, earlier: u32) -> u64 {
        self.doubled_ms(self.first_pause_ms, earlier)
    }

    /// Slow start costs a small bundle few round trips, and a near backer little time.
    pub fn is_worth_warming(&self, bundle_bytes: usize, round_trip: Duration) -> bool {
        bundle_bytes > 4 * self.unasked_bytes && round_trip >= Duration::from_millis(20)
    }

    /// How many connections to each backer a chain keeps warm. A hand-in holds one for about 0.7 s.
    pub fn warm_lanes(&self, interval_ms: u32) -> usize {
        700_u32.div_ceil(interval_ms.max(100)) as usize
    }

    /// How long a bundle's first copies may need for the producer's own link, in whole seconds.
    /// Held blocks leave this far apart, so it is short enough for their chain to catch up.
    pub fn upload_ms(&self, bundle_bytes: usize, quickest_saving_ms: u64, interval_ms: u64) -> u64 {
        let by_size_ms = (self.backers_at_work * bundle_bytes / THIN_BYTES_PER_MS) as u64;
        by_size_ms.min(quickest_saving_ms).min(self.longest_pause_ms.min(interval_ms / 2)) / 1000
            * 1000
    }

    /// Whether a block is the first of its convoy. That one finds out if there is room, and the others
    /// follow it. If each waited a round trip for its own answer, a fast chain would never catch up.
    pub fn leads(&self, number: u64, interval_ms: u32) -> bool {
        number.is_multiple_of(self.convoy_ms.div_ceil(interval_ms.max(1).into()))
    }

    /// Whether even a thin link carries a whole group's copies in half a step.
    pub fn is_small(&self, bundle_bytes: usize) -> bool {
        (MAX_TEAM * bundle_bytes / THIN_BYTES_PER_MS) as u64 <= self.longest_pause_ms / 2
    }

    /// How long a validator may stay silent before another is asked in its place.
    pub fn silence_ms(&self, round_trip_ms: u64) -> u64 {
        (round_trip_ms * 4).clamp(self.first_pause_ms, self.longest_pause_ms)
    }
}
