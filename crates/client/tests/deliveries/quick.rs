//! The quick proof ends a delivery.

use crate::network::{Network, Request};
use axum::{Json, response::IntoResponse};
use futures::FutureExt;
use lattice_client::{Client, Draft, wire::HandInStep};
use lattice_protocol::{AnyProof, Header, QuickProof, QuickVote, QuickVotes};
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout};

const APPROVED: Duration = Duration::from_millis(1500);

fn quick_proof(network: &Network, header: &Header) -> QuickProof {
    let mut votes = QuickVotes::new(header.clone());
    for (signer, keys) in (0..).zip(network.net.keys.iter()) {
        votes.add(signer, &QuickVote::new(&network.validator_set, keys, header.id()));
    }
    votes.prove(&network.validator_set).unwrap()
}

/// Every backer saves the block, and holds a poll until it is approved. No ruling ever comes.
fn backed(
    network: &Network,
    draft: &Draft,
    give: impl Fn(u16) -> QuickProof + Send + Sync + 'static,
) -> Client {
    let saved = HandInStep::Saved(Box::new(network.net.candidate(draft.header.body.clone())));
    let (line, approved) =
        (serde_json::to_string(&saved).unwrap() + "\n", Instant::now() + APPROVED);
    network.client(move |request: Request| match request.path()[..] {
        ["hand-in"] => std::future::ready(line.clone().into_response()).boxed(),
        ["blocks", _, "quick-proof"] => {
            assert!(Instant::now() < approved, "the poll would cost a round trip");
            let proof = give(request.to);
            sleep_until(approved).map(|()| Json(proof).into_response()).boxed()
        }
        _ => std::future::pending().boxed(),
    })
}

#[tokio::test(start_paused = true)]
async fn one_honest_backer_ends_the_wait_at_once() {
    let network = Network::new(10, "validators");
    let draft = network.draft(network.info.included, 8);
    let (genuine, rival) = (draft.header.body.clone(), network.draft(network.info.included, 9));
    let [genuine, other] = [&genuine, &rival.header.body].map(|it| quick_proof(&network, it));
    let forged = QuickProof { signature: other.signature, ..genuine.clone() };
    let given = [other, forged, genuine.clone()];
    let (client, began) =
        (backed(&network, &draft, move |at| given[usize::from(at).min(2)].clone()), Instant::now());
    assert_eq!(client.deliver(&draft, |_| ()).await, Ok(AnyProof::Quick(genuine)));
    assert!(began.elapsed() <= APPROVED + Duration::from_millis(2), "{:?}", began.elapsed());
    assert_eq!(client.memory().borrow().final_tip(&draft.header.body.chain), Some(draft.tip()));
}

#[tokio::test(start_paused = true)]
async fn a_delivery_for_the_ruling_asks_for_no_quick_proof() {
    let network = Network::new(10, "validators");
    let draft = network.draft(network.info.included, 8);
    let client = backed(&network, &draft, |_| panic!("it was asked for"));
    assert!(timeout(APPROVED * 2, client.deliver_ruled(&draft, |_| ())).await.is_err());
}
