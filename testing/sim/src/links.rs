//! Links with bandwidth, delay and queues. No I/O and no clock: the caller says what time it is.
//!
//! A message is cut into pieces. Each piece queues for its sender's uplink, travels for half a
//! round trip, and queues for its receiver's downlink. As with one TCP connection to each peer, a
//! link is shared equally among the peers that have something waiting, and only within one peer's
//! share does an urgent lane go first. There is no slow start and no retransmission.

use crate::Hardware;
use lattice_net::Lane;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

const PIECE_BYTES: usize = 16 << 10;
/// The headers of a frame, a record, TCP and IP.
const OVERHEAD_BYTES: usize = 90;

/// As in the real mesh, a lane to one peer takes a burst, but little once its queue has stalled.
const BURST_BYTES: usize = 8 << 20;
const STALLED_BYTES: usize = 256 << 10;
const STALLED_AFTER: Duration = Duration::from_secs(2);

const UP: usize = 0;
const DOWN: usize = 1;

/// A message's way. Machines are numbered from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Route {
    pub from: usize,
    pub to: usize,
    pub lane: Lane,
}

struct Piece<T> {
    route: Route,
    bytes: usize,
    sent: Duration,
    /// Only on a message's last piece.
    cargo: Option<T>,
}

/// One direction of one machine's link, with self-clocked fair queueing.
struct Port<T> {
    /// By peer, and then by lane.
    waiting: BTreeMap<usize, [VecDeque<Piece<T>>; 4]>,
    /// Each waiting peer, by how many bytes a busy peer will have had when its next piece is done.
    turns: BTreeSet<(usize, usize)>,
    served: usize,
    busy: bool,
}

impl<T> Port<T> {
    fn new() -> Self {
        Self { waiting: BTreeMap::new(), turns: BTreeSet::new(), served: 0, busy: false }
    }

    fn push(&mut self, peer: usize, piece: Piece<T>) {
        if !self.waiting.contains_key(&peer) {
            self.turns.insert((self.served + piece.bytes, peer));
        }
        self.waiting.entry(peer).or_default()[piece.route.lane as usize].push_back(piece);
    }

    fn pop(&mut self) -> Option<Piece<T>> {
        let (served, peer) = self.turns.pop_first()?;
        self.served = served;
        let lanes = self.waiting.get_mut(&peer)?;
        let piece = lanes.iter_mut().find_map(VecDeque::pop_front);
        match lanes.iter().find_map(VecDeque::front) {
            Some(next) => _ = self.turns.insert((served + next.bytes, peer)),
            None => _ = self.waiting.remove(&peer),
        }
        piece
    }

    fn queue(&self, peer: usize, lane: Lane) -> impl Iterator<Item = &Piece<T>> {
        self.waiting.get(&peer).into_iter().flat_map(move |lanes| &lanes[lane as usize])
    }
}

enum Event<T> {
    Sent(Route, usize, T),
    /// The piece has passed a port, in this direction.
    Passed(usize, Piece<T>),
    /// The piece has reached its receiver's downlink.
    Reached(Piece<T>),
}

/// All machines' links. `T` is what a message delivers.
pub struct Links<T> {
    hardware: Hardware,
    ports: Vec<[Port<T>; 2]>,
    /// By time, and then the order of their making.
    events: BTreeMap<(Duration, u64), Event<T>>,
    counter: u64,
    /// Messages that found their queue full.
    pub dropped: u64,
}

impl<T> Links<T> {
    pub fn new(hardware: Hardware, machines: usize) -> Self {
        let ports = (0..machines).map(|_| [Port::new(), Port::new()]).collect();
        Self { hardware, ports, events: BTreeMap::new(), counter: 0, dropped: 0 }
    }

    pub fn send(&mut self, at: Duration, route: Route, bytes: usize, cargo: T) {
        self.schedule(at, Event::Sent(route, bytes, cargo));
    }

    /// When [`Self::advance`] next has something to do.
    pub fn due(&self) -> Option<Duration> {
        self.events.first_key_value().map(|(key, _)| key.0)
    }

    /// Gives what has arrived by `now`, in the order of arrival.
    pub fn advance(&mut self, now: Duration) -> Vec<T> {
        let one_way = Duration::from_millis(self.hardware.round_trip_ms) / 2;
        let mut arrived = Vec::new();
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= now) {
            let ((at, _), event) = next.remove_entry();
            match event {
                Event::Sent(route, ..) if self.is_full(at, route) => self.dropped += 1,
                Event::Sent(route, bytes, cargo) => self.enqueue(at, route, bytes, cargo),
                Event::Passed(UP, piece) => {
                    self.serve_next(at, piece.route.from, UP);
                    self.schedule(at + one_way, Event::Reached(piece));
                }
                Event::Reached(piece) => {
                    let Route { from, to, .. } = piece.route;
                    self.ports[to][DOWN].push(from, piece);
                    self.wake(at, to, DOWN);
                }
                Event::Passed(_, piece) => {
                    self.serve_next(at, piece.route.to, DOWN);
                    arrived.extend(piece.cargo);
                }
            }
        }
        arrived
    }

    /// What waits at the receiver counts too, because TCP would have kept it at the sender.
    fn is_full(&self, now: Duration, Route { from, to, lane }: Route) -> bool {
        let (down, up) = (&self.ports[to][DOWN], &self.ports[from][UP]);
        let mut queue = down.queue(from, lane).chain(up.queue(to, lane)).peekable();
        let stalled = queue.peek().is_some_and(|oldest| oldest.sent + STALLED_AFTER < now);
        let bytes: usize = queue.map(|piece| piece.bytes).sum();
        bytes >= if stalled { STALLED_BYTES } else { BURST_BYTES }
    }

    fn enqueue(&mut self, sent: Duration, route: Route, mut bytes: usize, cargo: T) {
        let port = &mut self.ports[route.from][UP];
        let piece = |bytes, cargo| Piece { route, bytes: bytes + OVERHEAD_BYTES, sent, cargo };
        while bytes > PIECE_BYTES {
            port.push(route.to, piece(PIECE_BYTES, None));
            bytes -= PIECE_BYTES;
        }
        port.push(route.to, piece(bytes, Some(cargo)));
        self.wake(sent, route.from, UP);
    }

    fn wake(&mut self, now: Duration, machine: usize, direction: usize) {
        if !self.ports[machine][direction].busy {
            self.serve_next(now, machine, direction);
        }
    }

    fn serve_next(&mut self, now: Duration, machine: usize, direction: usize) {
        let port = &mut self.ports[machine][direction];
        let next = port.pop();
        port.busy = next.is_some();
        if let Some(piece) = next {
            let takes = Duration::from_nanos(piece.bytes as u64 * 8000 / self.hardware.mbit_s);
            self.schedule(now + takes, Event::Passed(direction, piece));
        }
    }

    fn schedule(&mut self, at: Duration, event: Event<T>) {
        self.counter += 1;
        self.events.insert((at, self.counter), event);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: usize = 1_000_000;

    /// Sends (from, to, lane, bytes) at once on links of 1 MB/s and 100 ms, and gives the
    /// millisecond at which each arrives.
    fn arrivals(messages: &[(usize, usize, Lane, usize)]) -> Vec<Option<u128>> {
        let mut links = Links::new(Hardware { round_trip_ms: 100, mbit_s: 8, checkers: 1 }, 4);
        for (id, &(from, to, lane, bytes)) in messages.iter().enumerate() {
            links.send(Duration::ZERO, Route { from, to, lane }, bytes, id);
        }
        let mut times = vec![None; messages.len()];
        while let Some(due) = links.due() {
            links.advance(due).into_iter().for_each(|id| times[id] = Some(due.as_millis()));
        }
        times
    }

    fn are_about(times: &[Option<u128>], expected: &[u128]) -> bool {
        let near = |(time, &ms): (&Option<u128>, &u128)| time.unwrap().abs_diff(ms) <= 40;
        times.iter().zip(expected).all(near)
    }

    #[test]
    fn each_direction_of_each_link_is_shared() {
        let bulk = |from, to| (from, to, Lane::Bulk, MB);
        assert!(are_about(&arrivals(&[bulk(0, 1), bulk(1, 0), bulk(2, 3)]), &[1050; 3]));
        assert!(are_about(&arrivals(&[bulk(0, 1), bulk(0, 2)]), &[2050; 2]));
        assert!(are_about(&arrivals(&[bulk(1, 0), bulk(2, 0)]), &[2050; 2]));
        assert!(are_about(&arrivals(&[bulk(0, 1), bulk(0, 1)]), &[1050, 2050]));
    }

    #[test]
    fn a_vote_overtakes_a_bundle_and_a_full_queue_drops() {
        let (bundle, vote) = ((0, 1, Lane::Bulk, 5 * MB), (0, 1, Lane::Engine, 100));
        let times = arrivals(&[bundle, bundle, bundle, vote]);
        assert!(times[1].is_some() && times[2].is_none(), "{times:?}");
        assert!(are_about(&times[3..], &[70]), "{times:?}");
    }
}
