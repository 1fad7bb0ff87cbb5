//! Deadlines that were written by another clock.
//!
//! A deadline means something only beside the clock that gave it. That clock begins anew when a disk
//! is emptied and goes back with a backup, and the files of such lives can end up in one folder. So
//! a segment names the *run* of the program that wrote each of its records. The store's user says
//! which runs its clock goes on from. The records of any other are *adopted*: they count as written
//! when they were first found.

use super::{Index, Segment, rank};
use crate::{
    Key,
    record::{Header, Kind},
};
use std::collections::{BTreeMap, BTreeSet};

/// A random number for the time from one start of the program to its end.
pub type Run = u64;

/// For each run, when its records were adopted. `None` if the clock goes on from that run's.
pub type Lineage = BTreeMap<Run, Option<u64>>;

/// The clock by which a store's deadlines go.
#[derive(Clone, Debug)]
pub struct Timebase {
    /// The one that is beginning.
    pub run: Run,
    pub now_ms: u64,
    /// No record needs to be kept for longer than this after it was written or extended.
    pub life_ms: u64,
    /// The records of runs that it lacks are adopted now.
    pub lineage: Lineage,
}

impl Timebase {
    pub fn life_until_ms(&self) -> u64 {
        self.now_ms + self.life_ms
    }

    fn adopted_until_ms(&self, run: Run) -> Option<u64> {
        let adopted_ms = self.lineage.get(&run).copied().unwrap_or(Some(self.now_ms));
        adopted_ms.map(|ms| ms + self.life_ms)
    }

    /// What a deadline of an earlier run is by this clock. Zero is in the past by every clock.
    fn convert(&self, run: Run, deadline_ms: u64) -> u64 {
        let adopted_ms = self.adopted_until_ms(run).filter(|_| deadline_ms > 0);
        adopted_ms.unwrap_or(deadline_ms).min(self.life_until_ms())
    }
}

fn run_in(key: &Key) -> Run {
    Run::from_le_bytes(std::array::from_fn(|nth| key[nth]))
}

/// The run that wrote the record at `offset`.
fn run_at(runs: &[(u32, Run)], offset: u32) -> Run {
    runs[..runs.partition_point(|(from, _)| *from <= offset)].last().map_or(0, |(_, run)| *run)
}

impl Segment {
    pub(super) fn note_run(&mut self, offset: u32, header: &Header) {
        self.runs.extend((header.kind == Kind::Run).then(|| (offset, run_in(&header.key))));
    }
}

impl Index {
    pub fn runs(&self) -> BTreeSet<Run> {
        self.segments.iter().flat_map(|segment| &segment.runs).map(|(_, run)| *run).collect()
    }

    /// The run that wrote the newest record.
    pub fn last_run(&self) -> Run {
        self.segments.back().map_or(0, |segment| run_at(&segment.runs, u32::MAX))
    }

    /// The key of the record that names this run, if the newest segment lacks it.
    pub fn run_to_name(&self) -> Option<Key> {
        let run = self.timebase.as_ref().map(|it| it.run).filter(|run| *run != self.last_run())?;
        let mut key = Key::default();
        key[..size_of::<Run>()].copy_from_slice(&run.to_le_bytes());
        Some(key)
    }

    /// The deadline of a record that the opening could not read, by the store's clock.
    pub(super) fn converted_ms(&self, rank: usize, offset: u32, deadline_ms: u64) -> u64 {
        let run = run_at(&self.segments[rank].runs, offset);
        self.timebase.as_ref().map_or(deadline_ms, |timebase| timebase.convert(run, deadline_ms))
    }

    /// Converts all deadlines, given the `extended` ones. Call it before anything is written.
    pub fn set_timebase(&mut self, timebase: Timebase, extended: Vec<(Key, Run, u64)>) {
        let convert = |(key, run, ms)| (key, timebase.convert(run, ms));
        let mut floors: Vec<_> = extended.into_iter().map(convert).collect();
        for segment in &mut self.segments {
            for entry in &mut segment.entries {
                let run = run_at(&segment.runs, entry.offset);
                entry.deadline_ms = timebase.convert(run, entry.deadline_ms);
                segment.earliest_ms = segment.earliest_ms.min(entry.deadline_ms);
                // In a mix of two logs, the record that replaces this one may be the older.
                if entry.bytes == 0 && timebase.adopted_until_ms(run).is_some() {
                    floors.push((entry.key, entry.deadline_ms));
                }
            }
        }
        let most_ms = timebase.life_until_ms();
        let unread = self.unread.values_mut().map(|record| &mut record.deadline_ms);
        self.lost.values_mut().chain(unread).for_each(|ms| *ms = most_ms.min(*ms));
        for (key, ms) in floors {
            if self.deadline_ms(&key) != Some(0) {
                self.extend(&key, ms);
            }
        }
        for (number, tail) in &mut self.unread_tails {
            let runs = &self.segments[rank(&self.segments, *number)].runs;
            let adopted = runs.iter().filter_map(|(_, run)| timebase.adopted_until_ms(*run));
            tail.deadline_ms = adopted.fold(tail.deadline_ms, u64::max);
        }
        self.extensions.limit(most_ms);
        self.make_up_for_lost_extensions();
        self.timebase = Some(timebase);
    }
}
