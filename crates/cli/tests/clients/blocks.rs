//! Blocks handed in over HTTP.

use crate::{
    devnet::{Devnet, checksum, text},
    web::{Events, ZEROS, attempt, ended, get, http, post},
};
use rand::Rng;
use serde_json::{Value, json};

const LARGEST: usize = 5_242_880;

pub fn the_largest_block_becomes_final_and_comes_back(net: &Devnet, chain: &str) {
    let gateway = net.gateway(chain);
    let mut bundle = vec![0; LARGEST];
    rand::rng().fill_bytes(&mut bundle[1..]);
    let block = post(gateway, chain, "wait=final", &bundle).json();
    let (id, head) = (text(&block["id"]), checksum(ZEROS, &bundle));
    let promised = json!({"chain": chain, "number": 1, "parent": ZEROS, "head": head,
        "stage": "final", "reason": null});
    for (member, value) in promised.as_object().unwrap() {
        assert_eq!(block.get(member), Some(value), "{member}");
    }
    for server in (0..4).map(|index| net.validator(index)).chain([gateway, net.gateway("events")]) {
        let status = ended(server, &block);
        assert_eq!(status["stage"], "final");
        assert!(get(server, &format!("/v1/blocks/{id}/bundle")).bytes() == bundle);
        let tips = get(server, &format!("/v1/chains/{chain}")).json();
        assert_eq!(
            tips["final"],
            json!({"number": 1, "id": id, "head": head, "line": block["header"]["line"]})
        );
        assert_eq!(tips["included"], tips["final"]);
        let proof = get(server, &format!("/v1/blocks/{id}/proof")).bytes();
        assert_eq!(net.prints(&["verify", &net.file("largest.proof", &proof)]), id);
    }
    assert!(ended(net.validator(0), &block)["timeline"]["approvals"].as_u64() >= Some(2));

    let mut proof = get(gateway, &format!("/v1/blocks/{id}/proof")).json();
    let mut genesis: Value =
        serde_json::from_slice(&std::fs::read(text(&net.notice["genesis"])).unwrap()).unwrap();
    genesis["nonce"] = ZEROS.into();
    let other = net.file("other-genesis", genesis.to_string().as_bytes());
    net.refuses(&["verify", "--genesis", &other, "largest.proof"], "another genesis");
    proof["header"]["head"] = ZEROS.into();
    net.refuses(&["verify", &net.file("altered", proof.to_string().as_bytes())], "another block");
    net.refuses(&["verify", &net.file("noise", &bundle[..99])], "not a proof");
}

pub fn bad_input_gets_a_clear_error_and_harms_nothing(net: &Devnet, chain: &str) {
    let (gateway, stranger) = (net.gateway(chain), "ab".repeat(32));
    let send = |query: &str, bundle: &[u8]| post(gateway, chain, query, bundle);
    send("", &vec![0; LARGEST + 1]).problem(413, "5242880");
    let unmeasured = reqwest::blocking::Body::new(std::io::Cursor::new(vec![0; LARGEST + 1]));
    let chunked = http().post(format!("{gateway}/v1/chains/{chain}/blocks")).body(unmeasured);
    attempt(chunked).unwrap().problem(413, "5242880");
    send("", b"").problem(400, "empty");
    send("wait=soon", b"a").problem(400, "wait");
    send("head=xyz", b"a").problem(400, "head");
    send(&format!("parnet={ZEROS}"), b"a").problem(400, "parnet");
    send(&format!("parent={stranger}"), b"a").problem(404, "no block");
    post(gateway, "nobody", "", b"a").problem(404, "nobody");
    post(net.validator(0), chain, "", &vec![0; LARGEST]).problem(404, "openapi.json");

    // Without a head the gateway finds out by itself. With one, the backers do.
    for (bundle, why) in
        [("Trap", "trapped"), ("Loop", "fuel"), ("Recurse", "stack"), ("a", "head")]
    {
        if why != "head" {
            send("", bundle.as_bytes()).problem(422, why);
        }
        let query = format!("wait=final&head={stranger}");
        let refused = send(&query, bundle.as_bytes()).problem(422, why);
        let status = ended(gateway, &refused);
        assert_eq!((&status["stage"], &status["number"]), (&json!("refused"), &json!(1)));
        assert!(text(&status["reason"]).contains(why));
        let id = text(&refused["id"]);
        get(gateway, &format!("/v1/blocks/{id}/proof")).problem(404, "");
        send(&format!("parent={id}"), b"child").problem(422, "the parent is refused");
    }

    for server in [gateway, net.validator(1)] {
        get(server, "/v2/anything").problem(404, "/v2/anything");
        get(server, "/v1/blocks/xyz").problem(400, "");
        get(server, "/v1/chains/no%20name").problem(400, "name");
        for path in ["", "/bundle", "/proof"] {
            get(server, &format!("/v1/blocks/{stranger}{path}")).problem(404, "block");
        }
        for path in ["", "/events"] {
            get(server, &format!("/v1/chains/nobody{path}")).problem(404, "nobody");
        }
        attempt(http().delete(format!("{server}/v1/status"))).unwrap().problem(405, "DELETE");
        let resume = http().get(format!("{server}/v1/chains/{chain}/events"));
        attempt(resume.header("Last-Event-ID", "x")).unwrap().problem(400, "Last-Event-ID");
    }
    for path in ["/v1/hand-in?backers=0", "/v1/orders", "/v1/candidates"] {
        let request = http().post(format!("{}{path}", net.validator(0))).body("{");
        crate::web::patiently(request).problem(400, "");
    }

    let good = send("wait=final", b"good").json();
    assert_eq!((&good["stage"], &good["number"]), (&json!("final"), &json!(1)));
    assert_eq!(get(gateway, "/v1/status").json()["disabled"], json!([]));
}

pub fn posts_repeat_safely_and_never_fork(net: &Devnet, chain: &str) {
    let gateway = net.gateway(chain);
    let send = |query: &str, bundle: &str| post(gateway, chain, query, bundle.as_bytes());
    let blocks: Vec<_> = (0..5).map(|n| send("", &format!("block {n}")).json()).collect();
    let repeat_all = || {
        let (mut parent, mut head) = (ZEROS, ZEROS.to_string());
        for (n, block) in blocks.iter().enumerate() {
            let (query, bundle) = (format!("parent={parent}"), format!("block {n}"));
            head = checksum(&head, bundle.as_bytes());
            assert_eq!((text(&block["parent"]), text(&block["head"])), (parent, &*head));
            assert_eq!(send(&query, &bundle).json()["id"], block["id"]);
            assert_eq!(send(&format!("{query}&head={head}"), &bundle).json()["id"], block["id"]);
            send(&query, "a rival").problem(409, "fork");
            parent = text(&block["id"]);
        }
    };
    repeat_all();
    assert_eq!(ended(gateway, &blocks[4])["stage"], "final");
    repeat_all();

    // It takes the backers a while to run out of fuel, and the child comes in meanwhile.
    let wrong = send(&format!("head={ZEROS}"), "Loop").json();
    let child = send(&format!("parent={}", text(&wrong["id"])), "child");
    assert_eq!(ended(gateway, &wrong)["stage"], "refused");
    match child.status {
        202 => assert_eq!(ended(gateway, &child.json())["stage"], "orphaned"),
        _ => drop(child.problem(422, "the parent is refused")),
    }
    let next = send("wait=saved", "another").json();
    assert_eq!(next["parent"], blocks[4]["id"]);
    let bundle = get(net.validator(3), &format!("/v1/blocks/{}/bundle", text(&next["id"])));
    assert_eq!(bundle.bytes(), b"another");
    assert_eq!(ended(gateway, &next)["stage"], "final");
}

pub fn events_resume_at_any_server(net: &Devnet, chain: &str) {
    let (gateway, path) = (net.gateway(chain), format!("/v1/chains/{chain}/events"));
    let live = Events::open(net.validator(0), &path, None);
    let stages = [net.validator(1), gateway]
        .map(|server| Events::open(server, &format!("{path}?stages=true"), None));
    let send = |n: u8| post(gateway, chain, "", &[n]).json();
    let mut blocks: Vec<_> = (0..4).map(send).collect();
    let seen: Vec<_> = live.take(4).collect();
    let ids = seen.iter().map(|event| &event.1["id"]);
    assert!(ids.eq(blocks.iter().map(|block| &block["id"])), "{seen:?}");
    for mut stream in stages {
        assert!(stream.any(|(id, status)| id.is_none() && status["stage"] == "included"));
    }

    let servers = [net.validator(2), gateway, net.gateway("largest")];
    let resumed = servers.map(|server| Events::open(server, &path, seen[1].0.as_deref()));
    blocks.push(send(4));
    for stream in resumed {
        let rest: Vec<_> = stream.take(3).collect();
        assert_eq!(rest[..2], seen[2..]);
        assert_eq!((&rest[2].1["id"], &rest[2].1["stage"]), (&blocks[4]["id"], &json!("final")));
    }
}
