//! `lattice devnet` starts, stops and resumes, and leaves no process behind.

use serde_json::Value;
use std::{
    fs,
    io::{BufRead, BufReader, Lines},
    net::TcpStream,
    path::Path,
    process::{Child, ChildStdout, Command, Stdio},
    thread,
    time::Duration,
};

struct Devnet {
    process: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

fn command(dir: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_lattice"));
    command.args(["devnet", "--validators", "4", "--toy-chains", "1", "--dir"]).arg(dir);
    command
}

impl Devnet {
    fn start(dir: &Path) -> Self {
        let mut process = command(dir).stdout(Stdio::piped()).spawn().unwrap();
        Self { lines: BufReader::new(process.stdout.take().unwrap()).lines(), process }
    }

    /// The number of the next block that it shows becoming final.
    fn next_final(&mut self) -> u64 {
        let line = self.lines.by_ref().map(Result::unwrap).find(|line| line.starts_with("final"));
        let line = line.expect("the devnet ended");
        line.split(['#']).nth(1).unwrap().split(' ').next().unwrap().parse().unwrap()
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

fn notice(dir: &Path) -> Value {
    serde_json::from_slice(&fs::read(dir.join("devnet.json")).unwrap()).unwrap()
}

fn answering(notice: &Value) -> usize {
    let apis = notice["validators"].as_array().unwrap().iter().map(|v| v["api"].as_str().unwrap());
    apis.filter(|api| TcpStream::connect(api.trim_start_matches("http://")).is_ok()).count()
}

#[test]
fn a_devnet_stops_and_resumes() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    let mut devnet = Devnet::start(dir);
    assert_eq!(devnet.next_final(), 1);
    let first = notice(dir);
    assert_eq!(answering(&first), 4);
    let rival = command(dir).output().unwrap();
    assert!(String::from_utf8_lossy(&rival.stderr).contains("a devnet is running"));
    assert_eq!(notice(dir), first);

    Command::new("sh").args(["-c", &format!("kill {}", devnet.process.id())]).status().unwrap();
    assert!(devnet.process.wait().unwrap().success());
    assert_eq!(answering(&first), 0);

    let mut devnet = Devnet::start(dir);
    assert!(devnet.next_final() > 1);
    let second = notice(dir);
    drop(devnet);
    // Only Linux ends a killed process's children.
    while cfg!(target_os = "linux") && answering(&second) > 0 {
        thread::sleep(Duration::from_millis(50));
    }
}

/// Bug 175. A copy used to run on the original's disks, and for the same reason this did not start.
#[test]
fn a_devnet_resumes_in_a_folder_that_has_moved() {
    let dir = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|name| dir.path().join(name));
    let mut devnet = Devnet::start(&old);
    assert_eq!(devnet.next_final(), 1);
    Command::new("sh").args(["-c", &format!("kill {}", devnet.process.id())]).status().unwrap();
    assert!(devnet.process.wait().unwrap().success());
    fs::rename(&old, &new).unwrap();
    assert!(Devnet::start(&new).next_final() > 1);
    assert!(!old.exists());
}

/// Bug 142.
#[test]
fn a_devnet_does_not_resume_with_other_rules_than_it_is_given() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, rules) = (folder.path().join("devnet"), folder.path().join("rules.wasm"));
    let start = |variant| {
        fs::write(&rules, lattice_executor::toy::module(variant)).unwrap();
        let mut command = command(&dir);
        command.arg("--chain").arg(format!("mine={}", rules.display())).stdout(Stdio::piped());
        let mut process = command.stderr(Stdio::piped()).spawn().unwrap();
        Devnet { lines: BufReader::new(process.stdout.take().unwrap()).lines(), process }
    };
    let mut first = start(1);
    first.next_final();
    Command::new("sh").args(["-c", &format!("kill {}", first.process.id())]).status().unwrap();
    first.process.wait().unwrap();

    let mut second = start(2);
    assert!(!second.lines.by_ref().any(|line| line.unwrap().starts_with("final")), "it resumed");
    let error = std::io::read_to_string(second.process.stderr.take().unwrap()).unwrap();
    assert!(error.contains("is not the rules that mine was founded with"), "{error}");
}

/// Bug 192.
#[test]
fn a_devnet_that_resumes_ignores_none_of_its_settings() {
    let folder = tempfile::tempdir().unwrap();
    let start = |options: &str| {
        let mut command = command(folder.path());
        command.args(options.split(' ')).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut process = command.spawn().unwrap();
        Devnet { lines: BufReader::new(process.stdout.take().unwrap()).lines(), process }
    };
    let mut first = start("--retention-ms 600000 --checkers 2");
    first.next_final();
    Command::new("sh").args(["-c", &format!("kill {}", first.process.id())]).status().unwrap();
    first.process.wait().unwrap();

    for options in ["--retention-ms 86400000", "--pace-ms 1234", "--patience-ms 12345"] {
        let mut next = start(options);
        assert!(!next.lines.by_ref().any(|line| line.unwrap().starts_with("final")), "it resumed");
        let error = std::io::read_to_string(next.process.stderr.take().unwrap()).unwrap();
        assert!(error.contains("was founded with --retention-ms 600000"), "{error}");
    }
    start("--retention-ms 600000 --checkers 3").next_final();
    let config = fs::read_to_string(folder.path().join("validators/0/config.toml")).unwrap();
    assert!(config.contains("checkers = 3"), "{config}");
}

/// Bug 161. Each of these would give all validators one and the same value.
#[test]
fn a_devnets_validators_ignore_the_settings_that_the_environment_has_for_another() {
    let folder = tempfile::tempdir().unwrap();
    let (mut command, other) =
        (command(&folder.path().join("devnet")), folder.path().join("other"));
    command.envs(["LATTICE_DATA", "LATTICE_KEYS", "LATTICE_GENESIS"].map(|name| (name, &other)));
    command.envs(["LATTICE_LISTEN", "LATTICE_API"].map(|name| (name, "127.0.0.1:1")));
    let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(process.stdout.take().unwrap()).lines();
    assert_eq!(Devnet { lines, process }.next_final(), 1);
    assert!(!other.exists());
}
