//! The listening socket, where anyone may call.
//!
//! A member's greeting travels right behind its connection, and proves it at once. The rest of its
//! handshake runs in a place that is that member's alone. So strangers can only crowd the callers
//! whose greeting has not arrived, and those are shared out by address.

use super::{
    Shared,
    greeting::{self, Greeting},
    handshake, rivals,
};
use crate::sockets::Callers;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    io::{self, Read},
    net::{IpAddr, Ipv6Addr},
    sync::Arc,
    time::Duration,
};
use tokio::{
    io::AsyncReadExt,
    net::TcpStream,
    task::{AbortHandle, JoinSet},
    time::{Instant, sleep, sleep_until, timeout},
};

/// Callers whose greeting has not arrived, beyond one for each member.
const SPARE_CALLERS: usize = 256;
/// A handshake costs the listener more than its caller, so each place begins one no more often.
const HANDSHAKE_GAP: Duration = Duration::from_millis(250);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

/// The most sockets that the listener holds open.
pub fn files(members: usize) -> usize {
    3 * members + SPARE_CALLERS
}

/// In IPv6 one machine has a whole /64 to choose from.
fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(long) => Ipv6Addr::from_bits(long.to_bits() >> 64 << 64).into(),
        short => short,
    }
}

/// One member's handshakes. A later one takes the place of the one before.
#[derive(Default)]
struct Places {
    newest_us: u64,
    /// Where its newest greeting came from, or else its address in the genesis.
    source: Option<IpAddr>,
    fresh: Place,
    /// For a greeting that is no newer than the last. A replay must not disturb the member, and a
    /// member whose clock went back must still get in.
    stale: Place,
}

/// Each has a pace of its own, so that replays cannot use up the member's.
#[derive(Default)]
struct Place {
    handshake: Option<AbortHandle>,
    begins: Option<Instant>,
}

impl Place {
    /// When the next handshake may begin. It takes over the turn of one that is still waiting, so
    /// that nobody is refused and no queue forms.
    fn next_turn(&mut self) -> Instant {
        let now = Instant::now();
        *self.begins.insert(match self.begins {
            Some(turn) if turn > now => turn,
            Some(last) => now.max(last + HANDSHAKE_GAP),
            None => now,
        })
    }
}

struct Listener {
    shared: Arc<Shared>,
    members: Vec<Places>,
    /// Callers whose greeting has not arrived, oldest first.
    silent: BTreeMap<IpAddr, VecDeque<(u64, AbortHandle)>>,
    calls: u64,
    greetings: JoinSet<io::Result<(TcpStream, IpAddr, [u8; greeting::BYTES])>>,
    handshakes: JoinSet<()>,
}

pub async fn serve(shared: Arc<Shared>, mut socket: Callers) {
    let places = |ip: Option<IpAddr>| Places { source: ip.map(source), ..Places::default() };
    let members = shared.peers.iter().map(|peer| places(peer.ip())).collect();
    let mut listener = Listener {
        shared,
        members,
        silent: Default::default(),
        calls: 0,
        greetings: Default::default(),
        handshakes: Default::default(),
    };
    loop {
        // A task that was aborted keeps its socket until it has been joined.
        let members = listener.members.len();
        let has_room = listener.greetings.len() <= members + SPARE_CALLERS
            && listener.handshakes.len() <= 2 * members;
        tokio::select! {
            biased;
            Some(_) = listener.handshakes.join_next() => {}
            Some(ended) = listener.greetings.join_next() => match ended {
                Ok(Ok((stream, from, bytes))) => listener.greeted(stream, from, &bytes),
                Ok(Err(cause)) => refuse(&listener.shared, &cause),
                Err(_) => refuse(&listener.shared, &io::Error::other(format!(
                    "over {} callers had not greeted", members + SPARE_CALLERS
                ))),
            },
            accepted = socket.accept(), if has_room => match accepted {
                Ok((stream, from)) => listener.accepted(stream, source(from.ip())),
                Err(cause) => {
                    tracing::warn!(%cause, "accept failed");
                    sleep(PAUSE_AFTER_ERROR).await;
                }
            },
        }
    }
}

fn refuse(shared: &Shared, cause: &io::Error) {
    tracing::debug!(%cause, "refused a caller");
    shared.metrics.refused.inc();
}

impl Listener {
    fn accepted(&mut self, mut stream: TcpStream, from: IpAddr) {
        // This asks the kernel itself. A flood could push the caller out before a task first ran.
        let mut bytes = [0; greeting::BYTES];
        let arrived = (&*socket2::SockRef::from(&stream)).read(&mut bytes).unwrap_or(0);
        if arrived == bytes.len() {
            return self.greeted(stream, from, &bytes);
        }
        let task = self.greetings.spawn(async move {
            timeout(handshake::TIMEOUT, stream.read_exact(&mut bytes[arrived..])).await??;
            Ok((stream, from, bytes))
        });
        self.calls += 1;
        self.silent.entry(from).or_default().push_back((self.calls, task));
        let limit = self.members.len() + SPARE_CALLERS;
        if self.greetings.len() > limit || self.calls.is_multiple_of(limit as u64) {
            self.silent.retain(|_, callers| {
                callers.retain(|(_, task)| !task.is_finished());
                !callers.is_empty()
            });
        }
        if self.greetings.len() > limit {
            self.evict();
        }
    }

    /// Hangs up on the oldest caller from the address that has most, beyond one for each member.
    fn evict(&mut self) {
        let mut kept = BTreeMap::<_, usize>::new();
        for source in self.members.iter().filter_map(|member| member.source) {
            *kept.entry(source).or_default() += 1;
        }
        let fullest = self.silent.iter_mut().max_by_key(|(from, callers)| {
            let surplus = callers.len().saturating_sub(kept.get(from).copied().unwrap_or(0));
            (surplus, Reverse(callers.front().map(|&(call, _)| call)))
        });
        if let Some((_, task)) = fullest.and_then(|(_, callers)| callers.pop_front()) {
            task.abort();
        }
    }

    fn greeted(&mut self, mut stream: TcpStream, source: IpAddr, bytes: &[u8; greeting::BYTES]) {
        let greeting @ Greeting { from, sent_us, .. } = match greeting::check(&self.shared, bytes) {
            Ok(greeting) => greeting,
            Err(cause) => return refuse(&self.shared, &cause),
        };
        let member = &mut self.members[usize::from(from)];
        let is_fresh = sent_us > member.newest_us;
        let place = if is_fresh {
            (member.newest_us, member.source) = (sent_us, Some(source));
            &mut member.fresh
        } else {
            &mut member.stale
        };
        let shared = self.shared.clone();
        if from > shared.me {
            shared.peers[usize::from(from)].reconnected();
            let task = self.handshakes.spawn(async move {
                if rivals::admit(&shared, (&greeting, is_fresh), &mut stream).await.is_ok() {
                    // A reset leaves no socket in TIME_WAIT at either end.
                    let _ = socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO));
                }
            });
            place.handshake.replace(task).inspect(AbortHandle::abort);
            return;
        }
        let turn = place.next_turn();
        let task = self.handshakes.spawn(async move {
            sleep_until(turn).await;
            let answer = Box::pin(handshake::answer(&shared, (&greeting, is_fresh), stream));
            match timeout(handshake::TIMEOUT, answer).await.unwrap_or_else(|late| Err(late.into()))
            {
                Ok(session) => shared.peers[usize::from(from)].arrived(session),
                Err(cause) => refuse(&shared, &cause),
            }
        });
        place.handshake.replace(task).inspect(AbortHandle::abort);
    }
}
