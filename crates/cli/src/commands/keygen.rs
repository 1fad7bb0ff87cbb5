use crate::secrets;
use lattice_node::keyfile;
use lattice_protocol::{Seed, SigningKey};
use std::path::PathBuf;

/// Make a key for a producer, a chain's owner or the registrar, and print its public half
#[derive(clap::Args)]
pub struct Args {
    /// The key file to create. Only you can read it, and it is never overwritten
    file: PathBuf,
    /// Encrypt it with a passphrase, from LATTICE_PASSPHRASE or the terminal
    #[arg(long)]
    encrypt: bool,
    /// Make nothing: print the public half of the key that is in FILE
    #[arg(long, conflicts_with = "encrypt")]
    show: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let seed = if args.show {
        secrets::read(&args.file)?
    } else {
        let passphrase = args.encrypt.then(secrets::new_passphrase).transpose()?;
        let seed = Seed::random(&mut rand::rng());
        keyfile::write(&args.file, &seed, passphrase.as_deref())?;
        seed
    };
    println!("{}", SigningKey::new(&seed).public());
    Ok(())
}
