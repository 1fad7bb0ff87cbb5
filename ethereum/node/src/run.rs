//! `lattice-evm run`: starts a node's threads, and ends when one of them fails.

use crate::{chain::Chain, follow, gateway::Gateway, producer::Producer, rpc};
use anyhow::{Context, Result, anyhow};
use ethrex_common::Address;
use lattice_protocol::{ChainName, ValidatorSet};
use std::sync::{Arc, mpsc};
use std::{net::SocketAddr, panic::AssertUnwindSafe, path::PathBuf};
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
    /// Produce the chain's blocks, and pay their tips to this address. Without it, the node only follows
    #[arg(long, value_name = "ADDRESS")]
    produce: Option<Address>,
    /// Where it serves JSON-RPC, over HTTP and WebSocket
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8545")]
    listen: SocketAddr,
}

impl Args {
    fn gateway(&self) -> Result<Gateway> {
        let read = |path: &PathBuf| {
            lattice_files::read_text(path)
                .with_context(|| format!("cannot read {}", path.display()))
        };
        let validators =
            ValidatorSet::from_json(read(&self.genesis)?.as_bytes()).with_context(|| {
                format!("{} is no genesis of a relay network", self.genesis.display())
            })?;
        let token = self.token_file.as_ref().map(read).transpose()?;
        let token = token.map(|text| text.trim().into());
        Gateway::new(&self.gateway, token, self.chain.clone(), validators)
    }
}

pub fn run(args: Args) -> Result<()> {
    let (gateway, chain) = (Arc::new(args.gateway()?), Arc::new(Chain::open(&args.data)?));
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
        let jobs = [Producer::watch_terms, Producer::build, Producer::post, Producer::watch_posts];
        for (job, name) in jobs.into_iter().zip(["terms", "build", "post", "watch"]) {
            let producer = producer.clone();
            start(name, &ended, move || job(&producer))?;
        }
    }
    let node = Arc::new(rpc::Node::new(chain.clone(), producer));
    start("rpc", &ended, move || crate::wait(rpc::serve(listener, node)))?;
    let writer = chain.clone();
    start("write", &ended, move || writer.keep_writing())?;
    start("follow", &ended, move || follow::run(&chain, &gateway))?;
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
