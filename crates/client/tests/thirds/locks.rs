//! A current read misses no quick proof, and waits for none that cannot exist.

use crate::{LIARS, NETWORK, after, network::ROUND_TRIP, vouchers::PROOFS};
use axum::Json;
use futures::{FutureExt, future::pending};
use lattice_client::{
    Client, Code,
    wire::{ChainInfo, Locks, RulesInfo},
};
use lattice_relay::testing::chain;
use std::time::Duration;
use tokio::time::Instant;

fn locks(height: u64, is_locked: bool) -> Locks {
    Locks { height, numbers: is_locked.then(|| (chain(0), 1)).into_iter().collect() }
}

/// Block 1 is pending at height 2, and leaders keep its ruling back for so long. The liars say `lie` at once,
/// or nothing. The honest validators from `signers` on say `signed`, and the others that they have locked nothing.
fn client(ruling: Duration, lie: Option<Locks>, (signers, signed): (u16, Locks)) -> Client {
    let (due, included) = (Instant::now() + ruling, &PROOFS[1].chain);
    let schedule = vec![RulesInfo { from_number: 2, ..included.rules_at(1) }];
    let ruled = ChainInfo { finalized: included.included, schedule, ..included.clone() };
    let ruled = NETWORK.net.chain_proof(&ruled, 3);
    NETWORK.bare_client(move |request| match (request.to, request.path().last().copied(), &lie) {
        (..LIARS, Some("locks"), Some(lie)) => after(ROUND_TRIP / 10, Json(lie.clone())),
        (..LIARS, ..) => pending().boxed(),
        (at, Some("locks"), _) if at < signers => after(ROUND_TRIP / 2, Json(locks(2, false))),
        (_, Some("locks"), _) => after(ROUND_TRIP, Json(signed.clone())),
        (_, Some("proof"), _) if request.query.contains("nonce") => {
            after(ROUND_TRIP, Json(NETWORK.net.chain_proof_for(&request.query, included, 2)))
        }
        (_, Some("proof"), _) => after(ROUND_TRIP.max(due - Instant::now()), Json(&ruled)),
        _ => after(ROUND_TRIP, Json(&NETWORK.info)),
    })
}

/// The liars and the fewest honest validators have signed. Those may have seen the ruling since.
#[tokio::test(start_paused = true)]
async fn liars_and_all_who_did_not_sign_hide_no_quick_proof() {
    for signed in [locks(2, true), locks(3, false)] {
        let lie = Some(locks(2, false));
        let client = client(Duration::from_secs(4), lie, (2 * LIARS, signed));
        assert_eq!(client.certain_chain(&chain(0)).await.unwrap().finalized.number, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_ruling_that_is_kept_back_for_long_leaves_the_tip_unknown() {
    let client =
        client(Duration::from_secs(600), Some(locks(2, false)), (2 * LIARS, locks(2, true)));
    assert_eq!(client.certain_chain(&chain(0)).await.unwrap_err().code(), Some(Code::Unavailable));
    assert_eq!(client.by_rulings().certain_chain(&chain(0)).await.unwrap().finalized.number, 0);
}

#[tokio::test(start_paused = true)]
async fn liars_make_no_read_wait_for_a_block_that_nobody_has_signed() {
    for lie in [None, Some(locks(2, true)), Some(locks(1 << 60, false))] {
        let client = client(Duration::from_secs(600), lie.clone(), (u16::MAX, Locks::default()));
        let told = client.certain_chain(&chain(0)).await.unwrap();
        assert_eq!((told.finalized.number, told.included.number), (0, 1), "{lie:?}");
    }
}
