//! A third and one give an old state, unless they are asked to consult a quorum first. That takes
//! liars and one honest validator that was just cut off.

use crate::stand_in::{Gateway, Validators, ZEROS, assert_contested, is_look, no, until};
use axum::{Json, response::IntoResponse};
use lattice_client::{
    Code,
    wire::{BlockStatus, ChainInfo, RulesInfo, Stage},
};
use lattice_protocol::{BlockId, Digest, Head, Header, Tip};
use serde_json::Value;
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

const FIRST: Tip = Tip {
    number: 1,
    id: BlockId([1; 32]),
    head: Head([1; 32]),
    line: lattice_protocol::Line([1; 32]),
};

async fn read(gateway: &Gateway, path: &str) -> Value {
    let path = format!("/v1/chains/chain-0{path}");
    until(async || Some(gateway.get(&path).await).filter(|answer| answer.0 != 503)).await.1
}

fn change_unseen(validators: &Validators, change: impl FnOnce(&mut ChainInfo)) {
    let old = validators.chain.lock().clone();
    *validators.stale.lock() = Some(old);
    change(&mut validators.chain.lock());
}

#[tokio::test]
async fn new_tips_are_not_given_with_the_rules_of_old_ones() {
    let validators = Validators::start(4).await;
    let old = validators.chain.lock().clone();
    let next = RulesInfo { from_number: 2, hash: Digest([2; 32]), ..old.rules_at(1) };
    let new = ChainInfo {
        finalized: FIRST,
        included: FIRST,
        rules: next.hash,
        schedule: vec![next],
        ..old.clone()
    };
    *validators.chain.lock() = new.clone();
    let gateway = validators.gateway().await;
    let new = serde_json::to_value(new).unwrap();
    assert_eq!(read(&gateway, "").await, new);
    let schedule = vec![RulesInfo { from_number: 1, hash: old.rules, ..next }, next];
    *validators.stale.lock() = Some(ChainInfo { schedule, ..old });
    assert_eq!(read(&gateway, "").await, new);
}

#[tokio::test]
async fn an_old_tip_is_not_repeated_and_denies_no_final_block() {
    let validators = Validators::start(4).await;
    let gateway = validators.gateway().await;
    assert_eq!(read(&gateway, "/final/1").await["code"], "not-final");
    validators.script(|_, path| no(Code::NotFinal).filter(|_| matches!(path, [_, _, "final", _])));
    change_unseen(&validators, |chain| (chain.finalized, chain.included) = (FIRST, FIRST));
    for query in ["", "?wait_ms=1"] {
        let (status, body) = gateway.get(&format!("/v1/chains/chain-0/final/1{query}")).await;
        assert_eq!(status, 503, "{body}");
    }
    assert_eq!(read(&gateway, "").await["final"]["number"], 1);
    assert_eq!(read(&gateway, "/rules?number=1").await["code"], "stale");
}

#[tokio::test]
async fn old_terms_refuse_no_post() {
    let validators = Validators::start(4).await;
    validators.chain.lock().suspended = true;
    let gateway = validators.gateway().await;
    assert_eq!(gateway.patiently("", "one").await.0, 403);
    change_unseen(&validators, |chain| (chain.suspended, chain.registrar_sequence) = (false, 1));
    let (status, body) = gateway.patiently("", "one").await;
    assert_eq!(status, 202, "{body}");
}

#[tokio::test]
async fn an_old_tip_takes_no_post() {
    for count in [4, 13] {
        let validators = Validators::start(count).await;
        let gateway = validators.gateway().await;
        until(async || (gateway.get("/readyz").await.0 == 200).then_some(())).await;
        change_unseen(&validators, |chain| chain.included = FIRST);
        let (status, body) = gateway.post(&format!("parent={ZEROS}"), "a sibling").await;
        assert_ne!(status, 202, "{body}");
        assert_eq!(gateway.patiently("", "next").await.1["parent"], FIRST.id.to_string());
    }
}

#[tokio::test]
async fn a_stage_that_nobody_confirms_is_given_only_as_a_hint() {
    let validators = Validators::start(4).await;
    let gateway = validators.gateway().await;
    let block = gateway.patiently("", "one").await.1;
    let header: Header = serde_json::from_value(block["header"].clone()).unwrap();
    let path = format!("/v1/blocks/{}", header.id());
    let stage = async || until(async || gateway.get(&path).await.1.get("stage").cloned()).await;
    assert_eq!(stage().await, "received");

    validators.script(|_, _| no(Code::NotSynced));
    let (status, body) = gateway.get(&path).await;
    assert_eq!(status, 503, "{body}");
    assert_eq!(gateway.get(&format!("{path}?hint=true")).await.1["stage"], "received");

    let included = BlockStatus::new(&header, Stage::Included);
    validators.script(move |_, path| {
        matches!(path, ["blocks", _]).then(|| Json(&included).into_response())
    });
    assert_eq!(stage().await, "included");
}

/// Bug 180.
#[tokio::test]
async fn posts_that_waive_the_look_need_fewer_rounds_than_there_are_posts() {
    posts_share_rounds("current=false").await;
}

#[tokio::test]
#[should_panic(expected = "each post waited for a round of its own")] // Open bug 1790.
async fn posts_in_a_row_need_fewer_rounds_than_there_are_posts() {
    posts_share_rounds("").await;
}

async fn posts_share_rounds(query: &str) {
    let validators = Validators::start(4).await;
    let gateway = validators.gateway().await;
    assert_eq!(gateway.patiently("", "first").await.0, 202);
    // Hints then pass the script by, so it counts only the questions that a quorum must answer.
    change_unseen(&validators, |_| ());
    let questions = Arc::new(AtomicUsize::new(0));
    let count = questions.clone();
    validators.script(move |_, path| {
        count.fetch_add(is_look(path).into(), Relaxed);
        None
    });
    let bundles = ["a", "b", "c", "d", "e", "f", "g", "h"];
    for bundle in bundles {
        assert_eq!(gateway.patiently(query, bundle).await.0, 202);
    }
    let rounds = questions.load(Relaxed) / (validators.set.thresholds().faulty() + 1);
    assert!(rounds < bundles.len(), "each post waited for a round of its own");
}

#[tokio::test]
async fn a_post_gets_no_sibling_of_a_block_that_a_reader_was_told_is_included() {
    for by_status in [false, true] {
        let validators = Validators::start(4).await;
        let gateway = validators.gateway().await;
        until(async || (gateway.get("/readyz").await.0 == 200).then_some(())).await;
        let saved = crate::lost_disks::draft(&validators, validators.chain.lock().included, 8);
        change_unseen(&validators, |chain| chain.included = saved.tip());
        let status = BlockStatus::new(&saved.header.body, Stage::Included);
        validators.script(move |_, path| {
            matches!(path, ["blocks", _]).then(|| Json(&status).into_response())
        });
        let path =
            if by_status { format!("blocks/{}", saved.id()) } else { "chains/chain-0".into() };
        assert_eq!(gateway.get(&format!("/v1/{path}")).await.0, 200);
        assert_contested(
            gateway.patiently(&format!("parent={ZEROS}"), "a sibling").await,
            saved.id(),
        );
    }
}

/// A third put a false tip and a great height into a genuine proof.
#[tokio::test]
async fn a_forged_proof_of_the_chain_changes_nothing() {
    let validators = Validators::start(13).await;
    let genuine = validators.net().chain_proof(&validators.chain.lock(), 1000);
    validators.script(move |at, path| {
        let mut forged = genuine.clone();
        forged.chain.included = FIRST;
        if at % 2 == 0 {
            forged.finality_certificate.headers[0].state =
                forged.state_witness.root(&forged.chain)?;
        }
        (at < 4 && is_look(path)).then(|| Json(forged).into_response())
    });
    for _ in 0..3 {
        assert_eq!(validators.gateway().await.patiently("", "one").await.1["parent"], ZEROS);
    }
}

/// Bug 325. The other producer has a key of its own, or has used the gateway's before.
#[tokio::test]
async fn an_old_tip_takes_no_post_on_a_chain_that_others_produce_too() {
    for has_own_key in [true, false] {
        let validators = Validators::start(4).await;
        let other = lattice_protocol::SigningKey::new(&lattice_protocol::Seed([2; 32])).public();
        validators.chain.lock().producers.extend(has_own_key.then_some(other));
        let gateway = validators.gateway().await;
        until(async || (gateway.get("/readyz").await.0 == 200).then_some(())).await;
        if !has_own_key {
            let old = validators.chain.lock().clone();
            *validators.chain.lock() = ChainInfo { finalized: FIRST, included: FIRST, ..old };
            let metrics = || gateway.http.get(format!("{}/metrics", gateway.url)).send();
            until(async || metrics().await.ok()?.text().await.ok()?.find("final_number 1")).await;
        }
        let newest = Tip { number: 2, id: BlockId([2; 32]), ..FIRST };
        change_unseen(&validators, |chain| (chain.finalized, chain.included) = (newest, newest));
        assert_eq!(gateway.patiently("", "next").await.1["parent"], newest.id.to_string());
    }
}

/// Bugs 325 and 1020. The gateway's last block is still in its queue, and another has been built on it elsewhere.
#[tokio::test]
async fn an_old_tip_takes_no_post_behind_a_queued_block() {
    for (pause_ms, query) in [(1100, ""), (0, "current=true"), (0, "")] {
        let validators = Validators::start(4).await;
        let gateway = validators.gateway().await;
        assert_eq!(gateway.patiently("", "own").await.0, 202);
        let child = Tip { number: 2, ..FIRST };
        change_unseen(&validators, |chain| chain.included = child);
        tokio::time::sleep(std::time::Duration::from_millis(pause_ms)).await;
        assert_eq!(gateway.patiently(query, "next").await.1["parent"], child.id.to_string());
    }
}

/// Bug 1020. The chain's interval is 6 s. Nobody answers a look from just before the second post on.
#[tokio::test]
async fn a_post_that_comes_when_it_is_expected_needs_a_look_too() {
    let validators = Validators::start(4).await;
    let gateway = validators.gateway().await;
    assert_eq!(gateway.patiently("", "first").await.0, 202);
    change_unseen(&validators, |_| ());
    tokio::time::sleep(std::time::Duration::from_millis(5900)).await;
    validators.script(|_, path| no(Code::Busy).filter(|_| is_look(path)));
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    assert_eq!(gateway.post("", "second").await.0, 503);
}
