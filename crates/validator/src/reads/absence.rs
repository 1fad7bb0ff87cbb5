//! The one place that decides between "unknown", "expired" and "try again".
//!
//! The stages only report a [`Failure`]. A client may act on "unknown" or "expired", so each needs
//! a proof that holds whatever a third of the validators say, and however slow the rest are. Enough
//! [`Denials`] show only that a block was never saved *or* is over. To tell which takes a proof of
//! its ruling, or an archive that has every final proof since genesis.

use crate::{
    Known, Missing, Stage,
    disk::archive::{Coverage, Recall, is_below_the_floor},
    wire::Series,
};
use lattice_protocol::{BlockId, Signers, Thresholds, ValidatorIndex};
use lattice_relay::State;

/// Tells one question from all others, also from those asked before a restart.
pub type Nonce = u64;

/// Why a lookup or a rebuild brought nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// When it was asked for, the block was not saved, or its time was up. Only [`Denials`] say so.
    NotOwed,
    /// Two thirds answered and too few hold it, but the silent ones could make up the difference.
    Scarce,
    /// Too few answered.
    Silence,
    BadEncoding,
    Busy,
}

/// Those who have answered one question by saying that they lack their chunk. Silence never counts:
/// a validator that was disabled long ago may well be an honest holder now (R9).
pub struct Denials {
    nonce: Nonce,
    is_for_repair: bool,
    deniers: Signers,
}

impl Denials {
    pub fn new(nonce: Nonce, is_for_repair: bool) -> Self {
        Self { nonce, is_for_repair, deniers: Signers::default() }
    }

    /// An answer to an earlier question does not count: it may be from before the block was saved.
    pub fn add(&mut self, from: ValidatorIndex, nonce: Nonce) {
        if nonce == self.nonce {
            self.deniers.insert(from);
        }
    }

    /// "I lack it, and am not whole" does not show that the block was never saved. But repair asks
    /// only whether enough chunks are left to rebuild it, and two repairs must not wait for each
    /// other.
    pub fn add_lost(&mut self, from: ValidatorIndex, nonce: Nonce) {
        if self.is_for_repair {
            self.add(from, nonce);
        }
    }

    /// A liar is no honest holder, and could have sent a denial anyway.
    pub fn add_liar(&mut self, liar: ValidatorIndex) {
        self.add_lost(liar, self.nonce);
    }

    /// What a search that has brought nothing shows, when `answers` validators have answered it.
    pub fn failure(&self, thresholds: Thresholds, answers: usize) -> Failure {
        if thresholds.includes_a_holder(self.deniers.len()) {
            Failure::NotOwed
        } else if answers >= thresholds.two_thirds() {
            Failure::Scarce
        } else {
            Failure::Silence
        }
    }
}

/// The answer when denials are not enough, or are lacking.
pub fn undecided(failure: Failure) -> Missing {
    match failure {
        Failure::NotOwed | Failure::Scarce | Failure::Silence => Missing::Unavailable,
        Failure::BadEncoding => Missing::BadEncoding,
        Failure::Busy => Missing::Busy,
    }
}

/// The answer for a number at which the chain has no final block. Numbers start at one.
pub fn of_number(number: u64) -> Missing {
    if number == 0 { Missing::Unknown } else { Missing::Unavailable }
}

/// One search for a block by its id.
pub struct Search<'a> {
    block: BlockId,
    coverage: &'a Coverage,
    /// As it began. A proof that arrives later has not been looked for.
    recall: Recall,
}

impl<'a> Search<'a> {
    pub fn begin(block: BlockId, coverage: &'a Coverage) -> Self {
        Self { block, coverage, recall: coverage.recall() }
    }

    /// The answer when neither a ruling nor enough chunks were found.
    pub fn failed(&self, failure: Failure, state: &State) -> Missing {
        let is_tip = |tip: &lattice_protocol::Tip| tip.id == self.block && tip.number > 0;
        match state.chains().find(|chain| is_tip(&chain.finalized)) {
            Some(it)
                if self.coverage.is_over(&Series::Final(it.name.clone()), it.finalized.number) =>
            {
                Missing::Expired
            }
            None if failure == Failure::NotOwed => match self.recall.min(self.coverage.recall()) {
                Recall::Everything => Missing::Unknown,
                Recall::Recent => Missing::NoRecord,
                Recall::Nothing => Missing::Unavailable,
            },
            _ => undecided(failure),
        }
    }
}

/// How far a known block is through its retention time.
pub struct Retention<'a> {
    pub known: &'a Known,
    pub state: &'a State,
}

impl Retention<'_> {
    fn is_ruling_old(&self) -> bool {
        self.known.proof.as_ref().is_some_and(|proof| is_below_the_floor(proof, self.state))
    }

    /// Refuses a block whose time is over, so that nobody is asked. A block that was dropped can be
    /// saved again, so the age of its ruling proves nothing.
    pub fn check(&self) -> Result<(), Missing> {
        let is_over = self.known.stage == Stage::Final && self.is_ruling_old();
        if is_over { Err(Missing::Expired) } else { Ok(()) }
    }

    /// Whether the relay chain holds its saved certificate, so that enough holders will answer in
    /// the end.
    fn is_certainly_owed(&self) -> bool {
        self.known.stage >= Stage::Included && !self.is_ruling_old()
    }

    /// The answer when its rebuild has failed.
    pub fn of_bundle(&self, failure: Failure, search: &Search, state: &State) -> Missing {
        match failure {
            Failure::NotOwed if self.is_certainly_owed() => Missing::Unavailable,
            Failure::NotOwed if self.known.proof.is_some() => Missing::Expired,
            Failure::NotOwed => search.failed(failure, state),
            _ => undecided(failure),
        }
    }
}
