use super::{
    init::Sockets,
    keygen::{host_and_port, url},
};
use crate::{network, secrets};
use anyhow::{Context, bail};
use lattice_files::{self as files, PUBLIC};
use lattice_node::{Config, keyfile};
use lattice_protocol::{Seed, turn::Card};
use lattice_relay::Rejection;
use lattice_service::Layout;
use std::path::PathBuf;

/// Make a newcomer's home, and print the card for the registrar. Then start `lattice run HOME`
#[derive(clap::Args)]
pub struct Args {
    /// The folder for your key, configuration and data. What it has already is kept
    home: PathBuf,
    /// A genesis of the network, from somebody whom you trust
    #[arg(long, value_name = "FILE", env = "LATTICE_GENESIS")]
    genesis: PathBuf,
    /// Where other validators will reach you
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port)]
    validator: String,
    /// Where clients will reach your API
    #[arg(long, value_name = "URL", value_parser = url)]
    api: String,
    /// Encrypt the key, as `lattice keygen --encrypt` does
    #[arg(long)]
    encrypt: bool,
    #[command(flatten)]
    tls: crate::tls::Options,
}

pub fn run(Args { home, genesis, validator, api, encrypt, tls }: Args) -> anyhow::Result<()> {
    let (epoch, path) = (network::validator_set(&genesis)?, home.join("config.toml"));
    let fresh = Seed::random(&mut rand::rng());
    let place = Card::joining(&fresh, validator.clone(), api.clone());
    if let Some(what) = place.flaw() {
        bail!(Rejection::OutOfRange(what));
    }
    let config = Sockets::with(tls).config_at(&place.member(), None);
    let ports = config.as_ref().ok().map(|it| [it.listen.port(), it.api.port()]);
    if !path.exists() {
        let config = config?;
        files::make_folder(&home).with_context(|| format!("cannot make {}", home.display()))?;
        if !home.join(&config.keys).exists() {
            let passphrase = encrypt.then(secrets::new_passphrase).transpose()?;
            keyfile::write(&home.join(&config.keys), &fresh, passphrase.as_deref())?;
        }
        let json = epoch.genesis().without_records().to_json();
        files::replace(&home.join(&config.genesis), json.as_bytes(), PUBLIC)?;
        config.save(&path)?;
    }
    let layout = Layout::of(&home)?;
    layout.learn_of(&epoch)?;
    let Config { listen, api: served, .. } = &layout.config;
    // A proxy may be meant, so the file is not changed.
    if ports.is_some_and(|it| it != [listen.port(), served.port()]) {
        eprintln!(
            "{} is kept, and listens at {listen} and {served}; change it unless this card's addresses lead there",
            path.display()
        );
    }
    let (seed, _) = secrets::unlock_seed(&layout.newest_config()?.keys)?;
    layout.note_leaving(false)?;
    println!("{}", serde_json::to_string_pretty(&Card::joining(&seed, validator, api))?);
    eprintln!(
        "give that card to the registrar, tell it your key {} by another road, and start `lattice run {}`",
        seed.identity().public(),
        home.display()
    );
    Ok(())
}
