//! A block is confirmed only once no order can take its terms away (bug 303).

use crate::{
    key_changes::copy_of,
    repeats::cut_to_seven_bytes,
    stand_in::{Validators, ZEROS, no},
};
use lattice_http::Code;
use lattice_protocol::Header;
use std::time::Duration;
use tokio::time::timeout;

const A_WHILE: Duration = Duration::from_secs(2);

#[tokio::test]
async fn posts_under_the_next_terms_are_answered_once_the_first_is_included() {
    let validators = Validators::start(4).await;
    cut_to_seven_bytes(&validators, 64);
    let (gateway, old) = (validators.gateway().await, validators.chain.lock().schedule[0].hash);
    let (status, queued) = gateway.patiently(&format!("rules={old}"), "12345678").await;
    assert_eq!((status, &queued["header"]["rules"]), (202, &serde_json::json!(old)));

    let query = format!("parent={}", queued["id"].as_str().unwrap());
    for _ in ["the post", "its repeat"] {
        assert!(timeout(A_WHILE, gateway.post(&query, "first")).await.is_err());
    }
    assert!(timeout(A_WHILE, gateway.post("", "second")).await.is_err());
    let (status, back) = gateway.post(&format!("rules={old}"), "third").await;
    assert_eq!((status, &back["code"]), (409, &"wrong-rules".into()));

    let disk = copy_of(&gateway);
    let files = std::fs::read_dir(disk.path().join("queue")).unwrap();
    let name = files
        .map(|it| it.unwrap().file_name())
        .find(|it| it.to_str().unwrap().contains("0000002-"));
    let id = name.unwrap().to_str().unwrap().rsplit_once('-').unwrap().1.to_owned();
    let status = gateway.get(&format!("/v1/blocks/{id}?hint=true")).await.1;
    let header: Header = serde_json::from_value(status["header"].clone()).unwrap();
    {
        let mut chain = validators.chain.lock();
        chain.included = header.tip();
        (chain.schedule[0].last_number, chain.schedule[1].from_number) = (Some(1), 2);
    }
    assert_eq!(gateway.post(&query, "first").await.0, 202);
    assert_eq!(gateway.post("", "third").await.1["number"], 4);
}

#[tokio::test]
async fn a_restart_that_knows_no_terms_does_not_confirm_such_a_block() {
    let validators = Validators::start(4).await;
    cut_to_seven_bytes(&validators, 64);
    let (gateway, query) = (validators.gateway().await, format!("parent={ZEROS}"));
    while timeout(A_WHILE, gateway.post(&query, "first")).await.is_ok() {}
    let disk = copy_of(&gateway);
    validators.script(|_, _| no(Code::NotSynced));
    let (status, body) = validators.gateway_on(disk, None).await.post(&query, "first").await;
    assert!(status == 500 && body["detail"].as_str().unwrap().contains("new rules"), "{body}");
}
