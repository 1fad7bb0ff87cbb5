//! Bug 326. A slow backer spreads a block only after a gateway that has lost its disk has started.

use crate::{
    lost_disks::{by_another_key, draft, holding},
    stand_in::{Gateway, Validators, ZEROS, until},
};
use axum::{Json, response::IntoResponse};
use lattice_client::{Code, Draft};
use lattice_protocol::Entry;
use std::sync::Arc;

async fn started() -> (Arc<Validators>, Gateway, Draft) {
    let validators = Validators::start(4).await;
    let gateway = validators.gateway().await;
    until(async || (gateway.get("/readyz").await.0 == 200).then_some(())).await;
    let block = draft(&validators, validators.chain.lock().included, 8);
    (validators, gateway, block)
}

async fn read(gateway: &Gateway, block: &Draft) -> serde_json::Value {
    gateway.get(&format!("/v1/blocks/{}?wait_ms=100", block.id())).await.1
}

async fn queued(gateway: &Gateway) -> serde_json::Value {
    gateway.get("/v1/status").await.1["queue"]["blocks"].clone()
}

#[tokio::test]
async fn a_late_block_and_its_child_are_taken_up_when_a_reader_asks() {
    let (validators, gateway, first) = started().await;
    let second = draft(&validators, first.tip(), 8);
    validators.script(holding(vec![first.clone(), second.clone()], 0, None));
    until(async || {
        assert_eq!(read(&gateway, &first).await["stage"], "received");
        (queued(&gateway).await == 2).then_some(())
    })
    .await;
    assert_eq!(gateway.patiently("", "next").await.1["parent"], second.id().to_string());
}

#[tokio::test]
async fn a_late_block_is_taken_up_when_a_post_names_it() {
    let (validators, gateway, block) = started().await;
    validators.script(holding(vec![block.clone()], 0, None));
    let (status, body) = gateway.patiently(&format!("parent={}", block.id()), "next").await;
    assert_eq!(status, 202, "{body}");
}

#[tokio::test]
async fn a_late_block_that_too_few_hold_is_called_unknown() {
    let (validators, gateway, block) = started().await;
    validators.script(holding(vec![block.clone()], 3, Some(Code::UnknownBlock)));
    until(async || (read(&gateway, &block).await["code"] == "unknown-block").then_some(())).await;
    let (_, body) = gateway.patiently(&format!("parent={}", block.id()), "next").await;
    assert_eq!(body["code"], "unknown-parent");
}

#[tokio::test]
async fn a_late_block_whose_sibling_is_final_is_called_refused() {
    let (validators, gateway, block) = started().await;
    let winner = draft(&validators, validators.chain.lock().included, 9);
    let mut net = validators.net();
    net.step(&net.commitments_due());
    net.step(&[Entry::Candidate(Box::new(net.candidate(winner.header.body.clone())))]);
    let ruled = net.approve(0);
    let (proof, usual) = (net.proof(&ruled, 0), holding(vec![block.clone()], 0, None));
    validators.script(move |at, path| match path {
        ["chains", _, "final", "1"] => Some(Json(&proof).into_response()),
        _ => usual(at, path),
    });
    {
        let mut chain = validators.chain.lock();
        (chain.finalized, chain.included) = (winner.tip(), winner.tip());
    }
    until(async || (read(&gateway, &block).await["stage"] == "refused").then_some(())).await;
}

/// Liars have signed one, and the holders of the other are out of reach.
#[tokio::test]
async fn a_late_block_that_cannot_be_taken_up_holds_up_no_post() {
    for is_forged in [true, false] {
        let (validators, gateway, block) = started().await;
        let block = if is_forged { by_another_key(&validators, block) } else { block };
        validators.script(holding(vec![block.clone()], 0, (!is_forged).then_some(Code::Busy)));
        for _ in 0..30 {
            assert_eq!(read(&gateway, &block).await["stage"], "received");
        }
        assert_eq!(gateway.post("", "next").await.1["parent"], ZEROS);
    }
}
