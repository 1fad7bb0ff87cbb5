//! A quorum's vouchers make a proven chain current.

use crate::{LIARS, NETWORK, after, network::ROUND_TRIP};
use axum::{Json, response::IntoResponse};
use futures::{FutureExt, future::pending};
use lattice_client::{
    Client, Code, Glimpse, ProvenChain,
    wire::{ChainInfo, EarlyVoucher, Outline, Voucher},
};
use lattice_protocol::{ChainProof, Digest};
use lattice_relay::testing::chain;
use std::sync::LazyLock;
use tokio::time::Instant;

/// The chain at two heights.
pub static PROOFS: LazyLock<[ChainProof; 2]> = LazyLock::new(|| {
    let old = ChainInfo { backers: Vec::new(), spare_backers: Vec::new(), ..NETWORK.info.clone() };
    let new = ChainInfo { included: NETWORK.draft(old.included, 8).tip(), ..old.clone() };
    [NETWORK.net.chain_proof(&old, 1), NETWORK.net.chain_proof(&new, 2)]
});

fn voucher(proof: &ChainProof) -> Voucher {
    Voucher { height: proof.height(), chain: Some(proof.chain.digest()) }
}

fn proven(proof: &ChainProof) -> ProvenChain {
    ProvenChain { height: proof.height(), info: proof.chain.clone() }
}

/// The liars say `lie` at once, or nothing. Honest validators from `informed` on have the new chain.
fn client(lie: Option<Voucher>, informed: u16) -> Client {
    NETWORK.bare_client(move |request| {
        let proof = &PROOFS[usize::from(request.to >= informed)];
        match (request.to, request.path().last().copied(), lie) {
            (..LIARS, Some("voucher"), Some(lie)) => after(ROUND_TRIP / 10, Json(lie)),
            (..LIARS, ..) => pending().boxed(),
            (at, Some("voucher"), _) if at < informed => {
                after(ROUND_TRIP / 2, Json(voucher(proof)))
            }
            (_, Some("voucher"), _) => after(ROUND_TRIP, Json(voucher(proof))),
            (at, ..) if at < informed => after(ROUND_TRIP, Code::NotSynced.because("it lags")),
            _ => after(ROUND_TRIP, Json(proof).into_response()),
        }
    })
}

fn lies() -> [Option<Voucher>; 4] {
    let invented = Voucher { height: 1 << 60, chain: Some(Digest::ZERO) };
    [None, Some(voucher(&PROOFS[0])), Some(invented), Some(Voucher { height: 9, chain: None })]
}

/// Only those honest validators who helped to finalize it have it, and they answer last.
#[tokio::test(start_paused = true)]
async fn liars_and_all_who_may_lag_do_not_hide_a_new_tip() {
    for lie in lies() {
        for known in [None, Some(proven(&PROOFS[0]))] {
            let told = client(lie, 2 * LIARS).vouched_chain(&chain(0), known).await;
            assert_eq!(told, Ok(proven(&PROOFS[1])), "{lie:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_chain_that_has_not_changed_takes_one_round_trip_whatever_a_third_do() {
    for lie in lies() {
        let (start, known) = (Instant::now(), proven(&PROOFS[1]));
        assert_eq!(client(lie, 0).vouched_chain(&chain(0), Some(known.clone())).await, Ok(known));
        assert!(start.elapsed() < ROUND_TRIP * 3 / 2, "{lie:?}: {:?}", start.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_look_that_too_few_vouch_for_is_made_by_a_nonce() {
    let client = NETWORK.bare_client(|request| match request.path().last() {
        Some(&"proof") if request.to >= LIARS => after(
            ROUND_TRIP,
            Json(NETWORK.net.chain_proof_for(&request.query, &PROOFS[1].chain, 2)),
        ),
        _ => pending().boxed(),
    });
    let told = client.vouched_chain(&chain(0), Some(proven(&PROOFS[0]))).await;
    assert_eq!(told, Ok(proven(&PROOFS[1])));
}

/// The relay chain has not ruled on it yet, so a current look shows it only as included.
#[tokio::test(start_paused = true)]
async fn no_read_goes_back_behind_a_quick_proof() {
    let (client, proven) = (client(None, 2 * LIARS), PROOFS[1].chain.included);
    client.memory().send_modify(|it| _ = it.note_quick(&chain(0), proven));
    assert!(client.vouched_chain(&chain(0), None).await.is_ok());
    assert_eq!(client.polling().certain_chain(&chain(0)).await.unwrap().finalized, proven);

    let lost = NETWORK.draft(proven, 8).tip();
    client.memory().send_modify(|it| _ = it.note_quick(&chain(0), lost));
    let refusal = client.vouched_chain(&chain(0), None).await.unwrap_err();
    assert!(refusal.to_string().contains("the validators lack block 2"), "{refusal}");
}

/// Only those honest validators who have voted for the new state outline it, and they answer last.
#[tokio::test(start_paused = true)]
async fn a_glance_ends_early_only_if_a_quorum_shows_its_own_line_and_its_terms() {
    let [old, new] = PROOFS.each_ref().map(|it| it.chain.included);
    let rival = NETWORK.draft(old, 16).tip();
    for (own, orders, is_clear) in [(new, 0, true), (rival, 0, false), (new, 1, false)] {
        let client = NETWORK.bare_client(move |request| {
            let chain_updates = PROOFS[0].chain.chain_updates();
            let mut outlines = vec![Outline { height: 1, included: old.id, chain_updates }];
            let is_early = request.to >= 2 * LIARS;
            let chain_updates = chain_updates + orders;
            outlines.extend(is_early.then_some(Outline {
                height: 2,
                included: new.id,
                chain_updates,
            }));
            let said = EarlyVoucher { voucher: voucher(&PROOFS[0]), is_early, outlines };
            match (request.path().last().copied(), is_early) {
                (Some("voucher"), false) => after(ROUND_TRIP / 2, Json(said)),
                (Some("voucher"), true) if request.query.contains("early") => {
                    after(ROUND_TRIP, Json(said))
                }
                (Some("voucher"), true) => after(ROUND_TRIP, Json(voucher(&PROOFS[1]))),
                _ => after(ROUND_TRIP, Json(&PROOFS[1]).into_response()),
            }
        });
        let start = Instant::now();
        let seen = client.glance_at(&chain(0), proven(&PROOFS[0]), vec![old, own]).await;
        let truth =
            if is_clear { Glimpse::OwnLine(new) } else { Glimpse::Chain(proven(&PROOFS[1])) };
        assert_eq!(seen, Ok(truth));
        assert_eq!(start.elapsed() < ROUND_TRIP * 3 / 2, is_clear);
    }
}
