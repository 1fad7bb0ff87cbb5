//! A gateway's archive and pages of history, where validators say what a test wants.

use crate::stand_in::{Gateway, Validators, no, until};
use axum::{Json, response::IntoResponse};
use lattice_client::{Client, Code};
use lattice_http::{
    history::{FinalBlock, HistoryPage},
    wire::BlockStatus,
};
use lattice_protocol::{Entry, Header, Proof};
use lattice_relay::testing::chain;
use serde_json::{Value, json};
use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};
use tempfile::{TempDir, tempdir};

const HISTORY: &str = "/v1/chains/chain-0/history?bundles=true";

/// A gateway with three blocks in its queue, and the proofs that they will get.
pub async fn three_blocks() -> (Arc<Validators>, Gateway, TempDir, Vec<Proof>) {
    let (validators, archive) = (Validators::start(4).await, tempdir().unwrap());
    let folder = Some(archive.path().into());
    let gateway = validators.gateway_with(tempdir().unwrap(), None, folder).await;
    let (mut net, mut proofs) = (validators.net(), Vec::new());
    net.step(&net.commitments_due());
    for (serial, bundle) in (0..).zip(["a", "b", "c"]) {
        let status = gateway.patiently("", bundle).await.1;
        let header: Header = serde_json::from_value(status["header"].clone()).unwrap();
        net.step(&[Entry::Candidate(Box::new(net.candidate(header)))]);
        let ruled = net.approve(serial);
        proofs.push(net.proof(&ruled, 0));
    }
    (validators, gateway, archive, proofs)
}

/// The last of `kept` becomes the final tip. All bundles and all other proofs have expired.
pub fn keep_only(validators: &Validators, kept: &[Proof]) {
    let (tip, kept) = (kept.last().unwrap().header.tip(), kept.to_vec());
    validators.script(move |_, path| {
        let proof = match path {
            ["blocks", id, "ruling"] => kept.iter().find(|it| it.ruling.block.to_string() == *id),
            [_, _, "final", at] if at.parse::<u64>().unwrap() <= tip.number => {
                kept.iter().find(|it| it.header.number.to_string() == *at)
            }
            ["blocks", ..] => None,
            ["change", "barred"] => return Some(Json(false).into_response()),
            // A stale hand-in would have the gateway run the rules, and these blocks' heads are false.
            ["admission"] | [_, _, "rules"] => return no(Code::Stale),
            _ => return None,
        };
        proof.map(|it| Json(it).into_response()).or(no(Code::Expired))
    });
    let mut info = validators.chain.lock();
    (info.finalized, info.included) = (tip, tip);
}

pub async fn settles_with(gateway: &Gateway, lost: u64) {
    let lost = format!("archive_lost_blocks {lost}\n");
    until(async || {
        let answer = gateway.http.get(format!("{}/metrics", gateway.url)).send().await.ok()?;
        let text = answer.text().await.ok()?;
        let lines = ["final_number 3\n", "archive_behind_blocks 0\n", &lost];
        lines.iter().all(|line| text.contains(line)).then_some(())
    })
    .await;
}

/// All blocks that a follower gets after this number, and the status with which that ends.
async fn follow(gateway: &Gateway, mut after: Value) -> (Vec<Value>, u16) {
    let mut blocks = Vec::new();
    loop {
        let path = format!("{HISTORY}&after={after}");
        let answer = until(async || Some(gateway.get(&path).await).filter(|it| it.0 != 503));
        let (status, page) = answer.await;
        blocks.extend(page["blocks"].as_array().into_iter().flatten().cloned());
        after = page["next"].clone();
        if after.is_null() {
            return (blocks, status);
        }
    }
}

#[tokio::test]
async fn own_blocks_whose_proofs_expired_unseen_are_proven_by_their_child() {
    let (validators, gateway, _archive, proofs) = three_blocks().await;
    keep_only(&validators, &proofs[2..]);
    settles_with(&gateway, 0).await;
    let (blocks, end) = follow(&gateway, json!(0)).await;
    let parts = Vec::from_iter(blocks.iter().map(|it| [&it["bundle"], &it["proof"]]));
    assert_eq!((json!(parts), end), (json!([["61", null], ["62", null], ["63", proofs[2]]]), 200));
    let first = format!("/v1/blocks/{}", proofs[0].ruling.block);
    assert_eq!(gateway.get(&first).await.1["stage"], "final");
    assert_eq!(gateway.get(&format!("{first}/proof")).await.0, 410);
}

/// Bug 2870. Another producer has made the block, and a reader has had its proof fetched.
#[tokio::test]
async fn a_remembered_proof_does_not_hide_a_block_that_has_expired_since() {
    let (_, _, _, proofs) = three_blocks().await;
    let (validators, archive) = (Validators::start(4).await, tempdir().unwrap());
    let folder = Some(archive.path().into());
    let gateway = validators.gateway_with(tempdir().unwrap(), None, folder).await;
    let (first, info) =
        (format!("/v1/blocks/{}", proofs[0].ruling.block), validators.chain.lock().clone());
    keep_only(&validators, &proofs);
    *validators.chain.lock() = info;
    assert_eq!(gateway.get(&format!("{first}/proof")).await.0, 200);
    keep_only(&validators, &proofs[2..]);
    let (status, told) =
        until(async || Some(gateway.get(&first).await).filter(|it| it.0 != 503)).await;
    assert_eq!((status, &told["stage"]), (200, &json!("final")));
}

#[tokio::test]
async fn damage_is_repaired_or_is_a_gap_and_is_never_served() {
    let (validators, gateway, archive, proofs) = three_blocks().await;
    keep_only(&validators, &proofs);
    settles_with(&gateway, 0).await;
    let queue = gateway.data.path().join("queue");
    until(async || fs::read_dir(&queue).ok()?.next().is_none().then_some(())).await;
    let whole = follow(&gateway, json!(0)).await;
    assert_eq!((whole.0.len(), whole.1), (3, 200));

    let (proof, good) = (archive.path().join("final/0/2.json"), json!(proofs[1]));
    fs::write(&proof, json!(Proof { index: 1, ..proofs[1].clone() }).to_string()).unwrap();
    assert_eq!(follow(&gateway, json!(0)).await, whole);
    let kept = || serde_json::from_slice::<Value>(&fs::read(&proof).ok()?).ok();
    until(async || kept().filter(|it| *it == good)).await;
    settles_with(&gateway, 0).await;

    let id = proofs[1].ruling.block.to_string();
    let block = archive.path().join("blocks").join(&id[..3]).join(&id);
    fs::write(&block, fs::read_to_string(&block).unwrap().replace("\nb", "\nx")).unwrap();
    assert_eq!(follow(&gateway, json!(0)).await, (whole.0[..1].to_vec(), 410));
    assert_eq!(follow(&gateway, json!(2)).await, (whole.0[2..].to_vec(), 200));
    settles_with(&gateway, 1).await;
}

#[tokio::test]
async fn a_block_stays_in_the_queue_until_the_archive_can_take_it() {
    let (validators, gateway, archive, proofs) = three_blocks().await;
    let obstacle = archive.path().join("blocks");
    fs::write(&obstacle, "").unwrap();
    keep_only(&validators, &proofs);
    let why = async || gateway.get("/readyz").await.1["detail"].as_str()?.find("disk");
    until(why).await;
    assert_eq!(fs::read_dir(gateway.data.path().join("queue")).unwrap().count(), 3);
    fs::remove_file(obstacle).unwrap();
    settles_with(&gateway, 0).await;
    assert_eq!(follow(&gateway, json!(0)).await.0.len(), 3);
}

#[tokio::test]
async fn the_library_takes_no_page_with_a_gap_a_forgery_or_a_false_end() {
    let (validators, _gateway, _archive, proofs) = three_blocks().await;
    let forged = Proof { index: 1, ..proofs[0].clone() };
    let gap = vec![proofs[0].clone(), proofs[2].clone()];
    for lie in [Vec::new(), proofs[1..].to_vec(), gap, vec![forged]] {
        let truth = proofs.clone();
        validators.script(move |at, path| {
            let block = |it: &Proof| FinalBlock::new(it.header.clone(), Some(it.clone()));
            let blocks = if at == 0 { &lie } else { &truth }.iter().map(block).collect();
            let page = Json(HistoryPage { blocks, next: None });
            matches!(path, [_, _, "history"]).then(|| page.into_response())
        });
        for _ in 0..16 {
            let client = Client::new(validators.set.clone());
            assert_eq!(client.history(&chain(0), 0, 2).await.unwrap(), proofs[..2]);
        }
    }
}

fn block_file(archive: &Path, proof: &Proof) -> PathBuf {
    let id = proof.ruling.block.to_string();
    archive.join("blocks").join(&id[..3]).join(&id)
}

/// Writes an archive of the three blocks, with these bytes for their bundles.
pub fn write_archive(archive: &Path, proofs: &[Proof], bundles: [&str; 3]) {
    for (proof, bundle) in proofs.iter().zip(bundles) {
        let block = (block_file(archive, proof), format!("{}\n{bundle}", json!(proof.header)));
        let name = format!("final/0/{}.json", proof.header.number);
        for (path, text) in [block, (archive.join(name), json!(proof).to_string())] {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
    }
}

pub async fn expect_all_bundles(gateway: &Gateway) {
    settles_with(gateway, 0).await;
    let (blocks, end) = follow(gateway, json!(0)).await;
    let bundles = Vec::from_iter(blocks.iter().map(|it| &it["bundle"]));
    assert_eq!((json!(bundles), end), (json!(["61", "62", "63"]), 200));
}

/// Starts on an archive whose first block is damaged, and reads nothing until that is mended.
async fn expect_mending(validators: &Validators, archive: &Path, proofs: &[Proof]) {
    write_archive(archive, proofs, ["#", "b", "c"]);
    let gateway = validators.gateway_with(tempdir().unwrap(), None, Some(archive.into())).await;
    let first = block_file(archive, &proofs[0]);
    until(async || fs::read(&first).ok().filter(|it| it.ends_with(b"\na"))).await;
    expect_all_bundles(&gateway).await;
}

/// Bug 1004.
#[tokio::test]
async fn an_import_mends_damage_and_brings_none() {
    let ((validators, _, _, proofs), archive) = (three_blocks().await, tempdir().unwrap());
    keep_only(&validators, &proofs[2..]);
    write_archive(&archive.path().join("import"), &proofs, ["a", "#", "c"]);
    fs::write(archive.path().join("import/final/0/2.json"), "#").unwrap();
    expect_mending(&validators, archive.path(), &proofs).await;
    let proof = fs::read(archive.path().join("final/0/2.json")).unwrap();
    assert_eq!(serde_json::from_slice::<Proof>(&proof).unwrap(), proofs[1]);
}

fn keep_first_bundle(validators: &Validators, proofs: &[Proof]) {
    keep_only(validators, proofs);
    let first = proofs[0].clone();
    validators.script(move |_, path| match path {
        ["blocks", _] => Some(Json(BlockStatus::ruled(&first)).into_response()),
        ["blocks", _, "bundle"] => Some("a".into_response()),
        ["blocks", _, "ruling"] | [_, _, "final", "1"] => Some(Json(&first).into_response()),
        _ => None,
    });
}

/// Bug 1175.
#[tokio::test]
async fn a_damaged_bundle_in_an_import_still_proves_its_parent() {
    let ((validators, _, _, proofs), archive) = (three_blocks().await, tempdir().unwrap());
    keep_only(&validators, &proofs[2..]);
    write_archive(&archive.path().join("import"), &proofs, ["a", "#", "c"]);
    for number in [1, 2] {
        fs::remove_file(archive.path().join(format!("import/final/0/{number}.json"))).unwrap();
    }
    let gateway =
        validators.gateway_with(tempdir().unwrap(), None, Some(archive.path().into())).await;
    settles_with(&gateway, 1).await;
    let (blocks, end) = follow(&gateway, json!(0)).await;
    assert_eq!((blocks.len(), &blocks[0]["bundle"], end), (1, &json!("61"), 410));
}

/// Bug 1542.
#[tokio::test]
async fn a_lone_proof_in_an_import_still_proves_its_parent() {
    let ((validators, _, _, proofs), archive) = (three_blocks().await, tempdir().unwrap());
    keep_only(&validators, &proofs[2..]);
    let (source, folder) = (archive.path().join("import"), Some(archive.path().into()));
    write_archive(&source, &proofs, ["a", "b", "c"]);
    fs::remove_file(block_file(&source, &proofs[1])).unwrap();
    for (whole, kind) in [("final/0/1.json", "implied"), ("final/0/2.json", "alone.json")] {
        fs::rename(source.join(whole), source.join(whole).with_extension(kind)).unwrap();
    }
    let gateway = validators.gateway_with(tempdir().unwrap(), None, folder).await;
    until(async || fs::metadata(archive.path().join("final/0/1.implied")).ok()).await;
    settles_with(&gateway, 1).await;
    let (blocks, end) = follow(&gateway, json!(0)).await;
    assert_eq!((blocks.len(), &blocks[0]["bundle"], end), (1, &json!("61"), 410));
}

/// Bug 1545. Like a bad sector, a link to a folder opens, cannot be read, and can be replaced.
#[tokio::test]
async fn an_unreadable_file_is_fetched_again_or_else_counts_as_lost_and_is_kept() {
    for validators_have_it in [true, false] {
        let ((validators, _, _, proofs), archive) = (three_blocks().await, tempdir().unwrap());
        (if validators_have_it { keep_first_bundle } else { keep_only })(&validators, &proofs);
        write_archive(archive.path(), &proofs, ["a", "b", "c"]);
        let (first, folder) = (block_file(archive.path(), &proofs[0]), Some(archive.path().into()));
        fs::remove_file(&first).unwrap();
        std::os::unix::fs::symlink(".", &first).unwrap();
        let gateway = validators.gateway_with(tempdir().unwrap(), None, folder).await;
        if validators_have_it {
            until(async || fs::read(&first).ok()).await;
            expect_all_bundles(&gateway).await;
        } else {
            settles_with(&gateway, 1).await;
            assert!(first.is_symlink());
        }
    }
}

/// Bug 1170. An import of a damaged bundle leaves such a proof.
#[tokio::test]
async fn a_start_asks_again_for_the_bundle_of_a_lone_proof() {
    let ((validators, _, _, proofs), archive) = (three_blocks().await, tempdir().unwrap());
    keep_first_bundle(&validators, &proofs);
    write_archive(archive.path(), &proofs, ["#", "b", "c"]);
    let whole = archive.path().join("final/0/1.json");
    fs::rename(&whole, whole.with_extension("alone.json")).unwrap();
    let folder = Some(archive.path().into());
    expect_all_bundles(&validators.gateway_with(tempdir().unwrap(), None, folder).await).await;
}

/// Bug 1200.
#[tokio::test]
async fn damage_that_nobody_reads_is_mended_while_validators_have_the_bundle() {
    let ((validators, _, _, proofs), archive) = (three_blocks().await, tempdir().unwrap());
    keep_first_bundle(&validators, &proofs);
    expect_mending(&validators, archive.path(), &proofs).await;
}

/// Bug 1014.
#[tokio::test]
async fn blocks_are_not_given_up_before_the_tip_is_known() {
    let ((validators, _, _, proofs), archive) = (three_blocks().await, tempdir().unwrap());
    write_archive(archive.path(), &proofs, ["a", "b", "c"]);
    fs::remove_dir_all(archive.path().join("final")).unwrap();
    keep_only(&validators, &proofs[..2]);
    validators
        .script(|_, path| no(Code::Expired).filter(|_| matches!(path, [_, _, "final", "1" | "2"])));
    let folder = Some(archive.path().into());
    let gateway = validators.gateway_with(tempdir().unwrap(), None, folder).await;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    keep_only(&validators, &proofs[2..]);
    expect_all_bundles(&gateway).await;
}

/// Bug 1623.
#[tokio::test]
async fn an_import_goes_on_until_it_has_read_every_file() {
    let ((validators, _, _, proofs), archive) = (three_blocks().await, tempdir().unwrap());
    keep_only(&validators, &proofs[2..]);
    let source = archive.path().join("import");
    write_archive(&source, &proofs, ["a", "b", "c"]);
    let (file, aside) = (block_file(&source, &proofs[0]), source.join("aside"));
    fs::rename(&file, &aside).unwrap();
    fs::create_dir(&file).unwrap();
    let folder = Some(archive.path().into());
    let gateway = validators.gateway_with(tempdir().unwrap(), None, folder).await;
    until(async || archive.path().join("final/0/1.alone.json").exists().then_some(())).await;
    fs::remove_dir(&file).unwrap();
    fs::rename(aside, file).unwrap();
    expect_all_bundles(&gateway).await;
}

/// An import keeps such a block, since a child may yet prove it.
#[tokio::test]
async fn an_imported_block_without_a_proof_is_not_called_final() {
    let ((validators, _, _, proofs), archive) = (three_blocks().await, tempdir().unwrap());
    keep_only(&validators, &proofs[2..]);
    let (source, mut rivals) = (archive.path().join("import"), proofs.clone());
    rivals[1].header.cpu_ms = Some(5);
    rivals[1].ruling.block = rivals[1].header.id();
    for blocks in [&rivals, &proofs] {
        write_archive(&source, blocks, ["a", "b", "c"]);
    }
    let folder = Some(archive.path().into());
    let gateway = validators.gateway_with(tempdir().unwrap(), None, folder).await;
    expect_all_bundles(&gateway).await;
    for part in ["", "/proof"] {
        let path = format!("/v1/blocks/{}{part}", rivals[1].ruling.block);
        assert_eq!(gateway.get(&path).await.0, 410);
    }
}
