//! What stays in the pool, and what leaves it.

use crate::bench::{Bench, CHAIN_ID, ETHER, FUNDED, address, sign, signature, transfer};
use alloy_consensus::{TxEip1559, TxEip7702};
use alloy_eips::eip7702::Authorization;
use alloy_primitives::U256;
use ethrex_common::H256;
use lattice_evm::pool;

/// Two blocks that are rolled back. The first funds an account, which pays in the second with a higher tip.
fn rolled_back(bench: &Bench, gas_limit: u64) -> [H256; 2] {
    let (to, value) = (address(FUNDED).into(), U256::from(ETHER));
    let funding = bench.send(0, TxEip1559 { to, value, gas_limit, ..transfer(0) });
    assert_eq!(bench.build(), [funding]);
    let payment = bench.send(FUNDED, TxEip1559 { max_priority_fee_per_gas: 2, ..transfer(0) });
    assert_eq!(bench.build(), [payment]);
    bench.roll_back();
    [funding, payment]
}

/// Bug 4060.
#[test]
fn after_a_rollback_transactions_run_in_their_old_order() {
    let bench = Bench::new(|_| ());
    let both = rolled_back(&bench, 21_000);
    assert_eq!(bench.build(), both);
}

/// Bug 4060.
#[test]
fn a_payment_waits_for_as_long_as_its_funding_does() {
    let bench = Bench::new(|it| it["gasLimit"] = "0x20000".into());
    let first = bench.send(1, TxEip1559 { gas_limit: 100_000, ..transfer(0) });
    let second = bench.send(1, TxEip1559 { gas_limit: 100_000, ..transfer(1) });
    assert_eq!(bench.build(), [first, second]);
    let both = rolled_back(&bench, 100_000);
    // The funding finds no gas in this one.
    assert_eq!(bench.build(), [first, second]);
    assert_eq!(bench.build(), both);
}

#[test]
fn a_transaction_whose_money_is_spent_is_dropped() {
    let (bench, value) = (Bench::new(|_| ()), U256::from(ETHER) * U256::from(600_000));
    let [first, second] = [0, 1].map(|nonce| bench.send(0, TxEip1559 { value, ..transfer(nonce) }));
    assert_eq!(bench.build(), [first]);
    assert!(!bench.is_pooled(second));
}

/// It offers no fee, so it needs no money.
fn free(nonce: u64) -> TxEip1559 {
    let input = vec![0; 130_000].into();
    TxEip1559 { max_fee_per_gas: 0, gas_limit: 1_400_000, input, ..transfer(nonce) }
}

/// Bug 4059.
#[test]
fn a_nonce_that_a_delegation_has_used_leaves_the_pool() {
    let bench = Bench::new(|_| ());
    let [used, next] = [0, 1].map(|nonce| bench.send(FUNDED, free(nonce)));
    let delegation =
        Authorization { chain_id: U256::from(CHAIN_ID), address: address(9), nonce: 0 };
    let signature = signature(FUNDED, delegation.signature_hash().0);
    let sponsored = TxEip7702 {
        chain_id: CHAIN_ID,
        gas_limit: 100_000,
        max_fee_per_gas: 10u128.pow(10),
        authorization_list: vec![delegation.into_signed(signature)],
        ..Default::default()
    };
    let sponsored = pool::admit(&bench.chain, &sign(0, sponsored)).unwrap();
    assert_eq!(bench.build(), [sponsored]);
    assert!(bench.is_pooled(used), "a rollback may still free its nonce");
    bench.finalize();
    assert!(!bench.is_pooled(used) && bench.is_pooled(next));
}

/// Bug 4059.
#[test]
fn a_flood_that_pays_nothing_pushes_out_only_itself() {
    let bench = Bench::new(|_| ());
    let returned = rolled_back(&bench, 21_000);
    let behind_a_gap = bench.send(1, transfer(1));
    // Over twice what the pool holds, within one block's time.
    for nonce in 0..2200 {
        _ = pool::admit(&bench.chain, &sign(FUNDED + 1, free(nonce)));
        bench.send(2, transfer(nonce));
    }
    assert!(bench.is_pooled(behind_a_gap));
    assert_eq!(bench.build()[..2], returned);
}

/// Bug 4077.
#[test]
fn a_tenth_more_is_rounded_down() {
    let bench = Bench::new(|_| ());
    let offer = |fee| {
        let tx = TxEip1559 { max_fee_per_gas: fee, max_priority_fee_per_gas: fee, ..transfer(1) };
        pool::admit(&bench.chain, &sign(0, tx)).is_ok()
    };
    assert_eq!([1015, 1115, 1116].map(offer), [true, false, true]);
}

/// Starts a producer again.
fn start(data: std::sync::Arc<tempfile::TempDir>) -> Bench {
    let bench = Bench::open(data);
    pool::Journal::open(&bench.chain, bench.data.path()).unwrap();
    bench
}

/// Bug 4441.
#[test]
fn a_rollbacks_order_outlives_restarts() {
    let bench = start(Bench::new(|_| ()).close());
    let both = rolled_back(&bench, 21_000);
    assert_eq!(start(start(bench.close()).close()).build(), both);
}

/// Bug 4440.
#[test]
fn a_restart_brings_back_nothing_that_was_dropped() {
    let (bench, value) = (start(Bench::new(|_| ()).close()), U256::from(ETHER));
    let all = TxEip1559 { value: value * U256::from(999_999), ..transfer(0) };
    let spent = bench.send(0, all);
    let dropped = [1, 2].map(|nonce| bench.send(0, TxEip1559 { value, ..transfer(nonce) }));
    assert_eq!(bench.build(), [spent]);
    bench.send(1, TxEip1559 { to: address(0).into(), value: value * U256::from(9), ..transfer(0) });
    bench.build();
    let in_its_place = bench.send(0, transfer(1));
    let bench = start(bench.close());
    assert_eq!(dropped.map(|it| bench.is_pooled(it)), [false; 2]);
    assert_eq!(bench.build(), [in_its_place]);
}

/// Bug 4360.
#[test]
fn accepted_transactions_outlive_restarts() {
    let bench = start(Bench::new(|_| ()).close());
    bench.send(0, transfer(0));
    bench.build();
    bench.finalize();
    let (replaced, fee) = (bench.send(0, transfer(1)), 10u128.pow(11));
    let better = TxEip1559 { max_fee_per_gas: fee, max_priority_fee_per_gas: 1, ..transfer(1) };
    let waiting = [bench.send(0, better), bench.send(1, transfer(0))];
    bench.send(2, transfer(0));
    // The last was being written.
    let file = std::fs::File::options().write(true).open(bench.data.path().join("pool/2")).unwrap();
    file.set_len(file.metadata().unwrap().len() - 1).unwrap();
    let bench = start(start(bench.close()).close());
    assert!(!bench.is_pooled(replaced));
    assert_eq!(bench.build(), waiting);
}
