//! Runs the tutorial's own commands, in one shell, from an empty folder.

mod common;

use common::eventually;
use std::{
    fmt::Write,
    fs,
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
};
use tempfile::TempDir;

const TUTORIAL: &str = include_str!("../../../docs/tutorial.md");

#[derive(Default)]
struct TutorialStep {
    command: String,
    /// What it must print. `...` stands for anything.
    prints: Vec<String>,
}

impl TutorialStep {
    fn must_fail(&self) -> bool {
        self.prints.iter().any(|line| line.to_lowercase().starts_with("error"))
    }
}

fn steps(tutorial: &str) -> Vec<TutorialStep> {
    let blocks = tutorial.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let mut steps: Vec<TutorialStep> = Vec::new();
    for line in blocks.flat_map(str::lines) {
        if let Some(printed) = line.strip_prefix("#> ") {
            steps.last_mut().unwrap().prints.push(printed.into());
            continue;
        }
        if !line.starts_with(' ') && !line.starts_with("done") {
            steps.push(TutorialStep::default());
        }
        writeln!(steps.last_mut().unwrap().command, "{line}").unwrap();
    }
    steps
}

/// A script that keeps each step's output in `$OUT`, and ends at the first surprise.
fn script(steps: &[TutorialStep]) -> String {
    let mut script = String::from("set -uo pipefail\n");
    for (n, step) in steps.iter().enumerate() {
        let (command, status) = (&step.command, u8::from(step.must_fail()));
        writeln!(script, "{{ {command}}} > $OUT/{n} 2>&1\n[ $? = {status} ] || exit").unwrap();
        writeln!(script, "touch $OUT/{n}.done").unwrap();
    }
    script
}

fn shows(output: &str, pattern: &str) -> bool {
    pattern.split("...").try_fold(output, |rest, part| Some(rest.split_once(part)?.1)).is_some()
}

/// The shell, and with it all that it started.
struct Shell(Child);

impl Drop for Shell {
    fn drop(&mut self) {
        let kill = format!("kill -KILL -- -{} 2> /dev/null", self.0.id());
        Command::new("bash").args(["-c", &kill]).status().unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn the_tutorial_works_as_it_is_written() {
    let binaries = Path::new(env!("CARGO_BIN_EXE_lattice")).parent().unwrap();
    assert!(binaries.join("lattice-payments").exists(), "run this with `cargo test --workspace`");
    // Linux has many loopback addresses, so a reader's own network can keep its ports.
    let [b, c] = [(); 2].map(|()| rand::random_range(1..250));
    let host =
        if cfg!(target_os = "linux") { format!("127.{b}.{c}.1") } else { "127.0.0.1".into() };
    let steps = steps(&TUTORIAL.replace("127.0.0.1", &host));
    assert!(steps.iter().filter(|step| step.must_fail()).count() >= 8);

    follow(&steps, TempDir::new().unwrap());
}

#[test]
#[ignore = "slow, and needs curl"]
fn the_readmes_example_can_be_pasted() {
    let folder = TempDir::new().unwrap();
    let examples = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");
    std::os::unix::fs::symlink(examples, folder.path().join("examples")).unwrap();
    let steps = steps(include_str!("../../../README.md"));
    assert!(steps.last().unwrap().command.starts_with("lattice verify"));
    follow(&steps, folder);
}

fn follow(steps: &[TutorialStep], folder: TempDir) {
    let binaries = Path::new(env!("CARGO_BIN_EXE_lattice")).parent().unwrap();
    let out = TempDir::new().unwrap();
    let path = format!("{}:{}", binaries.display(), std::env::var("PATH").unwrap());
    let mut bash = Command::new("bash");
    bash.args(["-c", &script(steps)]).current_dir(&folder).stdin(Stdio::null()).process_group(0);
    let mut shell = Shell(
        bash.env_clear()
            .env("PATH", path)
            .env("OUT", out.path())
            .env("HOME", out.path())
            .spawn()
            .unwrap(),
    );

    for (n, TutorialStep { command, prints }) in steps.iter().enumerate() {
        let done = out.path().join(format!("{n}.done"));
        eventually(command, || {
            (done.exists() || shell.0.try_wait().unwrap().is_some()).then_some(())
        });
        let output = fs::read_to_string(out.path().join(n.to_string())).unwrap();
        println!("$ {command}{output}");
        assert!(done.exists(), "the exit status was not the one that the tutorial promises");
        for pattern in prints {
            assert!(shows(&output, pattern), "it did not print {pattern:?}");
        }
    }
}
