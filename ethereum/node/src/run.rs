//! `lattice-evm run`: starts a node's threads, and ends when one of them fails.

use crate::gateway::{self, Gateway};
use crate::{chain::Chain, follow, pool::Journal, producer::Producer, rpc, standing::Standing};
use anyhow::{Context, Result, anyhow};
use ethrex_common::Address;
use lattice_protocol::{ChainName, ValidatorSet};
use std::sync::{Arc, mpsc};
use std::{net::SocketAddr, panic::AssertUnwindSafe, path::PathBuf, time::Instant};
use tokio::signal::unix::{SignalKind, signal};

#[derive(clap::Args)]
pub struct Args {
    /// The directory that `lattice-evm init` has founded
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The relay network's genesis file. Every finality proof is verified against it
    #[arg(long, value_name = "FILE", env = "LATTICE_GENESIS")]
    genesis: PathBuf,
    /// The chain's name on the relay
    #[arg(long, value_name = "NAME")]
    chain: ChainName,
    /// The chain's gateway. For blocks that are over a day old, it needs an archive
    #[arg(long, value_name = "URL")]
    gateway: reqwest::Url,
    /// Holds the gateway's token, unless it needs none
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Send the token to another machine by http://, although whoever is on the path can read it
    // It spares the gateway a certificate. Turn it on only where the path is private or encrypted
    // already. See `journal/decisions/network/tokens-in-plain-text.md`.
    #[arg(long, env = "LATTICE_PLAIN_HTTP")]
    plain_http: bool,
    /// Produce the chain's blocks, and pay their tips to this address. Without it, the node only follows
    #[arg(long, value_name = "ADDRESS")]
    produce: Option<Address>,
    /// Where it serves JSON-RPC, over HTTP and WebSocket
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8545")]
    listen: SocketAddr,
}

impl Args {
    fn genesis(&self) -> Result<Arc<ValidatorSet>> {
        let (name, json) = (self.genesis.display(), lattice_files::read_text(&self.genesis));
        let json = json.with_context(|| format!("cannot read {name}"))?;
        let genesis = ValidatorSet::from_json(json.as_bytes());
        genesis.with_context(|| format!("{name} is no genesis of a relay network"))
    }
}

pub fn run(args: Args) -> Result<()> {
    let genesis = args.genesis()?;
    let path = gateway::Path::new(args.gateway, args.token_file, args.plain_http)?;
    let (gateway, chain) =
        (Arc::new(Gateway::new(path, args.chain)), Arc::new(Chain::open(&args.data)?));
    let listener = crate::wait(tokio::net::TcpListener::bind(args.listen));
    let listener = listener.with_context(|| format!("cannot listen on {}", args.listen))?;
    let (tips, address) = (chain.tips(), listener.local_addr()?);
    tracing::info!(
        latest = tips.latest.number,
        finalized = tips.finalized,
        "serving http://{address}"
    );

    let (ended, end) = mpsc::channel();
    let new = |to| Arc::new(Producer::new(chain.clone(), gateway.clone(), to));
    let producer = args.produce.map(new);
    if let Some(producer) = &producer {
        let (journal, chain) = (Journal::open(&chain, &args.data), chain.clone());
        let journal = journal.context("cannot keep the waiting transactions")?;
        start("pool", &ended, move || journal.keep(&chain))?;
        let jobs = [Producer::watch_terms, Producer::build, Producer::post, Producer::watch_posts];
        for (job, name) in jobs.into_iter().zip(["terms", "build", "post", "watch"]) {
            let producer = producer.clone();
            start(name, &ended, move || job(&producer))?;
        }
    }
    let standing = Arc::new(Standing::since(Instant::now()));
    let watched = (standing.clone(), chain.clone(), gateway.clone());
    start("standing", &ended, move || watched.0.watch(&watched.1, &watched.2))?;
    let node = Arc::new(rpc::Node::new(chain.clone(), producer, standing.clone()));
    start("rpc", &ended, move || crate::wait(rpc::serve(listener, node)))?;
    let writer = chain.clone();
    start("write", &ended, move || writer.keep_writing())?;
    start("follow", &ended, move || follow::run(&chain, &gateway, &genesis, &standing))?;
    start("signals", &ended, || crate::wait(stop_signal()))?;
    end.recv()?
}

pub async fn stop_signal() -> Result<()> {
    let (mut term, mut int) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    tokio::select! {
        _ = term.recv() => Ok(()),
        _ = int.recv() => Ok(()),
    }
}

fn start(
    name: &'static str,
    ended: &mpsc::Sender<Result<()>>,
    job: impl FnOnce() -> Result<()> + Send + 'static,
) -> Result<()> {
    let (ended, runtime) = (ended.clone(), tokio::runtime::Handle::current());
    let thread = std::thread::Builder::new().name(name.into());
    thread.spawn(move || {
        let _context = runtime.enter();
        let outcome = std::panic::catch_unwind(AssertUnwindSafe(job));
        _ = ended
            .send(outcome.unwrap_or_else(|_| Err(anyhow!("the thread `{name}` has panicked"))));
    })?;
    Ok(())
}
