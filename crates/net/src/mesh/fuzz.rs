//! Mutated handshakes, records and frames. `docs/testing.md` says how to run it for longer.

use super::{
    Config, MeshMetrics, Shared,
    cipher::{LENGTH_BYTES, RECORD_BYTES},
    frame::{Frame, MIN_PIECE_BYTES, cost, window},
    handshake::{self, Session},
    intake::Intake,
    line::Line,
    outbox::Outbox,
    peer::Peer,
};
use crate::{Lane, MAX_MESSAGE_BYTES, Network, To};
use bytes::Bytes;
use commonware_codec::FixedSize;
use commonware_cryptography::{
    ed25519::Signature,
    handshake::sake::{Ack, Syn, SynAck},
};
use commonware_runtime::{Metrics, Runner, Supervisor, deterministic};
use lattice_protocol::{Seed, SigningKey, ValidatorIndex};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::{
    cell::Cell,
    io,
    net::SocketAddr,
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

const LIAR: ValidatorIndex = 0;
const HONEST: ValidatorIndex = 1;
const VICTIM: ValidatorIndex = 2;
/// Only there so that a broken mesh fails the test instead of hanging it.
const TIMEOUT: Duration = Duration::from_secs(120);
const EDGES: [usize; 9] =
    [0, 1, MIN_PIECE_BYTES, RECORD_BYTES, 1 << 17, MAX_MESSAGE_BYTES, 1 << 24, 1 << 31, !0];

thread_local! {
    /// Tokio swallows a task's panic, so they are counted. Each test has one thread.
    static PANICS: Cell<u32> = const { Cell::new(0) };
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().expect("a number"))
}

/// One generator for each input.
fn inputs(usual: u64) -> impl ExactSizeIterator<Item = StdRng> {
    let (count, seed) = (usual * setting("FUZZ_TIMES", 1), setting("FUZZ_SEED", 0));
    (0..count as usize).map(move |input| StdRng::seed_from_u64((seed << 32) + input as u64))
}

fn edge(rng: &mut StdRng) -> usize {
    EDGES.choose(rng).unwrap().wrapping_add_signed(rng.random_range(-1..=1i32) as isize)
}

/// Changes or shortens `bytes`, mostly at the front, where tags and lengths are.
fn scramble(rng: &mut StdRng, bytes: &mut Vec<u8>) {
    let reach = if rng.random() { bytes.len().min(9) } else { bytes.len() };
    let at = rng.random_range(0..reach);
    match rng.random_range(0..5) {
        0 => bytes.truncate(at),
        1 => bytes[at..].iter_mut().take(32).for_each(|byte| *byte = 0),
        2 => bytes[at..].iter_mut().zip(edge(rng).to_le_bytes()).for_each(|(old, new)| *old = new),
        _ => bytes[at] ^= 1 << rng.random_range(0..8),
    }
}

/// The plaintext of the records that a real outbox makes of a few messages.
fn real_records(rng: &mut StdRng) -> Vec<Vec<u8>> {
    let mut outbox = Outbox::new();
    for _ in 0..rng.random_range(1..8) {
        let longest = *[1, 100, 3000, 3000, 150_000].choose(rng).unwrap();
        let message = vec![7; rng.random_range(0..longest)].into();
        outbox.push(*Lane::ALL.choose(rng).unwrap(), &message, Instant::now(), drop);
    }
    let next = || {
        let mut record = Vec::new();
        outbox.fill(&mut record, RECORD_BYTES, false);
        (!record.is_empty()).then_some(record)
    };
    std::iter::from_fn(next).collect()
}

/// Writes `frame`, or now and then something like it.
fn write_mutant(rng: &mut StdRng, frame: Frame, out: &mut Vec<u8>) {
    let Frame::Piece { lane, total, bytes } = frame else { return frame.write(out) };
    let other = *Lane::ALL.choose(rng).unwrap();
    match rng.random_range(0..40) {
        0 => {}
        1 => Frame::Piece { lane: other, total, bytes }.write(out),
        2 => Frame::Piece { lane, total: edge(rng), bytes }.write(out),
        3 => {
            let (start, rest) = bytes.split_at(rng.random_range(0..=bytes.len()));
            [start, rest].iter().for_each(|bytes| Frame::Piece { lane, total, bytes }.write(out));
        }
        4 => {
            Frame::Grant { lane: other, credit: edge(rng) as i64 }.write(out);
            frame.write(out);
        }
        5 => (0..1 + 20_000 / (bytes.len() + 9)).for_each(|_| frame.write(out)),
        6 => {
            let mut written = Vec::new();
            frame.write(&mut written);
            scramble(rng, &mut written);
            out.extend(written);
        }
        _ => frame.write(out),
    }
}

/// What a member sends that ignores its credit, and spoils some frames.
fn hostile_records(rng: &mut StdRng) -> Vec<Vec<u8>> {
    let mut records = Vec::new();
    for _ in 0..rng.random_range(1..12) {
        let careful = rng.random_ratio(2, 3);
        for real in real_records(rng) {
            let (mut frames, mut mutant) = (&real[..], Vec::new());
            while !careful && let Ok(frame) = Frame::read(&mut frames) {
                write_mutant(rng, frame, &mut mutant);
            }
            records.push(if careful { real } else { mutant });
        }
    }
    records
}

#[test]
fn no_frames_make_a_lane_hold_more_than_a_window_and_a_message() {
    let (mut frames_read, mut delivered, mut overdrafts) = (0, 0, 0);
    for mut rng in inputs(3000) {
        let mut intakes = Lane::ALL.map(|lane| Intake::new(lane, Default::default()));
        // What each lane was given and has not passed on, and the longest message begun there.
        let (mut held, mut longest) = ([0; 4], [0; 4]);
        let draining = rng.random_range(0.0..0.5);
        'connection: for record in hostile_records(&mut rng) {
            let mut frames = &record[..];
            while !frames.is_empty() {
                frames_read += 1;
                let Ok(frame) = Frame::read(&mut frames) else { break 'connection };
                let Frame::Piece { lane, total, bytes } = frame else { continue };
                let (at, intake) = (lane as usize, &mut intakes[lane as usize]);
                if let Err(violation) = intake.take_piece(total, bytes) {
                    overdrafts += u32::from(violation.0.contains("credit"));
                    break 'connection;
                }
                (held[at], longest[at]) = (held[at] + bytes.len(), longest[at].max(total));
                assert!(total <= MAX_MESSAGE_BYTES);
                assert!(held[at] as i64 <= window(lane) + cost(longest[at]), "{lane:?}");
                while rng.random_bool(draining)
                    && let Some(message) = intake.deliver()
                {
                    (held[at], delivered) = (held[at] - message.len(), delivered + 1);
                    intake.take_grant();
                }
            }
        }
    }
    println!("{frames_read} frames, {delivered} messages delivered, {overdrafts} overdrafts");
    assert!(delivered > 0 && overdrafts > 0, "the mutants reach too little");
}

/// A live victim with an honest peer, and the keys of a third member.
struct Scene {
    context: deterministic::Context,
    victim: Network,
    honest: Network,
    address: SocketAddr,
    liar: Shared,
    _liars_port: TcpListener,
}

fn any_port() -> TcpListener {
    super::listen(([127, 0, 0, 1], 0).into()).unwrap()
}

async fn connect(address: SocketAddr) -> TcpStream {
    let stream = TcpStream::connect(address).await.unwrap();
    stream.set_nodelay(true).unwrap();
    // A long run must not fill the machine with sockets in TIME_WAIT.
    socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO)).unwrap();
    stream
}

/// Returns once the other end has dealt with all that was sent, and has hung up.
async fn finish(mut stream: TcpStream) {
    _ = stream.shutdown().await;
    let mut sink = tokio::io::sink();
    _ = timeout(TIMEOUT, tokio::io::copy(&mut stream, &mut sink)).await.expect("a hang-up");
}

impl Scene {
    fn play(body: impl AsyncFnOnce(&mut Self)) {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICS.set(PANICS.get() + 1);
            report(panic);
        }));
        // The deterministic runtime only keeps the metrics.
        deterministic::Runner::default().start(|context| async {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(async { body(&mut Self::new(context).await).await });
        });
    }

    async fn new(context: deterministic::Context) -> Self {
        let key = |index: ValidatorIndex| SigningKey::new(&Seed([index as u8; 32]));
        let ports = [(); 3].map(|()| any_port());
        let addresses = ports.each_ref().map(|port| port.local_addr().unwrap());
        let members: Vec<_> =
            (0..).zip(addresses).map(|(i, at)| (key(i).public(), at.to_string())).collect();
        let namespace = b"fuzz".to_vec();
        let start = |name, index, port| {
            let (namespace, members) = (namespace.clone(), members.clone());
            let config = Config { namespace, identity: key(index), members, padding_bytes: None };
            super::start(&context.child(name), port, config).unwrap()
        };
        let [_liars_port, honest, victim] = ports;
        let (honest, victim) = (start("honest", HONEST, honest), start("victim", VICTIM, victim));
        while !(honest.links.connected(VICTIM) && victim.links.connected(HONEST)) {
            sleep(Duration::from_millis(5)).await;
        }
        let liar = Shared {
            transport: crate::sockets::direct(),
            me: LIAR,
            boot: 0,
            namespace,
            identity: key(LIAR),
            peers: members.into_iter().map(|(key, address)| Peer::new(key, address)).collect(),
            lines: Lane::ALL.map(|_| Line::new().0),
            padding_bytes: 0,
            season: super::warm::Season::new(2, 0, tokio::time::Instant::now()),
            room: Default::default(),
            beat: Default::default(),
            metrics: MeshMetrics::new(&context.child("liar")),
        };
        Self { context, victim, honest, address: addresses[2], liar, _liars_port }
    }

    fn count(&self, name: &str) -> u64 {
        let (text, name) = (self.context.encode(), format!("victim_mesh_{name}"));
        let line = text.lines().find(|line| line.starts_with(&name)).unwrap();
        line.rsplit(' ').next().unwrap().parse().unwrap()
    }

    /// Sends an honest message on each lane, and empties the inboxes as far as those.
    /// Returns how many of the liar's messages came before them.
    async fn honest_messages_arrive(&mut self, rng: &mut StdRng) -> usize {
        assert_eq!(PANICS.get(), 0);
        let (message, mut lies) = (Bytes::from(rng.random::<[u8; 32]>().to_vec()), 0);
        for (lane, inbox) in Lane::ALL.into_iter().zip(&mut self.victim.inboxes) {
            self.honest.links.send(To::One(VICTIM), lane, message.clone());
            loop {
                match timeout(TIMEOUT, inbox.recv()).await.expect("a message").unwrap() {
                    (LIAR, _) => lies += 1,
                    other => break assert_eq!(other, (HONEST, message.clone())),
                }
            }
        }
        lies
    }

    /// A real handshake, whose three messages pass through `change`. True if the dialer is content.
    async fn handshake(
        &self,
        tap: &TcpListener,
        mut change: impl FnMut(usize, &mut Vec<u8>),
    ) -> bool {
        let opening = super::greeting::BYTES + Syn::<Signature>::SIZE;
        let sizes = [opening, SynAck::<Signature>::SIZE, Ack::SIZE];
        let dialing = connect(tap.local_addr().unwrap()).await;
        let (near, mut far) = (tap.accept().await.unwrap().0, connect(self.address).await);
        let pass_on = async {
            let mut near = near;
            for (step, size) in sizes.into_iter().enumerate() {
                let (from, to) =
                    if step == 1 { (&mut far, &mut near) } else { (&mut near, &mut far) };
                let mut message = vec![0; size];
                from.read_exact(&mut message).await?;
                change(step, &mut message);
                to.write_all(&message).await?;
                if message.len() < size {
                    break;
                }
            }
            io::Result::Ok(())
        };
        let (dialed, _) = tokio::join!(handshake::dial(&self.liar, VICTIM, dialing), pass_on);
        finish(far).await;
        dialed.is_ok()
    }
}

#[test]
#[ignore = "slow"]
fn no_changed_or_replayed_handshake_is_accepted() {
    Scene::play(async |scene| {
        let (tap, mut earlier, before) = (any_port(), Vec::new(), scene.count("connections"));
        let record = |_, message: &mut Vec<u8>| earlier.push(message.clone());
        assert!(scene.handshake(&tap, record).await);
        assert_eq!(scene.count("connections"), before + 1, "an unchanged handshake works");
        let all = inputs(400);
        println!("{} handshakes", all.len());
        for mut rng in all {
            let (spoiled, replay) = (rng.random_range(0..3), rng.random_ratio(1, 8));
            let change = |step: usize, message: &mut Vec<u8>| {
                let real = message.clone();
                while step == spoiled && *message == real {
                    if replay {
                        message.clone_from(&earlier[step])
                    } else {
                        scramble(&mut rng, message)
                    }
                }
            };
            let content = scene.handshake(&tap, change).await;
            assert_eq!(content, spoiled == 2, "only a change to its last word escapes the dialer");
            assert_eq!(scene.honest_messages_arrive(&mut rng).await, 0);
        }
        assert_eq!(scene.count("connections"), before + 1);
    });
}

#[test]
#[ignore = "slow"]
fn a_member_that_sends_anything_harms_only_its_own_connection() {
    Scene::play(async |scene| {
        let (mut sessions, mut records, mut lies) = (0, 0, 0);
        let before = scene.count("connections");
        for mut rng in inputs(300) {
            let dialed = handshake::dial(&scene.liar, VICTIM, connect(scene.address).await).await;
            let Session { mut stream, mut sending, .. } = dialed.unwrap();
            let mut wire = Vec::new();
            for plain in hostile_records(&mut rng) {
                let mut record = [&[0; LENGTH_BYTES][..], &plain].concat();
                sending.seal(&mut record);
                match rng.random_range(0..60) {
                    0 => record.clear(),
                    1 => record.extend_from_within(..),
                    2 | 3 => scramble(&mut rng, &mut record),
                    _ => {}
                }
                wire.extend(record);
                records += 1;
            }
            // The victim reads between the writes, so records and their lengths arrive in parts.
            let mut rest = &wire[..];
            while !rest.is_empty() {
                let most = *[3, 100, 70_000, 300_000].choose(&mut rng).unwrap();
                let piece = rest.split_off(..rng.random_range(1..=most).min(rest.len())).unwrap();
                if stream.write_all(piece).await.is_err() {
                    break;
                }
                tokio::task::yield_now().await;
            }
            lies += scene.honest_messages_arrive(&mut rng).await;
            finish(stream).await;
            sessions += 1;
        }
        let violations = scene.count("violations");
        println!("{sessions} sessions, {records} records, {lies} messages, {violations} cut off");
        assert_eq!(PANICS.get(), 0);
        assert_eq!(scene.count("connections"), before + sessions, "the honest one was never lost");
        assert!(lies > 0 && violations > 0, "the mutants reach too little");
    });
}
