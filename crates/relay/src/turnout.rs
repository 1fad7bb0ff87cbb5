//! How many validators can be expected to answer a draw. It sizes levels, and decides nothing else.

use crate::{Pending, State, clock::Moment, shared::commit_whole};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{Level, Serial, TRANCHES, ValidatorIndex, ValidatorSet};
use std::collections::BTreeMap;

/// Rates are fractions of this.
const WHOLE: usize = 1 << 16;

const MEMORY_BLOCKS: usize = 60;

const RECENT_BLOCKS: usize = 7;

/// A gap between the two rates that is no accident: about four standard deviations.
const SUDDEN: usize = WHOLE / 8;

/// Answers in time that a quiet validator must give before its claims are relied on again.
const ANSWERS_OWED: u8 = 3;
/// Each answer moves the usual answer time by this part of itself, up to a limit.
const ANSWER_STEPS: u64 = 128;
const LONGEST_ANSWER_MS: u64 = 8000;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Turnout {
    /// Of the trusted validators who were drawn lately, the share that claimed.
    rate: usize,
    /// The same over the last few blocks. It is too noisy to size levels, but shows a sudden change.
    recent_rate: usize,
    /// How many blocks `rate` rests on. A sudden change makes it forget.
    samples: usize,
    /// A running median of the time from claim to approval, which a slow third cannot move far.
    answer_ms: u64,
    /// Those noted as quiet, and the answers that each still owes. This is not a punishment.
    quiet: BTreeMap<ValidatorIndex, u8>,
}

commit_whole!(Turnout);

impl Default for Turnout {
    fn default() -> Self {
        Self {
            rate: WHOLE,
            recent_rate: WHOLE,
            samples: MEMORY_BLOCKS,
            answer_ms: 0,
            quiet: BTreeMap::new(),
        }
    }
}

impl State {
    /// Whether this validator left a claim unanswered, and has not made up for it.
    pub fn is_quiet(&self, validator: ValidatorIndex) -> bool {
        self.turnout.quiet.contains_key(&validator)
    }

    /// How many validators are expected to answer when drawn. Progress needs a quorum anyway, so
    /// no false alarm can make it less.
    pub fn expected_answerers(&self, validator_set: &ValidatorSet) -> usize {
        // The rate is noisy and misses claims in flight. Without this it would often buy a level.
        let rate = (self.turnout.rate + WHOLE * self.tuning.optimism_percent / 100).min(WHOLE);
        (self.trusted(validator_set) * rate / WHOLE).max(validator_set.thresholds().quorum())
    }

    pub(crate) fn is_trusted(&self, validator: ValidatorIndex) -> bool {
        !self.is_quiet(validator) && !self.is_disabled(validator)
    }

    fn trusted(&self, validator_set: &ValidatorSet) -> usize {
        validator_set
            .thresholds()
            .size()
            .saturating_sub(self.turnout.quiet.len() + self.offences.len())
    }

    /// Trusted claims from the block's newest step, and a hundred times the number expected if
    /// `answerers` answer.
    pub(crate) fn step_turnout(&self, block: &Pending, answerers: usize) -> (usize, usize) {
        let in_step = block.checkers.iter().filter(|checker| checker.tranche > block.step.above);
        let claims = in_step.filter(|checker| self.is_trusted(checker.claim.validator)).count();
        let tranches: Level = block.level - block.step.above;
        (claims, answerers * usize::from(tranches))
    }

    /// Adds a block's first step to the rate, once.
    pub(crate) fn measure_turnout(&mut self, validator_set: &ValidatorSet, serial: Serial) {
        let Some(block) = self.pending_at(serial).filter(|block| !block.step.measured) else {
            return;
        };
        let (claims, seats) = self.step_turnout(block, self.trusted(validator_set).max(1));
        let sample = claims * usize::from(TRANCHES) * WHOLE / seats;
        let Turnout { rate, recent_rate, samples, .. } = self.turnout.edit();
        let blend = |old, memory| (old * memory + sample) / (memory + 1);
        *rate = blend(*rate, *samples);
        *samples = MEMORY_BLOCKS.min(*samples + 1);
        *recent_rate = blend(*recent_rate, RECENT_BLOCKS);
        if rate.abs_diff(*recent_rate) > SUDDEN {
            (*rate, *samples) = (*recent_rate, 2);
        }
        self.edit_pending(serial).step.measured = true;
    }

    /// Notes those who left a certified block unanswered. The certificate shows that answers could
    /// reach the relay chain; if most came late, the block or the network was slow, and nobody is
    /// noted.
    pub(crate) fn note_the_quiet(&mut self, validator_set: &ValidatorSet, serial: Serial) {
        let Some(block) = self.pending_at(serial).cloned() else { return };
        let in_time = block.checkers.iter().filter(|c| c.approval.is_some() && !c.quiet).count();
        // Those beyond the certificate may rightly have left it for last.
        let level = self.certificate(validator_set, &block).unwrap_or(block.level);
        let quiet = block.checkers.iter().filter(|c| c.quiet && c.tranche <= level);
        if !self.tuning.guarded || quiet.clone().count() >= in_time {
            return;
        }
        for validator in quiet.filter(|c| c.approval.is_none()).map(|c| c.claim.validator) {
            let room = self.turnout.quiet.len() < validator_set.thresholds().faulty();
            if room && self.is_trusted(validator) && !block.has_voted(validator) {
                self.turnout.edit().quiet.insert(validator, ANSWERS_OWED);
            }
        }
    }

    pub(crate) fn usual_answer_ms(&self) -> u64 {
        self.turnout.answer_ms
    }

    pub(crate) fn time_answer(&mut self, claimed_at: Moment) {
        let (took_ms, usual) = (self.now.steady_ms - claimed_at.steady_ms, self.turnout.answer_ms);
        let step = 1 + usual / ANSWER_STEPS;
        let moved = took_ms.clamp(usual.saturating_sub(step), usual + step).min(LONGEST_ANSWER_MS);
        if moved != usual {
            self.turnout.edit().answer_ms = moved;
        }
    }

    pub(crate) fn credit_answer(&mut self, validator: ValidatorIndex) {
        match self.turnout.quiet.get(&validator) {
            Some(&owed) if owed > 1 => drop(self.turnout.edit().quiet.insert(validator, owed - 1)),
            Some(_) => self.forget_note(validator),
            None => {}
        }
    }

    pub(crate) fn forget_note(&mut self, validator: ValidatorIndex) {
        self.turnout.edit().quiet.remove(&validator);
    }
}
