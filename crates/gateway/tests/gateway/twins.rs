//! A queue whose posts were repeated elsewhere with another stated time, and are final under other ids.

use crate::{
    archives::{expect_all_bundles, keep_only, settles_with, three_blocks},
    stand_in::{Gateway, PRODUCER, Validators, is_look, no, until},
};
use axum::{Json, response::IntoResponse};
use lattice_client::{Client, Code, Draft};
use lattice_protocol::{BlockId, Entry, Header, Proof, SignedHeader, SigningKey};
use lattice_relay::testing::chain;
use serde_json::{Value, json};
use std::fs;
use tempfile::tempdir;

pub fn twins_of(validators: &Validators, own: &[Proof]) -> Vec<Proof> {
    let (mut net, mut twins) = (validators.net(), Vec::<Proof>::new());
    net.step(&net.commitments_due());
    for (serial, Proof { header, .. }) in (0..).zip(own) {
        let parent = twins.last().map_or(BlockId::ZERO, |it| it.ruling.block);
        let twin = Header { parent, cpu_ms: Some(5), ..header.clone() };
        net.step(&[Entry::Candidate(Box::new(net.candidate(twin)))]);
        let ruled = net.approve(serial);
        twins.push(net.proof(&ruled, 0));
    }
    twins
}

/// Gives the first of the three blocks another body.
fn after_a_rival(blocks: &mut [Proof]) {
    let mut line = blocks[0].header.parent_line;
    for (Proof { header, .. }, body) in blocks.iter_mut().zip(["a rival", "b", "c"]) {
        *header = header.clone().lined(line, body.as_bytes());
        line = header.line;
    }
}

/// As [`keep_only`], but backers are too busy to judge a block.
pub fn finalize_only(validators: &Validators, tip: &Proof) {
    keep_only(validators, std::slice::from_ref(tip));
    let tip = tip.clone();
    validators.script(move |_, path| match path {
        [_, _, "final", at] if *at == tip.header.number.to_string() => {
            Some(Json(&tip).into_response())
        }
        [_, _, "final", at] if at.parse::<u64>().ok()? < tip.header.number => no(Code::Expired),
        _ => None,
    });
}

async fn stage_after(gateway: &Gateway, own: &Proof, before: &str) -> Value {
    let path = format!("/v1/blocks/{}", own.ruling.block);
    let is_new = |it: &Value| it["stage"].as_str().is_some_and(|stage| stage != before);
    until(async || Some(gateway.get(&path).await.1).filter(is_new)).await
}

/// Bug 1161.
#[tokio::test]
async fn the_children_of_a_twin_go_on_behind_it() {
    let (validators, gateway, _archive, own) = three_blocks().await;
    let twins = twins_of(&validators, &own);
    finalize_only(&validators, &twins[0]);
    let mut parent = json!(twins[0].ruling.block);
    for child in &own[1..] {
        let path = format!("/v1/blocks/{}", child.ruling.block);
        let status =
            until(async || Some(gateway.get(&path).await.1).filter(|it| it["parent"] == parent))
                .await;
        assert_eq!(
            json!([status["stage"], status["replaces"]]),
            json!(["received", child.ruling.block])
        );
        parent = status["id"].clone();
    }
    keep_only(&validators, &twins);
    for (child, twin) in own.iter().zip(&twins).skip(1) {
        let status = stage_after(&gateway, child, "received").await;
        assert_eq!(json!([status["stage"], status["id"]]), json!(["final", twin.ruling.block]));
    }
}

/// Bugs 1161 and 1163.
#[tokio::test]
async fn an_archive_has_its_own_bundles_under_their_twins_ids() {
    let (validators, gateway, _archive, own) = three_blocks().await;
    keep_only(&validators, &twins_of(&validators, &own));
    expect_all_bundles(&gateway).await;
}

/// Bug 4542. A new disk remembers as little as one that is 512 blocks further.
#[tokio::test]
async fn an_archive_knows_the_earlier_ids_of_its_final_blocks() {
    let (validators, first, archive, own) = three_blocks().await;
    let twins = twins_of(&validators, &own);
    keep_only(&validators, &twins);
    settles_with(&first, 0).await;
    let queue = first.data.path().join("queue");
    until(async || fs::read_dir(&queue).ok()?.next().is_none().then_some(())).await;
    finalize_only(&validators, &twins[2]);
    let copy = tempdir().unwrap();
    std::os::unix::fs::symlink(archive.path(), copy.path().join("import")).unwrap();
    let later = validators.gateway_with(tempdir().unwrap(), None, Some(copy.path().into())).await;
    let (old, new) = (own[0].ruling.block, twins[0].ruling.block);
    let read = async |part| {
        let path = format!("/v1/blocks/{old}{part}");
        until(async || Some(later.get(&path).await).filter(|it| it.0 != 503)).await
    };
    let (status, proof) = (read("").await.1, read("/proof").await.1);
    assert_eq!(
        json!([status["stage"], status["id"], status["replaces"]]),
        json!(["final", new, old])
    );
    assert_eq!(proof, json!(twins[0]));
    let repeat = later.patiently(&format!("parent={old}"), "b").await.1;
    assert_eq!(json!([repeat["stage"], repeat["id"]]), json!(["final", twins[1].ruling.block]));
}

/// Bug 1168.
#[tokio::test]
async fn a_repeat_on_a_twins_old_id_is_not_called_untaken() {
    let (validators, gateway, _archive, own) = three_blocks().await;
    finalize_only(&validators, &twins_of(&validators, &own[..1])[0]);
    let query = format!("current=true&parent={}", own[0].ruling.block);
    stage_after(&gateway, &own[0], "received").await;
    let (status, block) = gateway.patiently(&query, "b").await;
    assert_eq!((status, &block["header"]["line"]), (202, &json!(own[1].header.line)));
    validators.script(|_, path| no(Code::NotSynced).filter(|_| is_look(path)));
    let (status, body) = gateway.post(&query, "b").await;
    assert_eq!(
        json!([status, body["header"]["line"], body["at_least"]]),
        json!([202, own[1].header.line, true])
    );
    assert_eq!(gateway.post(&query, "d").await.0, 500);
}

/// Bug 1171.
#[tokio::test]
async fn a_queue_crosses_onto_the_tips_twin_although_earlier_proofs_have_expired() {
    let (validators, _gateway, _archive, own) = three_blocks().await;
    let (twins, key) = (twins_of(&validators, &own), SigningKey::new(&PRODUCER));
    keep_only(&validators, &twins[1..2]);
    // Bug 1182: the first block's file may be lost too.
    for lost in [0, 1] {
        let mut crossing = Client::new(validators.set.clone()).wait_arrival(&chain(0)).await;
        let mut parent = None;
        for (proof, bundle) in own.iter().zip(["a", "b", "c"]).skip(lost) {
            let header = SignedHeader::new(&validators.set, &key, proof.header.clone());
            let draft = Draft { header, bundle: bundle.into(), chain_updates: None, key: None };
            parent = Some(crossing.sign_again(&key, draft).await.header.body.parent);
        }
        assert_eq!(parent, Some(twins[1].ruling.block));
    }
}

/// Bug 1180.
#[tokio::test]
async fn the_same_bundle_after_a_dropped_parents_rival_is_no_twin() {
    let (validators, gateway, _archive, mut own) = three_blocks().await;
    validators.script(|_, path| {
        no(Code::WrongRules).filter(|_| matches!(path, ["hand-in" | "admission"]))
    });
    assert_eq!(stage_after(&gateway, &own[1], "received").await["stage"], "dropped");
    after_a_rival(&mut own);
    let finals = twins_of(&validators, &own);
    keep_only(&validators, &finals);
    // Either proof may come first, and each shows that it is lost.
    let end = stage_after(&gateway, &own[1], "dropped").await;
    assert!(finals[..2].iter().any(|it| end["lost_to"] == json!(it.ruling.block)), "{end}");
}

/// Bug 1526. Its deliveries hear of no end, so its own blocks are still alive.
#[tokio::test]
async fn a_repeat_on_a_queued_block_whose_twin_is_final_is_no_fork() {
    let (validators, gateway, _archive, own) = three_blocks().await;
    let twins = twins_of(&validators, &own);
    let proofs = twins.clone();
    validators.script(move |_, path| match path {
        [_, _, "final", at] => {
            Some(Json(proofs.get(at.parse::<usize>().ok()? - 1)?).into_response())
        }
        _ => None,
    });
    validators.chain.lock().included = twins[2].header.tip();
    validators.chain.lock().finalized = twins[2].header.tip();
    let (_, body) = gateway.patiently(&format!("parent={}", own[1].ruling.block), "c").await;
    assert_eq!(body["id"], json!(twins[2].ruling.block), "{body}");
}

/// Bug 1885. Only a reader brings the proof of the first block's rival, so the children end first.
#[tokio::test]
async fn a_losers_children_are_orphans_although_the_winning_line_has_their_bodies() {
    let (validators, gateway, _archive, own) = three_blocks().await;
    let mut line = own.clone();
    after_a_rival(&mut line);
    let line = twins_of(&validators, &line);
    let (rival, tip) = (line[0].ruling.block.to_string(), line[2].header.tip());
    let path = format!("/v1/blocks/{rival}/proof");
    let script = |shown: usize| {
        let (line, rival) = (line.clone(), rival.clone());
        validators.script(move |_, path| match path {
            ["blocks", id, "ruling"] if *id == rival => Some(Json(&line[0]).into_response()),
            [_, _, "final", at] if *at != "1" => {
                Some(Json(line[..shown].get(at.parse::<usize>().ok()? - 1)?).into_response())
            }
            _ => None,
        });
    };
    script(0);
    until(async || (gateway.get(&path).await.0 == 200).then_some(())).await;
    validators.chain.lock().included = tip;
    validators.chain.lock().finalized = tip;
    let metrics = async || {
        gateway.http.get(format!("{}/metrics", gateway.url)).send().await.ok()?.text().await.ok()
    };
    until(async || metrics().await.filter(|it| it.contains("final_number 3\n"))).await;
    script(3);
    for child in &own[1..] {
        let status = stage_after(&gateway, child, "received").await;
        assert!(status["stage"] == "orphaned" && status["lost_to"].is_string(), "{status}");
    }
}
