//! A gateway that starts while validators hold a block that a retired key signed.

use crate::{
    lost_disks::{by_another_key, draft, holding, waiting_for},
    stand_in::{Answer, Gateway, Validators, ZEROS, no, until},
};
use lattice_client::{Code, Draft};
use lattice_protocol::Head;
use std::fs;
use tempfile::TempDir;

/// The first answer that is not "try again" to the bundle of [`first_block`].
async fn post_first(gateway: &Gateway) -> Answer {
    let post = async || gateway.post_as_is("", "\0\0\0\0\0\0\0\0").await;
    until(async || Some(post().await).filter(|answer| answer.0 != 503)).await
}

fn first_block(validators: &Validators) -> Draft {
    let origin = validators.chain.lock().included;
    draft(validators, origin, 8)
}

pub fn copy_of(gateway: &Gateway) -> TempDir {
    let copy = TempDir::new().unwrap();
    let mut cp = std::process::Command::new("cp");
    assert!(
        cp.arg("-a")
            .arg(gateway.data.path().join("."))
            .arg(copy.path())
            .status()
            .unwrap()
            .success()
    );
    copy
}

/// A gateway that has ended [`first_block`] as dropped, and a copy of its disk.
async fn dropped(validators: &Validators) -> (Gateway, TempDir) {
    validators.script(|_, path| {
        no(Code::UnknownProducer).filter(|_| matches!(path, ["hand-in" | "admission"]))
    });
    let (gateway, block) = (validators.gateway().await, first_block(validators));
    let query = format!("head={}&wait=final", block.header.body.head);
    let post = async || gateway.post_as_is(&query, "\0\0\0\0\0\0\0\0").await;
    let (_, end) = until(async || Some(post().await).filter(|answer| answer.0 == 410)).await;
    assert_eq!(end["stage"], "dropped");
    let copy = copy_of(&gateway);
    assert_eq!(fs::read_dir(copy.path().join("dead")).unwrap().count(), 1);
    (gateway, copy)
}

/// Nobody holds the block, or too few for it to be saved.
#[tokio::test]
async fn a_dropped_block_that_is_not_saved_does_not_hold_its_gateway_up() {
    for first_holder in [4, 3] {
        let validators = Validators::start(4).await;
        let (_gateway, disk) = dropped(&validators).await;
        let held = by_another_key(&validators, first_block(&validators));
        validators.script(holding(vec![held], first_holder, None));
        let restarted = validators.gateway_on(disk, None).await;
        assert_eq!(restarted.patiently("", "next").await.1["parent"], ZEROS);
    }
}

/// The block is held by all, or by one while another validator is down. The disk may be a backup.
#[tokio::test]
async fn a_dropped_block_that_may_be_saved_is_waited_for_until_it_is_posted_again_or_forced() {
    for (first_holder, down, is_forced) in
        [(0, None, false), (0, None, true), (2, Some(3), false), (2, Some(3), true)]
    {
        let validators = Validators::start(4).await;
        let (_gateway, disk) = dropped(&validators).await;
        let held = by_another_key(&validators, first_block(&validators));
        let usual = holding(vec![held.clone()], first_holder, None);
        validators.script(
            move |at, path| {
                if Some(at) == down { no(Code::Unavailable) } else { usual(at, path) }
            },
        );
        let restarted = validators.gateway_on(disk, is_forced.then_some(1)).await;
        let mut parent = ZEROS.to_owned();
        if !is_forced {
            waiting_for(&restarted, &held).await;
            validators.script(holding(vec![held.clone()], first_holder, None));
            parent = held.id().to_string();
            assert_eq!(post_first(&restarted).await.1["id"], parent);
        }
        assert_eq!(restarted.patiently("", "next").await.1["parent"], parent);
    }
}

/// The disk is from before the block was posted again, and saved under the present key.
#[tokio::test]
async fn a_dropped_block_that_is_held_under_a_producers_key_is_taken_up() {
    let validators = Validators::start(4).await;
    let ((_gateway, old_disk), saved) = (dropped(&validators).await, first_block(&validators));
    validators.script(holding(vec![saved.clone()], 0, None));
    let restored = validators.gateway_on(old_disk, None).await;
    assert_eq!(restored.patiently("", "next").await.1["parent"], saved.id().to_string());
}

/// Holders keep the first signature, so nothing tells this disk from an intact one.
#[tokio::test]
async fn an_old_disk_signs_no_sibling_of_a_dropped_block_that_was_posted_again() {
    let validators = Validators::start(4).await;
    let (gateway, old_disk) = dropped(&validators).await;
    let saved = by_another_key(&validators, first_block(&validators));
    validators.script(holding(vec![saved.clone()], 0, None));
    let again = format!("head={}", saved.header.body.head);
    let post = async || gateway.post_as_is(&again, "\0\0\0\0\0\0\0\0").await;
    until(async || (post().await.0 == 200).then_some(())).await;
    waiting_for(&validators.gateway_on(old_disk, None).await, &saved).await;
}

/// The disk is from before the drop, and the lists come while the block is still alive on it.
#[tokio::test]
async fn an_old_disk_signs_no_sibling_of_a_held_block_that_it_drops_after_its_start() {
    let validators = Validators::start(4).await;
    let saved = by_another_key(&validators, first_block(&validators));
    let refuse = |code, held: Vec<Draft>| {
        let usual = holding(held, 0, None);
        validators.script(move |at, path| match path {
            ["hand-in" | "admission"] => no(code),
            ["blocks", _] => no(Code::Unavailable),
            _ => usual(at, path),
        });
    };
    let query = format!("head={}", saved.header.body.head);
    let is_taken = async |gateway: &Gateway| {
        let post = async || gateway.post_as_is(&query, "\0\0\0\0\0\0\0\0").await;
        until(async || (post().await.0 == 200).then_some(())).await;
    };
    refuse(Code::Busy, Vec::new());
    let gateway = validators.gateway().await;
    is_taken(&gateway).await;
    let old_disk = copy_of(&gateway);

    refuse(Code::Busy, vec![saved.clone()]);
    let restored = validators.gateway_on(old_disk, None).await;
    until(async || (restored.get("/readyz").await.0 == 200).then_some(())).await;
    refuse(Code::UnknownProducer, vec![saved.clone()]);
    let status = format!("/v1/blocks/{}", saved.id());
    until(async || (restored.get(&status).await.1["stage"] == "dropped").then_some(())).await;
    waiting_for(&restored, &saved).await;
}

/// One holder is down, one lists the block, one never got it, and a liar denies it. Backers would
/// have it dropped at any time. The holder that was down comes back in the end.
#[tokio::test]
async fn an_old_disk_signs_no_sibling_of_a_queued_block_that_only_one_list_names() {
    let validators = Validators::start(4).await;
    let saved = by_another_key(&validators, first_block(&validators));
    let gateway = validators.gateway().await;
    let query = format!("head={}", saved.header.body.head);
    let post = async || gateway.post_as_is(&query, "\0\0\0\0\0\0\0\0").await;
    until(async || (post().await.0 == 200).then_some(())).await;
    let old_disk = copy_of(&gateway);

    let script = |down: Option<u16>| {
        let usual = holding(vec![saved.clone()], 2, None);
        validators.script(move |at, path| match path {
            ["hand-in" | "admission"] => no(Code::UnknownProducer),
            ["chains", _, "held"] if Some(at) == down => no(Code::Busy),
            ["blocks", _] => no(Code::Unavailable),
            _ => usual(at, path),
        });
    };
    script(Some(2));
    let restored = validators.gateway_on(old_disk, None).await;
    until(async || {
        let (status, body) = restored.post("", "next").await;
        assert_eq!(status, 503, "it went on: {body}");
        body["detail"].as_str()?.contains(&saved.id().to_string()).then_some(())
    })
    .await;
    script(None);
    let status = format!("/v1/blocks/{}", saved.id());
    until(async || (restored.get(&status).await.1["stage"] == "dropped").then_some(())).await;
    waiting_for(&restored, &saved).await;
}

#[tokio::test]
async fn an_invalid_sibling_does_not_keep_a_retired_keys_block_from_being_posted_again() {
    let validators = Validators::start(4).await;
    let (valid, mut invalid) = (first_block(&validators), first_block(&validators));
    invalid.header.body.head = Head([1; 32]);
    let held = [valid.clone(), invalid].map(|block| by_another_key(&validators, block));
    validators.script(holding(held.into(), 0, None));
    assert_eq!(post_first(&validators.gateway().await).await.1["id"], valid.id().to_string());
}

#[tokio::test]
async fn a_retired_keys_block_is_not_signed_anew_against_the_chains_terms() {
    for code in ["suspended", "too-large"] {
        let validators = Validators::start(4).await;
        let held = by_another_key(&validators, first_block(&validators));
        validators.script(holding(vec![held], 0, None));
        match code {
            "suspended" => validators.chain.lock().suspended = true,
            _ => validators.chain.lock().limits.bundle_bytes = 7,
        }
        let (_, body) = post_first(&validators.gateway().await).await;
        assert_eq!(body["code"], code, "{body}");
    }
}
