//! The dispute sum: a third of the validators may each open a false dispute at once, and the
//! real one must still end within a minute.

use super::{Finding, Grade, millis};
use lattice_erasure::{Code, ProvenChunk};
use lattice_executor::{Limits, Program, toy};
use lattice_protocol::{Thresholds, USUAL_BUNDLE_BYTES};
use rand::Rng;
use std::{
    thread,
    time::{Duration, Instant},
};

const MEASURED_FOR: Duration = Duration::from_millis(500);
/// Of the minute. The rest is for fetching and for the relay chain.
const FLOOD_BUDGET_S: f64 = 30.0;
/// Backing and approvals each keep as much of the checkers' time.
const DISPUTES_SHARE: f64 = 1.0 / 3.0;

pub fn examine(thresholds: Thresholds, checkers: usize, rules_ms: u32) -> Finding {
    let advice = "give it more or faster cores, and raise `checkers` to match";
    let Some(check) = measure(thresholds, checkers) else {
        return Finding::new(
            "cpu",
            Grade::Fail,
            "a test block could not be checked".into(),
            advice,
        );
    };
    let cost_ms = millis(check) + f64::from(rules_ms);
    let faulty = thresholds.faulty();
    let flood_s = faulty as f64 * cost_ms / 1000.0 / (checkers as f64 * DISPUTES_SHARE);
    let found = format!(
        "{checkers} checkers each take {:.0} ms on 5 MiB, plus {rules_ms} ms of rules; \
         {faulty} false disputes would take {flood_s:.1} s of the {FLOOD_BUDGET_S} allowed",
        millis(check)
    );
    let grade = Grade::of(flood_s > FLOOD_BUDGET_S / 2.0, flood_s > FLOOD_BUDGET_S);
    Finding::new("cpu", grade, found, advice)
}

/// The time to prove, rebuild and run the largest bundle, with every checker at it at once.
fn measure(thresholds: Thresholds, checkers: usize) -> Option<Duration> {
    let code = Code::new(thresholds.size(), thresholds.data_chunks());
    let mut bundle = vec![0; USUAL_BUNDLE_BYTES as usize];
    rand::rng().fill_bytes(&mut bundle);
    toy::set_cost(&mut bundle, 0);
    let encoding = code.encode(&bundle);
    let limits = Limits { fuel: toy::fuel_for(0, bundle.len()), memory_bytes: 64 << 20 };
    let program = Program::prepare(&toy::module(0), limits).ok()?;
    // As when a third of the data chunks' holders are down.
    let first = code.data_chunks().div_ceil(3);
    let check = || {
        let prove = |index| code.prove(&encoding.root(), bundle.len(), encoding.chunk(index)).ok();
        let chunks: Option<Vec<ProvenChunk>> =
            (first..first + code.data_chunks()).map(prove).collect();
        program.run([0; 32], code.rebuild(&encoding.root(), bundle.len(), &chunks?).ok()?).ok()
    };
    let checker = || {
        let (began, mut done) = (Instant::now(), 0);
        while began.elapsed() < MEASURED_FOR {
            check()?;
            done += 1;
        }
        began.elapsed().checked_div(done)
    };
    thread::scope(|scope| {
        let threads: Vec<_> = (0..checkers).map(|_| scope.spawn(checker)).collect();
        let times = threads.into_iter().map(|thread| thread.join().ok()?);
        Some(times.sum::<Option<Duration>>()? / checkers as u32)
    })
}
