//! The same `Links` on commonware-p2p's `lookup` network, under the mesh's own benchmark.
//!
//!     cargo run --release -- --nodes 600
//!
//! `BURST` sets the quota of the two loaded lanes and each connection's mailbox. Both are allocated
//! up front, and both must hold a whole burst.

#[path = "../../../crates/host/examples/mesh_bench/driver.rs"]
mod driver;
#[path = "../../../crates/host/examples/mesh_bench/node.rs"]
mod node;

use anyhow::Context as _;
use bytes::Bytes;
use commonware_cryptography::{ChaCha20Poly1305, ed25519::PublicKey};
use commonware_p2p::{
    Address, AddressableManager, CheckedSender, LimitedSender, Receiver, Recipients, Sender,
    authenticated::lookup,
};
use commonware_runtime::{Quota, Supervisor, tokio::Context};
use commonware_stream::{
    cups::{self, Cups},
    sake::{self, Sake},
};
use commonware_utils::{NZU32, NZUsize, ordered::Map};
use lattice_host::{Lane, Links, MAX_MESSAGE_BYTES, Network, To, mesh};
use lattice_protocol::ValidatorIndex;
use parking_lot::Mutex;
use std::{
    collections::{HashMap, HashSet},
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

struct P2p<S> {
    keys: Vec<PublicKey>,
    /// One for each lane, and one more that is only asked who is connected.
    senders: Vec<Mutex<S>>,
    connected: Mutex<(Instant, HashSet<PublicKey>)>,
    _oracle: lookup::Oracle<PublicKey>,
}

impl<S: Sender<PublicKey = PublicKey> + LimitedSender> Links for P2p<S> {
    fn send(&self, to: To, lane: Lane, message: Bytes) {
        let key = |index: ValidatorIndex| self.keys[usize::from(index)].clone();
        let to = match to {
            To::One(index) => Recipients::One(key(index)),
            To::Some(indices) => Recipients::Some(indices.into_iter().map(key).collect()),
            To::Others => Recipients::All,
        };
        self.senders[lane as usize].lock().send(to, message, lane != Lane::Bulk);
    }

    fn connected(&self, peer: ValidatorIndex) -> bool {
        let mut connected = self.connected.lock();
        if connected.0.elapsed() > Duration::from_millis(200) {
            let mut probe = self.senders[4].lock();
            let peers = probe.check(Recipients::All).map(|checked| checked.recipients());
            *connected = (Instant::now(), peers.into_iter().flatten().collect());
        }
        connected.1.contains(&self.keys[usize::from(peer)])
    }
}

fn join(context: &Context, listen: SocketAddr, mesh: mesh::Config) -> anyhow::Result<Network> {
    let burst: u32 = std::env::var("BURST").map_or(Ok(64), |burst| burst.parse())?;
    let mut members = Vec::new();
    for (key, address) in &mesh.members {
        let address = Address::from(address.parse::<SocketAddr>()?);
        members.push((key.parsed().context("a bad key")?, address));
    }
    let handshake = Sake {
        signer: mesh.identity.parsed(),
        synchrony_bound: Duration::from_secs(5),
        max_handshake_age: Duration::from_secs(10),
        version: sake::Version::V1,
    };
    let mut config = lookup::Config::local(
        Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
        &mesh.namespace,
        listen,
        NZUsize!(members.len()),
        MAX_MESSAGE_BYTES as u32,
        NZUsize!(burst as usize),
    );
    config.dial_frequency = Duration::from_millis(20);
    config.allowed_handshake_rate_per_ip = Quota::per_second(NZU32!(1_000));
    config.allowed_handshake_rate_per_subnet = Quota::per_second(NZU32!(1_000));
    config.peer_connection_cooldown = Duration::from_secs(1);
    config.ping_frequency = Duration::from_secs(50);
    config.tracked_peer_sets = NZUsize!(1);
    let (mut network, mut oracle) = lookup::Network::new(context.child("network"), config);
    let keys: Vec<_> = members.iter().map(|(key, _)| key.clone()).collect();
    oracle.track(0, Map::<_, Address>::from_iter_dedup(members));

    let indices: Arc<HashMap<_, ValidatorIndex>> =
        Arc::new(keys.iter().cloned().zip(0..).collect());
    let quota = |burst| Quota::per_second(NZU32!(1_000_000)).allow_burst(NZU32!(burst));
    let mut senders = Vec::new();
    let inboxes = Lane::ALL.map(|lane| {
        let burst = if lane < Lane::Duty { 8 } else { burst };
        let (sender, mut receiver) = network.register(lane as u64, quota(burst));
        senders.push(Mutex::new(sender));
        let ((inbox, messages), indices) = (tokio::sync::mpsc::channel(64), indices.clone());
        tokio::spawn(async move {
            while let Ok((from, message)) = receiver.recv().await {
                _ = inbox.send((indices[&from], message.into())).await;
            }
        });
        messages
    });
    senders.push(Mutex::new(network.register(4, quota(1)).0));
    network.start();
    let connected = Mutex::new((Instant::now(), HashSet::new()));
    Ok(Network { links: Arc::new(P2p { keys, senders, connected, _oracle: oracle }), inboxes })
}

fn main() -> anyhow::Result<()> {
    driver::main(join)
}
