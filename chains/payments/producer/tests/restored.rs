//! No old ledger, cut-off transfer and repeat may pay twice or lose a transfer (bugs 176 and 177).

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard};

use serde_json::json;

/// What a gateway shows. Each posted block is final at once, and its id is its number.
#[derive(Default)]
struct Chain {
    /// Each head and its bundle, from the first head on.
    blocks: Vec<(String, Vec<u8>)>,
    /// The bundles up to this number have expired.
    expired: usize,
    /// How many of the newest blocks the gateway has not heard of.
    lag: usize,
    hangs_up: bool,
}

impl Chain {
    fn status(&self, number: usize) -> serde_json::Value {
        let (id, parent) = (number.to_string(), number.saturating_sub(1).to_string());
        let head = &self.blocks[number].0;
        json!({"number": number, "id": id, "parent": parent, "head": head, "stage": "final"})
    }

    fn serve(&mut self, stream: &TcpStream) -> Option<(u16, Vec<u8>)> {
        let mut reader = BufReader::new(stream);
        let lines = reader.by_ref().lines().map(Result::unwrap);
        let lines: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
        let url = lines[0].split(' ').nth(1).unwrap();
        let ok = |json: serde_json::Value| (200, json.to_string().into());
        if let Some(head) = url.split('&').find_map(|pair| pair.strip_prefix("head=")) {
            let length = lines.iter().find_map(|line| line.strip_prefix("content-length: "));
            let mut bundle = vec![0; length.unwrap().parse().unwrap()];
            reader.read_exact(&mut bundle).unwrap();
            self.blocks.push((head.into(), bundle));
            return (!self.hangs_up).then(|| ok(self.status(self.blocks.len() - 1)));
        }
        Some(match url.split('/').nth(3).unwrap().parse::<usize>() {
            Err(_) => ok(json!({"final": self.status(self.blocks.len() - 1 - self.lag)})),
            Ok(number) if number <= self.expired => (410, br#"{"detail":"expired"}"#.into()),
            Ok(number) if url.ends_with("/bundle") => (200, self.blocks[number].1.clone()),
            Ok(number) => ok(self.status(number)),
        })
    }
}

/// A ledger in which Alice has 100, with a backup of that and a gateway.
struct Team {
    folder: tempfile::TempDir,
    url: String,
    chain: Arc<Mutex<Chain>>,
}

const PAY: &str = "transfer --from alice.key --to bob.key --amount 10";

impl Team {
    fn new() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let team = Self { folder: tempfile::tempdir().unwrap(), url, chain: Arc::default() };
        fs::create_dir(team.path("data")).unwrap();
        team.run("keygen alice.key").unwrap();
        team.run("keygen bob.key").unwrap();
        let head = team.run("init --fund alice.key=100").unwrap();
        team.chain().blocks.push((head, Vec::new()));
        fs::copy(team.path("data/ledger"), team.path("backup")).unwrap();
        let chain = team.chain.clone();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().map(Result::unwrap) {
                let Some((status, body)) = chain.lock().unwrap().serve(&stream) else { continue };
                let start = format!("HTTP/1.1 {status} So\r\nconnection: close\r\n\r\n");
                stream.write_all(&[start.as_bytes(), &body].concat()).unwrap();
            }
        });
        team
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn chain(&self) -> MutexGuard<'_, Chain> {
        self.chain.lock().unwrap()
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_lattice-payments"));
        command.args(line.split(' ')).current_dir(&self.folder).env("NO_PROXY", "127.0.0.1");
        command.env("PAYMENTS_GATEWAY", &self.url).env("PAYMENTS_LEDGER", "data/ledger");
        command
    }

    /// Its standard output, or its standard error if it fails.
    fn run(&self, line: &str) -> Result<String, String> {
        let output = self.command(line).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap().trim().to_owned();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    /// Makes transfers that are confirmed, and then one that becomes final unseen.
    fn cut_off_after(confirmed: usize) -> Self {
        let team = Self::new();
        for _ in 0..confirmed {
            team.run(PAY).unwrap();
        }
        team.chain().hangs_up = true;
        team.run(PAY).unwrap_err();
        team.chain().hangs_up = false;
        team
    }

    fn restore_the_ledger(&self) {
        fs::copy(self.path("backup"), self.path("data/ledger")).unwrap();
    }

    fn empty_the_disk(&self) {
        fs::remove_dir_all(self.path("data")).unwrap();
        fs::create_dir(self.path("data")).unwrap();
    }

    fn repeats_are_refused(&self) {
        let blocks = self.chain().blocks.len();
        for _ in 0..2 {
            let said = self.run(PAY).expect_err("it paid twice");
            assert!(said.contains("nothing was paid now; run `sync`"), "{said}");
        }
        assert_eq!(self.chain().blocks.len(), blocks);
    }

    fn sync_shows(&self, balance: &str) {
        self.run("sync").unwrap();
        assert_eq!(self.run("balance bob.key").unwrap(), balance);
    }
}

#[test]
fn an_old_ledger_beside_a_newer_cut_off_block_does_not_pay_again() {
    let team = Team::cut_off_after(1);
    team.restore_the_ledger();
    team.repeats_are_refused();
    team.sync_shows("20");
    team.run(PAY).unwrap();
    team.sync_shows("30");
}

#[test]
fn a_backup_on_an_empty_disk_does_not_pay_again() {
    for (confirmed, balance) in [(0, "10"), (2, "30")] {
        let team = Team::cut_off_after(confirmed);
        team.empty_the_disk();
        team.restore_the_ledger();
        team.repeats_are_refused();
        team.sync_shows(balance);
    }
}

#[test]
fn an_old_ledger_catches_up_after_the_bundles_have_expired() {
    let team = Team::cut_off_after(2);
    team.chain().expired = 3;
    team.restore_the_ledger();
    team.sync_shows("30");
}

#[test]
fn blocks_that_sync_has_fetched_are_kept_too() {
    let team = Team::cut_off_after(2);
    team.empty_the_disk();
    for expired in [0, 3] {
        team.chain().expired = expired;
        team.restore_the_ledger();
        team.sync_shows("30");
    }
}

#[test]
fn an_old_ledger_and_a_gateway_that_lags_lose_no_block() {
    let team = Team::cut_off_after(1);
    team.restore_the_ledger();
    team.chain().lag = 2;
    let _ = team.run("sync");
    team.chain().lag = 0;
    team.chain().expired = 2;
    team.sync_shows("20");
}

#[test]
fn an_old_ledger_does_not_build_on_a_gateway_that_is_as_old() {
    let team = Team::cut_off_after(1);
    team.restore_the_ledger();
    team.chain().lag = 2;
    team.repeats_are_refused();
}

#[test]
fn a_new_ledger_in_place_of_a_lost_one_pays_nothing_and_removes_nothing() {
    let team = Team::cut_off_after(1);
    fs::remove_file(team.path("data/ledger")).unwrap();
    team.run(PAY).unwrap_err();
    let head = team.run("init --fund alice.key=100").unwrap();
    team.run(PAY).unwrap_err();
    team.run("sync").unwrap_err();
    let old_chain = std::mem::replace(&mut team.chain().blocks, vec![(head, Vec::new())]);
    team.sync_shows("0");
    *team.chain() = Chain { blocks: old_chain, expired: 2, ..Chain::default() };
    team.restore_the_ledger();
    team.sync_shows("20");
}

#[test]
#[cfg(target_os = "linux")]
fn a_transfer_that_could_not_report_its_success_is_not_paid_again() {
    let team = Team::new();
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    assert!(!team.command(PAY).stdout(full).output().unwrap().status.success());
    team.repeats_are_refused();
    team.sync_shows("10");
}

/// Bug 882.
#[test]
fn a_chain_with_another_first_head_is_not_said_to_have_had_a_transfer() {
    let team = Team::new();
    team.chain().blocks[0].0 = "0".repeat(64);
    let said = team.run(PAY).unwrap_err();
    assert!(said.contains("--first-head") && !said.contains("earlier transfer"), "{said}");
    assert_eq!(team.chain().blocks.len(), 1);
}
