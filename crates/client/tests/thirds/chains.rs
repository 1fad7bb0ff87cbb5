//! A chain's terms and tips are true and recent, however fast the tips move.

use crate::{
    LIARS, NETWORK, after, among_liars,
    network::{ROUND_TRIP, Request},
};
use axum::{
    Json,
    response::{IntoResponse, Response},
};
use futures::{
    FutureExt,
    future::{join_all, pending},
};
use lattice_client::{
    Client, Code,
    wire::{ChainInfo, Locks, RulesInfo},
};
use lattice_protocol::{BlockId, ChainProof, Digest, Header, Proof, ReaderWitness, Tip};
use lattice_relay::testing::chain;
use std::{
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::time::Instant;

/// Blocks 1 to 8 of the chain, with their finality proofs.
static PROOFS: LazyLock<Vec<Proof>> = LazyLock::new(|| {
    let mut net = NETWORK.net.clone();
    net.step(&net.commitments_due());
    let mut finalize = |_| {
        let serial = net.include(&chain(0));
        let ruled = net.approve(serial);
        net.proof(&ruled, 0)
    };
    (0..8).map(&mut finalize).collect()
});

fn header(number: u64) -> &'static Header {
    &PROOFS[number as usize - 1].header
}

fn info(finalized: Tip, included: Tip) -> ChainInfo {
    let schedule =
        vec![RulesInfo { from_number: finalized.number + 1, ..NETWORK.info.rules_at(1) }];
    ChainInfo { finalized, included, schedule, ..NETWORK.info.clone() }
}

/// What an honest validator says, for whom this is the chain at `height`.
fn answer(info: ChainInfo, height: u64, request: &Request) -> Response {
    match request.path()[..] {
        ["chains"] => Json([info]).into_response(),
        ["locks"] => Json(Locks::default()).into_response(),
        ["chains", _] => Json(info).into_response(),
        ["chains", _, "proof"] => {
            Json(NETWORK.net.chain_proof_for(&request.query, &info, height)).into_response()
        }
        _ => Code::Busy.because("later").into_response(),
    }
}

/// A genuine proof of old tips, which has no nonce, another's, or ours in the wrong tree.
static OLD: LazyLock<ChainProof> = LazyLock::new(|| {
    let query = format!("nonce={}", Digest([1; 32]));
    NETWORK.net.chain_proof_for(&query, &info(header(1).tip(), header(1).tip()), 1)
});

/// Old tips, invented ones that all liars share, others that each has for itself, and false terms.
/// Each comes in a proof that is as genuine as liars can make it.
fn lie(kind: u16, request: &Request) -> Response {
    let (liar, mut proof) = (request.to, OLD.clone());
    let invented = |number, salt| Tip { number, id: BlockId([salt; 32]), ..header(1).tip() };
    let info = match kind {
        0 => info(header(1).tip(), header(1).tip()),
        1 => info(header(4).tip(), invented(7, 0)),
        2 => info(invented(1 << 60, 0), invented(1 << 60, 0)),
        3 => info(invented(4, liar as u8), invented(7, liar as u8 % 2)),
        _ => ChainInfo { producers: Vec::new(), ..info(header(4).tip(), header(7).tip()) },
    };
    if request.path().last() != Some(&"proof") {
        return answer(info, 0, request);
    }
    proof.chain = ChainInfo { backers: Vec::new(), ..info };
    let nonce = request.query.strip_prefix("nonce=").map(|rest| rest[..64].parse().unwrap());
    match (liar % 3, nonce) {
        (0, _) => proof.reader_witness = None,
        (1, Some(nonce)) => {
            proof.state_witness.readers = ReaderWitness::default().root(nonce).unwrap();
        }
        _ => {}
    }
    Json(proof).into_response()
}

/// The liars answer sooner.
fn client(
    lie: impl Fn(&Request) -> Response + Send + Sync + 'static,
    truth: impl Fn(&Request) -> Response + Send + Sync + 'static,
) -> Client {
    NETWORK.bare_client(move |request| match request.to {
        ..LIARS => after(ROUND_TRIP / 10, lie(&request)),
        _ => after(ROUND_TRIP, truth(&request)),
    })
}

#[tokio::test(start_paused = true)]
async fn liars_change_no_tip_and_no_term() {
    let truth = info(header(4).tip(), header(7).tip());
    for kind in 0..5 {
        let told = truth.clone();
        let client = client(move |it| lie(kind, it), move |it| answer(told.clone(), 9, it));
        for _ in 0..4 {
            assert_eq!(client.certain_chain(&chain(0)).await, Ok(truth.clone()));
        }
        assert_eq!(client.certain_chains().await, Ok(vec![(chain(0), Some(truth.clone()))]));
    }
}

/// Liars who are asked first have nothing that holds the nonce.
#[tokio::test(start_paused = true)]
async fn no_proof_from_before_the_call_is_taken_for_current() {
    let client = client(|it| lie(0, it), |_| Code::Busy.because("later").into_response());
    assert_eq!(client.certain_chain(&chain(0)).await.unwrap_err().code(), Some(Code::Unavailable));
}

/// No tip is named by a third and one, as when the chain moves on twice while they are asked.
#[tokio::test(start_paused = true)]
async fn tips_that_no_third_agrees_on_are_still_true_and_recent() {
    let moving = |request: &Request| {
        let step = u64::from(request.to % 3);
        answer(info(header(3 + step).tip(), header(6 + step).tip()), 9 + step, request)
    };
    for kind in [0, 2, 3, 4] {
        let told = client(move |it| lie(kind, it), moving).certain_chain(&chain(0)).await.unwrap();
        let numbers = (told.finalized.number, told.included.number);
        assert!(matches!(numbers, (3..=5, 6..=8)), "{numbers:?}");
        assert_eq!(told, info(header(numbers.0).tip(), header(numbers.1).tip()));
    }
}

/// Bug 2871.
#[tokio::test(start_paused = true)]
async fn the_terms_in_force_begin_after_a_tip_that_is_newer_than_the_look() {
    let truth = |it: &Request| answer(info(header(4).tip(), header(7).tip()), 9, it);
    let client = client(truth, truth);
    client.memory().send_modify(|it| _ = it.note_quick(&chain(0), header(5).tip()));
    assert_eq!(client.certain_chain(&chain(0)).await, Ok(info(header(5).tip(), header(7).tip())));
}

/// Bug 2872. Each try draws its own validators.
#[tokio::test(start_paused = true)]
async fn backers_are_found_although_only_a_third_answer() {
    let truth = |it: &Request| answer(NETWORK.info.clone(), 9, it);
    for _ in 0..300 {
        let client = client(truth, |_| Code::NotSynced.because("later").into_response());
        let ask = |at| client.chain_at(at, &NETWORK.info.name);
        assert_eq!(client.agreed(client.witnesses(), ask).await, Ok(NETWORK.info.clone()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_current_tip_takes_a_few_requests_among_600() {
    let asked = Arc::new(AtomicUsize::new(0));
    let count = asked.clone();
    let client = NETWORK.bare_client(move |request| {
        count.fetch_add(1, Relaxed);
        after(ROUND_TRIP, answer(NETWORK.info.clone(), 9, &request))
    });
    assert_eq!(client.certain_chain(&chain(0)).await, Ok(NETWORK.info.clone()));
    assert!(asked.load(Relaxed) <= 8, "{asked:?}");
}

#[tokio::test(start_paused = true)]
async fn liars_neither_hide_a_chain_nor_add_one_nor_vote_twice() {
    let added = ChainInfo { name: chain(1), ..NETWORK.info.clone() };
    let forged = ChainInfo { suspended: true, ..NETWORK.info.clone() };
    for list in [vec![], vec![NETWORK.info.clone(), added], vec![forged; 300]] {
        let truth = |request: &Request| answer(NETWORK.info.clone(), 9, request);
        let client = client(move |_| Json(&list).into_response(), truth);
        assert_eq!(client.certain_chains().await, Ok(vec![(chain(0), Some(NETWORK.info.clone()))]));
    }
}

/// A request that is open until it is dropped.
struct Socket(Arc<AtomicUsize>);

impl Drop for Socket {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_third_costs_neither_its_time_limit_nor_a_socket_for_each_question() {
    let (open, most) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
    let peak = most.clone();
    let client = NETWORK.bare_client(move |request| {
        peak.fetch_max(open.fetch_add(1, Relaxed) + 1, Relaxed);
        let socket = Socket(open.clone());
        let answer = match request.to {
            ..LIARS => pending().boxed(),
            _ => after(Duration::from_millis(50), answer(NETWORK.info.clone(), 9, &request)),
        };
        answer.inspect(move |_| drop(socket)).boxed()
    });
    let (start, name) = (Instant::now(), chain(0));
    client.certain_chain(&name).await.unwrap();
    assert!(start.elapsed() < Duration::from_secs(5), "{:?}", start.elapsed());
    assert!(join_all((0..8).map(|_| client.certain_chain(&name))).await.iter().all(Result::is_ok));
    assert!(most.load(Relaxed) <= 8 * 2 * 48 + 200, "{most:?}");
}

#[test]
fn the_longest_true_list_of_chains_is_believed() {
    assert_eq!(lattice_client::Config::default().most_chains, lattice_relay::MAX_CHAINS);
}

#[tokio::test(start_paused = true)]
async fn liars_do_not_have_a_final_block_called_not_final() {
    let lie = |_, _: &[&str]| Code::NotFinal.because("a lie").into_response();
    // The liars are asked first, since the others were out of reach a moment ago.
    let is_back = Arc::new(AtomicBool::new(false));
    let seen = is_back.clone();
    let client = among_liars(lie, move |_, _| match seen.load(Relaxed) {
        true => Json(&PROOFS[0]).into_response(),
        false => Code::NotSynced.because("truly").into_response(),
    });
    join_all((LIARS..600).map(|honest| client.status(honest))).await;
    is_back.store(true, Relaxed);
    for _ in 0..20 {
        assert_eq!(client.final_block(&chain(0), 1).await.as_ref(), Ok(&PROOFS[0]));
    }
}

/// Whoever can read from a gateway can begin a survey, and its disk and its deliveries need files too.
#[tokio::test(start_paused = true)]
async fn many_questions_in_an_outage_open_no_more_sockets_than_a_few_dozen() {
    let (open, most) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
    let peak = most.clone();
    let client = NETWORK.bare_client(move |_| {
        peak.fetch_max(open.fetch_add(1, Relaxed) + 1, Relaxed);
        let socket = Socket(open.clone());
        pending().inspect(move |_| drop(socket)).boxed()
    });
    let name = chain(0);
    assert!(
        join_all((0..80).map(|_| client.certain_chain(&name))).await.iter().all(Result::is_err)
    );
    assert!(most.load(Relaxed) <= 32 * 96 + 200, "{most:?}");
}
