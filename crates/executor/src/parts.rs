//! A block in parts, which can run on several cores at once.
//!
//! Each part is a run of its own, on the whole bundle, with an equal share of the block's limits.
//! None sees anything of another, so no verdict depends on their order or on the number of cores.
//! The block is valid if no part rejects it, and the last part gives its head.

use crate::{Fault, Limits, Outcome};
use borsh::{BorshDeserialize, BorshSerialize};
use std::thread;

type Ending = Result<Outcome, Fault>;

/// Which of a block's parts a run checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Part {
    /// From zero.
    pub index: u8,
    /// How many the block has.
    pub count: u8,
}

impl Part {
    /// A block in one piece.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// What it may use of the block's limits.
    pub fn share(self, block: Limits) -> Limits {
        let count = u64::from(self.count);
        Limits { fuel: block.fuel / count, memory_bytes: block.memory_bytes / count }
    }
}

/// A run that is done a slice at a time.
pub trait Slices: Send {
    /// `None` means that there is more to do. A run in another process goes on by itself meanwhile.
    fn step(&mut self) -> Option<Ending>;

    /// Has it stand still until its next step.
    fn pause(&mut self) {}
}

/// The runs of all of a block's parts.
pub struct Parts<R>(Vec<(R, Option<Ending>)>);

impl<R: Slices> Parts<R> {
    /// `count` is at least one.
    pub fn new(count: u8, start: impl Fn(Part) -> R) -> Self {
        Self((0..count).map(|index| (start(Part { index, count }), None)).collect())
    }

    /// Of a block in one piece.
    pub fn whole(run: R) -> Self {
        Self(vec![(run, None)])
    }

    /// Those that have ended too.
    pub fn runs(&self) -> impl Iterator<Item = &R> {
        self.0.iter().map(|(run, _)| run)
    }

    /// How many have not ended, which is as many cores as it can use.
    pub fn left(&self) -> usize {
        self.0.iter().filter(|(_, ending)| ending.is_none()).count()
    }

    /// Runs one slice of each of the first `cores` parts that are left, all at the same time.
    /// `None` means that there is more to do.
    pub fn step(&mut self, cores: usize) -> Option<Ending> {
        self.pause_after(cores.max(1));
        let mut left = self.0.iter_mut().filter(|(_, ending)| ending.is_none()).take(cores.max(1));
        let step = |(run, ending): &mut (R, Option<Ending>)| *ending = run.step();
        thread::scope(|scope| {
            let own = left.next();
            // A part that gets no thread only misses this slice.
            let spawn = |part| thread::Builder::new().spawn_scoped(scope, move || step(part));
            let others = Vec::from_iter(left.flat_map(spawn));
            own.map(step);
            // To detach a thread that is just ending can crash (bug 840).
            for other in others {
                other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            }
        });
        self.ending()
    }

    /// Has all but the first `count` parts that are left stand still until their next step.
    pub fn pause_after(&mut self, count: usize) {
        let left = self.0.iter_mut().filter(|(_, ending)| ending.is_none());
        left.skip(count).for_each(|(run, _)| run.pause());
    }

    /// Runs all remaining slices.
    ///
    /// # Errors
    /// On a fault of this machine.
    pub fn finish(&mut self, cores: usize) -> Ending {
        loop {
            if let Some(ending) = self.step(cores) {
                return ending;
            }
        }
    }

    /// One part's rejection is a verdict whatever becomes of the others. Which part's reason is given
    /// may depend on their timing.
    fn ending(&self) -> Option<Ending> {
        let endings = || self.0.iter().filter_map(|(_, ending)| ending.as_ref());
        let rejection = endings().find(|ending| matches!(ending, Ok(Outcome::Invalid(_))));
        if let Some(failure) = rejection.or_else(|| endings().find(|ending| ending.is_err())) {
            return Some(failure.clone());
        }
        let mut whole = (None, 0);
        for (_, ending) in &self.0 {
            let Some(Ok(Outcome::Head { head, fuel_used, outbox })) = ending else { return None };
            whole = (Some((*head, outbox.clone())), whole.1.max(*fuel_used));
        }
        let (head, outbox) = whole.0?;
        Some(Ok(Outcome::Head { head, fuel_used: whole.1 * self.0.len() as u64, outbox }))
    }
}
