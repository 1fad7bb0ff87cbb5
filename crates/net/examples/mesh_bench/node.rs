//! One process of the benchmark. It takes an order a line on stdin, and answers each with a line.

use bytes::Bytes;
use commonware_runtime::{Runner, Spawner, Supervisor, tokio::Context};
use lattice_net::{Inbox, Lane, Links, Network, To, mesh};
use lattice_protocol::{Digest, Seed, SigningKey, ValidatorIndex};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    net::SocketAddr,
    path::Path,
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    time::{interval, sleep},
};

/// How a node joins the network under test.
pub type Join = fn(&Context, SocketAddr, mesh::Config) -> anyhow::Result<Network>;

/// Every `every_ms`, each node picks `peers` at random and sends each `count` messages of `bytes`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Load {
    pub every_ms: u64,
    pub peers: usize,
    pub count: usize,
    pub bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub enum Instruction {
    Connect,
    /// Sends the load for this many seconds, with a timed vote every so often.
    Send(Load, u64),
    Report,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Tally {
    pub sent: u64,
    pub received: u64,
    pub vote_delays_us: Vec<u64>,
}

fn now_us() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

pub fn run(join: Join, me: usize, nodes: usize, port: u16, dir: &Path) -> anyhow::Result<()> {
    let key = |index: usize| SigningKey::new(&Seed(Digest::of("bench", &(index as u64)).0));
    let address = |index: usize| SocketAddr::from(([127, 0, 0, 1], port + index as u16));
    let members = (0..nodes).map(|index| (key(index).public(), address(index).to_string()));
    let config = mesh::Config {
        namespace: b"bench".into(),
        identity: key(me),
        members: members.collect(),
        padding_bytes: None,
    };
    let runtime = commonware_runtime::tokio::Config::new()
        .with_worker_threads(1)
        .with_storage_directory(dir.join(me.to_string()));
    commonware_runtime::tokio::Runner::new(runtime).start(|context| async move {
        let network = join(&context, address(me), config)?;
        context.child("orders").spawn(move |_| obey(network, me, nodes)).await?
    })
}

async fn obey(Network { links, inboxes }: Network, me: usize, nodes: usize) -> anyhow::Result<()> {
    let tally = Arc::new(Mutex::new(Tally::default()));
    for (lane, inbox) in Lane::ALL.into_iter().zip(inboxes) {
        tokio::spawn(count(lane, inbox, tally.clone()));
    }
    let others: Vec<_> = (0..nodes).filter(|i| *i != me).map(|i| i as ValidatorIndex).collect();
    let mut orders = BufReader::new(tokio::io::stdin()).lines();
    while let Some(order) = orders.next_line().await? {
        let mut answer = Tally::default();
        match serde_json::from_str(&order)? {
            Instruction::Connect => {
                while !others.iter().all(|peer| links.connected(*peer)) {
                    sleep(Duration::from_millis(50)).await;
                }
            }
            Instruction::Send(load, seconds) => {
                answer.sent = send(&*links, &others, load, seconds).await
            }
            Instruction::Report => answer = std::mem::take(&mut tally.lock()),
        }
        println!("{}", serde_json::to_string(&answer)?);
    }
    Ok(())
}

async fn count(lane: Lane, mut inbox: Inbox, tally: Arc<Mutex<Tally>>) {
    while let Some((_, message)) = inbox.recv().await {
        match message.first_chunk().filter(|_| lane == Lane::Engine) {
            Some(sent) => tally.lock().vote_delays_us.push(now_us() - u64::from_le_bytes(*sent)),
            None => tally.lock().received += 1,
        }
    }
}

async fn send(links: &dyn Links, others: &[ValidatorIndex], load: Load, seconds: u64) -> u64 {
    use rand::seq::IndexedRandom;
    let lane = if load.bytes > 4096 { Lane::Bulk } else { Lane::Duty };
    let (message, end) =
        (Bytes::from(vec![7; load.bytes]), Instant::now() + Duration::from_secs(seconds));
    sleep(Duration::from_millis(rand::random_range(0..load.every_ms))).await;
    let (mut ticks, mut next_vote) =
        (interval(Duration::from_millis(load.every_ms)), Instant::now());
    let mut sent = 0;
    while ticks.tick().await.into_std().max(Instant::now()) < end {
        let peers: Vec<_> = others.sample(&mut rand::rng(), load.peers).copied().collect();
        for _ in 0..load.count {
            links.send(To::Some(peers.clone()), lane, message.clone());
        }
        sent += (peers.len() * load.count) as u64;
        // The vote follows the load to the same peer, so it has all of it to overtake.
        if let Some(peer) = peers.first().filter(|_| Instant::now() >= next_vote) {
            links.send(To::One(*peer), Lane::Engine, now_us().to_le_bytes().to_vec().into());
            next_vote = Instant::now() + Duration::from_millis(others.len() as u64 * 2);
        }
    }
    sent
}
