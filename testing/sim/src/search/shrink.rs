//! Takes from a strategy whatever it does not need.

use super::{Action, Judge, Rule, Score, Strategy};
use std::thread;

/// A simpler strategy must keep this share of the first one's wait. Any change makes it another
/// run, with other luck.
const KEPT: f64 = 0.75;

/// The result does not depend on `jobs`.
pub fn shrink(judge: &Judge, mut strategy: Strategy, jobs: usize) -> (Strategy, Score) {
    let mut score = judge.score_patiently(&strategy);
    let least = score.ratio() * KEPT;
    // Steps before `from` have failed since the list was last begun, and are tried again at its end.
    let (mut from, mut has_shrunk) = (0, false);
    loop {
        let all = simpler(&strategy);
        if from >= all.len() && !std::mem::take(&mut has_shrunk) {
            return (strategy, score);
        }
        from = if from >= all.len() { 0 } else { from };
        let batch = &all[from..all.len().min(from + jobs)];
        let scores: Vec<_> = thread::scope(|scope| {
            let runs: Vec<_> =
                batch.iter().map(|one| scope.spawn(|| judge.score_patiently(one))).collect();
            runs.into_iter().map(|run| run.join().expect("a run catches its panics")).collect()
        });
        match scores.iter().position(|score| score.ratio() >= least) {
            Some(place) => {
                (strategy, score) = (batch[place].clone(), scores[place].clone());
                (from, has_shrunk) = (from + place, true);
            }
            None => from += batch.len(),
        }
    }
}

/// Every strategy that is one step simpler, with the largest steps first.
fn simpler(strategy: &Strategy) -> Vec<Strategy> {
    let mut all = Vec::new();
    let mut add = |change: &dyn Fn(&mut Strategy)| {
        let mut one = strategy.clone();
        change(&mut one);
        if one != *strategy {
            all.push(one);
        }
    };
    add(&|one| one.rules.clear());
    add(&|one| one.behaviours.clear());
    add(&|one| one.hostile = None);
    add(&|one| one.fault = None);
    (0..strategy.rules.len()).for_each(|place| add(&|one| drop(one.rules.remove(place))));
    (0..strategy.behaviours.len()).for_each(|place| add(&|one| _ = one.behaviours.remove(place)));
    add(&|one| one.abstain = false);
    add(&|one| one.abstain_after_ms = 0);
    add(&|one| one.accuse_every_ms = None);
    add(&|one| one.period_heights = None);
    add(&|one| one.seats = Default::default());
    add(&|one| one.fault.iter_mut().for_each(|fault| fault.many = false));
    add(&|one| one.hostile.iter_mut().for_each(|hostile| hostile.repeats = 0));
    add(&|one| one.hostile.iter_mut().for_each(|hostile| hostile.first_last = false));
    add(&|one| one.hostile.iter_mut().for_each(|hostile| hostile.to_liars = false));
    add(&|one| one.hostile.iter_mut().for_each(|hostile| hostile.chains.cost_ms = 1));
    add(&|one| one.hostile.iter_mut().for_each(|hostile| hostile.chains.count = 1));
    for (place, rule) in strategy.rules.iter().enumerate() {
        for plainer in simpler_rules(rule) {
            add(&|one| one.rules[place] = plainer.clone());
        }
    }
    all
}

fn simpler_rules(rule: &Rule) -> Vec<Rule> {
    let rule = || rule.clone();
    let bare = Rule { set: Default::default(), delay_ms: 0, repeats: 0, ..rule() };
    let action = if bare.action == Action::Change { Action::Drop } else { bare.action };
    let mut all = vec![
        Rule { action, ..bare },
        Rule { holding: None, ..rule() },
        Rule { by: Default::default(), ..rule() },
        Rule { peers: Default::default(), ..rule() },
        Rule { every_ms: None, ..rule() },
        Rule { delay_ms: 0, ..rule() },
        Rule { repeats: 0, ..rule() },
    ];
    for field in rule().set.keys() {
        let mut plainer = rule();
        plainer.set.remove(field);
        all.push(plainer);
    }
    all
}
