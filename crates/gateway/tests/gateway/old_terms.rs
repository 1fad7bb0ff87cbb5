//! A gateway that hears that the network moves, but has not heard of its own chain for a while. That
//! is how it is just after a pause.

use crate::stand_in::{Gateway, Validators, ZEROS, no, until};
use axum::{Json, response::IntoResponse};
use lattice_client::{Code, wire::ChainInfo};
use lattice_protocol::{BlockId, Digest, Head, Tip};
use lattice_relay::testing::rules;
use std::time::Duration;
use tokio::time::{sleep, timeout};

async fn change_unseen(validators: &Validators, change: impl FnOnce(&mut ChainInfo)) {
    validators.script(|_, path| no(Code::Busy).filter(|_| matches!(path, ["chains", _])));
    change(&mut validators.chain.lock());
    tokio::time::sleep(Duration::from_secs(3)).await;
}

async fn wait_for_readiness(gateway: &Gateway, status: u16) {
    until(async || (gateway.get("/readyz").await.0 == status).then_some(())).await;
}

#[tokio::test]
async fn it_signs_no_sibling_of_a_final_block() {
    let validators = Validators::start(13).await;
    let gateway = validators.gateway().await;
    wait_for_readiness(&gateway, 200).await;
    let rival = Tip { number: 1, id: BlockId([1; 32]), head: Head::ZERO };
    change_unseen(&validators, |chain| (chain.finalized, chain.included) = (rival, rival)).await;
    let (status, body) = gateway.post(&format!("parent={ZEROS}"), "a sibling").await;
    assert_eq!(status, 503, "{body}");
    wait_for_readiness(&gateway, 503).await;
    validators.script(|_, _| None);
    assert_eq!(gateway.patiently("", "next").await.1["parent"], rival.id.to_string());
}

#[tokio::test]
async fn it_does_not_call_a_chain_suspended_that_has_been_resumed() {
    let validators = Validators::start(13).await;
    validators.chain.lock().suspended = true;
    let gateway = validators.gateway().await;
    assert_eq!(gateway.patiently("", "one").await.0, 403);
    change_unseen(&validators, |chain| (chain.suspended, chain.registrar_sequence) = (false, 1))
        .await;
    let (status, body) = gateway.post("", "one").await;
    assert_eq!(status, 503, "{body}");
    validators.script(|_, _| None);
    assert_eq!(gateway.patiently("", "one").await.0, 200);
}

#[tokio::test]
async fn rules_that_were_just_replaced_are_no_fault_of_a_post() {
    let validators = Validators::start(4).await;
    validators.chain.lock().rules = Digest([1; 32]);
    validators.script(|_, path| no(Code::Stale).filter(|_| matches!(path, [_, _, "rules"])));
    let gateway = validators.gateway().await;
    wait_for_readiness(&gateway, 200).await;
    let (status, body) = gateway.post_as_is("", "one").await;
    assert_eq!(status, 503, "{body}");
}

#[tokio::test]
async fn a_look_from_just_before_a_post_refuses_nothing() {
    let validators = Validators::start(13).await;
    validators.chain.lock().suspended = true;
    let gateway = validators.gateway().await;
    assert_eq!(gateway.patiently("", "one").await.0, 403);
    validators.script(|_, path| no(Code::Busy).filter(|_| matches!(path, ["chains", _])));
    let (status, body) = gateway.post("", "one").await;
    assert_eq!(status, 503, "{body}");
}

/// The post waits for the rules, and meanwhile a rival is included.
#[tokio::test]
async fn it_gives_out_no_sibling_of_a_block_that_was_included_during_the_post() {
    let validators = Validators::start(4).await;
    // The genesis has only the first rules.
    validators.chain.lock().rules = rules(1).hash();
    let gateway = validators.gateway().await;
    wait_for_readiness(&gateway, 200).await;
    let (asked, mut asks) = tokio::sync::mpsc::unbounded_channel();
    validators.script(move |_, path| {
        no(Code::Busy).filter(|_| matches!(path, [_, _, "rules"]) && asked.send(()).is_ok())
    });
    let include = async {
        timeout(Duration::from_secs(60), asks.recv()).await.expect("the rules are asked for");
        validators.chain.lock().included =
            Tip { number: 1, id: BlockId([1; 32]), head: Head::ZERO };
        // A look comes every half second.
        sleep(Duration::from_secs(2)).await;
        validators.script(|_, path| {
            matches!(path, [_, _, "rules"]).then(|| Json(rules(1)).into_response())
        });
    };
    let on_origin = format!("parent={ZEROS}");
    let ((status, body), ()) = tokio::join!(gateway.post_as_is(&on_origin, "a sibling"), include);
    assert_eq!(status, 503, "{body}");
}
