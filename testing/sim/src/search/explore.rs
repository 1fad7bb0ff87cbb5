//! The search: random strategies at first, and then mostly variations of the best.

use super::{Judge, Score, Strategy, vary::Dice};
use lattice_adversary::Behaviour;
use lattice_protocol::{Digest, ValidatorIndex};
use parking_lot::{Condvar, Mutex};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{collections::BTreeMap, thread};

/// A run is chosen from the results of all runs but this many before it. So the search is the same
/// on any number of cores, and up to this many can work at once.
const LAG: usize = 48;
/// The share of later runs that are new strategies.
const FRESH: f64 = 0.3;

pub struct Bounds {
    pub seed: u64,
    pub runs: usize,
    /// The sizes of network to try.
    pub sizes: Vec<ValidatorIndex>,
    pub duration_s: u64,
    /// No more runs begin after one whose wait reaches this.
    pub limit_ms: u64,
}

#[derive(Clone, Debug)]
pub struct Trial {
    /// Counted from 1.
    pub run: usize,
    pub strategy: Strategy,
    pub score: Score,
}

#[derive(Default)]
struct Progress {
    begun: usize,
    /// The first so many runs, without a gap, and those that have ended out of turn.
    trials: Vec<Trial>,
    early: BTreeMap<usize, Trial>,
}

/// Gives every trial in order, and shows each to `watch` once those before it have ended.
pub fn explore(
    judge: &Judge,
    bounds: &Bounds,
    jobs: usize,
    watch: impl Fn(&Trial) + Sync,
) -> Vec<Trial> {
    let (progress, changed) = (Mutex::new(Progress::default()), Condvar::new());
    let is_over =
        |trials: &[Trial]| trials.last().is_some_and(|last| last.score.reaches(bounds.limit_ms));
    let work = || {
        let mut state = progress.lock();
        while state.begun < bounds.runs && !is_over(&state.trials) {
            let Some(known) = state.trials.get(..state.begun.saturating_sub(LAG)) else {
                changed.wait(&mut state);
                continue;
            };
            let run = state.begun + 1;
            let strategy = choose(bounds, run, known);
            state.begun = run;
            drop(state);
            tracing::debug!(run, "SIM trying\n{strategy}");
            let trial = Trial { run, score: judge.score(&strategy), strategy };
            state = progress.lock();
            let Progress { trials, early, .. } = &mut *state;
            early.insert(run, trial);
            while let Some(next) = early.remove(&(trials.len() + 1)).filter(|_| !is_over(trials)) {
                watch(&next);
                trials.push(next);
            }
            changed.notify_all();
        }
    };
    thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));
    progress.into_inner().trials
}

fn choose(bounds: &Bounds, run: usize, known: &[Trial]) -> Strategy {
    let rng = ChaCha8Rng::from_seed(Digest::of("search", &(bounds.seed, run as u64)).0);
    let mut dice = Dice { rng, bounds };
    if known.len() < LAG || dice.rng.random_bool(FRESH) {
        return dice.strategy();
    }
    let winners = winners(known);
    let mut parent = || {
        let place = dice.rng.random::<f64>().powi(2) * winners.len() as f64;
        &winners[place as usize].strategy
    };
    let (parent, other) = (parent(), parent());
    dice.child(parent, other)
}

/// The best trial of each sort, best first. Keeping one of each stops a single lucky strategy from
/// crowding out those that need several changes to pay.
pub fn winners(trials: &[Trial]) -> Vec<&Trial> {
    let mut best = BTreeMap::<_, &Trial>::new();
    for trial in trials {
        let Strategy { validators, hostile, fault, behaviours, .. } = &trial.strategy;
        let accuses = behaviours.contains(&Behaviour::FalseDispute);
        let sort = (*validators, hostile.is_some(), fault.is_some(), accuses);
        let held = best.entry(sort).or_insert(trial);
        if trial.score.ratio() > held.score.ratio() {
            *held = trial;
        }
    }
    let mut winners: Vec<_> = best.into_values().collect();
    winners.sort_by(|a, b| b.score.ratio().total_cmp(&a.score.ratio()));
    winners
}
