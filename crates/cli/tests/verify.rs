//! `lattice verify`, given files that mix, repeat and add members.

use lattice_protocol::{Awaited, BlockId, Digest, Opening, Succession, ValidatorSet, Verdict};
use lattice_relay::testing::{Net, chain};
use serde_json::{Value, json};
use std::process::{Command, Output};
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

    fn run(&self, options: &[&str], file: impl AsRef<[u8]>) -> Output {
        std::fs::write(self.folder.path().join("file"), file).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_lattice"));
        command.args(["verify", "--genesis", "genesis", "file"]).args(options);
        command.current_dir(&self.folder).output().unwrap()
    }

    /// What it printed, if it passed. A refusal must print nothing that a pipe could match.
    fn verify(&self, options: &[&str], file: impl ToString) -> Option<String> {
        let output = self.run(options, file.to_string());
        assert!(output.status.success() || output.stdout.is_empty(), "{output:?}");
        assert!(!output.stderr.contains(&0x1b), "{output:?}");
        output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
    }
}

/// Bug 2541. Evidence that a retired quorum has forged looks like this, so only the genesis can tell.
#[test]
fn retired_keys_frame_nobody() {
    let papers = Papers::new();
    let path = papers.folder.path().join("genesis");
    let retired = ValidatorSet::from_json(&std::fs::read(&path).unwrap()).unwrap();
    let follow_with = |disabled: u16| {
        let awaited = Some(Awaited {
            records: Digest::ZERO,
            disabled: [disabled].into_iter().collect(),
            absences: 0,
            randomness: Digest::ZERO,
            retention_ms: 1,
            links: Vec::new(),
        });
        let opening = Opening { awaited, ..Opening::default() };
        let mut next = retired.genesis().clone();
        next.chains.clear();
        next.follows = Some(Succession { opening, ..Succession::after(&retired, vec![None; 7]) });
        std::fs::write(&path, next.to_json()).unwrap();
    };
    let offence = &papers.evidence["offence"];
    let block = offence["block"].as_str().unwrap();
    follow_with(papers.innocent);
    assert_eq!(papers.verify(&["--offences"], &papers.evidence), None);
    let trusted = papers.verify(&["--offences", "--trust-epoch", "1"], &papers.evidence);
    assert!(trusted.unwrap().contains(block));
    follow_with(offence["validator"].as_u64().unwrap() as u16);
    let inherited = papers.verify(&["--offences"], &papers.evidence).unwrap();
    assert!(inherited.contains("was disabled") && !inherited.contains(block), "{inherited}");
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

/// Bug 245.
#[test]
fn what_is_no_proof_is_called_what_it_is() {
    let papers = Papers::new();
    let id = papers.proof["ruling"]["block"].as_str().unwrap();
    let error = json!(lattice_client::Code::NotFinal.because("block 99 is not final"));
    let cases = [
        (error.to_string(), "block 99 is not final"),
        (json!({"id": id, "stage": "final"}).to_string(), "this is not a proof"),
        ("<html>502 Bad Gateway</html>".into(), "it is not JSON"),
        (String::new(), "the input is empty"),
        (papers.proof.to_string().replace(id, &id.to_uppercase()), "/ruling/block must be hex"),
        (papers.proof.to_string().replace(id, &format!("0x{id}")), "/ruling/block must be hex"),
    ];
    for (file, why) in cases {
        let output = papers.run(&[], file);
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && said.contains(why), "{said}");
    }
}

/// `text` as Notepad and PowerShell save it.
fn as_windows_saves(text: &str) -> [Vec<u8>; 2] {
    let text = format!("\u{feff}{}\r\n", text.replace('\n', "\r\n"));
    [text.encode_utf16().flat_map(u16::to_le_bytes).collect(), text.into()]
}

/// Bug 244.
#[test]
fn a_genesis_a_proof_and_rules_are_read_as_windows_saves_them() {
    let papers = Papers::new();
    let id = format!("0x{}", papers.proof["ruling"]["block"].as_str().unwrap().to_uppercase());
    let path = papers.folder.path().join("genesis");
    let geneses = as_windows_saves(&std::fs::read_to_string(&path).unwrap());
    for (genesis, proof) in geneses.iter().zip(as_windows_saves(&format!("{:#}", papers.proof))) {
        std::fs::write(&path, genesis).unwrap();
        let output = papers.run(&["--block", &id], proof);
        assert!(output.status.success(), "{output:?}");
    }
    for rules in as_windows_saves(include_str!("../../../examples/checksum.wat")) {
        std::fs::write(papers.folder.path().join("rules.wat"), rules).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_lattice"));
        command.args(["chain", "check", "rules.wat", "file"]).current_dir(&papers.folder);
        let output = command.output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

/// The files were written by a devnet of commit d7b9d78.
#[test]
fn a_proof_of_the_first_release_verifies_and_its_network_is_refused_by_version() {
    let lattice = |arguments: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_lattice"));
        command.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/release-1"));
        command.args(arguments.split(' ')).arg("--genesis=genesis.json").output().unwrap()
    };
    let block = "25d1c6e9d071978216d0d47988dce41c4c135894a5b03d342008131cfbc775c8";
    let verified = lattice(&format!("verify --block {block} proof.json"));
    assert!(verified.status.success(), "{verified:?}");
    assert!(!lattice(&format!("verify --block {} proof.json", BlockId::ZERO)).status.success());
    assert!(String::from_utf8_lossy(&lattice("status").stderr).contains("format version 1"));
}

#[test]
#[ignore = "slow"]
fn the_command_agrees_with_every_vector() {
    let vectors = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/proofs");
    let read = |name: &str| std::fs::read_to_string(format!("{vectors}/{name}")).unwrap();
    let papers = Papers::new();
    for case in serde_json::from_str::<Vec<Value>>(&read("cases.json")).unwrap() {
        let [genesis, mut proof] = ["genesis", "proof"].map(|it| read(case[it].as_str().unwrap()));
        let edit: Option<(usize, usize, String)> =
            serde_json::from_value(case["edit"].clone()).unwrap();
        edit.inspect(|(at, length, new)| proof.replace_range(*at..at + length, new));
        std::fs::write(papers.folder.path().join("genesis"), genesis).unwrap();
        let trust = case["trust_epoch"].as_u64().map(|epoch| format!("--trust-epoch={epoch}"));
        let Output { status, stdout, .. } = papers.run(trust.as_deref().as_slice(), proof);
        let (code, printed) =
            case["block"].as_str().map_or((1, String::new()), |id| (0, format!("{id}\n")));
        assert_eq!((status.code(), stdout), (Some(code), printed.into()), "{}", case["name"]);
    }
}
