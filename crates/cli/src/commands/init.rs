use crate::{output::waiting, secrets};
use anyhow::{Context, ensure};
use lattice_client::Client;
use lattice_http::server::TlsFiles;
use lattice_node::{Config, Identity, read_genesis};
use lattice_protocol::{Member, ValidatorSet};
use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    path::{Path, PathBuf},
    sync::Arc,
};

/// After the ceremony: found a validator's data directory and write its configuration
#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds genesis.json and validator.key
    home: PathBuf,
    /// The data directory [default: HOME/data]
    #[arg(long, env = "LATTICE_DATA")]
    data: Option<PathBuf>,
    #[command(flatten)]
    sockets: Sockets,
    /// This key has run before, on any disk: found nothing, so that it starts fenced
    // It keeps a key that has voted before from contradicting those votes. It is off because a
    // fenced validator waits for the others, so a new network could not start. Turn it on when both
    // the configuration and the data are lost. There is no gain to measure. See
    // `journal/decisions/network/operating.md` and `journal/decisions/consensus/restarts.md`.
    #[arg(long)]
    rejoin: bool,
}

#[derive(Clone, clap::Args)]
pub struct Sockets {
    /// Where to listen for other validators [default: the port on its card]
    #[arg(long)]
    listen: Option<SocketAddr>,
    /// Where to serve the API [default: the port on its card]. Behind a proxy, give a loopback address
    #[arg(long)]
    api: Option<SocketAddr>,
    #[command(flatten)]
    tls: crate::tls::Options,
    #[arg(skip)]
    former_tls: Option<TlsFiles>,
    #[arg(skip = Config::default_api())]
    pub behind_a_proxy: SocketAddr,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let path = args.home.join("config.toml");
    ensure!(
        !path.exists(),
        "{} exists, and a validator is founded only once. To change a setting, edit that file. If \
         its disk is lost, just start it",
        path.display()
    );
    let validator_set = read_genesis(&args.home.join("genesis.json"))?;
    validator_set.genesis().check_possession()?;
    ensure!(
        args.rejoin || validator_set.opening().is_none(),
        "this genesis follows another, so found its validator with `lattice change join` or \
         `lattice change accept`. If that was done before, use --rejoin"
    );
    let identity = Identity::new(validator_set, secrets::read(&args.home.join("validator.key"))?)?;
    complete(&args.home.join("genesis.json"), &identity.validator_set)?;
    let (me, config) = (identity.me, args.sockets.config(&identity, args.data)?);
    if !args.rejoin {
        lattice_node::found(&args.home.join(&config.data))
            .context("if this validator was founded before, use --rejoin")?;
    }
    config.save(&path)?;
    println!("validator {me} is ready: lattice run {}", args.home.display());
    Ok(())
}

/// A later epoch's genesis for clients lacks the chains' records. The other validators have them.
fn complete(path: &Path, given: &Arc<ValidatorSet>) -> anyhow::Result<()> {
    if given.seats().is_none() || given.genesis().awaited().is_some() {
        return Ok(());
    }
    let peers = Client::new(given.clone());
    let fetching = waiting(|| "fetching the chains' records".into(), async {
        peers.learn_locations().await;
        peers.opened_by(Some(&peers), given.genesis(), given.hash()).await
    });
    let whole = tokio::runtime::Runtime::new()?.block_on(fetching).context(
        "this genesis lacks its chains' records, and no validator gives them; try again, or use \
         another validator's genesis.json",
    )?;
    lattice_files::replace(path, whole.to_json().as_bytes(), lattice_files::PUBLIC)
        .with_context(|| format!("cannot write {}", path.display()))
}

impl Sockets {
    /// Unless another certificate is given, keeps that of the operator's `former` validator.
    pub fn or_like(mut self, former: Option<&Config>) -> std::io::Result<Self> {
        if let Some(TlsFiles { certificate, key }) = former.and_then(|it| it.tls.as_ref()) {
            let (certificate, key) = (std::path::absolute(certificate)?, std::path::absolute(key)?);
            self.former_tls = Some(TlsFiles { certificate, key });
        }
        Ok(self)
    }

    /// Fails if an earlier run wrote the configuration at `path` with other options than this one has.
    /// `data` is the folder that this run was given, and that which the earlier one was.
    pub fn expect_in(
        &self,
        (path, config): (&Path, &Config),
        data: Option<(&Path, &Path)>,
    ) -> anyhow::Result<()> {
        let plain = |it: &Path| it.canonicalize().or_else(|_| std::path::absolute(it)).ok();
        ensure!(
            self.agree_with(config)? && data.is_none_or(|(now, then)| plain(now) == plain(then)),
            "{} has another `listen`, `api`, `data` or `[tls]` than you gave; change it there too, \
             and move the data directory if need be, but never delete that",
            path.display()
        );
        Ok(())
    }

    fn agree_with(&self, config: &Config) -> std::io::Result<bool> {
        let paths = |it: &TlsFiles| [&it.certificate, &it.key].map(|it| it.canonicalize().ok());
        Ok(self.listen.is_none_or(|it| it == config.listen)
            && self.api.is_none_or(|it| it == config.api)
            && self
                .tls
                .clone()
                .files()?
                .is_none_or(|it| config.tls.as_ref().map(paths) == Some(paths(&it))))
    }

    /// A new validator's configuration, with its files in its home.
    pub fn config(self, identity: &Identity, data: Option<PathBuf>) -> anyhow::Result<Config> {
        self.config_at(&identity.validator_set.genesis().validators[usize::from(identity.me)], data)
    }

    /// For a newcomer, whose `--api` is its URL.
    pub fn with(tls: crate::tls::Options) -> Self {
        Self {
            listen: None,
            api: None,
            tls,
            former_tls: None,
            behind_a_proxy: Config::default_api(),
        }
    }

    pub fn config_at(self, member: &Member, data: Option<PathBuf>) -> anyhow::Result<Config> {
        let tls = self.tls.files()?.or(self.former_tls);
        tls.clone().map(TlsFiles::watch).transpose()?;
        let published = own_port(member.api.trim_end_matches('/'), tls.is_some());
        let config = Config {
            genesis: "genesis.json".into(),
            keys: "validator.key".into(),
            data: data.map_or(Ok("data".into()), std::path::absolute)?,
            listen: self
                .listen
                .or_else(|| bound_for(&member.address))
                .context("its card has no port; use --listen")?,
            api: self.api.or(published).unwrap_or(self.behind_a_proxy),
            tls,
            reads_per_second: None,
            checkers: None,
            threads: None,
            untaken_mib: None,
            peers: Default::default(),
            tape: None,
            compiled: None,
        };
        if Some(config.api) != published && config.api.ip().is_loopback() {
            eprintln!(
                "clients will call {}, so a proxy must lead from there to {}",
                member.api, config.api
            );
        }
        Ok(config)
    }
}

/// Where to listen for a card's URL, unless that is a proxy's: it has a path, or a scheme that the
/// validator does not speak, or is plain HTTP without a port.
fn own_port(url: &str, has_tls: bool) -> Option<SocketAddr> {
    let place = url.strip_prefix(if has_tls { "https://" } else { "http://" })?;
    let usual = || bound_for(&format!("{place}:443")).filter(|_| has_tls && !place.contains('/'));
    bound_for(place).or_else(usual)
}

/// Where to listen, to be found at a card's `host:port`. A loopback card stays on loopback. Any other
/// address may be a NAT's, so it is not bound, and a name may stand for addresses of either family.
fn bound_for(published: &str) -> Option<SocketAddr> {
    let (host, port) = published.rsplit_once(':')?;
    let has_ipv6 = || UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok();
    let ip = match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Err(_) if host.eq_ignore_ascii_case("localhost") => Ipv4Addr::LOCALHOST.into(),
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        Err(_) if has_ipv6() => Ipv6Addr::UNSPECIFIED.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    Some((ip, port.parse().ok()?).into())
}
