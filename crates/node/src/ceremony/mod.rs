//! Founding a network of strangers, with no trusted party (R5).
//!
//! Each founder publishes a [`Card`]. Anybody gathers cards into a [`Plan`], and the founders
//! compare its fingerprint. Then each one [`attend`]s: it deals part of the beacon's key to the
//! others, with commonware's Feldman-Desmedt key generation, through a shared [`Folder`].
//!
//! The folder is not trusted: letters are signed and shares are encrypted. Each founder endorses
//! one genesis at most, and accepts one only with a quorum's endorsements, so no two founders
//! leave with different ones. Whoever can delete or rewrite files there can only stall it.

mod card;
mod folder;
mod founder;
mod letter;
mod outcome;
mod plan;
mod possession;
#[cfg(test)]
mod rogue_tests;

pub use card::Card;
pub use folder::Folder;
pub use founder::Founder;
pub use letter::{Body, Letter};
pub use outcome::{Outcome, Tally};
pub use plan::Plan;

use lattice_protocol::{Digest, GenesisError, Seed, ValidatorKeys, format::UnknownVersion};
use std::{
    io,
    path::Path,
    thread,
    time::{Duration, Instant},
};

const POLL: Duration = Duration::from_millis(100);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use the ceremony's files")]
    Files(#[from] io::Error),
    #[error("the folder holds no plan with the fingerprint {0}")]
    NoPlan(Digest),
    #[error("its signature or its proof of possession is false")]
    BadCard,
    #[error("the plan lists a card that is false, repeated or out of order")]
    BadPlan,
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    Version(#[from] UnknownVersion),
    #[error("this key's card is not in the plan")]
    NotInPlan,
    #[error("a dealing that this founder accepted is lost; restore its notebook")]
    LostDealing,
    #[error("no genesis has a quorum's endorsements yet ({0})")]
    Unfinished(String),
}

/// How long a founder waits.
#[derive(Clone, Copy, Debug)]
pub struct Timeouts {
    /// For everybody. After this a quorum will do, and the others' shares are made public.
    pub for_all: Duration,
    /// For a quorum. After this it gives up, and may attend again later.
    pub for_quorum: Duration,
}

/// Takes part until a genesis is founded. `notebook` is a private folder for what this founder
/// said and accepted, so that it may be stopped and run again without contradicting itself.
pub fn attend(
    plan: &Plan,
    seed: &Seed,
    (shared, notebook): (&Path, &Path),
    timeout: Timeouts,
) -> Result<(Outcome, ValidatorKeys), Error> {
    let (mut shared, mut notebook) = (Folder::open(shared, plan)?, Folder::open(notebook, plan)?);
    let mut founder = Founder::new(plan, seed)?;
    let mut tally = Tally::new(plan);
    for letter in notebook.new_letters(plan)? {
        founder.hear(&letter);
        shared.post(&letter)?;
    }
    let (began, mut reported) = (Instant::now(), String::new());
    loop {
        for letter in shared.new_letters(plan)? {
            if founder.hear(&letter) {
                notebook.post(&letter)?;
            }
            tally.hear(&letter);
        }
        shared.new_choices().for_each(|choice| tally.consider(&choice));
        if let Some(choice) = tally.choose() {
            shared.offer(&choice)?;
        }
        for letter in founder.speak(began.elapsed() >= timeout.for_all, tally.first()) {
            notebook.post(&letter)?;
            shared.post(&letter)?;
        }
        if let Some(outcome) = tally.founded() {
            let keys = founder.finish(&outcome)?;
            return Ok((outcome, keys));
        }
        let progress = format!("{}, {}", founder.progress(), tally.progress());
        if began.elapsed() >= timeout.for_quorum {
            return Err(Error::Unfinished(progress));
        }
        if progress != reported {
            tracing::info!("{progress}");
            reported = progress;
        }
        thread::sleep(POLL);
    }
}

/// What a finished ceremony founded, checked from its public files alone.
pub fn observe(plan: &Plan, shared: &Path) -> Result<Outcome, Error> {
    let mut shared = Folder::open(shared, plan)?;
    let mut tally = Tally::new(plan);
    shared.new_letters(plan)?.iter().for_each(|letter| tally.hear(letter));
    shared.new_choices().for_each(|choice| tally.consider(&choice));
    tally.founded().ok_or_else(|| Error::Unfinished(tally.progress()))
}
