//! What liars do with one kind of message.

use super::{Edits, Kind, is_default};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rule {
    pub action: Action,
    /// Such as `engine.Vote`, `engine.*` or `*`. `lattice-search kinds` lists them.
    pub kind: String,
    /// Only messages that hold this variant of an inner enum, such as `Finalize`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub holding: Option<String>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub by: Who,
    /// The receivers, or with [`Action::Ignore`] the senders.
    #[serde(default, skip_serializing_if = "is_default")]
    pub peers: Peers,
    /// The length of a turn, and the time between the messages of [`Action::Send`].
    #[serde(default, skip_serializing_if = "is_default")]
    pub every_ms: Option<u64>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub delay_ms: u64,
    /// How many further copies are sent.
    #[serde(default, skip_serializing_if = "is_default")]
    pub repeats: u32,
    /// An edited message is signed again, unless the edit is to its signature.
    #[serde(default, skip_serializing_if = "is_default")]
    pub set: Edits,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    /// Does not send it to these peers, and so shows it to the others only.
    #[default]
    Drop,
    /// Does not hear it from these peers.
    Ignore,
    /// Edits, delays or repeats what its validator sends.
    Change,
    /// Unprompted, sends the newest such message that any liar has met, or else an invented one.
    Send,
}

/// Who follows a rule.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Who {
    #[default]
    Liars,
    FirstLiar,
    OtherLiars,
    /// One liar in each turn.
    InTurn,
    /// Honest validators too. This is for dropping hints, and the search never chooses it.
    Everybody,
}

/// All but [`Self::All`] are honest validators.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Peers {
    #[default]
    All,
    Honest,
    /// The first, whom a fault strikes too.
    One,
    AllButOne,
    Half,
    /// One in each turn. If the liars take turns too, it is the same one until each has had a turn.
    InTurn,
    /// The coming leaders.
    Leaders,
    AllButLeaders,
}

impl Rule {
    pub fn turn_ms(&self) -> u64 {
        self.every_ms.unwrap_or(1000).max(1)
    }

    pub fn kinds(&self) -> Vec<&'static Kind> {
        let is_named = |kind: &&Kind| match self.kind.strip_suffix('*') {
            Some(prefix) => kind.name.starts_with(prefix),
            None => kind.name == self.kind,
        };
        Kind::all().iter().filter(is_named).collect()
    }

    /// A rule that names something which no message has would silently do nothing.
    pub fn check(&self) -> Result<(), String> {
        let (name, kinds) = (&self.kind, self.kinds());
        if kinds.is_empty() {
            return Err(format!("no message is of the kind {name}"));
        }
        let holds = |variant| kinds.iter().any(|kind| kind.variants.contains(&variant));
        if let Some(variant) = self.holding.as_deref().filter(|&variant| !holds(variant)) {
            return Err(format!("{name} never holds {variant}"));
        }
        let has = |field| field == "*" || kinds.iter().any(|kind| kind.fields.contains_key(field));
        match self.set.keys().find(|field| !has(field.as_str())) {
            Some(field) => Err(format!("{name} has no field {field}")),
            None => Ok(()),
        }
    }
}
