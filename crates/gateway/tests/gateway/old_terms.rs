//! A gateway that hears that the network moves, but has not heard of its own chain for a while. That
//! is how it is just after a pause.

use crate::stand_in::{Gateway, Validators, ZEROS, is_look, no, until};
use axum::{Json, body::Body, response::IntoResponse};
use lattice_client::{Code, wire::ChainInfo};
use lattice_protocol::{BlockId, Digest, Head, Tip};
use lattice_relay::testing::rules;
use std::time::Duration;
use tokio::sync::watch;

async fn change_unseen(validators: &Validators, change: impl FnOnce(&mut ChainInfo)) {
    validators.script(|_, path| no(Code::Busy).filter(|_| is_look(path)));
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
    let rival = Tip::start(1, BlockId([1; 32]), Head::ZERO);
    change_unseen(&validators, |chain| (chain.finalized, chain.included) = (rival, rival)).await;
    let (status, body) = gateway.post(&format!("parent={ZEROS}"), "a sibling").await;
    assert_eq!(status, 500, "{body}");
    wait_for_readiness(&gateway, 503).await;
    assert_eq!(gateway.post(&format!("parent={ZEROS}"), "a sibling").await.0, 500);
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
    assert_eq!(gateway.patiently("", "one").await.0, 202);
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
    validators.script(|_, path| no(Code::Busy).filter(|_| is_look(path)));
    let (status, body) = gateway.post("", "one").await;
    assert_eq!(status, 503, "{body}");
}

/// The post waits for the rules, and meanwhile a rival is included.
#[tokio::test]
async fn it_gives_out_no_sibling_of_a_block_that_was_included_during_the_post() {
    let validators = Validators::start(4).await;
    // The genesis has only the first rules.
    validators.chain.lock().rules = lattice_relay::testing::usual_hash(&rules(1));
    let gateway = validators.gateway().await;
    wait_for_readiness(&gateway, 200).await;
    let (chain, (looks, seen)) = (validators.clone(), watch::channel(None));
    validators.script(move |_, path| {
        if is_look(path) {
            looks.send_modify(|count| *count = count.map(|count: u32| count + 1));
        }
        matches!(path, [_, _, "rules"]).then(|| {
            chain.chain.lock().included = Tip::start(1, BlockId([1; 32]), Head::ZERO);
            looks.send_modify(|count| *count = count.or(Some(0)));
            let mut seen = seen.clone();
            // No look asks over eight times, so by then one has seen the rival and ended.
            let late = async move {
                _ = seen.wait_for(|count| *count > Some(8)).await;
                serde_json::to_vec(&rules(1))
            };
            Body::from_stream(futures::stream::once(late)).into_response()
        })
    });
    let on_origin = format!("parent={ZEROS}");
    let (status, body) = gateway.post_as_is(&on_origin, "\0\0\0\0\0\0\0\0").await;
    // It may hear of the rival before it gives the rules up.
    if status != 500 {
        crate::stand_in::assert_contested((status, body), BlockId([1; 32]));
    }
}

/// The other nine have the rival, and are too busy to say so.
#[tokio::test]
async fn four_validators_cannot_make_it_sign_a_sibling_of_a_final_block() {
    let validators = Validators::start(13).await;
    let gateway = validators.gateway().await;
    wait_for_readiness(&gateway, 200).await;
    let (old, liars) = (validators.chain.lock().clone(), validators.clone());
    validators.script(move |at, path| match path {
        ["chains", _, "proof"] if at < 4 => Some(liars.old_proof(&old)),
        ["chains", _, "proof"] => no(Code::Busy),
        _ => None,
    });
    let rival = Tip::start(1, BlockId([1; 32]), Head::ZERO);
    {
        let mut chain = validators.chain.lock();
        (chain.finalized, chain.included) = (rival, rival);
    }
    let (status, body) = gateway.post(&format!("parent={ZEROS}"), "a sibling").await;
    assert_eq!(status, 500, "{body}");
    validators.script(|_, _| None);
    assert_eq!(gateway.patiently("", "next").await.1["parent"], rival.id.to_string());
}

/// The liars have a genuine proof of a height that the gateway missed, from before the rival.
#[tokio::test]
async fn after_a_gap_one_proof_does_not_make_it_take_posts_again() {
    let validators = Validators::start(13).await;
    let gateway = validators.gateway().await;
    wait_for_readiness(&gateway, 200).await;
    let missed = validators.net().chain_proof(&validators.chain.lock(), 1000);
    validators.script(|_, path| no(Code::Busy).filter(|_| is_look(path)));
    wait_for_readiness(&gateway, 503).await;
    validators.script(move |at, path| match path {
        ["chains", _, "proof"] if at < 4 => Some(Json(&missed).into_response()),
        _ => no(Code::Busy),
    });
    until(async || {
        let (status, body) = gateway.post("", "a sibling").await;
        assert_eq!(status, 503, "{body}");
        body["detail"].as_str()?.find("not heard of its chain")
    })
    .await;
    assert_eq!(gateway.get("/readyz").await.0, 503);
}
