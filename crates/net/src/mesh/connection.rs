//! Moving bytes between one socket and its queues.

use super::{
    Shared,
    cipher::{Cipher, LENGTH_BYTES, RECORD_BYTES, record_len},
    frame::{Frame, Violation},
    handshake::Session,
    intake::Intake,
    line::Place,
    outbox::Outbox,
    peer::{Peer, SHORTEST_PAUSE},
    warm::Warmth,
};
use crate::{Lane, sockets::Stream};
use futures::{FutureExt, future::BoxFuture};
use lattice_protocol::ValidatorIndex;
use std::{
    cell::RefCell,
    io,
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    task::coop::unconstrained,
    time::{Instant, Sleep, sleep_until},
};

/// What a connection reads, or writes, before the others get a turn.
const TURN_BYTES: usize = 4 * RECORD_BYTES;
/// Data unacknowledged for this long ends a connection. A new one is made as soon as a partition
/// heals, whereas the old one would have backed off for up to two minutes.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED: Duration = Duration::from_secs(10);
/// Probes that may come sooner than their pace allows.
const SPARE_PROBES: u32 = 8;

thread_local! {
    /// Shared by all connections, so that they stay in the CPU's cache and idle ones cost nothing.
    static INCOMING: RefCell<Vec<u8>> = RefCell::new(vec![0; TURN_BYTES]);
    static OUTGOING: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

#[derive(Debug, thiserror::Error)]
enum Broken {
    #[error(transparent)]
    Socket(#[from] io::Error),
    #[error(transparent)]
    Violation(#[from] Violation),
}

pub struct Connection<'a> {
    shared: &'a Shared,
    peer: &'a Peer,
    index: ValidatorIndex,
    stream: Box<dyn Stream>,
    sending: Cipher,
    receiving: Cipher,
    /// Sealed bytes that the socket had no room for.
    unsent: Vec<u8>,
    /// The start of a record.
    unopened: Vec<u8>,
    intakes: [Intake; 4],
    /// For each lane, its wait for a full inbox.
    turns: [Option<BoxFuture<'a, Place<'a>>>; 4],
    owes_probe: bool,
    probes_heard: u32,
    has_heard: bool,
    heard_at: Instant,
    sent_at: Instant,
    since: Instant,
    warmth: Warmth,
    ping_alarm: Option<Pin<Box<Sleep>>>,
}

impl<'a> Connection<'a> {
    pub fn new(shared: &'a Shared, index: ValidatorIndex, session: Session) -> Self {
        let Session { stream, sending, receiving } = session;
        if let Err(cause) = tune(&stream) {
            tracing::debug!(peer = index, %cause, "could not tune a socket");
        }
        let peer = &shared.peers[usize::from(index)];
        *peer.outbox.lock() = Some(Outbox::new());
        peer.seat.on_connected();
        shared.metrics.connections.inc();
        shared.metrics.connected.inc();
        Self {
            shared,
            peer,
            index,
            stream: (shared.transport)(stream),
            sending,
            receiving,
            unsent: Vec::new(),
            unopened: Vec::new(),
            intakes: Lane::ALL.map(|lane| Intake::new(lane, shared.room.of(index))),
            turns: Default::default(),
            owes_probe: false,
            probes_heard: 0,
            has_heard: true,
            heard_at: Instant::now(),
            sent_at: Instant::now(),
            since: Instant::now(),
            warmth: Warmth::new(peer.take_padding(shared.padding_bytes), Instant::now()),
            ping_alarm: None,
        }
    }

    /// Sends an empty record, which the end that was called answers with another.
    pub fn probe(&mut self) {
        self.owes_probe = true;
    }

    /// Whether anything has come from the peer since this was last asked. The handshake counts.
    pub fn take_heard(&mut self) -> bool {
        std::mem::take(&mut self.has_heard)
    }

    /// For how long nothing has gone in one of its directions.
    pub fn silence(&self) -> Duration {
        self.heard_at.min(self.sent_at).elapsed()
    }

    /// Does one turn's work. Ready once the connection has broken.
    pub fn poll(&mut self, cx: &mut Context) -> Poll<()> {
        self.peer.waker.register(cx.waker());
        let read = INCOMING.with_borrow_mut(|buffer| self.read(cx, buffer));
        Lane::ALL.into_iter().for_each(|lane| self.deliver(cx, lane));
        let Err(cause) = read.and_then(|()| Ok(self.write(cx)?)) else {
            self.await_ping(cx);
            return Poll::Pending;
        };
        if matches!(cause, Broken::Violation(_)) {
            self.shared.metrics.violations.inc();
        }
        tracing::debug!(peer = self.index, %cause, "lost a connection");
        Poll::Ready(())
    }

    /// Each write puts the ping off. The alarm is not moved for that, and just rings early.
    fn await_ping(&mut self, cx: &mut Context) {
        self.ping_alarm.take_if(|alarm| alarm.is_elapsed());
        // A full socket wakes us itself, and would leave the ping overdue until then.
        let due = self.warmth.ping_at(&self.shared.season, self.sent_at);
        if let Some(due) = due.filter(|_| self.unsent.is_empty()) {
            let alarm = self.ping_alarm.get_or_insert_with(|| Box::pin(sleep_until(due)));
            if alarm.poll_unpin(cx).is_ready() {
                cx.waker().wake_by_ref();
            }
        }
    }

    fn read(&mut self, cx: &mut Context, buffer: &mut [u8]) -> Result<(), Broken> {
        let mut turn_bytes = 0;
        while turn_bytes < TURN_BYTES {
            let mut fresh = ReadBuf::new(buffer);
            if Pin::new(&mut self.stream).poll_read(cx, &mut fresh)?.is_pending() {
                return Ok(());
            }
            if fresh.filled().is_empty() {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            }
            (self.has_heard, self.heard_at) = (true, Instant::now());
            turn_bytes += fresh.filled().len();
            self.shared.metrics.received_bytes.inc_by(fresh.filled().len() as u64);
            self.take_bytes(fresh.filled_mut())?;
        }
        cx.waker().wake_by_ref();
        Ok(())
    }

    /// Opens whole records where they lie, and keeps only what is left over.
    fn take_bytes(&mut self, mut bytes: &mut [u8]) -> Result<(), Violation> {
        while !bytes.is_empty() {
            if self.unopened.is_empty()
                && let Some(len) = record_len(bytes)?
                && let Some(record) = bytes.split_off_mut(..len)
            {
                self.take_record(record)?;
                continue;
            }
            let missing = record_len(&self.unopened)?.unwrap_or(LENGTH_BYTES) - self.unopened.len();
            let (start, rest) = bytes.split_at_mut(missing.min(bytes.len()));
            self.unopened.reserve_exact(missing);
            self.unopened.extend_from_slice(start);
            bytes = rest;
            if record_len(&self.unopened)? == Some(self.unopened.len()) {
                let mut record = std::mem::take(&mut self.unopened);
                self.take_record(&mut record)?;
            }
        }
        Ok(())
    }

    fn take_record(&mut self, record: &mut [u8]) -> Result<(), Violation> {
        let mut frames = self.receiving.open(record)?;
        // Anybody on the path can send bytes. Only the peer's process can seal them.
        self.peer.seat.on_heard(frames.is_empty());
        if frames.is_empty() {
            self.count_probe()?;
            self.owes_probe |= self.index < self.shared.me;
        }
        while !frames.is_empty() {
            match Frame::read(&mut frames)? {
                Frame::Piece { lane, total, bytes } => {
                    self.intakes[lane as usize].take_piece(total, bytes)?;
                }
                Frame::Ping => self.warmth.on_ping(self.heard_at)?,
                Frame::Pong => self.warmth.on_pong(self.heard_at)?,
                Frame::Padding(_) => self.warmth.on_padding()?,
                Frame::Knock if self.index < self.shared.me => {
                    return Err(Violation("a dialer knocks"));
                }
                Frame::Knock => {
                    self.count_probe()?;
                    self.probe();
                }
                Frame::Grant { lane, credit } => {
                    self.outbox(|outbox| outbox.grant(lane, credit))?
                }
            }
        }
        Ok(())
    }

    /// Everything else is paced by credit.
    fn count_probe(&mut self) -> Result<(), Violation> {
        self.probes_heard = self.probes_heard.saturating_add(1);
        let due = SHORTEST_PAUSE * self.probes_heard.saturating_sub(SPARE_PROBES);
        if due > 2 * self.since.elapsed() { Err(Violation("too many probes")) } else { Ok(()) }
    }

    /// Moves messages to the inbox, until there are no more or it has to wait in line.
    fn deliver(&mut self, cx: &mut Context, lane: Lane) {
        let line = &self.shared.lines[lane as usize];
        let (intake, turn) = (&mut self.intakes[lane as usize], &mut self.turns[lane as usize]);
        while intake.has_message() {
            let at_once = if turn.is_none() { line.try_enter() } else { None };
            let place = at_once.map_or_else(
                // Were tokio to make us yield here, we would not have joined the line.
                || turn.get_or_insert_with(|| unconstrained(line.enter()).boxed()).poll_unpin(cx),
                Poll::Ready,
            );
            let Poll::Ready(place) = place else { return };
            *turn = None;
            match intake.deliver() {
                Some(message) => place.deliver((self.index, message)),
                None => _ = self.shared.metrics.dropped[lane as usize].inc(),
            }
        }
    }

    fn write(&mut self, cx: &mut Context) -> io::Result<()> {
        if !self.unsent.is_empty() {
            let unsent = std::mem::take(&mut self.unsent);
            let written = self.write_some(cx, &unsent)?;
            if written < unsent.len() {
                self.unsent = unsent;
                self.unsent.drain(..written);
                return Ok(());
            }
        }
        OUTGOING.with_borrow_mut(|record| {
            for _ in 0..TURN_BYTES / RECORD_BYTES {
                if !self.finalize_next(record) {
                    return Ok(());
                }
                let written = self.write_some(cx, record)?;
                if written < record.len() {
                    self.unsent = record[written..].to_vec();
                    return Ok(());
                }
            }
            cx.waker().wake_by_ref();
            Ok(())
        })
    }

    /// Puts all that is due, or as much as fits, into one record. False if nothing is.
    fn finalize_next(&mut self, record: &mut Vec<u8>) -> bool {
        record.clear();
        record.resize(LENGTH_BYTES, 0);
        if std::mem::take(&mut self.owes_probe) {
            self.sending.seal(record);
            return true;
        }
        if self.peer.seat.take_knock() {
            Frame::Knock.write(record);
        }
        for (lane, intake) in Lane::ALL.into_iter().zip(&mut self.intakes) {
            if let Some(credit) = intake.take_grant() {
                Frame::Grant { lane, credit }.write(record);
            }
        }
        self.warmth.signal(&self.shared.season, record, self.sent_at, Instant::now());
        self.outbox(|outbox| {
            if record.len() > LENGTH_BYTES || !outbox.awaits_the_beat() {
                outbox.fill(record, LENGTH_BYTES + RECORD_BYTES, self.shared.beat.is_on());
            }
        });
        if record.len() == LENGTH_BYTES {
            self.warmth.pad(record);
        }
        let is_due = record.len() > LENGTH_BYTES;
        if is_due {
            self.sending.seal(record);
        }
        is_due
    }

    /// Writes until the socket is full, in which case it will wake us.
    fn write_some(&mut self, cx: &mut Context, bytes: &[u8]) -> io::Result<usize> {
        let mut written = 0;
        while written < bytes.len() {
            match Pin::new(&mut self.stream).poll_write(cx, &bytes[written..])? {
                Poll::Pending => break,
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(more) => written += more,
            }
            self.sent_at = Instant::now();
            self.shared.metrics.writes.inc();
        }
        self.shared.metrics.sent_bytes.inc_by(written as u64);
        Ok(written)
    }

    fn outbox<T>(&self, change: impl FnOnce(&mut Outbox) -> T) -> T {
        change(self.peer.outbox.lock().as_mut().expect("a connection has an outbox"))
    }
}

impl Drop for Connection<'_> {
    fn drop(&mut self) {
        *self.peer.outbox.lock() = None;
        self.peer.seat.on_left();
        self.shared.metrics.connected.dec();
    }
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(stream);
        socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED))?;
        // Bulk data waits in our queues, where urgent messages can pass it, not in the kernel's.
        socket.set_tcp_notsent_lowat(RECORD_BYTES as u32)?;
    }
    Ok(())
}
