//! A gateway gives the end that it can show, and not a vaguer one.

use crate::{
    key_changes::copy_of,
    lost_disks::{draft, holding},
    stand_in::{Validators, no, until},
};
use axum::{Json, response::IntoResponse};
use lattice_client::{Code, wire::BlockStatus};
use lattice_protocol::{Entry, Header, PlaceWitness, StageProof};
use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// Every backer is too slow for the gateway's block, and that block or its sibling becomes final.
/// The proof is given only to a gateway that keeps asking, or has given up.
async fn end_of_a_slow_block(wins: bool) -> String {
    let validators = Validators::start(4).await;
    let gateway = validators.gateway().await;
    let block = gateway.patiently("", "slow").await.1;
    let own: Header = serde_json::from_value(block["header"].clone()).unwrap();
    let winner = if wins { own } else { own.clone().lined(own.parent_line, b"a rival") };
    let mut net = validators.net();
    net.step(&net.commitments_due());
    net.step(&[Entry::Candidate(Box::new(net.candidate(winner.clone())))]);
    let ruled = net.approve(0);
    let proof = net.proof(&ruled, 0);

    let refusals = Arc::new(AtomicUsize::new(0));
    let counted = refusals.clone();
    validators.script(move |_, path| {
        counted.fetch_add(matches!(path, ["hand-in"] | [_, _, "final", _]).into(), Relaxed);
        no(Code::TooSlow).filter(|_| path == ["hand-in"])
    });
    {
        let mut chain = validators.chain.lock();
        (chain.finalized, chain.included) = (winner.tip(), winner.tip());
    }
    let path = format!("/v1/blocks/{}", block["id"].as_str().unwrap());
    let stage = async || gateway.get(&path).await.1["stage"].as_str().map(String::from);
    let end = async || stage().await.filter(|stage| stage != "received");
    until(async || (end().await.is_some() || refusals.load(Relaxed) > 16).then_some(())).await;
    validators.script(move |_, path| match path {
        ["hand-in"] => no(Code::TooSlow),
        ["chains", _, "final", "1"] => Some(Json(&proof).into_response()),
        _ => None,
    });
    until(end).await
}

#[tokio::test]
async fn a_slow_block_that_has_lost_is_refused_while_the_proof_exists() {
    assert_eq!(end_of_a_slow_block(false).await, "refused");
}

#[tokio::test]
async fn a_slow_block_that_has_won_is_final_while_the_proof_exists() {
    assert_eq!(end_of_a_slow_block(true).await, "final");
}

/// Bugs 1022 and 1023.
#[tokio::test]
async fn a_block_that_its_backers_find_too_slow_is_dropped_and_frees_its_parent() {
    let validators = Validators::start(4).await;
    let gateway = validators.gateway().await;
    let blocks = [gateway.patiently("", "slow").await.1, gateway.patiently("", "child").await.1];
    validators.script(|_, path| no(Code::TooSlow).filter(|_| path == ["hand-in"]));
    for block in blocks {
        let path = format!("/v1/blocks/{}", block["id"].as_str().unwrap());
        until(async || (gateway.get(&path).await.1["stage"] == "dropped").then_some(())).await;
    }
    let (status, light) = gateway.patiently("", "light").await;
    assert_eq!((status, light["number"].as_u64()), (202, Some(1)));
}

/// Bug 1626. Its disk may be old, so it offers the block again. Nothing may rest on that.
#[tokio::test]
async fn a_restart_builds_nothing_on_a_block_that_was_too_slow() {
    let validators = Validators::start(4).await;
    let (gateway, origin) = (validators.gateway().await, validators.chain.lock().included);
    let slow = draft(&validators, origin, 8);
    let backers_say = |code| {
        let usual = holding(vec![slow.clone()], 0, None);
        validators
            .script(move |at, path| if path == ["hand-in"] { no(code) } else { usual(at, path) });
    };
    until(async || (gateway.post_as_is("", "\0\0\0\0\0\0\0\0").await.0 == 202).then_some(())).await;
    backers_say(Code::TooSlow);
    let path = format!("/v1/blocks/{}?hint=true", slow.id());
    until(async || (gateway.get(&path).await.1["stage"] == "dropped").then_some(())).await;
    let mut disk = copy_of(&gateway);
    for query in [String::new(), format!("parent={}", origin.id)] {
        backers_say(Code::Busy);
        let restarted = validators.gateway_on(disk, None).await;
        until(async || (restarted.get(&path).await.1["stage"] == "received").then_some(())).await;
        disk = copy_of(&restarted);
        let (status, body) = restarted.post(&query, "light").await;
        assert_eq!(status, 503, "{body}");
        backers_say(Code::TooSlow);
        assert_eq!(restarted.patiently(&query, "light").await.1["number"], 1);
    }
}

/// Bug 4743.
#[tokio::test]
async fn a_lapse_that_a_reader_is_told_of_is_kept_whoever_made_the_block() {
    let validators = Validators::start(4).await;
    let mut net = validators.net();
    net.step(&net.commitments_due());
    let serial = net.include(&lattice_relay::testing::chain(0));
    let ruled = net.lapse(serial);
    let proof = net.proof(&ruled, 0);
    let (id, witness) = (proof.ruling.block, PlaceWitness::Ruling(proof.clone().into()));
    let stage = StageProof { header: proof.header.clone(), place: ruled.ruled[0].place(), witness };
    validators.script(move |_, path| match path {
        ["blocks", _, "ruling"] => Some(Json(&proof).into_response()),
        ["blocks", _, "stage"] => Some(Json(&stage).into_response()),
        ["blocks", _] => Some(Json(BlockStatus::ruled(&proof)).into_response()),
        _ => None,
    });
    for part in ["/ruling", ""] {
        let (gateway, path) = (validators.gateway().await, format!("/v1/blocks/{id}{part}"));
        let told = until(async || Some(gateway.get(&path).await).filter(|it| it.0 != 503)).await;
        assert!(told.0 == 200 && gateway.data.path().join("lapse-1").exists(), "{part}: {told:?}");
    }
}
