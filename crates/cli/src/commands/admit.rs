use crate::{
    filing::{decree, is_expected},
    network::{self, Network},
};
use anyhow::{Context, anyhow, bail, ensure};
use lattice_client::{Client, printable};
use lattice_protocol::turn::{Act, Card};
use std::path::PathBuf;

/// As the registrar, give a newcomer a seat. It sits from the first turn that begins a day later
#[derive(clap::Args)]
pub struct Args {
    /// What `lattice join` has printed. Check that its hosts are the newcomer's, since everybody will call them
    card: PathBuf,
    #[command(flatten)]
    network: Network,
    /// The registrar's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Take the admission back, unless its turn has begun
    #[arg(long)]
    undo: bool,
}

pub fn run(Args { card: path, network, key, undo }: Args) -> anyhow::Result<()> {
    let read = || {
        let card: Card = serde_json::from_str(&network::read_text(&path)?)
            .map_err(|why| anyhow!("`lattice join` prints no such card: {}", printable(why)))?;
        ensure!(card.is_genuine(), "it was changed after it was signed");
        ensure!(
            card.replaces.is_none() && card.flaw().is_none(),
            "it has no sound address and URL"
        );
        Ok(card)
    };
    let card = read().with_context(|| format!("cannot use the card {}", path.display()))?;
    let Card { identity, address, api, .. } = &card;
    let act = if undo { Act::Revoke(*identity) } else { Act::Admit(card.clone().into()) };
    let reach = Client::new(network.validator_set()?);
    ensure!(
        undo || reach.may_follow(api) && reach.may_follow_in_mesh(address),
        "{address} or {api} is more local than this network, so validators would call their own machines"
    );
    decree((&network, &key), act, |epoch, roll| match epoch.index_of(identity) {
        Some(seat) if undo => bail!("that key is validator {seat} already; see `lattice dismiss`"),
        Some(_) => Ok(None),
        None if undo => Ok(Some(roll.admissions.iter().all(|it| it.card.identity != *identity))),
        None => Ok(Some(roll.admissions.iter().any(|it| it.card == card))),
    })?;
    if undo {
        network.run_quietly(async |client, _| {
            ensure!(
                !is_expected(client, &[*identity]).await,
                "the admission is taken back, but a turn with that key has begun. Only `lattice hold`, \
                 by over a third of the validators, can still stop that"
            );
            Ok(())
        })?;
    }
    let told = if undo {
        "is not admitted".into()
    } else {
        format!("is admitted, at {address} and {api}")
    };
    let json = serde_json::json!({"key": identity, "admitted": !undo});
    network.output().print(&json, format_args!("{identity} {told}"))
}
