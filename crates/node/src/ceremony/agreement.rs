//! Agreeing on one choice of logs, by Simplex consensus on a single value.
//!
//! An endorsement is for good, so founders who endorsed different choices would have to begin
//! again. They therefore endorse only a choice that a round of voting has finalized. A round ends
//! when a quorum notarizes its leader's proposal, or votes to skip it. Nobody votes both to
//! finalize and to skip a round, so a finalized one is never skipped, and all later rounds can only
//! repeat its choice.
//!
//! A cheater can show its votes to some founders and then delete them. So each founder posts its
//! own copy of every certificate before it acts on it, and what one honest founder knows, all learn.

use super::{Body, ChoiceId, Letter, Roll, Round, Vote, votes::Votes};
use lattice_protocol::{Digest, Signers, ValidatorIndex};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// What a founder knows beside the letters.
#[derive(Clone, Copy, Default)]
pub struct Findings {
    /// A choice that it has posted, since it [must offer one](Agreement::must_offer).
    pub offered: Option<ChoiceId>,
    /// A choice that it [had to check](Agreement::to_check), and whose chunk it has posted.
    pub sound: Option<ChoiceId>,
    /// A round for which it has waited long enough.
    pub overdue: Option<Round>,
    /// The hash of the genesis that the decided choice gives.
    pub genesis: Option<Digest>,
}

/// One founder's side. Only letters change it, its own too, so a restart just hears them again.
pub struct Agreement<'a> {
    me: ValidatorIndex,
    /// In turn. Founders pick their own keys, so the plan's order could put all cheaters first.
    leaders: Vec<ValidatorIndex>,
    pub(super) votes: Votes<'a>,
    /// Each founder's latest. An honest one proposes again only when the earlier round is over.
    proposals: BTreeMap<ValidatorIndex, (Round, ChoiceId)>,
    present: Signers,
    cast: BTreeSet<Vote>,
    copied: BTreeSet<Vote>,
}

/// What allows a founder to vote for a proposal.
#[derive(PartialEq)]
enum Ground {
    /// Its choice was notarized, and every round since was skipped.
    Notarized,
    /// Every round so far was skipped, so any sound choice will do.
    Fresh,
}

/// The round that a founder is waiting for, and since when.
#[derive(Default)]
pub struct Timer(Option<(Round, Duration)>);

impl Timer {
    /// The present round, once that has been waited for long enough.
    pub fn overdue(&mut self, agreement: &Agreement, now: Duration) -> Option<Round> {
        let round = agreement.round();
        self.0.take_if(|(timed, _)| *timed != round);
        let (_, since) = *self.0.get_or_insert((round, now));
        // Checking a choice takes time by the square of the founders' number. Each round gets longer,
        // so that one is long enough on any machines.
        let size = agreement.leaders.len() as u64;
        let patience = Duration::from_millis(3_000 + size * size) * (round + 1);
        (now >= since + patience || !agreement.leader_is_present()).then_some(round)
    }
}

impl<'a> Agreement<'a> {
    pub fn new(roll: &'a dyn Roll, me: ValidatorIndex) -> Self {
        let mut leaders: Vec<_> = roll.thresholds().indices().collect();
        leaders.sort_by_cached_key(|one| Digest::of("leader", &(roll.fingerprint(), one)));
        Self {
            me,
            leaders,
            votes: Votes::new(roll),
            proposals: BTreeMap::new(),
            present: Signers::default(),
            cast: BTreeSet::new(),
            copied: BTreeSet::new(),
        }
    }

    pub fn hear(&mut self, letter: &Letter) {
        self.present.insert(letter.author);
        self.votes.hear(letter);
        match letter.body {
            Body::Proposal(round, choice) => {
                let latest = self.proposals.entry(letter.author).or_insert((round, choice));
                if latest.0 < round {
                    *latest = (round, choice);
                }
            }
            Body::Vote(vote) if letter.author == self.me => _ = self.cast.insert(vote),
            Body::Certificate(vote, _) if letter.author == self.me => _ = self.copied.insert(vote),
            _ => {}
        }
    }

    /// The choice that has won.
    pub fn decided(&self) -> Option<ChoiceId> {
        self.votes.decided()
    }

    /// The first round that is not over.
    pub fn round(&self) -> Round {
        let over = |&round: &Round| self.skipped(round) || self.votes.notarized(round).is_some();
        (0..).take_while(over).count() as Round
    }

    pub fn leader(&self, round: Round) -> ValidatorIndex {
        self.leaders[round as usize % self.leaders.len()]
    }

    /// Whether this round's leader has written anything. If not, it need not be waited for.
    pub fn leader_is_present(&self) -> bool {
        self.present.contains(self.leader(self.round()))
    }

    /// Whether this founder leads the round, and has no notarized choice to repeat.
    pub fn must_offer(&self) -> bool {
        self.must_propose() && self.last_notarized().is_none()
    }

    /// The proposed choice, if only its soundness keeps this founder from voting for it.
    pub fn to_check(&self) -> Option<ChoiceId> {
        self.candidate().filter(|(_, ground)| *ground == Ground::Fresh).map(|(choice, _)| choice)
    }

    /// What it has to say now. This must be posted in order, and heard before the next call.
    pub fn speak(&self, findings: Findings) -> Vec<Body> {
        let new = self.votes.certified().filter(|vote| !self.copied.contains(vote));
        let mut bodies: Vec<_> = new.map(|vote| self.votes.certificate(vote)).collect();
        let mut votes = Vec::new();
        if self.votes.decided().is_some() {
            let endorsed = self.cast.iter().any(|vote| matches!(vote, Vote::Endorse(_)));
            votes.extend(findings.genesis.filter(|_| !endorsed).map(Vote::Endorse));
        } else {
            let round = self.round();
            let proposal = self.last_notarized().or(findings.offered);
            let proposal = proposal.filter(|_| self.must_propose());
            bodies.extend(proposal.map(|choice| Body::Proposal(round, choice)));
            for past in (0..round).filter(|&past| !self.cast.contains(&Vote::Skip(past))) {
                votes.extend(self.votes.notarized(past).map(|choice| Vote::Finalize(past, choice)));
            }
            if let Some((choice, ground)) = self.candidate()
                && (ground == Ground::Notarized || findings.sound == Some(choice))
            {
                votes.push(Vote::Notarize(round, choice));
            }
            votes.extend(findings.overdue.filter(|&late| late == round).map(Vote::Skip));
        }
        bodies.extend(votes.into_iter().filter(|vote| !self.cast.contains(vote)).map(Body::Vote));
        bodies
    }

    fn skipped(&self, round: Round) -> bool {
        self.votes.is_certified(Vote::Skip(round))
    }

    fn last_notarized(&self) -> Option<ChoiceId> {
        (0..self.round()).rev().find_map(|past| self.votes.notarized(past))
    }

    fn proposal(&self, round: Round) -> Option<ChoiceId> {
        let &(at, choice) = self.proposals.get(&self.leader(round))?;
        (at == round).then_some(choice)
    }

    fn must_propose(&self) -> bool {
        let round = self.round();
        self.leader(round) == self.me && self.proposal(round).is_none()
    }

    /// This round's proposal, if the earlier rounds allow it and this founder has not voted yet.
    fn candidate(&self) -> Option<(ChoiceId, Ground)> {
        let round = self.round();
        if self.cast.iter().any(|vote| matches!(vote, Vote::Notarize(at, _) if *at == round)) {
            return None;
        }
        let choice = self.proposal(round)?;
        for past in (0..round).rev() {
            if self.votes.is_certified(Vote::Notarize(past, choice)) {
                return Some((choice, Ground::Notarized));
            }
            if !self.skipped(past) {
                return None;
            }
        }
        Some((choice, Ground::Fresh))
    }
}
