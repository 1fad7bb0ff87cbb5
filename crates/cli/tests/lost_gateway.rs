//! A gateway that starts on an empty disk, on a real devnet.

#![allow(dead_code, reason = "the helpers are shared with `clients`")]

#[path = "clients/devnet.rs"]
mod devnet;
#[path = "clients/liars.rs"]
mod liars;
#[path = "clients/web.rs"]
mod web;

use devnet::{Devnet, Running, free_port, signal, text};
use liars::{Producer, block_on};
use std::{process::Command, time::Duration};
use web::{ZEROS, ended, post};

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
        let progress = |progress| drop(report.send(progress));
        tokio::select! {
            ending = client.deliver(&saved, progress) => panic!("{ending:?}"),
            _ = reports.recv() => {}
        }
    });
    // Its backers would offer it again, so they must forget it.
    let validators = net.notice["validators"].as_array().unwrap();
    validators.iter().for_each(|validator| signal("KILL", &validator["pid"]));
    validators.iter().for_each(|validator| {
        let health = format!("{}/healthz", text(&validator["api"]));
        devnet::until("it is dead", || {
            web::attempt(web::http().get(&health)).is_none().then_some(())
        });
    });
    std::thread::sleep(Duration::from_secs(1));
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
