//! Some machines' ports, and the events at them.

use super::{agenda::Agenda, port::Port, tcp::Connection, *};
use crate::FastMap;
use lattice_scenario::slow_start::SEGMENT_BYTES;
use std::ops::Range;

pub(super) struct Part<T> {
    hardware: Hardware,
    first_machine: usize,
    ports: Vec<[Port<T>; 2]>,
    /// By sender and receiver. Only with slow start, and once it has carried more than a packet.
    connections: FastMap<(u16, u16), Connection<T>>,
    pub events: Agenda<Event<T>>,
    /// One of many parts is worked out this far ahead. So all that happens at a sender is put off
    /// by as much, and the way to the receiver is as much shorter.
    lead: Option<Duration>,
    /// Events for other parts, by machine and direction, and those from them.
    pub outbox: Vec<(u16, usize, (Duration, Event<T>))>,
    pub inbox: Vec<(Duration, Event<T>)>,
    pub arrivals: Vec<(Duration, Box<T>)>,
    pub dropped: u64,
}

impl<T> Part<T> {
    pub fn new(hardware: Hardware, machines: Range<usize>, lead: Option<Duration>) -> Self {
        let (first_machine, events) = (machines.start, Agenda::new());
        let ports = machines.map(|_| [UP, DOWN].map(|_| Port::new(hardware.sharing))).collect();
        let (connections, outbox, inbox, arrivals, dropped) = Default::default();
        Self {
            hardware,
            first_machine,
            ports,
            connections,
            events,
            lead,
            outbox,
            inbox,
            arrivals,
            dropped,
        }
    }

    fn port(&mut self, machine: u16, direction: usize) -> &mut Port<T> {
        &mut self.ports[usize::from(machine) - self.first_machine][direction]
    }

    pub fn send(&mut self, at: Duration, sent: Event<T>) {
        self.events.add(at + self.lead.unwrap_or_default(), sent);
    }

    /// An event at another machine, half a round trip later.
    fn pass_on(&mut self, now: Duration, machine: u16, direction: usize, event: Event<T>) {
        let at = now + Duration::from_millis(self.hardware.round_trip_ms) / 2;
        let Some(lead) = self.lead else { return self.events.append(at, event) };
        let at = if direction == UP { at + lead } else { at - lead };
        self.outbox.push((machine, direction, (at, event)));
    }

    /// `downlinks` has a part for each machine, unless this one has all ports.
    pub fn work_until(&mut self, now: Duration, downlinks: &[Self]) {
        self.inbox.sort_by_key(|(at, _)| *at);
        self.inbox.drain(..).for_each(|(at, event)| self.events.append(at, event));
        while let Some((at, event)) = self.events.take(now) {
            match event {
                Event::Sent(route, ..) if self.is_full(at, route, downlinks) => self.dropped += 1,
                Event::Sent(route, bytes, cargo) => self.enqueue(at, route, bytes, cargo),
                Event::Passed(UP, piece) => {
                    self.serve_next(at, piece.route.from, UP);
                    self.pass_on(at, piece.route.to, DOWN, Event::Reached(piece));
                }
                Event::Reached(piece) => {
                    let Route { from, to, .. } = piece.route;
                    self.port(to, DOWN).push(from, piece);
                    self.wake(at, to, DOWN);
                }
                Event::Passed(_, piece) => {
                    self.serve_next(at, piece.route.to, DOWN);
                    if piece.window_bytes > 0 {
                        let acknowledged = Event::Acknowledged(piece.route, piece.window_bytes);
                        self.pass_on(at, piece.route.from, UP, acknowledged);
                    }
                    self.arrivals.extend(piece.cargo.map(|cargo| (at, cargo)));
                }
                Event::Acknowledged(route, bytes) => {
                    self.connection(at, route).acknowledge(bytes as usize);
                    self.release(at, route);
                }
            }
        }
    }

    /// What waits at the receiver counts too, because TCP would have kept it at the sender.
    fn is_full(&self, now: Duration, Route { from, to, lane }: Route, downlinks: &[Self]) -> bool {
        let receiver = downlinks.get(usize::from(to)).unwrap_or(self);
        let down = &receiver.ports[usize::from(to) - receiver.first_machine][DOWN];
        let up = &self.ports[usize::from(from) - self.first_machine][UP];
        let pieces = down.queue(from, lane).chain(up.queue(to, lane));
        let uncut = self.connections.get(&(from, to)).into_iter().flat_map(|one| one.waiting(lane));
        let mut queue = pieces
            .map(|piece| (piece.sent, piece.bytes as usize))
            .chain(uncut.map(|message| (message.sent, message.bytes)))
            .peekable();
        let stalled = queue.peek().is_some_and(|&(oldest, _)| oldest + STALLED_AFTER < now);
        let bytes: usize = queue.map(|(_, bytes)| bytes).sum();
        bytes >= if stalled { STALLED_BYTES } else { BURST_BYTES }
    }

    fn enqueue(&mut self, sent: Duration, route: Route, bytes: usize, cargo: Box<T>) {
        let mut message = Message { route, bytes, sent, cargo: Some(cargo) };
        let mut is_blocked = false;
        if let Some(connection) = self.connections.get_mut(&(route.from, route.to)) {
            if !self.hardware.stays_warm {
                connection.wake(sent, Duration::from_millis(self.hardware.round_trip_ms));
            }
            is_blocked = connection.is_blocked();
        }
        // Most messages are a lone packet. Not following their acknowledgements saves much time.
        if self.hardware.slow_start && (bytes > SEGMENT_BYTES || is_blocked) {
            self.connection(sent, route).push(message);
            return self.release(sent, route);
        }
        while message.cargo.is_some() {
            self.port(route.from, UP).push(route.to, message.cut(PIECE_BYTES));
        }
        self.wake(sent, route.from, UP);
    }

    fn connection(&mut self, now: Duration, route: Route) -> &mut Connection<T> {
        self.connections.entry((route.from, route.to)).or_insert_with(|| Connection::new(now))
    }

    /// Gives the uplink all that the connection's window has room for.
    fn release(&mut self, now: Duration, route: Route) {
        while let Some(piece) = self.connection(now, route).release(now) {
            self.port(route.from, UP).push(route.to, piece);
        }
        self.wake(now, route.from, UP);
    }

    fn wake(&mut self, now: Duration, machine: u16, direction: usize) {
        if !self.port(machine, direction).busy {
            self.serve_next(now, machine, direction);
        }
    }

    fn serve_next(&mut self, now: Duration, machine: u16, direction: usize) {
        let port = self.port(machine, direction);
        let next = port.pop();
        port.busy = next.is_some();
        if let Some(piece) = next {
            let Hardware { mbit_s, uneven_percent, .. } = self.hardware;
            let percent =
                100 - uneven_percent + uneven_percent * (u64::from(machine) * 37 % 101) / 50;
            let takes = Duration::from_nanos(piece.bytes as u64 * 800_000 / (mbit_s * percent));
            let takes = takes + Duration::from_micros(self.hardware.packet_us);
            self.events.add(now + takes, Event::Passed(direction, piece));
        }
    }
}
