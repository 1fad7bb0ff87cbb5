//! "Refused" and "orphaned" are promises, so neither a lying third nor a late validator may cause them.

use crate::{
    network::{Network, Request},
    signing::{Signing, last_line, run_asked},
};
use axum::{
    Json,
    response::{IntoResponse, Response},
};
use lattice_client::{Client, Code, Draft, Problem, Undelivered, wire::HandInStep};
use lattice_protocol::{BlockId, Digest, MAX_BUNDLE_BYTES, Seed, SignedHeader, SigningKey};
use std::{future::pending, time::Duration};
use tokio::time::timeout;

/// The validators that `objection` is given for object so, and the others' answers are all delayed.
fn objecting(network: &Network, objection: fn(u16) -> Option<(Code, Option<u64>)>) -> Client {
    network.client(move |request: Request| async move {
        let Some((code, chain_updates)) = objection(request.to) else { return pending().await };
        let is_about_rival = matches!(code, Code::Expired | Code::UnknownChain);
        match request.path()[..] {
            ["hand-in" | "admission"] => Problem { chain_updates, ..code.because("no") },
            ["chains", _, "final", "1"] if is_about_rival => code.because("no"),
            _ => Code::Busy.because("later"),
        }
        .into_response()
    })
}

/// How a delivery has ended after ten minutes, if it has.
async fn ending(client: &Client, draft: &Draft) -> Option<Undelivered> {
    let ended = timeout(Duration::from_secs(600), client.deliver(draft, |_| ())).await;
    ended.ok().map(Result::unwrap_err)
}

/// The ends of a valid block that was built after three chain updates, and of its child.
async fn endings(
    validators: u16,
    objection: fn(u16) -> Option<(Code, Option<u64>)>,
) -> (Option<Undelivered>, Option<Undelivered>) {
    let network = Network::new(validators, "validators");
    let client = objecting(&network, objection);
    let draft = Draft { chain_updates: Some(3), ..network.draft(network.info.included, 8) };
    let child = Draft { chain_updates: Some(9), ..network.draft(draft.tip(), 8) };
    tokio::join!(ending(&client, &draft), ending(&client, &child))
}

/// The liars have been handed the signed header and the bundle, so any two who are in the real
/// group can still make the block final.
#[tokio::test(start_paused = true)]
async fn a_third_that_calls_a_block_too_slow_does_not_end_its_delivery() {
    assert_eq!(endings(90, |at| (at < 30).then_some((Code::TooSlow, None))).await, (None, None));
}

/// Validator 0 lies, and validator 1 is honest and has not seen the upgrade.
#[tokio::test(start_paused = true)]
async fn a_liar_and_a_validator_that_lags_do_not_end_a_delivery() {
    let lagging =
        |at| [u64::MAX, 2].get(usize::from(at)).map(|&seen| (Code::WrongRules, Some(seen)));
    assert_eq!(endings(4, lagging).await, (None, None));
    assert_eq!(endings(4, |at| (at < 2).then_some((Code::WrongRules, None))).await, (None, None));
}

#[tokio::test(start_paused = true)]
async fn a_refusal_by_current_terms_is_believed_from_more_than_a_third_and_orphans_nothing() {
    let (own, child) = endings(90, |at| (at < 31).then_some((Code::WrongRules, Some(3)))).await;
    assert_eq!(own, Some(Undelivered::RefusedByTerms("no".into())));
    assert!(matches!(child, Some(Undelivered::Undetermined(_))), "{child:?}");
    let a_third = |at| (at < 30).then_some((Code::WrongRules, Some(9)));
    assert_eq!(endings(90, a_third).await, (None, None));
}

#[tokio::test(start_paused = true)]
async fn an_expired_proof_claims_nothing_and_ends_no_child() {
    let undetermined = Some(Undelivered::Undetermined("no".into()));
    assert_eq!(endings(4, |_| Some((Code::Expired, None))).await, (undetermined, None));
    assert_eq!(endings(90, |at| (at < 30).then_some((Code::Expired, None))).await, (None, None));
}

#[tokio::test(start_paused = true)]
async fn only_what_is_wrong_with_the_block_itself_is_refused_here() {
    let network = Network::new(4, "validators");
    let client = objecting(&network, |_| Some((Code::WrongBundle, None)));
    let good = network.draft(network.info.included, 8);
    let stranger = SigningKey::new(&Seed([2; 32]));
    let signed = SignedHeader::new(&network.validator_set, &stranger, good.header.body.clone());
    let header = SignedHeader { signature: signed.signature, ..good.header.clone() };
    let too_large = network.draft(network.info.included, MAX_BUNDLE_BYTES as usize + 1);
    for bad in [Draft { header, ..good.clone() }, too_large] {
        assert!(matches!(ending(&client, &bad).await, Some(Undelivered::Refused(_))));
    }
    let mixed_up = Draft { bundle: "another".into(), ..good };
    assert!(matches!(ending(&client, &mixed_up).await, Some(Undelivered::Undetermined(_))));
}

#[tokio::test(start_paused = true)]
async fn a_block_that_is_too_slow_for_every_backer_ends() {
    let (own, _) = endings(4, |_| Some((Code::TooSlow, None))).await;
    assert!(matches!(own, Some(Undelivered::TooSlow(_))), "{own:?}");
}

/// Bug 2540. The last three are true signatures: of another backer, another run and another block.
#[tokio::test(start_paused = true)]
async fn a_proxy_cannot_call_a_block_too_slow() {
    type Lie = fn(&Signing, usize, (Digest, BlockId)) -> Response;
    let lies: [Lie; 5] = [
        |_, _, _| (Code::TooSlow.status(), Json(Code::TooSlow.because("made up"))).into_response(),
        |_, _, _| last_line(&HandInStep::Declined(Code::TooSlow.because("made up"))),
        |keys, _, run| keys.overran(0, run),
        |keys, at, (_, block)| keys.overran(at, (Digest::ZERO, block)),
        |keys, at, (nonce, _)| keys.overran(at, (nonce, BlockId::ZERO)),
    ];
    let network = Network::new(4, "validators");
    for (number, lie) in lies.into_iter().enumerate() {
        let signing = Signing::of(&network.net);
        let client = network.client(move |request: Request| {
            let lie = run_asked(&request.headers).map(|run| lie(&signing, request.to.into(), run));
            async move { lie.unwrap_or_else(|| Code::Busy.because("later").into_response()) }
        });
        let draft = network.draft(network.info.included, 8);
        assert_eq!(ending(&client, &draft).await, None, "lie {number}");
    }
}
