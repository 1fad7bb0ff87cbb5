//! Remembers what each validator signed, and notices when it signs the opposite (R10).

use crate::record::Testimony;
use lattice_consensus::wire::{About, ConsensusMessage, EngineMessage, Kind};
use lattice_net::Lane;
use lattice_protocol::{
    ApprovalCertificate, Digest, Entry, RelayBlock, Serial, ValidatorIndex, ValidatorSet, Verdict,
    decode,
};
use lattice_scenario::Seating;
use lattice_validator::wire::Message;
use std::{collections::BTreeMap, sync::Arc};

/// A question to which a validator may give only one answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Question {
    /// Which relay block it votes for in this view.
    Proposal(u64),
    /// Whether it finalizes this view, and with what, or gives it up.
    Ending(u64),
    Verdict(Serial),
    Commitment(u64),
}

pub struct Witness {
    validator_set: Arc<ValidatorSet>,
    answers: BTreeMap<(ValidatorIndex, Question), Digest>,
    contradictions: BTreeMap<ValidatorIndex, Question>,
    next_serial: Serial,
    seating: Seating,
}

impl Witness {
    pub fn new(validator_set: Arc<ValidatorSet>) -> Self {
        Self {
            validator_set,
            answers: BTreeMap::new(),
            contradictions: BTreeMap::new(),
            next_serial: 0,
            seating: Seating::default(),
        }
    }

    /// Takes the final relay blocks, all and in order.
    pub fn see(&mut self, block: &RelayBlock) {
        for entry in &block.entries {
            if let Entry::Candidate(candidate) = entry {
                for backing in &candidate.backings {
                    self.verdict(backing.body.validator, self.next_serial, Verdict::Valid);
                }
                self.next_serial += 1;
            }
            self.seating.read(&block.header, entry);
            self.entry(entry, |_| true);
        }
    }

    /// Takes a message that the mesh knows to be from `sender`.
    pub fn overhear(&mut self, sender: ValidatorIndex, lane: Lane, message: &[u8]) {
        if lane == Lane::Engine
            && let Some(EngineMessage::Vote { vote, .. }) = EngineMessage::decode(message)
            && let Some(about) = About::read(&vote)
        {
            self.vote(sender, about);
        }
        if lane == Lane::Duty
            && let Ok(Message::Approvals(all)) = decode(message)
        {
            for &(seat, _) in
                all.iter().filter(|(_, approval)| approval.assignment.validator == sender)
            {
                // Only an included block can have another verdict.
                if let Some(serial) = self.seating.serial_in(seat) {
                    self.verdict(sender, serial, Verdict::Valid);
                }
            }
        }
        if lane == Lane::Log
            && let Some(ConsensusMessage::Entries(entries)) = ConsensusMessage::decode(message)
        {
            entries.iter().for_each(|entry| self.entry(entry, |author| author == sender));
        }
    }

    /// Takes one of the engine's votes.
    pub fn vote(&mut self, signer: ValidatorIndex, About { view, kind, payload }: About) {
        let question = match kind {
            Kind::Notarize => Question::Proposal(view),
            Kind::Nullify | Kind::Finalize => Question::Ending(view),
        };
        self.answer(signer, question, payload.unwrap_or(Digest::ZERO));
    }

    pub fn testimony(&self) -> Testimony {
        let describe = |(&validator, question): (&ValidatorIndex, &Question)| {
            let what = match question {
                Question::Proposal(view) => format!("two proposals in view {view}"),
                Question::Ending(view) => format!("two endings of view {view}"),
                Question::Verdict(serial) => format!("both verdicts on serial {serial}"),
                Question::Commitment(number) => format!("two commitments numbered {number}"),
            };
            (validator, what)
        };
        let contradictions = self.contradictions.iter().map(describe).collect();
        Testimony { statements: self.answers.len() as u64, short_tapes: 0, contradictions }
    }

    /// An entry counts against a validator only if that is known to be its author.
    fn entry(&mut self, entry: &Entry, is_author: impl Fn(ValidatorIndex) -> bool) {
        match entry {
            Entry::Certificate(ApprovalCertificate { approvals: all, .. })
            | Entry::Evidence(all) => {
                for signer in all.signers.iter().filter(|&one| is_author(one)) {
                    self.verdict(signer, all.serial, Verdict::Valid);
                }
            }
            Entry::Votes(votes)
                if is_author(votes.body.validator) || votes.check(&self.validator_set).is_ok() =>
            {
                for &(serial, verdict) in &votes.body.verdicts {
                    self.verdict(votes.body.validator, serial, verdict);
                }
            }
            Entry::Commitment(commitment) if is_author(commitment.body.validator) => {
                self.answer(
                    commitment.body.validator,
                    Question::Commitment(commitment.body.number),
                    Digest(commitment.body.end.0),
                );
            }
            _ => {}
        }
    }

    fn verdict(&mut self, validator: ValidatorIndex, serial: Serial, verdict: Verdict) {
        self.answer(validator, Question::Verdict(serial), Digest([verdict as u8; 32]));
    }

    fn answer(&mut self, validator: ValidatorIndex, question: Question, answer: Digest) {
        if *self.answers.entry((validator, question)).or_insert(answer) != answer {
            self.contradictions.entry(validator).or_insert(question);
        }
    }
}
