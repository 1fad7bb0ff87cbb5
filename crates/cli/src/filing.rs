//! Puts an operator's request or the registrar's decree on the roll (R26).

use crate::{
    network::{Network, telling_outages},
    output::waiting,
    secrets,
};
use anyhow::{Context, bail, ensure};
use lattice_client::{Client, Code};
use lattice_protocol::{
    Change, KeySigned, PublicKey, Seed, Signed, SigningKey, ValidatorSet,
    turn::{Act, Decree, Request, Roll, Standing, Step, Wish},
};
use lattice_service::Layout;
use std::{
    cell::RefCell,
    path::{Path, PathBuf},
    time::Duration,
};
use tokio::runtime::Runtime;

const PAUSE: Duration = Duration::from_millis(500);

/// What a command makes of the roll.
struct Reading {
    /// That of its signer's newest step.
    number: u64,
    is_as_wished: bool,
    next: Step,
}

/// Goes on, through outages and turns, until a third and one show the roll as wished, or `read` gives `None`.
///
/// An earlier command's step may still be on its way, with the next number. So this uses that number up
/// even if all is as wished.
async fn file(
    mut client: Client,
    read: impl Fn(&ValidatorSet, &Roll) -> anyhow::Result<Option<Reading>>,
) -> anyhow::Result<()> {
    let (delay, mut first) = (RefCell::new(String::new()), None);
    let filing = async {
        loop {
            client = client.newest().await;
            let epoch = client.validator_set();
            let asking = client.turn(|info| (info.is_open, info.roll));
            *delay.borrow_mut() = match telling_outages(&client, asking).await {
                Ok((true, roll)) => {
                    let Some(Reading { number, is_as_wished, next }) = read(epoch, &roll)? else {
                        return Ok(());
                    };
                    if is_as_wished
                        && (epoch.epoch(), number) > *first.get_or_insert((epoch.epoch(), number))
                    {
                        return Ok(());
                    }
                    first.get_or_insert((epoch.epoch(), number));
                    match client.send_change(&Change::Turn(next)).await {
                        Err(no) if no.is_lasting() && no.code() != Some(Code::Stale) => bail!(no),
                        Err(no) if no.code() == Some(Code::Busy) => format!(": {no}"),
                        _ => String::new(),
                    }
                }
                Ok((false, _)) => ": a change of validators is under way".into(),
                Err(silence) => format!(": {silence}"),
            };
            tokio::time::sleep(PAUSE).await;
        }
    };
    waiting(|| format!("waiting for the relay chain{}", delay.borrow()), filing).await
}

#[derive(clap::Args)]
pub struct Home {
    /// The folder of your service
    home: PathBuf,
}

pub struct Operator {
    pub layout: Layout,
    /// That of its newest validator.
    pub seed: Seed,
    pub passphrase: Option<String>,
    /// Of the newest epoch that a quick look has found.
    pub client: Client,
    pub runtime: Runtime,
}

impl Home {
    pub fn open(&self) -> anyhow::Result<Operator> {
        let (layout, runtime) = (Layout::of(&self.home)?, Runtime::new()?);
        let config = layout.newest_config()?;
        let (seed, passphrase) = secrets::unlock_seed(&config.keys)?;
        let client = runtime.block_on(config.client(layout.newest_genesis()?).newest());
        Ok(Operator { layout, seed, passphrase, client, runtime })
    }
}

impl Operator {
    /// The key that `lattice rotate` has made, if there is one.
    pub fn next_seed(&self) -> anyhow::Result<Option<Seed>> {
        let path = self.layout.next_key();
        let read = || lattice_node::keyfile::read_seed(&path, self.passphrase.as_deref());
        Ok(path.exists().then(read).transpose()?)
    }

    /// Files what `wish` gives for the key that has the seat, unless that `is_moot` in the newest epoch.
    pub fn request(
        &self,
        wish: impl Fn(&Seed, &Standing) -> Wish,
        is_as_wished: impl Fn(&Standing, &Wish) -> bool,
        is_moot: impl Fn(&ValidatorSet) -> bool,
    ) -> anyhow::Result<()> {
        let seeds = Vec::from_iter(self.next_seed()?.into_iter().chain([self.seed.clone()]));
        let read = |epoch: &ValidatorSet, roll: &Roll| {
            if is_moot(epoch) {
                return Ok(None);
            }
            let seat =
                seeds.iter().find_map(|it| Some((epoch.index_of(&it.identity().public())?, it)));
            let (validator, seed) =
                seat.with_context(|| format!("your key has no seat in epoch {}", epoch.epoch()))?;
            let own = roll.standing(validator);
            let wish = wish(seed, &own);
            let is_as_wished = is_as_wished(&own, &wish);
            let request = Request { validator, number: own.number.saturating_add(1), wish };
            let next = Step::Request(Signed::new(epoch, &seed.identity(), request));
            Ok(Some(Reading { number: own.number, is_as_wished, next }))
        };
        self.runtime.block_on(file(self.client.clone(), read))
    }
}

/// Whether one of these keys has a seat, or is on its way to one. It waits through outages.
pub async fn is_expected(client: &Client, keys: &[PublicKey]) -> bool {
    let asking = async {
        loop {
            let client = client.clone().newest().await;
            match telling_outages(&client, client.expects(keys)).await {
                Ok(is_expected) => return is_expected,
                Err(_) => tokio::time::sleep(PAUSE).await,
            }
        }
    };
    waiting(|| "waiting for the relay chain".into(), asking).await
}

/// Files an act of the registrar, whose key is in the file `key`. `is_done` gives `None` if the act is moot.
pub fn decree(
    (network, key): (&Network, &Path),
    act: Act,
    is_done: impl Fn(&ValidatorSet, &Roll) -> anyhow::Result<Option<bool>>,
) -> anyhow::Result<()> {
    let key = SigningKey::new(&secrets::read(key)?);
    let read = |epoch: &ValidatorSet, roll: &Roll| {
        ensure!(key.public() == epoch.genesis().registrar, "that is not the registrar's key");
        let decree = Decree { number: roll.decrees.saturating_add(1), act: act.clone() };
        let next = Step::Decree(KeySigned::new(epoch, &key, decree));
        Ok(is_done(epoch, roll)?.map(|is_as_wished| Reading {
            number: roll.decrees,
            is_as_wished,
            next,
        }))
    };
    network.run_quietly(async |client, _| file(client.clone(), read).await)
}
