//! No answer says more than its evidence.

use crate::{
    lost_disks::{draft, holding},
    stand_in::{Validators, ZEROS, no, until},
};
use axum::{Json, response::IntoResponse};
use lattice_client::{
    Code,
    wire::{BlockStatus, NodeStatus, Stage},
};
use lattice_protocol::{BlockId, Digest, Entry, Head, Header, Tip};
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::timeout;

fn id(block: &Value) -> &str {
    block["id"].as_str().unwrap()
}

fn tip(block: &Value) -> Tip {
    serde_json::from_value::<Header>(block["header"].clone()).unwrap().tip()
}

#[tokio::test]
async fn a_refusal_of_the_signer_frees_the_parent_and_claims_nothing() {
    let validators = Validators::start(4).await;
    let gateway = validators.gateway().await;
    let blocks = [gateway.patiently("", "one").await.1, gateway.patiently("", "two").await.1];
    validators.script(|_, path| {
        no(Code::UnknownProducer).filter(|_| matches!(path, ["hand-in" | "admission"]))
    });
    for block in &blocks {
        let (_, status) = gateway.get(&format!("/v1/blocks/{}?wait_ms=60000", id(block))).await;
        assert_eq!(status["stage"], "dropped");
    }
    let (status, problem) = gateway.patiently(&format!("parent={ZEROS}&wait=final"), "other").await;
    assert_eq!((status, &problem["stage"]), (410, &json!("dropped")));

    // Another key has the same blocks included. The gateway must follow them.
    validators.script(|_, _| None);
    validators.chain.lock().included = tip(&blocks[1]);
    let on_top = format!("parent={}", id(&blocks[1]));
    until(async || (gateway.post(&on_top, "three").await.0 == 202).then_some(())).await;
}

/// The liars answer at once, and the honest are too busy to give the proof.
#[tokio::test]
async fn liars_cannot_make_a_final_block_not_final() {
    let validators = Validators::start(90).await;
    let gateway = validators.gateway().await;
    let block = gateway.patiently("", "one").await.1;
    validators.script(|at, path| match path {
        ["chains", _, "final", _] | ["blocks", ..] if at < 29 => no(Code::NotFinal),
        ["blocks", ..] => no(Code::Busy),
        _ => None,
    });
    {
        let mut chain = validators.chain.lock();
        (chain.finalized, chain.included) = (tip(&block), tip(&block));
    }
    for _ in 0..100 {
        for path in ["chains/chain-0/final/1".into(), format!("blocks/{}/proof", id(&block))] {
            let (status, body) = gateway.get(&format!("/v1/{path}")).await;
            assert_eq!(status, 503, "{path}: {body}");
        }
    }
}

/// No honest validator says "not final" of a bundle or of rules, so no caller may be told that.
#[tokio::test]
async fn liars_cannot_make_a_bundle_or_the_rules_not_final() {
    let validators = Validators::start(90).await;
    validators.chain.lock().rules = Digest([1; 32]);
    let gateway = validators.gateway().await;
    let mut block = gateway.patiently("", "one").await.1;
    block["header"]["number"] = json!(2);
    let header: Header = serde_json::from_value(block["header"].clone()).unwrap();
    let status = BlockStatus::new(&header, Stage::Saved);
    for gives_header in [false, true] {
        let status = status.clone();
        validators.script(move |at, path| match path {
            ["blocks", _] if gives_header => Some(Json(&status).into_response()),
            ["chains", _, "rules"] | ["blocks", ..] if at < 29 => no(Code::NotFinal),
            ["blocks", ..] => no(Code::Busy),
            _ => None,
        });
        for _ in 0..100 {
            for path in ["chains/chain-0/rules".into(), format!("blocks/{}/bundle", header.id())] {
                let (status, body) = gateway.get(&format!("/v1/{path}")).await;
                assert_eq!(status, 503, "{path}: {body}");
            }
        }
    }
}

#[tokio::test]
#[ignore = "slow"]
async fn the_events_of_a_gateway_that_is_cut_off_end() {
    let validators = Validators::start(4).await;
    let gateway = validators.gateway().await;
    let events = gateway.http.get(format!("{}/v1/chains/chain-0/events", gateway.url));
    let events = events.send().await.unwrap().error_for_status().unwrap();
    validators.script(|_, _| no(Code::NotSynced));
    timeout(Duration::from_secs(90), events.bytes()).await.expect("it never ends").unwrap();
}

/// The team comes back after the proofs have expired, and repeats its last post.
#[tokio::test]
async fn a_retry_of_a_final_block_is_not_told_that_its_parent_never_existed() {
    let validators = Validators::start(4).await;
    let newest = Tip::start(2, BlockId([2; 32]), Head::ZERO);
    {
        let mut chain = validators.chain.lock();
        (chain.finalized, chain.included) = (newest, newest);
    }
    validators.script(|_, path| no(Code::Expired).filter(|_| matches!(path, [_, _, "final", _])));
    let gateway = validators.gateway().await;
    let (status, body) = gateway.patiently(&format!("parent={}", BlockId([1; 32])), "two").await;
    assert_eq!(status, 410, "{body}");
}

#[tokio::test]
async fn a_third_sets_neither_the_status_nor_the_readiness() {
    let validators = Validators::start(600).await;
    let lie = || {
        let (height, waiting_s, disabled) = (u64::MAX, 1e9, vec![300]);
        let status = NodeStatus { height, waiting_s, disabled, synced: true, ..Default::default() };
        Some(Json(status).into_response())
    };
    // Without the others they can put no reader's nonce on the relay chain.
    let old = validators.old_proof(&validators.chain.lock().clone()).into_body();
    let old = axum::body::to_bytes(old, usize::MAX).await.unwrap();
    validators.script(move |at, path| match path {
        ["status"] if at < 199 => lie(),
        ["status"] => Some(Json(NodeStatus { height: 5, ..Default::default() }).into_response()),
        ["chains", _, "proof"] if at < 199 => {
            Some(([("content-type", "application/json")], old.clone()).into_response())
        }
        ["chains", _, "proof"] => no(Code::NotSynced),
        _ => None,
    });
    let gateway = validators.gateway().await;
    until(async || (gateway.get("/v1/status").await.1["height"] != 0).then_some(())).await;
    for _ in 0..10 {
        let (_, status) = gateway.get("/v1/status").await;
        let said = ["height", "waiting_s", "disabled", "synced"].map(|name| &status[name]);
        assert_eq!(said, [&json!(5), &json!(0.0), &json!([]), &json!(false)]);
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
    validators.script(move |at, path| lie().filter(|_| at < 199 && path == ["status"]));
    until(async || (gateway.get("/readyz").await.0 == 200).then_some(())).await;
}

#[tokio::test]
async fn a_chain_that_was_unknown_is_not_denied_during_a_later_outage() {
    let validators = Validators::start(4).await;
    validators.script(|_, path| no(Code::UnknownChain).filter(|_| matches!(path, ["chains", ..])));
    let gateway = validators.gateway().await;
    assert_eq!(gateway.patiently("", "one").await.0, 404);
    validators.script(|_, _| no(Code::NotSynced));
    assert_eq!(gateway.post("", "one").await.0, 503);
}

#[tokio::test]
async fn the_rules_of_a_final_block_are_not_answered_with_those_of_the_next() {
    let validators = Validators::start(4).await;
    let tip = Tip::start(1, BlockId([1; 32]), Head([1; 32]));
    validators.chain.lock().finalized = tip;
    validators.chain.lock().included = tip;
    let gateway = validators.gateway().await;
    let (status, problem) = gateway.get("/v1/chains/chain-0/rules?number=1").await;
    assert_eq!(status, 409, "{problem}");
}

/// Between the gateway's two questions the next block becomes final, or gets other rules.
#[tokio::test]
async fn the_next_blocks_rules_are_not_denied_because_the_chain_moves_on() {
    let validators = Validators::start(4).await;
    validators.chain.lock().rules =
        lattice_relay::testing::usual_hash(&lattice_relay::testing::rules(1));
    let gateway = validators.gateway().await;
    for code in [Code::Stale, Code::WrongRules] {
        validators.script(move |_, path| no(code).filter(|_| path.last() == Some(&"rules")));
        let (status, problem) = gateway.get("/v1/chains/chain-0/rules").await;
        assert_eq!(status, 503, "{problem}");
        assert_eq!(gateway.get("/v1/chains/chain-0/rules?number=1").await.0, 409);
    }
}

/// An earlier run, whose disk may be gone, can have given the newer tip.
#[tokio::test]
async fn the_final_tip_after_a_start_is_not_that_of_validators_who_lag() {
    let validators = Validators::start(4).await;
    *validators.stale.lock() = Some(validators.chain.lock().clone());
    let tip = Tip::start(1, BlockId([1; 32]), Head([1; 32]));
    validators.chain.lock().finalized = tip;
    validators.chain.lock().included = tip;
    let gateway = validators.gateway().await;
    for _ in 0..2 {
        let (_, chain) = gateway.get("/v1/chains/chain-0").await;
        assert_eq!(chain["final"]["number"], 1, "{chain}");
    }
}

/// No ruling ends a block that was never included, so validators go on giving its old stage.
#[tokio::test]
async fn a_parent_that_lost_to_a_final_sibling_is_called_wrong() {
    calls_losers_wrong(true).await;
}

/// They give none once they cannot rule out that it had a ruling which has expired.
#[tokio::test]
async fn so_it_is_if_validators_give_only_its_header() {
    calls_losers_wrong(false).await;
}

async fn calls_losers_wrong(have_stages: bool) {
    let validators = Validators::start(4).await;
    let mut line = vec![draft(&validators, validators.chain.lock().included, 8)];
    for _ in 0..2 {
        line.push(draft(&validators, line[line.len() - 1].tip(), 8));
    }
    let (winner, mut net) =
        (draft(&validators, validators.chain.lock().included, 16), validators.net());
    net.step(&net.commitments_due());
    net.step(&[Entry::Candidate(Box::new(net.candidate(winner.header.body.clone())))]);
    let ruled = net.approve(0);
    let (proof, headers, usual) =
        (net.proof(&ruled, 0), line.clone(), holding(line.clone(), u16::MAX, None));
    validators.chain.lock().finalized = winner.tip();
    validators.chain.lock().included = winner.tip();
    validators.script(move |at, path| {
        let header = || headers.iter().find(|it| path.contains(&it.id().to_string().as_str()));
        match path {
            [_, _, "final", "1"] => Some(Json(&proof).into_response()),
            _ if have_stages => usual(at, path),
            [.., "header"] => Some(Json(&header()?.header.body).into_response()),
            _ => header().and(no(Code::Unavailable)),
        }
    });
    let gateway = validators.gateway().await;
    for loser in line {
        let (status, body) = gateway.patiently(&format!("parent={}", loser.id()), "next").await;
        assert_eq!((status, &body["code"]), (409, &json!("wrong-parent")), "{body}");
        assert_eq!(body["lost_to"], json!(winner.id()));
    }
}

/// The gateway's own block 1 and its child are queued, and the parent is a saved sibling of the first.
#[tokio::test]
async fn a_parent_that_may_still_win_is_not_called_wrong() {
    let validators = Validators::start(4).await;
    let gateway = validators.gateway().await;
    for bundle in ["one", "two"] {
        assert_eq!(gateway.patiently("", bundle).await.0, 202);
    }
    let rival = draft(&validators, validators.chain.lock().included, 8);
    let query = format!("parent={}", rival.id());
    validators.script(holding(vec![rival], u16::MAX, None));
    until(async || {
        let (status, body) = gateway.post(&query, "on the rival").await;
        assert_eq!(status, 500, "{body}");
        body["detail"].to_string().contains("not seen on the relay chain").then_some(())
    })
    .await;
}
