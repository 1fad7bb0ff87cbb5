//! The newest version of the genesis, and the change to it. The other tests' seeds play version 2.

use lattice_protocol::format::GENESIS;
use lattice_sim::{
    FIRST_NEW_SEED, FIRST_RISING_SEED, Plan, Setup, fuzz,
    measure::{Script, measure},
    play,
};

#[test]
fn mutated_messages_break_no_promise() {
    assert_eq!(Setup::new(FIRST_NEW_SEED, 7).version, GENESIS.version);
    let run = fuzz::run(FIRST_NEW_SEED, 10_000).unwrap();
    assert!(run.tally.finalized > 0 && run.inputs["messages that decode"] > 5000, "{run:?}");
}

#[test]
fn mutated_http_requests_break_no_promise() {
    fuzz::over_http(FIRST_NEW_SEED, 2000).unwrap();
}

#[test]
fn a_change_from_version_2_keeps_every_promise_in_a_storm() {
    for plan in (FIRST_RISING_SEED..).map(Plan::new).filter(|it| it.setup.validators < 8).take(2) {
        assert!(play(&plan).unwrap().tally.finalized > 0);
    }
}

#[test]
#[ignore = "long"]
fn a_scenario_with_cheats_keeps_its_limits() {
    let text = include_str!("../../../../scenarios/attacks/cheats.toml");
    let script = Script::parse(text).unwrap();
    let mut plan = script.plan(100, 3).unwrap();
    plan.setup.version = GENESIS.version;
    let misses = measure(&plan).unwrap().misses(&script.scenario);
    assert!(misses.is_empty(), "{misses:?}");
}
