mod queue;

use crate::{network, secrets};
use anyhow::{Context, ensure};
use lattice_http::server::{Door, TlsFiles};
use lattice_protocol::ChainName;
use std::{
    env::VarError,
    net::SocketAddr,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};
use tokio::net::TcpListener;

/// Serve a chain's team: take bundles over HTTP, sign them, and see them to finality
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    task: Option<Task>,
    #[command(flatten)]
    serve: IfServing,
    #[command(flatten)]
    tls: crate::tls::Options,
}

#[derive(clap::Subcommand)]
enum Task {
    #[command(subcommand)]
    Queue(queue::Step),
}

#[derive(clap::Args)]
struct Serve {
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
    // a new follower, before the first block is a day old. See `journal/decisions/gateway/history-and-archives.md`.
    #[arg(long, value_name = "DIR")]
    archive: Option<PathBuf>,
    /// Any address but loopback needs a token, and HTTPS or --plain-http
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7490")]
    listen: SocketAddr,
    /// Listen beyond loopback without HTTPS, although whoever is on the path can then read the token
    // It spares a certificate. It is off because whoever reads the token can have blocks signed. Turn
    // it on where the path is private or encrypted already, as in a container behind a proxy. See
    // `journal/decisions/network/tokens-in-plain-text.md`.
    #[arg(long, env = "LATTICE_PLAIN_HTTP")]
    plain_http: bool,
    /// Holds the bearer token that requests must carry. LATTICE_GATEWAY_TOKEN may hold it instead.
    /// By default it is `token` in the data directory, which the first start makes
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Unless a token is given, sign for anybody who can connect. Only on loopback, and never behind a proxy
    // It spares callers a header. It is off because any user of the machine, and anybody behind a proxy
    // on it, could have blocks signed. Turn it on for throwaway keys. See
    // `journal/bugs/bug-1240-gateway-signs-for-anybody.md`.
    #[arg(long, env = "LATTICE_NO_TOKEN")]
    no_token: bool,
    /// Sign the block with this number, if the gateway waits for it, although another may be stored in
    /// its place, or is queued there in a damaged file. Queued blocks above that are dropped
    // It ends a wait for silent validators, which no timer ends. It is off because the new block may
    // be the sibling of a stored one, and only one of them can be final. Turn it on for one start,
    // when the gateway's 503 asks for it and you can neither bring those validators back nor post
    // the block again. The time that it saves was not measured. See
    // `journal/bugs/bug-13-gateway-lost-disk.md`.
    #[arg(long, value_name = "NUMBER")]
    force_block: Option<u64>,
    /// Take the messages that these chains send to this one, or those of `all`. Others' are only kept
    // It is off because any chain can send, and a stranger's messages would take room in the blocks.
    // Name the chains that the rules listen to. See `journal/decisions/gateway/messages.md`.
    #[arg(long, value_name = "NAME,NAME")]
    senders: Option<lattice_gateway::Senders>,
}

/// A plain `Option` would take a variable of the environment for the wish to serve, and demand the rest.
struct IfServing(Option<Serve>);

impl clap::FromArgMatches for IfServing {
    fn from_arg_matches(given: &clap::ArgMatches) -> Result<Self, clap::Error> {
        given.contains_id("chain").then(|| Serve::from_arg_matches(given)).transpose().map(Self)
    }

    fn update_from_arg_matches(&mut self, given: &clap::ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(given).map(|new| *self = new)
    }
}

impl clap::Args for IfServing {
    fn augment_args(command: clap::Command) -> clap::Command {
        Serve::augment_args(command)
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        Serve::augment_args_for_update(command)
    }
}

/// Rules, encoding and proofs have threads of their own. The allocator keeps freed memory for each
/// thread, so with one for each core, readers made a gateway grow by hundreds of megabytes.
const MOST_THREADS: usize = 4;

fn token(args: &Serve) -> anyhow::Result<Option<String>> {
    let token = match (&args.token_file, std::env::var("LATTICE_GATEWAY_TOKEN")) {
        (Some(path), _) => read_token(path)?,
        (None, Err(VarError::NotPresent)) if args.no_token => return Ok(None),
        (None, Err(VarError::NotPresent)) => own_token(&args.data)?,
        (None, given) => given.ok().context("LATTICE_GATEWAY_TOKEN is not text")?,
    };
    ensure!(!token.trim().is_empty(), "the token is empty");
    Ok(Some(token.trim().into()))
}

fn own_token(data: &Path) -> anyhow::Result<String> {
    let path = data.join("token");
    if !path.exists() {
        lattice_gateway::vet_format(data)?;
        let token = format!("{:032x}\n", rand::random::<u128>());
        lattice_files::make_folder(data)
            .and_then(|()| lattice_files::create(&path, token.as_bytes(), lattice_files::PRIVATE))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    read_token(&path)
}

/// Whoever has the token can have blocks signed. Its group may, since a producer may run as another user.
fn read_token(path: &Path) -> anyhow::Result<String> {
    let (token, name) = (network::read_text(path)?, path.display());
    let mode = path.metadata()?.permissions().mode() & 0o777;
    ensure!(
        mode & 0o006 == 0,
        "others can use the token file {name} (mode {mode:o}); run `chmod o= {name}`"
    );
    Ok(token)
}

pub fn run(Args { task, serve: IfServing(args), tls }: Args) -> anyhow::Result<()> {
    match (task, args) {
        (Some(Task::Queue(step)), _) => queue::run(step),
        (None, args) => serve(args.context("it needs --genesis, --chain, --key and --data")?, tls),
    }
}

fn serve(args: Serve, tls: crate::tls::Options) -> anyhow::Result<()> {
    lattice_node::logs::init();
    let (validator_set, producer) =
        (network::validator_set(&args.genesis)?, secrets::read(&args.key)?);
    let token = token(&args)?;
    let tls = tls.files()?.map(TlsFiles::watch).transpose()?;
    // Without a token, nothing makes such an address acceptable, and `serve` says so.
    ensure!(
        token.is_none() || tls.is_some() || args.listen.ip().is_loopback() || args.plain_http,
        "{} is not loopback, so the token would cross the network in plain text. Give \
         --tls-certificate and --tls-key, or --plain-http if nobody else can read that network",
        args.listen
    );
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
    listen(args.listen, |listener| lattice_gateway::serve(config, Door { tls, ..listener.into() }))
}

/// Serves until a signal comes.
pub(super) fn listen<F: Future<Output = Result<(), lattice_gateway::Error>>>(
    address: SocketAddr,
    serve: impl FnOnce(TcpListener) -> F,
) -> anyhow::Result<()> {
    let threads = std::thread::available_parallelism()?.get().min(MOST_THREADS);
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    runtime.worker_threads(threads).enable_all().build()?.block_on(async {
        let listener = TcpListener::bind(address).await.with_context(|| {
            format!("cannot listen on {address}; free that port, or give another to --listen")
        })?;
        let stop = lattice_node::stop_signal()?;
        let runtimes = [tokio::runtime::Handle::current()];
        // All that it has accepted is on disk, so it may stop at any moment.
        tokio::select! {
            ended = serve(listener) => Ok(ended?),
            () = stop => Ok(()),
            never = lattice_node::keep_disk_threads(&runtimes) => match never {},
        }
    })
}
