//! A network of the first release, with something of everything that must be carried over.

use crate::{
    OLD,
    common::{Running, eventually},
    site::{ROOT, Site},
};
use serde_json::{Value, json};
use std::process::Command;

pub const SIZE: usize = 10;
const LIARS: [(usize, &str); 3] =
    [(7, "approve-blindly"), (8, "back-invalid"), (9, "back-invalid")];

pub struct History {
    pub processes: Vec<Running>,
    pub api: String,
    /// The ids and bundles of the chain `busy`. The last ones are in its stopped gateway's queue.
    pub blocks: Vec<(String, String)>,
    pub offences: Value,
}

pub fn make(site: &Site) -> History {
    let processes = start_network(site, &format!("--validators {SIZE}"), &LIARS);
    register(site);
    let api = site.apis("old/genesis.json").remove(0);

    site.run(&format!("old submit {OLD} --key team.key idle bundle"));
    site.run(&format!("old chain suspend {OLD} --key old/registrar.key barred"));
    site.run(&format!(
        "old chain upgrade {OLD} --key team.key idle rules.wat --from 3 --fuel 5000000"
    ));
    let wrong = format!("--head {} --backers 8,9", "1".repeat(64));
    site.run(&format!("old submit {OLD} --key team.key idle bundle {wrong}"));
    let offences = eventually("the backers are caught", || {
        Some(site.json(&format!("{api}/v1/offences"))).filter(|all| all[1].is_object())
    });
    let upload =
        site.start("upload", &format!("old chain upgrade {OLD} --key team.key barred large.wat"));
    eventually("a part is uploaded", || {
        site.json(&format!("{api}/v1/chains/barred"))["upload"].is_object().then_some(())
    });
    drop(upload);

    let (mut gateway, url) = site.gateway("old", OLD);
    let post = |number| {
        let bundle = format!("bundle {number}");
        (site.post(&url, if number <= 3 { "wait=final" } else { "" }, &bundle), bundle)
    };
    // The window holds 16, so the last ones cannot even have been handed in.
    let blocks = (1..=30).map(post).collect();
    gateway.0.kill().unwrap();
    History { processes, api, blocks, offences }
}

pub fn start_network(site: &Site, options: &str, liars: &[(usize, &str)]) -> Vec<Running> {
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

pub fn register(site: &Site) {
    site.write("bundle", "a bundle");
    let rules = std::fs::read_to_string(format!("{ROOT}/examples/checksum.wat")).unwrap();
    let padding = format!("(module (data (i32.const 0) \"{}\")", "x".repeat(1 << 20));
    site.write("large.wat", rules.replace("(module", &padding));
    site.write("rules.wat", rules);
    let key = site.run("old keygen team.key");
    for chain in ["busy --interval-ms 2000 --burst 2", "idle", "barred --module-quota 2000000"] {
        site.run(&format!(
            "old chain register {OLD} --key old/registrar.key --producer {key} {chain} rules.wat"
        ));
    }
}
