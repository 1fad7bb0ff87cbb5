//! The liars and two validators that were just cut off are a third and one, and answer first.

use crate::{LIARS, NETWORK, after, network::ROUND_TRIP, stages::proof};
use axum::{Json, response::IntoResponse};
use lattice_client::{
    Client, Code,
    wire::{ChainInfo, Locks, Stage},
};
use lattice_relay::testing::chain;
use std::time::{Duration, UNIX_EPOCH};

const CERTAIN: u16 = LIARS + 2;
/// A relay block, after one leader's stalled turn.
const QUORUM_TIME: Duration = Duration::from_millis(2500);

fn new_info() -> ChainInfo {
    let included = NETWORK.draft(NETWORK.info.included, 8).tip();
    ChainInfo { included, suspended: true, registrar_sequence: 1, ..NETWORK.info.clone() }
}

/// The honest who are up to date answer only if `are_heard`.
fn client(are_heard: bool) -> Client {
    let (old, new) = (NETWORK.info.clone(), new_info());
    let mut lately = NETWORK.net.clone();
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    lately.state = lately.state.apply(&lately.validator_set, now_ms, &[]).unwrap().state;
    let received = lately.stage_proof_for("", &NETWORK.draft(old.included, 8).header.body, None);
    crate::signing::Signing::of(&NETWORK.net).client(move |sent| {
        let path: Vec<_> = sent.url().path().split('/').collect();
        let is_hint = sent
            .url()
            .query()
            .is_some_and(|query| query.contains("hint=true") && !query.contains("min_height=2"));
        let say = |info: &ChainInfo| match path[3..] {
            ["chains"] => Json([info]).into_response(),
            ["chains", _] => Json(info).into_response(),
            ["chains", _, "proof"] if info.suspended => {
                Json(NETWORK.net.chain_proof_for(sent.url().query().unwrap(), info, 2))
                    .into_response()
            }
            ["chains", _, "proof"] => Json(&crate::vouchers::PROOFS[0]).into_response(),
            _ if info.suspended => {
                Json(proof(sent.url().query().unwrap(), Stage::Included)).into_response()
            }
            _ => Json(&received).into_response(),
        };
        match path[1].parse().unwrap() {
            _ if path[3..] == ["locks"] => after(ROUND_TRIP, Json(Locks::default())),
            ..LIARS => after(ROUND_TRIP / 10, say(&old)),
            LIARS..CERTAIN if is_hint => after(ROUND_TRIP / 10, say(&old)),
            CERTAIN.. if are_heard => after(QUORUM_TIME, say(&new)),
            _ => after(ROUND_TRIP, Code::NotSynced.because("no quorum confirms it")),
        }
    })
}

#[tokio::test(start_paused = true)]
async fn old_tips_terms_and_stages_are_given_only_to_a_poll() {
    let id = new_info().included.id;
    assert!(client(false).certain_chain(&chain(0)).await.is_err());
    assert!(client(false).certain_chains().await.is_err());
    assert!(client(false).block(id).await.is_err());
    assert_eq!(client(false).polling().certain_chain(&chain(0)).await, Ok(NETWORK.info.clone()));
    assert_eq!(client(false).polling().block(id).await.unwrap().stage, Stage::Received);
}

#[tokio::test(start_paused = true)]
async fn the_new_ones_are_given_although_each_takes_a_quorums_time() {
    let new = new_info();
    assert_eq!(client(true).block(new.included.id).await.unwrap().stage, Stage::Included);
    assert_eq!(client(true).certain_chain(&chain(0)).await, Ok(new));
}

#[tokio::test(start_paused = true)]
async fn liars_alone_do_not_hold_a_stage_back_when_few_others_answer() {
    let header = NETWORK.draft(NETWORK.info.included, 8).header.body;
    let old = proof("", Stage::Received);
    let client = NETWORK.bare_client(move |request| match request.to {
        ..LIARS => after(ROUND_TRIP / 10, Json(&old)),
        LIARS..CERTAIN => after(ROUND_TRIP, Json(proof(&request.query, Stage::Included))),
        _ => after(ROUND_TRIP, Code::Busy.because("later")),
    });
    assert_eq!(client.by_rulings().block(header.id()).await.unwrap().stage, Stage::Included);
}
