//! Mutated requests to a simulated validator's real HTTP server, over loopback.
//!
//! The server has threads and a clock of its own, so unlike all else here this does not replay
//! exactly. A failure shows the request instead.

use super::{clients::real_chain_updates, json};
use crate::{Failure, Setup, Summary, Violation, World, simulate};
use lattice_adversary::Mutator;
use lattice_node::api;
use lattice_protocol::{Candidate, Entry, SignedChainUpdate, SigningKey, encode};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use std::{
    io::{self, Read, Write},
    net::{SocketAddr, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

const CLIENTS: u64 = 8;

/// Many mutants are unfinished requests, or long polls, and are rightly never answered.
const TIMEOUT: Duration = Duration::from_millis(20);

/// `{}` stands for a number, `{id}` for a block and `{chain}` for a chain.
const READS: [&str; 20] = [
    "/v1/blocks/{id}?until=saved&wait_ms={}",
    "/v1/blocks/{id}/bundle",
    "/v1/blocks/{id}/proof?wait_ms={}",
    "/v1/blocks/{id}/ruling?wait_ms={}",
    "/v1/chains",
    "/v1/chains/{chain}",
    "/v1/chains/{chain}/rules?number={}",
    "/v1/chains/{chain}/final/{}",
    "/v1/chains/{chain}/events",
    "/v1/admission",
    "/v1/status",
    "/v1/validators",
    "/v1/disputes",
    "/v1/offences",
    "/v1/events",
    "/v1/checks",
    "/v1/relay/headers?from={}&to={}",
    "/v1/relay/{}",
    "/v1/genesis",
    "/readyz",
];

/// Real things to make requests of.
struct Stock {
    block: Arc<crate::Truth>,
    next: Arc<crate::Truth>,
    candidate: Candidate,
    chain_update: SignedChainUpdate,
}

/// Sends `requests` mutants to validator 0 of four.
pub fn over_http(seed: u64, requests: u64) -> Result<Summary, Failure> {
    simulate(&Setup::new(seed, 4), async |world| {
        let stock = Arc::new(stock(world, seed).await);
        let panicked = Arc::new(AtomicBool::new(false));
        let (server, address) = serve(world, panicked.clone()).expect("a port on loopback");
        let client = |i| {
            let (stock, rng) = (stock.clone(), ChaCha8Rng::seed_from_u64(seed * CLIENTS + i));
            thread::spawn(move || pester(address, &stock, rng, requests.div_ceil(CLIENTS)))
        };
        let clients: Vec<_> = (0..CLIENTS).map(client).collect();
        while !clients.iter().all(thread::JoinHandle::is_finished) {
            world.run_for(1).await;
            thread::sleep(Duration::from_millis(1));
        }
        drop(server);
        for client in clients {
            match client.join().expect("clients do not panic") {
                Ok(sent) => world.count("HTTP requests that were answered", sent),
                Err(violation) => world.checker().report(violation),
            }
        }
        if panicked.load(Relaxed) {
            world.checker().report(Violation::Panicked);
        }
        world.run_heights(3).await;
    })
}

/// The status code with which validator 0 answers a well-formed `GET`.
pub async fn get(world: &mut World, path: &str) -> Option<u16> {
    let request = format!("GET {path} HTTP/1.1\r\nHost: here\r\n\r\n");
    let line = Server::new(world).ok()?.ask(world, request.into(), 12).await?;
    line.get(9..)?.parse().ok()
}

/// Validator 0's HTTP server, on a real socket.
pub struct Server {
    _runtime: tokio::runtime::Runtime,
    pub address: SocketAddr,
}

impl Server {
    pub fn new(world: &World) -> io::Result<Self> {
        serve(world, Arc::default()).map(|(_runtime, address)| Self { _runtime, address })
    }

    /// Sends `request`, and runs the world until `most` bytes have come or the server has closed.
    pub async fn ask(&self, world: &mut World, request: Vec<u8>, most: u64) -> Option<String> {
        let address = self.address;
        let client = thread::spawn(move || {
            let (mut stream, mut answer) = (TcpStream::connect(address).ok()?, String::new());
            stream.write_all(&request).ok()?;
            stream.take(most).read_to_string(&mut answer).ok().map(|_| answer)
        });
        while !client.is_finished() {
            // Time stops once a promise is broken, so no answer would come.
            if !world.checker().is_content() {
                return None;
            }
            world.run_for(1).await;
            thread::sleep(Duration::from_millis(1));
        }
        client.join().ok()?
    }
}

async fn stock(world: &mut World, seed: u64) -> Stock {
    let block = world.finalize_one(0).await;
    let (handle, mut candidate) = (world.handle(0).expect("it is up"), None);
    for height in 1..=handle.state().height() {
        let entries =
            handle.consensus().block(height).await.into_iter().flat_map(|one| one.0.entries);
        candidate = entries.fold(candidate, |found, entry| match entry {
            Entry::Candidate(candidate) => Some(*candidate),
            _ => found,
        });
    }
    let chain_update = real_chain_updates(world, &mut ChaCha8Rng::seed_from_u64(seed)).remove(0);
    Stock {
        next: world.producers[0].make(block.header.body.tip(), None),
        block,
        candidate: candidate.expect("the block was included"),
        chain_update: SignedChainUpdate::new(
            world.validator_set(),
            &SigningKey::new(&world.registrar),
            chain_update,
        ),
    }
}

fn serve(
    world: &World,
    panicked: Arc<AtomicBool>,
) -> io::Result<(tokio::runtime::Runtime, SocketAddr)> {
    let server = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .on_thread_start(move || crate::process::note_panics(panicked.clone()))
        .enable_all()
        .build()?;
    let listener = server.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))?;
    let (address, handle) = (listener.local_addr()?, world.handle(0).expect("it is up"));
    server.spawn(async move {
        api::serve(listener, api::router(handle, Arc::new(String::new), None)).await
    });
    Ok((server, address))
}

fn pester(
    address: SocketAddr,
    stock: &Stock,
    mut rng: ChaCha8Rng,
    count: u64,
) -> Result<u64, Violation> {
    let mut answered = 0;
    for _ in 0..count {
        let request = request(&mut rng, stock);
        let fooled =
            |what: &str| Violation::Fooled(what.into(), request.escape_ascii().to_string());
        let mut stream = TcpStream::connect(address).map_err(|_| fooled("the server is gone"))?;
        let mut status = [0; 12];
        let answer = stream
            .set_read_timeout(Some(TIMEOUT))
            .and_then(|()| stream.write_all(&request))
            .and_then(|()| stream.read_exact(&mut status));
        answered += u64::from(answer.is_ok());
        if status.ends_with(b" 500") {
            return Err(fooled("the server failed"));
        }
    }
    Ok(answered)
}

fn request(rng: &mut ChaCha8Rng, stock: &Stock) -> Vec<u8> {
    let mut header = encode(&stock.next.header);
    if rng.random() {
        header = Mutator::scramble(rng, &header, &[]);
    }
    let (method, path, body) = match rng.random_range(0..9) {
        0 => ("POST", "/v1/hand-in?backers=0,1,{}", stock.next.bundle.to_vec()),
        1 => ("POST", "/v1/candidates", json::mutant(rng, &stock.candidate)),
        2 => ("POST", "/v1/orders", json::mutant(rng, &stock.chain_update)),
        3 => {
            let line = format!("\0\0\x000,1,{} {}\n", json::edge(rng), hex::encode(&header));
            let body = [line.as_bytes(), &stock.next.bundle, &[0; 3]].concat();
            let body = if rng.random() { Mutator::scramble(rng, &body, &[]) } else { body };
            ("POST", "/v1/hand-in/ahead", body)
        }
        _ => ("GET", *READS.choose(rng).expect("routes"), Vec::new()),
    };
    let (id, chain) = (stock.block.id().to_string(), stock.block.header.body.chain.as_str());
    let mut head = format!(
        "{method} {path} HTTP/1.1\r\nhost: x\r\nlast-event-id: {{}}\r\nlattice-header: {}\r\n\
         content-length: {}",
        hex::encode(header),
        body.len(),
    );
    head = head.replace("{id}", &id).replace("{chain}", chain);
    while head.contains("{}") {
        head = head.replacen("{}", &json::edge(rng).to_string(), 1);
    }
    let head = if rng.random_ratio(1, 3) {
        Mutator::scramble(rng, head.as_bytes(), &[])
    } else {
        head.into()
    };
    [&head[..], b"\r\n\r\n", &body].concat()
}
