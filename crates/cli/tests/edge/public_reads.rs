//! What pages of other origins, caches and eager readers get.

use crate::{
    common::{Network, eventually, free_address},
    gateway, http,
};
use reqwest::{Method, blocking::RequestBuilder};
use serde_json::Value;

/// The status, whether a page of another origin may have the answer, and how long a cache may.
fn labels(request: RequestBuilder) -> (u16, bool, String) {
    let answer = request.header("origin", "https://page.example").send().unwrap();
    let is_open = answer.headers().get("access-control-allow-origin").is_some_and(|it| it == "*");
    let life = answer.headers().get("cache-control").map_or("", |it| it.to_str().unwrap());
    (answer.status().as_u16(), is_open, life.into())
}

#[test]
fn other_origins_may_read_but_not_post_and_caches_keep_only_what_cannot_change() {
    let (network, address) = (Network::found(), free_address());
    lattice_files::create(&network.dir.path().join("token"), b"secret", 0o640).unwrap();
    let _running = (network.start_all(), gateway(&network, address, &["--token-file=token"]));
    let (http, blocks) = (http(), format!("http://{address}/v1/chains/toy/blocks?wait=final"));
    let ready =
        || http.get(format!("http://{address}/readyz")).send().ok()?.error_for_status().ok();
    eventually("the gateway is ready", ready);
    let post = || http.post(&blocks).bearer_auth("secret").body(vec![0; 9]);
    let block: Value = post().send().unwrap().json().unwrap();
    let id = block["id"].as_str().unwrap();
    assert!(!labels(post()).1);
    assert_eq!(labels(http.get(format!("http://{address}/v1/status"))).0, 401);

    for server in [network.configs[0].api, address] {
        for (path, status, is_open, life) in [
            ("/v1/status", 200, true, "no-store"),
            ("/v1/chains/toy", 200, true, "no-store"),
            ("/v1/chains/toy/events", 200, true, "no-cache"),
            ("/v1/chains/toy/final/1?wait_ms=30000", 200, true, "max-age=60"),
            ("/v1/chains/toy/final/9", 404, true, "no-store"),
            (&format!("/v1/blocks/{id}/proof"), 200, true, "max-age=60"),
            (&format!("/v1/blocks/{id}/bundle"), 200, true, "max-age=86400, immutable"),
            ("/metrics", 200, false, "no-store"),
        ] {
            let read = http.get(format!("http://{server}{path}")).bearer_auth("secret");
            assert_eq!(labels(read), (status, is_open, life.into()), "{path}");
        }
        let preflight = |method, path| {
            let ask =
                http.request(Method::OPTIONS, format!("http://{server}/v1/chains/toy/{path}"));
            labels(ask.header("access-control-request-method", method))
        };
        assert!(matches!(preflight("GET", "events"), (204, true, _)));
        assert!(matches!(preflight("POST", "blocks"), (400.., false, _)));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn an_address_that_reads_too_often_waits_and_no_other_does() {
    let mut network = Network::found();
    network.configs[0].reads_per_second = 2.try_into().ok();
    let _running = network.start(0);
    eventually("it answers", || network.status(0));
    let [proxy, eager, other] = [1, 2, 3].map(|last| {
        let from = std::net::IpAddr::from([127, 0, 0, last]);
        let http =
            reqwest::blocking::Client::builder().no_proxy().local_address(from).build().unwrap();
        let api = network.configs[0].api;
        move |path| http.get(format!("http://{api}{path}")).send().unwrap()
    });
    let mut answers = (0..200).map(|_| eager("/v1/status"));
    assert!(answers.by_ref().take(10).all(|answer| answer.status() == 200));
    let refusal: Value = answers.find(|answer| answer.status() == 429).unwrap().json().unwrap();
    assert_eq!(eager("/healthz").status(), 200);
    assert_eq!(other("/v1/status").status(), 200);
    assert!((0..50).all(|_| proxy("/v1/status").status() == 200));
    std::thread::sleep(std::time::Duration::from_millis(
        refusal["retry_after_ms"].as_u64().unwrap(),
    ));
    assert_eq!(eager("/v1/status").status(), 200);
}
