//! When each validator of one host took each step, and how busy that host was meanwhile.
//!
//! The steps are the validators' own log lines. Any line of `lattice::block` that names a block is
//! one, and so is any of `lattice::view` that names a view or a height. Only its first time counts.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What the validators must log.
pub const LOG_FILTER: &str = "info,commonware=error,lattice::block=debug,lattice::view=debug";
/// The time from one [`Samples`] entry to the next.
pub const SAMPLE_MS: u64 = 100;
/// A step that a validator takes for most blocks is kept for about this many of them.
const SAMPLED_BLOCKS: usize = 150;
const DAY_MS: i64 = 86_400_000;

/// The first bytes of a block's id, or a view.
pub type Subject = u32;

pub fn subject(block: &lattice_protocol::BlockId) -> Subject {
    prefix(&block.to_string()).unwrap_or_default()
}

fn prefix(id: &str) -> Option<Subject> {
    Subject::from_str_radix(id.get(..8)?, 16).ok()
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    pub validators: Vec<Steps>,
    pub samples: Samples,
    /// The machine's busiest kinds of thread, by program and name.
    pub threads: BTreeMap<String, ThreadTime>,
    /// How much the kernel's counters grew.
    pub kernel: BTreeMap<String, u64>,
}

/// One validator's, by the step's name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Steps {
    pub blocks: BTreeMap<String, Marks>,
    pub views: BTreeMap<String, Marks>,
    /// For each block of this host's producers, the view that included it.
    pub included: BTreeMap<Subject, Subject>,
}

/// In columns and as differences, since hundreds of records must be gathered.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Marks {
    subjects: Vec<Subject>,
    later_ms: Vec<i32>,
}

impl Marks {
    /// With the times on the scenario's clock.
    pub fn iter(&self) -> impl Iterator<Item = (Subject, i64)> {
        let times = self.later_ms.iter().scan(0, |at_ms, &later_ms| {
            *at_ms += i64::from(later_ms);
            Some(*at_ms)
        });
        self.subjects.iter().copied().zip(times)
    }
}

impl FromIterator<(Subject, i64)> for Marks {
    fn from_iter<T: IntoIterator<Item = (Subject, i64)>>(marks: T) -> Self {
        let (mut marks, mut last_ms) = (Vec::from_iter(marks), 0);
        marks.sort_by_key(|&(subject, at_ms)| (at_ms, subject));
        let later =
            |(subject, at_ms)| (subject, (at_ms - std::mem::replace(&mut last_ms, at_ms)) as i32);
        let (subjects, later_ms) = marks.into_iter().map(later).unzip();
        Self { subjects, later_ms }
    }
}

/// The whole machine, from the clock's start. Times are milliseconds, summed over its cores.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Samples {
    pub user: Vec<u32>,
    pub kernel: Vec<u32>,
    /// What the machine's own host withheld.
    pub stolen: Vec<u32>,
    /// Idle, with a thread waiting for the disk.
    pub disk: Vec<u32>,
    pub kb_out: Vec<u32>,
    pub kb_in: Vec<u32>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ThreadTime {
    pub user_ms: u64,
    pub kernel_ms: u64,
    /// Ready to run, without a core.
    pub queued_ms: u64,
    pub wakings: u64,
}

struct Line<'a> {
    time_of_day_ms: i64,
    step: &'a str,
    fields: &'a str,
}

impl<'a> Line<'a> {
    /// Such as `2027-01-10T05:47:10.123456Z DEBUG lattice::view: voted view=7`.
    fn read(line: &'a str) -> Option<Self> {
        let (head, rest) =
            ["lattice::block: ", "lattice::view: "].iter().find_map(|it| line.split_once(it))?;
        let number = |digits| head.get(digits).and_then(|it: &str| it.parse::<i64>().ok());
        let seconds = (number(11..13)? * 60 + number(14..16)?) * 60 + number(17..19)?;
        let (step, fields) = rest.split_at(rest[..rest.find('=')?].rfind(' ')?);
        Some(Self { time_of_day_ms: seconds * 1000 + number(20..23)?, step, fields })
    }

    fn field(&self, name: &str) -> Option<&'a str> {
        self.fields.split(' ').find_map(|field| field.strip_prefix(name)?.strip_prefix('='))
    }

    fn number(&self, name: &str) -> Option<Subject> {
        self.field(name)?.parse().ok()
    }

    /// A run lasts under half a day.
    fn at_ms(&self, started_ms: u64) -> i64 {
        (self.time_of_day_ms - started_ms as i64 + DAY_MS / 2).rem_euclid(DAY_MS) - DAY_MS / 2
    }
}

impl Steps {
    /// `blocks` is how many the scenario has, and `own` are those of this host's producers.
    pub fn read(log: &str, started_ms: u64, blocks: usize, own: &BTreeSet<Subject>) -> Self {
        let lines = || log.lines().filter_map(Line::read);
        let finalized = lines().filter(|line| line.step == "finalized");
        let views: BTreeMap<_, _> =
            finalized.filter_map(|line| line.number("height").zip(line.number("view"))).collect();
        let (mut of_blocks, mut of_views) = (BTreeMap::new(), BTreeMap::new());
        let mut included = BTreeMap::new();
        for line in lines().filter(|line| line.at_ms(started_ms) >= 0) {
            let view = line.number("view").or_else(|| views.get(&line.number("height")?).copied());
            let (steps, subject) = match (line.field("block").and_then(prefix), view) {
                (Some(block), _) => (&mut of_blocks, block),
                (None, Some(view)) => (&mut of_views, view),
                (None, None) => continue,
            };
            let marks: &mut BTreeMap<_, _> = steps.entry(line.step).or_default();
            marks.entry(subject).or_insert(line.at_ms(started_ms));
            if line.step == "included" && own.contains(&subject) {
                included.extend(view.map(|view| (subject, view)));
            }
        }
        // Every host keeps the same blocks.
        let stride = blocks.div_ceil(SAMPLED_BLOCKS).max(1) as Subject;
        for marks in of_blocks.values_mut().filter(|marks| marks.len() > blocks / 2) {
            marks.retain(|block, _| block % stride == 0);
        }
        let pack = |steps: BTreeMap<&str, BTreeMap<_, _>>| {
            steps
                .into_iter()
                .map(|(step, marks)| (step.into(), marks.into_iter().collect()))
                .collect()
        };
        Self { blocks: pack(of_blocks), views: pack(of_views), included }
    }
}

#[cfg(test)]
#[test]
fn steps_are_read_from_a_log_across_midnight() {
    let log = "2027-01-10T23:59:58.000000Z DEBUG lattice::view: voted view=6
2027-01-10T23:59:59.250000Z DEBUG lattice::view: share sent height=3
2027-01-10T23:59:59.900000Z DEBUG lattice::view: finalized view=7 height=3
2027-01-11T00:00:00.500000Z DEBUG lattice::block: included block=0000000aff chain=a height=3
2027-01-11T00:00:01.000000Z DEBUG lattice::block: included block=0000000aff chain=a
2027-01-11T00:00:02.000000Z DEBUG lattice::block: torn";
    let steps = Steps::read(log, 5 * DAY_MS as u64 - 1000, 1, &[10].into());
    assert_eq!(Vec::from_iter(steps.views["share sent"].iter()), [(7, 250)]);
    assert_eq!(Vec::from_iter(steps.blocks["included"].iter()), [(10, 1500)]);
    assert_eq!((steps.views.len(), steps.included), (2, [(10, 7)].into()));
}
