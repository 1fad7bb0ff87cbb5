//! The vectors in `golden/proofs`, which every verifier must agree with. `docs/proofs.md` describes the files.

mod edits;
mod lines;
mod networks;
mod quick;
mod retired;
mod revivals;
mod signed;

use crate as protocol;
use crate::{AnyProof, BlockId, ProofError, UnreadableProof, ValidatorSet};
use serde::Serialize;
use std::{collections::BTreeMap, fs, path::Path, sync::Arc};

#[derive(Serialize)]
struct Case {
    name: String,
    genesis: String,
    proof: String,
    /// An offset in the proof's file, how many bytes go there, and what comes in their place.
    #[serde(skip_serializing_if = "Option::is_none")]
    edit: Option<(usize, usize, String)>,
    #[serde(skip_serializing_if = "Option::is_none")]
    trust_epoch: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    block: Option<BlockId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    refusal: Option<&'static str>,
}

#[derive(Default)]
struct Vectors {
    files: BTreeMap<String, String>,
    networks: BTreeMap<String, Arc<ValidatorSet>>,
    cases: Vec<String>,
}

/// The same text, whichever features `serde_json` has in this build.
fn text(value: &impl Serialize) -> String {
    let mut value = serde_json::to_value(value).unwrap();
    value.sort_all_objects();
    value.to_string()
}

fn judge(
    network: Option<&Arc<ValidatorSet>>,
    file: &str,
    oldest: Option<u32>,
) -> Result<BlockId, &'static str> {
    let network = network.ok_or("genesis")?;
    let proof = AnyProof::from_json(file.as_bytes()).map_err(|error| match error {
        UnreadableProof::Version(_) => "version",
        UnreadableProof::Json(_) => "malformed",
    })?;
    oldest.map_or_else(|| proof.verify(network), |it| proof.verify_from(network, it)).map_err(
        |error| match error {
            ProofError::OtherGenesis => "other-genesis",
            ProofError::RivalLink => "rival-link",
            ProofError::LeftBehind => "left-behind",
            ProofError::WrongFormat => "wrong-format",
            ProofError::Retired(_) => "retired",
            ProofError::NotAnchored => "not-anchored",
            ProofError::OtherBlock => "other-block",
            ProofError::NotRuled => "not-ruled",
            ProofError::BrokenChain => "broken-chain",
            ProofError::NotFinalized => "not-finalized",
            ProofError::NotFinal(_) => "not-final",
            other => panic!("{other} has no code"),
        },
    )
}

impl Vectors {
    fn genesis(&mut self, name: &str, file: &str) {
        let network = ValidatorSet::from_json(file.as_bytes()).ok();
        let network = network.filter(|it| it.genesis().check_possession().is_ok());
        self.networks.extend(network.map(|it| (name.into(), it)));
        self.files.insert(format!("{name}.genesis.json"), file.into());
    }

    fn proof(&mut self, name: &str, proof: &impl Serialize) {
        self.files.insert(format!("{name}.proof.json"), text(proof));
    }

    fn file_cases(&mut self, name: &str) {
        let cases = std::mem::take(&mut self.cases).join(",\n");
        self.files.insert(name.into(), format!("[\n{cases}\n]\n"));
    }

    fn file(&self, proof: &str) -> String {
        self.files[&format!("{proof}.proof.json")].clone()
    }

    fn valid(&mut self, name: &str, on: [&str; 2]) {
        self.case(name, on, &self.file(on[1])).expect(name);
    }

    /// A genuine proof of `epoch` that has no anchor.
    fn of_epoch(&mut self, name: &str, on: [&str; 2], epoch: u32) {
        match epoch < self.networks[on[0]].epoch() {
            true => self.valid_if_trusted(name, on, epoch),
            false => self.valid(name, on),
        }
    }

    /// It is refused by default.
    fn valid_if_trusted(&mut self, name: &str, on: [&str; 2], epoch: u32) {
        let file = self.file(on[1]);
        assert_eq!(self.case(&format!("{name}, by default"), on, &file), Err("retired"));
        self.trusting(name, on, &file, Some(epoch)).expect(name);
    }

    fn forged(&mut self, name: &str, on: [&str; 2], forgery: &impl Serialize, refusal: &str) {
        assert_eq!(self.case(name, on, &text(forgery)), Err(refusal), "{name}");
    }

    fn case(&mut self, name: &str, on: [&str; 2], file: &str) -> Result<BlockId, &'static str> {
        self.trusting(name, on, file, None)
    }

    /// `file` is kept as an edit of the proof that is named.
    fn trusting(
        &mut self,
        name: &str,
        [genesis, proof]: [&str; 2],
        file: &str,
        trust_epoch: Option<u32>,
    ) -> Result<BlockId, &'static str> {
        let (base, verdict) =
            (self.file(proof), judge(self.networks.get(genesis), file, trust_epoch));
        let start = base.bytes().zip(file.bytes()).take_while(|(a, b)| a == b).count();
        let ends = base[start..].bytes().rev().zip(file[start..].bytes().rev());
        let end = ends.take_while(|(a, b)| a == b).count();
        let case = Case {
            name: name.into(),
            genesis: format!("{genesis}.genesis.json"),
            proof: format!("{proof}.proof.json"),
            edit: (base != file)
                .then(|| (start, base.len() - start - end, file[start..file.len() - end].into())),
            trust_epoch,
            block: verdict.ok(),
            refusal: verdict.err(),
        };
        self.cases.push(serde_json::to_string(&case).unwrap());
        verdict
    }
}

#[test]
fn the_vectors_of_proofs_are_unchanged() {
    let mut vectors = Vectors::default();
    signed::add(&mut vectors);
    lines::add(&mut vectors);
    revivals::add(&mut vectors);
    edits::add(&mut vectors);
    vectors.file_cases("cases.json");
    quick::add(&mut vectors);
    vectors.file_cases("quick-cases.json");
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/proofs");
    // `lattice_relay::golden` says when to turn this on.
    if std::env::var_os("LATTICE_REWRITE_GOLDEN").is_some() {
        fs::remove_dir_all(&folder).and_then(|()| fs::create_dir(&folder)).unwrap();
        vectors.files.iter().for_each(|(name, file)| fs::write(folder.join(name), file).unwrap());
    }
    for (name, file) in &vectors.files {
        assert!(
            fs::read_to_string(folder.join(name)).is_ok_and(|kept| kept == *file),
            "golden/proofs/{name} has changed. If that is meant, rewrite it as docs/formats.md says, \
             and bring verifiers/js/src/formats.mjs and docs/proofs.md into line"
        );
    }
}
