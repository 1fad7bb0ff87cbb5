//! A gateway that starts while validators hold a block that a retired key signed.

use crate::{
    lost_disks::{by_another_key, draft, holding},
    stand_in::{Answer, Gateway, Validators, ZEROS, assert_contested, no, until},
};
use axum::response::IntoResponse;
use lattice_client::{Code, Draft, wire::HandInStep};
use lattice_protocol::{Candidate, Head};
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
    // A record's name has its number, and then its kind.
    let is_a_drop = |it: fs::DirEntry| it.file_name().to_string_lossy().contains("0001-02");
    let log = gateway.data.path().join("log");
    until(async || fs::read_dir(&log).ok()?.flatten().any(is_a_drop).then_some(())).await;
    let copy = copy_of(&gateway);
    (gateway, copy)
}

/// The gateway has said that the parent is free. A restart does not take that back, whoever holds
/// the block and whoever is down.
#[tokio::test]
async fn a_dropped_block_does_not_hold_its_gateway_up() {
    for (first_holder, down) in [(4, None), (3, None), (0, None), (2, Some(3))] {
        let validators = Validators::start(4).await;
        let (_gateway, disk) = dropped(&validators).await;
        let held = by_another_key(&validators, first_block(&validators));
        let usual = holding(vec![held], first_holder, None);
        validators.script(
            move |at, path| {
                if Some(at) == down { no(Code::Unavailable) } else { usual(at, path) }
            },
        );
        let restarted = validators.gateway_on(disk, None).await;
        assert_eq!(restarted.patiently("", "next").await.1["parent"], ZEROS);
    }
}

/// The disk is from before the block was posted again, and stored under the present key.
#[tokio::test]
async fn a_dropped_block_that_is_held_under_a_producers_key_is_taken_up() {
    let validators = Validators::start(4).await;
    let ((_gateway, old_disk), saved) = (dropped(&validators).await, first_block(&validators));
    validators.script(holding(vec![saved.clone()], 0, None));
    let restored = validators.gateway_on(old_disk, None).await;
    assert_eq!(restored.patiently("", "next").await.1["parent"], saved.id().to_string());
}

/// The block was dropped, posted again and saved. Holders keep the first signature. The disk is
/// empty, or from before the drop, or from after it.
#[tokio::test]
async fn no_disk_signs_a_sibling_of_a_saved_block_that_a_retired_key_signed_first() {
    let validators = Validators::start(4).await;
    let earlier = validators.gateway().await;
    assert_eq!(post_first(&earlier).await.0, 202);
    let (before, (_gateway, after)) = (copy_of(&earlier), dropped(&validators).await);
    let saved = by_another_key(&validators, first_block(&validators));
    let usual = holding(vec![saved.clone()], 2, None);
    validators.script(move |at, path| match path {
        ["hand-in" | "admission"] => no(Code::UnknownProducer),
        ["chains", _, "held"] if at == 2 => no(Code::Busy),
        _ => usual(at, path),
    });
    validators.chain.lock().included = saved.tip();
    for disk in [TempDir::new().unwrap(), before, after] {
        let gateway = validators.gateway_on(disk, None).await;
        assert_contested(
            gateway.patiently(&format!("parent={ZEROS}"), "a sibling").await,
            saved.id(),
        );
        assert_eq!(gateway.patiently("", "next").await.1["parent"], saved.id().to_string());
    }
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

/// Bug 1625. The backup has the block queued, and is copied over the disk that has its end.
#[tokio::test]
async fn a_backup_hides_no_death() {
    let validators = Validators::start(4).await;
    let (block, earlier) = (first_block(&validators), validators.gateway().await);
    assert_eq!(post_first(&earlier).await.0, 202);
    let (backup, (_gateway, disk)) = (copy_of(&earlier), dropped(&validators).await);
    let mut cp = std::process::Command::new("cp");
    assert!(cp.arg("-a").arg(backup.path().join(".")).arg(disk.path()).status().unwrap().success());
    validators.script(|_, _| None);
    let gateway = validators.gateway_on(disk, None).await;
    assert_eq!(gateway.patiently("", "next").await.1["parent"], ZEROS);
    assert_eq!(gateway.get(&format!("/v1/blocks/{}", block.id())).await.1["stage"], "dropped");
}

/// Bug 1400. Lying backers show no holder the new signature, so all votes are for the retired key. The
/// block is then not called stored, whichever header they put beside those votes.
#[tokio::test]
async fn a_block_whose_new_signature_liars_have_withheld_is_not_called_stored() {
    let validators = Validators::start(4).await;
    let own = first_block(&validators);
    let retired = by_another_key(&validators, own.clone());
    let answer_with = |header: &Draft, votes: &Draft| {
        let net = validators.net();
        let saved = net.saved_as(votes.header.saving(), net.state.tick());
        let candidate = Candidate {
            header: header.header.clone(),
            saved,
            ..net.candidate(own.header.body.clone())
        };
        let line = serde_json::to_string(&HandInStep::Saved(Box::new(candidate))).unwrap() + "\n";
        let usual = holding(vec![retired.clone()], 0, None);
        validators.script(move |at, path| match path {
            ["hand-in"] => Some(line.clone().into_response()),
            _ => usual(at, path),
        });
    };
    let is_stored = async |gateway: &Gateway, wait_ms| {
        let path = format!("/v1/blocks/{}?until=backed&hint=true&wait_ms={wait_ms}", own.id());
        gateway.get(&path).await.1["stored"] == true
    };
    for (header, votes, is_true) in
        [(&own, &retired, false), (&retired, &retired, false), (&own, &own, true)]
    {
        answer_with(header, votes);
        let gateway = validators.gateway().await;
        assert_eq!(post_first(&gateway).await.0, 202);
        assert_eq!(is_stored(&gateway, if is_true { 60_000 } else { 3000 }).await, is_true);
    }
}
