//! A block between its inclusion and its last ruling.

use crate::{Dispute, State, clock::Moment, escalation::Step, shared::commit_whole};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{
    Backing, Beacon, BlockId, Candidate, Claim, Level, Preimage, Serial, Signed, SignedHeader,
    Signers, Timeline, ValidatorIndex,
};

/// Two malicious backers could name any cost, and make every timer wait for it.
const MAX_COST_MS: u32 = 4000;

/// A validator whose claim is on the relay chain.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Checker {
    /// Whole, as evidence for R9.
    pub claim: Claim,
    pub tranche: Level,
    pub claimed_at: Moment,
    pub approval: Option<Preimage>,
    /// It took too long. Its late approval is as good as any.
    pub quiet: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Pending {
    pub serial: Serial,
    pub id: BlockId,
    pub header: SignedHeader,
    /// The relay height that included it, whose beacon draws its checkers (R5).
    pub height: u64,
    pub backers: [ValidatorIndex; 2],
    /// The signers of its saved certificate.
    pub holders: Signers,
    /// What a check should take, by the backers' lower figure. It only sets timers.
    pub cost_ms: u32,
    pub beacon: Option<Beacon>,
    /// Tranches up to this one are open.
    pub level: Level,
    /// Those above the level and up to this one claim too, but check only if the level rises.
    pub reserve: Level,
    /// It has a certificate (R6), or a dispute found it valid.
    pub approved: bool,
    /// A block is disputed at most once.
    pub dispute: Option<Dispute>,
    pub(crate) backings: [Signed<Backing>; 2],
    /// How many validators have a ticket for it.
    pub(crate) tickets: usize,
    /// In order of validator.
    pub(crate) checkers: Vec<Checker>,
    pub(crate) step: Step,
    /// The last height that brought a claim or an approval.
    pub(crate) heard_height: u64,
    pub(crate) included_at: Moment,
    pub(crate) included_ms: u64,
    pub(crate) drawn_ms: Option<u64>,
    pub(crate) approved_ms: Option<u64>,
}

commit_whole!(Pending);

impl Pending {
    /// Its level and reserve are still to be set.
    pub(crate) fn new(state: &State, candidate: &Candidate) -> Self {
        let [first, second] = candidate.backings.each_ref().map(|backing| &backing.body);
        Self {
            serial: state.next_serial,
            id: first.block,
            header: candidate.header.clone(),
            height: state.height(),
            backers: [first.validator, second.validator],
            holders: candidate.saved.signers.clone(),
            cost_ms: first.cost_ms.min(second.cost_ms).min(MAX_COST_MS),
            beacon: None,
            level: 0,
            reserve: 0,
            approved: false,
            dispute: None,
            backings: candidate.backings.clone(),
            tickets: state.books.count(state.next_serial),
            checkers: Vec::new(),
            step: Step::new(0, state.now),
            heard_height: 0,
            included_at: state.now,
            included_ms: state.time_ms,
            drawn_ms: None,
            approved_ms: None,
        }
    }

    /// The backers' higher figure for a check, which one lying backer cannot lower.
    pub fn highest_cost_ms(&self) -> u32 {
        self.backings[0].body.cost_ms.max(self.backings[1].body.cost_ms)
    }

    /// Where this validator is among the checkers, or else where it would go.
    pub(crate) fn place(&self, validator: ValidatorIndex) -> Result<usize, usize> {
        self.checkers.binary_search_by_key(&validator, |checker| checker.claim.validator)
    }

    /// How many claims the relay block of this moment brought.
    pub(crate) fn claimed_at(&self, moment: Moment) -> usize {
        self.checkers.iter().filter(|checker| checker.claimed_at == moment).count()
    }

    pub fn has_claimed(&self, validator: ValidatorIndex) -> bool {
        self.place(validator).is_ok()
    }

    pub fn has_approved(&self, validator: ValidatorIndex) -> bool {
        self.place(validator).is_ok_and(|place| self.checkers[place].approval.is_some())
    }

    pub fn has_voted(&self, validator: ValidatorIndex) -> bool {
        let voted = |d: &Dispute| d.valid.contains(validator) || d.invalid.contains(validator);
        self.dispute.as_ref().is_some_and(voted)
    }

    /// Whether a dispute on it is open.
    pub fn is_disputed(&self) -> bool {
        self.dispute.as_ref().is_some_and(|dispute| dispute.outcome.is_none())
    }

    /// Whether it is drawn and still lacks its approval.
    pub fn is_being_checked(&self) -> bool {
        self.beacon.is_some() && !self.approved
    }

    pub fn approvers(&self) -> impl Iterator<Item = ValidatorIndex> + '_ {
        let approved = self.checkers.iter().filter(|checker| checker.approval.is_some());
        approved.map(|checker| checker.claim.validator)
    }

    pub fn timeline(&self) -> Timeline {
        let dispute = self.dispute.as_ref();
        Timeline {
            backers: self.backers,
            availability_votes: self.holders.len() as u16,
            height: self.height,
            included_ms: self.included_ms,
            drawn_ms: self.drawn_ms,
            approved_ms: self.approved_ms,
            disputed_ms: dispute.map(|dispute| dispute.opened_ms),
            ended_ms: None,
            level: self.level,
            claims: self.checkers.len() as u16,
            quiet: self.checkers.iter().filter(|checker| checker.quiet).count() as u16,
            approvals: self.approvers().count() as u16,
            votes_valid: dispute.map_or(0, |dispute| dispute.valid.len() as u16),
            votes_invalid: dispute.map_or(0, |dispute| dispute.invalid.len() as u16),
        }
    }
}
