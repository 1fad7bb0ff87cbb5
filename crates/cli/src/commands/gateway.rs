use crate::{network, secrets};
use anyhow::{Context, ensure};
use lattice_http::server::{Door, TlsFiles};
use lattice_protocol::ChainName;
use std::{net::SocketAddr, path::PathBuf};
use tokio::net::TcpListener;

/// Serve a chain's team: take bundles over plain HTTP, sign them, and see them to finality
#[derive(clap::Args)]
pub struct Args {
    /// The network's genesis file
    #[arg(long, value_name = "FILE", env = "LATTICE_GENESIS")]
    genesis: PathBuf,
    /// The chain whose blocks it hands in
    #[arg(long, value_name = "NAME")]
    chain: ChainName,
    /// The key file of one of the chain's producers
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Where it keeps the blocks that it has accepted
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Keep the chain's final bundles and proofs in this folder for good, and answer from it
    // A follower can then rebuild the chain's state after the validators have deleted its blocks. It is
    // off because the folder grows without limit. Turn it on at two gateways of any chain that may get
    // a new follower, before the first block is a day old. See `journal/history-and-archives.md`.
    #[arg(long, value_name = "DIR")]
    archive: Option<PathBuf>,
    /// Any address but loopback needs a token
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7490")]
    listen: SocketAddr,
    #[command(flatten)]
    tls: crate::tls::Options,
    /// Holds the bearer token that requests must carry. LATTICE_GATEWAY_TOKEN may hold it instead
    // A token keeps strangers from having blocks signed. It is off because the default address is
    // loopback. Turn it on for any other address, or if others can log in to the machine. Nothing
    // was measured, and no journal entry covers it.
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Sign the block with this number, if it is the next, although another may be stored in its place
    // It ends a wait for silent validators, which no timer ends. It is off because the new block may
    // be the sibling of a stored one, and only one of them can be final. Turn it on for one start,
    // when the gateway's 503 asks for it and you can neither bring those validators back nor post
    // the block again. The time that it saves was not measured. See
    // `journal/bug-13-gateway-lost-disk.md`.
    #[arg(long, value_name = "NUMBER")]
    force_block: Option<u64>,
    /// Fetch and keep the messages that these chains send to this one, or those of `all`
    // It is off because any chain can send, and a stranger's messages would take room on the disk and
    // in the blocks. Name the chains that the rules listen to. See `journal/messages.md`.
    #[arg(long, value_name = "NAME,NAME")]
    senders: Option<lattice_gateway::Senders>,
}

/// Rules, encoding and proofs have threads of their own. The allocator keeps freed memory for each
/// thread, so with one for each core, readers made a gateway grow by hundreds of megabytes.
const MOST_THREADS: usize = 4;

pub fn run(args: Args) -> anyhow::Result<()> {
    lattice_node::logs::init();
    let token = match &args.token_file {
        Some(path) => Some(network::read_text(path)?),
        None => std::env::var("LATTICE_GATEWAY_TOKEN").ok(),
    };
    let token = token.map(|token| token.trim().to_owned());
    ensure!(token.as_deref() != Some(""), "the token is empty");
    let (validator_set, producer) =
        (network::validator_set(&args.genesis)?, secrets::read(&args.key)?);
    let tls = args.tls.files()?.map(TlsFiles::watch).transpose()?;
    let config = lattice_gateway::Config {
        validator_set,
        chain: args.chain,
        producer,
        data: args.data,
        token,
        force_block: args.force_block,
        archive: args.archive,
        senders: args.senders.unwrap_or_default(),
    };
    let threads = std::thread::available_parallelism()?.get().min(MOST_THREADS);
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(threads).enable_all().build()?.block_on(async {
        let listener = TcpListener::bind(args.listen).await.with_context(|| {
            format!("cannot listen on {}; free that port, or give another to --listen", args.listen)
        })?;
        let stop = lattice_node::stop_signal()?;
        // All that it has accepted is on disk, so it may stop at any moment.
        tokio::select! {
            ended = lattice_gateway::serve(config, Door { tls, ..listener.into() }) => Ok(ended?),
            () = stop => Ok(()),
        }
    })
}
