//! Bundles that the programs of versions 2 to 4 have made.

use lattice_mail::Opened;
use lattice_protocol::{Proof, ValidatorSet};

/// Its letter is from an idle chain, and so rests on a proof of that chain's tip.
#[test]
fn an_old_envelope_opens_and_its_letter_verifies() {
    for version in [2, 3, 4] {
        let folder = format!("{}/../../golden/release-{version}", env!("CARGO_MANIFEST_DIR"));
        let read = |name: &str| std::fs::read(format!("{folder}/next.{name}")).unwrap();
        let set = ValidatorSet::from_json(&read("genesis.json")).unwrap();
        let header = serde_json::from_slice::<Proof>(&read("proof.json")).unwrap().header;
        let opened = Opened::checked(&header, &read("bundle").into(), u64::MAX, || true).unwrap();
        let [letter] = &opened.envelope.letters[..] else { panic!("it takes one letter") };
        assert_eq!(letter.source.finality.epoch, 2);
        opened.envelope.verify(&set, &header.chain).unwrap();
        assert_eq!(opened.envelope.before(&opened.body), read("bundle"));
    }
}
