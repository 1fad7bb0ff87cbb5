//! What messages cost their senders' and their receivers' event loops.

use crate::{Hosts, cpu, net::GRAIN};
use std::{mem::replace, time::Duration};

pub struct MessageCosts {
    /// A validator with cores of its own has other threads for its sockets.
    sockets: Option<Sockets>,
    validators: usize,
}

struct Sockets {
    message: Duration,
    /// For each pair, when the sender last wrote and when the receiver last read.
    last_calls: Vec<[Duration; 2]>,
}

impl Sockets {
    /// A message that shares its system call with the one before costs a seventh. A byte costs 1 ns.
    fn price(&self, bytes: usize, shares_call: bool) -> Duration {
        let fixed = if shares_call { self.message / 7 } else { self.message };
        fixed + Duration::from_nanos(bytes as u64)
    }
}

impl MessageCosts {
    pub fn new(hosts: Option<Hosts>, validators: usize) -> Self {
        let sockets = hosts.map(|hosts| Sockets {
            message: Duration::from_micros(hosts.message_us),
            last_calls: vec![Default::default(); validators * validators],
        });
        Self { sockets, validators }
    }

    /// Only for the socket. The rest is charged as the message is made.
    pub fn sent(&mut self, from: usize, to: usize, bytes: usize, now: Duration) -> Duration {
        let pair = from * self.validators + to;
        let socket = self.sockets.as_mut().map(|sockets| {
            let last = replace(&mut sockets.last_calls[pair][0], now);
            sockets.price(bytes, last == now)
        });
        socket.unwrap_or_default()
    }

    pub fn received(&mut self, from: usize, to: usize, bytes: usize, now: Duration) -> Duration {
        let pair = from * self.validators + to;
        let socket = self.sockets.as_mut().map(|sockets| {
            let last = replace(&mut sockets.last_calls[pair][1], now);
            sockets.price(bytes, now <= last + GRAIN)
        });
        let own_ns = cpu::loop_ns(cpu::RECEIVED_NS + (cpu::RECEIVED_BYTE_NS * bytes as f64) as u64);
        Duration::from_nanos(own_ns) + socket.unwrap_or_default()
    }
}
