//! One key that runs in two processes.
//!
//! They would vote against each other. So a peer stays with the process that it has, for as long as
//! that answers, and tells the other that its place is taken. A process that has merely restarted
//! finds its place free: at once if its old socket was closed, and else after `ANSWER_TIME`
//! without a record. While a dead process's records are still arriving, nobody can tell, so the caller must try again.

use super::{
    Shared,
    greeting::{self, Greeting},
    liveness::ANSWER_TIME,
    peer::SHORTEST_PAUSE,
};
use lattice_protocol::ValidatorIndex;
use parking_lot::Mutex;
use std::{
    io,
    sync::atomic::{AtomicBool, AtomicU8, AtomicU32, AtomicU64, Ordering::Relaxed},
};
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    sync::Notify,
    time::{Instant, sleep_until, timeout},
};

/// A dead process's last probe can still be on its way, and pass for one answer.
const REFUSALS: u32 = 2;

/// What has come from the connected process since another called with its key.
const NOTHING: u8 = 0;
const DATA: u8 = 1;
const ANSWER: u8 = 2;

/// What is known of the processes at both ends of one pair.
#[derive(Default)]
pub struct Seat {
    /// The peer's process, if it has dialed us.
    boot: AtomicU64,
    owes_knock: AtomicBool,
    knocked_at: Mutex<Option<Instant>>,
    heard: AtomicU8,
    left: Notify,
    was_reported: AtomicBool,
    /// How often the peer has turned us away since it last took us.
    refusals: AtomicU32,
}

impl Seat {
    pub fn on_dialed_by(&self, boot: u64) {
        self.boot.store(boot, Relaxed);
    }

    pub fn on_connected(&self) {
        self.refusals.store(0, Relaxed);
        self.was_reported.store(false, Relaxed);
    }

    /// Probes and their answers are the empty records.
    pub fn on_heard(&self, is_empty: bool) {
        self.heard.fetch_max(if is_empty { ANSWER } else { DATA }, Relaxed);
    }

    /// Whether the connected process is alive, once it has had its time to answer. It fails if that is open.
    fn is_alive(&self) -> io::Result<bool> {
        match self.heard.load(Relaxed) {
            DATA => {
                Err(io::Error::other("the records of another process with its key still arrive"))
            }
            heard => Ok(heard == ANSWER),
        }
    }

    pub fn on_left(&self) {
        self.left.notify_waiters();
    }

    /// Greetings can be replayed, and too many knocks would break the connection.
    async fn knock(&self) {
        let last = *self.knocked_at.lock();
        if let Some(last) = last {
            sleep_until(last + 2 * SHORTEST_PAUSE).await;
        }
        *self.knocked_at.lock() = Some(Instant::now());
        self.owes_knock.store(true, Relaxed);
    }

    pub fn take_knock(&self) -> bool {
        self.owes_knock.swap(false, Relaxed)
    }

    pub fn is_taken_from_us(&self) -> bool {
        self.refusals.load(Relaxed) >= REFUSALS
    }
}

/// Turns the caller away if another process with its key is connected, and answers.
pub async fn admit(
    shared: &Shared,
    (greeting, is_fresh): (&Greeting, bool),
    stream: &mut TcpStream,
) -> io::Result<()> {
    let (from, peer) = (greeting.from, &shared.peers[usize::from(greeting.from)]);
    let (seat, has_dialed) = (&peer.seat, from < shared.me);
    let left = seat.left.notified();
    if !peer.is_connected() || has_dialed && seat.boot.load(Relaxed) == greeting.boot {
        return Ok(());
    }
    seat.heard.store(NOTHING, Relaxed);
    // The other kind of call, a reconnect request, has us probe already.
    if has_dialed {
        seat.knock().await;
        peer.waker.wake();
    }
    if timeout(ANSWER_TIME, left).await.is_ok() || !seat.is_alive()? {
        return Ok(());
    }
    stream.write_all(&greeting::refusal(shared, from, &greeting.bytes)?).await?;
    // A reconnect request that has crossed our own call comes from the process that we have.
    if has_dialed && is_fresh {
        shared.metrics.second_processes.inc();
        if !seat.was_reported.swap(true, Relaxed) {
            tracing::warn!("the key of validator {from} runs in two places; the second is refused");
        }
    }
    Err(io::Error::other("another process has its key"))
}

/// Fails if `answer`, the first bytes that a peer has sent back, turns our `greeting` away.
pub fn heed(
    shared: &Shared,
    peer: ValidatorIndex,
    greeting: &[u8],
    answer: &[u8],
) -> io::Result<()> {
    if greeting::refusal(shared, peer, greeting)? != *answer {
        return Ok(());
    }
    shared.peers[usize::from(peer)].seat.refusals.fetch_add(1, Relaxed);
    Err(io::Error::other("another process has our key"))
}

/// Bug 4052.
#[cfg(test)]
#[test]
fn data_without_an_answer_neither_frees_a_place_nor_shows_a_second_process() {
    let after = |records: &[bool]| {
        let seat = Seat::default();
        records.iter().for_each(|is_empty| seat.on_heard(*is_empty));
        seat.is_alive().ok()
    };
    assert_eq!(
        [&[][..], &[false; 2], &[false, true, false]].map(after),
        [Some(false), None, Some(true)]
    );
}
