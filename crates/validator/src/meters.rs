//! The validator's Prometheus metrics.

use commonware_runtime::{
    Metrics,
    telemetry::metrics::{Counter, CounterFamily, Gauge, GaugeFamily, MetricsExt},
};

type Label = [(&'static str, &'static str); 1];

#[derive(Clone)]
pub struct Meters {
    pub height: Gauge,
    pub synced: Gauge,
    pub lag_ms: Gauge,
    pub peers: Gauge,
    pub checks_begun: Counter,
    pub alarms: Counter,
    pub chunks_restored: Counter,
    done: CounterFamily<Label>,
    dropped: CounterFamily<Label>,
    queued: GaugeFamily<Label>,
}

impl Meters {
    pub fn new(context: &impl Metrics) -> Self {
        Self {
            height: context.gauge("height", "The newest final relay height"),
            synced: context.gauge("synced", "1 when caught up and voting"),
            lag_ms: context.gauge("lag_ms", "How far log time is behind the local clock"),
            peers: context.gauge("peers", "Validators that are connected"),
            checks_begun: context.counter("checks_begun", "Checks begun for approval"),
            alarms: context.counter("alarms", "Final blocks that this validator found invalid"),
            chunks_restored: context.counter("chunks_restored", "Chunks rebuilt by repair"),
            done: context.family("done", "Duties done, by stage"),
            dropped: context.family("dropped", "Messages and requests turned away, by reason"),
            queued: context.family("queued", "Items in each bounded queue"),
        }
    }

    pub fn done(&self, stage: &'static str) {
        self.done.get_or_create(&[("stage", stage)]).inc();
    }

    pub fn dropped(&self, reason: &'static str) {
        self.dropped.get_or_create(&[("reason", reason)]).inc();
    }

    pub fn queued(&self, queue: &'static str, items: usize) {
        self.queued.get_or_create(&[("queue", queue)]).set(items as i64);
    }
}
