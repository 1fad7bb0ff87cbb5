//! The registrar's hold on a running chain, and modules of many parts.

use crate::{
    devnet::{Devnet, text, until},
    web::{get, post},
};
use lattice_executor::toy;

pub fn the_registrar_limits_and_suspends_a_chain(net: &Devnet, chain: &str) {
    let (registrar, owner) = (text(&net.notice["registrar"]), net.key(chain));
    let chain_update =
        |verb, key, more: &[&'static str]| [&["chain", verb, chain, "--key", key], more].concat();
    let send = |bundle: &[u8]| post(net.gateway(chain), chain, "wait=final", bundle);
    let bundle = net.file("limited.bundle", b"more than nine bytes");
    let submit = ["submit", chain, &bundle, "--key", owner];

    net.refuses(&chain_update("limits", owner, &["--burst=17"]), "the chain's burst is 16");
    net.refuses(
        &chain_update("limits", registrar, &["--fuel=999000000000"]),
        "network's cap on fuel is",
    );
    assert_eq!(
        net.json(&chain_update("limits", registrar, &["--burst=17"]))["allowance"]["burst"],
        17
    );
    let lowered = net.json(&chain_update("limits", registrar, &["--bundle-bytes=9", "--from=1"]));
    assert_eq!(lowered["limits"]["bundle_bytes"], 9);
    net.refuses(&submit, "1 to 9");
    net.refuses(&chain_update("limits", owner, &["--bundle-bytes=10"]), "limit on a bundle is 9");
    assert!(
        net.prints(&chain_update("limits", owner, &["--bundle-bytes=8"])).contains("8 a bundle")
    );

    net.refuses(&chain_update("suspend", owner, &[]), "registrar");
    assert_eq!(net.json(&chain_update("suspend", registrar, &[]))["suspended"], true);
    net.refuses(&submit, "suspended");
    until("the status shows it", || net.prints(&["status"]).contains("suspended").then_some(()));
    // The gateway learns of it a little later. Until then it finds the bundle too large.
    until("the gateway says so", || (send(b"more than nine bytes").status == 403).then_some(()));
    send(b"short").problem(403, "suspended");
    net.prints(&chain_update("resume", registrar, &[]));
    let block =
        until("the gateway takes a block", || Some(send(b"short")).filter(|a| a.status != 403));
    assert_eq!(block.json()["stage"], "final");
}

pub fn large_modules_arrive_in_parts(net: &Devnet, _: &str) {
    let (registrar, producer) =
        (text(&net.notice["registrar"]), net.prints(&["keygen", "big.key"]));
    let module = |variant, bytes| net.file(&format!("big-{variant}"), &toy::padded(variant, bytes));
    let (first, second, third) = (module(1, 150_000), module(2, 200_000), module(3, 400_000));
    let register =
        ["chain", "register", "big", &first, "--producer", &producer, "--key", registrar];
    assert_eq!(net.json(&register)["module_bytes"], 150_000);
    net.refuses(&register, "already");
    net.refuses(&["chain", "upgrade", "big", &second, "--key", registrar], "owner");
    net.refuses(&["chain", "upgrade", "big", &third, "--key", "big.key"], "quota is 450000");
    let bundle = net.file("big.bundle", &[0; 8]);
    let submit = || net.json(&["submit", "big", &bundle, "--key", "big.key"])["head"].clone();
    let head = toy::head(1, [0; 32], &[0; 8]);
    assert_eq!(submit(), hex::encode(head));
    net.prints(&["chain", "upgrade", "big", &second, "--key", "big.key", "--from=2"]);
    assert_eq!(submit(), hex::encode(toy::head(2, head, &[0; 8])));
}

/// The chain's rate keeps blocks in the queue. The last has a false head, which the gateway can tell
/// only by the outgoing rules.
pub fn an_upgrade_drops_no_queued_block(net: &Devnet, chain: &str) {
    let (gateway, key) = (net.gateway(chain), net.key(chain));
    let upgrade = |variant| {
        let module = net.file(&format!("upgraded-{variant}"), &toy::padded(variant, 2000));
        net.json(&["chain", "upgrade", chain, &module, "--key", key])["rules"].clone()
    };
    net.prints(&["chain", "limits", chain, "--key", key, "--burst=1"]);
    let old = upgrade(1);
    let queued = [0; 4].map(|_| post(gateway, chain, "", &[0; 8]).json());
    let false_head = post(gateway, chain, &format!("head={}", "11".repeat(32)), &[0; 8]).json();
    let new = upgrade(2);
    let end = |block: &serde_json::Value| {
        until("the block ends", || {
            let status = get(gateway, &format!("/v1/blocks/{}", text(&block["id"]))).json();
            let stage = text(&status["stage"]).to_owned();
            ["final", "dropped", "refused", "orphaned"].contains(&&*stage).then_some(stage)
        })
    };
    for block in &queued {
        assert_eq!((&*end(block), &block["header"]["rules"]), ("final", &old));
    }
    assert_eq!(end(&false_head), "refused");
    let next = post(gateway, chain, "wait=final", &[0; 8]).json();
    assert_eq!((text(&next["stage"]), &next["header"]["rules"]), ("final", &new));
    assert_ne!(old, new);
}
