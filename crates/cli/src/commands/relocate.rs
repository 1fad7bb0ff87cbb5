//! `docs/operating.md` has the procedure.

use super::keygen::{host_and_port, url};
use crate::{network::telling_outages, output::waiting, secrets};
use anyhow::{bail, ensure};
use lattice_client::Client;
use lattice_node::{Config, read_genesis};
use lattice_protocol::{
    Change, Location, MAX_MOVES, Seed, Signature, Signed, ValidatorIndex, ValidatorSet,
};
use lattice_relay::Rejection;
use lattice_service::{Layout, Place, holds_epoch};
use std::{path::PathBuf, sync::Arc, time::Duration};

const PAUSE: Duration = Duration::from_millis(500);
const NO_SEAT: &str = "no key of this home is a validator's in that network";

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
    let consented = consented_config(&layout, &args)?.filter(|_| layout.is_served());
    let config = consented.clone().map_or_else(|| layout.newest_config(), Ok)?;
    let given = read_genesis(&config.genesis)?;
    // A backup names an epoch that may long have closed. A plain validator's folder means that validator.
    let mut follows =
        consented.is_none() && (layout.is_served() || !holds_epoch(&config.data, &given));
    let mut seats = Seats { files: layout.key_files(&config)?, seeds: Vec::new(), given };
    let (mut client, runtime) =
        (config.client(seats.given.clone()), tokio::runtime::Runtime::new()?);
    if follows {
        let newest = runtime.block_on(client.clone().newest());
        client = if seats.lead_to(&newest)? { newest } else { client };
    }
    loop {
        let epoch = client.validator_set().clone();
        let seat = seats.find(&epoch)?;
        // A rotated key is in no genesis of its backup, so only a later epoch can have it.
        let moved = match &seat {
            Some((me, seed)) => {
                let wish = wish_in(&client, *me, &args)?;
                if layout.is_served() || epoch.hash() != seats.given.hash() {
                    // Before the move, or the service would undo it.
                    let place = Place { address: wish.address.clone(), api: wish.api.clone() };
                    layout.note_place(&place)?;
                }
                Some(file(&client, seed, wish))
            }
            None if follows => None,
            None => bail!(NO_SEAT),
        };
        let filing = async {
            let filed = match moved {
                Some(moved) => tokio::select! {
                    filed = moved => Some(filed?),
                    _ = client.wait_successor(), if follows => None,
                },
                None => None,
            };
            let live = if follows { client.clone().wait_newest().await } else { client.clone() };
            anyhow::Ok((filed, live))
        };
        let filing =
            waiting(|| "waiting for the relay chain".into(), telling_outages(&client, filing));
        let (filed, live) = runtime.block_on(filing)?;
        if live.validator_set().hash() != epoch.hash() && seats.lead_to(&live)? {
            client = live;
        } else if let Some(Location { validator, address, api, .. }) = filed {
            println!("validator {validator} is now called at {address} and {api}");
            return Ok(());
        } else {
            ensure!(seat.is_some(), NO_SEAT);
            follows = false;
        }
    }
}

/// The home's keys. Each is opened only if those before it have no seat, since it may need a passphrase.
struct Seats {
    given: Arc<ValidatorSet>,
    /// The next is last.
    files: Vec<PathBuf>,
    seeds: Vec<Seed>,
}

impl Seats {
    fn find(&mut self, epoch: &ValidatorSet) -> anyhow::Result<Option<(ValidatorIndex, Seed)>> {
        loop {
            let seat = |it: &Seed| Some((epoch.index_of(&it.identity().public())?, it.clone()));
            if let Some(seat) = self.seeds.iter().find_map(seat) {
                return Ok(Some(seat));
            }
            let Some(file) = self.files.pop() else { return Ok(None) };
            self.seeds.push(secrets::unlock_seed(&file)?.0);
        }
    }

    /// Whether this home's validator goes on in `later`. After a ceremony it may be another, on other ports.
    fn lead_to(&mut self, later: &Client) -> anyhow::Result<bool> {
        let later = later.validator_set();
        let Some(own) = self.find(later)?.and_then(|(me, _)| later.member(me)) else {
            return Ok(false);
        };
        Ok(later.genesis().follows.iter().any(|it| it.shares.is_some())
            || self.given.genesis().validators.iter().any(|it| it.address == own.address))
    }
}

/// The move, unless that epoch would not follow it.
fn wish_in(client: &Client, me: ValidatorIndex, args: &Args) -> anyhow::Result<Location> {
    let epoch = client.validator_set();
    let has_tls = |api: &String| api.starts_with("https://");
    ensure!(
        !has_tls(&args.api) || epoch.genesis().apis().iter().any(has_tls),
        "no URL of the genesis has HTTPS, so clients load no certificates; that takes a change of \
         the validators"
    );
    let wish = Location {
        validator: me,
        number: 1,
        address: args.validator.clone(),
        api: args.api.clone(),
        consent: args.consent,
    };
    let reviewed = &epoch.genesis().validators[usize::from(me)].api;
    ensure!(
        !wish.has_new_path(reviewed),
        "clients follow only a URL with no path, or with that of {reviewed}; another takes a change \
         of the validators"
    );
    ensure!(
        is_followed(client, &wish),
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
        epoch.epoch()
    );
    Ok(wish)
}

/// That of the epoch which the consent is for, if this home has it.
fn consented_config(layout: &Layout, args: &Args) -> anyhow::Result<Option<Config>> {
    let later =
        layout.epochs()?.into_iter().map(|it| Config::load_with(&it.join("config.toml"), |_| None));
    let is_meant = |config: &Config| {
        let wish = Location::new(0, 1, args.validator.clone(), args.api.clone());
        let wish = |validator| Location { validator, consent: args.consent, ..wish.clone() };
        read_genesis(&config.genesis)
            .is_ok_and(|epoch| epoch.thresholds().indices().any(|it| wish(it).has_consent(&epoch)))
    };
    let mut all = later.flatten().rev().chain([layout.config.clone()]);
    Ok(args.consent.and_then(|_| all.find(is_meant)))
}

/// Clients judge a URL by the other URLs, and validators an address by the other addresses.
fn is_followed(client: &Client, wish: &Location) -> bool {
    client.may_follow(&wish.api) && client.may_follow_in_mesh(&wish.address)
}

/// Goes on, through any outage, until a third and one show the location.
///
/// An earlier command's move may still be on its way, with the next number. So a move to the present
/// place uses that number up too, but fails once half of them are gone.
async fn file(client: &Client, seed: &Seed, mut wish: Location) -> anyhow::Result<Location> {
    let me = wish.validator;
    let ask = async |at| {
        let all: Vec<Signed<Location>> = client.get(at, "/v1/change/locations").await?;
        Ok(all.into_iter().map(|it| it.body).find(|it| it.validator == me))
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
            let signed = Signed::new(client.validator_set(), &seed.identity(), wish.clone());
            let _ = client.send_change(&Change::Move(signed)).await;
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// Bug 1185. Nothing is sent to these addresses.
#[cfg(test)]
#[test]
fn a_private_mesh_with_public_apis_allows_a_move_within_the_mesh() {
    use lattice_protocol::{Params, deal};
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

/// Bugs 4561 and 4562.
#[cfg(test)]
#[test]
fn a_bare_seed_finds_its_seat_in_a_later_epoch_unless_that_is_on_other_ports() {
    let (net, home) = (lattice_relay::testing::Net::new(4, 0), tempfile::tempdir().unwrap());
    let at = |port: u16| {
        net.validator_set.at((0..4).map(|it| (it, (format!("a{it}:{port}"), String::new()))))
    };
    let write = |(name, seed): (&str, &Seed)| {
        lattice_node::keyfile::write(&home.path().join(name), seed, None).unwrap();
        home.path().join(name)
    };
    let files =
        [("next.key", &net.keys[2].seed), ("validator.key", &Seed::random(&mut rand::rng()))];
    let mut seats = Seats { given: at(1), files: files.map(write).into(), seeds: Vec::new() };
    assert_eq!(seats.find(&at(1)).unwrap().unwrap().0, 2);
    assert_eq!([1, 101].map(|port| seats.lead_to(&Client::new(at(port))).unwrap()), [true, false]);
}
