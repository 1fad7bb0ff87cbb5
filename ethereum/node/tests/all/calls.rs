//! Calls, estimates and traces agree with the chain.

use crate::bench::{Bench, FUNDED, address, transfer};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, B256, U256};
use lattice_evm::genesis::HISTORY_ADDRESS;
use serde_json::{Value, json};
use std::time::{Duration, Instant};

const CONTRACT: Address = Address::repeat_byte(0xcc);
const RETURN_TOP: &str = "5f5260205ff3";

fn name(address: Address) -> String {
    format!("{address:#x}")
}

fn word(number: u64) -> String {
    B256::from(U256::from(number)).to_string()
}

/// A node that is current, with this code at `CONTRACT`, whose first slot has 41.
fn with_code(code: &str) -> Bench {
    let account =
        json!({ "balance": "0x0", "code": format!("0x{code}"), "storage": { word(0): word(41) } });
    let bench = Bench::new(|it| it["alloc"][name(CONTRACT)] = account);
    bench.standing.has_all_of(Instant::now() + Duration::from_secs(3600));
    bench.build();
    bench.finalize();
    bench
}

fn call(code: &str, mut fields: Value, overrides: Value) -> Value {
    fields["to"] = name(CONTRACT).into();
    with_code(code).ask("eth_call", json!([fields, "latest", overrides]))["result"].take()
}

/// Bug 4072.
#[test]
fn a_call_sees_the_blocks_gas_limit_and_may_come_from_a_contract() {
    let from = json!({ "from": name(CONTRACT) });
    assert_eq!(call(&format!("45{RETURN_TOP}"), from, Value::Null), word(120_000_000));
}

/// Bug 4072.
#[test]
fn a_call_has_the_gas_that_it_names() {
    let gas = json!({ "gas": format!("{:#x}", 30_000_000) });
    assert_eq!(call(&format!("5a{RETURN_TOP}"), gas, Value::Null), word(30_000_000 - 21_002));
}

#[test]
fn a_call_sees_what_it_pretends() {
    let sum = format!("5f5460015401{RETURN_TOP}");
    let with = |pretended| call(&sum, json!({}), json!({ name(CONTRACT): pretended }));
    assert_eq!(with(json!({ "stateDiff": { word(1): word(1) } })), word(42));
    assert_eq!(with(json!({ "state": { word(1): word(1) } })), word(1));
    assert_eq!(with(json!({ "code": format!("0x47{RETURN_TOP}"), "balance": "0x7" })), word(7));
    assert_eq!(with(json!({ "code": "0x" })), "0x");
}

/// Bug 4072.
#[test]
fn an_estimate_has_the_next_blocks_history_and_is_enough() {
    // It fails unless EIP-2935's contract gives the parent's hash.
    let ask = format!("600143035f5260205f60205f73{}5afa50", &HISTORY_ADDRESS[2..]);
    let bench = with_code(&format!("{ask}5f51600143034014603057fe5b"));
    let estimate = bench.ask("eth_estimateGas", json!([{ "to": name(CONTRACT) }]));
    let gas_limit =
        u64::from_str_radix(&estimate["result"].as_str().expect("it passes")[2..], 16).unwrap();
    let hash = bench.send(0, TxEip1559 { to: CONTRACT.into(), gas_limit, ..transfer(0) });
    assert_eq!(bench.build(), [hash]);
}

/// Bug 4072.
#[test]
fn a_sender_without_money_is_told_so() {
    let bench = with_code("00");
    for more in ["value", "maxFeePerGas", "gasPrice"] {
        let fields =
            json!({ "from": name(address(FUNDED)), "to": name(CONTRACT), more: "0xffffffff" });
        for method in ["eth_call", "eth_estimateGas", "eth_createAccessList"] {
            let answer = bench.ask(method, json!([fields]));
            assert!(
                answer["error"]["message"].as_str().unwrap().starts_with("insufficient funds"),
                "{answer}"
            );
        }
    }
}

#[test]
fn an_access_list_has_the_accounts_that_are_only_read() {
    let other = Address::repeat_byte(0xdd);
    let bench = with_code(&format!("73{other:x}315f54"));
    let list = json!([
        { "address": name(CONTRACT), "storageKeys": [word(0)] },
        { "address": name(other), "storageKeys": [] },
    ]);
    let fields = json!({ "from": name(address(0)), "to": name(CONTRACT) });
    let gas = format!("{:#x}", 21_000 + 2 * 2400 + 1900 + 205);
    assert_eq!(
        bench.ask("eth_createAccessList", json!([fields]))["result"],
        json!({ "accessList": list, "gasUsed": gas })
    );
}

/// Bug 4073.
#[test]
fn a_prestate_has_just_what_its_own_transaction_has_read() {
    let code = "5f546001015f55";
    let bench = with_code(code);
    let raise = |nonce| TxEip1559 { to: CONTRACT.into(), gas_limit: 50_000, ..transfer(nonce) };
    let all = [bench.send(0, raise(0)), bench.send(1, transfer(0)), bench.send(2, raise(0))];
    assert_eq!(bench.build(), all);
    bench.finalize();
    let trace = |is_diff: bool| {
        let how = json!({ "tracer": "prestateTracer", "tracerConfig": { "diffMode": is_diff } });
        let of_block = bench.ask("debug_traceBlockByNumber", json!(["latest", how]));
        let alone = bench.ask("debug_traceTransaction", json!([all[2], how]))["result"].take();
        assert_eq!(of_block["result"][2]["result"], alone);
        alone
    };
    let (sender, hash) =
        (name(address(2)), alloy_primitives::keccak256(hex::decode(code).unwrap()));
    let contract = json!({ "balance": "0x0", "code": format!("0x{code}"), "codeHash": hash.to_string(), "storage": { word(0): word(42) } });
    let pre = json!({ &sender: { "balance": "0xd3c21bcecceda1000000" }, name(CONTRACT): contract });
    assert_eq!(trace(false), pre);
    let balance = bench.ask("eth_getBalance", json!([sender]))["result"].take();
    let post = json!({ sender: { "balance": balance, "nonce": 1 }, name(CONTRACT): { "storage": { word(0): word(43) } } });
    assert_eq!(trace(true), json!({ "pre": pre, "post": post }));
}

/// Bug 4443.
#[test]
fn a_tip_alone_comes_on_top_of_the_base_fee() {
    let fields = json!({ "from": name(address(0)), "maxPriorityFeePerGas": "0x1" });
    assert_eq!(call(&format!("483a03{RETURN_TOP}"), fields, Value::Null), word(1));
}

fn traced(bench: &Bench, code: &str) -> Value {
    let (to, input) = (alloy_primitives::TxKind::Create, hex::decode(code).unwrap().into());
    let hash = bench.send(0, TxEip1559 { to, input, gas_limit: 10_000_000, ..transfer(0) });
    bench.build();
    bench.finalize();
    let how = json!({ "tracer": "callTracer", "tracerConfig": { "withLog": true } });
    bench.ask("debug_traceTransaction", json!([hash, how]))
}

/// Bug 4444.
#[test]
fn a_trace_names_the_account_that_was_called() {
    let delegate = Address::repeat_byte(0xdd);
    let bench = Bench::new(|it| {
        it["alloc"][name(CONTRACT)] =
            json!({ "balance": "0x0", "code": format!("0xef0100{delegate:x}") });
        // It logs, and reverts.
        it["alloc"][name(delegate)] = json!({ "balance": "0x0", "code": "0x5f5fa060015ffd" });
    });
    let trace = traced(&bench, &format!("5f5f5f5f73{CONTRACT:x}611000f45f5fa0"))["result"].take();
    let made = name(address(0).create(0));
    let inner = json!({
        "type": "DELEGATECALL", "from": made, "to": name(CONTRACT), "value": "0x0", "input": "0x",
        "gas": "0x1000", "gasUsed": "0x183", "output": "0x00", "error": "execution reverted",
    });
    assert_eq!(
        [&trace["type"], &trace["to"], &trace["calls"]],
        [&json!("CREATE"), &json!(made), &json!([inner])]
    );
    assert_eq!(
        trace["logs"],
        json!([{ "address": made, "topics": [], "data": "0x", "position": "0x1" }])
    );
}

#[test]
fn a_trace_of_gigabytes_is_refused() {
    // It calls nobody with a megabyte, until its gas is short.
    let answer = traced(&with_code("00"), "5b5f5f620f42405f5f5afa50620100005a115f57");
    assert_eq!(answer["error"]["message"], "response too large");
}
