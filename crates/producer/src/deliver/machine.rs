//! What to do for one block, and when. It has no I/O, and is given its time and its randomness, so
//! the simulator's producers run it too. Times are milliseconds since the delivery began.
//!
//! Only a verified certificate changes what it does. Whatever validators merely say may bring a step
//! forward, or put it off as far as a cap.
//! It never ends: its owner drops it when there is a proof.

pub use super::backlog::Backlog;

use super::{Config, backers::Backers, backlog::Turn};
use lattice_http::{
    Code,
    wire::{HEARTBEAT, MAX_TEAM},
};
use lattice_protocol::ValidatorIndex;
use rand::{Rng, seq::index::sample};
use std::collections::BTreeSet;

/// One validator's claim hastens and slows nothing, or each block would meet a liar's.
const CLAIMS: usize = 2;
/// So many busy backers mean overload. Liars are seldom so many of a group, and then they can keep
/// the block waiting anyway.
const MANY_BUSY: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum State {
    /// Many backers were too busy for it or an ancestor, and no two have taken it since.
    Waiting,
    /// A backer took it a whole step ago, and it has no certificate yet.
    Late,
    /// It has no certificate yet.
    HandingIn,
    /// It has a verified certificate.
    Saved,
    /// Validators say that it is on the relay chain. That is only a hint.
    Included,
}

/// What the machine is told of its surroundings at each step.
#[derive(Clone, Copy, Debug)]
pub struct View<'a> {
    pub validators: usize,
    /// The chain's backers and then its spares, best records first.
    pub group: &'a [ValidatorIndex],
    /// How many of them are kept at work.
    pub backers: usize,
    /// A parent that is final, or that nobody here is delivering, counts as included.
    pub parent: State,
    /// The parent's [`Machine::backlog`].
    pub backlog: Backlog,
    pub round_trip_ms: u64,
    /// How long saving such a block has lately taken.
    pub saving_ms: u64,
    /// From [`Config::upload_ms`].
    pub upload_ms: u64,
    /// From [`Config::leads`].
    pub leads: bool,
    /// The network is proven to be in a shortage, and the block has no grant yet.
    pub awaits_turn: bool,
    /// From [`Config::is_small`].
    pub is_small: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The backer has agreed to take the block, or sent a heartbeat.
    Heard(ValidatorIndex),
    /// The backer has shown that two thirds hold the block, and says that no other has signed it.
    Alone(ValidatorIndex),
    /// The backer gave a certificate, which has been verified.
    Saved(ValidatorIndex),
    /// Its hand-in was broken off, since another backer had given a certificate.
    Withdrawn(ValidatorIndex),
    /// There is no `code` if the backer gave no answer, or a false one.
    Failed { backer: ValidatorIndex, code: Option<Code>, retry_after_ms: Option<u64> },
    /// The validator says that the block is on the relay chain.
    Included(ValidatorIndex),
    /// The validator says that the relay chain will not take the certificate any more.
    Lapsed(ValidatorIndex),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// `team` is everyone at work, these among them. Each hand-in must end in [`Event::Saved`],
    /// [`Event::Withdrawn`] or [`Event::Failed`] within [`Config::transfer_time`].
    HandIn { to: Vec<ValidatorIndex>, team: Vec<ValidatorIndex> },
    /// Ask these to see the newest certificate onto the relay chain.
    Offer(Vec<ValidatorIndex>),
    /// This backer is silent or overdue, so the chain's next blocks should try others first.
    Avoid(ValidatorIndex),
    /// Fetch the group anew, and find out whether the block can still become final.
    Inquire,
}

/// Something that is done again and again.
#[derive(Clone, Copy, Default)]
struct Repeat {
    last_ms: u64,
    count: u32,
}

impl Repeat {
    fn done(&mut self, now_ms: u64) {
        *self = Self { last_ms: now_ms, count: self.count.saturating_add(1) };
    }
}

#[derive(Default)]
pub struct Machine {
    config: Config,
    backers: Backers,
    /// Its try was put off, because its parent was stuck or it had no grant.
    was_held: bool,
    /// It has been handed in, and is not being held for another try.
    has_left: bool,
    /// It left in another block's convoy, and two backers are still at work on it.
    is_following: bool,
    is_late: bool,
    /// Some backer has agreed to take it, if only for a while.
    was_taken: bool,
    /// When that parent was taken.
    released_ms: Option<u64>,
    /// It has been behind a parent that had no certificate.
    was_queued: bool,
    /// When the last round of hand-ins ended with a certificate.
    saved_ms: Option<u64>,
    /// When the block was last handed in again. That round is open until `saved_ms` passes it.
    again_ms: Option<u64>,
    /// When others were last brought in, and how often the block was overdue in this round.
    widening: Repeat,
    asked_since_widening: usize,
    /// Who was first alone and when, and whether partners have been brought in for it.
    alone: Option<(ValidatorIndex, u64)>,
    has_sought_partners: bool,
    is_small: bool,
    turn: Turn,
    backlog: Backlog,
    offers: Repeat,
    inquiries: Repeat,
    /// Lasting refusals since the last inquiry.
    objections: usize,
    included: BTreeSet<ValidatorIndex>,
    lapsed: BTreeSet<ValidatorIndex>,
    wake_ms: u64,
}

impl Machine {
    pub fn new(config: Config) -> Self {
        Self { config, ..Self::default() }
    }

    pub fn state(&self) -> State {
        match self.saved_ms {
            _ if self.included.len() >= CLAIMS => State::Included,
            Some(_) => State::Saved,
            None if self.is_waiting() => State::Waiting,
            None if self.is_late => State::Late,
            None => State::HandingIn,
        }
    }

    fn is_waiting(&self) -> bool {
        // A queued block has only one try, so it would never meet many busy backers.
        let many = if self.was_queued { self.config.backers_at_work } else { MANY_BUSY };
        let has_failed = self.was_queued && self.has_left && self.backers.at_work().is_empty();
        let is_unsure = self.was_held || self.backers.busy_count() >= many;
        (has_failed || is_unsure && !self.is_following) && self.backers.accepted_count() < CLAIMS
    }

    /// What its child must be told, together with [`Self::state`].
    pub fn backlog(&self) -> Backlog {
        self.backlog
    }

    /// In place of [`Self::step`], while it is proven to be on the relay chain, or cannot leave.
    pub fn rest(&mut self) {
        self.wake_ms = u64::MAX;
    }

    /// When the first of the backers who have not failed agreed to take the block.
    pub fn accepted_ms(&self) -> Option<u64> {
        self.backers.accepted_ms()
    }

    /// When [`Self::step`] is next due, unless an event comes or the view changes before.
    pub fn wake_ms(&self) -> u64 {
        self.wake_ms
    }

    /// It has had none, or validators say that the relay chain will not take the last.
    pub fn lacks_certificate(&self) -> bool {
        self.saved_ms.is_none() || self.lapsed.len() >= CLAIMS
    }

    fn wants_certificate(&self) -> bool {
        self.saved_ms.is_none() || self.saved_ms < self.again_ms
    }

    pub fn note(&mut self, event: Event, now_ms: u64) {
        match event {
            Event::Heard(backer) => {
                self.backers.heard(backer, now_ms);
                self.was_taken |= self.accepted_ms().is_some();
            }
            Event::Alone(backer) => _ = self.alone.get_or_insert((backer, now_ms)),
            Event::Saved(backer) => {
                self.backers.saved(backer, now_ms);
                if self.saved_ms.is_none() {
                    let may_congest = !self.is_small || self.backers.busy_count() >= MANY_BUSY;
                    self.backlog = self.turn.end(&self.config, may_congest, now_ms);
                }
                if self.wants_certificate() {
                    self.saved_ms = Some(now_ms);
                    self.offers = Repeat { last_ms: now_ms, count: 0 };
                    self.lapsed.clear();
                } else {
                    // Each backer offers the block too, so the more finish, the less is the hurry.
                    self.offers.count += 1;
                }
            }
            Event::Withdrawn(backer) => self.backers.withdrawn(backer, now_ms),
            Event::Failed { backer, code, retry_after_ms } => {
                self.is_following &= self.backers.at_work().len() > CLAIMS;
                self.backers.failed(&self.config, backer, retry_after_ms, now_ms);
                if code == Some(Code::AlreadyIncluded) {
                    self.included.insert(backer);
                } else if code.is_some_and(|code| !code.is_passing()) {
                    self.objections += 1;
                }
            }
            Event::Included(witness) => drop(self.included.insert(witness)),
            Event::Lapsed(witness) => drop(self.lapsed.insert(witness)),
        }
    }

    /// What to do now.
    pub fn step(&mut self, view: View, now_ms: u64, rng: &mut impl Rng) -> Vec<Step> {
        self.wake_ms = u64::MAX;
        let silence_ms = self.config.silence_ms(view.round_trip_ms);
        let silent = self.backers.give_up_on_silent(&self.config, silence_ms, now_ms);
        let mut steps: Vec<_> = silent.into_iter().map(Step::Avoid).collect();
        // A queue whose tries have failed would otherwise be saved one block after another.
        let is_stuck = view.parent <= State::Late && self.saved_ms.is_none();
        self.has_left &= !is_stuck || self.backers.at_work().len() >= CLAIMS;
        self.was_queued |= view.parent <= State::HandingIn;
        self.was_held |= is_stuck && !self.has_left;
        self.is_small = view.is_small;
        if self.wants_certificate() {
            let late_ms = self.accepted_ms().map(|ms| ms + self.config.longest_pause_ms);
            self.is_late = late_ms.is_some_and(|ms| self.is_due(ms, now_ms));
            steps.extend(self.hand_in(view, !self.has_left, now_ms));
        } else if self.is_due(self.hand_in_again_at(), now_ms) {
            (self.again_ms, self.widening) = (Some(now_ms), Repeat { last_ms: now_ms, count: 0 });
            steps.extend(self.hand_in(view, true, now_ms));
        }
        steps.extend(self.offer(view, now_ms, rng));
        steps.extend(self.inquire(view, now_ms));
        // A step changes the times of those that follow it.
        let soonest = if steps.is_empty() { u64::MAX } else { now_ms + 1 };
        let backers = self.backers.next_change_ms(&self.config, silence_ms, now_ms);
        self.wake_ms = self.wake_ms.min(soonest).min(backers);
        steps
    }

    fn is_due(&mut self, at_ms: u64, now_ms: u64) -> bool {
        if at_ms > now_ms {
            self.wake_ms = self.wake_ms.min(at_ms);
        }
        at_ms <= now_ms
    }

    /// A certificate can lapse, and nothing proves that it has not.
    fn hand_in_again_at(&self) -> u64 {
        let saved_ms = self.saved_ms.unwrap_or_default();
        if self.lapsed.len() < CLAIMS {
            return saved_ms + self.config.hand_in_again_ms;
        }
        let allowed_ms = self.again_ms.map_or(0, |ms| ms + self.config.longest_pause_ms);
        allowed_ms.max(saved_ms + 1)
    }

    /// A held queue would otherwise leave all at once, and on a thin link its oldest block would
    /// arrive no sooner than its newest. It never waits past its parent's certificate.
    fn gives_way(&mut self, view: View, now_ms: u64) -> bool {
        let released_ms = *self.released_ms.get_or_insert(now_ms);
        self.was_held && !self.is_due(released_ms + view.upload_ms, now_ms)
    }

    /// The backer whose partners have let it down, once. Its certificate shows that the bundle has had
    /// time to arrive, so a liar can add copies only to a block whose run is slow too.
    fn lacks_partner(&mut self, view: View, now_ms: u64) -> Option<ValidatorIndex> {
        let is_of_use = self.saved_ms.is_none() && self.backers.busy_count() < MANY_BUSY;
        let (backer, at_ms) = self.alone.filter(|_| is_of_use && !self.has_sought_partners)?;
        self.has_sought_partners =
            self.is_due(at_ms + self.config.silence_ms(view.round_trip_ms), now_ms);
        self.has_sought_partners.then_some(backer)
    }

    fn hand_in(&mut self, view: View, begins_round: bool, now_ms: u64) -> Vec<Step> {
        // A child that got in before its parent would take the parent's room, and then wait for it.
        // So it has one try, and then waits for the parent's certificate. That time counts against
        // its backers, or those who only pretend to work would cost each queued block a whole step.
        // Even that try is put off while the parent is waiting or late, or a backer that heeds no
        // overload would accept a block that cannot move.
        if view.parent <= State::HandingIn {
            self.turn.wait_for_parent();
            if !begins_round || view.parent <= State::Late || self.gives_way(view, now_ms) {
                return Vec::new();
            }
        } else if self.saved_ms.is_none() {
            self.turn.begin(view.backlog, now_ms);
        }
        // A liar would take it, and it would then wait as an accepted block. Validators leave room for one
        // that was accepted before the shortage.
        if view.awaits_turn && !self.was_taken {
            self.has_left &= !self.backers.at_work().is_empty();
            self.was_held |= !self.has_left;
            self.turn.begin_anew();
            return Vec::new();
        }
        // More copies would be wasted on a block that is included.
        let is_patient = self.saved_ms.is_some() && self.state() == State::Included;
        let at_work = self.backers.at_work();
        let missing = view.backers.saturating_sub(at_work.len());
        let mut wanted = if is_patient && !begins_round { 0 } else { missing };

        if self.turn.ask_all_at(&self.config).is_some_and(|at_ms| self.is_due(at_ms, now_ms)) {
            self.turn.ask_all(now_ms);
            wanted = MAX_TEAM.saturating_sub(at_work.len());
        }

        let usual_ms = 2 * view.saving_ms
            + self.config.silence_ms(view.round_trip_ms)
            + HEARTBEAT.as_millis() as u64;
        let first_ms = if is_patient { u64::MAX } else { usual_ms };
        let interval_ms = self.config.doubled_ms(first_ms, self.widening.count / 2);
        let mut steps = Vec::new();
        if let Some(alone) = self.lacks_partner(view, now_ms) {
            wanted = wanted.max(self.config.partners_added);
            steps.extend(at_work.into_iter().filter(|it| *it != alone).map(Step::Avoid));
        } else if self.is_due(self.widening.last_ms + interval_ms, now_ms) {
            self.widening.done(now_ms);
            self.wake_ms = now_ms + interval_ms;
            wanted = wanted.max(self.config.backers_added);
            steps.extend(at_work.into_iter().map(Step::Avoid));
        }
        let (to, team) = self.backers.ask(view.group, wanted, now_ms);
        if !self.has_left && !team.is_empty() {
            (self.has_left, self.is_following) = (true, self.was_held && !view.leads);
        }
        // Replacements move through the group as well as additions do.
        self.asked_since_widening += to.len();
        if self.asked_since_widening >= self.config.backers_added {
            (self.asked_since_widening, self.widening.last_ms) = (0, now_ms);
        }
        steps.extend((!to.is_empty()).then_some(Step::HandIn { to, team }));
        steps
    }

    fn offer(&mut self, view: View, now_ms: u64, rng: &mut impl Rng) -> Option<Step> {
        self.saved_ms?;
        let is_patient = self.state() == State::Included || view.parent < State::Included;
        let pause_ms = self.config.pause_ms(if is_patient { u32::MAX } else { self.offers.count });
        self.is_due(self.offers.last_ms + pause_ms, now_ms).then(|| {
            self.offers.done(now_ms);
            let drawn = sample(rng, view.validators, self.config.offered_to.min(view.validators));
            Step::Offer(drawn.into_iter().map(|index| index as ValidatorIndex).collect())
        })
    }

    fn inquire(&mut self, view: View, now_ms: u64) -> Option<Step> {
        let pause_ms = if self.objections >= CLAIMS || view.group.is_empty() {
            self.config.pause_ms(self.inquiries.count)
        } else if self.state() == State::Included || view.parent < State::Included {
            // All seems well, or the parent's delivery is asking the same questions.
            self.config.hand_in_again_ms
        } else {
            self.config.longest_pause_ms
        };
        self.is_due(self.inquiries.last_ms + pause_ms, now_ms).then(|| {
            self.inquiries.done(now_ms);
            self.objections = 0;
            Step::Inquire
        })
    }
}
