//! A gateway that has lost some files of its queue, and has later ones, or has one too many.

use crate::{
    archives::{keep_only, three_blocks},
    key_changes::copy_of,
    lost_disks::{draft, holding},
    stand_in::{Gateway, Validators, ZEROS, assert_contested, copy_file, file_of, until},
    twins::{finalize_only, twins_of},
};
use lattice_client::wire::{BlockStatus, Stage};
use lattice_gateway::Estate;
use lattice_protocol::Header;
use serde_json::{Value, json};
use std::fs;

const BUNDLES: [&str; 3] = ["\0\0\0\0\0\0\0\0", "two", "three"];

/// Has a gateway take three blocks. Gives their statuses, and a copy of its disk without some.
async fn losing(validators: &Validators, numbers: &[u64]) -> (Vec<Value>, tempfile::TempDir) {
    let (gateway, mut blocks) = (validators.gateway().await, Vec::new());
    let first = async || Some(gateway.post_as_is("", BUNDLES[0]).await).filter(|it| it.0 != 503);
    blocks.push(until(first).await.1);
    for bundle in &BUNDLES[1..] {
        blocks.push(gateway.patiently("", bundle).await.1);
    }
    let copy = tempfile::tempdir().unwrap();
    for (_, block) in (1..).zip(&blocks).filter(|(number, _)| !numbers.contains(number)) {
        copy_file(&gateway, id(block), copy.path());
    }
    (blocks, copy)
}

fn id(block: &Value) -> &str {
    block["id"].as_str().unwrap()
}

/// Returns once the post is turned away for the lack of `block`.
async fn waits_for(gateway: &Gateway, query: &str, block: &Value) {
    refuses_with(gateway, query, id(block)).await;
}

/// The same for a damaged file that is the only copy of its record, and so tells no more than its number.
async fn waits_for_damaged(gateway: &Gateway, query: &str, block: &Value) {
    refuses_with(gateway, query, &format!("block {}, whose record", block["number"])).await;
}

async fn refuses_with(gateway: &Gateway, query: &str, words: &str) {
    until(async || {
        let (status, body) = gateway.post(query, "new").await;
        assert_eq!(status, 503, "{body}");
        body["detail"].to_string().contains(words).then_some(())
    })
    .await;
}

#[tokio::test]
async fn no_block_is_taken_above_a_gap_and_posting_the_lost_ones_again_closes_it() {
    for lost in [&[1][..], &[2], &[1, 2]] {
        let validators = Validators::start(4).await;
        let (blocks, disk) = losing(&validators, lost).await;
        let gateway = validators.gateway_on(disk, None).await;
        let missing = &blocks[lost[lost.len() - 1] as usize - 1];
        waits_for(&gateway, "", missing).await;
        waits_for(&gateway, &format!("parent={}", id(&blocks[2])), missing).await;
        assert_eq!(gateway.get("/readyz").await.0, 503);
        for &number in lost {
            let (block, bundle) = (&blocks[number as usize - 1], BUNDLES[number as usize - 1]);
            let parent = format!("parent={}", block["parent"].as_str().unwrap());
            if block == missing {
                waits_for(&gateway, &parent, missing).await;
            }
            let query = format!("{parent}&head={}", block["head"].as_str().unwrap());
            let again = async || Some(gateway.post_as_is(&query, bundle).await);
            let (_, body) = until(async || again().await.filter(|it| it.0 != 503)).await;
            assert_eq!(body["id"], block["id"], "{body}");
        }
        assert_eq!(gateway.patiently("", "new").await.1["parent"], blocks[2]["id"]);
    }
}

#[tokio::test]
async fn a_repeat_of_the_child_of_a_lost_block_is_known() {
    let validators = Validators::start(4).await;
    let (blocks, disk) = losing(&validators, &[1]).await;
    let gateway = validators.gateway_on(disk, None).await;
    let (_, body) = gateway.patiently(&format!("parent={}", id(&blocks[0])), BUNDLES[1]).await;
    assert_eq!(body["id"], blocks[1]["id"], "{body}");
}

#[tokio::test]
async fn a_lost_block_that_was_saved_is_rebuilt() {
    let validators = Validators::start(4).await;
    let (blocks, disk) = losing(&validators, &[1]).await;
    let origin = validators.chain.lock().included;
    validators.script(holding(vec![draft(&validators, origin, 8)], 0, None));
    let gateway = validators.gateway_on(disk, None).await;
    assert_eq!(gateway.patiently("", "new").await.1["parent"], blocks[2]["id"]);
    assert_contested(
        gateway.patiently(&format!("parent={ZEROS}"), "a sibling").await,
        id(&blocks[0]),
    );
}

#[tokio::test]
async fn a_lost_block_whose_child_is_included_is_no_gap() {
    let validators = Validators::start(4).await;
    let (blocks, disk) = losing(&validators, &[1]).await;
    let second: Header = serde_json::from_value(blocks[1]["header"].clone()).unwrap();
    validators.chain.lock().included = second.tip();
    let gateway = validators.gateway_on(disk, None).await;
    assert_eq!(gateway.patiently("", "new").await.1["parent"], blocks[2]["id"]);
}

/// Bug 196. Whichever id is higher, the block that is included goes first.
#[tokio::test]
async fn of_two_files_with_one_number_the_saved_one_goes_on_and_the_other_is_kept() {
    for saved in 0..2 {
        let (validators, disk) = (Validators::start(4).await, tempfile::tempdir().unwrap());
        let origin = validators.chain.lock().included;
        let bundles = [BUNDLES[0], "\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0"];
        let drafts = bundles.map(|bundle| draft(&validators, origin, bundle.len()));
        for (bundle, draft) in bundles.iter().zip(&drafts) {
            let gateway = validators.gateway().await;
            until(async || (gateway.post_as_is("", bundle).await.0 == 202).then_some(())).await;
            copy_file(&gateway, draft.id(), disk.path());
        }
        validators.script(holding(drafts.to_vec(), 0, None));
        validators.chain.lock().included = drafts[saved].tip();
        let gateway = validators.gateway_on(disk, None).await;
        assert_eq!(gateway.patiently("", "next").await.1["parent"], drafts[saved].id().to_string());
        let other = format!("/v1/blocks/{}?hint=true", drafts[1 - saved].id());
        assert_eq!(gateway.get(&other).await.1["stage"], "received");
    }
}

/// Bug 1182. The third block names its parent's old id.
#[tokio::test]
async fn a_queue_crosses_although_the_tips_own_file_is_lost() {
    for is_twin in [true, false] {
        let (validators, earlier, _archive, mut own) = three_blocks().await;
        let (disk, old) = (copy_of(&earlier), own[2].ruling.block);
        for lost in &own[..2] {
            fs::remove_file(file_of(disk.path(), lost.ruling.block)).unwrap();
        }
        // The rival leaves the same head.
        let Header { parent_line, .. } = own[1].header;
        own[1].header.line = parent_line.then(if is_twin { b"b" } else { b"x" });
        let twins = twins_of(&validators, &own[..2]);
        finalize_only(&validators, &twins[1]);
        let gateway = validators.gateway_on(disk, None).await;
        let (path, tip) = (format!("/v1/blocks/{old}?hint=true"), json!(twins[1].ruling.block));
        let has_moved = |it: &Value| it["parent"] == tip || it["stage"] == "orphaned";
        let status = until(async || Some(gateway.get(&path).await.1).filter(has_moved)).await;
        assert_eq!(status["stage"], if is_twin { "received" } else { "orphaned" });
    }
}

/// Bug 1620.
#[tokio::test]
async fn a_damaged_file_is_a_gap_even_at_the_end_of_the_queue() {
    for number in [2, 3] {
        let validators = Validators::start(4).await;
        let (blocks, disk) = losing(&validators, &[]).await;
        let block = &blocks[number - 1];
        fs::write(file_of(disk.path(), id(block)), "junk").unwrap();
        let gateway = validators.gateway_on(disk, None).await;
        match number {
            3 => waits_for_damaged(&gateway, "", block).await,
            _ => waits_for(&gateway, "", block).await,
        }
        assert_eq!(gateway.get("/readyz").await.0, 503);
        let parent = format!("parent={}", id(&blocks[number - 2]));
        assert_eq!(gateway.patiently(&parent, BUNDLES[number - 1]).await.1["id"], block["id"]);
        assert_eq!(gateway.patiently("", "new").await.1["parent"], blocks[2]["id"]);
    }
}

/// Bug 2181.
#[tokio::test]
async fn a_damaged_last_block_keeps_its_place_from_a_post_that_names_its_parent() {
    let validators = Validators::start(4).await;
    let (blocks, disk) = losing(&validators, &[]).await;
    fs::write(file_of(disk.path(), id(&blocks[2])), "junk").unwrap();
    let gateway = validators.gateway_on(disk, None).await;
    waits_for_damaged(&gateway, "", &blocks[2]).await;
    let (status, _) = gateway.post(&format!("parent={}", id(&blocks[1])), "another").await;
    assert_ne!(status, 202, "another block has its place");
}

#[tokio::test]
async fn only_a_force_of_its_own_number_gives_a_damaged_block_up_and_that_outlasts_a_restart() {
    let validators = Validators::start(4).await;
    let (blocks, disk) = losing(&validators, &[]).await;
    for block in &blocks[1..] {
        fs::write(file_of(disk.path(), id(block)), "junk").unwrap();
    }
    let parent = format!("parent={}", id(&blocks[0]));
    let gateway = validators.gateway_on(disk, Some(3)).await;
    waits_for_damaged(&gateway, &parent, &blocks[1]).await;
    let forced = validators.gateway_on(copy_of(&gateway), Some(2)).await;
    let (status, another) = forced.patiently(&parent, "another").await;
    assert_eq!(status, 202, "{another}");
    let restarted = validators.gateway_on(copy_of(&forced), None).await;
    assert_eq!(restarted.patiently("", "next").await.1["parent"], another["id"]);
}

/// Bug 1852.
#[tokio::test]
async fn a_lost_block_can_be_posted_again_after_an_upgrade() {
    let validators = Validators::start(4).await;
    let (blocks, disk) = losing(&validators, &[2]).await;
    crate::repeats::cut_to_seven_bytes(&validators, 3);
    let gateway = validators.gateway_on(disk, None).await;
    waits_for(&gateway, "", &blocks[1]).await;
    let (_, body) = gateway.post(&format!("parent={}", id(&blocks[0])), BUNDLES[1]).await;
    assert_eq!(body["id"], blocks[1]["id"], "{body}");
}

/// Bugs 1583 and 1850. The queue comes from a crossing or an earlier release, and no post follows.
#[tokio::test]
async fn two_files_that_are_gone_keep_their_places() {
    let (validators, gateway, _archive, own) = three_blocks().await;
    let disk = copy_of(&gateway);
    fs::remove_dir_all(disk.path().join("log")).unwrap();
    let gateway = validators.gateway_on(disk, None).await;
    until(async || (gateway.get("/readyz").await.0 == 200).then_some(())).await;
    let disk = copy_of(&gateway);
    for lost in &own[..2] {
        fs::remove_file(file_of(disk.path(), lost.ruling.block)).unwrap();
    }
    let gateway = validators.gateway_on(disk, None).await;
    waits_for(&gateway, &format!("parent={ZEROS}"), &json!({ "id": own[0].ruling.block })).await;
    for (block, bundle) in own.iter().zip(["a", "b", "c"]) {
        let (_, body) = gateway.patiently(&format!("parent={}", block.header.parent), bundle).await;
        assert_eq!(body["id"], json!(block.ruling.block));
    }
}

/// Bugs 1581 and 1583.
#[tokio::test]
async fn two_damaged_blocks_keep_their_places_and_no_rate_keeps_them_out() {
    let validators = Validators::start(4).await;
    let (blocks, disk) = losing(&validators, &[]).await;
    for block in &blocks[..2] {
        fs::write(file_of(disk.path(), id(block)), "junk").unwrap();
    }
    validators.chain.lock().allowance.interval_ms = 600_000;
    let gateway = validators.gateway_on(disk, None).await;
    waits_for(&gateway, "", &blocks[1]).await;
    waits_for_damaged(&gateway, &format!("parent={ZEROS}"), &blocks[0]).await;
    for (block, bundle) in blocks.iter().zip(BUNDLES) {
        let [parent, head] = ["parent", "head"].map(|name| block[name].as_str().unwrap());
        let query = format!("parent={parent}&head={head}");
        let again =
            async || Some(gateway.post_as_is(&query, bundle).await).filter(|it| it.0 != 503);
        assert_eq!(until(again).await.1["id"], block["id"]);
    }
}

/// Bug 4005. The old gateway had dropped the parent, which a standby then made final.
#[tokio::test]
async fn an_inherited_queue_goes_on_behind_a_final_parent_that_was_once_dropped() {
    let (validators, _, _, own) = three_blocks().await;
    keep_only(&validators, &own[..1]);
    let queue = vec![(own[1].header.clone(), "b".into()), (own[2].header.clone(), "c".into())];
    let dead = vec![BlockStatus::new(&own[0].header, Stage::Dropped)];
    let (data, estate) =
        (tempfile::tempdir().unwrap(), Estate { queue, dead, ..Estate::default() });
    lattice_gateway::found(data.path(), &validators.set, &own[0].header.chain, &estate).unwrap();

    let gateway = validators.gateway_on(data, None).await;
    let waiting = gateway.data.path().join("inherited/queue");
    until(async || fs::read_dir(&waiting).unwrap().next().is_none().then_some(())).await;
    for child in &own[1..] {
        let path = format!("/v1/blocks/{}?hint=true", child.ruling.block);
        assert_eq!(gateway.get(&path).await.1["stage"], "received");
    }
}
