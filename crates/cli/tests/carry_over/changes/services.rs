//! Operators who run `lattice run`, and change the validators by a ceremony.

use super::{FIRST, network_of, team::Team, wait_until_settled};
use crate::{
    common::{Running, eventually},
    site::Site,
};
use lattice_protocol::{Params, format};
use serde_json::json;
use std::{fs, process::Command};

/// The link spares a copy of the program.
pub fn serve(site: &Site, name: impl ToString) -> Running {
    let name = name.to_string();
    fs::create_dir_all(site.path(&format!("{name}/programs"))).unwrap();
    let program = site.path(&format!("{name}/programs/{}", format::GENESIS.version));
    _ = std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_lattice"), program);
    site.start(&format!("service-{name}"), &format!("new run {name}"))
}

pub fn children(service: &Running) -> Vec<String> {
    let listed = Command::new("pgrep").args(["-P", &service.0.id().to_string()]).output().unwrap();
    String::from_utf8(listed.stdout).unwrap().lines().map(String::from).collect()
}

pub fn wait_until_ready(site: &Site, api: &str) {
    assert_eq!(site.answer(&format!("{api}/readyz")), (200, "ready\n".into()));
}

fn change(site: &Site, epoch: usize) {
    let old = if epoch == 2 { "genesis.json" } else { "0/newest-genesis.json" };
    let cards = "0.card 1.card 2.card 3.card";
    let plan = |ports| {
        site.run(&format!("new ceremony plan --folder shared --follows {old} {ports} {cards}"))
    };
    let join = |plan: &str, name| {
        format!("new change join --folder shared --plan {plan} --config {name}/config.toml")
    };
    site.refuses(&join(&plan(""), 0), "--keep-ports");
    let plan = plan("--keep-ports");
    for mut one in [0, 1, 2, 3].map(|name| site.start("join", &join(&plan, name))) {
        assert!(one.0.wait().unwrap().success());
    }
}

#[test]
#[ignore = "slow"]
fn three_epochs_share_two_ports_while_services_and_their_validators_are_killed() {
    let site = &Site::new();
    let start = |index| match index {
        0 => site.start("service-0", "new run 0"),
        _ => serve(site, index),
    };
    let mut services = network_of(site, (4, Params::default().retention_ms), start);
    let (apis, mut team) = (site.apis("genesis.json"), Team::new(site));
    team.post_until(|team| team.blocks() == 3);
    site.refuses("new run 1", "another service is using 1");
    let copy = fs::read(site.path(&format!("0/programs/{}", format::GENESIS.version))).unwrap();
    assert!(copy == fs::read(env!("CARGO_BIN_EXE_lattice")).unwrap());

    change(site, 2);
    services[1].0.kill().unwrap();
    services[1] = serve(site, 1);
    team.post_until_crossed(2);
    wait_until_settled(site, 2);
    for api in &apis {
        eventually("it is in epoch 2", || {
            (site.json(&format!("{api}/v1/service"))["live_epoch"] == 2).then_some(())
        });
    }
    change(site, 3);
    for pid in children(&services[2]) {
        assert!(Command::new("kill").args(["-9", &pid]).status().unwrap().success());
    }
    fs::remove_dir_all(site.path("asleep")).unwrap();
    team.post_until_crossed(3);
    wait_until_settled(site, 3);
    let last = team.blocks() + 3;
    team.post_until(|team| team.blocks() >= last);

    for (api, service) in apis.iter().zip(&services) {
        eventually("it runs all three", || {
            let wanted =
                json!({"live_epoch": 3, "seated": true, "epochs": [1, 2, 3], "troubles": []});
            (site.json(&format!("{api}/v1/service")) == wanted).then_some(())
        });
        wait_until_ready(site, api);
        assert_eq!(children(service).len(), 3);
        for (query, epoch) in [("", 3), ("?epoch=1", 1), ("?epoch=2", 2), ("?epoch=9", 3)] {
            assert_eq!(site.json(&format!("{api}/v1/change{query}"))["epoch"], epoch);
        }
        let metrics = site.answer(&format!("{api}/metrics")).1;
        assert!(metrics.contains("\nlattice_epoch 3\n") && metrics.contains("_validators 3\n"));
    }
    assert_eq!(site.apis("0/newest-genesis.json"), apis);
    for number in 1..=team.blocks() {
        let proof = site.json(&format!("{}/v1/chains/busy/final/{number}?wait_ms=25000", apis[0]));
        site.write("proof.json", proof);
        let id = site.run(&format!("new verify {FIRST} proof.json"));
        let bundle = site.answer(&format!("{}/v1/blocks/{id}/bundle", apis[3]));
        assert_eq!(bundle, (200, format!("bundle {number}")));
    }

    // A lost disk is founded no second time, in any epoch.
    let orphans = children(&services[3]);
    services[3].0.kill().unwrap();
    let lives =
        |pid: &String| Command::new("kill").args(["-0", pid]).output().unwrap().status.success();
    eventually("its validators have stopped", || (!orphans.iter().any(lives)).then_some(()));
    fs::remove_dir_all(site.path("3/data")).unwrap();
    fs::remove_dir_all(site.path("3/epochs/3")).unwrap();
    services[3] = serve(site, 3);
    eventually("it is back", || site.path("3/epochs/3/config.toml").exists().then_some(()));
    wait_until_ready(site, &apis[3]);
    let log = fs::read_to_string(site.path("service-3.log")).unwrap();
    assert_eq!(log.matches("founded before, so the validator starts fenced").count(), 1, "{log}");
    assert!(services[3].terminate().success());
}
