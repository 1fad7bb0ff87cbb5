//! The rules pass each block that the node builds, with the witness that it gives them.

use crate::bench::{Bench, transfer};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, TxKind};
use lattice_evm::block::{self, cost::Cost};
use serde_json::{Value, json};

const OLD: Address = Address::repeat_byte(0x11);

/// A creation whose constructor is this code.
fn running(nonce: u64, code: &str) -> TxEip1559 {
    let input = hex::decode(code).unwrap().into();
    TxEip1559 { to: TxKind::Create, input, gas_limit: 1_000_000, ..transfer(nonce) }
}

/// Bug 4057.
#[test]
fn new_code_that_an_older_account_has_too_is_in_the_witness() {
    let bench =
        Bench::new(|it| it["alloc"][OLD.to_string()] = json!({ "balance": "0x0", "code": "0x5b" }));
    // It creates an account with the code 0x5b, and then calls the old one.
    let code = format!("67605b5f5360015ff35f52600860185ff0505f5f5f5f5f73{OLD:x}5af100");
    let hash = bench.send(0, running(0, &code));
    assert_eq!(bench.build(), [hash]);
}

/// Bug 4062.
#[test]
fn an_empty_account_that_is_touched_is_deleted() {
    let edit = |it: &mut Value| it["alloc"][OLD.to_string()] = json!({ "balance": "0x0" });
    let (producer, follower) = (Bench::new(edit), Bench::new(edit));
    producer.send(0, TxEip1559 { to: OLD.into(), ..transfer(0) });
    let block = producer.fill().block;
    assert_eq!(block.body.transactions.len(), 1);
    block::rerun(&follower.chain.store, &follower.chain.tips().latest, &block).unwrap();
}

/// Each of 40 accounts has 10 kB of code, and one transaction may read 100 kB.
fn with_large_code() -> (Bench, impl Fn(u8) -> String) {
    let mut bench = Bench::new(|it| {
        for byte in 1..=40u8 {
            let code = format!("0x00{}", format!("{byte:02x}").repeat(10_000));
            it["alloc"][Address::repeat_byte(byte).to_string()] =
                json!({ "balance": "0x0", "code": code });
        }
    });
    bench.budget = Cost { bytes: 200_000, ..bench.budget };
    (bench, |count| {
        (1..=count).map(|byte| format!("73{:x}3b50", Address::repeat_byte(byte))).collect()
    })
}

#[test]
fn a_transaction_that_is_too_costly_leaves_no_trace() {
    let [(alone, sizes), (beside, _)] = [with_large_code(), with_large_code()];
    let costly =
        beside.send(1, TxEip1559 { max_priority_fee_per_gas: 9, ..running(0, &sizes(40)) });
    let [alone, with] = [&alone, &beside].map(|bench| {
        bench.send(0, running(0, &sizes(2)));
        bench.fill()
    });
    assert_eq!((with.body.len(), with.cost), (alone.body.len(), alone.cost));
    assert_eq!(with.block.header.state_root, alone.block.header.state_root);
    assert!(!beside.is_pooled(costly));
}

/// Bug 4058.
#[test]
fn tips_that_are_never_paid_keep_no_large_transaction_out() {
    let (bench, sizes) = with_large_code();
    let honest = bench.send(0, running(0, &sizes(2)));
    for sender in 1..9 {
        bench.send(sender, TxEip1559 { max_priority_fee_per_gas: 9, ..running(0, &sizes(40)) });
    }
    assert_eq!(bench.build(), [honest]);
}

#[test]
fn slow_work_is_charged_beyond_its_gas() {
    let call = |to: u8, length: u8| format!("5f5f60{length:02x}5f60{to:02x}5afa50");
    let modexp = |length: u8| {
        format!(
            "60{length:02x}5f526020602052602060405260015f0360{:02x}52{}",
            96 + length,
            call(5, 224)
        )
    };
    let all = [
        ("60075f5f09".into(), 100),
        (call(6, 0), 1000),
        (call(7, 0), 35_000),
        (format!("6064600353{}", call(9, 213)), 100 * 6),
        (modexp(32), 255 * 16 * 12),
        (modexp(64), 255 * 128 * 23),
    ];
    for (code, further_ns) in all {
        let bench = Bench::new(|it| {
            it["alloc"][OLD.to_string()] = json!({ "balance": "0x0", "code": format!("0x{code}") })
        });
        let tx = TxEip1559 { to: OLD.into(), gas_limit: 100_000, ..transfer(0) };
        let length = crate::bench::sign(0, tx.clone()).len() as u64;
        bench.send(0, tx);
        let sealed = bench.fill();
        let usual = Cost::of(sealed.block.header.gas_used, 0, sealed.cost.bytes - length);
        assert_eq!(sealed.cost.ns - usual.ns, further_ns, "{code}");
    }
}
