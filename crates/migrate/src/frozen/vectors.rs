//! `golden/release-3/vectors.txt` is what the program of version 3 pinned. This one cannot make those
//! bytes, but must still read them. Only the roots of that state machine have no reader.

use super::entries::Entry;
use lattice_protocol::{Beacon, Proof, ValidatorSet, decode, encode};
use lattice_relay::testing::Net;
use std::{collections::BTreeMap, sync::Arc};

fn vectors() -> BTreeMap<&'static str, &'static str> {
    let file = include_str!("../../../../golden/release-3/vectors.txt");
    file.lines().filter_map(|line| line.split_once(" = ")).collect()
}

fn bytes(name: &str) -> Vec<u8> {
    let text = vectors()[name];
    (0..text.len())
        .step_by(2)
        .map(|at| u8::from_str_radix(&text[at..at + 2], 16).unwrap())
        .collect()
}

fn validators() -> Arc<ValidatorSet> {
    Net::at_genesis(30, 1, Default::default()).refounded(|it| it.version = 3).validator_set
}

#[test]
fn every_pinned_entry_has_its_frozen_shape() {
    let names = Vec::from_iter(vectors().into_keys().filter(|it| it.ends_with("first entry")));
    assert_eq!(names.len(), 16);
    for name in names {
        assert!(decode::<Entry>(&bytes(name)).is_ok(), "{name}");
    }
}

#[test]
fn the_pinned_genesis_beacon_and_proofs_still_verify() {
    let (set, vectors) = (validators(), vectors());
    assert_eq!(set.hash().to_string(), vectors["genesis hash"]);
    assert_eq!(encode(&set.genesis().validators[0]), bytes("member"));
    let beacon: Beacon = decode(&bytes("beacon: first entry")[1..]).unwrap();
    assert_eq!((beacon.check(&set), &*beacon.seed().to_string()), (Ok(()), vectors["beacon seed"]));
    for name in ["finality proof", "proof of invalidity"] {
        let json = vectors[&*format!("{name}: JSON")];
        let proof: Proof = serde_json::from_str(json).unwrap();
        proof.verify_ruling(&set).unwrap();
        assert_eq!(serde_json::to_string(&proof).unwrap(), json);
        let digest = proof.finality_certificate.headers[0].digest().to_string();
        assert_eq!(digest, vectors[&*format!("{name}: relay header digest")]);
    }
    let proof: Proof = serde_json::from_str(vectors["finality proof: JSON"]).unwrap();
    assert_eq!(proof.verify(&set).unwrap().to_string(), vectors["block id"]);
}
