//! Opens a validator's stores, and starts its log and its stages.

use crate::{
    Error, Handle, Judge, Progress,
    archive::Archive,
    chores::Chores,
    chunks::{Chunks, slack_ms},
    desk::Desk,
    driver::Driver,
    duties::Duties,
    follower::{Follower, Newest},
    gate::Gate,
    handle::Shared,
    intact::Intact,
    judge::code,
    meters::Meters,
    peers::Peers,
    recent::Recent,
    recovery::{Recovery, whole::Whole},
    scheduler::{Budget, Scheduler},
    throttle::Throttle,
};
use futures::future::select;
use lattice_consensus::{Mode, Update};
use lattice_net::{Network, Runtime, Workers};
use lattice_protocol::{
    Roster, ValidatorIndex, ValidatorKeys,
    format::{self, Format},
};
use lattice_store::Shelf;
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::{broadcast, mpsc, watch};

const REQUESTS: usize = 512;
/// A subscriber that falls further behind is told so, and reads the archive.
const FINALIZED_KEPT: usize = 16;
const SEGMENT_BYTES: u64 = 128 << 20;
/// The gate asks only the index, and only small segments are checked whole when they are opened.
const VERDICT_SEGMENT_BYTES: u64 = 256 << 10;
/// Timers start here, so that "never" can be zero.
const TIMERS_START_MS: u64 = 1 << 20;

pub struct Config {
    pub roster: Arc<Roster>,
    pub keys: ValidatorKeys,
    pub policy: Arc<lattice_policy::Config>,
    pub network: Network,
    pub workers: Arc<dyn Workers>,
    pub judge: Arc<dyn Judge>,
}

/// Writes a validator's first record. Only for founding a network: without it a validator starts
/// fenced, which is what one that lost its disk must do (R11).
pub async fn found(context: impl Runtime) -> Result<(), Error> {
    open_intact(&context).await?.set(true).await?;
    lattice_consensus::found(context.child("log")).await.map_err(log_error)
}

fn log_error(error: lattice_consensus::Error) -> Error {
    Error::Log(error.to_string())
}

fn identify(roster: &Roster, keys: &ValidatorKeys) -> Result<ValidatorIndex, Error> {
    let me = roster.index_of(&keys.seed.identity().public()).ok_or(Error::Stranger)?;
    let listed = roster.member(me).map(|member| member.beacon);
    (keys.beacon_key() == listed).then_some(me).ok_or(Error::WrongShare)
}

async fn open(
    context: &impl Runtime,
    name: &'static str,
    Format { version, .. }: Format,
    segment_bytes: u64,
    roster: &Roster,
) -> Result<Shelf, Error> {
    let segment_ms = slack_ms(roster.params()).max(1);
    let config = lattice_store::Config { name: name.into(), version, segment_bytes, segment_ms };
    Ok(Shelf::open(context.child(name), config).await?)
}

async fn open_intact(context: &impl Runtime) -> Result<Intact, Error> {
    let (name, version) = ("intact".into(), format::CHUNKS.version);
    let config =
        lattice_store::Config { name, version, segment_bytes: SEGMENT_BYTES, segment_ms: u64::MAX };
    Ok(Intact::load(Shelf::open(context.child("intact"), config).await?).await)
}

/// Starts a validator. The future resolves, with the reason, if it must stop.
pub async fn start<E: Runtime>(
    mut context: E,
    config: Config,
) -> Result<(Handle, impl Future<Output = Error> + Send + use<E>), Error> {
    let Config { roster, keys, policy, network, workers, judge } = config;
    let Network { links, inboxes: [engine_inbox, log_inbox, duty_inbox, bulk_inbox] } = network;
    let me = identify(&roster, &keys)?;
    let links = crate::traffic::counted(&context, links, roster.committee().size());
    let params = roster.params();
    let chunks = open(&context, "chunks", format::CHUNKS, SEGMENT_BYTES, &roster).await?;
    let intact = open_intact(&context).await?;
    if chunks.damage_at_open() > 0 {
        intact.set(false).await?;
    }
    let recovery = Recovery::new(context.next_u64(), intact.clone());
    let chunks = Chunks::new(chunks, params.clone());
    let archive = Archive::new(
        open(&context, "archive", format::RULINGS, SEGMENT_BYTES, &roster).await?,
        params.retention_ms,
    );
    let verdicts =
        open(&context, "verdicts", format::VERDICTS, VERDICT_SEGMENT_BYTES, &roster).await?;
    let gate = Arc::new(Gate::new(roster.clone(), keys.clone(), me, verdicts));

    let log = lattice_consensus::Config {
        roster: roster.clone(),
        keys,
        policy: policy.clone(),
        me,
        links: links.clone(),
        workers: workers.clone(),
        engine_inbox,
        log_inbox,
    };
    let (log, mut updates) =
        lattice_consensus::start(context.child("log"), log).await.map_err(log_error)?;
    let Some(Update::State(state)) = updates.recv().await else { return Err(Error::Stopped) };
    let newest = Newest { state, mode: Mode::Starting };

    let (requests, requested) = mpsc::channel(REQUESTS);
    let clock = context.child("clock");
    let throttle = Arc::new(Mutex::new(Throttle::new(params, lattice_net::now_ms(&clock))));
    let handle = Handle(Arc::new(Shared {
        roster,
        me,
        log,
        links: links.clone(),
        gate,
        chunks,
        archive,
        intact,
        throttle,
        meters: Meters::new(&context),
        clock: Box::new(move || lattice_net::now_ms(&clock)),
        newest: Mutex::new(newest.clone()),
        measured: Mutex::new((0, Progress { missing: 1, ..Progress::default() })),
        finalized: broadcast::channel(FINALIZED_KEPT).0,
        requests,
    }));
    let (stages, newest) = watch::channel(newest);
    let duties = Duties::new(desk(&handle, policy, judge.clone(), workers.checkers()), recovery);
    let chores = Arc::new(Chores { handle: handle.clone(), workers, judge });
    let driver =
        Driver { duties, chores, links, newest, requests: requested, duty_inbox, bulk_inbox };
    let follower = Follower::new(handle.clone(), stages);
    let following = context.child("follower").spawn(|_| follower.run(updates));
    let driving = context.child("driver").spawn(|context| driver.run(context));
    let stopped = async move {
        let (first, _) = select(following, driving).await.factor_first();
        first.ok().and_then(Result::err).unwrap_or(Error::Stopped)
    };
    Ok((handle, stopped))
}

fn desk(
    handle: &Handle,
    policy: Arc<lattice_policy::Config>,
    judge: Arc<dyn Judge>,
    checkers: usize,
) -> Desk {
    let shared = &handle.0;
    Desk {
        now: TIMERS_START_MS,
        starved_ms: 0,
        policy,
        state: handle.state(),
        mode: Mode::Starting,
        roster: shared.roster.clone(),
        me: shared.me,
        code: code(&shared.roster),
        gate: shared.gate.clone(),
        judge,
        chunks: shared.chunks.clone(),
        peers: Peers::new(shared.roster.committee(), shared.me, shared.links.clone()),
        scheduler: Scheduler::new(checkers, Budget::new(&shared.roster.params().caps, checkers)),
        whole: Whole::new(shared.roster.committee()),
        bundles: Recent::new(Desk::BUNDLES_BYTES),
        throttle: shared.throttle.clone(),
        meters: shared.meters.clone(),
        effects: Vec::new(),
    }
}
