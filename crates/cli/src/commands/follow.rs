use super::gateway::listen;
use crate::network;
use lattice_gateway::Following;
use lattice_http::server::{Door, TlsFiles};
use lattice_protocol::ChainName;
use std::{net::SocketAddr, num::NonZeroU32, path::PathBuf};

/// Keep a chain's whole history, and serve it to anybody. It needs no key, and takes no posts
#[derive(clap::Args)]
pub struct Args {
    chain: ChainName,
    /// The network's genesis file
    #[arg(long, value_name = "FILE", env = "LATTICE_GENESIS")]
    genesis: PathBuf,
    /// Where it keeps what it has seen of the network
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Where it keeps the blocks. By default `archive` in the data directory
    #[arg(long, value_name = "DIR")]
    archive: Option<PathBuf>,
    /// Another follower, from which it takes what it lacks. Validators have only the last day
    #[arg(long, value_name = "URL")]
    from: Option<String>,
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7491")]
    listen: SocketAddr,
    /// How often one address may read. Each block of history counts as one
    #[arg(long, value_name = "COUNT", default_value = "2000")]
    reads_per_second: NonZeroU32,
    #[command(flatten)]
    tls: crate::tls::Options,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    lattice_node::logs::init();
    let chain = (network::validator_set(&args.genesis)?, args.chain);
    let tls = args.tls.files()?.map(TlsFiles::watch).transpose()?;
    let archive = args.archive.unwrap_or_else(|| args.data.join("archive"));
    let following = Following { source: args.from };
    listen(args.listen, |listener| {
        let door = Door { listener, tls, reads_per_second: Some(args.reads_per_second) };
        following.serve(chain, [args.data, archive], door)
    })
}
