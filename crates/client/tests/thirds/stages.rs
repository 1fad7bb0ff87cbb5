//! A stage is proven, or a third and one vouch for it.

use crate::{LIARS, NETWORK, among_liars};
use axum::{
    Json,
    response::{IntoResponse, Response},
};
use lattice_client::{
    Code, Draft, Error,
    wire::{BlockStatus, HandInStep, Stage},
};
use lattice_protocol::{Candidate, Entry, Timeline};
use std::time::Duration;
use tokio::time::timeout;

fn draft() -> Draft {
    NETWORK.draft(NETWORK.info.included, 8)
}

fn saying(status: Option<BlockStatus>) -> impl Fn(u16, &[&str]) -> Response {
    move |_, _| match &status {
        Some(status) => Json(status).into_response(),
        None => Code::UnknownBlock.because("no").into_response(),
    }
}

#[tokio::test(start_paused = true)]
async fn liars_move_a_block_neither_forward_nor_back() {
    use Stage::*;
    let header = draft().header.body;
    let status = |stage| BlockStatus::new(&header, stage);
    let stages = [Received, Backed, Saved, Included, Approved, Disputed].map(Some);
    for truth in stages.into_iter().chain([None]) {
        for lie in stages.into_iter().chain([None]).filter(|lie| lie.or(truth).is_some()) {
            let waiting_for = Some("nothing: it is final".to_string());
            let timeline = Some(Timeline::default());
            let lie = lie.map(|stage| BlockStatus { waiting_for, timeline, ..status(stage) });
            let client = among_liars(saying(lie), saying(truth.map(status)));
            assert_eq!(client.block(header.id()).await, Ok(status(truth.unwrap_or(Received))));
            let hasty = client.hasty().block(header.id()).await;
            assert!(hasty.is_err() || hasty == Ok(status(truth.unwrap_or(Received))), "{hasty:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn with_only_liars_answering_there_is_no_stage() {
    let header = draft().header.body;
    for lie in [Stage::Received, Stage::Approved] {
        let busy = |_, _: &[&str]| Code::NotSynced.because("truly").into_response();
        let client = among_liars(saying(Some(BlockStatus::new(&header, lie))), busy);
        assert_eq!(client.block(header.id()).await.unwrap_err().code(), Some(Code::Unavailable));
    }
}

#[tokio::test(start_paused = true)]
async fn a_true_proof_carries_no_false_timeline() {
    let (header, mut net) = (draft().header.body, NETWORK.net.clone());
    net.step(&net.commitments_due());
    net.step(&[Entry::Candidate(Box::new(net.candidate(header.clone())))]);
    let ruled = net.approve(0);
    let proof = net.proof(&ruled, 0);
    let at_height = |height| {
        let (proof, timeline) = (proof.clone(), Some(Timeline { height, ..Timeline::default() }));
        move |_, path: &[&str]| match path {
            [.., "ruling"] => Json(&proof).into_response(),
            _ => Json(BlockStatus { timeline: timeline.clone(), ..BlockStatus::ruled(&proof) })
                .into_response(),
        }
    };
    for _ in 0..10 {
        let status = among_liars(at_height(666), at_height(2)).block(header.id()).await.unwrap();
        assert_eq!((status.stage, status.timeline.unwrap().height), (Stage::Final, 2));
    }
}

fn saved(candidate: &Candidate) -> Response {
    let step = HandInStep::Saved(Box::new(candidate.clone()));
    (serde_json::to_string(&step).unwrap() + "\n").into_response()
}

#[tokio::test(start_paused = true)]
async fn a_hand_in_returns_no_certificate_that_only_liars_signed() {
    let draft = draft();
    let mut thin = NETWORK.net.candidate(draft.header.body.clone());
    thin.saved.signers = (0..LIARS).collect();
    let client = among_liars(move |_, _| saved(&thin), saying(None));
    let answer = client.hand_in(0, &draft.header, &[0, 1], draft.bundle.clone()).await;
    assert!(matches!(answer, Err(Error::Lie(_))), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn only_a_third_and_one_end_the_wait_for_an_inclusion() {
    let header = draft().header.body;
    let status = |stage| saying(Some(BlockStatus::new(&header, stage)));
    for (lie, truth) in [(Stage::Included, Stage::Saved), (Stage::Saved, Stage::Included)] {
        let client = among_liars(status(lie), status(truth));
        let waited = timeout(Duration::from_secs(60), client.wait_included(header.id())).await;
        assert_eq!(waited.is_ok(), truth == Stage::Included);
    }
}

/// "No record" claims nothing: the block may have been final days ago.
#[tokio::test(start_paused = true)]
async fn a_liar_who_kept_its_header_does_not_have_an_old_block_called_received() {
    let header = draft().header.body;
    let forgotten = |_, _: &[&str]| Code::NoRecord.because("truly").into_response();
    let client = among_liars(saying(Some(BlockStatus::new(&header, Stage::Received))), forgotten);
    let stage = client.block(header.id()).await.map(|status| status.stage);
    assert_eq!(stage.map_err(|error| error.code()), Err(Some(Code::NoRecord)));
}

/// Open statuses are kept, and compared with each other, until the survey ends.
#[tokio::test(start_paused = true)]
async fn a_status_that_is_longer_than_any_true_one_is_not_kept() {
    let header = draft().header.body;
    let waiting_for = Some("x".repeat(100_000));
    let long = BlockStatus { waiting_for, ..BlockStatus::new(&header, Stage::Received) };
    let client = among_liars(saying(Some(long)), saying(None));
    let stage = client.block(header.id()).await.map(|status| status.stage);
    assert_eq!(stage.map_err(|error| error.code()), Err(Some(Code::UnknownBlock)));
}

#[tokio::test(start_paused = true)]
async fn a_bundle_is_fetched_although_nobody_gives_its_blocks_stage() {
    let (draft, other) = (draft(), NETWORK.draft(NETWORK.info.included, 9));
    let (id, bundle) = (draft.header.body.id(), draft.bundle.clone());
    let holding = |draft: Draft| {
        move |_, path: &[&str]| match path.last() {
            Some(&"header") => Json(&draft.header.body).into_response(),
            Some(&"bundle") => draft.bundle.clone().into_response(),
            _ => Code::Unavailable.because("it may have had a ruling").into_response(),
        }
    };
    let client = among_liars(holding(other), holding(draft));
    assert_eq!(client.bundle(id).await, Ok(bundle));
}

#[tokio::test(start_paused = true)]
async fn a_bundle_that_outlasts_its_blocks_ruling_is_fetched() {
    let holding = || {
        let draft = draft();
        move |_, path: &[&str]| match path.last() {
            Some(&"header") => Json(&draft.header.body).into_response(),
            Some(&"bundle") => draft.bundle.clone().into_response(),
            _ => Code::Expired.because("its ruling is over").into_response(),
        }
    };
    assert_eq!(among_liars(holding(), holding()).bundle(draft().id()).await, Ok(draft().bundle));
}
