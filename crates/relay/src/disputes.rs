//! R7: accusations, votes, outcomes, and the order in which everyone works on them.

use crate::{
    Pending, Rejection, State,
    draft::Draft,
    event::about,
    shared::{Shared, commit_whole},
    state::known,
};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{
    BlockId, ChainName, MAX_VOTES, RulingKind, Serial, Signed, Signers, ValidatorIndex,
    ValidatorSet, Verdict, Votes,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// Ended disputes that are remembered: more than a third of the validators can lose at once.
const HISTORY: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Dispute {
    /// Whose accusation opened it. That may have been of another approved block of the chain.
    pub accuser: ValidatorIndex,
    pub opened_ms: u64,
    pub valid: Signers,
    pub invalid: Signers,
    pub outcome: Option<Verdict>,
}

impl Dispute {
    /// The accuser in a trial that no accusation began.
    pub const NOBODY: ValidatorIndex = ValidatorIndex::MAX;

    pub(crate) fn new(accuser: ValidatorIndex, opened_ms: u64) -> Self {
        let (valid, invalid) = Default::default();
        Self { accuser, opened_ms, valid, invalid, outcome: None }
    }
}

/// The standing of an entry that is about several blocks: that of the one which is nearest to ready.
pub(crate) fn best(each: impl Iterator<Item = Result<(), Rejection>>) -> Result<(), Rejection> {
    let mut best = Rejection::Obsolete;
    for standing in each {
        match standing {
            Ok(()) => return Ok(()),
            Err(_) if matches!(best, Rejection::Awaits(_)) => {}
            Err(rejection) => best = rejection,
        }
    }
    Err(best)
}

/// A dispute that is over. If it has no outcome it was moot: an ancestor was found invalid first.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct EndedDispute {
    pub chain: ChainName,
    pub id: BlockId,
    pub number: u64,
    pub serial: Serial,
    pub included_ms: u64,
    pub ended_ms: u64,
    pub dispute: Dispute,
}

commit_whole!(EndedDispute);

impl State {
    /// The pending blocks whose dispute is open, by serial.
    pub fn disputed(&self) -> impl Iterator<Item = &Arc<Pending>> {
        self.pending.accused().filter(|block| block.is_disputed())
    }

    /// The disputes that an accusation opened and that have not ended, oldest first. Their blocks
    /// are pending or on trial.
    pub fn open_disputes(&self) -> Vec<(&Pending, &Dispute)> {
        let blocks = self.disputed().chain(self.trials());
        let all = blocks.filter_map(|block| Some((&**block, block.dispute.as_ref()?)));
        let mut open = Vec::from_iter(all.filter(|(_, it)| it.accuser != Dispute::NOBODY));
        open.sort_by_key(|(block, dispute)| (dispute.opened_ms, block.serial));
        open
    }

    /// Whether this validator is in good standing and has no open accusation of a pending block.
    pub fn may_accuse(&self, validator: ValidatorIndex) -> bool {
        let mut accusers =
            self.disputed().filter_map(|block| Some(block.dispute.as_ref()?.accuser));
        !self.is_disabled(validator) && !accusers.any(|accuser| accuser == validator)
    }

    /// The disputes to work on, in the order that all validators share. A valid block soon has its
    /// certificate and an invalid one never does, so real disputes come to the front.
    pub fn dispute_queue(&self) -> Vec<Serial> {
        let (mut chains, mut with_unapproved) = (BTreeSet::new(), BTreeSet::new());
        let mut queue = Vec::from_iter(self.disputed().filter(|&block| {
            let chain = &block.header.body.chain;
            let is_lowest = chains.insert(chain);
            !block.approved && with_unapproved.insert(chain) || is_lowest
        }));
        let opened_ms = |block: &Pending| block.dispute.as_ref().map(|dispute| dispute.opened_ms);
        queue.sort_by_key(|block| (block.approved, opened_ms(block), block.serial));
        queue.iter().map(|block| block.serial).collect()
    }

    /// The disputes that ended last, oldest first.
    pub fn recent_disputes(&self) -> impl DoubleEndedIterator<Item = &EndedDispute> {
        self.ended_disputes.iter().map(|ended| &**ended)
    }

    /// Votes are ready if any of their verdicts is. The others are skipped, and the same entry may
    /// come again when their turn has come.
    pub(crate) fn vet_votes(
        &self,
        validator_set: &ValidatorSet,
        votes: &Votes,
    ) -> Result<(), Rejection> {
        known(validator_set, votes.validator)?;
        if votes.verdicts.len() > MAX_VOTES {
            return Err(Rejection::OutOfRange("the number of verdicts"));
        }
        best(votes.verdicts.iter().map(|&vote| self.vet_verdict(votes.validator, vote)))?;
        self.vet_room(votes)
    }

    pub(crate) fn vet_verdict(
        &self,
        validator: ValidatorIndex,
        (serial, verdict): (Serial, Verdict),
    ) -> Result<(), Rejection> {
        if serial >= self.next_serial {
            return Err(Rejection::Awaits("its block"));
        }
        let block = self.unjudged_at(serial).ok_or(Rejection::Obsolete)?;
        match &block.dispute {
            Some(_) if block.has_voted(validator) => Err(Rejection::Duplicate),
            Some(Dispute { outcome: Some(_), .. }) => Err(Rejection::Obsolete),
            // The disabled still vote: the thresholds never change.
            Some(_) => Ok(()),
            None if self.is_disabled(validator) => Err(Rejection::Disabled(validator)),
            None if verdict == Verdict::Valid => Err(Rejection::Awaits("an accusation")),
            None if self.may_accuse(validator) => Ok(()),
            None => Err(Rejection::Awaits("the end of its accuser's last dispute")),
        }
    }

    pub(crate) fn remember_dispute(&mut self, block: &Pending) {
        let Some(dispute) = block.dispute.clone().filter(|it| it.accuser != Dispute::NOBODY) else {
            return;
        };
        let history = self.ended_disputes.edit();
        if history.len() >= HISTORY {
            history.remove(0);
        }
        history.push(Shared::new(EndedDispute {
            chain: block.header.body.chain.clone(),
            id: block.id,
            number: block.header.body.number,
            serial: block.serial,
            included_ms: block.included_ms,
            ended_ms: self.time_ms,
            dispute,
        }));
    }
}

impl Draft<'_> {
    pub fn vote(&mut self, votes: &Signed<Votes>) -> Result<(), Rejection> {
        self.state.vet_votes(self.validator_set, &votes.body)?;
        votes.check(self.validator_set)?;
        let voter = votes.body.validator;
        for &(serial, verdict) in &votes.body.verdicts {
            if self.state.vet_verdict(voter, (serial, verdict)).is_err() {
                continue;
            }
            if self.state.pending_at(serial).is_some_and(|block| block.dispute.is_none()) {
                self.accuse(voter, serial);
            }
            let Some(dispute) = &mut self.state.edit_unjudged(serial).dispute else { continue };
            match verdict {
                Verdict::Valid => dispute.valid.insert(voter),
                Verdict::Invalid => dispute.invalid.insert(voter),
            };
        }
        if !self.state.is_disabled(voter) {
            self.state.ballots.keep(votes);
        }
        Ok(())
    }

    /// An approved block waits only for its parent. Liars could accuse each such block just as its
    /// parent's dispute ends, and the waits would add up. So an accusation of one disputes all of
    /// its chain's approved blocks at once, and none can be disputed twice.
    fn accuse(&mut self, accuser: ValidatorIndex, accused: Serial) {
        let block = &self.state.pending[&accused];
        let joins = |other: &Pending| block.approved && other.approved && other.dispute.is_none();
        let own = self.state.pending_of(&self.state.chains[&block.header.body.chain]);
        let disputed = own.filter(|other| other.serial == accused || joins(other));
        let opened_ms = self.state.time_ms;
        for serial in Vec::from_iter(disputed.map(|block| block.serial)) {
            let block = self.state.pending.open_dispute(serial, Dispute::new(accuser, opened_ms));
            self.events.push(about!(block, Disputed, accuser));
        }
    }

    /// Whether these votes only add to sides that have won already. A leader leaves such votes out,
    /// as every validator would have to verify them. A vote for the losing side is evidence (R9).
    pub fn is_surplus(&self, votes: &Votes) -> bool {
        let has_won = |&(serial, verdict): &(Serial, Verdict)| {
            let dispute = self.state.unjudged_at(serial).and_then(|block| block.dispute.as_ref());
            dispute.is_some_and(|dispute| {
                let side =
                    if verdict == Verdict::Valid { &dispute.valid } else { &dispute.invalid };
                side.len() >= self.validator_set.thresholds().two_thirds()
            })
        };
        let counts = |vote: &&(_, _)| self.state.vet_verdict(votes.validator, **vote).is_ok();
        votes.verdicts.iter().filter(counts).all(has_won)
    }

    /// R7. Ancestors have lower serials, so their outcomes come first and can make others moot.
    pub fn end_disputes(&mut self) {
        let two_thirds = self.validator_set.thresholds().two_thirds();
        let outcome = |block: &Pending| match block.dispute.as_ref()? {
            Dispute { outcome: Some(_), .. } => None,
            dispute if dispute.invalid.len() >= two_thirds => Some(Verdict::Invalid),
            dispute => (dispute.valid.len() >= two_thirds).then_some(Verdict::Valid),
        };
        let open = self.state.disputed().chain(self.state.trials());
        let decided = open.filter_map(|b| Some((b.serial, outcome(b)?)));
        let decided: Vec<_> = decided.collect();
        for &(serial, verdict) in &decided {
            if self.state.unjudged_at(serial).is_some() {
                self.end_dispute(serial, verdict);
            }
        }
        if !decided.is_empty() {
            let State { pending, trials, ballots, .. } = &mut self.state;
            let block = |serial| pending.get(&serial).or(trials.get(&serial));
            ballots.retain(|serial| block(serial).is_some_and(|block| block.is_disputed()));
        }
    }

    fn end_dispute(&mut self, serial: Serial, verdict: Verdict) {
        if let Some(dispute) = &mut self.state.edit_unjudged(serial).dispute {
            dispute.outcome = Some(verdict);
        }
        if let Some(block) = self.state.trials.get(&serial).cloned() {
            self.end_trial(&block, verdict);
            return self.punish(&block, verdict);
        }
        if verdict == Verdict::Valid {
            // Two thirds hold an honest first-hand verdict, which is more than a certificate does.
            self.mark_approved(serial);
        }
        let block = self.state.pending[&serial].arc().clone();
        self.state.remember_dispute(&block);
        match verdict {
            Verdict::Valid => self.rule(&block, RulingKind::Upheld),
            Verdict::Invalid => self.throw_out(&block),
        }
        self.punish(&block, verdict);
    }
}
