//! A gateway whose disk fails.

use crate::stand_in::{Validators, ZEROS, file_of, no, until};
use lattice_client::Code;
use lattice_files::testing::{Fault, follow, set_fault};
use std::time::Duration;
use tokio::time::timeout;

#[tokio::test]
async fn posts_get_a_clear_error_while_a_full_disk_holds_up_a_burial() {
    let validators = Validators::start(4).await;
    let (gateway, query) = (validators.gateway().await, format!("parent={ZEROS}"));
    assert_eq!(gateway.patiently(&query, "doomed").await.0, 202);
    let dead = gateway.data.path().join("log");
    follow(&dead);
    set_fault(&dead, Some(Fault::Full));
    validators.script(|_, path| {
        no(Code::WrongRules).filter(|_| matches!(path, ["hand-in" | "admission"]))
    });
    until(async || {
        let answer = timeout(Duration::from_secs(30), gateway.post(&query, "doomed")).await;
        let (status, body) = answer.expect("the post hangs");
        // Bug 200. It is still in the queue, so a restart would offer it again.
        (status == 500 && body["detail"].to_string().contains("disk")).then_some(())
    })
    .await;
    until(async || {
        let answer = timeout(Duration::from_secs(30), gateway.post(&query, "another")).await;
        let (status, body) = answer.expect("the post hangs");
        (status == 503 && body["detail"].to_string().contains("disk")).then_some(())
    })
    .await;
    assert_eq!(gateway.get("/readyz").await.0, 503);

    validators.script(|_, _| None);
    set_fault(&dead, None);
    assert_eq!(gateway.patiently(&query, "another").await.0, 202);
}

/// A balancer sends no more posts once it is not ready, so it must find out by itself.
#[tokio::test]
async fn it_is_not_ready_from_a_failed_write_until_its_disk_works_again() {
    for is_full in [true, false] {
        let validators = Validators::start(4).await;
        let gateway = validators.gateway().await;
        let is_ready = async || (gateway.get("/readyz").await.0 == 200).then_some(());
        until(is_ready).await;
        let queue = gateway.data.path().join("queue");
        follow(&queue);
        if is_full {
            set_fault(&queue, Some(Fault::Full))
        } else {
            std::fs::remove_dir(&queue).unwrap()
        }
        until(async || gateway.post("", "one").await.1["detail"].as_str()?.find("disk")).await;
        assert_eq!(gateway.get("/readyz").await.0, 503);
        assert_eq!(gateway.get("/v1/status").await.1["synced"], false);
        if is_full {
            set_fault(&queue, None)
        } else {
            std::fs::create_dir(&queue).unwrap()
        }
        until(is_ready).await;
        // A write that has failed at its sync is tried again, and its post was told so.
        assert_eq!(std::fs::read_dir(&queue).unwrap().count(), usize::from(is_full));
    }
}

/// The block's file has its name when the folder's sync fails, and so does the sync of its removal.
#[tokio::test]
async fn a_block_that_a_restart_may_find_is_not_called_untaken() {
    let validators = Validators::start(4).await;
    let (gateway, query) = (validators.gateway().await, format!("parent={ZEROS}"));
    let queue = gateway.data.path().join("queue");
    until(async || (gateway.get("/readyz").await.0 == 200).then_some(())).await;
    follow(&queue);
    set_fault(&queue, Some(Fault::Full));
    let (status, body) = until(async || {
        Some(gateway.post(&query, "one").await)
            .filter(|(_, body)| body["detail"].to_string().contains("disk"))
    })
    .await;
    assert_eq!(status, 500, "{body}");
    assert_eq!(gateway.post(&query, "another").await.0, 503, "nothing of this one was written");
    set_fault(&queue, None);
    assert_eq!(gateway.patiently(&query, "one").await.0, 202);
}

#[tokio::test]
async fn a_repeat_writes_a_lost_or_damaged_file_again() {
    let validators = Validators::start(4).await;
    let (gateway, query) = (validators.gateway().await, format!("parent={ZEROS}"));
    let block = gateway.patiently(&query, "one").await.1;
    let queue = gateway.data.path().join("queue");
    let file = file_of(gateway.data.path(), &block["id"]);
    let whole = std::fs::read(&file).unwrap();
    for is_removed in [true, false] {
        if is_removed { std::fs::remove_file(&file) } else { std::fs::write(&file, "junk") }
            .unwrap();
        assert_eq!(gateway.patiently(&query, "one").await.1["id"], block["id"]);
        assert_eq!(std::fs::read(&file).ok().as_ref(), Some(&whole), "removed: {is_removed}");
    }
    std::fs::remove_dir_all(&queue).unwrap();
    std::fs::write(&queue, "no folder").unwrap();
    let (status, body) = gateway.patiently(&query, "one").await;
    assert_eq!(status, 500, "{body}");
}

#[tokio::test]
async fn a_repeat_does_not_confirm_a_file_whose_name_is_not_synced() {
    let validators = Validators::start(4).await;
    let (gateway, query) = (validators.gateway().await, format!("parent={ZEROS}"));
    let block = gateway.patiently(&query, "one").await.1;
    let queue = gateway.data.path().join("queue");
    let file = file_of(gateway.data.path(), &block["id"]);
    std::fs::remove_file(file).unwrap();
    follow(&queue);
    set_fault(&queue, Some(Fault::Full));
    for _ in 0..2 {
        let (status, body) = gateway.patiently(&query, "one").await;
        assert_eq!(status, 500, "{body}");
    }
    set_fault(&queue, None);
    assert_eq!(gateway.patiently(&query, "one").await.0, 202);
}

/// Bug 195.
#[tokio::test]
async fn it_stops_when_its_folder_is_exchanged() {
    let validators = Validators::start(4).await;
    let (gateway, hidden) = (validators.gateway().await, tempfile::tempdir().unwrap());
    until(async || (gateway.get("/readyz").await.0 == 200).then_some(())).await;
    std::fs::rename(gateway.data.path(), hidden.path()).unwrap();
    std::fs::create_dir(gateway.data.path()).unwrap();
    std::fs::copy(hidden.path().join("owner"), gateway.data.path().join("owner")).unwrap();
    let address = gateway.url.strip_prefix("http://").unwrap();
    until(async || tokio::net::TcpStream::connect(address).await.err()).await;
}

/// Bug 4051. Validators give no proofs, so no final block leaves the queue, as behind a slow archive.
#[tokio::test]
async fn final_blocks_that_stay_in_the_queue_hold_posts_back() {
    let validators = Validators::start(4).await;
    validators.chain.lock().interval_ms = 10;
    validators.chain.lock().allowance.interval_ms = 10;
    let (gateway, mut last) = (validators.gateway().await, serde_json::Value::Null);
    for _ in 0..128 {
        let post =
            async || Some(gateway.patiently("current=false", "a").await).filter(|it| it.0 != 429);
        last = until(post).await.1;
    }
    assert_eq!(last["number"], 128);
    let header: lattice_protocol::Header = serde_json::from_value(last["header"].clone()).unwrap();
    {
        let mut chain = validators.chain.lock();
        (chain.finalized, chain.included) = (header.tip(), header.tip());
    }
    let metrics = async || {
        gateway.http.get(format!("{}/metrics", gateway.url)).send().await.ok()?.text().await.ok()
    };
    until(async || metrics().await.filter(|it| it.contains("final_number 128\n"))).await;
    let (status, body) = gateway.patiently("", "a").await;
    assert!(status == 429 && body["detail"].to_string().contains("128 final blocks"), "{body}");

    validators
        .script(|_, path| no(Code::Expired).filter(|_| matches!(path, ["chains", _, "final", _])));
    let next =
        until(async || Some(gateway.patiently("", "a").await).filter(|it| it.0 != 429)).await;
    assert_eq!((next.0, &next.1["number"]), (202, &serde_json::json!(129)));
}
