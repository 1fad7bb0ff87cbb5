//! What the honest validators cost, by the operating system's count.

use super::os;
use crate::record::{Cost, Load};
use lattice_devnet::machine::Fleet;
use lattice_protocol::ValidatorIndex;
use std::{collections::HashMap, time::Instant};

/// Asking a socket takes microseconds, and 600 validators have 360,000. So they take turns.
const SOCKETS_A_SAMPLE: usize = 30_000;

pub struct Meter {
    gauges: Vec<Gauge>,
    /// Each validator's sockets are read in one sample of this many.
    stride: usize,
    samples: usize,
    load: Vec<Load>,
    sampled: Instant,
    /// The drill and its gateways.
    own_pids: Vec<u32>,
    own_cpu_s: f64,
}

#[derive(Default)]
struct Gauge {
    cost: Cost,
    /// The process last seen, and its counters then.
    pid: u32,
    cpu_s: f64,
    sockets: HashMap<u64, u64>,
    sockets_read_s: f64,
    mbit_s_out: f64,
}

impl Meter {
    /// Counts from now on.
    pub fn new(
        fleet: &Fleet,
        gateways: &Fleet,
        validators: &[ValidatorIndex],
        peers: usize,
    ) -> Self {
        let gauge = |&validator: &ValidatorIndex| {
            let mut gauge = Gauge::default();
            if let Some(pid) = fleet.pid(validator) {
                if let Err(error) = gauge.read_sockets(pid) {
                    tracing::warn!("validator {validator}'s traffic cannot be counted: {error}");
                }
                gauge.pid = pid;
            }
            gauge.cost = Cost { validator, ..Cost::default() };
            gauge
        };
        let gateways = gateways.launches.keys().filter_map(|&chain| gateways.pid(chain));
        Self {
            gauges: validators.iter().map(gauge).collect(),
            stride: (validators.len() * peers).div_ceil(SOCKETS_A_SAMPLE).max(1),
            samples: 0,
            load: Vec::new(),
            sampled: Instant::now(),
            own_pids: gateways.chain([std::process::id()]).collect(),
            own_cpu_s: 0.0,
        }
    }

    /// Forgets the CPU time used so far. Unlike [`Self::new`], it is quick.
    pub fn start(&mut self) {
        let usages = os::usages();
        self.gauges.iter_mut().for_each(|gauge| gauge.cpu_s = cpu_s(&usages, gauge.pid));
        (self.sampled, self.own_cpu_s) = (Instant::now(), self.read_own_cpu_s(&usages));
    }

    fn read_own_cpu_s(&self, usages: &os::Usages) -> f64 {
        self.own_pids.iter().map(|&pid| cpu_s(usages, pid)).sum()
    }

    /// The sample stands for every second up to this one that has none yet.
    pub fn sample(&mut self, fleet: &Fleet, second: usize) {
        let span_s = std::mem::replace(&mut self.sampled, Instant::now()).elapsed().as_secs_f64();
        let (mut load, usages) = (Load::default(), os::usages());
        for (nth, gauge) in self.gauges.iter_mut().enumerate() {
            let Some(pid) = fleet.pid(gauge.cost.validator) else { continue };
            let Some(&usage) = usages.get(&pid) else { continue };
            let (cpu_s, rss_mb) = gauge.note_usage(pid, usage, span_s);
            if (nth + self.samples).is_multiple_of(self.stride) {
                // It fails if the process has just been killed.
                let _ = gauge.read_sockets(pid);
            }
            load.running += 1;
            load.cores += (cpu_s / span_s) as f32;
            load.rss_mb += rss_mb as f32;
            load.mbit_s_out += gauge.mbit_s_out as f32;
        }
        let own_cpu_s = self.read_own_cpu_s(&usages);
        load.drill_cores = ((own_cpu_s - self.own_cpu_s).max(0.0) / span_s) as f32;
        self.own_cpu_s = own_cpu_s;
        self.samples += 1;
        self.load.resize(second, load);
    }

    pub fn finish(mut self, fleet: &Fleet) -> (Vec<Cost>, Vec<Load>) {
        for gauge in &mut self.gauges {
            if let Some(pid) = fleet.pid(gauge.cost.validator) {
                let _ = gauge.read_sockets(pid);
            }
        }
        (self.gauges.into_iter().map(|gauge| gauge.cost).collect(), self.load)
    }
}

fn cpu_s(usages: &os::Usages, pid: u32) -> f64 {
    usages.get(&pid).map_or(0.0, |usage| usage.0)
}

impl Gauge {
    /// The CPU seconds since the last reading, and the megabytes now.
    fn note_usage(&mut self, pid: u32, (cpu_s, rss_bytes): (f64, u64), span_s: f64) -> (f64, f64) {
        let used_s = if pid == self.pid { cpu_s - self.cpu_s } else { cpu_s };
        (self.pid, self.cpu_s) = (pid, cpu_s);
        let (cost, rss_mb) = (&mut self.cost, rss_bytes as f64 / 1e6);
        cost.up_s += span_s;
        cost.cpu_s += used_s;
        cost.rss_mb_mean += (rss_mb - cost.rss_mb_mean) * span_s / cost.up_s;
        cost.rss_mb_max = cost.rss_mb_max.max(rss_mb);
        (used_s, rss_mb)
    }

    /// What a socket sent between its last reading and its closing is missed.
    fn read_sockets(&mut self, pid: u32) -> std::io::Result<()> {
        let sockets: HashMap<_, _> = os::bytes_sent(pid)?.into_iter().collect();
        let before = |id| self.sockets.get(id).copied().unwrap_or(0);
        let bytes: u64 = sockets.iter().map(|(id, sent)| sent.saturating_sub(before(id))).sum();
        let span_s = self.cost.up_s - self.sockets_read_s;
        self.mbit_s_out = if span_s > 0.0 { bytes as f64 * 8e-6 / span_s } else { 0.0 };
        self.cost.bytes_out += bytes;
        (self.sockets, self.sockets_read_s) = (sockets, self.cost.up_s);
        Ok(())
    }
}
