//! R18: proofs across a change of epoch.

use lattice_protocol::{Digest, Genesis, Proof, ProofError, ValidatorSet};
use lattice_relay::testing::{Net, chain};
use std::sync::Arc;

/// A successor of a network with this version, that network, and the proof of a new block.
fn carried(version: u8) -> (Arc<ValidatorSet>, Arc<ValidatorSet>, Proof) {
    let (mut net, first) = Net::carried(version, 1000);
    let serial = net.include(&chain(0));
    let applied = net.approve(serial);
    let proof = net.validator_set.linked(net.proof(&applied, 0));
    (first, net.validator_set, proof)
}

#[test]
fn a_successors_proof_verifies_from_the_first_genesis_only_with_its_true_link() {
    let (first, new, proof) = carried(1);
    let id = proof.header.id();
    assert_eq!(
        (proof.header.number, proof.verify(&first), proof.verify(&new)),
        (1001, Ok(id), Ok(id))
    );
    let bare = Proof { links: Vec::new(), ..proof.clone() };
    assert_eq!((bare.verify(&first), bare.verify(&new)), (Err(ProofError::OtherGenesis), Ok(id)));
    let changes: [fn(&mut Proof); 4] = [
        |it| it.links[0].epoch += 1,
        |it| it.links[0].rest = Digest::ZERO,
        |it| it.links.push(it.links[0].clone()),
        |it| it.genesis = Digest::ZERO,
    ];
    for change in changes {
        let mut forged = proof.clone();
        change(&mut forged);
        assert!(forged.verify(&first).is_err() && forged.verify(&new).is_err());
    }
    let other = ValidatorSet::new(Genesis { nonce: Digest::ZERO, ..first.genesis().clone() });
    assert_eq!(proof.verify(&other.unwrap()), Err(ProofError::OtherGenesis));
}

#[test]
fn no_signature_counts_in_another_epoch_with_the_same_keys() {
    let (first, new, proof) = carried(1);
    let backdated = Proof { genesis: first.hash(), links: Vec::new(), ..proof.clone() };
    assert_eq!(backdated.verify(&first), Err(ProofError::NotFinalized));
    assert_eq!(backdated.verify(&new), Err(ProofError::NotFinalized));
    assert_eq!(backdated.verify_ruling(&new), Err(ProofError::OtherGenesis));
    let rival =
        ValidatorSet::new(Genesis { nonce: Digest::ZERO, ..new.genesis().clone() }).unwrap();
    let moved = rival.linked(Proof { genesis: rival.hash(), ..proof });
    assert_eq!(moved.verify(&first), Err(ProofError::NotFinalized));
}

#[test]
fn only_version_1_is_followed_without_having_named_its_successor() {
    let (first, _, proof) = carried(2);
    assert_eq!(proof.verify(&first), Err(ProofError::OtherGenesis));
}

/// So no verifier can refuse it (bug 1341).
#[test]
fn a_forgery_by_retired_keys_has_the_bytes_of_a_genuine_proof() {
    let mut idle = Net::new(4, 1);
    let charter = idle.charter(0..0, &[None; 4], idle.validator_set.params().clone());
    idle.adopt(&charter.0, 0);
    let (mut busy, mut forgers) = (idle.clone(), idle.clone());
    let finalize = |net: &mut Net| {
        let serial = net.include(&chain(0));
        let applied = net.approve(serial);
        net.proof(&applied, 0)
    };
    let genuine = finalize(&mut busy);
    let [with, without] = [busy, idle].map(|mut old| old.hand_over(&charter));
    let tips = [&with, &without].map(|it| it.state.chain(&chain(0)).unwrap().finalized.number);
    assert_eq!(tips, [1, 0]);
    assert_eq!(with.validator_set.genesis(), without.validator_set.genesis());
    assert_eq!(finalize(&mut forgers), genuine);
}
