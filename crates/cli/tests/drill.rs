//! `lattice drill` and `lattice audit`, on real processes. No test here has a time limit.

use serde_json::Value;
use std::{
    fs,
    path::Path,
    process::{Command, Output, Stdio},
};

const NETWORK: &str = r#"
name = "short"
seed = 1
duration_s = 6
validators = 7

[[chains]]
count = 2
interval_ms = 2000
phase = "spread"
bundle_bytes = [1, 300000]
cost_ms = [1, 3]
"#;

fn lattice(dir: &Path, args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lattice"));
    command.current_dir(dir).args(args.split(' '));
    command
}

#[track_caller]
fn expect(output: Output, success: bool) -> String {
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert_eq!(output.status.success(), success, "{text}");
    text
}

fn json(path: impl AsRef<Path>) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

/// Returns the report.
fn drill(scenario: &str, passes: bool) -> Value {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    fs::write(dir.join("s.toml"), scenario).unwrap();
    let drill = "drill s.toml --dir disks --report report.json --record record.json";
    expect(lattice(dir, drill).output().unwrap(), passes);
    assert_eq!(fs::read_dir(dir.join("disks")).unwrap().count(), 0);
    let audit = "audit record.json --report again.json --page page.html";
    expect(lattice(dir, audit).output().unwrap(), passes);
    let report = json(dir.join("report.json"));
    assert_eq!(report["blocks"], json(dir.join("again.json"))["blocks"]);
    assert!(fs::read_to_string(dir.join("page.html")).unwrap().contains("<svg"));
    report
}

#[test]
#[ignore = "slow"]
fn a_drill_changes_its_validators_while_some_lie_and_some_crash() {
    let trouble = r#"
        [[chains]]
        count = 1
        interval_ms = 1000
        phase = "aligned"
        bundle_bytes = [4000, 4000]
        cost_ms = [1, 1]
        producer = "invalid"

        [[adversaries]]
        count = 2
        behaviours = ["back-invalid", "approve-blindly"]

        [[changes]]
        at_s = 5
        leave = 1
        join = 4
        new_keys = 1

        [[changes]]
        at_s = 25
        leave = 2

        [[faults]]
        at_s = 6
        action = "kill"
        count = 1
        for_s = 2
        every_s = 7
    "#;
    let network = NETWORK.replace(
        "duration_s = 6\nvalidators = 7",
        "duration_s = 50\nvalidators = 10\nretention_s = 10",
    );
    let report = drill(&(network + trouble), true);
    assert_eq!(
        (&report["epochs"], &report["blocks"]["final"]),
        (&2.into(), &50.into()),
        "{report:#}"
    );
    assert_eq!(report["punished"]["malicious"], 2, "{report:#}");
}

#[test]
fn a_drill_keeps_every_promise_and_fails_on_an_expectation_alone() {
    let report = drill(&format!("{NETWORK}[expect]\np99_s = 0"), false);
    let violations = report["violations"].as_array().unwrap();
    assert!(violations.len() == 1 && violations[0].to_string().contains("p99_s"), "{report:#}");
    for field in ["due", "final", "rebuilt", "executed_again"] {
        assert_eq!(report["blocks"][field], 6, "{report:#}");
    }
    // Of seven validators, three must approve.
    assert!(report["checks_per_block"]["mean"].as_f64() >= Some(3.0), "{report:#}");
    let amount = |list: &str, name: &str, unit: &str| {
        let mut flows = report["traffic"][list].as_array().unwrap().iter();
        flows.find(|flow| flow["name"] == name).and_then(|flow| flow[unit].as_u64())
    };
    // The first block at least was saved in time, which takes a chunk for four other validators.
    assert!(amount("messages", "bulk/spread", "count") >= Some(4), "{report:#}");
    for (list, name) in [("lanes", "duty"), ("messages", "engine/vote"), ("messages", "log/block")]
    {
        assert!(amount(list, name, "bytes") > amount(list, name, "count"), "{report:#}");
    }
    assert!(amount("entries", "candidate", "count") >= Some(1), "{report:#}");
    assert_eq!(report["traffic"]["relay_entries"]["candidate"]["count"], 6);
    assert!(report["relay_block_bytes"]["max"].as_u64() > Some(500), "{report:#}");
    assert!(report["service"]["fairness"].as_f64() > Some(0.0), "{report:#}");
    let accepted_s = report["accepted_s"]["max"].as_f64();
    assert!(accepted_s > Some(0.0) && accepted_s <= report["wait_s"]["max"].as_f64(), "{report:#}");
}

#[test]
fn a_drill_with_hostile_owners_passes() {
    let owners = ["order-flood", "hoard"].map(|kind| {
        format!(
            "[[chains]]\ncount = 2\ninterval_ms = 2000\nphase = 'aligned'\n\
             bundle_bytes = [1, 1]\ncost_ms = [1, 1]\nproducer = '{kind}'\n"
        )
    });
    let report = drill(&format!("{NETWORK}{}", owners.concat()), true);
    assert_eq!(report["blocks"]["final"], 6, "{report:#}");
}

#[test]
fn a_drill_with_liars_and_faults_passes() {
    let trouble = r#"
        [[chains]]
        count = 1
        interval_ms = 3000
        phase = "aligned"
        bundle_bytes = [5000, 5000]
        cost_ms = [1, 1]
        producer = "invalid"

        [[adversaries]]
        count = 2
        behaviours = ["back-invalid", "approve-blindly"]

        [[faults]]
        at_s = 3
        action = "kill"
        count = 1
        for_s = 1

        [[faults]]
        at_s = 4.5
        action = "isolate"
        count = 1
        for_s = 1
    "#;
    let report = drill(&format!("{NETWORK}{trouble}"), true);
    assert_eq!(report["blocks"]["final"], 6, "{report:#}");
    assert!(report["blocks"]["invalid_included"].as_u64() >= Some(1), "{report:#}");
    assert_eq!(report["punished"]["malicious"], 2, "{report:#}");
    assert!(report["witnessed"]["statements"].as_u64() > Some(100), "{report:#}");
}

/// Only lower bounds are asserted, and a slow machine cannot break those.
#[test]
fn a_drill_imposes_its_links_and_its_retention() {
    let scenario = NETWORK.replace("[1, 300000]", "[250000, 250000]");
    let links = "[network]\nround_trip_ms = 200\nmbit_s = 10";
    let report = drill(&format!("retention_s = 3600\n{scenario}{links}"), true);
    assert_eq!(report["blocks"]["final"], 6, "{report:#}");
    assert_eq!(report["settings"]["retention_ms"], 3_600_000);
    // A fetch is a round trip to a validator, and then 0.2 s of bytes.
    assert!(report["fetch_s"]["p50"].as_f64() >= Some(0.39), "{report:#}");
    // So is a hand-in. Then come a round trip to save the block, and two for each relay block.
    assert!(report["wait_s"]["p50"].as_f64() >= Some(1.2), "{report:#}");
}

/// [`NETWORK`] through gateways, with its chains in one class and fixed work in another.
fn through_gateways(more: &str) -> String {
    format!(
        "through = 'gateway'\n{NETWORK}class = 'toy'\n\
         [[chains]]\nclass = 'work'\ncount = 1\ninterval_ms = 1500\nphase = 'aligned'\n\
         bundle_bytes = [250000, 250000]\nwork_ms = [1, 5]\nparts = 2\n{more}"
    )
}

#[test]
fn a_drill_through_gateways_on_stated_hardware_fails_on_one_class_alone() {
    let report = drill(&through_gateways("p99_s = 0\n[hardware]\ncores = 4"), false);
    let violations = report["violations"].as_array().unwrap();
    assert!(
        violations.len() == 1 && violations[0].to_string().contains("class work"),
        "{report:#}"
    );
    for (class, blocks) in [("toy", 6), ("work", 4)] {
        let class = &report["classes"][class];
        assert!(class["due"] == blocks && class["final"] == blocks, "{report:#}");
    }
    assert_eq!(report["blocks"]["executed_again"], 10, "{report:#}");
    let settings = &report["settings"];
    assert!(
        settings["genesis_fitted"] == false && settings["machines"]["workers"] == 2,
        "{settings}"
    );
    assert_eq!(settings["pace_ms"], lattice_protocol::Params::default().block_time_ms);
    #[cfg(target_os = "linux")]
    assert!(report["event_loop_busy"]["mean"].as_f64() > Some(0.0), "{report:#}");
}

#[test]
fn a_drill_through_gateways_passes_over_long_links() {
    let report = drill(&through_gateways("[network]\nround_trip_ms = 400"), true);
    assert_eq!(report["blocks"]["final"], 10, "{report:#}");
    assert_eq!(report["settings"]["genesis_fitted"], true);
    // One round trip is between a gateway and its backers, and one between those and the holders.
    let saving = report["stages_s"].as_array().unwrap().iter().find(|it| it["until"] == "saved");
    assert!(saving.unwrap()["p50"].as_f64() >= Some(0.8), "{report:#}");
}

#[test]
#[ignore = "long"]
fn a_drill_on_four_continents_passes_although_one_is_cut_off_for_a_while() {
    let world = "[network]\nregions = true\nslow_start = true\n\
                 [[faults]]\nat_s = 1\nfor_s = 3\naction = 'isolate'\ncount = 7\nregion = 'asia'";
    let report = drill(&through_gateways(world), true);
    assert_eq!(report["blocks"]["final"], 10, "{report:#}");
    // Every quorum of these spans three continents.
    assert!(report["relay_gap_s"]["p50"].as_f64() >= Some(0.1), "{report:#}");
}

#[test]
fn a_load_that_the_stated_hardware_cannot_carry_fails_before_anything_starts() {
    let dir = tempfile::tempdir().unwrap();
    let scenario = through_gateways("[hardware]\ncores = 2").replace("[1, 5]", "[1, 1500]");
    fs::write(dir.path().join("s.toml"), scenario).unwrap();
    let said = expect(lattice(dir.path(), "drill s.toml").output().unwrap(), false);
    assert!(said.contains("must refuse toy-2 of class work, after 2 of 3 chains"), "{said}");
    let said = expect(lattice(dir.path(), "drill s.toml --pace-ms 1").output().unwrap(), false);
    assert!(said.contains("takes no --pace-ms"), "{said}");
}

#[test]
fn strangers_flood_a_drill_and_every_block_becomes_final() {
    let dir = tempfile::tempdir().unwrap();
    let strangers = "[strangers]\nvictims = 1\ncalls_per_s = 500\npolls_per_s = 500";
    fs::write(dir.path().join("s.toml"), format!("{NETWORK}{strangers}")).unwrap();
    let mut drill = lattice(dir.path(), "drill s.toml --dir disks --report report.json");
    let said = expect(drill.output().unwrap(), true);
    assert!(said.contains("strangers opened") && !said.contains("opened 0 "), "{said}");
    assert_eq!(json(dir.path().join("report.json"))["blocks"]["final"], 6);
}

/// Runs a drill in which each process may open only so many files.
fn drill_with_files(scenario: &str, files: u32, passes: bool) -> String {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("s.toml"), scenario).unwrap();
    let script = format!("ulimit -n {files} && exec \"$0\" drill s.toml --dir disks");
    let mut shell = Command::new("sh");
    shell.current_dir(dir.path()).args(["-c", &script, env!("CARGO_BIN_EXE_lattice")]);
    expect(shell.output().unwrap(), passes)
}

#[test]
fn strangers_take_no_files_from_the_drill_which_refuses_more_than_fit() {
    let strangers = "[strangers]\nvictims = 3\ncalls_per_s = 500\npolls_per_s = 0";
    let scenario = format!("{NETWORK}{strangers}");
    // Together the three floods hold 6,600.
    let said = drill_with_files(&scenario, 3000, true);
    assert!(!said.contains("open files"), "{said}");
    let said = drill_with_files(&scenario, 1000, false);
    assert!(said.contains("cannot play its scenario") && !said.contains("BROKEN"), "{said}");
}

#[test]
fn two_hosts_play_one_drill() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    fs::write(dir.join("s.toml"), NETWORK).unwrap();
    // They are reserved, or the drills of other tests could be given the same ones.
    let ports = lattice_devnet::machine::Ports::reserve(16).unwrap();
    let first = ports.numbers[0];
    let hosts = [0, 1].map(|place| {
        let shared = format!("--hosts 127.0.0.1,127.0.0.1 --start-at 1 --first-port {first}");
        let args = format!("drill s.toml {shared} --place {place} --record {place}.json");
        lattice(dir, &args).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    });
    for output in hosts.map(|host| host.wait_with_output().unwrap()) {
        expect(output, true);
    }
    let both = expect(lattice(dir, "audit 1.json 0.json").output().unwrap(), true);
    assert!(both.contains("6 of 6 final") && both.contains("6 blocks rebuilt"), "{both}");
    let one = expect(lattice(dir, "audit 0.json").output().unwrap(), false);
    assert!(one.contains("0 records of host 1"), "{one}");
}

#[test]
fn a_malformed_scenario_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("s.toml"), format!("colour = 'red'\n{NETWORK}")).unwrap();
    assert!(
        expect(lattice(dir.path(), "drill s.toml").output().unwrap(), false).contains("colour")
    );
    let missing = expect(lattice(dir.path(), "drill none.toml").output().unwrap(), false);
    assert!(missing.contains("none.toml"));
}
