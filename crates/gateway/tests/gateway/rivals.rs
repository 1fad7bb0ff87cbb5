//! A gateway that starts with a block queued, while validators hold a sibling of it.

use crate::{
    key_changes::copy_of,
    lost_disks::{by_another_key, draft, holding, waiting_for},
    stand_in::{Gateway, Validators, no, until},
};
use axum::{Json, response::IntoResponse};
use lattice_client::{Code, Draft};
use lattice_protocol::Head;
use std::sync::Arc;
use tempfile::TempDir;

struct Case {
    validators: Arc<Validators>,
    /// It has `own` queued, and `child` on top of that.
    disk: TempDir,
    own: Draft,
    child: String,
    rival: Draft,
    _earlier: Gateway,
}

async fn case() -> Case {
    case_among(4).await
}

async fn case_among(size: u16) -> Case {
    let validators = Validators::start(size).await;
    let origin = validators.chain.lock().included;
    let (own, rival) = (draft(&validators, origin, 8), draft(&validators, origin, 9));
    let gateway = validators.gateway().await;
    let query = format!("head={}", own.header.body.head);
    let post = async || gateway.post_as_is(&query, "\0\0\0\0\0\0\0\0").await;
    until(async || (post().await.0 == 200).then_some(())).await;
    let child = gateway.patiently("", "child").await.1["id"].as_str().unwrap().to_owned();
    Case { disk: copy_of(&gateway), validators, own, child, rival, _earlier: gateway }
}

/// Each block is listed by the validators from its number on, and its bundle is served. Validator
/// `down` gives no list.
fn hold(validators: &Validators, blocks: &[(&Draft, u16)], down: Option<u16>) {
    let blocks = Vec::from_iter(blocks.iter().map(|&(block, first)| (block.clone(), first)));
    let usual = holding(blocks.iter().map(|(block, _)| block.clone()).collect(), 0, None);
    validators.script(move |at, path| match path {
        ["chains", _, "held"] if Some(at) == down => no(Code::Unavailable),
        ["chains", _, "held"] => {
            let held = blocks.iter().filter(|(_, first)| at >= *first);
            Some(Json(Vec::from_iter(held.map(|(block, _)| &block.header))).into_response())
        }
        _ => usual(at, path),
    });
}

async fn next_parent(gateway: &Gateway) -> String {
    gateway.patiently("", "next").await.1["parent"].as_str().unwrap().to_owned()
}

/// Returns once the gateway names `block` as what it waits for, with its queue as it was.
async fn names(gateway: &Gateway, block: &Draft) {
    until(async || {
        let (status, body) = gateway.post("", "next").await;
        assert_eq!(status, 503, "it went on: {body}");
        let queued = std::fs::read_dir(gateway.data.path().join("queue")).unwrap().count();
        assert_eq!(queued, 2, "it has handed its blocks in");
        let reason = body["detail"].as_str()?;
        (reason.contains(&block.id().to_string()) && reason.contains("--force-block 3"))
            .then_some(())
    })
    .await;
}

/// Nobody lists the queued block, or a liar does and serves its bundle.
#[tokio::test]
async fn a_queued_block_gives_way_to_its_saved_sibling() {
    for first_holder in [4, 3] {
        let Case { validators, disk, own, child, rival, .. } = case().await;
        hold(&validators, &[(&own, first_holder), (&rival, 0)], None);
        let gateway = validators.gateway_on(disk, None).await;
        assert_eq!(next_parent(&gateway).await, rival.id().to_string());
        for id in [own.id().to_string(), child] {
            assert_eq!(gateway.get(&format!("/v1/blocks/{id}")).await.1["stage"], "dropped");
        }
    }
}

#[tokio::test]
async fn a_queued_block_gives_way_to_a_sibling_that_a_retired_key_signed_first() {
    let Case { validators, disk, rival, .. } = case().await;
    let rival = by_another_key(&validators, rival);
    hold(&validators, &[(&rival, 2)], Some(2));
    let gateway = validators.gateway_on(disk, None).await;
    names(&gateway, &rival).await;
    hold(&validators, &[(&rival, 2)], None);
    waiting_for(&gateway, &rival).await;
}

/// Backers would refuse it at once, and the gateway would then say `dropped`.
#[tokio::test]
async fn a_queued_block_is_not_handed_in_while_a_sibling_is_in_doubt() {
    let Case { validators, disk, child, rival, .. } = case().await;
    let usual = holding(vec![rival.clone()], 0, Some(Code::Unavailable));
    validators.script(move |at, path| match path {
        ["hand-in" | "admission"] => no(Code::UnknownProducer),
        _ => usual(at, path),
    });
    let gateway = validators.gateway_on(disk, None).await;
    names(&gateway, &rival).await;
    validators.script(holding(vec![rival], 0, Some(Code::Unavailable)));
    let forced = validators.gateway_on(copy_of(&gateway), Some(3)).await;
    assert_eq!(next_parent(&forced).await, child);
}

/// The one list may be a liar's, or that of one of its two honest holders.
#[tokio::test]
async fn one_list_with_a_queued_block_does_not_decide_against_its_sibling() {
    let Case { validators, disk, own, child, rival, .. } = case().await;
    hold(&validators, &[(&own, 2), (&rival, 0)], Some(2));
    let gateway = validators.gateway_on(disk, None).await;
    names(&gateway, &own).await;
    hold(&validators, &[(&own, 2), (&rival, 0)], None);
    assert_eq!(next_parent(&gateway).await, child);
}

#[tokio::test]
async fn a_sibling_that_is_invalid_or_invented_does_not_cost_a_queued_block_its_place() {
    for is_invented in [false, true] {
        let Case { validators, disk, child, mut rival, .. } = case().await;
        if !is_invented {
            rival.header.body.head = Head([1; 32]);
        }
        let first_holder = if is_invented { 3 } else { 0 };
        hold(&validators, &[(&by_another_key(&validators, rival), first_holder)], None);
        assert_eq!(next_parent(&validators.gateway_on(disk, None).await).await, child);
    }
}

/// Bug 213. Backers spread even a block that they refuse, so the queued one may be about to end.
#[tokio::test]
async fn the_doubt_about_a_retired_keys_sibling_counts_although_the_queued_block_is_widely_held() {
    let Case { validators, disk, own, rival, .. } = case().await;
    let rival = by_another_key(&validators, rival);
    hold(&validators, &[(&own, 0), (&rival, 2)], Some(2));
    names(&validators.gateway_on(disk, None).await, &rival).await;
}

/// Say that only the sibling was called saved. The lists are the same if only the queued block was.
#[tokio::test]
#[should_panic(expected = "it went on with its queued block")] // Open bug 197.
async fn a_widely_held_queued_block_gives_way_to_its_saved_sibling() {
    let Case { validators, disk, own, child, rival, .. } = case().await;
    hold(&validators, &[(&own, 0), (&rival, 0)], None);
    let parent = next_parent(&validators.gateway_on(disk, None).await).await;
    assert!(parent != child, "it went on with its queued block");
}

/// Among five, two are more than can be liars, but it takes three chunks to rebuild a block.
#[tokio::test]
async fn a_queued_block_with_too_few_chunks_does_not_pass_for_widely_held() {
    let Case { validators, disk, own, rival, .. } = case_among(5).await;
    hold(&validators, &[(&own, 3), (&rival, 0)], Some(0));
    let gateway = validators.gateway_on(disk, None).await;
    names(&gateway, &own).await;
    hold(&validators, &[(&own, 3), (&rival, 0)], None);
    assert_eq!(next_parent(&gateway).await, rival.id().to_string());
}

/// Validators do not keep the rules of final blocks, so such a sibling may never be run.
#[tokio::test]
async fn the_wait_for_a_sibling_ends_when_its_number_is_final() {
    let Case { validators, disk, rival, .. } = case().await;
    validators.script(holding(vec![rival.clone()], 0, Some(Code::Unavailable)));
    let gateway = validators.gateway_on(disk, None).await;
    names(&gateway, &rival).await;
    let tip = rival.header.body.tip();
    validators.chain.lock().included = tip;
    validators.chain.lock().finalized = tip;
    until(async || {
        let reason = gateway.get("/readyz").await.1["detail"].to_string();
        (!reason.contains("a sibling of one in its queue")).then_some(())
    })
    .await;
}
