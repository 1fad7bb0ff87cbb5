//! Bug 4056: a node that may be behind says so, and denies nothing.

use crate::bench::{Bench, address, sign, transfer};
use ethrex_common::H256;
use serde_json::{Value, json};
use std::time::{Duration, Instant};

const SYNCING: i32 = -32002;

/// What a later block could make untrue.
fn denials(pooled: H256) -> Vec<(&'static str, Value)> {
    let (unknown, account) = (H256::repeat_byte(1), address(0).to_string());
    let mut all = vec![
        ("eth_getTransactionReceipt", json!([unknown])),
        ("eth_getTransactionByHash", json!([unknown])),
        ("eth_getTransactionByHash", json!([pooled])),
        ("eth_getBlockByHash", json!([unknown])),
        ("eth_getBlockByNumber", json!(["0x9"])),
        ("eth_getBlockReceipts", json!(["0x9"])),
        ("eth_getLogs", json!([{ "fromBlock": "0x0" }])),
    ];
    for tag in ["latest", "pending", "finalized"] {
        all.push(("eth_getTransactionCount", json!([account, tag])));
        all.push(("eth_getBalance", json!([account, tag])));
        all.push(("eth_call", json!([{ "to": account }, tag])));
    }
    all
}

#[test]
fn it_tells_only_what_it_has_until_it_has_caught_up() {
    let bench = Bench::new(|_| ());
    let paid = bench.send(0, transfer(0));
    bench.build();
    bench.finalize();
    let pooled = bench.send(0, transfer(1));
    let is_behind = || {
        assert_eq!(bench.ask("eth_syncing", json!([]))["result"]["currentBlock"], "0x1");
        for (method, params) in denials(pooled) {
            assert_eq!(
                bench.ask(method, params.clone())["error"]["code"],
                SYNCING,
                "{method} {params}"
            );
        }
        assert_eq!(
            bench.ask("eth_getTransactionReceipt", json!([paid]))["result"]["status"],
            "0x1"
        );
        assert_eq!(
            bench.ask("eth_getTransactionCount", json!([address(0).to_string(), "0x1"]))["result"],
            "0x1"
        );
        assert_eq!(
            bench.ask("eth_getBlockByNumber", json!(["finalized"]))["result"]["number"],
            "0x1"
        );
    };
    let send = || {
        bench.ask(
            "eth_sendRawTransaction",
            json!([format!("0x{}", hex::encode(sign(1, transfer(0))))]),
        )
    };
    is_behind();
    assert_eq!(send()["error"]["code"], SYNCING);

    // It was current once, and has since been cut off or paused.
    bench.standing.has_all_of(Instant::now() - Duration::from_secs(10));
    is_behind();
    assert!(send()["result"].is_string());

    // A time to come, so that a slow machine changes nothing.
    bench.standing.has_all_of(Instant::now() + Duration::from_secs(3600));
    assert_eq!(bench.ask("eth_syncing", json!([]))["result"], false);
    for (method, params) in denials(pooled) {
        assert_eq!(bench.ask(method, params)["error"], Value::Null, "{method}");
    }
}
