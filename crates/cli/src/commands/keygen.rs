use crate::secrets;
use lattice_node::{ceremony::Card, keyfile};
use lattice_protocol::{Seed, SigningKey};
use std::path::PathBuf;

/// Make a key and print its public half: for a producer, an owner, the registrar or a validator
#[derive(clap::Args)]
pub struct Args {
    /// The key file to create. Only you can read it, and it is never overwritten
    file: PathBuf,
    /// Encrypt it with a passphrase, from LATTICE_PASSPHRASE or the terminal
    // A stolen copy of the file is then of no use without the passphrase. It is off because every
    // start then needs that passphrase, also an unattended restart. Turn it on if the file or its
    // backups can be read by others. Nothing was measured, and no journal entry covers it.
    #[arg(long)]
    encrypt: bool,
    /// Make nothing: print the public half, or a new card, of the key that is in FILE
    #[arg(long, conflicts_with = "encrypt")]
    show: bool,
    /// Print a validator's card for a ceremony. Other validators will reach it at this address
    #[arg(long, value_name = "HOST:PORT", requires = "api", value_parser = host_and_port)]
    validator: Option<String>,
    /// Where clients will reach that validator's API
    #[arg(long, value_name = "URL", requires = "validator", value_parser = url)]
    api: Option<String>,
}

pub fn host_and_port(text: &str) -> Result<String, &'static str> {
    let parts = text.rsplit_once(':');
    let sound = parts.is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
    sound.then(|| text.into()).ok_or("expected something like relay.example.org:7400")
}

pub fn url(text: &str) -> Result<String, &'static str> {
    let is_web = text.starts_with("https://") || text.starts_with("http://");
    let url = is_web.then(|| text.trim_end_matches('/').into());
    url.ok_or("expected something like https://relay.example.org:7480")
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let seed = if args.show {
        secrets::unlock_seed(&args.file)?.0
    } else {
        let passphrase = args.encrypt.then(secrets::new_passphrase).transpose()?;
        let seed = Seed::random(&mut rand::rng());
        keyfile::write(&args.file, &seed, passphrase.as_deref())?;
        seed
    };
    match args.validator.zip(args.api) {
        Some((address, api)) => {
            println!("{}", serde_json::to_string_pretty(&Card::new(&seed, address, api))?);
        }
        None => println!("{}", SigningKey::new(&seed).public()),
    }
    Ok(())
}
