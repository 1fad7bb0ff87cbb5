//! A liar keeps the genuine certificates of a time in which nothing was final, and sends them again.
//!
//! It runs on real threads and the real mesh. A simulator's task empties its queue in one step, so
//! it cannot show a queue that never empties. `PATIENCE_MS=400` makes the first part three times as quick.
//! The stall is measured on a [`WorkClock`].

use crate::clock::WorkClock;
use bytes::Bytes;
use commonware_runtime::{Runner as _, Supervisor, tokio as runtime};
use lattice_consensus::{
    Update,
    wire::{About, EngineMessage, Kind},
};
use lattice_net::{Inbox, Lane, Links, Threads, To, mesh};
use lattice_protocol::{Params, ValidatorIndex, ValidatorKeys, ValidatorSet, deal};
use parking_lot::Mutex;
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;
use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    thread::{self, sleep},
    time::{Duration, Instant},
};
use tokio::{net::TcpSocket, sync::mpsc};

const VICTIM: ValidatorIndex = 0;
const ABSENT: ValidatorIndex = 2;
const LIAR: ValidatorIndex = 3;
const PROMISED: Duration = Duration::from_secs(60);
/// A stall is measured for no longer than this.
const PATIENCE: Duration = Duration::from_secs(120);
const WARM_UP: Duration = Duration::from_secs(4);
/// What a third may send one validator among 600 is over 13,000.
const REPLAYS_PER_MS: usize = 5;

fn setting(name: &str, usual: u32) -> u32 {
    std::env::var(name).map_or(usual, |text| text.parse().unwrap())
}

#[derive(Default)]
struct Plot {
    height: AtomicU64,
    is_over: AtomicBool,
    withholds: AtomicBool,
    abstains: AtomicBool,
    /// The liar's own links, and the notarizations that it has seen.
    links: OnceLock<Arc<dyn Links>>,
    stock: Mutex<BTreeMap<u64, Bytes>>,
}

impl Plot {
    /// Whether the liar lets this message in or out.
    fn passes(&self, message: &Bytes) -> bool {
        let passes = match EngineMessage::decode(message) {
            Some(EngineMessage::Vote { vote, .. }) => {
                !self.withholds.load(SeqCst) || About::read(&vote).unwrap().kind != Kind::Finalize
            }
            Some(EngineMessage::Certificate(certificate)) => {
                if let Some(About { view, kind: Kind::Notarize, .. }) = About::read(&certificate) {
                    self.stock.lock().entry(view).or_insert(message.clone());
                }
                true
            }
            _ => true,
        };
        passes && !self.abstains.load(SeqCst)
    }
}

struct Lying(Arc<Plot>);

impl Links for Lying {
    fn send(&self, to: To, lane: Lane, message: Bytes) {
        if lane != Lane::Engine || self.0.passes(&message) {
            self.0.links.wait().send(to, lane, message);
        }
    }

    fn connected(&self, peer: ValidatorIndex) -> bool {
        self.0.links.wait().connected(peer)
    }
}

fn sift(plot: Arc<Plot>, mut inbox: Inbox) -> Inbox {
    let (sender, sifted) = mpsc::channel(4096);
    tokio::spawn(async move {
        while let Some(envelope) = inbox.recv().await {
            if plot.passes(&envelope.1) {
                let _ = sender.try_send(envelope);
            }
        }
    });
    sifted
}

fn validate(plot: Arc<Plot>, set: Arc<ValidatorSet>, keys: ValidatorKeys, me: ValidatorIndex) {
    let home = tempfile::tempdir().unwrap();
    let config = runtime::Config::new().with_storage_directory(home.path());
    runtime::Runner::new(config.with_worker_threads(2)).start(|context| async move {
        let address = set.genesis().validators[usize::from(me)].address.parse().unwrap();
        lattice_consensus::found(context.child("found")).await.unwrap();
        let members = mesh::Config::new(&set, keys.seed.identity());
        let network = mesh::start(&context, mesh::listen(address).unwrap(), members).unwrap();
        let ([mut engine_inbox, consensus_inbox, ..], mut links) = (network.inboxes, network.links);
        if me == LIAR {
            plot.links.get_or_init(|| links);
            (links, engine_inbox) =
                (Arc::new(Lying(plot.clone())), sift(plot.clone(), engine_inbox));
        }
        let config = lattice_consensus::Config {
            policy: Arc::default(),
            validator_set: set,
            keys,
            me,
            links,
            workers: Arc::new(Threads::start(1).unwrap()),
            engine_inbox,
            consensus_inbox,
            waits_for_reads: false,
        };
        let (_consensus, mut updates) =
            lattice_consensus::start(context.child("log"), config).await.unwrap();
        while !plot.is_over.load(SeqCst) {
            match tokio::time::timeout(Duration::from_millis(100), updates.recv()).await {
                Ok(Some(Update::Finalized(block))) => {
                    plot.height.fetch_max(block.header.height, SeqCst);
                }
                Ok(Some(Update::Failed(why))) => panic!("validator {me} has failed: {why}"),
                _ => {}
            }
        }
    });
}

fn until(what: &str, holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(1200), "not in time: {what}");
        sleep(Duration::from_millis(10));
    }
}

/// The system gives it to nobody else, yet calls are refused until a validator listens there.
fn reserve_a_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    socket
}

/// One honest validator is down for some minutes, so the liar is needed, and it finalizes nothing.
/// Then that validator starts, and the liar stops voting. Gives the time to the next final block.
fn stall(replays_per_ms: usize) -> Duration {
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    let _ = tracing_subscriber::fmt().with_env_filter(filter).try_init();
    let params = Params { leader_timeout_ms: setting("PATIENCE_MS", 1600), ..Params::default() };
    let ports = [(); 4].map(|()| reserve_a_port());
    let addresses = ports.each_ref().map(|port| port.local_addr().unwrap().to_string());
    let place = |index: ValidatorIndex| (addresses[usize::from(index)].clone(), String::new());
    let founded = deal(&mut ChaCha8Rng::seed_from_u64(1), 4, params, Vec::new(), place);
    let (set, plot) = (ValidatorSet::new(founded.genesis).unwrap(), Arc::new(Plot::default()));
    let start = |me: ValidatorIndex| {
        let (plot, set, keys) =
            (plot.clone(), set.clone(), founded.validators[me as usize].clone());
        thread::spawn(move || validate(plot, set, keys, me))
    };
    let mut running: Vec<_> = (0..4).filter(|&me| me != ABSENT).map(start).collect();
    until("the relay chain starts", || plot.height.load(SeqCst) >= 3);

    plot.withholds.store(true, SeqCst);
    let (began, views) = (Instant::now(), setting("VIEWS", 400) as usize);
    until("the views pass", || plot.stock.lock().len() >= views);
    println!("one validator was down for {:.0?}", began.elapsed());
    plot.abstains.store(true, SeqCst);
    let stock: Vec<_> = plot.stock.lock().values().skip(8).take(views - 32).cloned().collect();
    let liar = plot.clone();
    running.push(thread::spawn(move || {
        // At first everybody gets them, and so forgets the votes to finalize that it has collected.
        let began = Instant::now();
        for batch in stock.chunks(replays_per_ms.max(1)).cycle() {
            if replays_per_ms == 0 || liar.is_over.load(SeqCst) {
                return;
            }
            let to = if began.elapsed() < WARM_UP { To::Others } else { To::One(VICTIM) };
            for old in batch {
                liar.links.wait().send(to.clone(), Lane::Engine, old.clone());
            }
            sleep(Duration::from_millis(1));
        }
    }));
    sleep(WARM_UP);

    running.push(start(ABSENT));
    let (clock, height) = (WorkClock::start(), plot.height.load(SeqCst));
    until("the end", || plot.height.load(SeqCst) > height || clock.elapsed() > PATIENCE);
    let stall = clock.elapsed();
    plot.is_over.store(true, SeqCst);
    running.into_iter().for_each(|thread| thread.join().unwrap());
    println!("with {replays_per_ms} replays a millisecond, nothing was final for {stall:.1?}");
    stall
}

#[test]
#[ignore = "long"]
fn the_relay_chain_goes_on_when_an_honest_quorum_is_back() {
    assert!(stall(0) < PROMISED);
}

#[test]
#[ignore = "long"]
fn replayed_notarizations_do_not_keep_the_relay_chain_halted() {
    let stall = stall(REPLAYS_PER_MS);
    assert!(stall < PROMISED, "nothing was final for {stall:.1?}, with a quorum honest and up");
}
