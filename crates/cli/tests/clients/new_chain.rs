//! `lattice chain new`, and the devnet that a chain's team tries next.

use crate::common::{Running, eventually, lattice};
use serde_json::Value;
use std::{
    fs,
    path::Path,
    process::{Command, Output, Stdio},
};
use tempfile::TempDir;

fn said(command: &mut Command, succeeds: bool) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    let text = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert_eq!(status.success(), succeeds, "{command:?}: {text}");
    text
}

fn new(dir: &Path, folder: &str, succeeds: bool) -> String {
    said(lattice().args(["chain", "new", folder]).current_dir(dir), succeeds)
}

#[test]
fn a_new_project_overwrites_nothing_and_has_the_whole_sdk() {
    let dir = TempDir::new().unwrap();
    assert!(new(dir.path(), "my chain", false).contains("1 to 40 letters"));
    assert!(new(dir.path(), "1st", false).contains("begins with a letter"));
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);

    new(dir.path(), "work/my-notes/", true);
    let made = dir.path().join("work/my-notes");
    let sdk = concat!(env!("CARGO_MANIFEST_DIR"), "/../../chains/rules-sdk/src");
    for file in fs::read_dir(sdk).unwrap().map(Result::unwrap) {
        let copy = fs::read(made.join("rules-sdk/src").join(file.file_name()));
        assert_eq!(copy.ok(), fs::read(file.path()).ok(), "{file:?}");
    }
    fs::write(made.join("src/lib.rs"), "mine").unwrap();
    assert!(new(&made, ".", false).contains("is not empty"));
    assert_eq!(fs::read_to_string(made.join("src/lib.rs")).unwrap(), "mine");
}

#[test]
#[ignore = "long, and needs the target wasm32-unknown-unknown"]
fn a_new_project_builds_and_tests_as_its_readme_says() {
    let dir = TempDir::new().unwrap();
    new(dir.path(), "my-notes", true);
    let project = dir.path().join("my-notes");
    let readme = fs::read_to_string(project.join("README.md")).unwrap();
    let lines = readme.lines().filter_map(|line| line.strip_prefix("    "));
    let lines = lines.filter(|line| !line.starts_with("rustup"));
    let mut script = Vec::from_iter(lines.take_while(|line| !line.contains("devnet")));
    script.push("echo | lattice chain check $RULES - || true");

    let binaries = Path::new(env!("CARGO_BIN_EXE_lattice")).parent().unwrap();
    let path = format!("{}:{}", binaries.display(), std::env::var("PATH").unwrap());
    let mut bash = Command::new("bash");
    bash.args(["-ec", &script.join("\n")]).current_dir(&project).env("PATH", path);
    let text = said(bash.env_remove("CARGO_TARGET_DIR"), true);
    for words in ["2 passed", "head  ", "a note must not be blank"] {
        assert!(text.contains(words) && !text.contains("warning"), "{text}");
    }
}

#[test]
fn a_devnet_runs_the_payments_chain_from_its_first_head() {
    let dir = TempDir::new().unwrap();
    let program = Path::new(env!("CARGO_BIN_EXE_lattice")).with_file_name("lattice-payments");
    let payments =
        |args: &str| said(Command::new(&program).args(args.split(' ')).current_dir(&dir), true);
    for args in ["keygen alice.key", "keygen bob.key", "rules payments.wasm"] {
        payments(args);
    }
    let head = payments("init --fund alice.key=50")[..64].to_owned();
    let devnet = |first_head: String| {
        let args = "devnet --validators 4 --toy-chains 0 --chain payments=payments.wasm";
        let mut command = lattice();
        command.args(args.split(' ')).args(["--first-head", &first_head]).current_dir(&dir);
        command
    };
    assert!(said(&mut devnet(format!("other={head}")), false).contains("no --chain does"));

    let started = devnet(format!("payments={head}")).stdout(Stdio::null()).spawn();
    let mut running = Running(started.unwrap());
    let notice = eventually("it is up", || fs::read(dir.path().join("devnet/devnet.json")).ok());
    let notice: Value = serde_json::from_slice(&notice).unwrap();
    let gateway = notice["chains"]["payments"]["gateway"].as_str().unwrap();
    eventually("the gateway is ready", || {
        reqwest::blocking::get(format!("{gateway}/readyz")).ok()?.error_for_status().ok()
    });
    let transfer =
        format!("transfer --from alice.key --to bob.key --amount 30 --gateway {gateway}");
    assert!(payments(&transfer).contains("block 1 is final"));
    running.terminate();

    let error = said(&mut devnet(format!("payments={}", "1".repeat(64))), false);
    assert!(error.contains("founded with another first head"), "{error}");
}
