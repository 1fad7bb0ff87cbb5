//! Blocks that are stored and not included, and a gateway that has lost them, on a real devnet.

#![allow(dead_code, reason = "the helpers are shared with `clients`")]

#[path = "clients/devnet.rs"]
mod devnet;
#[path = "clients/liars.rs"]
mod liars;
#[path = "clients/web.rs"]
mod web;

use devnet::{Devnet, Running, free_port, signal, text};
use lattice_client::Progress;
use liars::{Producer, block_on};
use std::{fs, process::Command};
use web::{ZEROS, ended, get, post};

/// A process holds its ports and locks until its last thread has ended, which only Linux shows.
fn await_the_end_of(validator: &serde_json::Value) {
    let health = format!("{}/healthz", text(&validator["api"]));
    devnet::until("it is dead", || {
        let threads =
            fs::read_dir(format!("/proc/{}/task", validator["pid"])).into_iter().flatten();
        let mut states =
            threads.flatten().flat_map(|it| fs::read_to_string(it.path().join("status")));
        let is_gone = states.all(|it| it.contains("(zombie)"));
        (is_gone && web::attempt(web::http().get(&health)).is_none()).then_some(())
    });
}

/// Block 2 is saved, and cannot be included, since block 1 was lost with the gateway's disk. The
/// team posts block 1 again, and then something else.
#[test]
fn a_wiped_gateway_signs_no_sibling_of_a_saved_block() {
    let net = Devnet::start(["mine"]);
    let producer = Producer::new(&net, "mine");
    let first = producer.draft(producer.origin, "first");
    let saved = producer.draft(first.tip(), "saved");
    block_on(async {
        let (client, (report, mut reports)) =
            (producer.client(), tokio::sync::mpsc::unbounded_channel());
        let progress = |progress| {
            if let Progress::Stored(_) = progress {
                _ = report.send(());
            }
        };
        tokio::select! {
            ending = client.deliver(&saved, progress) => panic!("{ending:?}"),
            _ = reports.recv() => {}
        }
    });
    // Its backers would offer it again, so they must forget it.
    let validators = net.notice["validators"].as_array().unwrap();
    validators.iter().for_each(|validator| signal("KILL", &validator["pid"]));
    validators.iter().for_each(await_the_end_of);
    let _back = Vec::from_iter(validators.iter().map(|validator| {
        let argv: Vec<_> = validator["command"].as_array().unwrap().iter().map(text).collect();
        Running::start(Command::new(argv[0]).args(&argv[1..]), &net.path("restarted.log"))
    }));

    let port = free_port();
    let (_wiped, gateway) =
        (net.start_gateway("mine", "wiped", port, &[]), format!("http://127.0.0.1:{port}"));
    post(&gateway, "mine", &format!("parent={ZEROS}"), b"first").json();
    let on_first = format!("parent={}", first.id());
    post(&gateway, "mine", &on_first, b"a sibling").problem(409, &saved.id().to_string());
    let again = post(&gateway, "mine", &on_first, b"saved").json();
    assert_eq!(ended(&gateway, &again)["stage"], "final");
}

/// The id of a block that is stored, and waits for the chain's rate.
fn stored_block(net: &Devnet) -> String {
    let (gateway, key) = (net.gateway("mine"), net.key("mine"));
    net.prints(&["chain", "limits", "mine", "--key", key, "--burst=1", "--interval-ms=3600000"]);
    let id = |wait| text(&post(gateway, "mine", wait, b"a block").json()["id"]).to_owned();
    let [_, stored] = ["wait=final", ""].map(id);
    let wait = format!("/v1/blocks/{stored}?until=backed&hint=true&wait_ms=30000");
    assert_eq!(get(gateway, &wait).json()["stored"], true);
    stored
}

/// The upgrade has spared the stored block, so it still holds its place.
#[test]
fn a_wiped_gateway_signs_no_sibling_of_a_stored_block_under_outgoing_rules() {
    let net = Devnet::start(["mine"]);
    let stored = stored_block(&net);
    let module = net.file("upgraded", &lattice_executor::toy::padded(1, 2000));
    let terms = net.json(&["chain", "upgrade", "mine", &module, "--key", net.key("mine")]);
    // One under the new rules would wait for the chain's rate.
    let old = format!("rules={}", text(&terms["schedule"][0]["hash"]));
    let port = free_port();
    let _wiped = net.start_gateway("mine", "wiped", port, &[]);
    let next = post(&format!("http://127.0.0.1:{port}"), "mine", &old, b"a block").json();
    assert_eq!(next["parent"], stored, "it signed a sibling");
}

#[test]
fn status_names_the_rate_that_a_stored_block_waits_for() {
    let net = Devnet::start(["mine"]);
    let stored = stored_block(&net);
    let printed = devnet::until("its backers agree", || {
        Some(net.prints(&["status", &stored])).filter(|printed| printed.contains("rate"))
    });
    assert!(printed.contains("waits for its chain's registered rate"), "{printed}");
}
