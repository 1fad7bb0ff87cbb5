//! Scenario files, and the plans that they become.

use lattice_scenario::{
    Action, Feature, Scenario,
    plan::{NEVER, Plan},
};
use std::path::Path;

const MIXED: &str = include_str!("../../../scenarios/mixed.toml");
const SMOKE: &str = include_str!("../../../scenarios/smoke.toml");

fn plan(name: &str) -> Plan {
    let file = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    Plan::new(&Scenario::load(Path::new(&file)).unwrap())
}

fn with_fault(fault: &str) -> String {
    format!("{SMOKE}\n[[faults]]\nat_s = 1\n{fault}")
}

#[test]
fn every_scenario_becomes_the_same_plan_each_time() {
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap()
    {
        let file = file.unwrap().path();
        if file.extension().is_some_and(|extension| extension == "toml") {
            let scenario = Scenario::load(&file).unwrap_or_else(|e| panic!("{file:?}: {e}"));
            let (one, other) = (Plan::new(&scenario), Plan::new(&scenario));
            assert_eq!(one.strikes, other.strikes);
            assert!(one.attackers.keys().eq(other.attackers.keys()));
            assert!(one.chains.iter().zip(&other.chains).all(|(a, b)| a.turns == b.turns));
            assert!(one.strikes.iter().flat_map(|s| &s.victims).all(|&v| one.is_honest(v)));
        }
    }
}

#[test]
fn malformed_scenarios_are_refused_with_the_reason() {
    let cases = [
        (SMOKE.replace("seed", "sede"), "sede"),
        (SMOKE.replace("p99_s", "p98_s"), "p98_s"),
        (SMOKE.replace("\"spread\"", "\"random\""), "random"),
        (SMOKE.replace("validators = 10", "validators = 3"), "validators must be"),
        (SMOKE.replace("duration_s = 36", "duration_s = nan"), "duration_s"),
        (SMOKE.replace("[1, 500000]", "[0, 500000]"), "bundle_bytes"),
        (MIXED.replace("cost_ms = [5, 5]", ""), "either cost_ms or work_ms"),
        (MIXED.replace("[5, 5]", "[5, 5]\nwork_ms = [5, 5]"), "either cost_ms or work_ms"),
        (MIXED.replace("cost_ms = [5, 5]", "work_ms = [5, 4]"), "work_ms must be"),
        (MIXED.replace("[5, 5]", "[5, 5]\nparts = 0"), "parts"),
        (SMOKE.replace("5242880]", "10485761]"), "bundle_bytes"),
        (MIXED.replace("class = \"fast\"", ""), "needs a class"),
        (MIXED.replace("\"fast\"", "\"heavy\""), "only one p99_s"),
        (MIXED.replace("\"gateway\"", "\"door\""), "door"),
        (MIXED.replace("cores = 16", "cores = 0"), "cores"),
        (SMOKE.replace("[1, 10]", "[10, 1]"), "cost_ms"),
        (SMOKE.replace("interval_ms = 6000", "interval_ms = 0"), "interval_ms"),
        (format!("{SMOKE}\n[[adversaries]]\ncount = 4\nbehaviours = ['silent']"), "a third"),
        (format!("{SMOKE}\n[[adversaries]]\ncount = 1\nbehaviours = ['rude']"), "rude"),
        (with_fault("action = 'kill'\ncount = 11"), "more validators"),
        (with_fault("action = 'slow'\ncount = 1"), "needs a factor"),
        (with_fault("action = 'kill'\ncount = 1\nevery_s = 0"), "every_s"),
        (format!("{SMOKE}\n[network]\nmbit_s = 0"), "mbit_s"),
        (format!("{SMOKE}\n[network]\nround_trip_ms = -1"), "round_trip_ms"),
        (format!("retention_s = 0\n{SMOKE}"), "retention_s"),
        (format!("{SMOKE}\naccepted_max_s = -1"), "[expect]"),
        (with_fault("action = 'kill'\ncount = 1\nregion = 'asia'"), "needs regions"),
        (MIXED.replace("[network]", "[network]\nregions = true"), "no round_trip_ms"),
        (String::new(), "name"),
    ];
    for (text, reason) in cases {
        let error = text.parse::<Scenario>().expect_err(reason).to_string();
        assert!(error.contains(reason), "{error}");
    }
}

#[test]
fn blocks_fall_due_as_told() {
    let chains = plan("smoke").chains;
    assert!(chains.iter().all(|chain| chain.turns.len() == 6));
    let first_ms: Vec<_> = chains.iter().map(|chain| chain.turns[0].due_ms / 2000).collect();
    assert_eq!(first_ms, [0, 0, 1, 2]);
    let steady = plan("steady").chains;
    let mut sizes: Vec<_> =
        steady[20..].iter().flat_map(|c| &c.turns).map(|t| t.bundle_bytes).collect();
    sizes.sort();
    // Log-uniform over 2,000 to 100,000 has its median at 14,142.
    assert!((11_000..18_000).contains(&sizes[sizes.len() / 2]));
}

#[test]
fn faults_hit_only_validators_that_are_up() {
    let storm = plan("fetch-storm").strikes;
    assert!(storm[0].victims.is_disjoint(&storm[1].victims) && storm[1].victims.len() == 75);
    let strikes = |fault| Plan::new(&with_fault(fault).parse().unwrap()).strikes;
    let for_good = strikes("action = 'kill'\ncount = 4\nevery_s = 10");
    assert_eq!(for_good.iter().map(|s| s.victims.len()).collect::<Vec<_>>(), [4, 4, 2, 0]);
    let wipe = &strikes("action = 'wipe'\ncount = 1")[0];
    assert_eq!((wipe.action, wipe.during.end), (Action::Wipe, 1000));
}

#[test]
fn the_plan_knows_when_there_is_a_quorum() {
    assert_eq!(plan("crashes").quorate(), [0..115_000, 155_000..200_000, 205_000..NEVER]);
    assert!(plan("cascade").quorate().into_iter().eq(Some(0..NEVER)));
}

#[test]
fn a_scenario_names_all_that_it_needs_and_its_player_lacks() {
    let lacks = |text: &str, features: &[Feature]| {
        let refusal = text.parse::<Scenario>().unwrap().check_features(features);
        refusal.err().map(|error| error.to_string()).unwrap_or_default()
    };
    assert_eq!(lacks(MIXED, &[Feature::Strangers, Feature::Fault(Action::Slow)]), "");
    let large = SMOKE.replace("5242880]", "5242881]");
    assert_eq!(lacks(&large, &[]), "");
    let both = lacks(
        include_str!("../../../scenarios/turnover.toml"),
        &[Feature::ValidatorChanges, Feature::Retention],
    );
    assert!(both.contains("[[changes]] of the validators and retention_s"), "{both}");
}

#[test]
fn a_few_slow_blocks_of_one_class_do_not_hide_among_the_many_of_another() {
    let text = format!("{MIXED}\n[[faults]]\nat_s = 1\naction = 'kill'\ncount = 1");
    let plan = Plan::new(&text.parse().unwrap());
    let (fast, heavy, standard) = (1, 2, 3);
    let mut waits = vec![(fast, 1000, Some(2000)); 1000];
    waits.extend([(fast, 999, Some(9999)), (heavy, 1000, Some(4001)), (standard, 1000, None)]);
    let classes = plan.classes(&waits);
    let figures = |name: &str| {
        let class = classes[name];
        (class.p99, class.max, class.scored, class.due, class.r#final)
    };
    assert_eq!(figures("fast"), (1.0, 9.0, 1000, 1001, 1001));
    assert_eq!(figures("standard"), (f64::INFINITY, f64::INFINITY, 1, 1, 0));
    assert_eq!(figures("quiet"), (0.0, 0.0, 0, 0, 0));
    let missed = classes.iter().filter(|(name, class)| class.miss(name).is_some());
    assert!(missed.map(|(name, _)| name).eq(["heavy", "standard"]));
}

#[test]
fn a_fault_in_a_region_hits_nobody_else() {
    let fault =
        "action = 'isolate'\ncount = 10\nregion = 'north-america'\n[network]\nregions = true";
    let strikes = Plan::new(&with_fault(fault).parse().unwrap()).strikes;
    assert_eq!(strikes[0].victims, [1, 5, 9].into());
}
