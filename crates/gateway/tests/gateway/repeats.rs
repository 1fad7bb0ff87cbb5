//! Bug 200. A repeat of a queued block is never told that it is not taken.

use crate::{
    archives::{keep_only, three_blocks},
    key_changes::copy_of,
    lost_disks::{draft, holding},
    stand_in::{Validators, ZEROS, assert_contested, copy_file, file_of, no, until},
};
use futures::{StreamExt, stream::FuturesUnordered};
use lattice_client::Code;
use lattice_protocol::{ChainInfo, Limits, RulesInfo, Terms, USUAL_BUNDLE_BYTES};
use lattice_relay::testing::rules;
use std::{fs, time::Instant};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
};

#[tokio::test]
async fn a_restarted_gateway_knows_a_repeat_before_it_knows_its_tip() {
    let validators = Validators::start(4).await;
    let (gateway, query) = (validators.gateway().await, format!("parent={ZEROS}"));
    let block = gateway.patiently(&query, "one").await.1;
    let copy = tempfile::tempdir().unwrap();
    copy_file(&gateway, &block["id"], copy.path());
    validators.script(|_, _| no(Code::Busy));
    let gateway = validators.gateway_on(copy, None).await;

    let (status, body) = gateway.post(&query, "one").await;
    assert_eq!((status, &body["id"]), (202, &block["id"]), "{body}");
    assert_eq!(gateway.post(&query, "two").await.0, 500);
    fs::remove_file(file_of(gateway.data.path(), &block["id"])).unwrap();
    assert_eq!(gateway.post(&query, "one").await.0, 202);
    let file = fs::read(file_of(gateway.data.path(), &block["id"])).unwrap();
    assert!(file.starts_with(b"one"), "202 says that it is on disk");
}

/// Begins more uploads than there is room for, and ends none. Gives the first answer's status.
async fn crowd(url: &str, query: &str) -> String {
    let head = format!(
        "POST /v1/chains/chain-0/blocks?{query}&wait=received HTTP/1.1\r\nhost: gateway\r\n\
         content-length: {USUAL_BUNDLE_BYTES}\r\n\r\n"
    );
    let request = [head.as_bytes(), &vec![0; USUAL_BUNDLE_BYTES as usize - 1]].concat();
    let upload = async |_| {
        let mut stream = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
        // A refusal may cut it short.
        _ = stream.write_all(&request).await;
        let mut answer = Vec::new();
        BufReader::new(stream).read_until(b'}', &mut answer).await.ok()?;
        let answer = String::from_utf8_lossy(&answer);
        // A panic gives 500 too, and must not pass for a doubt.
        assert!(!answer.contains("panicked"), "{answer}");
        answer.split(' ').nth(1).map(str::to_owned)
    };
    let mut uploads: FuturesUnordered<_> = (0..40).map(upload).collect();
    loop {
        if let Some(status) = uploads.next().await.expect("one is answered") {
            return status;
        }
    }
}

/// The servers have threads of their own, so that the uploads cannot keep them from talking.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_post_that_there_is_no_room_to_read_may_be_a_repeat() {
    let validators = Validators::start(4).await;
    let (gateway, query) = (validators.gateway().await, format!("parent={ZEROS}"));
    let block = gateway.patiently(&query, "one").await.1;
    assert_eq!(crowd(&gateway.url, &query).await, "500");
    let childless = format!("parent={}", block["id"].as_str().unwrap());
    assert_eq!(crowd(&gateway.url, &childless).await, "429");
}

/// A backup that is copied over a folder can leave two blocks with one number, and both go on.
#[tokio::test]
async fn a_repeat_of_either_of_two_queued_siblings_is_known() {
    let (validators, query) = (Validators::start(4).await, format!("parent={ZEROS}"));
    let (copy, bundles) = (tempfile::tempdir().unwrap(), ["one", "two"]);
    for bundle in bundles {
        let gateway = validators.gateway().await;
        let block = gateway.patiently(&query, bundle).await.1;
        copy_file(&gateway, &block["id"], copy.path());
    }
    validators.script(|_, _| no(Code::Busy));
    let gateway = validators.gateway_on(copy, None).await;
    for (bundle, status) in [("one", 202), ("two", 202), ("three", 500)] {
        assert_eq!(gateway.post(&query, bundle).await.0, status, "{bundle}");
    }
}

/// Bug 1342.
#[tokio::test]
async fn a_short_outage_leaves_the_repeat_of_a_final_block_in_no_doubt() {
    let (validators, earlier, _archive, proofs) = three_blocks().await;
    keep_only(&validators, &proofs);
    let queue = earlier.data.path().join("queue");
    until(async || fs::read_dir(&queue).ok()?.next().is_none().then_some(())).await;
    validators.script(|_, _| no(Code::NotSynced));
    let gateway = validators.gateway_on(copy_of(&earlier), None).await;
    let recovery = async {
        tokio::time::sleep(std::time::Duration::from_secs(10)).await;
        keep_only(&validators, &proofs);
    };
    let query = format!("parent={ZEROS}");
    let ((status, body), ()) = tokio::join!(gateway.post(&query, "a"), recovery);
    assert_eq!((status, &body["id"]), (202, &serde_json::json!(proofs[0].ruling.block)), "{body}");
}

/// Bug 1013.
#[tokio::test]
async fn an_empty_disk_does_not_call_the_repeat_of_a_final_block_untaken() {
    let (validators, _earlier, _archive, proofs) = three_blocks().await;
    keep_only(&validators, &proofs);
    validators.script(|_, _| no(Code::NotSynced));
    let (gateway, query) = (validators.gateway().await, format!("parent={ZEROS}"));
    let (status, body) = gateway.post(&query, "a").await;
    assert_eq!(status, 500, "{body}");
    keep_only(&validators, &proofs);
    assert_eq!(gateway.post(&query, "a").await.1["id"], proofs[0].ruling.block.to_string());
}

/// The old terms last up to this block.
pub fn cut_to_seven_bytes(validators: &Validators, last_number: u64) {
    let chain = validators.chain.lock().clone();
    let old = rules(0).terms(chain.allowance.reservation.cpu_ms);
    let new = Terms { limits: Limits { bundle_bytes: 7, ..old.limits }, ..old };
    let schedule = vec![RulesInfo::new(old, 1, last_number), RulesInfo::new(new, 1, u64::MAX)];
    *validators.chain.lock() =
        ChainInfo { rules: new.hash(), limits: new.limits, schedule, ..chain };
}

/// Bug 1853.
#[tokio::test]
async fn a_body_that_is_stored_on_its_parents_twin_is_not_refused() {
    let validators = Validators::start(4).await;
    let standby = validators.gateway().await;
    let twin = standby.patiently("cpu_ms=5", "\0\0\0\0\0\0\0\0").await.1;
    let first = draft(&validators, validators.chain.lock().included, 8);
    validators.script(holding(vec![draft(&validators, first.tip(), 8), first], 0, None));
    cut_to_seven_bytes(&validators, 2);
    let query = format!("parent={}", twin["id"].as_str().unwrap());
    assert_eq!(standby.patiently(&query, "12345678").await.0, 413);
    let (status, body) = standby.post_as_is(&query, "\0\0\0\0\0\0\0\0").await;
    assert_eq!((status, &body["number"]), (202, &2.into()), "{body}");
}

/// Bug 1859.
#[tokio::test]
async fn a_standby_that_cannot_write_does_not_call_a_stored_block_untaken() {
    let (validators, query) = (Validators::start(4).await, format!("parent={ZEROS}"));
    let standby = validators.gateway().await;
    until(async || (standby.get("/readyz").await.0 == 200).then_some(())).await;
    let stored = draft(&validators, validators.chain.lock().included, 8);
    validators.script(holding(vec![stored], 0, None));
    fs::remove_dir_all(standby.data.path().join("queue")).unwrap();
    assert_eq!(standby.post(&query, "another").await.0, 503);
    assert_eq!(standby.post_as_is(&query, "\0\0\0\0\0\0\0\0").await.0, 500);
}

/// Bug 1622. Another gateway has had the block stored since this one started.
#[tokio::test]
async fn a_stored_block_of_outgoing_rules_is_not_refused_by_the_new_ones() {
    let validators = Validators::start(4).await;
    let (standby, query) = (validators.gateway().await, format!("parent={ZEROS}"));
    until(async || (standby.get("/readyz").await.0 == 200).then_some(())).await;
    let stored = draft(&validators, validators.chain.lock().included, 8);
    validators.script(holding(vec![stored.clone()], 0, None));
    cut_to_seven_bytes(&validators, 1);
    assert_eq!(standby.post_as_is(&query, "12345678").await.0, 413);
    let (_, body) = standby.post_as_is(&query, "\0\0\0\0\0\0\0\0").await;
    assert_eq!(body["id"], stored.id().to_string(), "{body}");
}

/// Bug 1013.
#[tokio::test]
async fn a_standby_does_not_call_the_repeat_of_a_missed_block_untaken() {
    let (validators, _other, _archive, proofs) = three_blocks().await;
    let standby = validators.gateway().await;
    standby.patiently("", "a").await;
    keep_only(&validators, &proofs[..1]);
    until(async || standby.data.path().join("final-proof").exists().then_some(())).await;
    let disk = copy_of(&standby);
    keep_only(&validators, &proofs);
    validators.script(|_, _| no(Code::NotSynced));
    let (restarted, parent) = (validators.gateway_on(disk, None).await, proofs[0].ruling.block);
    let (query, began) = (format!("parent={parent}"), Instant::now());
    assert_eq!(restarted.post(&query, "b").await.0, 500);
    // Bug 1920.
    let first = began.elapsed();
    assert_eq!(restarted.post(&query, "b").await.0, 500);
    assert!(began.elapsed() - first < first * 3 / 4, "each post waits for the outage to end");
}

/// Bug 1921. Its own block is still queued, and the other gateway's is final.
#[tokio::test]
async fn in_an_outage_a_queued_rival_refuses_no_repeat() {
    let validators = Validators::start(4).await;
    let (gateway, query) = (validators.gateway().await, format!("parent={ZEROS}"));
    let own = gateway.patiently(&query, "one").await.1;
    assert_contested(gateway.patiently(&query, "two").await, &own["id"]);
    validators.script(|_, _| no(Code::NotSynced));
    until(async || (gateway.get("/readyz").await.0 == 503).then_some(())).await;
    assert_eq!(gateway.post(&query, "two").await.0, 500);
}

/// Bug 1013. The other gateway has had both stored.
#[tokio::test]
async fn a_standby_does_not_call_the_child_of_a_stored_block_untaken() {
    let validators = Validators::start(4).await;
    let standby = validators.gateway().await;
    until(async || (standby.get("/readyz").await.0 == 200).then_some(())).await;
    let first = draft(&validators, validators.chain.lock().included, 8);
    let (second, query) = (draft(&validators, first.tip(), 8), format!("parent={}", first.id()));
    validators.script(holding(vec![first, second.clone()], 0, None));
    let repeat = async || Some(standby.post_as_is(&query, "\0\0\0\0\0\0\0\0").await);
    let (_, body) = until(async || repeat().await.filter(|it| it.0 != 500)).await;
    assert_eq!(body["id"], second.id().to_string(), "{body}");
}
