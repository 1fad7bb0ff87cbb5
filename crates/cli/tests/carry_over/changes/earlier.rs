//! What an epoch still needs of those before it.

use super::{FIRST, change, free_turns, network, newcomer, plan, wait_for_status};
use crate::{common::eventually, site::Site};
use lattice_node::Config;
use serde_json::json;
use std::{fs, thread::sleep, time::Duration};

const DAY_MS: u64 = 86_400_000;

/// Gives the final block's id.
fn submit(site: &Site) -> String {
    site.write("bundle", "a bundle");
    site.run(&format!("new submit {FIRST} --key team.key busy bundle --proof proof.json"));
    site.run(&format!("new verify {FIRST} proof.json"))
}

/// Bug 1010.
#[test]
#[ignore = "slow"]
fn old_blocks_are_served_after_all_of_their_validators_have_moved() {
    let site = &Site::new();
    let mut old = network(site, DAY_MS);
    let id = submit(site);
    let mut new = change(site, 2, &["0", "1", "2", "3"]);
    for (name, validator) in old.iter_mut().enumerate() {
        validator.terminate();
        let (path, own) = (format!("{name}/config.toml"), format!("--config {name}/config.toml"));
        let was = Config::load(&site.path(&path)).unwrap();
        let [listen, api] = [(); 2].map(|()| format!("127.0.0.1:{}", free_turns()));
        let text = fs::read_to_string(site.path(&path)).unwrap();
        site.write(
            &path,
            text.replace(&was.listen.to_string(), &listen).replace(&was.api.to_string(), &api),
        );
        site.run(&format!("new move {own} --validator {listen} --api http://{api}"));
        *validator = site.start(&format!("first-{name}"), &format!("new validator {own}"));
        site.json(&format!("http://{api}/v1/change"));
    }
    let expect_the_bundle = |server: &String| {
        assert_eq!(
            site.answer(&format!("{server}/v1/blocks/{id}/bundle")),
            (200, "a bundle".into())
        );
    };
    site.apis("0/2/genesis.json").iter().for_each(expect_the_bundle);

    new.clear();
    let start = |name| site.start("again", &format!("new validator --config {name}/2/config.toml"));
    new.extend((0..4).map(start));
    site.apis("0/2/genesis.json").iter().for_each(expect_the_bundle);
    expect_the_bundle(&site.gateway("new", "--genesis 0/2/genesis.json").1);
    assert_eq!(site.run(&format!("new fetch --genesis 0/2/genesis.json {id}")), "a bundle");
}

/// Bug 1143.
#[test]
#[ignore = "long"]
fn an_epoch_retires_only_once_the_next_has_the_proofs_of_idle_chains() {
    let site = &Site::new();
    let mut old = network(site, 10_000);
    let id = submit(site);
    drop(change(site, 2, &["0", "1", "2", "3"]));
    // So short a retention has them copied at once. This is as if the stop had come before that.
    sleep(Duration::from_secs(3));
    for name in 0..4 {
        let data = Config::load(&site.path(&format!("{name}/2/config.toml"))).unwrap().data;
        _ = fs::remove_file(data.join("inherited.json"));
    }
    old.clear();
    old.extend((0..4).map(|name| {
        _ = fs::remove_file(site.path(&format!("{name}/data/copied-by")));
        site.start("first", &format!("new validator --config {name}/config.toml"))
    }));
    let api = &site.apis("genesis.json")[0];
    eventually("the old epoch is overdue", || {
        assert!(old.iter_mut().all(|it| it.0.try_wait().unwrap().is_none()), "it has retired");
        let info = site.get(&format!("{api}/v1/change?hint=true"))?.1;
        let info: serde_json::Value = serde_json::from_str(&info).ok()?;
        (info["phase"]["closed"]["receipt_age_ms"].as_u64() > Some(90_000)).then_some(())
    });

    let start = |name| site.start("again", &format!("new validator --config {name}/2/config.toml"));
    let _new = Vec::from_iter((0..4).map(start));
    wait_for_status(site, "the old may switch off", |all| all[0]["may_switch_off"] == true);
    for validator in &mut old {
        assert!(eventually("it has ended", || validator.0.try_wait().unwrap()).success());
    }
    for api in site.apis("0/2/genesis.json") {
        site.write("proof.json", site.json(&format!("{api}/v1/chains/busy/final/1")));
        assert_eq!(site.run(&format!("new verify {FIRST} proof.json")), id);
    }
}

/// Bug 1028.
#[test]
#[ignore = "slow"]
fn a_plan_gives_out_no_port_of_an_epoch_that_still_runs() {
    let site = &Site::new();
    let _first = network(site, DAY_MS);
    newcomer(site, "4");
    let _second = change(site, 2, &["0", "1", "2", "4"]);
    let _third = change(site, 3, &["0", "1", "2", "3"]);
    site.refuses(&plan(4, &["0", "1", "2", "3"], ""), "has no free port");
}

/// Bug 1029.
#[test]
#[ignore = "slow"]
fn a_validator_rejoins_with_its_key_and_the_genesis_for_clients() {
    let site = &Site::new();
    let _first = network(site, DAY_MS);
    let mut second = change(site, 2, &["0", "1", "2", "3"]);
    second.pop();
    fs::create_dir(site.path("home")).unwrap();
    fs::copy(site.path("3/2/validator.key"), site.path("home/validator.key")).unwrap();
    site.run(&format!("new change status {FIRST} --save home/genesis.json"));
    site.run("new init --rejoin home");
    let mut back = site.start("back", "new validator --config home/config.toml");
    let api = Config::load(&site.path("home/config.toml")).unwrap().api;
    eventually("it is ready", || {
        assert!(back.0.try_wait().unwrap().is_none(), "it cannot start");
        site.get(&format!("http://{api}/readyz")).filter(|it| it.0 == 200)
    });
}

fn offences(site: &Site, genesis: &str) -> serde_json::Value {
    site.json(&format!("{}/v1/offences", site.apis(genesis)[0]))
}

/// A network whose validator 3 is disabled.
fn with_an_offender(site: &Site, retention_ms: u64) -> Vec<crate::common::Running> {
    let mut first = network(site, retention_ms);
    first.pop();
    let attack = json!({"from_ms": 0, "behaviours": ["false-dispute"]});
    site.write("orders", json!({"attack": attack, "allies": [3], "strikes": [], "clock": "clock"}));
    site.write("clock", 1);
    first.push(site.start("rogue", "new-rogue --orders orders --config 3/config.toml"));
    // An accusation counts only if it comes before its block is final.
    eventually("the accuser is disabled", || {
        submit(site);
        offences(site, "genesis.json").get(0).cloned()
    });
    first
}

#[test]
#[ignore = "long"]
fn evidence_outlasts_the_retirement_of_its_epoch_and_a_new_disk() {
    let site = &Site::new();
    let mut first = with_an_offender(site, 10_000);
    let evidence = offences(site, "genesis.json")[0]["offence"].take();
    newcomer(site, "4");
    let mut second = change(site, 2, &["0", "1", "2", "4"]);
    for old in &mut first[..3] {
        assert!(eventually("it has retired", || old.0.try_wait().unwrap()).success());
    }
    drop(first);
    second[0].terminate();
    fs::remove_dir_all(Config::load(&site.path("0/2/config.toml")).unwrap().data).unwrap();
    second[0] = site.start("wiped", "new validator --config 0/2/config.toml");
    let kept = offences(site, "0/2/genesis.json");
    assert_eq!(kept[0]["offence"], evidence);
    site.write("offences.json", kept);
    let said = site.run("new verify --genesis 0/2/genesis.json --offences offences.json");
    assert!(said.contains("validator 3"), "{said}");
}

/// Bug 1142.
#[test]
#[ignore = "long"]
fn an_offender_is_named_by_its_key_and_returns_only_with_a_pardon() {
    let site = &Site::new();
    let _first = with_an_offender(site, DAY_MS);
    newcomer(site, "4");
    let _second = change(site, 2, &["0", "1", "2", "4"]);

    let key = &site.read("genesis.json").unwrap()["validators"][3]["identity"];
    let (all, pardon) = (["0", "1", "2", "3", "4"], format!("--pardon {}", key.as_str().unwrap()));
    site.write("offences.json", offences(site, "0/2/genesis.json"));
    let said = site.run("new verify --genesis 0/2/genesis.json --json --offences offences.json");
    let said: serde_json::Value = serde_json::from_str(&said).unwrap();
    let is_refused = site.attempt(&plan(3, &all, "")).is_err_and(|why| why.contains(&pardon));
    assert_eq!((&said["epoch"], &said["key"], is_refused), (&json!(1), key, true));
    site.run(&plan(3, &all, &pardon));
}
