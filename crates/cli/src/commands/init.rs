use crate::secrets;
use anyhow::{Context, ensure};
use lattice_node::{Config, Identity, read_genesis};
use lattice_protocol::Member;
use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::PathBuf,
};

/// After the ceremony: found a validator's data directory and write its configuration
#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds genesis.json and validator.key
    home: PathBuf,
    /// The data directory [default: HOME/data]
    #[arg(long, env = "LATTICE_DATA")]
    data: Option<PathBuf>,
    /// Where to listen for other validators [default: the port on its card]
    #[arg(long)]
    listen: Option<SocketAddr>,
    /// Where to serve the API [default: loopback, at the port on its card]
    #[arg(long)]
    api: Option<SocketAddr>,
    /// This key has run before, on any disk: found nothing, so that it starts fenced
    // It keeps a key that has voted before from contradicting those votes. It is off because a
    // fenced validator waits for the others, so a new network could not start. Turn it on when both
    // the configuration and the data are lost. There is no gain to measure. See
    // `journal/operating.md` and `journal/restarts.md`.
    #[arg(long)]
    rejoin: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let path = args.home.join("config.toml");
    ensure!(
        !path.exists(),
        "{} exists, and a validator is founded only once. If its disk is lost, just start it",
        path.display()
    );
    let validator_set = read_genesis(&args.home.join("genesis.json"))?;
    validator_set.genesis().check_possession()?;
    let Identity { validator_set, me, .. } =
        Identity::new(validator_set, secrets::read(&args.home.join("validator.key"))?)?;
    let member = &validator_set.genesis().validators[usize::from(me)];
    let config = Config {
        genesis: "genesis.json".into(),
        keys: "validator.key".into(),
        data: args.data.map_or(Ok("data".into()), std::path::absolute)?,
        listen: args
            .listen
            .or_else(|| listen(member))
            .context("its card has no port; use --listen")?,
        api: args.api.unwrap_or_else(|| api(member)),
        checkers: None,
        threads: None,
        peers: Default::default(),
        tape: None,
    };
    if !args.rejoin {
        lattice_node::found(&args.home.join(&config.data))
            .context("if this validator was founded before, use --rejoin")?;
    }
    config.save(&path)?;
    println!("validator {me} is ready: lattice validator --config {}", path.display());
    Ok(())
}

fn port(address: &str) -> Option<u16> {
    address.rsplit_once(':')?.1.parse().ok()
}

/// A loopback card stays on loopback. Any other address may be behind a NAT, so it is not bound.
fn listen(member: &Member) -> Option<SocketAddr> {
    match member.address.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => Some(address),
        Ok(SocketAddr::V6(address)) => Some((IpAddr::from([0; 16]), address.port()).into()),
        _ => Some((Ipv4Addr::UNSPECIFIED, port(&member.address)?).into()),
    }
}

fn api(member: &Member) -> SocketAddr {
    let literal = member.api.trim_start_matches("http://").parse::<SocketAddr>().ok();
    let on_loopback = || Some((Ipv4Addr::LOCALHOST, port(&member.api)?).into());
    let literal = literal.filter(|address| address.ip().is_loopback());
    literal.or_else(on_loopback).unwrap_or_else(Config::default_api)
}
