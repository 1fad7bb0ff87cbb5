//! A gateway that hears that the network moves, but has not heard of its own chain for a while. That
//! is how it is just after a pause.

use crate::stand_in::{Gateway, Validators, ZEROS, no, until};
use lattice_client::{Code, wire::ChainInfo};
use lattice_protocol::{BlockId, Digest, Head, Tip};
use std::time::Duration;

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
