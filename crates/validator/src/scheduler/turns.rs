//! Whose slice is next.

use super::{Lane, Owner, Scheduler, Share, Slot};

const SLICE_MS: f64 = 25.0;
/// A check counts as due later by this many times its time, up to a most. So a short block does not
/// wait for long ones that came just before it.
const LENGTH_WEIGHT: u64 = 4;
const MOST_LENGTH_MS: u64 = 8000;
/// Hand-ins go before the checks that have been due for less than this.
const LEAD_MS: u64 = 2000;
/// On a slow machine each other hand-in can take seconds, so one of two slices goes before them.
const TINY_MS: u64 = 50;

/// How much later a check is due for taking this long.
pub fn put_off_ms(time_ms: u64) -> u64 {
    (LENGTH_WEIGHT * time_ms).min(MOST_LENGTH_MS)
}

/// Work that goes ahead of its place for a part of the time, or it could get nothing.
#[derive(Clone, Copy)]
pub(super) enum Turn {
    /// Each slow lane has a tenth of one worker.
    Trial,
    Overtime,
    /// Tiny hand-ins go first in half of the next turn. With all of it they could starve the others.
    Tiny,
    /// Hand-ins within their chains' reservations have a third of the workers.
    Backing,
    /// Overtime shares evenly with hand-ins beyond them, which may never stop coming.
    Surplus,
}

impl Turn {
    const ALL: [Self; 5] = [Self::Trial, Self::Overtime, Self::Tiny, Self::Backing, Self::Surplus];

    /// The places of the turns that pay for its slices.
    fn payers(self) -> impl Iterator<Item = usize> {
        let within = matches!(self, Self::Tiny).then_some(Self::Backing);
        within.into_iter().chain([self]).map(|turn| turn as usize)
    }
}

/// By [`Turn`]: its part of all the work that is done, and what it is owed.
pub(super) struct Turns([(f64, f64); 5]);

impl Turns {
    pub fn new(workers: usize) -> Self {
        let tenth = 0.1 / workers as f64;
        Self([tenth, tenth, 1.0 / 6.0, 1.0 / 3.0, 0.5].map(|part| (part, 0.0)))
    }

    fn owes(&self, turn: Turn) -> bool {
        turn.payers().all(|payer| self.0[payer].1 > 0.0)
    }

    fn pay(&mut self, turn: Option<Turn>, ms: f64) {
        turn.into_iter().flat_map(Turn::payers).for_each(|payer| self.0[payer].1 -= ms);
    }

    /// A slice is paid for ahead, or every idle worker would take the same turn.
    pub fn begin(&mut self, turn: Option<Turn>) {
        self.pay(turn, SLICE_MS);
    }

    pub fn end(&mut self, turn: Option<Turn>, work_ms: u64) {
        self.pay(turn, work_ms as f64 - SLICE_MS);
        for (part, owed_ms) in &mut self.0 {
            *owed_ms = (*owed_ms + *part * work_ms as f64).min(2.0 * SLICE_MS);
        }
    }
}

impl Scheduler {
    /// The next check, and the turn that it takes if it goes by one.
    pub(super) fn choose(&self) -> Option<(Owner, Option<Turn>)> {
        let first =
            |lane| self.first(lane, |slot| Some(self.order(slot, self.due_among_all_ms(slot))));
        let is_hand_in = |slot: &Slot, is_put_off| {
            slot.task.share == Share::Backing && self.is_put_off(slot) == is_put_off
        };
        let first_hand_in = |most_ms| {
            self.first(Lane::OnTime, |slot| {
                let counts = is_hand_in(slot, false) && slot.task.terms.time.ms <= most_ms;
                counts.then(|| self.order(slot, slot.task.due_ms))
            })
        };
        let on_time = first(Lane::OnTime);
        let taker = |turn| match turn {
            Turn::Trial => first(Lane::Trial),
            Turn::Overtime => first(Lane::Overtime),
            Turn::Tiny => first_hand_in(TINY_MS),
            Turn::Backing => first_hand_in(u64::MAX),
            Turn::Surplus if is_hand_in(&self.slots[&on_time?], true) => first(Lane::Overtime),
            Turn::Surplus => None,
        };
        let mut owed = Turn::ALL.into_iter().filter(|&turn| self.turns.owes(turn));
        owed.find_map(|turn| Some((taker(turn)?, Some(turn)))).or_else(|| {
            let slow = || first(Lane::Overtime).or_else(|| first(Lane::Trial));
            Some((self.oldest_leading_hand_in().or(on_time).or_else(slow)?, None))
        })
    }

    /// The hand-ins that go before every included block anyway go by their age. By their length alone,
    /// short ones would starve a longer one.
    fn oldest_leading_hand_in(&self) -> Option<Owner> {
        let place = |slot: &Slot| self.order(slot, self.due_among_all_ms(slot));
        let ready =
            self.slots.values().filter(|it| it.task.lane == Lane::OnTime && it.check.is_some());
        let included = ready.filter(|it| it.task.share != Share::Backing).map(place).min();
        self.first(Lane::OnTime, |slot| {
            let leads = !self.is_put_off(slot) && included.is_none_or(|first| place(slot) < first);
            leads.then(|| self.order(slot, slot.task.due_ms))
        })
    }

    /// The first of those that have a place in the `order`. If it lacks its memory, only runs that have
    /// theirs go on. Small runs could otherwise keep a large one out for ever.
    fn first(&self, lane: Lane, order: impl Fn(&Slot) -> Option<(u64, u64)>) -> Option<Owner> {
        let first = |must_have_started: bool| {
            let ready =
                self.slots.iter().filter(|(_, it)| it.task.lane == lane && it.check.is_some());
            let ready = ready.filter(|(_, slot)| slot.started || !must_have_started);
            Some(ready.filter_map(|(&owner, slot)| Some((order(slot)?, owner))).min()?.1)
        };
        let owner = first(false)?;
        let Slot { started, task, .. } = &self.slots[&owner];
        if *started || self.fits(lane, task.footprint) { Some(owner) } else { first(true) }
    }

    /// A hand-in gains nothing on included blocks by waiting, since only those are within the credits.
    fn due_among_all_ms(&self, Slot { task, .. }: &Slot) -> u64 {
        if task.share == Share::Backing { self.now_ms.saturating_sub(LEAD_MS) } else { task.due_ms }
    }

    /// In overtime, runs that are only being interpreted go first. Of the late ones, that which has
    /// overrun least does, so that endless ones hold up no other.
    fn order(&self, slot: &Slot, due_ms: u64) -> (u64, u64) {
        // Trials take slices in turn, whatever they have declared.
        if slot.task.lane == Lane::Trial {
            return (slot.last_slice, due_ms);
        }
        let terms = slot.task.terms;
        let length_ms = put_off_ms(terms.time.ms);
        let overrun = slot.counted_ms.saturating_sub(1) / terms.time.limit_ms();
        (overrun, due_ms + length_ms + self.delay_ms(slot))
    }
}
