//! `docs/upgrading.md`, followed with real programs. The cases in
//! `testing/promises/migration_cases.py` take a busy network of each release the stopped way.

mod changes;
#[path = "../common/mod.rs"]
mod common;
mod late;
mod payments;
mod site;

use common::{Running, eventually};
use serde_json::json;
use site::{ROOT, Site};
use std::process::Command;

const OLD: &str = "--genesis old/genesis.json";
const NEW: &str = "--genesis old/validators/0/genesis-epoch-2.json";

fn start_network(site: &Site, options: &str, liars: &[(usize, &str)]) -> Vec<Running> {
    let devnet = format!("old devnet {options} --toy-chains 0 --checkers 1 --dir old");
    let mut processes = vec![site.start("devnet", &devnet)];
    let notice = eventually("the devnet runs", || site.read("old/devnet.json"));
    let apis = site.apis("old/genesis.json");
    site.write("clock", 1);
    for &(liar, behaviour) in liars {
        let kill = format!("kill -9 {}", notice["validators"][liar]["pid"]);
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
        let (attack, allies) = (
            json!({"from_ms": 0, "behaviours": [behaviour]}),
            Vec::from_iter(liars.iter().map(|it| it.0)),
        );
        let orders = json!({"attack": attack, "allies": allies, "strikes": [], "clock": "clock"});
        site.write(&format!("orders-{liar}"), orders);
        let line =
            format!("rogue --orders orders-{liar} --config old/validators/{liar}/config.toml");
        processes.push(site.start("rogues", &line));
    }
    apis.iter().for_each(|api| assert_eq!(site.answer(&format!("{api}/readyz")).0, 200));
    processes
}

fn register(site: &Site) {
    site.write("bundle", "a bundle");
    let rules = std::fs::read_to_string(format!("{ROOT}/examples/checksum.wat")).unwrap();
    site.write("rules.wat", rules);
    let key = site.run("old keygen team.key");
    for chain in ["busy --interval-ms 2000 --burst 2", "idle"] {
        site.run(&format!(
            "old chain register {OLD} --key old/registrar.key --producer {key} {chain} rules.wat"
        ));
    }
}

/// Stops a devnet of four, and starts the first `count` validators of its successor.
fn migrate(site: &Site, old: Vec<Running>, count: usize) -> Vec<Running> {
    drop(old);
    std::fs::create_dir(site.path("shared")).unwrap();
    let config = |index| format!("--config old/validators/{index}/config.toml");
    let join = |index| {
        format!("new migrate join {} --folder shared --absent {}", config(index), 4 - count)
    };
    let all = Vec::from_iter((0..count).map(|index| site.start("join", &join(index))));
    all.into_iter().for_each(|mut it| assert!(it.0.wait().unwrap().success()));
    site.refuses("new devnet --dir old", "docs/upgrading.md");
    (0..count).map(|index| site.start("new", &format!("new validator {}", config(index)))).collect()
}

/// Gives the id of the block that is proven, from either genesis.
fn verify(site: &Site, url: &str) -> String {
    site.write("proof.json", site.json(url));
    let [first, newest] = [OLD, NEW].map(|it| site.run(&format!("new verify {it} proof.json")));
    assert_eq!(first, newest);
    first
}
