//! Whom to ask for one block, and when. No I/O: times are since the delivery began.

use super::lineage::Fate;
use crate::{Code, wire::MAX_TEAM};
use lattice_protocol::ValidatorIndex;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// Backers kept at work. Two must sign, so one may fail at no cost.
const AT_WORK: usize = 3;
/// Backers added each time that a block is overdue.
const WIDEN_BY: usize = 2;
/// Steps at an even pace, enough to reach the whole group. Then the fault is the network's, and
/// the pace slackens.
const BRISK_STEPS: u32 = 3;
const LONGEST_STEP: Duration = Duration::from_secs(8);
/// Validators that are offered a saved block at each rebroadcast.
pub(super) const REBROADCAST_TO: usize = 3;
/// Claims that a block is included are believed for this many rebroadcasts.
const REBROADCASTS_PER_ROUND: u32 = 4;

const FIRST_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(2);
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(30);
/// The pause before a replacement grows by this with each backer that is busy, up to the time that
/// they name.
const BUSY_PAUSE: Duration = Duration::from_millis(100);

/// How long things take before they are overdue.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timeouts {
    /// For a backer's acknowledgement, and beyond each heartbeat.
    pub silence: Duration,
    pub saving: Duration,
    pub including: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum DeliveryStep {
    /// `team` is everyone at work, these among them.
    HandIn { to: Vec<ValidatorIndex>, team: Vec<ValidatorIndex> },
    /// Offer the saved block to the relay chain through validators that did not back it.
    Rebroadcast,
    /// Its backers have not got it onto the relay chain in time.
    Neglected,
    /// It answers no more.
    Frozen(ValidatorIndex),
    /// Find out whether the block can still become final, and whether the group has changed.
    Inquire,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Doing {
    /// Counted on until this time, unless it is heard from.
    Working(Duration),
    Silent,
    /// May be asked from this time.
    Resting(Duration),
}

#[derive(Clone, Copy, Debug)]
struct Backer {
    doing: Doing,
    asked: u32,
    asked_at: Duration,
    /// It has acknowledged the hand-in that is under way.
    accepted: bool,
    declined: Option<Code>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Handing,
    Waiting,
}

pub(crate) struct Plan {
    timeout: Timeouts,
    backers: BTreeMap<ValidatorIndex, Backer>,
    /// Those who say that the block is included. It cannot be proven, so it only slows retries.
    witnesses: BTreeSet<ValidatorIndex>,
    /// Backers that have given a certificate, and so should be seeing it onto the relay chain.
    sponsors: usize,
    /// Those who say that the relay chain will not take the candidate, since it was last saved.
    doubters: BTreeSet<ValidatorIndex>,
    /// When a block that waits for its parent was last offered.
    offered_at: Duration,
    failures: usize,
    /// Backers that were taken for frozen, and then spoke.
    misjudged: BTreeSet<ValidatorIndex>,
    saved_at: Duration,
    phase: Phase,
    /// When the phase began or last took a step, and how many it has taken.
    stepped_at: Duration,
    steps: u32,
    paused_until: Duration,
    inquire_at: Duration,
    inquiries: u32,
}

impl Plan {
    pub fn new(timeout: Timeouts) -> Self {
        Self {
            timeout,
            backers: BTreeMap::new(),
            witnesses: BTreeSet::new(),
            sponsors: 0,
            doubters: BTreeSet::new(),
            offered_at: Duration::ZERO,
            failures: 0,
            misjudged: BTreeSet::new(),
            saved_at: Duration::ZERO,
            phase: Phase::Handing,
            stepped_at: Duration::ZERO,
            steps: 0,
            paused_until: Duration::ZERO,
            inquire_at: (timeout.saving + timeout.including) * 2,
            inquiries: 0,
        }
    }

    /// The client goes on measuring while a block is under way.
    pub fn retime(&mut self, timeout: Timeouts) {
        self.timeout = timeout;
    }

    /// A backer that is brought in on a slow network makes it slower. So waits double with each
    /// sign of that: a backer that only seemed frozen, or a whole team that fell silent.
    fn stretched(&self, span: Duration) -> Duration {
        let silent = self.backers.values().filter(|backer| backer.doing == Doing::Silent).count();
        let signs = self.misjudged.len() + silent / AT_WORK;
        doubled(span, signs as u32).min(LONGEST_STEP.max(span))
    }

    pub fn heard(&mut self, validator: ValidatorIndex, now: Duration) {
        if self.backers.get(&validator).is_some_and(|backer| backer.doing == Doing::Silent) {
            self.misjudged.insert(validator);
        }
        let until = now + crate::wire::HEARTBEAT + self.stretched(self.timeout.silence * 2);
        if let Some(backer) = self.backers.get_mut(&validator)
            && !matches!(backer.doing, Doing::Resting(_))
        {
            (backer.doing, backer.accepted) = (Doing::Working(until), true);
            self.paused_until = Duration::ZERO;
        }
    }

    /// `backer` gave a certificate, which has been verified.
    pub fn saved(&mut self, backer: ValidatorIndex, now: Duration) {
        if let Some(backer) = self.backers.get_mut(&backer) {
            (backer.doing, backer.declined) = (Doing::Resting(now), None);
        }
        (self.sponsors, self.saved_at) = (self.sponsors + 1, now);
        self.offered_at = now;
        self.doubters.clear();
        self.enter(Phase::Waiting, now);
    }

    /// `code` is `None` if it gave no answer, or a false one.
    pub fn failed(
        &mut self,
        validator: ValidatorIndex,
        code: Option<Code>,
        retry_after: Option<Duration>,
        now: Duration,
    ) {
        let Some(backer) = self.backers.get_mut(&validator) else { return };
        self.failures += 1;
        // A busy backer knows when room may open, and backing off further would miss the turn.
        let tries = if code == Some(Code::Busy) { 1 } else { backer.asked };
        let rest = doubled(FIRST_REST, tries - 1).min(LONGEST_REST);
        let asked_for = retry_after.unwrap_or_default().min(LONGEST_RETRY_AFTER);
        (backer.doing, backer.declined) = (Doing::Resting(now + rest.max(asked_for)), code);
        match code {
            Some(Code::AlreadyIncluded) => self.included(validator),
            // One may be lying. Many mean overload, which asking the rest at once would feed.
            Some(Code::Busy) if self.accepted() == 0 => {
                let pause = BUSY_PAUSE * (self.saying(code) - 1);
                self.paused_until = now + pause.min(asked_for.max(FIRST_REST));
            }
            Some(code) if !code.is_passing() && self.objections() >= 2 && self.inquiries == 0 => {
                self.inquire_at = now;
            }
            _ => {}
        }
    }

    /// `witness` says that the block is on the relay chain.
    pub fn included(&mut self, witness: ValidatorIndex) {
        self.witnesses.insert(witness);
    }

    /// `witness` says that the candidate has lapsed: a backer was disabled, or two periods ended.
    pub fn lapsed(&mut self, witness: ValidatorIndex, now: Duration) {
        self.doubters.insert(witness);
        if self.doubters.len() >= 2 && !self.seems_included() {
            self.enter(Phase::Handing, now);
        }
    }

    pub fn seems_included(&self) -> bool {
        self.witnesses.len() >= 2
    }

    /// Whether it has been turned away, and has not found two backers since.
    pub fn is_blocked(&self) -> bool {
        self.failures >= AT_WORK && self.accepted() < 2
    }

    /// Whether most of its group say that they are busy, which liars alone seldom can.
    pub fn is_overloaded(&self, group: usize) -> bool {
        self.accepted() == 0 && self.saying(Some(Code::Busy)) as usize * 2 > group
    }

    /// How many backers have taken the block, and are at work on it.
    fn accepted(&self) -> usize {
        let at_work =
            |backer: &&Backer| backer.accepted && matches!(backer.doing, Doing::Working(_));
        self.backers.values().filter(at_work).count()
    }

    /// Whether anything has been overdue or objected to.
    pub fn is_troubled(&self) -> bool {
        self.inquiries > 0 || self.steps > 0
    }

    /// How many backers' last answer was this.
    pub fn saying(&self, code: Option<Code>) -> u32 {
        self.backers.values().filter(|backer| backer.declined == code).count() as u32
    }

    /// How many backers' last answer was a lasting no.
    pub fn objections(&self) -> usize {
        let lasting = |code: Code| !code.is_passing() && code != Code::AlreadyIncluded;
        self.backers.values().filter(|backer| backer.declined.is_some_and(lasting)).count()
    }

    /// Those who have had the block for too long, and are still at it.
    pub fn laggards(&self, now: Duration) -> Vec<ValidatorIndex> {
        let late = |backer: &Backer| {
            !matches!(backer.doing, Doing::Resting(_))
                && now >= backer.asked_at + self.timeout.saving
        };
        self.backers.iter().filter(|(_, backer)| late(backer)).map(|(&index, _)| index).collect()
    }

    /// What to do now. `group` has the best records first.
    pub fn step(
        &mut self,
        group: &[ValidatorIndex],
        parent: Fate,
        now: Duration,
    ) -> Vec<DeliveryStep> {
        let mut steps = Vec::new();
        for (&index, backer) in &mut self.backers {
            if matches!(backer.doing, Doing::Working(until) if until <= now) {
                backer.doing = Doing::Silent;
                steps.push(DeliveryStep::Frozen(index));
            }
        }
        // Without a certificate, two liars must not stop the hand-ins. Those of a block that is
        // included are declined before their bodies are read.
        if self.seems_included() && self.witnesses.len() > group.len().min(MAX_TEAM) * 2 / 3 {
            self.enter(Phase::Waiting, now);
        }
        if self.phase == Phase::Waiting {
            steps.extend(self.wait(parent, now));
        }
        if self.phase == Phase::Handing {
            steps.extend(self.hand(group, parent, now));
        }
        // While its parent is on its way, the parent's delivery asks the same questions.
        let adrift = parent >= Fate::Included && !self.seems_included();
        if now >= self.inquire_at && (adrift || self.objections() >= 2) {
            self.inquire_at = now + doubled(FIRST_REST * 2, self.inquiries).min(LONGEST_STEP / 2);
            self.inquiries += 1;
            steps.push(DeliveryStep::Inquire);
        }
        steps
    }

    fn hand(
        &mut self,
        group: &[ValidatorIndex],
        parent: Fate,
        now: Duration,
    ) -> Option<DeliveryStep> {
        // Only a chain's oldest block tries a backer that has refused, and it is first in when room is short.
        let crowded = parent == Fate::Unsaved && self.saying(Some(Code::Busy)) >= 2;
        if parent == Fate::Blocked || crowded {
            self.stepped_at = now;
            return None;
        }
        if now < self.paused_until {
            return None;
        }
        let mut team = self.working();
        // A block that has only been turned away is not overdue, and more copies would be wasted.
        if self.backers.is_empty() || team.is_empty() && self.saying(Some(Code::Busy)) > 0 {
            self.stepped_at = now;
        }
        let mut wanted = AT_WORK.saturating_sub(team.len());
        let slack = self.steps.saturating_sub(BRISK_STEPS - 1);
        let span = doubled(self.timeout.saving, slack).min(LONGEST_STEP.max(self.timeout.saving));
        let span = self.stretched(span);
        // A block queued behind its parent is not overdue, and more copies would not help it.
        if now >= self.stepped_at + span && parent != Fate::Unsaved {
            (self.stepped_at, self.steps) = (now, self.steps + 1);
            wanted = wanted.max(WIDEN_BY);
        }
        let free = |index: &ValidatorIndex| match self.backers.get(index) {
            Some(backer) => matches!(backer.doing, Doing::Resting(until) if until <= now),
            None => true,
        };
        let mut to: Vec<_> = group.iter().copied().filter(free).collect();
        to.sort_by_key(|index| self.backers.get(index).map_or(0, |backer| backer.asked));
        to.truncate(wanted);
        let silence = self.stretched(self.timeout.silence);
        for &index in &to {
            let old = self.backers.get(&index);
            let backer = Backer {
                doing: Doing::Working(now + silence),
                asked: old.map_or(0, |backer| backer.asked) + 1,
                asked_at: now,
                accepted: false,
                declined: old.and_then(|backer| backer.declined),
            };
            self.backers.insert(index, backer);
        }
        team.retain(|index| group.contains(index));
        team.truncate(MAX_TEAM - to.len());
        team.extend(&to);
        (!to.is_empty()).then_some(DeliveryStep::HandIn { to, team })
    }

    fn wait(&mut self, parent: Fate, now: Duration) -> Vec<DeliveryStep> {
        // Two censors can save a block between them and then sit on it. The sign is that the third
        // backer, who lacks their signatures, does not finish with them.
        let lonely = (1..AT_WORK).contains(&self.sponsors) && !self.seems_included();
        if lonely && now >= self.saved_at + self.timeout.silence / 4 {
            self.sponsors += REBROADCAST_TO;
            return vec![DeliveryStep::Rebroadcast];
        }
        if parent < Fate::Included {
            // Its turn has not come. If it has lapsed, it should be saved anew before it does.
            self.stepped_at = now;
            if now >= self.offered_at + LONGEST_STEP / 2 {
                self.offered_at = now;
                return vec![DeliveryStep::Rebroadcast];
            }
        }
        let span = match self.seems_included() {
            true => LONGEST_STEP / 2,
            false => doubled(self.timeout.including, self.steps / 2).min(LONGEST_STEP / 2),
        };
        if now < self.stepped_at + span {
            return Vec::new();
        }
        (self.stepped_at, self.steps) = (now, self.steps + 1);
        // A certificate stands until validators say that it has lapsed. A slow relay chain is not
        // helped by distributing the block again.
        let stands = self.sponsors > 0 && self.doubters.len() < 2;
        if stands || self.steps <= REBROADCASTS_PER_ROUND {
            let neglected = self.steps == 1 && !self.seems_included();
            return neglected
                .then_some(DeliveryStep::Neglected)
                .into_iter()
                .chain([DeliveryStep::Rebroadcast])
                .collect();
        }
        // Its witnesses may have lied.
        self.witnesses.clear();
        self.enter(Phase::Handing, now);
        Vec::new()
    }

    fn working(&self) -> Vec<ValidatorIndex> {
        let at_work = self.backers.iter().filter(|(_, b)| matches!(b.doing, Doing::Working(_)));
        at_work.map(|(&index, _)| index).collect()
    }

    fn enter(&mut self, phase: Phase, now: Duration) {
        if self.phase != phase {
            (self.phase, self.stepped_at, self.steps) = (phase, now, 0);
        }
    }
}

fn doubled(span: Duration, times: u32) -> Duration {
    span * (1 << times.min(10))
}
