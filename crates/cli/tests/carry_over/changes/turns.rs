//! `docs/operating.md`, followed by operators who hold no ceremony, on a network whose epochs last seconds.

use super::{
    FIRST, network_of,
    services::{children, serve, wait_until_ready},
    team::Team,
};
use crate::{
    common::{Running, eventually, free_address},
    site::Site,
};
use serde_json::Value;
use std::fs;

const REGISTRAR: &str = "--genesis genesis.json --key registrar.key";

fn summary(site: &Site, api: &str) -> Option<Value> {
    serde_json::from_str(&site.get(&format!("{api}/v1/service"))?.1).ok()
}

fn live_keys(site: &Site) -> Vec<String> {
    let roll = site.attempt(&format!("new roll {FIRST} --json")).ok();
    let roll = roll.and_then(|json| serde_json::from_str::<Value>(&json).ok());
    roll.and_then(|mut it| serde_json::from_value(it["validators"].take()).ok()).unwrap_or_default()
}

fn key_in(site: &Site, file: &str) -> String {
    let card = site.run(&format!("new keygen --show {file} --validator a:1 --api http://a"));
    serde_json::from_str::<Value>(&card).unwrap()["identity"].as_str().unwrap().into()
}

fn wait_for_metric(site: &Site, api: &str, line: &str) {
    let line = format!("\nlattice_service_{line}\n");
    eventually(&line, || site.get(&format!("{api}/metrics")).filter(|it| it.1.contains(&line)));
}

/// The operator `new` joins the four founders. Gives its service and its URL.
fn join(site: &Site, team: &mut Team, founder: &str) -> (Running, String) {
    let api = format!("http://{}", free_address());
    let line = format!("new join new {FIRST} --validator {} --api {api}", free_address());
    let card = site.run(&line);
    assert_eq!(site.run(&line), card, "it keeps its key");
    let service = serve(site, "new");
    eventually("it waits", || {
        site.get(&format!("{api}/readyz")).filter(|it| it.1.contains("no seat"))
    });
    site.refuses("new rotate new", "no seat");
    site.write("new.card", card.replace(&api, "http://127.0.0.1:1"));
    site.refuses(&format!("new admit new.card {REGISTRAR}"), "changed after it was signed");
    site.write("new.card", card);
    site.refuses(&format!("new admit new.card {FIRST} --key team.key"), "not the registrar's key");

    ["0", "1"].into_iter().for_each(|name| drop(site.run(&format!("new hold {name}"))));
    site.run(&format!("new admit new.card {REGISTRAR}"));
    ["admissions 1", "turns_held 1"].into_iter().for_each(|it| wait_for_metric(site, founder, it));
    let (shown, key) = (site.run(&format!("new roll {FIRST}")), key_in(site, "new/validator.key"));
    assert!(
        shown.contains("turns are held up") && shown.contains(&format!("{key} joins")),
        "{shown}"
    );
    site.run("new hold 0 --undo");
    team.post_until(|_| summary(site, &api).is_some_and(|it| it["seated"] == true));
    wait_until_ready(site, &api);
    (service, api)
}

fn expect_all_final(site: &Site, team: &mut Team) {
    let last = team.blocks() + 2;
    team.post_until(|team| team.blocks() >= last);
    let proof =
        site.json(&format!("{}/v1/chains/busy/final/{}?wait_ms=25000", team.url, team.blocks()));
    site.write("proof.json", proof);
    let id = site.run(&format!("new verify {FIRST} proof.json"));
    let bundle = site.answer(&format!("{}/v1/blocks/{id}/bundle", team.url));
    assert_eq!(bundle, (200, format!("bundle {}", team.blocks())));
}

#[test]
#[ignore = "slow"]
fn a_newcomer_is_seated_and_terms_change_by_commands_alone() {
    let site = &Site::new();
    let _founders = network_of(site, (4, 15_000), |index| serve(site, index));
    let (apis, mut team) = (site.apis("genesis.json"), Team::new(site));
    let (_newcomer, api) = join(site, &mut team, &apis[3]);
    let key = key_in(site, "2/validator.key");
    site.refuses(&format!("new dismiss {} {REGISTRAR}", key_in(site, "team.key")), "no such key");
    _ = site.attempt(&format!("new dismiss {key} {REGISTRAR}"));

    site.refuses("new accept 0", "in force already");
    site.refuses("new accept 0 --max-fuel 5", "does not fit");
    let accept = |name| site.run(&format!("new accept {name} --max-fuel 2000000000"));
    assert_eq!(["0", "1"].map(accept), ["you accept --max-fuel 2000000000"; 2]);
    wait_for_metric(site, &api, "terms_unaccepted 1");
    assert!(site.run(&format!("new roll {FIRST}")).contains("2 of 5 accept --max-fuel 2000000000"));
    _ = ["2", "3", "new"].map(accept);
    let fuel =
        || site.read("new/newest-genesis.json").map(|mut it| it["params"]["caps"]["fuel"].take());
    team.post_until(|_| fuel().is_some_and(|fuel| fuel == 2_000_000_000));
    ["terms_unaccepted 0", "dismissals 0"]
        .into_iter()
        .for_each(|it| wait_for_metric(site, &api, it));
    assert!(live_keys(site).contains(&key), "a validator that runs cannot be dismissed");
    expect_all_final(site, &mut team);
}

#[test]
#[ignore = "long"]
fn operators_rotate_leave_stay_away_and_lose_their_homes() {
    let site = &Site::new();
    let mut founders = network_of(site, (6, 10_000), |index| serve(site, index));
    let (apis, mut team) = (site.apis("genesis.json"), Team::new(site));
    assert!(founders[5].terminate().success());
    let (old, leaver) = (key_in(site, "0/validator.key"), key_in(site, "1/validator.key"));
    site.run("new rotate 0");
    let new = key_in(site, "0/next.key");
    team.post_until(|_| live_keys(site).contains(&new));
    site.run("new leave 1");
    team.post_until(|_| {
        Some(live_keys(site)).is_some_and(|it| it.len() == 5 && !it.contains(&leaver))
    });
    assert!(!live_keys(site).contains(&old));

    team.post_until(|_| founders[1].0.try_wait().unwrap().is_some());
    assert!(founders[1].0.wait().unwrap().success());
    assert_eq!(fs::read_dir(site.path("1/epochs")).unwrap().count(), 0);
    eventually("the old key is erased", || (!site.path("0/next.key").exists()).then_some(()));
    assert_eq!(key_in(site, "0/validator.key"), new);

    // Both epochs that it has known or missed have retired, and their validators with them.
    founders[5] = serve(site, 5);
    team.post_until(|_| {
        summary(site, &apis[5]).is_some_and(|it| it["live_epoch"].as_u64() > Some(2))
    });
    team.post_until(|_| site.get(&format!("{}/readyz", apis[5])).is_some_and(|it| it.0 == 200));
    assert!(!fs::read_to_string(site.path("service-5.log")).unwrap().contains("starts fenced"));

    founders[0].terminate();
    fs::rename(site.path("0"), site.path("lost")).unwrap();
    fs::create_dir(site.path("0")).unwrap();
    for name in ["config.toml", "genesis.json", "validator.key"] {
        fs::copy(site.path(&format!("lost/{name}")), site.path(&format!("0/{name}"))).unwrap();
    }
    founders[0] = serve(site, 0);
    team.post_until(|_| site.get(&format!("{}/readyz", apis[0])).is_some_and(|it| it.0 == 200));
    assert!(fs::read_to_string(site.path("service-0.log")).unwrap().contains("starts fenced"));

    team.post_until(|_| summary(site, &apis[5]).is_some_and(|it| it["epochs"][0] != 1));
    assert!(children(&founders[5]).len() <= 4 && !site.path("5/data/chunks").exists());
    expect_all_final(site, &mut team);
    assert!(site.run(&format!("new change status {FIRST} --save saved.json")).contains("epoch"));
}
