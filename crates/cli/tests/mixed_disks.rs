//! A validator that is given a part of another's disk, on a real devnet.

#![allow(dead_code, reason = "the helpers are shared with `clients`")]

#[path = "clients/devnet.rs"]
mod devnet;
#[path = "clients/liars.rs"]
mod liars;
#[path = "clients/web.rs"]
mod web;

use devnet::{Devnet, Running, signal, text, until};
use liars::{Producer, block_on};
use std::{fs, path::Path, process::Command};

/// Bug 134.
#[test]
fn a_validator_does_not_start_on_a_peers_chunks() {
    let net = Devnet::start(["mine"]);
    let producer = Producer::new(&net, "mine");
    let block = producer.draft(producer.origin, "first");
    block_on(async { _ = producer.client().deliver(&block, |_| {}).await });
    let validators = &net.notice["validators"].as_array().unwrap()[..2];
    let chunks = |n: usize| Path::new(text(&validators[n]["data"])).join("chunks");
    let has_chunk = || {
        let file = fs::read(chunks(0).join("0000000000")).ok()?;
        file.windows(32).any(|bytes| bytes == block.id().0).then_some(())
    };
    until("the donor has its chunk", has_chunk);
    for validator in validators {
        signal("KILL", &validator["pid"]);
        let health = format!("{}/healthz", text(&validator["api"]));
        until("it is dead", || web::attempt(web::http().get(&health)).is_none().then_some(()));
    }
    fs::remove_dir_all(chunks(1)).unwrap();
    fs::rename(chunks(0), chunks(1)).unwrap();

    let argv: Vec<_> = validators[1]["command"].as_array().unwrap().iter().map(text).collect();
    let log = net.path("restarted.log");
    let _running = Running::start(Command::new(argv[0]).args(&argv[1..]), &log);
    until("it refuses", || fs::read_to_string(&log).ok()?.find("another validator's chunks"));
}
