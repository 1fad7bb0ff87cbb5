//! Changes that cannot complete.

use super::{
    change, free_turns, join, network, newcomer, plan, start_joins, wait_for_status,
    wait_until_settled,
};
use crate::{
    common::{eventually, free_address},
    site::Site,
};
use serde_json::Value;
use std::{fs, net::TcpListener, thread::sleep, time::Duration};

const ALL: [&str; 4] = ["0", "1", "2", "3"];

fn endorsers(status: &Value) -> usize {
    status["endorsements"].as_array().unwrap().iter().filter(|it| !it["proposal"].is_null()).count()
}

fn wait_for_phase(site: &Site, phase: &str) -> Value {
    wait_for_status(site, phase, |all| all[0]["phase"][phase].is_object()).remove(0)
}

/// The newcomer attends the ceremony, and then cannot open its port.
fn attend_and_fail(site: &Site, plan: &str) {
    let taken = TcpListener::bind(free_address()).unwrap();
    let own = format!("--key 4/seed.key --listen {}", taken.local_addr().unwrap());
    site.refuses(&join(plan, "4", 2, &own), "in use");
}

/// Bug 1027.
#[test]
#[ignore = "long"]
fn join_withdraws_from_a_plan_that_no_longer_fits_after_a_lapse() {
    let site = &Site::new();
    let _first = network(site, 20_000);
    newcomer(site, "4");
    let plan = site.run(&plan(2, &["0", "1", "2", "3", "4"], "--max-fuel 20000000"));
    let install = || {
        let mut command = std::process::Command::new("install");
        command.arg(env!("CARGO_BIN_EXE_lattice")).arg(site.path("lattice"));
        assert!(command.status().unwrap().success());
    };
    install();
    let mut joins = start_joins(site, &plan, 2, &ALL[1..]);
    let line = join(&plan, "0", 2, "--config 0/config.toml").replacen("new", "installed", 1);
    joins.push(site.start("installed", &line));
    attend_and_fail(site, &plan);
    wait_for_phase(site, "adopted");
    install();
    wait_for_phase(site, "open");
    site.run("new chain limits --genesis genesis.json --key registrar.key busy --fuel 30000000");
    for join in &mut joins {
        assert!(!eventually("it has given up", || join.0.try_wait().unwrap()).success());
    }
    assert_eq!(endorsers(&wait_for_status(site, "it answers", |_| true)[0]), 0);
    // Bug 1173.
    assert!(fs::read_to_string(site.path("installed.log")).unwrap().contains("does not fit"));
}

/// Bug 1144.
#[test]
#[ignore = "long"]
fn a_gateway_with_the_genesis_of_a_lapsed_change_follows_the_true_successor() {
    let site = &Site::new();
    let _first = network(site, 3_600_000);
    let start = |genesis: &str, data: &str| {
        let at = free_address();
        let own = format!("--key team.key --data {data} --archive {data}-archive --listen {at}");
        let line = format!("new gateway --genesis {genesis} --chain busy {own}");
        (site.start(data, &line), format!("http://{at}"))
    };
    site.post(&start("genesis.json", "used").1, "wait=final", "before");
    newcomer(site, "4");
    let plan = site.run(&plan(2, &["0", "1", "2", "3", "4"], ""));
    let joins = start_joins(site, &plan, 2, &ALL);
    attend_and_fail(site, &plan);
    eventually("it is adopted", || {
        fs::copy(site.path("0/2/genesis.json"), site.path("lapsed.json")).ok()
    });
    drop(joins);
    for name in ALL {
        site.run(&format!("new change withdraw --config {name}/config.toml"));
        fs::remove_dir_all(site.path(&format!("{name}/2"))).unwrap();
    }
    let waiting = start("lapsed.json", "used");
    wait_for_phase(site, "open");
    let _second = change(site, 2, &ALL);
    site.post(&waiting.1, "wait=final", "after");
    drop(waiting);
    for (number, data) in (3..).zip(["used", "empty", "empty"]) {
        let (_gateway, url) = start("lapsed.json", data);
        let id = site.post(&url, "wait=final", &format!("bundle {number}"));
        assert_eq!(site.json(&format!("{url}/v1/blocks/{id}"))["number"], number);
    }
}

/// Bugs 1300 and 861.
#[test]
#[ignore = "slow"]
fn an_epoch_closes_only_once_clients_can_reach_the_next() {
    let site = &Site::new();
    let _first = network(site, 86_400_000);
    let plan = site.run(&plan(2, &ALL, ""));
    let line =
        |name, more: &str| join(&plan, name, 2, &format!("--config {name}/config.toml {more}"));
    // No proxy leads there.
    let hidden = ALL.map(|name| (name, format!("127.0.0.1:{}", free_turns())));
    let joins = hidden
        .each_ref()
        .map(|(name, api)| site.start("hidden", &line(name, &format!("--api {api}"))));
    eventually("the new epoch is ready", || {
        let info = site.json(&format!("http://{}/v1/change", hidden[0].1));
        (info["arrivals"]["is_ready"] == true).then_some(())
    });
    sleep(Duration::from_secs(6));
    let old = site.json(&format!("{}/v1/change", site.apis("genesis.json")[0]));
    assert!(old["phase"]["adopted"].is_object(), "it has closed: {old}");

    drop(joins);
    site.refuses(&line("0", "--tls-certificate 0.card --tls-key 1.card"), "change it there too");
    for (name, api) in hidden {
        let path = format!("{name}/2/config.toml");
        let first = lattice_node::Config::load(&site.path(&format!("{name}/config.toml"))).unwrap();
        let public = format!("127.0.0.1:{}", first.api.port() + 100);
        site.write(&path, fs::read_to_string(site.path(&path)).unwrap().replace(&api, &public));
    }
    let _joins = start_joins(site, &plan, 2, &ALL);
    wait_until_settled(site, 2);
}

/// Bugs 1027 and 1028.
#[test]
#[ignore = "slow"]
fn a_join_that_cannot_start_its_validator_leaves_no_endorsement() {
    let site = &Site::new();
    let _first = network(site, 86_400_000);
    let plan = site.run(&plan(2, &ALL, ""));
    let taken = TcpListener::bind(free_address()).unwrap();
    let start = |name, more: &str| {
        site.start("failing", &join(&plan, name, 2, &format!("--config {name}/config.toml {more}")))
    };
    let _sound = start_joins(site, &plan, 2, &["0", "1"]);
    let no_folder = start("2", "--data rules.wat");
    let no_port = start("3", &format!("--listen {}", taken.local_addr().unwrap()));
    for mut join in [no_folder, no_port] {
        assert!(!eventually("it has given up", || join.0.try_wait().unwrap()).success());
    }
    let status = wait_for_phase(site, "adopted");
    assert_eq!(endorsers(&status), 2, "{status}");
    assert_eq!(status["endorsements"].as_array().unwrap().len(), 3, "the port is tried first");
}

/// Bug 1027.
#[test]
#[ignore = "slow"]
fn nobody_endorses_a_plan_that_the_chains_do_not_fit() {
    let site = &Site::new();
    let _first = network(site, 86_400_000);
    let plan = site.run(&plan(2, &ALL, "--max-fuel 5000000"));
    for mut join in start_joins(site, &plan, 2, &ALL) {
        assert!(!eventually("it has given up", || join.0.try_wait().unwrap()).success());
    }
    assert!(fs::read_to_string(site.path("0-in-2.log")).unwrap().contains("cap on fuel"));
    let status = wait_for_status(site, "it answers", |_| true).remove(0);
    assert_eq!(status["endorsements"], serde_json::json!([]));
}

/// Bugs 1645 and 1646.
#[test]
#[ignore = "long"]
fn a_lapse_keeps_an_edited_configuration_and_a_closed_epoch_gets_no_plan() {
    let site = &Site::new();
    let _first = network(site, 20_000);
    newcomer(site, "4");
    let fingerprint = site.run(&plan(2, &["0", "1", "2", "3", "4"], ""));
    let _joins = start_joins(site, &fingerprint, 2, &ALL);
    attend_and_fail(site, &fingerprint);
    let path = site.path("0/2/config.toml");
    let first = eventually("it is founded", || fs::read_to_string(&path).ok());
    site.write("0/2/config.toml", format!("reads_per_second = 4321\n{first}"));
    wait_for_phase(site, "open");
    let _late = start_joins(site, &fingerprint, 2, &["4"]);
    wait_until_settled(site, 2);
    let kept = lattice_node::Config::load(&path).unwrap().reads_per_second.map(u32::from);
    let is_refused = site.attempt(&plan(2, &ALL, "")).is_err_and(|why| why.contains("has closed"));
    assert_eq!((kept, is_refused), (Some(4321), true));
}

/// Bug 1649.
#[test]
#[ignore = "slow"]
fn a_leaver_that_gives_up_takes_its_endorsement_back() {
    let site = &Site::new();
    let _first = network(site, 86_400_000);
    let names = ["4", "5", "6", "7"];
    names.into_iter().for_each(|name| newcomer(site, name));
    let plan = site.run(&plan(2, &names, "--max-fuel 20000000"));
    let _joins = start_joins(site, &plan, 2, &names);
    let leave = join(&plan, "0", 2, "--config 0/config.toml");
    site.run(&leave);
    site.run("new chain limits --genesis genesis.json --key registrar.key busy --fuel 30000000");
    site.refuses(&leave, "cap on fuel");
    assert_eq!(endorsers(&wait_for_phase(site, "open")), 0);
}

/// Bug 861.
#[test]
#[ignore = "slow"]
fn a_plan_refuses_a_card_from_before_a_move_also_with_a_genesis_from_after_it() {
    let site = &Site::new();
    let _first = network(site, 86_400_000);
    let place =
        format!("--validator 127.0.0.1:{} --api http://127.0.0.1:{}", free_turns(), free_turns());
    site.run(&format!("new move --config 3/config.toml {place}"));
    for api in site.apis("genesis.json") {
        assert!(site.json(&format!("{api}/v1/change/locations"))[0].is_object());
    }
    site.run("new change status --genesis genesis.json --save saved.json");
    let line = plan(2, &ALL, "").replace("0/./genesis.json", "saved.json");
    site.refuses(&line, "has moved since");
    site.write("3.card", site.run(&format!("new keygen --show 3/validator.key {place}")));
    site.run(&line);
}

/// Bug 1540.
#[test]
#[ignore = "slow"]
fn a_second_join_in_one_home_is_refused_and_leaves_the_first_alone() {
    let site = &Site::new();
    let _first = network(site, 86_400_000);
    ["4", "5", "6"].into_iter().for_each(|name| newcomer(site, name));
    let plan = site.run(&plan(2, &["0", "4", "5", "6"], ""));
    let _joins = start_joins(site, &plan, 2, &["0", "4", "5", "6"]);
    wait_for_status(site, "it has endorsed", |all| endorsers(&all[0]) == 1);
    let mut second =
        site.start("second", &join(&plan, "0", 2, "--config 0/config.toml --absent 1"));
    assert!(!eventually("it is refused", || second.0.try_wait().unwrap()).success());
    assert!(fs::read_to_string(site.path("second.log")).unwrap().contains("stop it first"));
    assert_eq!(endorsers(&wait_for_phase(site, "open")), 1);
}
