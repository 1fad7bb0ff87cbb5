use super::{ceremony::follows::Given, roll::describe_terms};
use crate::filing::Home;
use anyhow::{Context, ensure};
use lattice_protocol::{
    MAX_VALIDATORS, Params, PublicKey, format,
    turn::{Settings, Terms, Wish},
};

/// Accept this release's version, with the settings that you give. Others stay as they are
///
/// They count from a turn once nine tenths accept the same, or over two thirds have for a week.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: Home,
    /// Accept nothing any more
    #[arg(long)]
    undo: bool,
    /// The next registrar's public key
    #[arg(long, value_name = "KEY")]
    registrar: Option<PublicKey>,
    /// Nobody leaves if fewer validators would remain
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(4..=MAX_VALIDATORS as i64))]
    least: Option<u16>,
    /// The least time between two relay blocks
    #[arg(long = "pace-ms", value_name = "PACE_MS", default_value_t = Params::default().block_time_ms, value_parser = clap::value_parser!(u32).range(1..=30_000))]
    block_time_ms: u32,
    #[command(flatten)]
    caps: super::caps::Caps,
    #[command(flatten)]
    given: Given,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let operator = args.home.open()?;
    let (client, mut terms) = (&operator.client, None);
    let now = Settings::of(client.validator_set().genesis());
    if !args.undo {
        let least = operator.runtime.block_on(client.turn(|info| info.roll.least));
        let least = least.context("the validators do not give the roll")?;
        let asked = args.caps.apply(Params::with_block_time(args.block_time_ms));
        let settings = Settings {
            version: format::GENESIS.version,
            params: args.given.over(&now.params, &asked)?,
            registrar: args.registrar.unwrap_or(now.registrar),
        };
        settings.params.check()?;
        let new = Terms::new(&settings, args.least.unwrap_or(least));
        ensure!(new != Terms::new(&now, least), "those terms are in force already");
        let fitting = lattice_service::fit::check_settings(client, &settings);
        operator.runtime.block_on(fitting)?;
        terms = Some((describe_terms(&new, &now, least), new));
    }
    let wish = terms.clone().map(|(_, terms)| terms);
    operator.request(
        |_, _| Wish::Accept(wish.clone()),
        |own, _| own.accepts.as_ref().map(|it| &it.0) == wish.as_ref(),
        |_| false,
    )?;
    println!("you accept {}", terms.map_or("no new terms".into(), |(words, _)| words));
    Ok(())
}
