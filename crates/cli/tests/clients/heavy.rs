//! A chain that is granted the largest bundles, and whose blocks come in parts.

use crate::{
    devnet::{Devnet, text},
    web::{ZEROS, get, post},
};
use lattice_executor::toy;
use lattice_protocol::MAX_BUNDLE_BYTES;
use rand::Rng;
use serde_json::json;

/// Among four validators, its chunks are the longest messages that there are.
pub fn the_largest_block_in_parts_becomes_final_and_comes_back(net: &Devnet, chain: &str) {
    let (registrar, key) = (text(&net.notice["registrar"]), net.key(chain));
    let gateway = net.gateway(chain);
    let send = |query: &str, bundle: &[u8]| post(gateway, chain, query, bundle);
    send("parts=2", b"a").problem(422, "validate_part");
    for query in ["parts=0", "parts=9", "parts=many", "cpu_ms=0"] {
        send(query, b"a").problem(400, query.split('=').next().unwrap());
    }

    let rules = net.file("heavy.wasm", &toy::with_parts(&toy::source(5)));
    let largest = format!("--bundle-bytes={MAX_BUNDLE_BYTES}");
    net.prints(&["chain", "limits", chain, "--key", registrar, &largest, "--from=1"]);
    net.prints(&["chain", "upgrade", chain, &rules, "--key", key, "--from=1"]);
    let mut bundle = vec![0; MAX_BUNDLE_BYTES as usize + 1];
    rand::rng().fill_bytes(&mut bundle[2..]);
    toy::set_cost(&mut bundle, 1000);
    send("", &bundle).problem(413, "10485760");
    bundle.pop();
    send("current=true&parts=8", &bundle).problem(422, "memory, of which each part has 1/8");

    let block = send("wait=final&parts=4&cpu_ms=700", &bundle).json();
    let (id, head) = (text(&block["id"]), toy::head(5, [0; 32], &bundle));
    let stated = [&block["stage"], &block["header"]["parts"], &block["header"]["cpu_ms"]];
    assert_eq!(json!(stated), json!(["final", 4, 700]));
    assert_eq!(block["head"], hex::encode(head));
    for server in (0..4).map(|index| net.validator(index)).chain([gateway]) {
        assert!(get(server, &format!("/v1/blocks/{id}/bundle")).bytes() == bundle);
    }
    let proof = get(gateway, &format!("/v1/blocks/{id}/proof")).bytes();
    assert_eq!(net.prints(&["verify", &net.file("heavy.proof", &proof)]), id);
    // What a repeat states makes no rival.
    assert_eq!(send(&format!("parent={ZEROS}&parts=2"), &bundle).json()["id"], id);

    let file = net.file("heavy.bundle", &bundle);
    let next = net.json(&["submit", chain, &file, "--key", key, "--parts=3"]);
    assert_eq!(json!([next["stage"], next["header"]["parts"]]), json!(["final", 3]));
    assert_eq!(next["head"], hex::encode(toy::head(5, head, &bundle)));
}

pub fn a_block_that_overruns_its_time_is_turned_away(net: &Devnet, chain: &str) {
    let (gateway, key) = (net.gateway(chain), net.key(chain));
    let rules = net.file("slow.wasm", &toy::module(6));
    // A fast core burns the usual fuel within the 39 ms that any block may take.
    let (registrar, fuel) = (text(&net.notice["registrar"]), "--fuel=2000000000");
    net.prints(&["chain", "limits", chain, "--key", registrar, fuel, "--from=1"]);
    net.prints(&["chain", "upgrade", chain, &rules, "--key", key, "--from=1"]);
    let bundle = 48_000_000_u32.to_le_bytes();
    let file = net.file("slow.bundle", &bundle);
    let cpu_ms = net.json(&["chain", "check", &rules, &file, fuel])["cpu_ms"].as_u64().unwrap();
    assert!((40..800).contains(&cpu_ms), "{cpu_ms} ms");

    let block = post(gateway, chain, "current=true&wait=final", &bundle).json();
    assert_eq!(block["stage"], "final");
    post(gateway, chain, "cpu_ms=1", &bundle).problem(422, "it declares 1;");
    // With a head, only the backers run it.
    let head = hex::encode(toy::head(6, toy::head(6, [0; 32], &bundle), &bundle));
    net.refuses(&["submit", chain, &file, "--key", key, "--cpu-ms=1", "--head", &head], "cpu_ms");
}
