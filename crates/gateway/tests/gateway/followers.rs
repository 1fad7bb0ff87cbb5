//! How an archive is filled from far away and from a source, and what it says meanwhile.

use crate::{
    archives::{keep_only, settles_with, three_blocks, write_archive},
    stand_in::{Gateway, Validators, ZEROS, no, until},
};
use axum::{Json, Router, body::Body, extract::Query, response::IntoResponse};
use lattice_client::Code;
use lattice_gateway::Following;
use lattice_http::{
    history::{FinalBlock, HistoryPage},
    wire::BlockStatus,
};
use lattice_protocol::{Entry, Header, Proof};
use lattice_relay::testing::chain;
use parking_lot::Mutex;
use std::{collections::BTreeMap, fs, sync::Arc};
use tempfile::tempdir;
use tokio::net::TcpListener;

const BLOCKS: usize = 24;

async fn follower(validators: &Validators, source: Option<String>) -> Gateway {
    let (listener, data) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), tempdir().unwrap());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let folders = [data.path().into(), data.path().join("archive")];
    let of = (validators.set.clone(), chain(0));
    tokio::spawn(Following { source }.serve(of, folders, listener.into()));
    Gateway { url, http: reqwest::Client::builder().no_proxy().build().unwrap(), data }
}

fn page(proofs: &[Proof]) -> HistoryPage {
    let blocks = proofs.iter().map(|it| FinalBlock::new(it.header.clone(), Some(it.clone())));
    HistoryPage { blocks: blocks.collect(), next: None }
}

/// Validators who give the first proof singly, and those from `first` on only as a page. They give no
/// bundle, each of which is "a", until all are asked for at once.
async fn paging_validators(first: usize) -> (Arc<Validators>, Vec<Proof>) {
    let validators = Validators::start(4).await;
    let (mut net, mut proofs) = (validators.net(), Vec::new());
    let chunk_root = lattice_client::chunk_root_among(4, b"a");
    net.step(&net.commitments_due());
    for serial in 0..BLOCKS as lattice_protocol::Serial {
        net.tick(1);
        net.step(&net.commitments_due());
        let header = Header { bundle_bytes: 1, chunk_root, ..net.header(&chain(0), serial) };
        net.step(&[Entry::Candidate(Box::new(net.candidate(header)))]);
        let ruled = net.approve(serial);
        proofs.push(net.proof(&ruled, 0));
    }
    let (all, asked) = (proofs.clone(), Mutex::new(std::collections::BTreeSet::new()));
    let all_asked = tokio::sync::watch::Sender::new(false);
    validators.script(move |_, path| match path {
        [_, _, "final", "1"] => Some(Json(&all[0]).into_response()),
        [_, _, "history"] => Some(Json(page(&all[first - 1..])).into_response()),
        ["blocks", id] => {
            let proof = all.iter().find(|it| it.ruling.block.to_string() == *id)?;
            Some(Json(BlockStatus::ruled(proof)).into_response())
        }
        ["blocks", id, "bundle"] => {
            asked.lock().insert(id.to_string());
            all_asked.send_replace(asked.lock().len() == BLOCKS);
            let mut all_asked = all_asked.subscribe();
            let late = async move { all_asked.wait_for(|&yes| yes).await.map(|_| "a") };
            Some(Body::from_stream(futures::stream::once(late)).into_response())
        }
        _ => None,
    });
    let tip = proofs[BLOCKS - 1].header.tip();
    let mut info = validators.chain.lock();
    (info.finalized, info.included) = (tip, tip);
    drop(info);
    (validators, proofs)
}

/// Bug 4008.
#[tokio::test]
async fn a_follower_takes_proofs_by_pages_and_many_bundles_at_once() {
    let (validators, _) = paging_validators(1).await;
    let follower = follower(&validators, None).await;
    let kept = || fs::read_dir(follower.data.path().join("archive/final/0")).ok();
    let is_whole =
        |name: &str| name.strip_suffix(".json").is_some_and(|it| it.parse::<u64>().is_ok());
    let whole =
        || Some(kept()?.flatten().filter(|it| is_whole(&it.file_name().to_string_lossy())).count());
    until(async || whole().filter(|count| *count == BLOCKS)).await;
}

/// Bug 4008.
#[tokio::test]
async fn a_standbys_events_come_by_pages() {
    let (validators, proofs) = paging_validators(2).await;
    let gateway = validators.gateway().await;
    until(async || (gateway.get("/readyz").await.0 == 200).then_some(())).await;
    let url = format!("{}/v1/chains/chain-0/events?after=0", gateway.url);
    let (mut events, mut text) = (gateway.http.get(url).send().await.unwrap(), String::new());
    while !text.contains(&format!("id: {BLOCKS}\n")) {
        text += str::from_utf8(&events.chunk().await.unwrap().expect("it goes on")).unwrap();
    }
    let statuses = text.lines().filter_map(|line| line.strip_prefix("data: "));
    let ids = statuses.map(|json| serde_json::from_str::<BlockStatus>(json).unwrap().id);
    assert_eq!(Vec::from_iter(ids), Vec::from_iter(proofs.iter().map(|it| it.ruling.block)));
}

fn with_bundles(proofs: &[Proof]) -> Vec<FinalBlock> {
    let with = |(block, bundle): (_, &'static str)| FinalBlock { bundle: bundle.into(), ..block };
    page(proofs).blocks.into_iter().zip(["a", "b", "c"]).map(with).collect()
}

/// A source of these blocks. While `fault` is set, it says that in the place of the bundle of block `bad`,
/// and also of the header if that is block 1 or the source is busy.
async fn source(blocks: Vec<FinalBlock>, bad: u64, fault: Arc<Mutex<Option<Code>>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let answer = async move |Query(query): Query<BTreeMap<String, String>>| {
        let after: usize = query.get("after").map_or(0, |it| it.parse().unwrap());
        let fault = fault
            .lock()
            .filter(|it| bad == 1 || *it == Code::Busy || query.contains_key("bundles"));
        let is_sound = |it: &FinalBlock| fault.is_none() || it.header.number != bad;
        let blocks = Vec::from_iter(blocks[after..].iter().cloned().take_while(is_sound));
        let refusal = fault.filter(|_| blocks.is_empty()).and_then(no);
        refusal.unwrap_or(Json(HistoryPage { blocks, next: None }).into_response())
    };
    tokio::spawn(lattice_http::server::serve(listener, Router::new().fallback(answer)));
    url
}

/// Bugs 4012 and 4322. Only the tip has a proof, and the source has made up a rival of the first block.
#[tokio::test]
async fn a_sources_blocks_without_proofs_are_served_only_if_the_tip_leads_to_them() {
    let (validators, _, _, proofs) = three_blocks().await;
    keep_only(&validators, &proofs[2..]);
    let mut blocks = with_bundles(&proofs);
    (blocks[0].proof, blocks[1].proof) = (None, None);
    let mut forged = blocks.clone();
    forged[0].header.cpu_ms = Some(5);
    let play = async |blocks: Vec<FinalBlock>, bad, expected| {
        let paths =
            Vec::from_iter(blocks.iter().map(|it| format!("/v1/blocks/{}/bundle", it.header.id())));
        let url = source(blocks, bad, Arc::new(Mutex::new(Some(Code::Expired)))).await;
        let follower = follower(&validators, Some(url)).await;
        settles_with(&follower, 1).await;
        let status = async |path| {
            until(async || Some(follower.get(path).await.0).filter(|it| *it != 503)).await
        };
        assert_eq!([status(&paths[0]).await, status(&paths[1]).await], expected);
    };
    tokio::join!(play(forged, 0, [410, 200]), play(blocks, 2, [200, 410]));
}

/// Bugs 4012 and 4026.
#[tokio::test]
async fn a_sources_bad_file_is_passed_over_and_is_not_denied_until_the_source_denies_it() {
    let (validators, _, _, proofs) = three_blocks().await;
    keep_only(&validators, &proofs[2..]);
    let play = async |later: Option<Code>, lost, status| {
        let first = Arc::new(Mutex::new(Some(Code::Unavailable)));
        let url = source(with_bundles(&proofs), 1, first.clone()).await;
        let follower = follower(&validators, Some(url)).await;
        let statuses = async |number: usize| {
            let id = format!("/v1/blocks/{}", proofs[number - 1].ruling.block);
            let number = format!("/v1/chains/chain-0/final/{number}");
            let paths = [format!("{id}/bundle"), format!("{id}/proof"), id, number];
            futures::future::join_all(paths.iter().map(async |it| follower.get(it).await.0)).await
        };
        settles_with(&follower, 1).await;
        assert_eq!([statuses(1).await, statuses(2).await], [[503; 4], [200; 4]]);
        *first.lock() = later;
        let decided = until(async || Some(statuses(1).await).filter(|it| !it.contains(&503))).await;
        assert_eq!(decided, [status; 4]);
        settles_with(&follower, lost).await;
    };
    tokio::join!(play(None, 0, 200), play(Some(Code::Expired), 1, 410));
}

/// Bugs 4460 and 4462. The source gives a block without a proof, and falls silent before its child.
#[tokio::test]
async fn a_source_that_goes_down_in_mid_copy_causes_no_denial() {
    let (validators, _, _, proofs) = three_blocks().await;
    keep_only(&validators, &proofs[2..]);
    let (mut blocks, fault) = (with_bundles(&proofs), Arc::new(Mutex::new(Some(Code::Busy))));
    blocks[0].proof = None;
    let follower = follower(&validators, Some(source(blocks, 2, fault.clone()).await)).await;
    let reads = ["history?after=0", "rules?number=1", &format!("rules?number=1&hash={ZEROS}")];
    let statuses = async || {
        let status = async |it| follower.get(&format!("/v1/chains/chain-0/{it}")).await.0;
        futures::future::join_all(reads.map(status)).await
    };
    settles_with(&follower, 3).await;
    assert_eq!(statuses().await, [503; 3]);
    *fault.lock() = None;
    let decided = until(async || Some(statuses().await).filter(|it| !it.contains(&503))).await;
    assert_eq!(decided, [200, 200, 409]);
}

/// Bug 4044. Like a disk that hangs, a pipe neither gives bytes nor fails.
#[tokio::test]
async fn an_archive_that_hangs_is_not_ready_and_holds_no_reader() {
    let ((validators, _, _, proofs), archive) = (three_blocks().await, tempdir().unwrap());
    keep_only(&validators, &proofs[2..]);
    write_archive(archive.path(), &proofs, ["a", "b", "c"]);
    let [file, sound, pipe] = ["final/0/1.json", "sound", "pipe"].map(|it| archive.path().join(it));
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    fs::rename(&file, &sound).unwrap();
    fs::hard_link(&pipe, &file).unwrap();
    let folder = Some(archive.path().into());
    let gateway = validators.gateway_with(tempdir().unwrap(), None, folder).await;
    let read = async || gateway.get("/v1/chains/chain-0/final/1").await.0;
    let hangs = async || gateway.get("/readyz").await.1["detail"].as_str()?.find("archive's disk");
    assert_eq!(tokio::join!(read(), until(hangs)).0, 503);

    fs::rename(sound, file).unwrap();
    until(async || {
        drop(fs::File::options().read(true).write(true).open(&pipe));
        (gateway.get("/readyz").await.0 == 200).then_some(())
    })
    .await;
    assert_eq!(read().await, 200);
}
