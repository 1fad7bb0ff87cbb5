//! Random plans. `lattice-sim --seeds N` runs more, and `--replay SEED` shows one.

use lattice_sim::{
    Counts, Episode, Fault, Mishap, Plan, Scale, Setup, Tally, Violation, fuzz, play, simulate,
};
use std::{
    process::Command,
    time::{SystemTime, UNIX_EPOCH},
};

#[test]
#[ignore = "slow"]
fn fixed_seeds_keep_every_promise() {
    let mut tally = Tally::default();
    // Seed 7 has a low soundness setting, so thirteen others run under the real one.
    for seed in (0..13).chain([154]) {
        tally += play(&Plan::new(seed)).unwrap().tally;
    }
    let Tally { finalized, upheld, disabled, .. } = tally;
    assert!(finalized > 50 && upheld > 0 && disabled > 0, "{tally:?}");
    // Whether one seed gets an invalid block included is luck, so four likely ones help with that.
    for seed in [20, 22, 28, 44] {
        tally += play(&Plan::new(seed)).unwrap().tally;
    }
    assert!(tally.invalid_included > 0, "{tally:?}");
}

/// CI plays more of them, with `--default-pace`.
#[test]
fn some_seeds_play_the_default_block_time() {
    for plan in (0..3).map(|seed| Plan::new(seed).at_default_pace()) {
        assert_eq!(plan.setup.block_time_ms, lattice_protocol::Params::default().block_time_ms);
        play(&plan).unwrap();
    }
}

#[test]
fn a_large_seed_keeps_every_promise() {
    let plans = (0..).map(|seed| Plan::at(Scale::Large, seed));
    let mut cheap = plans.filter(|plan| plan.setup.validators < 45 && plan.storm_ms < 6000);
    assert!(play(&cheap.next().unwrap()).unwrap().tally.finalized > 0);
}

#[test]
fn counts_outlive_a_crash_and_show_what_never_acted() {
    let run = simulate(&Setup::new(1, 4), async |world| {
        world.finalize_one(0).await;
        world.machines.iter_mut().for_each(|machine| machine.crash());
        world.run_for(1000).await;
    });
    let counts = run.unwrap().counts;
    assert_eq!((counts.get("done:receipt"), counts.get("relay:final")), (4, 1));
    let missing = counts.missing(Scale::Small);
    assert!(missing.contains(&"done:accused") && !missing.contains(&"done:receipt"));
    assert!(Counts::default().missing(Scale::Large).contains(&"relay:draw_decided"));
}

/// Each commit has seeds of its own, so that a run before the push plays those that CI will play.
fn seed_of_this_commit() -> Option<u64> {
    let tree = Command::new("git").args(["rev-parse", "HEAD^{tree}"]).output().ok()?.stdout;
    u64::from_str_radix(str::from_utf8(tree.get(..12)?).ok()?, 16).ok()
}

#[test]
fn new_seeds_keep_every_promise() {
    let by_the_clock = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let first = seed_of_this_commit().unwrap_or_else(by_the_clock);
    for seed in first..first + 3 {
        play(&Plan::new(seed)).unwrap();
    }
}

/// A queued block's bundle rots, its poster never returns, and the other posters name their parent.
#[test]
fn a_post_that_names_its_parent_is_told_of_a_lost_rival() {
    play(&Plan::new(167_895_113_419_610)).unwrap();
}

/// Bug 4620. A post loses before its sync, and the proof of that then rots.
#[test]
fn a_damaged_disk_may_tell_again_of_a_post_that_has_lost() {
    play(&Plan::new(910_000_000_371)).unwrap();
}

/// Bug 4621. Eleven validators become four while a chain of large blocks keeps its connections warm.
#[test]
fn no_backer_of_an_earlier_epoch_is_kept_warm() {
    play(&Plan::new(940_000_000_171)).unwrap();
}

#[test]
fn a_seed_fails_when_a_block_waits_a_minute_with_a_quorum_that_is_well() {
    // No fault of a plan stops a sound network for so long, but disks this slow do.
    let setup = Setup { sync_ms: 8000, ..Setup::new(1, 4) };
    let fault = |victims| Fault::Machines(victims, Mishap::Pause);
    let episodes = vec![
        Episode { at_ms: 0, for_ms: 2000, fault: fault(vec![0, 1]) },
        Episode { at_ms: 0, for_ms: 70_000, fault: fault(vec![0]) },
    ];
    let changes = Vec::new();
    let plan =
        Plan { setup, lies_from_ms: 0, liars_repent: false, episodes, changes, storm_ms: 70_000 };
    assert_eq!(plan.promised_from_ms(), 2000);
    let failure = play(&plan).unwrap_err();
    assert!(matches!(failure.violations[..], [Violation::Overdue(..)]), "{failure:?}");
}

#[test]
fn a_seed_replays_message_for_message() {
    let run = |seed| play(&Plan::new(seed)).unwrap();
    let (first, second) = (run(20), run(21));
    assert_ne!(first.fingerprint, second.fingerprint);
    assert_eq!((run(20), run(21)), (first, second));
}

#[test]
fn mutated_messages_break_no_promise() {
    let run = fuzz::run(0, 10_000).unwrap();
    assert!(run.tally.finalized > 0 && run.inputs["messages that decode"] > 5000, "{run:?}");
}

#[test]
fn mutated_http_requests_break_no_promise() {
    fuzz::over_http(0, 2000).unwrap();
}
