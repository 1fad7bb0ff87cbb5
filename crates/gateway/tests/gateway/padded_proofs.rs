//! A genuine proof that a liar has made longer with later relay headers. Bug 158.

use crate::stand_in::{Validators, until};
use axum::{Json, response::IntoResponse};
use lattice_protocol::{Entry, Proof, RelayHeader, finalize_as};
use lattice_relay::testing::{Net, chain};

fn padded(net: &Net, mut proof: Proof, more: usize) -> Proof {
    let certificate = &mut proof.finality_certificate;
    for _ in 0..more {
        let last = certificate.headers.last().unwrap().clone();
        let (height, view, parent) = (last.height + 1, last.view + 1, last.digest());
        certificate.headers.push(RelayHeader { height, view, parent, ..last });
    }
    let last = certificate.headers.last().unwrap();
    certificate.finalization = finalize_as(&net.validator_set, &net.keys, last).unwrap();
    proof
}

/// A proof, the same one padded, and the routes that give it.
fn proofs(validators: &Validators) -> (Proof, Proof, [String; 2]) {
    let mut net = validators.net();
    net.step(&net.commitments_due());
    net.step(&[Entry::Candidate(Box::new(net.candidate(net.header(&chain(0), 0))))]);
    let ruled = net.approve(0);
    let short = net.proof(&ruled, 0);
    let (long, id) = (padded(&net, short.clone(), 1000), short.ruling.block);
    (short, long, [format!("/v1/blocks/{id}/proof"), "/v1/chains/chain-0/final/1".into()])
}

fn is_proof(path: &[&str]) -> bool {
    matches!(path, ["blocks", _, "ruling"] | [_, _, "final", "1"])
}

#[tokio::test]
async fn a_reader_gets_a_short_proof_although_the_first_to_be_asked_pads_it() {
    let validators = Validators::start(4).await;
    let (short, long, paths) = proofs(&validators);
    for path in paths {
        let (short, long, liar) = (short.clone(), long.clone(), std::sync::OnceLock::new());
        validators.script(move |at, path| {
            let given = || if *liar.get_or_init(|| at) == at { &long } else { &short };
            is_proof(path).then(|| Json(given()).into_response())
        });
        let gateway = validators.gateway().await;
        let proof = until(async || Some(gateway.get(&path).await).filter(|it| it.0 == 200));
        assert_eq!(proof.await.1["seal"]["headers"].as_array().unwrap().len(), 1);
    }
}

#[tokio::test]
async fn a_padded_proof_is_not_kept_for_later_readers() {
    let validators = Validators::start(4).await;
    let (short, long, paths) = proofs(&validators);
    for path in paths {
        let gateway = validators.gateway().await;
        for (given, headers) in [(&long, 1001), (&short, 1), (&long, 1)] {
            let given = given.clone();
            validators.script(move |_, path| is_proof(path).then(|| Json(&given).into_response()));
            let proof = until(async || Some(gateway.get(&path).await).filter(|it| it.0 == 200));
            assert_eq!(proof.await.1["seal"]["headers"].as_array().unwrap().len(), headers);
        }
    }
}
