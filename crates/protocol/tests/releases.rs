//! What the programs of versions 2 to 4 have signed still verifies. They made `golden/release-*` themselves.

use lattice_protocol::*;
use std::sync::Arc;

const RELEASES: [u8; 3] = [2, 3, 4];

fn golden(version: u8, name: &str) -> Vec<u8> {
    let root = env!("CARGO_MANIFEST_DIR");
    std::fs::read(format!("{root}/../../golden/release-{version}/{name}")).unwrap()
}

fn genesis(version: u8, name: &str) -> Arc<ValidatorSet> {
    let set = ValidatorSet::from_json(&golden(version, name)).unwrap();
    set.genesis().check_possession().unwrap();
    assert!(set.genesis().version == version && set.genesis().check_current().is_err());
    set
}

#[test]
fn their_proofs_verify_in_their_epoch_and_from_the_one_before() {
    for version in RELEASES {
        for (trusted, proof) in [("", ""), ("", "next."), ("next.", "next.")] {
            let set = genesis(version, &format!("{trusted}genesis.json"));
            let proof: Proof =
                parse_exactly(&golden(version, &format!("{proof}proof.json"))).unwrap();
            assert!(proof.header.is_old() == (version < 4) && proof.header.mail.is_some());
            assert_eq!(proof.verify(&set), Ok(proof.ruling.block));
            assert_eq!(decode::<Header>(&encode(&proof.header)).unwrap(), proof.header);
        }
    }
}

#[test]
fn quick_proofs_of_version_4_verify() {
    for (trusted, proof) in [("", ""), ("", "next."), ("next.", "next.")] {
        let proof: QuickProof =
            parse_exactly(&golden(4, &format!("{proof}quick.proof.json"))).unwrap();
        assert_eq!(
            proof.verify(&genesis(4, &format!("{trusted}genesis.json"))),
            Ok(proof.header.id())
        );
    }
}

#[test]
fn their_handovers_verify() {
    for version in RELEASES {
        let arrival = decode::<Option<Arrival>>(&golden(version, "handover")).unwrap().unwrap();
        assert!(arrival.is_for(&genesis(version, "next.genesis.json")));
    }
}

#[test]
fn their_proofs_of_a_chain_verify_unless_they_are_changed() {
    for version in RELEASES {
        let (set, file) = (genesis(version, "genesis.json"), golden(version, "chain-proof.json"));
        let mut json: serde_json::Value = serde_json::from_slice(&file).unwrap();
        let proof: ChainProof = serde_json::from_slice(&file).unwrap();
        assert_eq!(proof.verify(&set), Ok(()));
        let restated: ChainProof = serde_json::from_value(serde_json::json!(proof)).unwrap();
        assert_eq!(restated.verify(&set).err(), (version < 4).then_some(ProofError::NotInState));
        json["chain"]["final"]["number"] = 7.into();
        let forged: ChainProof = serde_json::from_value(json).unwrap();
        assert_eq!(forged.verify(&set), Err(ProofError::NotInState));
    }
}

#[test]
fn a_header_has_one_encoding() {
    let old = parse_exactly::<Proof>(&golden(3, "proof.json")).unwrap().header;
    let lined = Header { line: Line([0xab; 32]), ..old.clone() };
    assert!(lined.id() != old.id() && decode::<Header>(&encode(&lined)).unwrap() == lined);
    let mut bytes = encode(&lined);
    let at = bytes.windows(32).position(|it| it == lined.line.0).unwrap();
    bytes[at..at + 32].fill(0);
    assert!(decode::<Header>(&bytes).is_err());
}
