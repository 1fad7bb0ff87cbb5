//! A gateway as a process of its own, while it and the validators are killed.

use crate::{
    devnet::{Devnet, Running, free_port, signal, text, until},
    web::{Events, attempt, ended, get, http, patiently, post, posting},
};
use axum::{
    Router,
    http::{HeaderMap, StatusCode, Uri},
};
use serde_json::Value;
use std::process::Command;
use tokio::{net::TcpListener, runtime::Runtime};

pub fn a_gateway_guards_its_key_and_its_data(net: &Devnet, chain: &str) {
    let (port, token) = (free_port(), net.file("token", b"sesame\n"));
    let (address, other) = (format!("127.0.0.1:{port}"), format!("127.0.0.1:{}", free_port()));
    let running = net.start_gateway(chain, "guarded", port, &["--token-file", &token]);
    let refuses = |chain, data, listen: &str, why| {
        let arguments = ["gateway", "--chain", chain, "--key", net.key(chain), "--data", data];
        net.refuses(&[&arguments[..], &["--listen", listen]].concat(), why);
    };
    refuses(chain, "guarded", &other, "another gateway is using");
    refuses(chain, "elsewhere", &address, "cannot listen");
    refuses(chain, "elsewhere", "0.0.0.0:0", "needs a token");

    let request = |query| posting(&format!("http://{address}"), chain, query, b"guarded");
    patiently(request("")).problem(401, "token");
    patiently(request("").bearer_auth("barley")).problem(401, "token");
    assert_eq!(patiently(request("wait=final").bearer_auth("sesame")).json()["number"], 1);
    let from_a_page =
        posting(net.gateway(chain), chain, "", b"x").header("Origin", "http://a.test");
    patiently(from_a_page).problem(401, "browser");
    drop(running);
    refuses("events", "guarded", &other, "another chain");
}

/// A proxy that passes on only reads, and a copy of the genesis that names it for every validator.
fn reads_only(net: &Devnet) -> (Runtime, String) {
    let file = std::fs::read(text(&net.notice["genesis"])).unwrap();
    let mut genesis: lattice_protocol::Genesis = serde_json::from_slice(&file).unwrap();
    let runtime = Runtime::new().unwrap();
    for member in &mut genesis.validators {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let proxy = format!("http://{}", listener.local_addr().unwrap());
        let api = std::mem::replace(&mut member.api, proxy);
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let pass_on = async move |uri: Uri, headers: HeaderMap| {
            let down = |_| StatusCode::BAD_GATEWAY;
            let answer =
                http.get(format!("{api}{uri}")).headers(headers).send().await.map_err(down)?;
            let (status, headers) = (answer.status(), answer.headers().clone());
            Ok::<_, StatusCode>((status, headers, answer.bytes().await.map_err(down)?))
        };
        let router = Router::new().route("/{*path}", axum::routing::get(pass_on));
        runtime.spawn(lattice_http::server::serve(listener, router));
    }
    (runtime, net.file("reads-only.json", genesis.to_json().as_ref()))
}

pub fn nothing_accepted_is_lost(net: &Devnet, chain: &str) {
    let port = free_port();
    let gateway = &format!("http://127.0.0.1:{port}");
    let start = |data| net.start_gateway(chain, data, port, &[]);
    let mut blocks: Vec<Value> = Vec::new();
    let mut extend = |query: &str| {
        let block = post(gateway, chain, query, format!("{:04}", blocks.len()).as_bytes()).json();
        assert_eq!(block["number"], blocks.len() + 1);
        assert!(blocks.last().is_none_or(|last| last["id"] == block["parent"]));
        blocks.push(block.clone());
        block
    };
    let validators = net.notice["validators"].as_array().unwrap();

    // One validator down costs nothing but time.
    let running = start("data");
    extend("wait=final");
    signal("KILL", &validators[0]["pid"]);
    let refused = post(gateway, chain, &format!("wait=final&head={}", "00".repeat(32)), b"wrong");
    let refused = refused.problem(422, "wrong head");
    extend("wait=final");

    // No hand-in gets through, so these blocks exist only on the gateway's disk. With two validators
    // down it would not take them.
    running.crash();
    let (_proxy, genesis) = reads_only(net);
    let running = net.start_gateway(chain, "data", port, &["--genesis", &genesis]);
    let stranded = [extend(""), extend(""), extend("")];
    signal("KILL", &validators[1]["pid"]);
    running.crash();
    let copy = Command::new("cp").arg("-r").args([net.path("data"), net.path("old")]).status();
    assert!(copy.unwrap().success());
    let running = start("data");
    for server in [gateway, net.validator(2)] {
        let ask = |path: &str| attempt(http().get(format!("{server}{path}"))).unwrap();
        until("it sees the outage", || (ask("/v1/status").json()["synced"] == false).then_some(()));
        ask("/readyz").problem(503, "");
    }
    attempt(posting(gateway, chain, "", b"unwelcome")).unwrap().problem(503, "");
    let stale = attempt(http().get(format!("{}/v1/chains/{chain}", net.validator(2))));
    stale.unwrap().problem(503, "cannot finalize");
    assert_eq!(ended(gateway, &refused)["stage"], "refused");

    let _back = [0, 1].map(|index| {
        let argv: Vec<_> =
            validators[index]["command"].as_array().unwrap().iter().map(text).collect();
        Running::start(Command::new(argv[0]).args(&argv[1..]), &net.path("restarted.log"))
    });
    stranded.iter().for_each(|block| assert_eq!(ended(gateway, block)["stage"], "final"));
    extend("wait=final");

    // With an old disk, or none, it learns the tip before it builds.
    running.crash();
    let running = start("old");
    extend("wait=final");
    running.crash();
    let _running = start("empty");
    let last = extend("wait=final");

    assert_eq!(ended(net.validator(0), &last)["stage"], "final");
    for server in [gateway, net.validator(0)] {
        let events = Events::open(server, &format!("/v1/chains/{chain}/events"), Some("1"));
        let ids: Vec<_> =
            events.take(blocks.len() - 1).map(|event| event.1["id"].clone()).collect();
        assert!(ids.iter().eq(blocks[1..].iter().map(|block| &block["id"])));
        let bundle = get(server, &format!("/v1/blocks/{}/bundle", text(&stranded[0]["id"])));
        assert_eq!(bundle.bytes(), b"0002");
    }
}
