//! A validator's end of the network.

use super::{Net, Packet};
use crate::{cpu, shards};
use bytes::Bytes;
use commonware_runtime::{Clock, deterministic::Context};
use lattice_net::{Lane, Links, To};
use lattice_protocol::ValidatorIndex;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

/// What a validator's own thread may read without waiting for the others.
#[derive(Default)]
pub(super) struct Outlet {
    /// Which of its runs is plugged in, or 0.
    pub run: AtomicU64,
    /// The cost of what has reached it since its event loop last ran.
    pub debt_ns: AtomicU64,
}

pub(super) struct Socket {
    pub net: Arc<Net>,
    pub clock: Context,
    pub me: ValidatorIndex,
    pub run: u64,
}

impl Links for Socket {
    fn send(&self, to: To, lane: Lane, bytes: Bytes) {
        let (net, from) = (self.net.clone(), self.me);
        if net.outlets[usize::from(from)].run.load(Relaxed) != self.run {
            return;
        }
        let peers = match to {
            To::One(peer) => vec![peer],
            To::Some(peers) => peers,
            To::Others => lattice_net::others(from, net.thresholds.size()).collect(),
        };
        cpu::spend(Duration::from_nanos(cpu::loop_ns(cpu::SENT_NS * peers.len() as u64)));
        // A message leaves only after the work that its sender did before sending it.
        let leaves = self.clock.current() + cpu::spent();
        shards::on_main(move || {
            // The main thread is up to a round behind a shard, and its meter is not the sender's.
            let ahead = leaves.duration_since(net.clock.current() + cpu::spent());
            let ahead = ahead.unwrap_or_default();
            let mut wires = net.wires.lock();
            cpu::unmetered(|| wires.taps.iter_mut().for_each(|tap| tap(from, lane, &bytes)));
            for to in peers {
                net.route(&mut wires, ahead, Packet { from, to, lane, bytes: bytes.clone() });
            }
        });
    }

    fn connected(&self, peer: ValidatorIndex) -> bool {
        self.net.outlets.get(usize::from(peer)).is_some_and(|outlet| outlet.run.load(Relaxed) != 0)
    }
}
