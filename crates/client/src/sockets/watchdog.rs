//! Finding out that a path has stopped carrying a connection, although it carries new ones.
//!
//! A firewall that has forgotten the connection does that, and so does a tunnel that drops large packets.
//! No time limit could tell either from a queue on our own link. But a new connection waits in that
//! queue too, so one is raced against the old. A validator can stage all this, so it never
//! affects another address.

use super::{
    loss::Losses,
    system::{Sending, sending},
};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    net::TcpStream,
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

const FORGOTTEN: &str =
    "the path has stopped carrying an open connection, as after a firewall's restart";
const TOO_LARGE: &str = "the path drops large packets, so smaller ones are sent from now on";

const LOOK_GAP: Duration = Duration::from_millis(50);
const PROBE_TIME: Duration = Duration::from_secs(1);
/// Timeouts in a row after which a connection is given up. Each takes twice as long as the last.
const TIMEOUTS: u8 = 2;
/// The same in the middle of an upload, where congestion is likelier and starting again costs more.
const TIMEOUTS_UNDER_WAY: u8 = 4;
/// That is one that has had several segments in flight, without a timeout, at so many looks. A dead one
/// has fewer before its first timeout, unless its round trip is long.
const LOOKS_UNDER_WAY: u32 = 20;
/// A connection that worked so lately has hardly been forgotten.
const LATELY: Duration = Duration::from_secs(1);
/// What fits into any tunnel that carries IPv6, and then into any path.
const SEGMENT_BYTES: [u32; 2] = [1200, 536];

pub(crate) fn is_cut(why: &str) -> bool {
    [FORGOTTEN, TOO_LARGE].contains(&why)
}

/// The paths that have an open connection, or need small packets.
static PATHS: Mutex<BTreeMap<SocketAddr, Kept>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Kept {
    /// Why its open connections were last given up.
    cuts: Weak<watch::Sender<&'static str>>,
    /// How often its packets were too large.
    shrunk: usize,
}

/// The way to one address, as it was when a connection was opened.
pub(super) struct Path {
    to: SocketAddr,
    cuts: Arc<watch::Sender<&'static str>>,
    shrunk: usize,
}

pub(super) struct Watched {
    pub stream: TcpStream,
    has_bbr: bool,
    heard: Mutex<Instant>,
    /// Since the last read.
    written: AtomicUsize,
    has_written: Notify,
}

impl Watched {
    pub fn new(stream: TcpStream, has_bbr: bool) -> Self {
        let heard = Mutex::new(Instant::now());
        Self { stream, has_bbr, heard, written: 0.into(), has_written: Notify::new() }
    }

    pub fn note_read(&self) {
        *self.heard.lock() = Instant::now();
        self.written.store(0, Relaxed);
    }

    pub fn note_write(&self, bytes: usize) {
        self.written.fetch_add(bytes, Relaxed);
        self.has_written.notify_one();
    }
}

impl Path {
    pub fn to(to: SocketAddr) -> Self {
        let mut paths = PATHS.lock();
        if !paths.contains_key(&to) && paths.len().is_power_of_two() {
            paths.retain(|_, it| it.shrunk > 0 || it.cuts.strong_count() > 0);
        }
        let kept = paths.entry(to).or_default();
        let cuts = kept.cuts.upgrade().unwrap_or_default();
        kept.cuts = Arc::downgrade(&cuts);
        Self { to, cuts, shrunk: kept.shrunk }
    }

    pub fn segment_bytes(&self) -> Option<u32> {
        SEGMENT_BYTES.into_iter().take(self.shrunk).next_back()
    }

    /// Ends when this connection, or another to its address, is given up.
    pub fn watch(self, watched: Arc<Watched>) -> impl Future<Output = &'static str> {
        let mut cuts = self.cuts.subscribe();
        async move {
            tokio::select! {
                biased;
                _ = cuts.changed() => {}
                why = self.stall(&watched) => self.cut(why),
            }
            // Otherwise the kernel would go on sending for minutes.
            _ = socket2::SockRef::from(&watched.stream).set_linger(Some(Duration::ZERO));
            *cuts.borrow()
        }
    }

    fn cut(&self, why: &'static str) {
        if why == TOO_LARGE {
            PATHS.lock().entry(self.to).or_default().shrunk = self.shrunk + 1;
        }
        tracing::warn!(to = %self.to, "{why}");
        self.cuts.send_replace(why);
    }

    async fn stall(&self, watched: &Watched) -> &'static str {
        let mut losses = (!watched.has_bbr).then(|| Losses::new(sending(&watched.stream)));
        loop {
            watched.has_written.notified().await;
            let was_alive = watched.heard.lock().elapsed() < LATELY;
            let mut sound_looks = 0;
            loop {
                sleep(LOOK_GAP).await;
                let now @ Sending { in_flight, timeouts, .. } = sending(&watched.stream);
                losses.iter_mut().for_each(|it| it.note(now));
                sound_looks += u32::from(in_flight > 2 && timeouts == 0);
                let enough =
                    if sound_looks < LOOKS_UNDER_WAY { TIMEOUTS } else { TIMEOUTS_UNDER_WAY };
                if in_flight == 0 {
                    break;
                } else if timeouts > 0 && self.is_dead(watched, enough).await {
                    let smaller =
                        SEGMENT_BYTES.get(self.shrunk).map_or(usize::MAX, |it| *it as usize);
                    let is_large = watched.written.load(Relaxed) > smaller;
                    return if was_alive && is_large { TOO_LARGE } else { FORGOTTEN };
                }
            }
        }
    }

    /// Whether a segment that was sent again after a new connection had worked is lost too.
    async fn is_dead(&self, watched: &Watched, enough: u8) -> bool {
        let began = Instant::now();
        if !matches!(timeout(PROBE_TIME, TcpStream::connect(self.to)).await, Ok(Ok(_))) {
            sleep(PROBE_TIME.saturating_sub(began.elapsed())).await;
            return false;
        }
        let (round_trip, timeouts) = (began.elapsed(), || sending(&watched.stream).timeouts);
        let enough = enough.max(timeouts().saturating_add(1));
        while (1..enough).contains(&timeouts()) {
            sleep(LOOK_GAP).await;
        }
        sleep(round_trip * 2 + LOOK_GAP).await;
        timeouts() >= enough
    }
}
