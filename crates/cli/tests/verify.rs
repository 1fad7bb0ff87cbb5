//! `lattice verify`, given files that mix, repeat and add members.

use lattice_protocol::{BlockId, Verdict};
use lattice_relay::testing::{Net, chain};
use serde_json::{Value, json};
use std::process::Command;
use tempfile::TempDir;

/// A genuine finality proof, and genuine evidence against the backers of an invalid block.
struct Papers {
    folder: TempDir,
    proof: Value,
    evidence: Value,
    innocent: u16,
}

impl Papers {
    fn new() -> Self {
        let (mut net, folder) = (Net::new(7, 1), TempDir::new().unwrap());
        std::fs::write(folder.path().join("genesis"), net.validator_set.genesis().to_json())
            .unwrap();
        let good = net.include(&chain(0));
        let approved = net.approve(good);
        let proof = json!(net.proof(&approved, 0));
        let bad = net.include(&chain(0));
        let backers = net.block(bad).backers;
        let honest = net.everyone().filter(|one| !backers.contains(one));
        let votes: Vec<_> = honest.map(|one| net.votes(one, &[(bad, Verdict::Invalid)])).collect();
        let ruled = net.step(&votes);
        let offence = net.state.offences().next().unwrap();
        let evidence = json!({"offence": offence, "proof": net.proof(&ruled, 0)});
        let innocent = net.everyone().find(|one| !backers.contains(one)).unwrap();
        Self { folder, proof, evidence, innocent }
    }

    /// What it printed, if it passed. A refusal must print nothing that a pipe could match.
    fn verify(&self, options: &[&str], file: impl ToString) -> Option<String> {
        std::fs::write(self.folder.path().join("file"), file.to_string()).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_lattice"));
        command.args(["verify", "--genesis", "genesis", "file"]).args(options);
        let output = command.current_dir(&self.folder).output().unwrap();
        assert!(output.status.success() || output.stdout.is_empty(), "{output:?}");
        assert!(!output.stderr.contains(&0x1b), "{output:?}");
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    }
}

/// Copies of `value`, as text, in each of which one object is spoiled: it gains a member, repeats
/// one, or becomes a list of its values.
fn spoiled(value: &Value) -> Vec<String> {
    let text = value.to_string();
    let (mut copies, inner): (_, Vec<_>) = match value {
        Value::Object(members) => {
            let repeats = members.iter().map(|(name, value)| format!("{}:{value}", json!(name)));
            let extra = repeats.chain([r#""\u001b[2Knote":"final""#.into()]);
            (
                extra.map(|extra| format!("{{{extra},{}", &text[1..])).collect(),
                members.values().collect(),
            )
        }
        Value::Array(all) => (Vec::new(), all.iter().collect()),
        _ => return Vec::new(),
    };
    copies.extend(value.is_object().then(|| json!(inner).to_string()));
    for part in inner {
        copies.extend(spoiled(part).iter().map(|copy| text.replacen(&part.to_string(), copy, 1)));
    }
    copies
}

#[test]
fn only_the_kind_of_thing_that_was_asked_about_passes() {
    let papers = Papers::new();
    let Papers { proof, evidence, .. } = &papers;
    let id = proof["ruling"]["block"].as_str().unwrap();
    let mut mixed = proof.clone();
    (mixed["offence"], mixed["proof"]) = (evidence["offence"].clone(), evidence["proof"].clone());
    for other in [evidence, &json!([evidence]), &evidence["proof"], &mixed, &json!([proof])] {
        assert_eq!(papers.verify(&[], other), None, "{other}");
    }
    for other in [proof, &mixed, &json!([]), &json!([evidence, proof])] {
        assert_eq!(papers.verify(&["--offences"], other), None, "{other}");
    }
    assert_eq!(papers.verify(&["--block", &BlockId([7; 32]).to_string()], proof), None);

    assert_eq!(papers.verify(&[], proof), Some(format!("{id}\n")));
    assert_eq!(papers.verify(&["--block", id], format!("{proof:#}")), Some(format!("{id}\n")));
    assert!(papers.verify(&["--offences"], evidence).is_some());
    assert!(papers.verify(&["--offences"], json!([evidence])).is_some());
}

#[test]
fn a_member_that_is_added_or_repeated_at_any_depth_fails() {
    let papers = Papers::new();
    for (options, genuine) in [(&[][..], &papers.proof), (&["--offences"], &papers.evidence)] {
        let copies = spoiled(genuine);
        assert!(copies.len() > 30);
        for copy in copies.into_iter().chain([format!("{genuine}{genuine}")]) {
            assert_eq!(papers.verify(options, &copy), None, "{copy}");
        }
    }
}

#[test]
fn a_list_of_offences_prints_nothing_unless_all_of_it_holds() {
    let papers = Papers::new();
    let mut framed = papers.evidence.clone();
    framed["offence"]["validator"] = json!(papers.innocent);
    assert_eq!(papers.verify(&["--offences"], json!([papers.evidence, framed])), None);
}

#[test]
fn an_offence_at_another_height_fails() {
    let papers = Papers::new();
    let height = papers.evidence["offence"]["height"].as_u64().unwrap();
    for other in [height - 1, height + 1] {
        let mut moved = papers.evidence.clone();
        moved["offence"]["height"] = json!(other);
        assert_eq!(papers.verify(&["--offences"], moved), None);
    }
}
