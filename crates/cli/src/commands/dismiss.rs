use crate::{filing::decree, network::Network};
use anyhow::Context;
use lattice_protocol::{PublicKey, turn::Act};
use std::{cell::Cell, path::PathBuf};

/// As the registrar, take the seat of a validator that has gone. One that runs within two days keeps it
#[derive(clap::Args)]
pub struct Args {
    /// Its key, as `lattice roll --all` shows it. An index changes with each turn
    validator: PublicKey,
    #[command(flatten)]
    network: Network,
    /// The registrar's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Take the dismissal back, unless its turn has begun
    #[arg(long)]
    undo: bool,
}

pub fn run(Args { validator, network, key, undo }: Args) -> anyhow::Result<()> {
    let act = if undo { Act::Revoke(validator) } else { Act::Dismiss(validator) };
    let (first, has_answered) = (Cell::new(None), Cell::new(false));
    decree((&network, &key), act, |epoch, roll| {
        let seat = epoch.index_of(&validator);
        let own = roll
            .standing(seat.with_context(|| format!("epoch {} has no such key", epoch.epoch()))?);
        let now = (epoch.epoch(), own.number);
        let (then, number) = first.get().filter(|it: &(_, _)| it.0 == now.0).unwrap_or(now);
        first.set(Some((then, number)));
        has_answered.set(!undo && own.dismissed_ms.is_none() && own.number > number);
        Ok(Some(own.dismissed_ms.is_none() == undo).filter(|_| !has_answered.get()))
    })?;
    anyhow::ensure!(
        !has_answered.get(),
        "that validator runs and has answered, so it keeps its seat"
    );
    let told = if undo { "is not dismissed" } else { "is dismissed, unless it answers in time" };
    let json = serde_json::json!({"key": validator, "dismissed": !undo});
    network.output().print(&json, format_args!("{validator} {told}"))
}
