//! The commands for a chain's team, and the example producer.

use crate::{
    devnet::{Devnet, checksum, example, free_port, text},
    web::{ZEROS, post},
};
use serde_json::Value;
use std::process::Command;

pub fn the_python_producer_gets_proofs(net: &Devnet, chain: &str) {
    let arguments = [&example("producer.py"), net.gateway(chain), chain, "3"];
    let Ok(run) = Command::new("python3").args(arguments).output() else {
        assert!(std::env::var_os("CI").is_none(), "CI needs python3");
        return eprintln!("skipped: there is no python3");
    };
    assert!(run.status.success(), "{}", String::from_utf8_lossy(&run.stderr));
    let proofs = String::from_utf8(run.stdout).unwrap();
    let number = |proof: &str| {
        net.json(&["verify", &net.file("python.proof", proof.as_bytes())])["number"].clone()
    };
    assert_eq!(proofs.lines().map(number).collect::<Vec<_>>(), [1, 2, 3]);
}

pub fn a_chain_lives_by_commands_alone(net: &Devnet, _: &str) {
    let (rules, registrar) = (crate::devnet::FAILING, text(&net.notice["registrar"]));
    let (good, bad) = (&*net.file("good", b"good"), &*net.file("bad", b"Trap"));
    let head = checksum(ZEROS, b"good");
    let ran = net.json(&["chain", "check", rules, good]);
    assert!(ran["head"] == *head && ran["fuel"].as_u64() > Some(0), "{ran}");
    net.refuses(&["chain", "check", rules, bad], "trapped");
    net.refuses(&["chain", "check", good, good], "refused");

    let [first, second] = ["first.key", "second.key"].map(|file| net.prints(&["keygen", file]));
    let register = ["chain", "register", "new", rules, "--producer", &first, "--key"];
    net.refuses(&[&register[..], &["first.key"]].concat(), "registrar");
    assert_eq!(net.json(&[&register[..], &[registrar]].concat())["owner"], *first);
    net.refuses(&[&register[..], &[registrar]].concat(), "already");

    net.refuses(&["submit", "new", good, "--key", "second.key"], "not a producer");
    net.refuses(&["submit", "new", good, "--key", "first.key", "--head", ZEROS], "wrong head");
    net.refuses(&["submit", "nobody", good, "--key", "first.key"], "nobody");
    let block = net.json(&["submit", "new", good, "--key", "first.key", "--proof", "new.proof"]);
    let id = text(&block["id"]);
    assert_eq!(block["head"], *head);
    assert_eq!(net.prints(&["verify", "new.proof"]), id);
    assert_eq!(net.prints(&["fetch", id]), "good");
    let proof: Value = serde_json::from_str(&net.prints(&["fetch", "--proof", id])).unwrap();
    assert_eq!(proof["ruling"]["block"], id);
    assert_eq!(net.json(&["watch", "new", "--after", "0", "--count", "1"])["id"], id);
    assert!(net.prints(&["status", id]).starts_with("new #1 is final"));
    assert!(net.prints(&["status"]).contains("of 4 validators are synced"));

    // A gateway follows chain updates without a restart.
    let port = free_port();
    let _gateway = net.start_gateway("new", "new-gateway", port, &["--key", "second.key"]);
    let send = |bundle| post(&format!("http://127.0.0.1:{port}"), "new", "wait=final", bundle);
    send(b"early").problem(403, "not a producer");
    net.refuses(&["chain", "producers", "new", &second, "--key", "second.key"], "owner");
    net.prints(&["chain", "producers", "new", &second, "--key", "first.key"]);
    let lenient = std::fs::read_to_string(rules).unwrap().replace("const 84", "const 85");
    let lenient = net.file("lenient.wat", lenient.as_bytes());
    net.refuses(&["chain", "upgrade", "new", &lenient, "--key", "second.key"], "owner");
    net.prints(&["chain", "upgrade", "new", &lenient, "--key", "first.key", "--from", "3"]);
    send(b"Trap").problem(422, "trapped");
    assert_eq!(send(b"two").json()["parent"], id);
    assert_eq!(send(b"Trap").json()["stage"], "final");
    assert!(net.prints(&["chain", "show", "new"]).contains(&format!("producer  {second}")));
}
