//! Bug 197. Siblings can both be stored, so only the one that the relay chain takes is called saved.

use crate::{
    key_changes::copy_of,
    lost_disks::{draft, holding},
    stand_in::{Answer, Gateway, Validators, ZEROS, until},
};
use axum::{Json, response::IntoResponse};
use lattice_client::{
    Draft,
    wire::{BlockStatus, HandInStep, Stage},
};
use lattice_protocol::Entry;
use serde_json::json;
use std::{pin::pin, time::Duration};
use tokio::time::timeout;

const BUNDLE: &str = "\0\0\0\0\0\0\0\0";

fn siblings(validators: &Validators) -> [Draft; 2] {
    let origin = validators.chain.lock().included;
    [BUNDLE.len(), 9].map(|bytes| draft(validators, origin, bytes))
}

/// Everybody holds both, and backers give the first's certificate. The first `claimants` call it included.
fn store(validators: &Validators, both: &[Draft; 2], claimants: u16) {
    let header = both[0].header.body.clone();
    let certificate = HandInStep::Saved(Box::new(validators.net().candidate(header.clone())));
    let usual = holding(both.to_vec(), 0, None);
    validators.script(move |at, path| match path {
        ["hand-in"] => Some((serde_json::to_string(&certificate).unwrap() + "\n").into_response()),
        ["blocks", id] if at < claimants && *id == header.id().to_string() => {
            Some(Json(BlockStatus::new(&header, Stage::Included)).into_response())
        }
        // One alone has no proof of it.
        ["blocks", _, "stage"] if (at, claimants) == (0, 1) => Some(Json(()).into_response()),
        _ => usual(at, path),
    });
}

async fn post(gateway: &Gateway, wait: &str) -> Answer {
    let query = format!("parent={ZEROS}&{wait}");
    until(async || Some(gateway.post_as_is(&query, BUNDLE).await).filter(|it| it.0 != 503)).await
}

#[tokio::test]
async fn a_stored_block_is_called_saved_only_once_it_is_included() {
    let validators = Validators::start(4).await;
    let (gateway, both) = (validators.gateway().await, siblings(&validators));
    let events = format!("{}/v1/chains/chain-0/events?stages=true", gateway.url);
    let mut events = gateway.http.get(events).send().await.unwrap();
    assert_eq!(post(&gateway, "").await.0, 202);
    store(&validators, &both, 1);
    let read = format!("/v1/blocks/{}?until=backed&wait_ms=60000", both[0].id());
    let (_, status) = gateway.get(&read).await;
    assert!(status["stage"] == "backed" && status["stored"] == true, "{status}");
    assert_eq!(post(&gateway, "wait=saved&wait_ms=1500").await, (202, status));

    store(&validators, &both, 2);
    validators.chain.lock().included = both[0].tip();
    assert_eq!(post(&gateway, "wait=saved").await.0, 200);
    let mut text = String::new();
    while !text.contains("event: included") {
        text += str::from_utf8(&events.chunk().await.unwrap().unwrap()).unwrap();
    }
    let names = Vec::from_iter(text.lines().filter_map(|line| line.strip_prefix("event: ")));
    assert_eq!(names, ["received", "backed", "saved", "included"]);
}

/// Bug 4002.
#[tokio::test]
async fn a_post_gets_200_only_once_its_block_is_stored() {
    let validators = Validators::start(4).await;
    let (gateway, both) = (validators.gateway().await, siblings(&validators));
    let said = |(code, block): Answer| json!([code, block["id"], block["stored"]]);
    for wait in ["wait_ms=300", "wait=stored&wait_ms=0", "wait=received"] {
        assert_eq!(said(post(&gateway, wait).await), json!([202, both[0].id(), false]), "{wait}");
    }
    let query = format!("parent={ZEROS}");
    let mut plain = pin!(gateway.post_plainly(&query, BUNDLE));
    assert!(timeout(Duration::from_millis(300), &mut plain).await.is_err(), "it has not waited");
    store(&validators, &both, 0);
    assert_eq!(said(plain.await), json!([200, both[0].id(), true]));
    assert_eq!(said(post(&gateway, "wait=received").await), json!([202, both[0].id(), true]));
}

/// The disk has a block and its child queued. A run on another disk had the sibling saved.
#[tokio::test]
async fn nothing_is_built_on_a_queued_block_whose_sibling_is_saved() {
    for size in [4, 5] {
        let validators = Validators::start(size).await;
        let (earlier, both) = (validators.gateway().await, siblings(&validators));
        assert_eq!(post(&earlier, "").await.0, 202);
        let child = earlier.patiently("", "child").await.1["id"].as_str().unwrap().to_owned();
        let (disk, [own, saved]) = (copy_of(&earlier), &both);
        store(&validators, &both, 1);
        validators.chain.lock().included = saved.tip();

        let gateway = validators.gateway_on(disk, None).await;
        for query in [String::new(), format!("parent={child}")] {
            let (status, body) = gateway.post(&query, "next").await;
            assert_eq!(status, 503, "{body}");
        }
        assert_eq!(post(&gateway, "wait=saved&wait_ms=1500").await.0, 202);

        let mut net = validators.net();
        net.step(&net.commitments_due());
        net.step(&[Entry::Candidate(Box::new(net.candidate(saved.header.body.clone())))]);
        let ruled = net.approve(0);
        let proof = net.proof(&ruled, 0);
        validators.chain.lock().finalized = saved.tip();
        validators.script(move |_, path| {
            matches!(path, ["chains", _, "final", "1"]).then(|| Json(&proof).into_response())
        });
        assert_eq!(gateway.patiently("", "next").await.1["parent"], saved.id().to_string());
        for (id, end) in [(own.id().to_string(), "refused"), (child, "orphaned")] {
            let (_, status) = gateway.get(&format!("/v1/blocks/{id}")).await;
            assert_eq!(status["stage"], end);
            assert_eq!(status["lost_to"], saved.id().to_string());
        }
    }
}
