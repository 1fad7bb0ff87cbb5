//! The node against a gateway that says what a test tells it to.

use crate::bench::{self, Bench};
use axum::http::{HeaderMap, StatusCode, Uri};
use lattice_evm::follow::Proofs;
use lattice_evm::gateway::{Gateway, Path};
use lattice_protocol::{Header, ProofError, QuickVote, QuickVotes, ValidatorSet};
use parking_lot::Mutex;
use rand_chacha::{ChaCha8Rng, rand_core::SeedableRng};
use serde_json::{Value, json};
use std::sync::Arc;

/// `answer` gets the request's path and query, and its token. None stands for 410.
fn serve(answer: impl Fn(&str, &str) -> Option<String> + Send + Sync + 'static) -> String {
    let (listener, answer) =
        (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(answer));
    let url = format!("http://{}", listener.local_addr().unwrap());
    let handle = async move |uri: Uri, headers: HeaderMap| {
        let token = headers.get("authorization").map_or("", |it| it.to_str().unwrap());
        let gone = json!({ "status": 410, "code": "expired", "detail": "" }).to_string();
        answer(&uri.to_string(), token).map_or((StatusCode::GONE, gone), |it| (StatusCode::OK, it))
    };
    listener.set_nonblocking(true).unwrap();
    let listener = tokio::net::TcpListener::from_std(listener).unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(handle)).into_future());
    url
}

fn golden(name: &str) -> String {
    std::fs::read_to_string(format!("{}/../../golden/proofs/{name}", env!("CARGO_MANIFEST_DIR")))
        .unwrap()
}

fn genesis(name: &str) -> Arc<ValidatorSet> {
    ValidatorSet::from_json(golden(&format!("{name}.genesis.json")).as_bytes()).unwrap()
}

/// The proof of one of the golden cases.
fn case(name: &str) -> String {
    let all: Vec<Value> = serde_json::from_str(&golden("cases.json")).unwrap();
    let case = all.iter().find(|it| it["name"] == name).unwrap();
    let (at, length, text): (usize, usize, String) =
        serde_json::from_value(case["edit"].clone()).unwrap();
    let mut proof = golden(case["proof"].as_str().unwrap());
    proof.replace_range(at..at + length, &text);
    proof
}

/// Whether a node that was started with the first genesis takes this proof.
fn takes(bench: &Bench, proof: String) -> Result<(), String> {
    let gateway =
        bench::gateway(&serve(move |path, _| path.contains("/final/1?").then(|| proof.clone())));
    let first = genesis("first");
    let headers = Proofs::new(&bench.chain, &gateway, &first).unwrap().next(0);
    headers.map(drop).map_err(|error| format!("{error:#}"))
}

/// Bug 4054.
#[test]
fn keys_that_it_has_seen_retire_prove_nothing_also_after_a_restart() {
    let proof = |name| golden(&format!("{name}.proof.json"));
    let rival = || case("a rival of the second epoch, seen from the second");
    let refusal = |bench: &Bench, proof, why: ProofError| {
        assert!(takes(bench, proof).unwrap_err().contains(&why.to_string()));
    };
    assert_eq!(takes(&Bench::new(|_| ()), rival()), Ok(()), "it cannot know better");
    for news in ["second", "anchored"] {
        let bench = Bench::new(|_| ());
        assert_eq!(takes(&bench, proof("plain")).and(takes(&bench, proof(news))), Ok(()));
        let bench = Bench::open(bench.close());
        refusal(&bench, proof("plain"), ProofError::Retired(1));
        refusal(&bench, rival(), ProofError::RivalLink);
        assert_eq!(takes(&bench, proof("second")).and(takes(&bench, proof("third"))), Ok(()));
        refusal(&bench, proof("second"), ProofError::Retired(2));
    }
}

/// Bug 4063.
#[test]
fn an_earlier_epochs_block_is_final_on_a_later_ones_anchor() {
    let (bench, anchored) = (Bench::new(|_| ()), golden("anchored.proof.json"));
    let mut bare: Value = anchored.parse().unwrap();
    bare.as_object_mut().unwrap().remove("anchor");
    let header: Header = serde_json::from_value(bare["header"].clone()).unwrap();
    let gateway = bench::gateway(&serve(move |path, _| match path.rsplit('/').next()? {
        "history?after=0" => {
            Some(json!({ "blocks": [{ "header": bare["header"], "proof": bare }] }).to_string())
        }
        "history?after=1" => Some(json!({ "blocks": [] }).to_string()),
        last if last.starts_with("1?quick=true") => Some(bare.to_string()),
        last => last.starts_with("1?").then(|| anchored.clone()),
    }));
    let second = genesis("second");
    assert_eq!(Proofs::new(&bench.chain, &gateway, &second).unwrap().next(0).unwrap(), [header]);
}

/// A chain of 700 blocks, the last one's proof, and its validators.
fn long_chain() -> (Vec<Header>, String, Arc<ValidatorSet>) {
    let (mut rng, params) = (ChaCha8Rng::seed_from_u64(1), genesis("first").params().clone());
    let place = |at| (format!("127.0.0.1:{}", at + 1), format!("http://127.0.0.1:{}", at + 11));
    let founded = lattice_protocol::deal(&mut rng, 4, params, vec![], place);
    let validators = ValidatorSet::new(founded.genesis).unwrap();
    let first: Value = golden("quick.proof.json").parse().unwrap();
    let first = Header { number: 1, ..serde_json::from_value(first["header"].clone()).unwrap() };
    let child = |it: &Header| Some(Header { number: it.number + 1, parent: it.id(), ..it.clone() });
    let headers: Vec<_> = std::iter::successors(Some(first), child).take(700).collect();
    let mut votes = QuickVotes::new(headers[699].clone());
    for (keys, signer) in founded.validators.iter().zip(0..) {
        votes.add(signer, &QuickVote::new(&validators, keys, headers[699].id()));
    }
    (headers, json!(votes.prove(&validators).ok().unwrap()).to_string(), validators)
}

/// Bugs 4063 and 4071.
#[test]
fn one_proof_vouches_for_many_pages_and_for_no_others() {
    let (bench, (headers, proof, validators)) = (Bench::new(|_| ()), long_chain());
    let served = Arc::new(Mutex::new(headers.clone()));
    let shared = served.clone();
    let gateway = bench::gateway(&serve(move |path, _| {
        let Some((_, after)) = path.split_once("history?after=") else {
            return path.contains("/final/700?").then(|| proof.clone());
        };
        let all = shared.lock();
        let page =
            all.iter().skip(after.parse().unwrap()).take(100).map(|it| json!({ "header": it }));
        Some(json!({ "blocks": page.collect::<Value>() }).to_string())
    }));
    let mut proofs = Proofs::new(&bench.chain, &gateway, &validators).unwrap();
    let mut next = || {
        let some = proofs.next(700).ok()?;
        bench.chain.tips.send_modify(|tips| tips.finalized += some.len() as u64);
        Some(some)
    };
    // A block is changed before the proof is verified, or after it.
    for (changed, stretch) in [(699, 0..300), (599, 300..600), (650, 600..700)] {
        served.lock()[changed].bundle_bytes += 1;
        assert_eq!(next(), None);
        *served.lock() = headers.clone();
        assert_eq!(next().unwrap(), headers[stretch]);
    }
}

/// Bug 4061.
#[test]
fn the_token_crosses_no_network_in_plain_text() {
    let token = tempfile::NamedTempFile::new().unwrap();
    let is_taken = |url: &str, token: Option<&std::path::Path>, is_allowed| {
        Path::new(url.parse().unwrap(), token.map(Into::into), is_allowed).is_ok()
    };
    for far in [
        "http://10.9.9.9:7490",
        "http://gateway.invalid",
        "http://127.0.0.1.invalid",
        "HTTP://[::2]",
    ] {
        assert!(!is_taken(far, Some(token.path()), false), "{far}");
        assert!(is_taken(far, Some(token.path()), true) && is_taken(far, None, false), "{far}");
    }
    for safe in ["http://127.0.0.1:7490", "http://localhost", "http://[::1]", "https://10.9.9.9"] {
        assert!(is_taken(safe, Some(token.path()), false), "{safe}");
    }
}

/// Bug 4067.
#[test]
fn a_new_token_is_used_at_once() {
    let (_runtime, file) = (bench::runtime(), tempfile::NamedTempFile::new().unwrap());
    let url =
        serve(|_, token| (token == "Bearer new").then(|| json!({ "blocks": [] }).to_string()));
    std::fs::write(&file, "old\n").unwrap();
    let path = Path::new(url.parse().unwrap(), Some(file.path().into()), false).unwrap();
    let gateway = Gateway::new(path, "notes".parse().unwrap());
    assert!(gateway.history(0, None).is_err());
    std::fs::write(&file, "new\n").unwrap();
    assert!(gateway.history(0, None).is_ok());
}
