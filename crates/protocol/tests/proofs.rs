//! Finality proofs, certified with the engine's own finalizations.

use lattice_protocol::{merkle::Tree, *};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use std::sync::Arc;

fn network(seed: u64) -> (Arc<ValidatorSet>, Vec<ValidatorKeys>) {
    let mut rng = ChaCha20Rng::seed_from_u64(seed);
    let founded = deal(&mut rng, 7, Params::default(), Vec::new(), |_| Default::default());
    (ValidatorSet::new(founded.genesis).unwrap(), founded.validators)
}

/// The third of five rulings, in a relay header that only its child's finalization covers.
fn proof(
    validator_set: &ValidatorSet,
    signers: &[ValidatorKeys],
    kind: RulingKind,
) -> Option<Proof> {
    let header = Header {
        chain: "toy".parse().unwrap(),
        number: 1,
        parent: BlockId::ZERO,
        parent_head: Head::ZERO,
        head: Head([1; 32]),
        rules: Digest([2; 32]),
        bundle_bytes: 3,
        chunk_root: Digest([4; 32]),
        cpu_ms: None,
        parts: Default::default(),
        parent_line: Line([8; 32]),
        line: Line([9; 32]),
        mail: None,
    };
    let ruling = |serial| Ruling { block: header.id(), serial, kind, dropped: 0 };
    let tree = Tree::new((0..5).map(|serial| ruling(serial).leaf()).collect());
    let (parent, entries, state) = (Digest([5; 32]), Digest([6; 32]), Digest([7; 32]));
    let ruled = RelayHeader {
        height: 8,
        view: 9,
        parent,
        time_ms: 1,
        entries,
        state,
        rulings: tree.root(),
    };
    let child =
        RelayHeader { height: 9, view: 11, parent: ruled.digest(), rulings: Digest::ZERO, ..ruled };
    let finalization = finalize_as(validator_set, signers, &child)?;
    let finality_certificate = FinalityCertificate { headers: vec![ruled, child], finalization };
    Some(Proof {
        version: lattice_protocol::format::PROOF.version,
        genesis: validator_set.hash(),
        ruling: ruling(2),
        header,
        index: 2,
        path: tree.path(2),
        finality_certificate,
        links: Vec::new(),
        anchor: None,
    })
}

#[test]
fn a_quorum_proves_finality_and_other_rulings_do_not() {
    let (validator_set, keys) = network(1);
    let good = proof(&validator_set, &keys[..5], RulingKind::Final).unwrap();
    let json: Proof = serde_json::from_str(&serde_json::to_string(&good).unwrap()).unwrap();
    assert_eq!(json.verify(&validator_set), Ok(good.header.id()));
    for kind in [RulingKind::Invalid, RulingKind::Upheld, RulingKind::Orphaned] {
        let other = proof(&validator_set, &keys, kind).unwrap();
        assert_eq!(other.verify(&validator_set), Err(ProofError::NotFinal(kind)));
        assert_eq!(other.verify_ruling(&validator_set), Ok(other.ruling));
    }
}

#[test]
fn a_proof_with_any_byte_altered_is_rejected() {
    let (validator_set, keys) = network(2);
    let bytes = encode(&proof(&validator_set, &keys[..5], RulingKind::Final).unwrap());
    for place in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[place] ^= 1 << (place % 8);
        let accepted =
            decode::<Proof>(&altered).is_ok_and(|p| p.verify_ruling(&validator_set).is_ok());
        assert!(!accepted, "byte {place} of {}", bytes.len());
    }
}

#[test]
fn a_proof_with_a_part_cut_out_is_rejected() {
    let (validator_set, keys) = network(3);
    let good = proof(&validator_set, &keys, RulingKind::Final).unwrap();
    let verdict = |cut: fn(&mut Proof)| {
        let mut altered = good.clone();
        cut(&mut altered);
        altered.verify(&validator_set)
    };
    assert_eq!(verdict(|p| p.path.truncate(2)), Err(ProofError::NotRuled));
    assert_eq!(
        verdict(|p| p.finality_certificate.headers.truncate(1)),
        Err(ProofError::NotFinalized)
    );
    assert_eq!(
        verdict(|p| _ = p.finality_certificate.headers.remove(0)),
        Err(ProofError::NotRuled)
    );
    assert!(matches!(verdict(|p| p.version += 1), Err(ProofError::Version(_))));
    assert_eq!(verdict(|p| p.finality_certificate.headers.clear()), Err(ProofError::BrokenChain));
}

#[test]
fn a_proof_from_another_genesis_is_rejected_even_with_the_same_validators() {
    let (validator_set, keys) = network(4);
    let twin =
        ValidatorSet::new(Genesis { nonce: Digest::ZERO, ..validator_set.genesis().clone() })
            .unwrap();
    for (other, keys) in [(twin, keys), network(5)] {
        let mut foreign = proof(&other, &keys, RulingKind::Final).unwrap();
        assert!(foreign.verify(&other).is_ok());
        assert_eq!(foreign.verify(&validator_set), Err(ProofError::OtherGenesis));
        foreign.genesis = validator_set.hash();
        assert_eq!(foreign.verify(&validator_set), Err(ProofError::NotFinalized));
    }
}
