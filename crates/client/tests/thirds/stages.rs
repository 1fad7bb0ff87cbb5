//! A stage is proven, whatever a third say.

use crate::{LIARS, NETWORK, after, among_liars, network::ROUND_TRIP};
use axum::{
    Json,
    response::{IntoResponse, Response},
};
use lattice_client::{
    Client, Code, Draft, Error,
    wire::{BlockStatus, HandInStep, Locks, Stage},
};
use lattice_protocol::{Candidate, Entry, Place, PlaceWitness, StageProof, Timeline};
use std::{
    cmp::Ordering::{Equal, Greater, Less},
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::timeout;

const OPEN: [Stage; 4] = [Stage::Received, Stage::Included, Stage::Approved, Stage::Disputed];

fn draft() -> Draft {
    NETWORK.draft(NETWORK.info.included, 8)
}

fn timeline(stage: Stage) -> Option<Timeline> {
    let [approved_ms, disputed_ms] =
        [Stage::Approved, Stage::Disputed].map(|it| (it == stage).then_some(1));
    (stage >= Stage::Included).then(|| Timeline { approved_ms, disputed_ms, ..Timeline::default() })
}

/// Without a nonce in the query it is genuine, and old.
pub fn proof(query: &str, stage: Stage) -> StageProof {
    NETWORK.net.stage_proof_for(query, &draft().header.body, timeline(stage))
}

/// Each function gets the query. The honest give `denial` if they have no proof.
fn client(
    lie: impl Fn(&str) -> Option<StageProof> + Send + Sync + 'static,
    truth: impl Fn(&str) -> Option<StageProof> + Send + Sync + 'static,
    denial: Code,
) -> Client {
    let say = |proof: Option<StageProof>, code: Code| proof.map(Json).ok_or(code.because("no"));
    NETWORK.bare_client(move |request| match request.to {
        ..LIARS => after(ROUND_TRIP / 10, say(lie(&request.query), Code::UnknownBlock)),
        _ => after(ROUND_TRIP, say(truth(&request.query), denial)),
    })
}

/// How many other validators were asked before this one first was.
fn rank(asked: &parking_lot::Mutex<BTreeMap<u16, usize>>, validator: u16) -> usize {
    let mut asked = asked.lock();
    let next = asked.len();
    *asked.entry(validator).or_insert(next)
}

/// The liars show another stage by an old proof, or put it into a current one.
#[tokio::test(start_paused = true)]
#[ignore = "slow"]
async fn liars_move_a_block_neither_forward_nor_back() {
    let (id, old) = (draft().id(), OPEN.map(|stage| proof("", stage)));
    for (truth, is_forged) in OPEN.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for lie in old.clone().map(Some).into_iter().chain([None]) {
            let lie = move |query: &str| {
                let old = lie.clone()?;
                Some(if is_forged {
                    StageProof { place: old.place, ..proof(query, truth) }
                } else {
                    old
                })
            };
            for is_hasty in [false, true] {
                // Every other validator that is asked lies, from the first, until a third do.
                let (ranks, lie) = (parking_lot::Mutex::new(BTreeMap::new()), lie.clone());
                let client = NETWORK.bare_client(move |request| {
                    if request.path() == ["locks"] {
                        return after(ROUND_TRIP, Json(Locks::default()));
                    }
                    let rank = rank(&ranks, request.to);
                    let (delay, answer) =
                        match rank.is_multiple_of(2) && rank / 2 < usize::from(LIARS) {
                            true => (ROUND_TRIP / 10, lie(&request.query)),
                            false => (ROUND_TRIP, Some(proof(&request.query, truth))),
                        };
                    after(delay, answer.map(Json).ok_or(Code::UnknownBlock.because("no")))
                });
                let client = if is_hasty { client.hasty() } else { client };
                let status = client.block(id).await.unwrap();
                assert_eq!((status.stage, status.timeline), (truth, timeline(truth)));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_proof_outweighs_a_third_who_are_all_asked_first() {
    for lie in [None, Some(proof("", Stage::Received))] {
        let asked = parking_lot::Mutex::new(BTreeMap::new());
        let client = NETWORK.bare_client(move |request| {
            let answer = match rank(&asked, request.to).cmp(&LIARS.into()) {
                Less => lie.clone().ok_or(Code::UnknownBlock),
                Equal => Ok(proof(&request.query, Stage::Included)),
                Greater => Err(Code::Busy),
            };
            after(ROUND_TRIP, answer.map(Json).map_err(|code| code.because("no")))
        });
        let (header, two_thirds) =
            (draft().header.body, NETWORK.validator_set.thresholds().two_thirds());
        let truth = BlockStatus::pending(&header, timeline(Stage::Included).unwrap(), two_thirds);
        assert_eq!(client.by_rulings().block(header.id()).await.unwrap(), truth);
    }
}

#[tokio::test(start_paused = true)]
async fn with_only_liars_answering_there_is_no_stage() {
    for lie in [Stage::Received, Stage::Approved].map(|stage| proof("", stage)) {
        let client = client(move |_| Some(lie.clone()), |_| None, Code::NotSynced);
        for client in [client.polling(), client] {
            assert_eq!(
                client.block(draft().id()).await.unwrap_err().code(),
                Some(Code::Unavailable)
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_current_stage_takes_one_request_among_600_and_a_pending_one_their_locks() {
    let asked = Arc::new([(); 2].map(|()| AtomicUsize::new(0)));
    let counts = asked.clone();
    let client = NETWORK.bare_client(move |request| {
        let is_for_locks = request.path()[..] == ["locks"];
        counts[usize::from(is_for_locks)].fetch_add(1, Relaxed);
        match is_for_locks {
            true => after(ROUND_TRIP / 100, Json(Locks::default())),
            false => after(ROUND_TRIP, Json(proof(&request.query, Stage::Approved))),
        }
    });
    let taken = || asked.each_ref().map(|count| count.swap(0, Relaxed));
    assert_eq!(client.by_rulings().block(draft().id()).await.unwrap().stage, Stage::Approved);
    assert_eq!(taken(), [1, 0]);
    assert_eq!(client.block(draft().id()).await.unwrap().stage, Stage::Approved);
    tokio::time::sleep(ROUND_TRIP).await;
    let [reads, locks] = taken();
    assert!(reads <= 2 && (401..=600).contains(&locks), "{reads} and {locks}");

    // Proofs are verified on real threads, so readers share only a round that is not due yet.
    let all = futures::future::join_all([(); 4].map(|()| client.block(draft().id()))).await;
    assert!(all.into_iter().all(|it| it.unwrap().stage == Stage::Approved));
    // Each reads again once in a round trip, while it waits for that round.
    let [reads, locks] = taken();
    let most_reads = 4 * (2 + 1800 / ROUND_TRIP.as_millis() as usize);
    assert!(reads <= most_reads && (401..=600).contains(&locks), "{reads} and {locks}");
}

#[tokio::test(start_paused = true)]
async fn a_true_proof_carries_no_false_timeline() {
    let (header, mut net) = (draft().header.body, NETWORK.net.clone());
    net.step(&net.commitments_due());
    net.step(&[Entry::Candidate(Box::new(net.candidate(header.clone())))]);
    let ruled = net.approve(0);
    let witness = PlaceWitness::Ruling(Box::new(net.proof(&ruled, 0)));
    let with = |place: Place| {
        let proof = StageProof { header: header.clone(), place, witness: witness.clone() };
        move |_: &str| Some(proof.clone())
    };
    for turn in 0..20 {
        let timeline = (turn % 2 == 0).then(|| Timeline { height: 666, ..Timeline::default() });
        let lie = with(Place { timeline, ..Place::default() });
        let status =
            client(lie, with(ruled.ruled[0].place()), Code::Busy).block(header.id()).await.unwrap();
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
    let client = among_liars(
        move |_, _| saved(&thin),
        |_, _| Code::UnknownBlock.because("no").into_response(),
    );
    let answer = client.hand_in(0, &draft.header, &[0, 1], draft.bundle.clone()).await;
    assert!(matches!(answer, Err(Error::Lie(_))), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn only_a_proof_ends_the_wait_for_an_inclusion() {
    let [received, included] = [Stage::Received, Stage::Included].map(|stage| proof("", stage));
    let forged = StageProof { place: included.place.clone(), ..received.clone() };
    for (lie, truth) in [(forged, received.clone()), (received, included)] {
        let is_included = truth.place.pending.is_some();
        let client = client(move |_| Some(lie.clone()), move |_| Some(truth.clone()), Code::Busy);
        let waited = timeout(Duration::from_secs(60), client.wait_included(draft().id())).await;
        assert_eq!(waited.is_ok(), is_included);
    }
}

/// "No record" claims nothing: the block may have been final days ago.
#[tokio::test(start_paused = true)]
async fn a_liar_who_kept_its_header_does_not_have_an_old_block_called_received() {
    let old = proof("", Stage::Received);
    let client = client(move |_| Some(old.clone()), |_| None, Code::NoRecord);
    for _ in 0..20 {
        let stage = client.block(draft().id()).await.map(|status| status.stage);
        assert_eq!(stage.map_err(|error| error.code()), Err(Some(Code::NoRecord)));
    }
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
