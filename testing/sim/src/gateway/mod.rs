//! The real gateway's core on a simulated machine. Its edge calls validators directly, without HTTP.

mod answers;
mod bodies;
mod calls;
mod edge;
mod held;
mod log;
mod mail;

pub(crate) use bodies::Bodies;
pub(crate) use mail::Mailroom;

use crate::{Producer, Truth, Violation, machine::Site, process::Death, process::Process};
use commonware_runtime::{Handle, Spawner, Supervisor};
use edge::Visit;
use lattice_client::{Problem, wire::BlockStatus};
use lattice_producer::{Post, Proven, Record};
use lattice_protocol::{BlockId, Candidate, SigningKey};
use lattice_store::disk::{SimDisk, WithDisk};
use parking_lot::Mutex;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};
use tokio::sync::{mpsc, oneshot};

/// What a gateway does that no team sees, for the checker.
pub(crate) trait Watch: Send + Sync {
    /// It has made a block for the epoch of `site`.
    fn signed(&self, site: &Arc<Site>, truth: &Arc<Truth>);
    fn told(&self, status: &BlockStatus);
    /// A backer has shown it that a block is stored.
    fn certified(&self, _: &Candidate) {}
    /// It has read these from its disk, and has leave to force that number.
    fn started(&self, _: &[Record], _force: Option<u64>) {}
    fn wrote(&self, _: &Record) {}
}

/// What a gateway is set up with.
pub(crate) struct Station {
    /// Its chain, in the first epoch.
    pub producer: Producer,
    pub key: SigningKey,
    pub name: usize,
    /// Added to each round trip.
    pub distance_ms: u64,
    /// Without one it keeps its log in memory, as the library does.
    pub disk: Option<SimDisk>,
    pub bodies: Arc<Bodies>,
    pub watch: Arc<dyn Watch>,
    /// Without one, the core's questions about messages get no answer.
    pub mailroom: Option<Arc<Mailroom>>,
}

struct Run {
    task: Handle<()>,
    process: Arc<Process>,
    visits: mpsc::UnboundedSender<Visit>,
}

pub struct Gateway {
    station: Arc<Station>,
    is_cut_off: Arc<AtomicBool>,
    /// With the number of its starts.
    run: Mutex<(u32, Option<Run>)>,
}

impl Gateway {
    pub(crate) fn new(station: Station) -> Self {
        Self { station: station.into(), is_cut_off: Arc::default(), run: Mutex::default() }
    }

    /// Starts it, unless it is on.
    pub fn start(&self) {
        self.start_with(None);
    }

    /// The same, with an operator's `--force-block`.
    pub fn start_with(&self, force: Option<u64>) {
        let (starts, run @ None) = &mut *self.run.lock() else { return };
        let (station, is_cut_off) = (self.station.clone(), self.is_cut_off.clone());
        tracing::info!(gateway = station.name, "SIM gateway starts");
        *starts += 1;
        let process = Arc::new(Process::of_gateway(station.name));
        let context = station.producer.site.context.child("gateway");
        let context = context.with_attribute("chain", station.producer.index);
        let context = context.with_attribute("name", station.name).with_attribute("run", *starts);
        let disk = station.disk.clone().unwrap_or_else(|| SimDisk::new(0));
        let context = WithDisk::new(context, disk).with_overseer(process.clone());
        let (visits, visitors) = mpsc::unbounded_channel();
        let task =
            context.spawn(move |context| edge::run(context, station, force, is_cut_off, visitors));
        *run = Some(Run { task, process, visits });
    }

    /// Ends the process. Its unsynced writes stay in the machine's cache.
    pub fn kill(&self) {
        self.supervise_panics();
        if let Some(Run { task, process, .. }) = self.run.lock().1.take() {
            tracing::info!(gateway = self.station.name, "SIM gateway stops");
            process.die(Death::Error("killed".into()));
            task.abort();
        }
        self.station.disk.iter().for_each(SimDisk::kill);
    }

    /// Cuts the power.
    pub fn crash(&self) {
        self.kill();
        self.station.disk.iter().for_each(SimDisk::crash);
    }

    pub fn set_paused(&self, is_paused: bool) {
        let act = if is_paused { Process::freeze } else { Process::thaw };
        self.run.lock().1.iter().for_each(|run| act(&run.process));
    }

    /// What it sends to validators, and they to it, is held back meanwhile. Teams still reach it.
    pub fn set_cut_off(&self, is_cut_off: bool) {
        self.is_cut_off.store(is_cut_off, Relaxed);
    }

    /// Starts it again if its power has failed. Nothing excuses a panic.
    pub(crate) fn supervise(&self) {
        self.supervise_panics();
        if self.station.disk.as_ref().is_some_and(SimDisk::is_down) {
            self.crash();
            self.start();
        }
    }

    fn supervise_panics(&self) {
        if let Some(death) = self.run.lock().1.as_ref().and_then(|run| run.process.death()) {
            let what = format!("gateway {} stopped: {death}", self.station.name);
            self.station.producer.site.checker.report(Violation::BadGateway(what));
        }
    }

    /// The post arrives at once. There is no reply if the gateway is off, or dies first.
    pub fn post(
        &self,
        post: Post,
    ) -> impl Future<Output = Option<Result<BlockStatus, Problem>>> + use<> {
        let reply = self.visit(|reply| Visit::Post(post, reply));
        async { reply.await.ok() }
    }

    pub async fn status(&self, id: BlockId) -> Option<Option<BlockStatus>> {
        self.visit(|reply| Visit::Status(id, reply)).await.ok()
    }

    pub async fn proven(&self) -> Option<Proven> {
        self.visit(Visit::Proven).await.ok()?
    }

    fn visit<T>(&self, visit: impl FnOnce(oneshot::Sender<T>) -> Visit) -> oneshot::Receiver<T> {
        let (reply, answer) = oneshot::channel();
        if let Some(run) = &self.run.lock().1 {
            _ = run.visits.send(visit(reply));
        }
        answer
    }
}
