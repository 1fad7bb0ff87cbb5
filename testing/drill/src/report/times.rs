//! Where the time goes: the hosts' [timelines](crate::timeline), joined.

use super::Figure;
use crate::{
    audit::Evidence,
    timeline::{Marks, SAMPLE_MS, Samples, Steps, Subject, ThreadTime, Timeline, subject},
};
use lattice_scenario::score::percentiles;
use serde::Serialize;
use std::{collections::BTreeMap, fmt};

/// A machine's load at a step is its mean over so many samples, up to that step.
const SAMPLES_BEFORE: usize = 2;
/// The step from which a view's times count, and the one by which views are ranked.
const VIEW_BEGINS: &str = "building";
const VIEW_ENDS: &str = "notarized";

#[derive(Clone, Debug, Serialize)]
pub struct Times {
    /// From when a block was due. Steps of the relay chain are those of the view that included it.
    pub blocks: Vec<Step>,
    /// From when its leader began to build a view's block.
    pub views: Vec<Step>,
    /// The mean machine, over the whole run.
    pub machine: Usage,
    /// Its threads: cores in user code, in the kernel and waiting for a core, and wakings a second.
    pub threads: Vec<(String, [Figure; 4])>,
    /// Its kernel's counters, in a second.
    pub kernel: BTreeMap<String, Figure>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Step {
    pub name: String,
    /// How many validators take it for the typical block or view.
    pub validators: usize,
    /// When the first of them had, half, 90% and the last. Each is the median over blocks or views.
    pub typical_s: [Figure; 4],
    /// The same, as means over the 1% that ended latest. Some steps are kept for too few blocks.
    pub slowest_s: Option<[Figure; 4]>,
    /// The machines of the first 90% just before they took it, and those of the others.
    pub early: Usage,
    pub late: Usage,
    /// The share of the late ones that were on the tenth of the hosts that were late most often.
    pub same_hosts: Figure,
}

/// In cores, and in Mbit/s. What is left of the cores was idle.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Usage {
    pub user: Figure,
    pub kernel: Figure,
    pub stolen: Figure,
    pub disk: Figure,
    pub mbit_s_out: Figure,
    pub mbit_s_in: Figure,
}

/// For each step and subject, when it was taken and on which host, earliest first.
type Taken<'a> = BTreeMap<&'a str, BTreeMap<Subject, Vec<(i64, usize)>>>;

/// A block or a view: when it began, and how long it took.
#[derive(Clone, Copy)]
struct Span {
    subject: Subject,
    began_ms: i64,
    took_ms: i64,
}

impl Times {
    pub fn new(evidence: &Evidence) -> Option<Self> {
        let hosts = Vec::from_iter(evidence.records.iter().filter_map(|it| it.timeline.as_ref()));
        let seconds = hosts.first()?.samples.user.len() as f64 * SAMPLE_MS as f64 / 1000.0;
        let (of_blocks, of_views) = (join(&hosts, |it| &it.blocks), join(&hosts, |it| &it.views));
        let from_ms = evidence.plan.first_trouble_ms();
        let blocks = Vec::from_iter(evidence.waits().iter().filter_map(|wait| {
            let took_ms = wait.final_ms()?.saturating_sub(wait.due_ms) as i64;
            let span =
                Span { subject: subject(&wait.sent?.id), began_ms: wait.due_ms as i64, took_ms };
            (wait.due_ms >= from_ms).then_some(span)
        }));
        let validators = hosts.iter().flat_map(|host| &host.validators);
        let included = BTreeMap::from_iter(validators.flat_map(|it| &it.included));
        let in_views = Vec::from_iter(
            blocks
                .iter()
                .filter_map(|it| Some(Span { subject: **included.get(&it.subject)?, ..*it })),
        );
        let mut block_steps = steps(&hosts, &of_blocks, &blocks);
        let relay_steps = steps(&hosts, &of_views, &in_views).into_iter();
        block_steps.extend(relay_steps.map(|it| Step { name: format!("view: {}", it.name), ..it }));
        let views = views(&of_views, from_ms as i64..evidence.plan.duration_ms as i64);
        let whole_run = hosts.iter().map(|host| (&host.samples, 0..host.samples.user.len()));
        let each_second = |sum: u64| Figure(sum as f64 / seconds / hosts.len() as f64);
        let mut kernel = BTreeMap::<_, u64>::new();
        for (name, count) in hosts.iter().flat_map(|host| &host.kernel) {
            *kernel.entry(name.clone()).or_default() += count;
        }
        Some(Self {
            blocks: in_order(block_steps),
            views: in_order(steps(&hosts, &of_views, &views)),
            machine: Usage::mean(whole_run),
            threads: threads(&hosts, each_second),
            kernel: kernel.into_iter().map(|(name, sum)| (name, each_second(sum))).collect(),
        })
    }
}

fn join<'a>(hosts: &[&'a Timeline], of: fn(&Steps) -> &BTreeMap<String, Marks>) -> Taken<'a> {
    let mut taken = Taken::new();
    for (host, timeline) in hosts.iter().enumerate() {
        for (step, marks) in timeline.validators.iter().flat_map(of) {
            let subjects = taken.entry(step).or_default();
            marks
                .iter()
                .for_each(|(it, at_ms)| subjects.entry(it).or_default().push((at_ms, host)));
        }
    }
    taken.values_mut().flat_map(BTreeMap::values_mut).for_each(|all| all.sort_unstable());
    taken
}

fn views(taken: &Taken, during: std::ops::Range<i64>) -> Vec<Span> {
    let span = |(&subject, begun): (&Subject, &Vec<(i64, usize)>)| {
        let (began_ms, ended) = (begun[0].0, taken.get(VIEW_ENDS)?.get(&subject)?);
        let took_ms = ended[ended.len() / 2].0 - began_ms;
        during.contains(&began_ms).then_some(Span { subject, began_ms, took_ms })
    };
    taken.get(VIEW_BEGINS).into_iter().flatten().filter_map(span).collect()
}

fn in_order(mut steps: Vec<Step>) -> Vec<Step> {
    steps.sort_by(|a, b| a.typical_s[1].0.total_cmp(&b.typical_s[1].0));
    steps
}

fn steps(hosts: &[&Timeline], taken: &Taken, spans: &[Span]) -> Vec<Step> {
    let mut spans = spans.to_vec();
    spans.sort_by_key(|span| -span.took_ms);
    taken.iter().filter_map(|(name, subjects)| step(hosts, name, subjects, &spans)).collect()
}

/// The slowest `spans` come first.
fn step(
    hosts: &[&Timeline],
    name: &str,
    subjects: &BTreeMap<Subject, Vec<(i64, usize)>>,
    spans: &[Span],
) -> Option<Step> {
    let found = |span: &Span| Some((span.began_ms, subjects.get(&span.subject)?));
    let all = Vec::from_iter(spans.iter().filter_map(found));
    let slowest = Vec::from_iter(spans[..spans.len().div_ceil(100)].iter().filter_map(found));
    let most = |marks: &Vec<_>| (marks.len() * 9).div_ceil(10);
    let seconds = |&(began_ms, marks): &(i64, &Vec<(i64, usize)>), nth: usize| {
        let rank = [1, marks.len().div_ceil(2), most(marks), marks.len()][nth];
        (marks[rank - 1].0 - began_ms) as f64 / 1000.0
    };
    let median =
        |values: &mut dyn Iterator<Item = f64>| percentiles(&mut Vec::from_iter(values), [50])[0];
    let mean = |nth| slowest.iter().map(|it| seconds(it, nth)).sum::<f64>() / slowest.len() as f64;
    let early = all.iter().flat_map(|(_, marks)| &marks[..most(marks)]);
    let late = || all.iter().flat_map(|(_, marks)| &marks[most(marks)..]);
    let just_before = |&(at_ms, host): &(i64, usize)| {
        let end = (at_ms as u64).div_ceil(SAMPLE_MS) as usize;
        (&hosts[host].samples, end.saturating_sub(SAMPLES_BEFORE)..end)
    };
    let mut times_late = vec![0_u32; hosts.len()];
    late().for_each(|&(_, host)| times_late[host] += 1);
    times_late.sort_unstable();
    let of_the_worst: u32 = times_late.iter().rev().take(hosts.len().div_ceil(10)).sum();
    (!all.is_empty()).then(|| Step {
        name: name.into(),
        validators: median(&mut all.iter().map(|(_, marks)| marks.len() as f64)) as usize,
        typical_s: [0, 1, 2, 3]
            .map(|nth| Figure(median(&mut all.iter().map(|it| seconds(it, nth))))),
        slowest_s: (!slowest.is_empty()).then(|| [0, 1, 2, 3].map(|nth| Figure(mean(nth)))),
        early: Usage::mean(early.map(just_before)),
        late: Usage::mean(late().map(just_before)),
        same_hosts: Figure(f64::from(of_the_worst) / late().count().max(1) as f64),
    })
}

impl Usage {
    fn mean<'a>(spans: impl Iterator<Item = (&'a Samples, std::ops::Range<usize>)>) -> Self {
        let (mut sums, mut count) = ([0.0; 6], 0);
        for (it, span) in spans {
            let columns = [&it.user, &it.kernel, &it.stolen, &it.disk, &it.kb_out, &it.kb_in];
            for nth in span.filter(|&nth| nth < it.user.len()) {
                let values = columns.map(|column| column.get(nth).copied().unwrap_or(0));
                sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += f64::from(value));
                count += 1;
            }
        }
        let [user, kernel, stolen, disk, out, into] =
            sums.map(|sum| Figure(sum / (count.max(1) * SAMPLE_MS) as f64));
        Self {
            user,
            kernel,
            stolen,
            disk,
            mbit_s_out: Figure(8.0 * out.0),
            mbit_s_in: Figure(8.0 * into.0),
        }
    }
}

fn threads(hosts: &[&Timeline], each_second: impl Fn(u64) -> Figure) -> Vec<(String, [Figure; 4])> {
    let mut kinds = BTreeMap::<_, [u64; 4]>::new();
    for (kind, time) in hosts.iter().flat_map(|host| &host.threads) {
        let ThreadTime { user_ms, kernel_ms, queued_ms, wakings } = *time;
        let sums = kinds.entry(kind.clone()).or_default().iter_mut();
        sums.zip([user_ms, kernel_ms, queued_ms, 1000 * wakings])
            .for_each(|(sum, more)| *sum += more);
    }
    let in_cores = |(kind, sums): (String, [u64; 4])| {
        (kind, sums.map(|sum| Figure(each_second(sum).0 / 1000.0)))
    };
    let mut kinds = Vec::from_iter(kinds.into_iter().map(in_cores));
    kinds.retain(|(_, [user, kernel, ..])| user.0 + kernel.0 >= 0.002);
    kinds.sort_by(|(_, a), (_, b)| (b[0].0 + b[1].0).total_cmp(&(a[0].0 + a[1].0)));
    kinds
}

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { user, kernel, stolen, disk, mbit_s_out, mbit_s_in } = self;
        write!(f, "{user} {kernel} {stolen} {disk} {:3.0} {:3.0}", mbit_s_out.0, mbit_s_in.0)
    }
}

impl fmt::Display for Times {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const TIMES: &str = "first  half   90%  last";
        const USAGE: &str = "user kern stol disk out  in";
        let times = |all: [Figure; 4]| all.map(|it| format!("{:5.2}", it.0)).join(" ");
        for (title, steps) in
            [("a block, from when due", &self.blocks), ("a view, from building", &self.views)]
        {
            writeln!(
                f,
                "  {title:<32} | {:<23} | {:<23} | {:<27} | the last 10%",
                "typical, s", "slowest 1%, s", "the first 90%"
            )?;
            writeln!(f, "  {:>32} | {TIMES} | {TIMES} | {USAGE} | {USAGE} same", "validators")?;
            for Step { name, validators, typical_s, slowest_s, early, late, same_hosts } in steps {
                let (typical, slowest) =
                    (times(*typical_s), slowest_s.map(times).unwrap_or_default());
                write!(f, "  {name:<28}{validators:>4} | {typical} | {slowest:<23} | {early}")?;
                match *validators >= 10 {
                    true => writeln!(f, " | {late} {:3.0}%", 100.0 * same_hosts.0)?,
                    false => writeln!(f)?,
                }
            }
        }
        writeln!(f, "  the mean machine, in cores and Mbit/s: {USAGE} = {}", self.machine)?;
        for (kind, [user, kernel, queued, wakings]) in &self.threads {
            writeln!(
                f,
                "  {kind:<34}user {user:.3}, kernel {kernel:.3}, queued {queued:.3}, {wakings:.0} wakings/s"
            )?;
        }
        let kernel = Vec::from_iter(self.kernel.iter().map(|(name, it)| format!("{it:.1} {name}")));
        writeln!(f, "  each second: {}", kernel.join(", "))
    }
}
