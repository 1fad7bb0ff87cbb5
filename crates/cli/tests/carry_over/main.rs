//! `docs/carry-over.md`, followed with the real programs of the first release. Each step is killed
//! again and again before it ends.

mod changes;
#[path = "../common/mod.rs"]
mod common;
mod history;
mod late;
mod left_behind;
mod payments;
mod sealing;
mod site;
mod stale_copy;

use common::{Running, eventually, free_address};
use history::{History, SIZE};
use serde_json::{Value, json};
use site::Site;

const OLD: &str = "--genesis old/genesis.json";
const NEW: &str = "--genesis change/genesis.json";
const REGISTRAR: &str = "--genesis old/genesis.json --key old/registrar.key --folder";
const SNAPSHOTS: &str = "--data old/validators/0/data";

#[test]
#[ignore = "long"]
fn a_network_of_the_first_release_is_carried_over_whole() {
    let site = &Site::new();
    let mut history = history::make(site);
    let chains = format!("{}/v1/chains", history.api);
    let before = site.json(&chains);
    seal(site);
    sign(site);
    let sealed = site.json(&chains);

    let mut validators = accept(site);
    let apis = site.apis("change/genesis.json");
    expect_the_same_chains(&before, &sealed, &site.json(&format!("{}/v1/chains", apis[0])));
    let tip = sealed[1]["final"]["number"].as_u64().unwrap();
    assert!((3..30).contains(&tip), "blocks must be left in the queue, and the tip is {tip}");
    let (_gateway, url) = move_the_gateway(site);
    history.blocks.push((site.post(&url, "wait=final", "a new one"), "a new one".into()));
    site.json(&format!("{url}/v1/chains/busy/final/31?wait_ms=25000"));
    for server in [&url, &apis[1]] {
        expect_every_block(site, server, &history);
    }
    expect_the_same_offences(site, &apis[2], &history);
    assert_eq!(site.answer(&format!("{}/v1/blocks/{}", apis[1], "2".repeat(64))).0, 410);

    // Without the old validators, and on a new disk.
    history.processes.clear();
    validators[3].terminate();
    std::fs::remove_dir_all(site.path("new/3/data")).unwrap();
    validators[3] = site.start("new-3", "new validator --config new/3/config.toml");
    eventually("the new disk is whole", || {
        let status = site.json(&format!("{}/v1/status", apis[3]));
        let is_whole = status["synced"] == true && status["validator"]["chunks_missing"] == 0;
        is_whole.then_some(())
    });
    expect_the_same_offences(site, &apis[3], &history);
    verify(site, &format!("{}/v1/chains/idle/final/1", apis[3]));
    let first = site.get(&format!("{}/v1/blocks/{}/bundle", apis[1], history.blocks[0].0));
    assert_eq!(first.unwrap().0, 503, "silence must not pass for a denial");
    // The second is under the upgrade that was waiting.
    for number in [2, 3] {
        site.run(&format!("new submit {NEW} --key team.key idle bundle"));
        verify(site, &format!("{}/v1/chains/idle/final/{number}", apis[3]));
    }
    site.run(&format!("new chain upgrade {NEW} --key team.key barred large.wat"));
    site.run(&format!("new chain resume {NEW} --key old/registrar.key barred"));
    site.run(&format!("new submit {NEW} --key team.key barred bundle"));
    expect_old_data_to_be_refused_unharmed(site);
}

fn seal(site: &Site) {
    site.refuses(
        &format!("new change seal {OLD} --key team.key --folder change"),
        "registrar's key",
    );
    site.refuses(&format!("new change seal {REGISTRAR} old"), "give another folder");
    site.refuses(&format!("new change sign {REGISTRAR} change {SNAPSHOTS}"), "comes first");
    assert!(site.run_crashing(&format!("new change seal {REGISTRAR} change")));
    site.refuses(&format!("new change seal {REGISTRAR} other"), "sealed before");
    let owner = format!("{OLD} --key team.key idle");
    site.refuses(&format!("old chain upgrade {owner} rules.wat --fuel 9000"), "limit on fuel");
    site.refuses(&format!("old chain limits {owner} --fuel 9000"), "limit on fuel");
    use_free_ports(site);
}

fn use_free_ports(site: &Site) {
    let mut plan = site.read("change/plan.json").unwrap();
    let place = |_| json!({"address": free_address(), "api": format!("http://{}", free_address())});
    plan["validators"] = site.apis("old/genesis.json").into_iter().map(place).collect();
    site.write("change/plan.json", plan);
}

/// Besides the true file, a careless registrar signs a `stale` one and a `rival`.
fn sign(site: &Site) {
    let sign_a_copy = |folder: &str| {
        std::fs::create_dir(site.path(folder)).unwrap();
        let mut plan = site.read("change/plan.json").unwrap();
        plan["params"]["period_heights"] = 99.into();
        site.write(&format!("{folder}/plan.json"), plan);
        site.write(&format!("{folder}/terms.json"), site.read("change/terms.json").unwrap());
        site.run(&format!("new change sign {REGISTRAR} {folder} {SNAPSHOTS}"));
    };
    sign_a_copy("stale");
    assert!(site.run_crashing(&format!("new change unseal {REGISTRAR} change")));
    // Bug 357. A run that is killed with its work done is repeated too.
    site.run(&format!("new change unseal {REGISTRAR} change"));
    site.run(&format!(
        "old chain upgrade {OLD} --key team.key idle rules.wat --from 3 --fuel 5000000"
    ));
    site.run(&format!("new change seal {REGISTRAR} change"));
    sign_a_copy("rival");
    assert!(site.run_crashing(&format!("new change sign {REGISTRAR} change {SNAPSHOTS}")));
    site.refuses(&format!("new change unseal {REGISTRAR} change"), "could fork");
}

fn acceptance(folder: &str, home: &str, n: usize) -> String {
    format!(
        "new change accept {folder}/carry-over.json {home} --config old/validators/{n}/config.toml"
    )
}

fn start_successor(site: &Site, validators: usize) -> Vec<Running> {
    let start = |n| {
        site.run(&acceptance("change", &format!("new/{n}"), n));
        site.start(&format!("new-{n}"), &format!("new validator --config new/{n}/config.toml"))
    };
    (0..validators).map(start).collect()
}

fn accept(site: &Site) -> Vec<Running> {
    site.refuses(&acceptance("stale", "new/0", 0), "changed since its snapshot");
    site.refuses(&acceptance("change", "old/validators/0", 0), "give a new folder");
    site.refuses(&acceptance("change", &format!("new/0 {SNAPSHOTS}"), 0), "is not empty");
    assert!(site.run_crashing(&acceptance("change", "new/0", 0)));
    site.refuses(&acceptance("rival", "new/rival", 0), "never accepts another");
    site.run(&acceptance("change", "new/again", 0));
    assert!(site.tree("new/again/data").is_empty(), "a key is founded only once");
    for other in ["--api 127.0.0.1:9", "--data elsewhere"] {
        site.refuses(&acceptance("change", &format!("new/again {other}"), 0), "than you gave");
    }
    start_successor(site, SIZE)
}

fn move_the_gateway(site: &Site) -> (Running, String) {
    let before = site.tree("old-gateway");
    let own = format!("--chain busy --key team.key --listen {}", free_address());
    site.refuses(&format!("new gateway {NEW} {own} --data old-gateway"), "lattice change gateway");
    let copy = |key| format!("new change gateway {NEW} --key {key} old-gateway new-gateway");
    site.refuses(&copy("old/registrar.key"), "no producer's");
    // The last run fails if the one before it was killed with its work done.
    site.run_crashing(&copy("team.key"));
    site.refuses(&copy("team.key"), "exists");
    assert!(site.tree("old-gateway") == before);
    site.gateway("new", NEW)
}

fn expect_the_same_chains(before: &Value, sealed: &Value, after: &Value) {
    assert_eq!(after.as_array().unwrap().len(), 3);
    for chain in 0..3 {
        for kept in ["name", "owner", "producers", "rules", "limits", "suspended"] {
            assert_eq!(after[chain][kept], before[chain][kept], "{kept}");
        }
        // The first release had no reservations.
        let mut allowance = after[chain]["allowance"].clone();
        assert!(allowance.as_object_mut().unwrap().remove("reservation").is_some());
        assert_eq!(allowance, before[chain]["allowance"]);
        for kept in
            ["final", "included", "sequence", "registrar_sequence", "upload", "module_bytes"]
        {
            assert_eq!(after[chain][kept], sealed[chain][kept], "{kept}");
        }
    }
    assert_eq!(after[2]["schedule"], before[2]["schedule"]);
    assert!(after[0]["upload"].is_object() && after[2]["schedule"][1].is_object());
}

/// Gives the id of the block that is proven, from either genesis.
fn verify(site: &Site, url: &str) -> String {
    site.write("proof.json", site.json(url));
    let [first, newest] = [OLD, NEW].map(|it| site.run(&format!("new verify {it} proof.json")));
    assert_eq!(first, newest);
    first
}

fn expect_every_block(site: &Site, server: &str, history: &History) {
    for (number, (id, bundle)) in (1..).zip(&history.blocks) {
        assert_eq!(verify(site, &format!("{server}/v1/chains/busy/final/{number}")), *id);
        assert_eq!(verify(site, &format!("{server}/v1/blocks/{id}/proof")), *id);
        assert_eq!(site.json(&format!("{server}/v1/blocks/{id}"))["stage"], "final");
        assert_eq!(site.answer(&format!("{server}/v1/blocks/{id}/bundle")), (200, bundle.clone()));
    }
}

fn expect_the_same_offences(site: &Site, api: &str, history: &History) {
    let offences = site.json(&format!("{api}/v1/offences"));
    // Validators hold different quorums' signatures on one relay block. Those are verified below.
    let unsigned = |mut all: Value| {
        all.as_array_mut().unwrap().iter_mut().for_each(|it| drop(it["proof"]["seal"].take()));
        all
    };
    assert_eq!(unsigned(offences.clone()), unsigned(history.offences.clone()));
    let all = offences.as_array().unwrap().iter();
    let mut offenders = Vec::from_iter(all.map(|it| it["offence"]["validator"].as_u64()));
    offenders.sort();
    assert_eq!(site.json(&format!("{api}/v1/status"))["disabled"], json!(offenders));
    site.write("offences.json", offences);
    for genesis in [OLD, NEW] {
        site.run(&format!("new verify {genesis} --offences offences.json"));
    }
}

fn expect_old_data_to_be_refused_unharmed(site: &Site) {
    let before = site.tree("old/validators/0");
    site.refuses("new validator --config old/validators/0/config.toml", "docs/carry-over.md");
    site.refuses("new devnet --dir old", "docs/carry-over.md");
    let config = std::fs::read_to_string(site.path("new/0/config.toml")).unwrap();
    site.write("new/0/mixed.toml", config.replace("\"data\"", "\"../../old/validators/0/data\""));
    site.refuses("new validator --config new/0/mixed.toml", "docs/carry-over.md");
    assert!(site.tree("old/validators/0") == before);
}
