//! One validator's part in a turn (R27): it calls, deals, acks and reveals, and works out the charter.
//!
//! Nothing here does I/O or reads a clock. All follows from the relay chain and the validator's seeds,
//! so a [`Turner`] needs no disk and may be dropped at any time. Only a dealer's polynomial is kept,
//! in memory and until its reveal. `docs/protocol/turns.md` has the rules and the reasons.

mod charter;
mod dealer;
mod dealing;
mod memo;
mod needs;
mod round;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use lattice_protocol::{
    Change, Digest, Params, Seed, Signed, SigningKey, ValidatorIndex, ValidatorSet,
    turn::{Request, Step, TurnInfo, Wish, part_digest},
};
use memo::Memo;
pub use needs::Needs;
use rand_core::CryptoRng;
use round::Round;
use std::{
    collections::HashMap,
    mem::{Discriminant, discriminant},
    sync::Arc,
};

/// The most parts that one step asks for. It bounds what a lying server can cost.
const FETCHES: usize = 16;

/// For how long a dealer waits for the last acks. It is shorter in a test network, as all of a turn is.
fn patience_ms(params: &Params) -> u64 {
    (params.retention_ms / 4320).clamp(3000, 20_000)
}

/// What the owner of a [`Turner`] is to do.
#[derive(Default)]
pub struct Todo {
    /// For the old relay chain. What does not land there comes again.
    pub send: Vec<Change>,
    /// Parts for [`Turner::learn`].
    pub fetch: Vec<Digest>,
    /// To be endorsed for as long as it is here.
    pub charter: Option<Arc<ValidatorSet>>,
    /// Why this software can make no charter of this attempt, for the operator.
    pub flaw: Option<String>,
}

/// What stays the same throughout an epoch.
struct Context {
    old: Arc<ValidatorSet>,
    seeds: Vec<Seed>,
    /// Its seat in `old`.
    seat: Option<(ValidatorIndex, SigningKey)>,
    needs: Needs,
}

/// What one step has to work with, and what it gives.
struct Work<'a> {
    context: &'a Context,
    parts: &'a mut Memo<Bytes>,
    now_ms: u64,
    /// When each kind of step was last sent.
    sent_ms: &'a mut HashMap<Discriminant<Step>, u64>,
    todo: Todo,
}

impl Work<'_> {
    /// Asks for it if it is not here.
    fn part(&mut self, digest: Digest) -> Option<Bytes> {
        let part = self.parts.get(&digest).cloned();
        if part.is_none() && self.todo.fetch.len() < FETCHES {
            self.todo.fetch.push(digest);
        }
        part
    }

    /// Unless one of its kind has just been sent. So acks come in batches, too.
    fn send(&mut self, step: Step) {
        let pause_ms = (patience_ms(self.context.old.params()) / 5).max(900);
        let last_ms = self.sent_ms.get(&discriminant(&step));
        if last_ms.is_none_or(|last_ms| self.now_ms.abs_diff(*last_ms) >= pause_ms) {
            self.sent_ms.insert(discriminant(&step), self.now_ms);
            self.todo.send.push(Change::Turn(step));
        }
    }
}

pub struct Turner {
    context: Context,
    parts: Memo<Bytes>,
    /// `None` for what is no attempt of this epoch.
    rounds: Memo<Option<Round>>,
    sent_ms: HashMap<Discriminant<Step>, u64>,
}

impl Turner {
    /// `old` is the epoch that is to turn, with the places of its genesis. `seeds` are those behind the
    /// validator's present key, and behind any card of its own that is on the roll.
    pub fn new(old: Arc<ValidatorSet>, seeds: Vec<Seed>) -> Self {
        let mut keys = seeds.iter().map(Seed::identity);
        let seat = keys.find_map(|key| Some((old.index_of(&key.public())?, key)));
        let context = Context { needs: Needs::new(old.thresholds()), old, seeds, seat };
        let (parts, rounds, sent_ms) = Default::default();
        Self { context, parts, rounds, sent_ms }
    }

    /// Takes a part that [`Todo::fetch`] has asked for. Anything else is never used.
    pub fn learn(&mut self, part: &[u8]) {
        self.parts.get_or(part_digest(part), || Bytes::copy_from_slice(part));
    }

    /// Call it about once a second, and at once after [`Self::learn`]. Among hundreds of validators it
    /// can take seconds.
    ///
    /// Whoever has a seat must take `info` from a final state that it has checked, or it could reveal
    /// and endorse amiss. A newcomer may take it from anybody, if it checks the charter against the adoption.
    pub fn step(&mut self, rng: &mut impl CryptoRng, info: &TurnInfo, now_ms: u64) -> Todo {
        let Self { context, parts, rounds, sent_ms } = self;
        parts.age();
        rounds.age();
        let mut work = Work { context, parts, now_ms, sent_ms, todo: Todo::default() };
        if let Some((validator, key)) = &context.seat {
            info.due.into_iter().for_each(|number| work.send(Step::Call(number)));
            let standing = info.roll.standing(*validator);
            if info.is_open && standing.dismissed_ms.is_some() {
                let number = standing.number.saturating_add(1);
                let here = Request { validator: *validator, number, wish: Wish::Here };
                work.send(Step::Request(Signed::new(&context.old, key, here)));
            }
        }
        if let Some(attempt) = &info.attempt
            && let Some(next) = work.part(attempt.next)
            && let Some(round) = rounds.get_or(attempt.next, || Round::new(context, &next))
        {
            round.step(rng, attempt, &mut work);
        }
        work.todo
    }
}
