//! One block's dealings with backers: its [`Machine`], and what they have answered. The core has one for each
//! block of its path, and the library one for each block that it is given.

use super::{
    Config,
    machine::{Backlog, Event, Machine, State, Step, View},
};
use bytes::Bytes;
use lattice_http::{Code, Problem};
use lattice_protocol::{BlockId, Candidate, QuickProof, SignedHeader, ValidatorIndex};
use rand::Rng;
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
    HandIn { header: SignedHeader, bundle: Bytes, team: Vec<ValidatorIndex> },
    /// Break the hand-in off, if it is still open.
    Withdraw,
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
    Spurned(Code),
    /// The edge has verified it, for the epoch of its call.
    Proven(QuickProof),
}

/// What a [`Delivery`] has its owner do.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "it is passed on at once")]
pub enum Order {
    Call(ValidatorIndex, Request),
    /// The chain's next blocks should try others first.
    Avoid(ValidatorIndex),
    /// As [`Step::Inquire`].
    Inquire,
}

pub(super) struct HandIn {
    /// It was beyond the usual team. On a thin link it would hold up the next block if it went on.
    pub is_extra: bool,
    pub is_heard: bool,
}

pub struct Delivery {
    pub(super) header: SignedHeader,
    pub(super) block: BlockId,
    pub(super) began_ms: u64,
    pub(super) machine: Machine,
    /// What the machine was last told of its parent and its grant, unless there has been news since.
    pub(super) stepped: Option<((State, Backlog), bool)>,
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

    pub fn machine(&self) -> &Machine {
        &self.machine
    }

    /// Whether any backer has given a certificate.
    pub fn is_saved(&self) -> bool {
        self.candidate.is_some()
    }

    /// How long a certificate that came now would have taken, if it were the first.
    pub(super) fn saving_time(&self, now_ms: u64) -> Option<Duration> {
        let accepted_ms = self.machine.accepted_ms().filter(|_| !self.is_saved())?;
        Some(Duration::from_millis(now_ms - self.began_ms - accepted_ms))
    }

    /// What to do now.
    pub fn step(
        &mut self,
        view: View,
        bundle: &Bytes,
        now_ms: u64,
        rng: &mut impl Rng,
    ) -> Vec<Order> {
        let mut orders = Vec::new();
        for step in self.machine.step(view, now_ms - self.began_ms, rng) {
            match step {
                Step::HandIn { to, team } => to.into_iter().for_each(|to| {
                    let is_extra = team.len() > view.backers && self.candidate.is_none();
                    self.open.insert(to, HandIn { is_extra, is_heard: false });
                    let (header, bundle, team) =
                        (self.header.clone(), bundle.clone(), team.clone());
                    orders.push(Order::Call(to, Request::HandIn { header, bundle, team }));
                }),
                Step::Offer(to) => {
                    for (to, candidate) in to.into_iter().zip(self.candidate.iter().cycle()) {
                        orders.push(Order::Call(to, Request::Offer(candidate.clone())));
                    }
                }
                Step::Avoid(backer) => orders.push(Order::Avoid(backer)),
                Step::Inquire => {
                    self.inquires = true;
                    orders.push(Order::Inquire);
                }
            }
        }
        orders
    }

    /// For a pass in which it takes no step. Gives what its child must be told.
    pub(super) fn rest(&mut self) -> Backlog {
        self.machine.rest();
        self.stepped = None;
        self.machine.backlog()
    }

    /// How many backers have found it too slow again and again, while it has no certificate.
    pub fn slow_backers(&self) -> usize {
        let slow = self.too_slow.values().filter(|&&runs| runs >= SLOW_RUNS);
        if self.machine.lacks_certificate() { slow.count() } else { 0 }
    }

    /// Those who are now to be asked for the quick proof. Any two of them may be the pair that is included.
    pub fn unasked_backers(&mut self) -> impl Iterator<Item = ValidatorIndex> {
        let unasked = self.backers.iter_mut().filter(|(_, is_asked)| !**is_asked);
        unasked.map(|(backer, is_asked)| {
            *is_asked = true;
            *backer
        })
    }

    /// Gives what follows at once, or `None` if it is no news. A further heartbeat only puts a time limit off.
    pub fn note(
        &mut self,
        backer: ValidatorIndex,
        outcome: Outcome,
        now_ms: u64,
    ) -> Option<Vec<Order>> {
        let (age_ms, mut orders) = (now_ms - self.began_ms, Vec::new());
        let event = match outcome {
            Outcome::Heard => {
                let open = self.open.get_mut(&backer);
                if open.is_none_or(|it| std::mem::replace(&mut it.is_heard, true)) {
                    self.machine.note(Event::Heard(backer), age_ms);
                    return None;
                }
                self.backers.entry(backer).or_default();
                Event::Heard(backer)
            }
            Outcome::Alone => Event::Alone(backer),
            Outcome::Saved(candidate) => {
                for backing in &candidate.backings {
                    self.backers.entry(backing.body.validator).or_default();
                }
                self.candidate = Some(candidate);
                Event::Saved(backer)
            }
            Outcome::Failed(why) => {
                let code = why.as_ref().map(|it| it.code);
                let accuses = matches!(code, Some(Code::InvalidBlock | Code::WrongBundle));
                if accuses || code.is_none() {
                    orders.push(Order::Avoid(backer));
                }
                self.is_accused |= accuses || code == Some(Code::Stale);
                self.is_refused |= code.is_some_and(|it| BY_TERMS.contains(&it));
                *self.too_slow.entry(backer).or_default() += u32::from(code == Some(Code::TooSlow));
                let retry_after_ms = why.as_ref().and_then(|it| it.retry_after_ms);
                self.last_refusal = why.or(self.last_refusal.take());
                Event::Failed { backer, code, retry_after_ms }
            }
            Outcome::Withdrawn => Event::Withdrawn(backer),
            Outcome::Spurned(Code::Stale) => Event::Lapsed(backer),
            Outcome::Spurned(Code::AlreadyIncluded) => Event::Included(backer),
            Outcome::Spurned(_) | Outcome::Proven(_) => return None,
        };
        if matches!(event, Event::Saved(_) | Event::Failed { .. } | Event::Withdrawn(_)) {
            self.open.remove(&backer);
        }
        self.machine.note(event, age_ms);
        self.stepped = None;
        if self.is_saved() {
            let extras = self.open.extract_if(.., |_, it| it.is_extra);
            orders.extend(extras.map(|(to, _)| Order::Call(to, Request::Withdraw)));
        }
        Some(orders)
    }
}
