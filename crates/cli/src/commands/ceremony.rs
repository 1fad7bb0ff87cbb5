mod earlier;
pub mod follows;

use crate::secrets;
use anyhow::{Context, anyhow, ensure};
use lattice_client::Client;
use lattice_client::printable;
use lattice_files as files;
use lattice_node::{
    ceremony::{self, Card, Outcome, Plan, Timeouts},
    keyfile, logs, read_genesis, read_predecessor,
};
use lattice_protocol::{Digest, Machines, Params, PublicKey, Seed, ValidatorKeys, format};
use serde_json::{Value, json};
use std::{
    path::{Path, PathBuf},
    time::Duration,
};

/// Found a network among strangers, with no trusted party
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: CeremonyStep,
}

#[derive(clap::Subcommand)]
enum CeremonyStep {
    /// Gather validators' cards into a plan, and print its fingerprint. Anybody may do this
    Plan(Box<Gather>),
    /// Print a plan, to check who is in it before attending
    Show(Meeting),
    /// Make the beacon's key with the other validators, and write the genesis and your keys
    Attend(Attend),
    /// Check a finished ceremony from its public files, and print its genesis
    Verify(Meeting),
}

#[derive(clap::Args)]
struct Gather {
    /// A folder that every validator can read and add to. It need not be trusted
    #[arg(long)]
    folder: PathBuf,
    /// The public key that will authorise new chains, set their limits and suspend them
    #[arg(long, required_unless_present = "genesis")]
    registrar: Option<PublicKey>,
    /// The least time between two relay blocks. Hundreds of validators want about 1000
    #[arg(long = "pace-ms", value_name = "PACE_MS", default_value_t = Params::default().block_time_ms, value_parser = clap::value_parser!(u32).range(1..=30_000))]
    block_time_ms: u32,
    #[command(flatten)]
    caps: super::caps::Caps,
    /// What `lattice keygen --validator` printed, one file for each validator
    #[arg(required = true)]
    cards: Vec<PathBuf>,
    #[command(flatten)]
    follows: follows::Follows,
    #[command(flatten)]
    given: follows::Given,
}

#[derive(clap::Args)]
struct Meeting {
    /// The shared folder
    #[arg(long)]
    folder: PathBuf,
    /// The plan's fingerprint. Compare it with the others by some other road than the folder
    #[arg(long)]
    plan: Digest,
}

#[derive(clap::Args)]
struct Attend {
    #[command(flatten)]
    meeting: Meeting,
    /// The key file behind your card. genesis.json and validator.key are written beside it
    #[arg(long)]
    key: PathBuf,
    /// Seconds to wait for everybody, before carrying on with a quorum
    #[arg(long, default_value_t = 600)]
    wait_s: u64,
    /// Seconds after which to give up. Attending again carries on from there
    #[arg(long, default_value_t = 86_400)]
    timeout_s: u64,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    match args.step {
        CeremonyStep::Plan(gather) => println!("{}", plan(*gather)?),
        CeremonyStep::Show(meeting) => show(&Plan::load(&meeting.folder, meeting.plan)?),
        CeremonyStep::Attend(args) => println!("{}", attend(args)?),
        CeremonyStep::Verify(Meeting { folder, plan }) => {
            let outcome = ceremony::observe(&Plan::load(&folder, plan)?, &folder)?;
            describe(&outcome);
            println!("{}", outcome.genesis.to_json());
        }
    }
    Ok(())
}

fn plan(gather: Gather) -> anyhow::Result<Digest> {
    let mut cards: Vec<Card> = Vec::new();
    for path in &gather.cards {
        // To add a validator takes another ceremony, so only what is no further founder's card is left out.
        let card =
            read_card(path).with_context(|| format!("cannot use the card {}", path.display()))?;
        let repeats = |other: &Card| other.identity == card.identity || other.voting == card.voting;
        if let Err(error) = card.check() {
            eprintln!("left out {}: {error}", path.display());
        } else if cards.iter().any(repeats) {
            eprintln!("left out {}: an earlier card has the same key", path.display());
        } else {
            cards.push(card);
        }
    }
    let mut params = gather.caps.apply(Params::with_block_time(gather.block_time_ms));
    let (mut registrar, mut following) = (gather.registrar, None);
    if let Some(first) = gather.follows.genesis.as_deref().map(read_predecessor).transpose()? {
        let runtime = tokio::runtime::Runtime::new()?;
        let client = Client::new(first.clone());
        let old = runtime.block_on(follows::locate(&client))?;
        let served = runtime.block_on(client.before_moves()).unwrap_or(first.clone());
        params = gather.given.over(old.params(), &params)?;
        registrar = registrar.or(Some(old.genesis().registrar));
        following = Some(runtime.block_on(gather.follows.seat(&old, &mut cards))?);
        for card in &cards {
            ensure!(
                !card.is_outdated(&first, &old) && !card.is_outdated(&served, &old),
                "{} has moved since its card was made; its owner can print another with \
                 `lattice keygen --show`",
                card.identity
            );
        }
    }
    let plan =
        Plan::following(params, registrar.context("a registrar is needed")?, cards, following)?;
    plan.save(&gather.folder)?;
    if let Some(following) = plan.follows() {
        eprintln!("{}", follows::differences(&plan, following).join("\n"));
    }
    let thresholds = plan.thresholds();
    eprintln!(
        "planned {} validators, of whom {} must attend",
        thresholds.size(),
        thresholds.quorum()
    );
    Ok(plan.fingerprint())
}

fn read_card(path: &Path) -> anyhow::Result<Card> {
    let json = files::read_text(path)?;
    format::CEREMONY.check_json(json.as_bytes())?;
    let card: Card = serde_json::from_str(&json).map_err(|why| anyhow!(printable(why)))?;
    let advice = "its owner can print another with `lattice keygen --show`";
    ensure!(card.is_intact(), "it was changed after it was signed; {advice}");
    Ok(card)
}

/// The name of the option for a setting, if it has one.
fn option_of(path: &str) -> String {
    match path {
        "caps.memory_bytes" => "max-memory".into(),
        "module_bytes" => "max-module-bytes".into(),
        "machines.workers" => "cores".into(),
        _ => path.replace("caps.", "max-").replace("machines.", "").replace('_', "-"),
    }
}

/// Each setting under the name of its option, or else under its name in the genesis.
pub fn options_of(params: &Params) -> Vec<(String, String)> {
    fn list(path: &str, value: &Value) -> Vec<(String, String)> {
        if let Value::Object(members) = value {
            let dot = if path.is_empty() { "" } else { "." };
            return members
                .iter()
                .flat_map(|(name, it)| list(&format!("{path}{dot}{name}"), it))
                .collect();
        }
        let option = option_of(path);
        let options = <Gather as clap::Args>::augment_args(clap::Command::new("plan"));
        let exists = options.get_arguments().any(|it| it.get_long() == Some(&option));
        vec![(if exists { format!("--{option}") } else { path.into() }, value.to_string())]
    }
    let mut settings = json!(params);
    settings["machines"]["workers"] =
        params.machines.workers.saturating_add(Machines::SPARE_CORES).into();
    list("", &settings)
}

fn show(plan: &Plan) {
    println!("{:<22}{}", "--registrar", plan.registrar());
    println!("{:<22}{}", "version", plan.version());
    options_of(plan.params()).iter().for_each(|(name, value)| println!("{name:<22}{value}"));
    for (index, card) in plan.cards().iter().enumerate() {
        let place = plan.follows().map(|it| it.places[index].clone());
        let (address, api) = place.unwrap_or((card.address.clone(), card.api.clone()));
        // Quoted, since a stranger's text could hold terminal escapes.
        println!("{index:>4}  {}  {address:?}  {api:?}", card.identity);
    }
    if let Some(following) = plan.follows() {
        println!("{}", follows::differences(plan, following).join("\n"));
    }
}

fn attend(args: Attend) -> anyhow::Result<Digest> {
    logs::init();
    let plan = Plan::load(&args.meeting.folder, args.meeting.plan)?;
    ensure!(plan.follows().is_none(), "that plan follows a network; use `lattice change join`");
    let (seed, passphrase): (Seed, _) = secrets::unlock(&args.key)?;
    let home = files::folder_of(&args.key);
    let timeout = Timeouts {
        for_all: Duration::from_secs(args.wait_s),
        for_quorum: Duration::from_secs(args.timeout_s),
    };
    let folders = (args.meeting.folder.as_path(), &*home.join("notebook"));
    let (outcome, keys) = ceremony::attend(&plan, &seed, folders, timeout)?;
    keep_keys(home, &keys, passphrase.as_deref())?;
    let path = home.join("genesis.json");
    // The hash leaves out only the addresses, which the operator edits when a validator moves.
    if read_genesis(&path).is_ok_and(|old| old.hash() == outcome.genesis.hash()) {
        eprintln!("kept {} with its addresses; remove it to get the plan's", path.display());
    } else {
        files::replace(&path, (outcome.genesis.to_json() + "\n").as_bytes(), files::PUBLIC)?;
    }
    describe(&outcome);
    Ok(outcome.genesis.hash())
}

pub fn keep_keys(
    home: &Path,
    keys: &ValidatorKeys,
    passphrase: Option<&str>,
) -> anyhow::Result<()> {
    let path = home.join("validator.key");
    if path.exists() {
        let old: ValidatorKeys = keyfile::read(&path, passphrase)?;
        ensure!(old.share == keys.share, "{} belongs to another network", path.display());
    } else {
        keyfile::write(&path, keys, passphrase)?;
    }
    Ok(())
}

fn describe(outcome: &Outcome) {
    let (hash, dealers) = (outcome.genesis.hash(), outcome.dealers.len());
    eprintln!("a quorum endorsed genesis {hash}, with a beacon key from {dealers} dealers");
    if !outcome.revealed.is_empty() {
        eprintln!("validators {:?} missed it, so their beacon shares are public", outcome.revealed);
    }
}
