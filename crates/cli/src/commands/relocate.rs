//! `docs/operating.md` has the procedure.

use super::keygen::{host_and_port, url};
use crate::{network::telling_outages, output::waiting, secrets};
use anyhow::{bail, ensure};
use lattice_client::Client;
use lattice_node::{Config, Identity, read_genesis};
use lattice_protocol::{Change, Location, MAX_MOVES, Signature, Signed};
use lattice_relay::Rejection;
use lattice_service::{Layout, Place};
use std::{path::PathBuf, time::Duration};

const PAUSE: Duration = Duration::from_millis(500);

/// Tell the network your validator's new addresses. Validators and clients follow by themselves
#[derive(clap::Args)]
pub struct Args {
    /// The validator's configuration. It need not be running
    #[arg(long, value_name = "FILE", env = "LATTICE_CONFIG")]
    config: PathBuf,
    /// Where other validators will reach it
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port)]
    validator: String,
    /// Where clients will reach its API
    #[arg(long, value_name = "URL", value_parser = url)]
    api: String,
    /// What the registrar's `lattice consent` has printed. Another host of a private network needs it
    #[arg(long, value_name = "HEX")]
    consent: Option<Signature>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let layout = Layout::around(&args.config)?;
    let config = config_for(&layout, &args)?;
    let identity = Identity::new(read_genesis(&config.genesis)?, secrets::read(&config.keys)?)?;
    let has_tls = |api: &String| api.starts_with("https://");
    ensure!(
        !has_tls(&args.api) || identity.validator_set.genesis().apis().iter().any(has_tls),
        "no URL of the genesis has HTTPS, so clients load no certificates; that takes a change of \
         the validators"
    );
    let wish = Location {
        validator: identity.me,
        number: 1,
        address: args.validator,
        api: args.api,
        consent: args.consent,
    };
    let reviewed = &identity.validator_set.genesis().validators[usize::from(identity.me)].api;
    ensure!(
        !wish.has_new_path(reviewed),
        "clients follow only a URL with no path, or with that of {reviewed}; another takes a change \
         of the validators"
    );
    let client = config.client(identity.validator_set.clone());
    ensure!(
        is_followed(&client, &wish),
        "nobody would follow a move to an address that is more local than this network's; that \
         takes a change of the validators"
    );
    ensure!(
        !client.lacks_consent(&wish),
        "in a private network nobody follows a move to another host without the registrar's consent; \
         give --consent what this prints for the registrar: lattice consent {} --validator {} --api {} \
         --key registrar.key --genesis FILE, with the genesis of epoch {}",
        wish.validator,
        wish.address,
        wish.api,
        identity.validator_set.epoch()
    );
    if layout.is_served() {
        // Before the move, or the service would undo it.
        layout.note_place(&Place { address: wish.address.clone(), api: wish.api.clone() })?;
    }
    let filing = telling_outages(&client, file(&client, &identity, wish));
    let filing = waiting(|| "waiting for the relay chain".into(), filing);
    let Location { validator, address, api, .. } =
        tokio::runtime::Runtime::new()?.block_on(filing)?;
    println!("validator {validator} is now called at {address} and {api}");
    Ok(())
}

/// The newest, unless the consent is for an earlier epoch that this home still runs.
fn config_for(layout: &Layout, args: &Args) -> anyhow::Result<Config> {
    let later =
        layout.epochs()?.into_iter().map(|it| Config::load_with(&it.join("config.toml"), |_| None));
    let is_meant = |config: &Config| {
        let wish = Location::new(0, 1, args.validator.clone(), args.api.clone());
        let wish = |validator| Location { validator, consent: args.consent, ..wish.clone() };
        read_genesis(&config.genesis)
            .is_ok_and(|epoch| epoch.thresholds().indices().any(|it| wish(it).has_consent(&epoch)))
    };
    let mut all = later.flatten().rev().chain([layout.config.clone()]);
    args.consent.and_then(|_| all.find(is_meant)).map_or_else(|| layout.newest_config(), Ok)
}

/// Clients judge a URL by the other URLs, and validators an address by the other addresses.
fn is_followed(client: &Client, wish: &Location) -> bool {
    client.may_follow(&wish.api) && client.may_follow_in_mesh(&wish.address)
}

/// Goes on, through any outage, until a third and one show the location.
///
/// An earlier command's move may still be on its way, with the next number. So a move to the present
/// place uses that number up too, but fails once half of them are gone.
async fn file(
    client: &Client,
    identity: &Identity,
    mut wish: Location,
) -> anyhow::Result<Location> {
    let ask = async |at| {
        let all: Vec<Signed<Location>> = client.get(at, "/v1/change/locations").await?;
        Ok(all.into_iter().map(|it| it.body).find(|it| it.validator == identity.me))
    };
    let mut first = None;
    loop {
        if let Some(what) = wish.flaw() {
            bail!(Rejection::OutOfRange(what));
        }
        if let Ok(last) = client.agreed(client.certain(), ask).await {
            wish.number = last.as_ref().map_or(0, |last| last.number);
            let has_risen = wish.number > *first.get_or_insert(wish.number);
            let is_there = last.as_ref() == Some(&wish);
            if is_there && (has_risen || wish.number == MAX_MOVES) {
                return Ok(wish);
            }
            ensure!(
                !is_there || wish.number < MAX_MOVES / 2,
                "it is called there now, and its last {} moves are kept for other places. So if a \
                 move was cut short, that may still take effect: repeat it, and then move back",
                MAX_MOVES.saturating_sub(wish.number)
            );
            wish.number += 1;
            let key = identity.keys.seed.identity();
            let signed = Signed::new(&identity.validator_set, &key, wish.clone());
            let _ = client.send_change(&Change::Move(signed)).await;
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// Bug 1185. Nothing is sent to these addresses.
#[cfg(test)]
#[test]
fn a_private_mesh_with_public_apis_allows_a_move_within_the_mesh() {
    use lattice_protocol::{Params, ValidatorSet, deal};
    use rand::{SeedableRng, rngs::StdRng};
    let place = |at| (format!("10.0.0.{}:7400", at + 1), format!("http://11.0.0.{}:7480", at + 1));
    let founded = deal(&mut StdRng::seed_from_u64(0), 4, Params::default(), Vec::new(), place);
    let client = Client::new(ValidatorSet::new(founded.genesis).unwrap());
    let allows = |address: &str, api: &str| {
        let (address, api) = (format!("{address}:7400"), format!("http://{api}:7480"));
        is_followed(&client, &Location { validator: 0, number: 1, address, api, consent: None })
    };
    assert!(allows("10.0.1.1", "11.0.1.1"));
    assert!(!allows("127.0.0.1", "11.0.1.1") && !allows("10.0.1.1", "10.0.1.1"));
}
