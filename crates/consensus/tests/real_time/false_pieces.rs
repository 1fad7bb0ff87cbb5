//! A third of the validators send one honest validator tiny false pieces of a block that it wants.
//!
//! It runs on real threads, because the simulator charges nothing for reading a message.
//! Its limits are on a [`WorkClock`]. `VALIDATORS` and `PER_SECOND` replace the test's own.

use crate::clock::WorkClock;
use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::types::{Epoch, Participant, Round, View};
use commonware_runtime::{Runner as _, Spawner, Supervisor, tokio as runtime};
use lattice_consensus::{
    Rotation, Update,
    wire::{About, ConsensusMessage, EngineMessage, Kind, Piece},
};
use lattice_erasure::Code;
use lattice_net::{Envelope, Inbox, Lane, Links, Runtime, Threads, To};
use lattice_protocol::{Digest, Params, ValidatorIndex, ValidatorKeys, ValidatorSet, deal};
use lattice_store::disk::{SimDisk, WithDisk};
use parking_lot::Mutex;
use rand_chacha::ChaCha8Rng;
use rand_core::SeedableRng;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    thread::{self, sleep},
    time::{Duration, Instant},
};
use tokio::sync::mpsc;

/// Well inside the promised 60 s, since the other steps of a chain's block take time too.
const LIMIT: Duration = Duration::from_secs(30);
const WATCH: Duration = Duration::from_secs(150);
/// A chain's block needs this many relay blocks in a row: its inclusion, beacon and certificate.
const ENTRIES: usize = 3;
/// Hostile leaders propose this digest, and never send a block.
const BAIT: Digest = Digest([7; 32]);
const INBOX: usize = 8192;
/// The liars wait while this many messages do, so no honest message is lost or long delayed.
const CROWD: usize = 2048;

fn setting(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |text| text.parse().unwrap())
}

/// The liars have the lowest indices and never vote. The victim has the highest.
struct Net {
    set: Arc<ValidatorSet>,
    rotation: Rotation,
    liars: ValidatorIndex,
    victim: ValidatorIndex,
    inboxes: Vec<[mpsc::Sender<Envelope>; 2]>,
    /// The newest view with a certificate, and the newest with a notarization.
    views: Mutex<(u64, u64)>,
    height: AtomicU64,
    is_over: AtomicBool,
}

impl Net {
    fn deliver(&self, from: ValidatorIndex, to: ValidatorIndex, lane: Lane, message: Bytes) {
        let _ = self.inboxes[usize::from(to)][lane as usize].try_send((from, message));
    }

    /// If a liar leads the view after this certificate, it proposes the bait to the victim.
    fn overhear(&self, About { view, kind, .. }: About) {
        let views = &mut *self.views.lock();
        views.1 = views.1.max(if kind == Kind::Nullify { 0 } else { view });
        let leader = self.rotation.leader(view + 1);
        if view > views.0 && leader < self.liars {
            let (round, parent) =
                (Round::new(Epoch::zero(), View::new(view + 1)), View::new(views.1));
            let signer = Participant::new(leader.into());
            let vote = (Kind::Notarize as u8, round, parent, BAIT.0, signer, [0u8; 48]).encode();
            let vote = EngineMessage::Vote { vote, again: false }.encode();
            self.deliver(leader, self.victim, Lane::Engine, vote);
        }
        views.0 = views.0.max(view);
    }

    fn flood(&self, block: Digest, per_second: u64) {
        let piece = |content: u8| {
            let encoding = Code::new(1, 1).encode(&[content]);
            let (root, chunk) = (encoding.root(), encoding.chunk(0));
            let piece = Piece { view: 0, block, root, block_bytes: 1, chunk };
            ConsensusMessage::Piece { piece, relay: false }.encode()
        };
        let pieces: Vec<_> = (0..=250).map(piece).collect();
        let mut sends = pieces.iter().cycle().zip((0..self.liars).cycle());
        let (inbox, began) = (&self.inboxes[usize::from(self.victim)][1], Instant::now());
        let (mut due, mut sent) = (0, 0);
        while !self.is_over.load(SeqCst) {
            let now = began.elapsed().as_micros() as u64 * per_second / 1_000_000;
            let room = CROWD.saturating_sub(INBOX - inbox.capacity());
            for (piece, from) in sends.by_ref().take(room.min((now - due) as usize)) {
                self.deliver(from, self.victim, Lane::Log, piece.clone());
                sent += 1;
            }
            due = now;
            sleep(Duration::from_micros(200));
        }
        let rate = sent / began.elapsed().as_secs();
        println!("the liars sent {rate} pieces of {} bytes a second", pieces[0].len());
    }
}

struct Wire(Arc<Net>, ValidatorIndex);

impl Links for Wire {
    fn send(&self, to: To, lane: Lane, message: Bytes) {
        let Self(net, me) = self;
        let peers = match to {
            To::One(peer) => vec![peer],
            To::Some(peers) => peers,
            To::Others => net.set.thresholds().indices().filter(|peer| peer != me).collect(),
        };
        peers.into_iter().for_each(|peer| net.deliver(*me, peer, lane, message.clone()));
        if lane == Lane::Engine
            && let Some(EngineMessage::Certificate(certificate)) = EngineMessage::decode(&message)
        {
            net.overhear(About::read(&certificate).unwrap());
        }
    }

    fn connected(&self, _: ValidatorIndex) -> bool {
        true
    }
}

type Seat = (ValidatorIndex, ValidatorKeys, [Inbox; 2]);

async fn validate(context: impl Runtime, net: Arc<Net>, (me, keys, inboxes): Seat) {
    lattice_consensus::found(context.child("found")).await.unwrap();
    let [engine_inbox, consensus_inbox] = inboxes;
    let config = lattice_consensus::Config {
        policy: Arc::default(),
        validator_set: net.set.clone(),
        keys,
        me,
        links: Arc::new(Wire(net.clone(), me)),
        workers: Arc::new(Threads::start(1).unwrap()),
        engine_inbox,
        consensus_inbox,
        waits_for_reads: false,
    };
    let (_consensus, mut updates) =
        lattice_consensus::start(context.child("log"), config).await.unwrap();
    while let Some(update) = updates.recv().await {
        if let Update::Finalized(block) = update {
            net.height.fetch_max(block.header.height, SeqCst);
        }
    }
}

/// Runs validators on two threads of their own.
fn host(net: Arc<Net>, seats: Vec<Seat>) {
    let home = tempfile::tempdir().unwrap();
    let config = runtime::Config::new().with_storage_directory(home.path());
    runtime::Runner::new(config.with_worker_threads(2)).start(|context| async move {
        for seat in seats {
            let (context, net) = (context.child("v").with_attribute("index", seat.0), net.clone());
            WithDisk::new(context, SimDisk::new(0)).spawn(|context| validate(context, net, seat));
        }
        while !net.is_over.load(SeqCst) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
}

/// The longest time that three relay blocks took, while the liars send pieces that name `block`.
fn stall(block: Digest) -> Duration {
    let size = setting("VALIDATORS", 451) as ValidatorIndex;
    let (rng, liars) = (&mut ChaCha8Rng::seed_from_u64(1), (size - 1) / 3);
    let founded = deal(rng, size, Params::default(), Vec::new(), |_| Default::default());
    let set = ValidatorSet::new(founded.genesis).unwrap();
    let (mut inboxes, mut seats) = (Vec::new(), Vec::new());
    for (me, keys) in (0..).zip(founded.validators) {
        let [a, b] = [(); 2].map(|()| mpsc::channel(INBOX));
        inboxes.push([a.0, b.0]);
        seats.extend((me >= liars).then_some((me, keys, [a.1, b.1])));
    }
    let (rotation, victim, views) = (Rotation::new(&set), size - 1, Mutex::default());
    let (height, is_over) = Default::default();
    let net = Arc::new(Net { set, rotation, liars, victim, inboxes, views, height, is_over });
    let ready = EngineMessage::Ready { view: u64::MAX }.encode();
    for (liar, to) in (0..liars).flat_map(|liar| (liars..size).map(move |to| (liar, to))) {
        net.deliver(liar, to, Lane::Engine, ready.clone());
    }

    let (mut longest, victims) = (Duration::ZERO, seats.split_off(seats.len() - 1));
    thread::scope(|scope| {
        scope.spawn(|| host(net.clone(), seats));
        scope.spawn(|| host(net.clone(), victims));
        while net.height.load(SeqCst) < 3 {
            sleep(Duration::from_millis(100));
        }
        // Each liar keeps within its budget of 4,096 messages a second.
        scope.spawn(|| net.flood(block, setting("PER_SECOND", 4000) * u64::from(liars)));
        let (clock, began) = (WorkClock::start(), Instant::now());
        let (mut times, mut gap) = (vec![Duration::ZERO], Duration::ZERO);
        while clock.elapsed() < WATCH {
            sleep(Duration::from_millis(100));
            let now = clock.elapsed();
            gap = gap.max(now - times[times.len() - 1]);
            longest = longest.max(now - times[times.len().saturating_sub(ENTRIES)]);
            times.resize(net.height.load(SeqCst) as usize - 2, now);
        }
        let blocks = times.len() - 1;
        println!("{blocks} relay blocks in {WATCH:?}, none for {gap:.1?}, three in {longest:.1?}");
        println!("on the wall clock that was {:.1?}", began.elapsed());
        net.is_over.store(true, SeqCst);
    });
    longest
}

#[test]
#[ignore = "long"]
fn pieces_of_a_block_that_nobody_wants_stop_nothing() {
    assert!(stall(Digest::ZERO) < LIMIT);
}

#[test]
#[ignore = "long"]
fn false_pieces_of_a_proposed_block_do_not_stall_the_relay_chain() {
    let stall = stall(BAIT);
    assert!(stall < LIMIT, "three relay blocks took {stall:.1?}, with a quorum honest and up");
}
