//! What a client has lately seen of each validator. It decides only whom to ask first.

use lattice_protocol::{Thresholds, ValidatorIndex};
use rand::seq::{IndexedRandom, SliceRandom};
use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// How long a validator that did not answer is avoided, unless it answers again.
const DOWN_FOR: Duration = Duration::from_secs(30);
/// How long a strike counts, and how many do.
const STRIKE_FOR: Duration = Duration::from_secs(300);
const MAX_STRIKES: u8 = 3;
const INFORMANTS: usize = 12;
const SAMPLES: usize = 32;

/// The newest measurements of something.
#[derive(Clone, Debug, Default)]
pub(crate) struct Recent(VecDeque<Duration>);

impl Recent {
    pub fn add(&mut self, sample: Duration) {
        self.0.push_front(sample);
        self.0.truncate(SAMPLES);
    }

    /// The median, which a slow third cannot move.
    pub fn typical(&self) -> Option<Duration> {
        let mut sorted: Vec<_> = self.0.iter().copied().collect();
        sorted.sort_unstable();
        sorted.get(sorted.len() / 2).copied()
    }
}

#[derive(Clone, Copy, Default)]
struct PeerRecord {
    down: Option<Instant>,
    struck: Option<Instant>,
    strikes: u8,
    handed: Option<Instant>,
}

pub(crate) struct Peers {
    records: Vec<PeerRecord>,
    /// Those who were first with a proof, newest first.
    informants: VecDeque<ValidatorIndex>,
    /// How long an answer that needs no work takes.
    pub round_trips: Recent,
}

impl Peers {
    pub fn new(thresholds: Thresholds) -> Self {
        let records = vec![PeerRecord::default(); thresholds.size()];
        Self { records, informants: VecDeque::new(), round_trips: Recent::default() }
    }

    fn update(&mut self, validator: ValidatorIndex, change: impl FnOnce(&mut PeerRecord)) {
        if let Some(record) = self.records.get_mut(usize::from(validator)) {
            change(record);
        }
    }

    pub fn up(&mut self, validator: ValidatorIndex) {
        self.update(validator, |record| record.down = None);
    }

    pub fn down(&mut self, validator: ValidatorIndex) {
        self.update(validator, |record| record.down = Some(Instant::now()));
    }

    /// It answers, but lied or did not do its work.
    pub fn strike(&mut self, validator: ValidatorIndex) {
        self.update(validator, |record| {
            record.strikes = (record.strikes + 1).min(MAX_STRIKES);
            record.struck = Some(Instant::now());
        });
    }

    /// It provably did its work.
    pub fn credit(&mut self, validator: ValidatorIndex) {
        self.update(validator, |record| record.strikes = record.strikes.saturating_sub(1));
    }

    /// It has just taken a hand-in.
    pub fn handed(&mut self, validator: ValidatorIndex) {
        self.update(validator, |record| record.handed = Some(Instant::now()));
    }

    /// Whether the connection of its last hand-in is still open, and its record clean.
    pub fn is_warm(&self, validator: ValidatorIndex) -> bool {
        let handed = self.records.get(usize::from(validator)).and_then(|record| record.handed);
        handed.is_some_and(|at| at.elapsed() < crate::IDLE_TIME) && self.penalty(validator) == 0
    }

    pub fn informed(&mut self, validator: ValidatorIndex) {
        self.informants.retain(|&other| other != validator);
        self.informants.push_front(validator);
        self.informants.truncate(INFORMANTS);
    }

    /// Zero for a validator with a clean record.
    pub fn penalty(&self, validator: ValidatorIndex) -> u8 {
        let Some(record) = self.records.get(usize::from(validator)) else { return u8::MAX };
        let within = |at: Option<Instant>, span| at.is_some_and(|at| at.elapsed() < span);
        u8::from(within(record.down, DOWN_FOR)) * (MAX_STRIKES + 1)
            + u8::from(within(record.struck, STRIKE_FOR)) * record.strikes
    }

    /// Everyone, best records first and otherwise at random.
    pub fn order(&self) -> Vec<ValidatorIndex> {
        let mut all: Vec<_> = (0..self.records.len() as ValidatorIndex).collect();
        all.shuffle(&mut rand::rng());
        all.sort_by_cached_key(|&validator| self.penalty(validator));
        all
    }

    /// One who has lately been quick with a proof, and is not among `taken`.
    pub fn informant(&self, taken: &[ValidatorIndex]) -> Option<ValidatorIndex> {
        let fit = |validator: &ValidatorIndex| {
            !taken.contains(validator) && self.penalty(*validator) == 0
        };
        let fit: Vec<_> = self.informants.iter().copied().filter(fit).collect();
        fit.choose(&mut rand::rng()).copied()
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trips.typical().unwrap_or(Duration::from_millis(100))
    }

    /// How long a validator may stay silent before another is asked in its place.
    pub fn silence(&self) -> Duration {
        (self.round_trip() * 4).clamp(Duration::from_millis(200), Duration::from_secs(3))
    }
}
