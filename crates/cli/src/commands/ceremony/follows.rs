//! The options of a plan for the next epoch of a running network.

use super::{earlier, option_of, read_card};
use crate::network::IF_MOVED;
use anyhow::{Context, ensure};
use clap::{ArgMatches, parser::ValueSource};
use lattice_client::Client;
use lattice_node::ceremony::{Card, Following, Plan};
use lattice_protocol::{ChangeInfo, Params, PhaseInfo, PublicKey, ValidatorIndex, ValidatorSet};
use serde_json::{Value, json};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

#[derive(clap::Args)]
#[command(next_help_heading = "Changing the validators of a running network")]
pub struct Follows {
    /// Its present genesis. The cards are all who will be validators, and the settings stay unless given
    #[arg(long = "follows", value_name = "GENESIS")]
    pub genesis: Option<PathBuf>,
    /// This card's key takes a validator's place, and any punishment of it
    #[arg(long, value_name = "INDEX=CARD", requires = "genesis", value_parser = replacement)]
    replace: Vec<(ValidatorIndex, PathBuf)>,
    /// This validator is no longer disabled. Give the key of one that has left and returns
    #[arg(long, value_name = "INDEX|KEY", requires = "genesis", value_parser = pardoned)]
    pardon: Vec<Pardoned>,
    /// Let over a third leave at once. Old bundles and proofs are lost unless they keep running for two days
    #[arg(long, requires = "genesis")]
    trust_leavers: bool,
    /// All operators use `lattice run`, so the epochs share the ports on their cards
    #[arg(long, requires = "genesis")]
    keep_ports: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Pardoned {
    Index(ValidatorIndex),
    Key(PublicKey),
}

fn pardoned(text: &str) -> Result<Pardoned, &'static str> {
    let key = |_| text.parse().map(Pardoned::Key);
    text.parse().map(Pardoned::Index).or_else(key).map_err(|_| "expected an index or a public key")
}

fn replacement(text: &str) -> Result<(ValidatorIndex, PathBuf), &'static str> {
    let parts =
        text.split_once('=').and_then(|(index, card)| Some((index.parse().ok()?, card.into())));
    parts.ok_or("expected something like 3=new.card")
}

impl Follows {
    /// Puts the replacements among `cards`, in place of those that they replace.
    pub async fn seat(
        &self,
        old: &Arc<ValidatorSet>,
        cards: &mut Vec<Card>,
    ) -> anyhow::Result<Following> {
        let mut replaced = BTreeMap::new();
        for (index, path) in &self.replace {
            let unusable = || format!("cannot use the card {}", path.display());
            let card = read_card(path).with_context(unusable)?;
            let is_new = old.index_of(&card.identity).is_none()
                && replaced.insert(card.identity, *index).is_none();
            ensure!(is_new, "{} must have a new key, and replace one validator", path.display());
            cards.retain(|it| {
                it.identity != card.identity && old.index_of(&it.identity) != Some(*index)
            });
            cards.push(card);
        }
        let stayers = cards.iter().filter(|card| old.index_of(&card.identity).is_some()).count();
        let (size, most) = (old.thresholds().size(), old.thresholds().faulty());
        let leavers = size.saturating_sub(stayers + replaced.len());
        ensure!(
            leavers <= most || self.trust_leavers,
            "{leavers} of {size} validators would leave. The old epoch alone keeps its bundles and \
             proofs for two more days, and loses them if more than {most} switch off. Let them leave \
             in changes that are two days apart, or give --trust-leavers if they will keep running"
        );
        let client = Client::new(old.clone());
        let keys = cards.iter().map(|card| card.identity);
        let unpardoned = keys.filter(|key| !self.pardon.contains(&Pardoned::Key(*key)));
        earlier::refuse_offenders(&client, unpardoned).await?;
        let indices = self.pardon.iter().filter_map(|it| match it {
            Pardoned::Index(index) => Some(*index),
            Pardoned::Key(key) => old.index_of(key),
        });
        let indices = Vec::from_iter(indices);
        let earlier = if self.keep_ports { None } else { Some(client.running_before().await) };
        Following::new(old, earlier.as_deref(), cards, &replaced, &indices)
    }
}

/// The names of the options that are on the command line. Defaults must not replace a network's settings.
pub struct Given(BTreeSet<String>);

impl clap::FromArgMatches for Given {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let is_given = |id: &&str| matches.value_source(id) == Some(ValueSource::CommandLine);
        let ids = matches.ids().map(clap::Id::as_str).filter(is_given);
        Ok(Self(ids.map(|id| id.replace("block_time", "pace").replace('_', "-")).collect()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|given| *self = given)
    }
}

impl clap::Args for Given {
    fn augment_args(command: clap::Command) -> clap::Command {
        command
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        command
    }
}

impl Given {
    /// The `old` settings, with those of `asked` that were given, or follow from what was.
    pub fn over(&self, old: &Params, asked: &Params) -> anyhow::Result<Params> {
        let mut params = json!(old);
        self.merge("", &mut params, &json!(asked), &json!(Params::default()));
        Ok(serde_json::from_value(params)?)
    }

    fn merge(&self, path: &str, old: &mut Value, asked: &Value, default: &Value) {
        if let Value::Object(members) = old {
            for (name, it) in members {
                let path = if path.is_empty() { name.clone() } else { format!("{path}.{name}") };
                self.merge(&path, it, &asked[name], &default[name]);
            }
        } else if asked != default || self.0.contains(&option_of(path)) {
            *old = asked.clone();
        }
    }
}

/// The plan tells the new validators where the old ones are, and its ports must not be theirs.
pub async fn locate(old: &Client) -> anyhow::Result<Arc<ValidatorSet>> {
    for _ in 0..5 {
        if old.learn_locations().await {
            let is_closed = |it: ChangeInfo| matches!(it.phase, PhaseInfo::Closed { .. });
            ensure!(
                old.polling().change(None, is_closed).await != Ok(true),
                "that epoch has closed; get the present genesis with `lattice change status --save FILE`"
            );
            return Ok(old.located().await);
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    anyhow::bail!("no validator of that genesis answers. {IF_MOVED}")
}

/// One line for each validator that comes, goes, takes a new key or is pardoned.
pub fn differences(plan: &Plan, follows: &Following) -> Vec<String> {
    let (old, was) = (&follows.seats.predecessor_keys, &follows.seats.was);
    let index_of =
        |key| old.iter().position(|it| it.identity == key).map(|it| it as ValidatorIndex);
    let mut lines =
        vec![format!("epoch {} follows genesis {}", follows.epoch, follows.predecessor)];
    for (card, &was) in plan.cards().iter().zip(was) {
        let key = card.identity;
        lines.extend(match (index_of(key), was) {
            (None, None) => Some(format!("{key} joins")),
            (Some(own), None) => Some(format!("validator {own} is pardoned")),
            (own, Some(was)) if own != Some(was) => Some(format!("{key} replaces validator {was}")),
            _ => None,
        });
    }
    let leaves = |(index, keys): &(ValidatorIndex, &lattice_protocol::Keys)| {
        !was.contains(&Some(*index)) && plan.index_of(&keys.identity).is_none()
    };
    lines.extend(
        (0..).zip(old).filter(leaves).map(|(index, _)| format!("validator {index} leaves")),
    );
    lines
}

/// Bug 881.
#[cfg(test)]
#[test]
fn machines_that_are_given_count_also_if_they_are_the_default() {
    let old = Params { machines: lattice_protocol::Machines::AMPLE, ..Params::default() };
    let given = Given(["cores", "link-mbit", "blocks-per-s"].map(String::from).into());
    assert_eq!(given.over(&old, &Params::default()).unwrap(), Params::default());
    assert_eq!(Given(BTreeSet::new()).over(&old, &Params::default()).unwrap(), old);
}
