//! Founding a network of strangers, with no trusted party (R5).
//!
//! Each founder publishes a [`Card`]. Anybody gathers cards into a [`Plan`], and the founders
//! compare its fingerprint. Then each one [`attend`]s: it deals part of the beacon's key to the
//! others, with commonware's Feldman-Desmedt key generation, through a shared [`Folder`].
//!
//! The folder is not trusted: letters are signed and shares are encrypted. Each founder endorses
//! one genesis at most, and accepts one only with a quorum's endorsements, so no two founders
//! leave with different ones. They first [`Vote`] on which to endorse, so that nobody can split
//! them. Whoever can delete or rewrite honest founders' files can only stall it.

mod agreement;
#[cfg(test)]
mod agreement_tests;
mod attendee;
mod card;
#[cfg(test)]
mod cheater_tests;
mod choice;
mod folder;
mod following;
mod founder;
mod letter;
mod outcome;
mod plan;
mod possession;
#[cfg(test)]
mod rogue_tests;
mod roll;
mod votes;

pub use agreement::{Agreement, Findings, Timer};
pub use card::Card;
pub use choice::{CHUNK, ChoiceId};
pub use folder::Folder;
pub use following::{Following, MOST_URL_BYTES};
pub use founder::Founder;
pub use letter::{Body, Letter};
pub use outcome::{Outcome, Tally};
pub use plan::Plan;
pub use roll::Roll;
pub use votes::{Round, Vote};

use attendee::Attendee;
use lattice_protocol::{Digest, GenesisError, Seed, ValidatorKeys, format::UnknownVersion};
use std::{
    io,
    path::Path,
    thread,
    time::{Duration, Instant},
};
use votes::Votes;

const POLL: Duration = Duration::from_millis(100);
/// A look lists the whole folder, which has some files for each founder, and all look at one server.
const POLL_FOR_EACH: Duration = Duration::from_millis(5);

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
    let mut attendee = Attendee::new(plan, seed, (shared, notebook))?;
    let (began, mut reported) = (Instant::now(), String::new());
    loop {
        let now = began.elapsed();
        if attendee.step(now, now >= timeout.for_all)? {
            return attendee.finish();
        }
        let progress = attendee.progress();
        if began.elapsed() >= timeout.for_quorum {
            return Err(Error::Unfinished(progress));
        }
        if progress != reported {
            tracing::info!("{progress}");
            reported = progress;
        }
        thread::sleep(POLL.max(POLL_FOR_EACH * plan.size().get()));
    }
}

/// What a finished ceremony founded, checked from its public files alone.
pub fn observe(plan: &Plan, shared: &Path) -> Result<Outcome, Error> {
    let mut shared = Folder::open(shared, plan)?;
    let (mut tally, mut votes) = (Tally::new(plan), Votes::new(plan));
    for letter in shared.new_letters(plan)? {
        tally.hear(&letter);
        votes.hear(&letter);
    }
    let choice = votes.decided().map(|decided| decided.fetch(plan, &shared)).transpose()?;
    let outcome = choice.flatten().and_then(|choice| Outcome::of(plan, &choice));
    let endorsements = outcome.as_ref().map_or(0, |o| votes.count(Vote::Endorse(o.genesis.hash())));
    let founded = outcome.filter(|_| endorsements >= plan.thresholds().quorum());
    founded.ok_or_else(|| Error::Unfinished(tally.progress(endorsements)))
}
