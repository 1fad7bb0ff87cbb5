//! A gateway that has lost its disk, while a block of its own is stored and not included.

use crate::stand_in::{Answer, Gateway, PRODUCER, Validators, ZEROS, assert_contested, no, until};
use axum::{
    Json,
    response::{IntoResponse, Response},
};
use lattice_client::{
    Code, Draft, Runner,
    wire::{BlockStatus, Stage},
};
use lattice_protocol::{
    Entry, Head, PlaceWitness, Seed, SignedHeader, SigningKey, StageProof, Tip,
};
use lattice_relay::testing::{chain, rules};
use std::{
    sync::OnceLock,
    time::{Duration, Instant},
};

pub fn draft(validators: &Validators, parent: Tip, bytes: usize) -> Draft {
    let (key, bundle) = (SigningKey::new(&PRODUCER), bytes::Bytes::from(vec![0; bytes]));
    let head = Runner::default().run(&rules(0), parent.head, bundle.clone()).unwrap().head;
    Draft::new(
        &validators.set,
        &key,
        chain(0),
        parent,
        lattice_relay::testing::usual_hash(&rules(0)),
        head,
        bundle,
    )
}

/// Validators from `first_holder` on list `drafts`. A rebuild gives `failure`, or else the bundle.
async fn wiped(
    validators: &Validators,
    drafts: Vec<Draft>,
    first_holder: u16,
    failure: Option<Code>,
) -> Gateway {
    validators.script(holding(drafts, first_holder, failure));
    validators.gateway().await
}

pub fn holding(
    drafts: Vec<Draft>,
    first_holder: u16,
    failure: Option<Code>,
) -> impl Fn(u16, &[&str]) -> Option<Response> {
    move |at, path| {
        let find = |id: &str| drafts.iter().find(|draft| draft.id().to_string() == id);
        Some(match path {
            ["chains", _, "held"] if at >= first_holder => {
                Json(Vec::from_iter(drafts.iter().map(|draft| &draft.header))).into_response()
            }
            ["blocks", id] => {
                Json(BlockStatus::new(&find(id)?.header.body, Stage::Received)).into_response()
            }
            ["blocks", _, "bundle"] if failure.is_some() => no(failure?)?,
            ["blocks", id, "bundle"] => find(id)?.bundle.clone().into_response(),
            _ => return None,
        })
    }
}

/// The 199 liars who signed for the blocks deny them, and 200 honest validators never got a chunk.
#[tokio::test]
async fn a_wiped_gateway_carries_on_from_its_saved_blocks() {
    let validators = Validators::start(600).await;
    let origin = validators.chain.lock().included;
    let first = draft(&validators, origin, 8);
    let second = draft(&validators, first.tip(), 8);
    // A lying backer has had this one stored too. It can never be final.
    let key = SigningKey::new(&PRODUCER);
    let (hash, bundle) = (lattice_relay::testing::usual_hash(&rules(0)), first.bundle.clone());
    let invalid = Draft::new(&validators.set, &key, chain(0), origin, hash, Head([1; 32]), bundle);
    let gateway = wiped(&validators, vec![invalid, second.clone(), first], 399, None).await;
    assert_contested(
        gateway.patiently(&format!("parent={ZEROS}"), "a sibling").await,
        second.header.body.parent,
    );
    assert_eq!(gateway.patiently("", "next").await.1["parent"], second.id().to_string());
}

#[tokio::test]
async fn a_block_that_was_never_saved_does_not_hold_a_gateway_up() {
    let validators = Validators::start(4).await;
    let origin = validators.chain.lock().included;
    let drafts = vec![draft(&validators, origin, 8)];
    let gateway = wiped(&validators, drafts, 0, Some(Code::UnknownBlock)).await;
    assert_eq!(gateway.patiently("", "next").await.1["parent"], ZEROS);
}

/// Lying backers have had it stored. No ruling ends it unless it is included.
#[tokio::test]
async fn a_held_parent_that_is_invalid_is_called_failed() {
    for failure in [None, Some(Code::InvalidBlock)] {
        let validators = Validators::start(4).await;
        let (origin, key) = (validators.chain.lock().included, SigningKey::new(&PRODUCER));
        let (set, hash, bundle) =
            (&validators.set, lattice_relay::testing::usual_hash(&rules(0)), vec![0; 8].into());
        let invalid = Draft::new(set, &key, chain(0), origin, hash, Head([1; 32]), bundle);
        let line = vec![invalid.clone(), draft(&validators, invalid.tip(), 8)];
        let gateway = wiped(&validators, line.clone(), 0, failure).await;
        for parent in line {
            let (status, body) =
                gateway.patiently(&format!("parent={}", parent.id()), "next").await;
            assert_eq!((status, body["code"].as_str()), (422, Some("parent-failed")), "{body}");
            assert!(body["lost_to"].is_null(), "{body}");
        }
        assert_eq!(gateway.patiently("", "next").await.1["parent"], ZEROS);
    }
}

/// Bug 1829.
#[tokio::test]
async fn a_held_block_that_has_lapsed_leaves_its_parent_free() {
    let validators = Validators::start(4).await;
    let slow = draft(&validators, validators.chain.lock().included, 8);
    let mut net = validators.net();
    net.step(&net.commitments_due());
    net.step(&[Entry::Candidate(Box::new(net.candidate(slow.header.body.clone())))]);
    let ruled = net.lapse(0);
    let witness = PlaceWitness::Ruling(Box::new(net.proof(&ruled, 0)));
    let proof =
        StageProof { header: slow.header.body.clone(), place: ruled.ruled[0].place(), witness };
    let usual = holding(vec![slow], 0, None);
    validators.script(move |at, path| match path {
        ["blocks", _, "stage"] => Some(Json(&proof).into_response()),
        _ => usual(at, path),
    });
    let (status, body) =
        validators.gateway().await.patiently(&format!("parent={ZEROS}"), "light").await;
    assert_eq!(status, 202, "{body}");
}

/// Nobody lies. The network stalls as the rebuild begins, and stays so for 35 s.
#[tokio::test]
#[ignore = "slow"]
async fn an_outage_does_not_make_a_wiped_gateway_give_up_a_saved_block() {
    let validators = Validators::start(4).await;
    let origin = validators.chain.lock().included;
    let saved = draft(&validators, origin, 8);
    let (usual, outage) = (holding(vec![saved.clone()], 0, None), OnceLock::new());
    validators.script(move |at, path| {
        if matches!(path, ["blocks", ..]) {
            outage.get_or_init(Instant::now);
        }
        let is_out = outage.get().is_some_and(|began| began.elapsed() < Duration::from_secs(35));
        if is_out { no(Code::NotSynced) } else { usual(at, path) }
    });
    let gateway = validators.gateway().await;
    assert_eq!(gateway.patiently("", "next").await.1["parent"], saved.id().to_string());
}

/// Returns once the gateway says that it waits for `block`.
pub async fn waiting_for(gateway: &Gateway, block: &Draft) {
    until(async || {
        let (status, body) = gateway.post("", "next").await;
        assert_eq!(status, 503, "it signed a sibling: {body}");
        let reason = body["detail"].as_str()?;
        (reason.contains(&block.id().to_string()) && reason.contains("--force-block 1"))
            .then_some(())
    })
    .await;
}

/// It looks the same as a block that was never saved, among liars who keep silent.
#[tokio::test]
#[ignore = "slow"]
async fn a_wiped_gateway_signs_no_sibling_of_a_saved_block_whose_holders_are_out_of_reach() {
    let validators = Validators::start(4).await;
    let origin = validators.chain.lock().included;
    let saved = draft(&validators, origin, 8);
    let gateway = wiped(&validators, vec![saved.clone()], 0, Some(Code::Unavailable)).await;
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(65) {
        let (status, body) = gateway.post("", "next").await;
        assert_eq!(status, 503, "it signed a sibling: {body}");
    }
    validators.script(holding(vec![saved.clone()], 0, None));
    assert_eq!(gateway.patiently("", "next").await.1["parent"], saved.id().to_string());
}

#[tokio::test]
#[should_panic(expected = "it is held up")] // Open bug 1924.
async fn a_half_spread_block_does_not_hold_a_gateway_up() {
    let validators = Validators::start(4).await;
    let origin = validators.chain.lock().included;
    let usual = holding(vec![draft(&validators, origin, 8)], 3, Some(Code::Unavailable));
    validators.script(move |at, path| if at == 0 { no(Code::NotSynced) } else { usual(at, path) });
    let gateway = validators.gateway().await;
    let is_decided = |it: &Answer| it.0 == 202 || it.1.to_string().contains("to be rebuilt");
    let answer = until(async || Some(gateway.post("", "next").await).filter(is_decided)).await;
    assert_eq!(answer.0, 202, "it is held up");
}

#[tokio::test]
async fn posting_the_block_again_ends_the_wait_for_it() {
    let validators = Validators::start(4).await;
    let origin = validators.chain.lock().included;
    let saved = draft(&validators, origin, 8);
    let gateway = wiped(&validators, vec![saved.clone()], 0, Some(Code::Unavailable)).await;
    waiting_for(&gateway, &saved).await;
    assert_eq!(gateway.post_as_is("", "12345678").await.0, 503);
    assert_eq!(gateway.post_as_is("", "\0\0\0\0\0\0\0\0").await.1["id"], saved.id().to_string());
    assert_eq!(gateway.patiently("", "next").await.1["parent"], saved.id().to_string());
}

#[tokio::test]
async fn an_operator_can_force_the_next_block_and_no_other() {
    let validators = Validators::start(4).await;
    let origin = validators.chain.lock().included;
    let saved = draft(&validators, origin, 8);
    validators.script(holding(vec![saved.clone()], 0, Some(Code::Unavailable)));
    for number in [0, 2] {
        waiting_for(&validators.forced_gateway(Some(number)).await, &saved).await;
    }
    let forced = validators.forced_gateway(Some(1)).await;
    assert_eq!(forced.patiently("", "next").await.1["parent"], ZEROS);
}

pub fn by_another_key(validators: &Validators, mut block: Draft) -> Draft {
    let key = SigningKey::new(&Seed([2; 32]));
    block.header = SignedHeader::new(&validators.set, &key, block.header.body);
    block
}

/// The liars sign a valid block with a key of their own, and serve its bundle.
#[tokio::test]
async fn a_block_that_liars_have_invented_does_not_hold_a_gateway_up() {
    for (size, first_liar) in [(4, 3), (6, 5), (100, 67)] {
        let validators = Validators::start(size).await;
        let origin = validators.chain.lock().included;
        let invented = by_another_key(&validators, draft(&validators, origin, 8));
        let gateway = wiped(&validators, vec![invented; 2], first_liar, None).await;
        assert_eq!(gateway.patiently("", "next").await.1["parent"], ZEROS);
    }
}

#[tokio::test]
async fn a_retired_keys_invalid_block_does_not_hold_a_gateway_up() {
    let validators = Validators::start(4).await;
    let origin = validators.chain.lock().included;
    let mut invalid = draft(&validators, origin, 8);
    invalid.header.body.head = Head([1; 32]);
    let gateway = wiped(&validators, vec![by_another_key(&validators, invalid)], 0, None).await;
    assert_eq!(gateway.patiently("", "next").await.1["parent"], ZEROS);
}

/// Bug 300.
#[tokio::test]
async fn a_wiped_gateway_carries_on_from_a_stored_block_of_outgoing_rules() {
    let validators = Validators::start(4).await;
    let old = validators.chain.lock().clone();
    let stored = draft(&validators, old.included, 8);
    crate::repeats::cut_to_seven_bytes(&validators, 2);
    let gateway = wiped(&validators, vec![stored.clone()], 0, None).await;
    let query = format!("rules={}", old.rules);
    assert_eq!(gateway.patiently(&query, "next").await.1["parent"], stored.id().to_string());
}
