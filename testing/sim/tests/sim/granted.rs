//! The registrar's bound. Each storm takes all that it grants, on just the machines that the genesis
//! states. The 60 s then count from when a block is due.

use lattice_sim::{
    Hosts,
    measure::{Script, ScriptError, measure},
};

fn keeps_the_minute(name: &str, bundle_scale: u32) {
    let file = format!("{}/../../scenarios/granted/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let script = Script::parse(&std::fs::read_to_string(file).unwrap()).unwrap();
    let mut more = script.clone();
    more.scenario.chains[0].count += 1;
    assert!(matches!(more.plan(500, 1), Err(ScriptError::Refused(_))), "more would be granted");

    let mut plan = script.plan(500, 1).unwrap();
    let (count, cores) = (script.scenario.validators, script.scenario.hardware.unwrap().cores);
    let hosts = Hosts { count, cores: cores as f64, message_us: 35, slow: 0, slowdown: 1.0 };
    (plan.setup.quick, plan.setup.hosts) = (true, Some(hosts));
    plan.setup.scale_bundles(bundle_scale);
    let figures = measure(&plan).unwrap();
    assert_eq!(figures.misses(&script.scenario), [""; 0], "{figures}");
}

#[test]
#[ignore = "long"]
fn all_that_is_granted_ends_in_time_despite_a_flood_of_disputes() {
    keeps_the_minute("dispute-flood", 1);
}

#[test]
#[ignore = "long"]
fn all_that_is_granted_ends_in_time_despite_withheld_checks() {
    keeps_the_minute("cascade-heavy", 1);
}

#[test]
#[ignore = "long"]
fn all_that_is_granted_ends_in_time_despite_a_storm_of_fetches() {
    keeps_the_minute("fetch-storm", 32);
}

#[test]
#[ignore = "long"]
fn all_that_is_granted_ends_in_time_despite_an_attack_on_thin_links() {
    keeps_the_minute("thin-links", 32);
}

#[test]
#[ignore = "long"]
fn all_that_is_granted_ends_in_time_despite_an_attack_on_small_blocks() {
    keeps_the_minute("small-blocks", 1);
}
