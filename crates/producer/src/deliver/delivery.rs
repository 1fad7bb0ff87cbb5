//! One block's dealings with backers: its [`Machine`], and what they have answered.

use super::{
    Config,
    group::Group,
    machine::{Backlog, Event, Machine, State},
};
use lattice_http::{Code, Problem};
use lattice_protocol::{BlockId, Candidate, QuickProof, SignedHeader, ValidatorIndex};
use std::{collections::BTreeMap, time::Duration};

/// A busy neighbour can spoil one run, so a backer must find a block too slow this often.
pub const SLOW_RUNS: u32 = 2;
/// Most of a backing group.
pub const MOST_BACKERS: usize = 6;

/// Refusals that follow from the chain's terms alone, so that only an order changes them. Nothing changes
/// that of a block which has outlived its time or its letters' proofs.
pub const BY_TERMS: [Code; 4] =
    [Code::WrongRules, Code::UnknownProducer, Code::TooLarge, Code::WrongMail];

/// A request to one validator about one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Call {
    pub epoch: u32,
    pub number: u64,
    pub block: BlockId,
    pub to: ValidatorIndex,
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "it is passed on at once")]
pub enum Request {
    /// It ends in [`Outcome::Saved`], [`Outcome::Failed`] or [`Outcome::Withdrawn`], within
    /// [`Config::transfer_time`]. `team` is everyone at work.
    HandIn { header: SignedHeader, bundle: bytes::Bytes, team: Vec<ValidatorIndex> },
    /// Break the hand-in off, if it is still open.
    Withdraw,
    /// Show the header, but not the bundle. It ends in [`Outcome::Room`].
    Room(SignedHeader),
    /// Have it see the certificate onto the relay chain. Only a refusal needs [an outcome](Outcome::Spurned).
    Offer(Candidate),
    /// Wait there for the quick proof, while the block is open. Only a proof needs [an outcome](Outcome::Proven).
    Quick,
}

/// All but a certificate is only the validator's word.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "it is passed once, and never stored")]
pub enum Outcome {
    /// The backer has agreed to take the block, or sent a heartbeat.
    Heard,
    /// As [`Event::Alone`].
    Alone,
    /// The edge has verified it.
    Saved(Candidate),
    /// There is no problem if the backer gave no answer, or a false one.
    Failed(Option<Problem>),
    Withdrawn,
    /// Its refusal, if it gave one.
    Room(Option<Problem>),
    Spurned(Code),
    /// The edge has verified it, for the epoch of its call.
    Proven(QuickProof),
}

pub(super) struct HandIn {
    /// It was beyond the usual team. On a thin link it would hold up the next block if it went on.
    pub is_extra: bool,
    pub is_heard: bool,
}

pub(crate) struct Delivery {
    pub(super) header: SignedHeader,
    pub(super) block: BlockId,
    pub(super) began_ms: u64,
    pub(super) machine: Machine,
    /// What its parent last told the machine, unless there has been news since.
    pub(super) stepped: Option<(State, Backlog)>,
    pub(super) open: BTreeMap<ValidatorIndex, HandIn>,
    pub(super) candidate: Option<Candidate>,
    /// Those who may have backed it, and whether each has been asked for the quick proof.
    backers: BTreeMap<ValidatorIndex, bool>,
    /// Its certificate is known to be recent.
    pub(super) is_stored: bool,
    /// A backer has called it invalid or barred, or it has left the relay chain.
    pub(super) is_accused: bool,
    /// A backer has said that the chain's terms do not allow it.
    pub(super) is_refused: bool,
    /// It is stuck, so accusations are worth a question.
    pub(super) inquires: bool,
    too_slow: BTreeMap<ValidatorIndex, u32>,
    pub(super) last_refusal: Option<Problem>,
}

impl Delivery {
    pub fn new(header: SignedHeader, block: BlockId, config: Config, now_ms: u64) -> Self {
        Self {
            header,
            block,
            began_ms: now_ms,
            machine: Machine::new(config),
            stepped: None,
            open: BTreeMap::new(),
            candidate: None,
            backers: BTreeMap::new(),
            is_stored: false,
            is_accused: false,
            is_refused: false,
            inquires: false,
            too_slow: BTreeMap::new(),
            last_refusal: None,
        }
    }

    /// For a pass in which it takes no step. Gives what its child must be told.
    pub(super) fn rest(&mut self, parent: Backlog, now_ms: u64) -> Backlog {
        self.machine.rest(parent, now_ms - self.began_ms);
        self.stepped = None;
        self.machine.backlog()
    }

    /// How many backers have found it too slow again and again, while it has no certificate.
    pub fn slow_backers(&self) -> usize {
        let slow = self.too_slow.values().filter(|&&runs| runs >= SLOW_RUNS);
        if self.machine.lacks_certificate() { slow.count() } else { 0 }
    }

    /// Those who are now to be asked for the quick proof. Any two of them may be the pair that is included.
    pub(super) fn unasked_backers(&mut self) -> impl Iterator<Item = ValidatorIndex> {
        let unasked = self.backers.iter_mut().filter(|(_, is_asked)| !**is_asked);
        unasked.map(|(backer, is_asked)| {
            *is_asked = true;
            *backer
        })
    }

    /// Returns whether it is news. A further heartbeat only puts a time limit off.
    pub(super) fn note(
        &mut self,
        (backer, outcome): (ValidatorIndex, Outcome),
        (group, config, bundle_bytes): (&mut Group, &Config, usize),
        now_ms: u64,
    ) -> bool {
        let age_ms = now_ms - self.began_ms;
        let event = match outcome {
            Outcome::Heard => {
                let open = self.open.get_mut(&backer);
                if open.is_none_or(|it| std::mem::replace(&mut it.is_heard, true)) {
                    self.machine.note(Event::Heard(backer), age_ms);
                    return false;
                }
                self.backers.entry(backer).or_default();
                Event::Heard(backer)
            }
            Outcome::Alone => Event::Alone(backer),
            Outcome::Saved(candidate) => {
                for backing in &candidate.backings {
                    group.forgive(backing.body.validator);
                    self.backers.entry(backing.body.validator).or_default();
                }
                if let (None, Some(accepted_ms)) = (&self.candidate, self.machine.accepted_ms()) {
                    let took = Duration::from_millis(age_ms - accepted_ms);
                    group.savings.note(&candidate, bundle_bytes, took);
                }
                self.candidate = Some(candidate);
                Event::Saved(backer)
            }
            Outcome::Failed(why) => {
                let code = why.as_ref().map(|it| it.code);
                let accuses = matches!(code, Some(Code::InvalidBlock | Code::WrongBundle));
                if accuses || code.is_none() {
                    group.avoid(backer, config, now_ms);
                }
                self.is_accused |= accuses || code == Some(Code::Stale);
                self.is_refused |= code.is_some_and(|it| BY_TERMS.contains(&it));
                *self.too_slow.entry(backer).or_default() += u32::from(code == Some(Code::TooSlow));
                let retry_after_ms = why.as_ref().and_then(|it| it.retry_after_ms);
                self.last_refusal = why.or(self.last_refusal.take());
                Event::Failed { backer, code, retry_after_ms }
            }
            Outcome::Withdrawn => Event::Withdrawn(backer),
            Outcome::Room(why) => {
                let busy = why.filter(|it| it.code == Code::Busy);
                let is_busy = busy.is_some();
                self.last_refusal = busy.or(self.last_refusal.take());
                Event::Room { backer, is_busy }
            }
            Outcome::Spurned(Code::Stale) => Event::Lapsed(backer),
            Outcome::Spurned(Code::AlreadyIncluded) => Event::Included(backer),
            Outcome::Spurned(_) | Outcome::Proven(_) => return false,
        };
        if matches!(event, Event::Saved(_) | Event::Failed { .. } | Event::Withdrawn(_)) {
            self.open.remove(&backer);
        }
        self.machine.note(event, age_ms);
        self.stepped = None;
        true
    }
}
