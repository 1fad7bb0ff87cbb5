//! A seal takes nothing from a chain that its end does not give back.

use crate::{
    OLD, REGISTRAR, SNAPSHOTS,
    common::{Running, eventually},
    history::{register, start_network},
    site::Site,
    use_free_ports,
};
use serde_json::Value;

fn order(site: &Site, words: &str) {
    site.run(&format!("old chain {words} {OLD} --key old/registrar.key"));
}

fn chain(site: &Site, name: &str) -> Value {
    site.json(&format!("{}/v1/chains/{name}", site.apis("old/genesis.json")[0]))
}

/// With the rules of each of the first hundred blocks.
fn terms(site: &Site, name: &str) -> (Value, Value, Vec<Value>) {
    let chain = chain(site, name);
    let schedule = chain["schedule"].as_array().unwrap();
    let rules_at = |number| {
        let later = schedule.iter().rfind(|it| it["from_number"].as_u64() <= Some(number));
        later.unwrap_or(&schedule[0])["hash"].clone()
    };
    (chain["allowance"].clone(), chain["suspended"].clone(), (1..=100).map(rules_at).collect())
}

/// Bug 1140.
#[test]
#[ignore = "long"]
fn unsealing_gives_every_block_the_rules_that_it_had() {
    let site = &Site::new();
    let _old = start_network(site, "--validators 4", &[]);
    register(site);
    order(site, "limits busy --fuel 5000000 --from 1");
    order(site, "limits busy --fuel 9000000");
    order(site, "limits barred --fuel 9000000 --bundle-bytes 1000");
    site.run(&format!(
        "old chain upgrade {OLD} --key team.key idle rules.wat --from 3 --fuel 5000000"
    ));
    let all = || ["busy", "barred", "idle"].map(|name| terms(site, name));
    let before = all();
    let (gateway, url) = site.gateway("old", OLD);
    let queued = Vec::from_iter((1..=20).map(|number| site.post(&url, "", &number.to_string())));
    drop(gateway);

    site.run(&format!("new change seal {REGISTRAR} change"));
    assert!(site.run_crashing(&format!("new change unseal {REGISTRAR} change")));
    assert!(all() == before, "the terms have changed");
    assert!(!site.run(&format!("new change unseal {REGISTRAR} change")).contains("tell its owner"));
    let (_gateway, url) = site.gateway("old", OLD);
    expect_final(site, &url, &queued);
}

/// Bug 1844.
#[test]
#[ignore = "long"]
fn a_cut_of_memory_that_only_a_later_module_fits_outlasts_a_seal() {
    let site = &Site::new();
    let _old = start_network(site, "--validators 4", &[]);
    register(site);
    let rules = std::fs::read_to_string(site.path("rules.wat")).unwrap();
    site.write("light.wat", rules.replace(r#""memory") 96"#, r#""memory") 8"#));
    for words in ["upgrade idle light.wat", "limits idle --memory 1048576"] {
        site.run(&format!("old chain {words} {OLD} --key team.key --from 50"));
    }
    let before = terms(site, "idle");
    site.run(&format!("new change seal {REGISTRAR} undone"));
    site.run(&format!("new change unseal {REGISTRAR} undone"));
    assert!(terms(site, "idle") == before, "the terms have changed");

    site.run(&format!("new change seal {REGISTRAR} change"));
    order(site, "limits idle --burst 3");
    use_free_ports(site);
    site.run(&format!("new change sign {REGISTRAR} change {SNAPSHOTS}"));
    let genesis = std::fs::read(site.path("change/genesis.json")).unwrap();
    let new = lattice_protocol::ValidatorSet::from_json(&genesis).unwrap();
    let carried = new.opening().unwrap().chain(&"idle".parse().unwrap()).unwrap();
    let memory = carried.rules.iter().map(|(from, rules)| (*from, rules.limits.memory_bytes >> 20));
    assert_eq!(Vec::from_iter(memory), [(1, 64), (50, 1)]);
    assert_eq!(carried.allowance.limits.memory_bytes, 1 << 20);
}

/// Bugs 2045 to 2047.
#[test]
#[ignore = "long"]
fn limits_and_suspensions_that_are_ordered_during_a_seal_stand() {
    let site = &Site::new();
    let _old = start_network(site, "--validators 4", &[]);
    register(site);
    let rules = std::fs::read_to_string(site.path("rules.wat")).unwrap();
    site.write("heavy.wat", rules.replace(r#""memory") 96"#, r#""memory") 900"#));
    let by_owner = |words: &str| site.attempt(&format!("old chain {words} {OLD} --key team.key"));
    by_owner("upgrade busy rules.wat --from 3 --fuel 5000000").unwrap();
    order(site, "limits idle --memory 8388608");
    let (idle, fuel) = (terms(site, "idle"), 1_000_000_000);

    site.run(&format!("new change seal {REGISTRAR} undone"));
    order(site, "limits busy --bundle-bytes 1000 --from 1");
    order(site, "limits busy --memory 16777216");
    site.run(&format!("new change unseal {REGISTRAR} undone"));
    let row = |it: &Value| {
        let [fuel, memory, bundle] = ["fuel", "memory_bytes", "bundle_bytes"]
            .map(|name| it["limits"][name].as_u64().unwrap());
        (it["from_number"].as_u64().unwrap(), fuel, memory >> 20, bundle)
    };
    let rows = Vec::from_iter(chain(site, "busy")["schedule"].as_array().unwrap().iter().map(row));
    assert_eq!(
        rows,
        [
            (1, fuel, 64, 1000),
            (3, 5_000_000, 64, 1000),
            (17, 5_000_000, 16, 1000),
            (u64::MAX, fuel, 16, 1000)
        ]
    );
    assert!(terms(site, "idle") == idle, "the terms have changed");

    site.run(&format!("new change seal {REGISTRAR} change"));
    // As without a seal, that also brings the cut of memory forward.
    order(site, "limits busy --bundle-bytes 9000 --from 1");
    assert!(by_owner("upgrade idle heavy.wat").is_err());
    order(site, "suspend barred");
    by_owner("limits barred --burst 3").unwrap();
    by_owner("upgrade barred heavy.wat --from 1").unwrap();
    by_owner("upgrade barred rules.wat --from 10").unwrap();
    by_owner("limits barred --memory 8388608").unwrap();
    use_free_ports(site);
    assert!(
        site.run(&format!("new change sign {REGISTRAR} change {SNAPSHOTS}")).contains("\nbarred ")
    );
    let genesis = std::fs::read(site.path("change/genesis.json")).unwrap();
    let new = lattice_protocol::ValidatorSet::from_json(&genesis).unwrap();
    let [barred, busy, idle] = &new.opening().unwrap().chains[..] else { panic!() };
    let rows = busy.rules.iter().map(|(from, it)| {
        (*from, it.limits.fuel, it.limits.memory_bytes >> 20, it.limits.bundle_bytes)
    });
    assert_eq!(
        Vec::from_iter(rows),
        [(1, fuel, 16, 9000), (3, 5_000_000, 16, 9000), (17, 5_000_000, 16, 9000)]
    );
    let memory = idle.rules.iter().map(|(from, it)| (*from, it.limits.memory_bytes >> 20));
    assert_eq!(Vec::from_iter(memory), [(1, 64), (17, 8)]);
    let memory = barred.rules.iter().map(|(from, it)| (*from, it.limits.memory_bytes >> 20));
    assert_eq!(Vec::from_iter(memory), [(1, 64), (10, 64), (17, 8)]);
    assert_eq!([barred.suspended, idle.suspended], [true, false]);
}

fn limit_at(site: &Site, name: &str, number: u64, limit: &str) -> Value {
    let chain = chain(site, name);
    let mut schedule = chain["schedule"].as_array().unwrap().iter();
    schedule.rfind(|it| it["from_number"].as_u64() <= Some(number)).unwrap()["limits"][limit]
        .clone()
}

/// Bugs 2070 to 2072.
#[test]
#[ignore = "long"]
fn a_waiting_cut_is_called_off_during_a_seal_only_by_the_registrar() {
    let site = &Site::new();
    let _old = start_network(site, "--validators 4", &[]);
    register(site);
    order(site, "limits busy --bundle-bytes 10000 --from 1");
    let all = || ["busy", "barred"].map(|name| terms(site, name));
    let before = all();
    order(site, "limits busy --bundle-bytes 1000");
    order(site, "limits barred --memory 8388608");
    order(site, "limits idle --memory 8388608");
    site.run(&format!("new change seal {REGISTRAR} change"));
    order(site, "limits busy --bundle-bytes 10000");
    order(site, "limits barred --memory 67108864");
    site.run(&format!("old chain upgrade {OLD} --key team.key idle rules.wat --from 1"));
    site.run(&format!("new change unseal {REGISTRAR} change"));
    assert!(all() == before, "the terms have changed");
    assert_eq!(limit_at(site, "idle", 100, "memory_bytes"), 8 << 20);
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "the cut waits again")] // Open bug 2073.
fn a_cut_is_brought_forward_during_a_seal() {
    let site = &Site::new();
    let _old = start_network(site, "--validators 4", &[]);
    register(site);
    let cuts = ["limits busy --bundle-bytes 1000", "limits idle --memory 8388608"];
    cuts.iter().for_each(|cut| order(site, cut));
    site.run(&format!("new change seal {REGISTRAR} change"));
    cuts.iter().for_each(|cut| order(site, &format!("{cut} --from 1")));
    site.run(&format!("new change unseal {REGISTRAR} change"));
    assert_eq!(limit_at(site, "idle", 1, "memory_bytes"), 8 << 20);
    assert!(limit_at(site, "busy", 1, "bundle_bytes") == 1000, "the cut waits again");
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "the raise ends at the old memory")] // Open bug 2070.
fn a_waiting_cut_becomes_a_raise_during_a_seal() {
    let site = &Site::new();
    let _old = start_network(site, "--validators 4", &[]);
    register(site);
    order(site, "limits idle --memory 8388608");
    site.run(&format!("new change seal {REGISTRAR} change"));
    // The old command reports that some blocks keep less.
    _ = site.attempt(&format!(
        "old chain limits idle --memory 134217728 {OLD} --key old/registrar.key"
    ));
    site.run(&format!("new change unseal {REGISTRAR} change"));
    assert_eq!(chain(site, "idle")["allowance"]["limits"]["memory_bytes"], 128 << 20);
    assert!(
        limit_at(site, "idle", 100, "memory_bytes") == 128 << 20,
        "the raise ends at the old memory"
    );
}

fn expect_final(site: &Site, gateway: &str, blocks: &[String]) {
    for id in blocks {
        let status = site.json(&format!("{gateway}/v1/blocks/{id}?wait_ms=25000"));
        assert_eq!(status["stage"], "final", "{status}");
    }
}

/// Bug 1141.
#[test]
#[ignore = "long"]
fn orders_by_hand_between_two_steps_are_carried_over() {
    let site = &Site::new();
    let _old = start_network(site, "--validators 4", &[]);
    register(site);
    site.run(&format!("new change seal {REGISTRAR} change"));
    use_free_ports(site);
    let mut unsealing = site.start("unseal", &format!("new change unseal {REGISTRAR} change"));
    eventually("it has fuel", || (chain(site, "busy")["limits"]["fuel"] != 0).then_some(()));
    unsealing.0.kill().unwrap();
    unsealing.0.wait().unwrap();
    // As if the kill had come in time, should it not have.
    _ = std::fs::rename(site.path("change/unsealed.json"), site.path("change/terms.json"));
    let limits =
        format!("old chain limits busy --fuel 7000000 --from 1 {OLD} --key old/registrar.key");
    eventually("the last order has ended", || site.attempt(&limits).ok());
    order(site, "suspend busy");
    site.run(&format!("new change seal {REGISTRAR} change"));
    order(site, "suspend barred");
    site.run(&format!("new change sign {REGISTRAR} change {SNAPSHOTS}"));

    let chains = &site.read("change/genesis.json").unwrap()["follows"]["opening"]["chains"];
    let [barred, busy, idle] = [0, 1, 2].map(|index| &chains[index]);
    assert_eq!([barred, busy, idle].map(|it| it["suspended"] == true), [true, true, false]);
    assert_eq!(busy["allowance"]["limits"]["fuel"], 7_000_000);
    assert_eq!(busy["rules"][0][1]["limits"]["fuel"], 7_000_000);
    assert_eq!(idle["rules"][0][1]["limits"]["fuel"], 1_000_000_000);
}

/// Bug 1301.
#[test]
#[ignore = "long"]
fn a_seal_waits_for_the_queue_of_a_gateway_that_still_runs() {
    let site = &Site::new();
    let _old = start_network(site, "--validators 4", &[]);
    register(site);
    let (_gateway, url) = site.gateway("old", OLD);
    let queued = Vec::from_iter((1..=24).map(|number| site.post(&url, "", &number.to_string())));
    site.run(&format!("new change seal {REGISTRAR} change"));
    expect_final(site, &url, &queued);
}

fn signal(process: &Running, name: &str) {
    let line = format!("kill -{name} {}", process.0.id());
    assert!(std::process::Command::new("sh").args(["-c", &line]).status().unwrap().success());
}

/// Bug 1301.
#[test]
#[ignore = "long"]
fn blocks_that_are_posted_as_the_seal_begins_are_kept() {
    let site = &Site::new();
    let _old = start_network(site, "--validators 4", &[]);
    register(site);
    // Their orders come first, so the seal can be paused between its look and the order for `busy`.
    let key = site.run("old keygen other.key");
    for nth in 0..16 {
        order(site, &format!("register --producer {key} a{nth} rules.wat --fuel 1000000"));
    }
    let (_gateway, url) = site.gateway("old", OLD);
    let mut seal = site.start("seal", &format!("new change seal {REGISTRAR} change"));
    eventually("it has looked", || site.read("change/terms.json"));
    signal(&seal, "STOP");
    let queued = Vec::from_iter((1..=24).map(|number| site.post(&url, "", &number.to_string())));
    signal(&seal, "CONT");
    assert!(seal.0.wait().unwrap().success());
    assert_eq!(chain(site, "busy")["limits"]["fuel"], 0);
    expect_final(site, &url, &queued);
    site.run(&format!("new change unseal {REGISTRAR} change"));
    assert_eq!(chain(site, "busy")["suspended"], false);
}

/// Bug 1301.
#[test]
#[ignore = "long"]
fn a_seal_waits_for_the_saved_blocks_of_a_suspended_chain() {
    let site = &Site::new();
    let _old = start_network(site, "--validators 4", &[]);
    register(site);
    let (_gateway, url) = site.gateway("old", OLD);
    order(site, "suspend idle");
    order(site, "suspend barred");
    let wait = |number| if number == 8 { "wait=saved" } else { "" };
    let queued = Vec::from_iter((1..=8).map(|it| site.post(&url, wait(it), &it.to_string())));
    for id in &queued {
        let stage = || site.json(&format!("{url}/v1/blocks/{id}"))["stage"].take();
        eventually("it is saved", || (stage() != "received").then_some(()));
    }
    order(site, "suspend busy");
    site.run(&format!("new change seal {REGISTRAR} change"));
    expect_final(site, &url, &queued);
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "a block that got 200 is dropped")] // Open bug 1301.
fn blocks_that_no_validator_has_seen_outlast_a_seal() {
    let site = &Site::new();
    let _old = start_network(site, "--validators 4", &[]);
    register(site);
    let (gateway, url) = site.gateway("old", OLD);
    let queued = Vec::from_iter((1..=24).map(|number| site.post(&url, "", &number.to_string())));
    signal(&gateway, "STOP");
    site.run(&format!("new change seal {REGISTRAR} change"));
    signal(&gateway, "CONT");
    let last = site.json(&format!("{url}/v1/blocks/{}?wait_ms=25000", queued[23]));
    assert!(last["stage"] != "dropped", "a block that got 200 is dropped");
}
