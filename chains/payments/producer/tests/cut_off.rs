//! A producer that is cut off must reach the chain's head again, although the bundles have expired.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::process::Command;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use lattice_files::testing::{Fault, cut_power, follow, set_fault};
use lattice_payments::{Ledger, Store, wallet};
use serde_json::json;

/// A gateway that makes each posted block final, never says so, and has no bundles but a file
/// `served`. Gives its URL, and the head of each post.
fn forgetful_gateway(
    mut head: String,
    served: PathBuf,
) -> (String, mpsc::Receiver<(String, TcpStream)>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (url, (posted, posts)) =
        (format!("http://{}", listener.local_addr().unwrap()), mpsc::channel());
    let mut number = 0;
    std::thread::spawn(move || {
        for mut stream in listener.incoming().map(Result::unwrap) {
            let mut lines = BufReader::new(Read::by_ref(&mut stream)).lines().map(Result::unwrap);
            let request = lines.next().unwrap();
            lines.find(String::is_empty);
            if let Some((_, rest)) = request.split_once("&head=") {
                (head, number) = (rest[..64].into(), number + 1);
                posted.send((head.clone(), stream)).unwrap();
                continue;
            }
            let tip =
                json!({"number": number, "id": head, "head": head, "parent": "", "stage": "final"});
            let (status, body) = match std::fs::read(&served) {
                _ if request.contains("/chains/") => {
                    (200, json!({"final": tip}).to_string().into())
                }
                Ok(bundle) if request.contains("/bundle") => (200, bundle),
                Ok(_) => (200, tip.to_string().into()),
                Err(_) => (410, r#"{"detail":"the block is older than the network keeps"}"#.into()),
            };
            write!(stream, "HTTP/1.1 {status} So\r\nconnection: close\r\n\r\n").unwrap();
            stream.write_all(&body).unwrap();
        }
    });
    (url, posts)
}

/// A folder in which Alice has 100, and a gateway for it.
struct Team {
    folder: tempfile::TempDir,
    url: String,
    posts: mpsc::Receiver<(String, TcpStream)>,
}

const PAY: &str = "transfer --from alice.key --to bob.key --amount 30";

impl Team {
    fn new() -> Self {
        let (folder, posts) = (tempfile::tempdir().unwrap(), mpsc::channel().1);
        let team = Self { folder, url: String::new(), posts };
        team.run("keygen alice.key");
        team.run("keygen bob.key");
        let served = team.folder.path().join("served");
        let (url, posts) = forgetful_gateway(team.run("init --fund alice.key=100").0, served);
        Self { url, posts, ..team }
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_lattice-payments"));
        command.args(line.split(' ')).current_dir(&self.folder).env("NO_PROXY", "127.0.0.1");
        command.env("PAYMENTS_GATEWAY", &self.url);
        command
    }

    /// Its standard output and its standard error.
    fn run(&self, line: &str) -> (String, String) {
        let output = self.command(line).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let text = |bytes| String::from_utf8(bytes).unwrap().trim().to_owned();
        (text(output.stdout), text(output.stderr))
    }

    /// Flips a bit of the one block that is written down, and gives its file.
    fn damage_the_block(&self) -> PathBuf {
        let mut paths = std::fs::read_dir(&self.folder).unwrap().map(|it| it.unwrap().path());
        let path = paths.find(|path| path.extension().is_some_and(|it| it == "block")).unwrap();
        let mut bytes = std::fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        std::fs::write(&path, bytes).unwrap();
        path
    }

    /// Kills a transfer once it has posted, and gives its head. `None` if it fails before that.
    fn cut_off(&self) -> Option<String> {
        let mut producer = self.command(PAY).spawn().unwrap();
        let began = Instant::now();
        loop {
            assert!(began.elapsed() < Duration::from_secs(60), "it neither posts nor ends");
            if let Ok((head, _open)) = self.posts.recv_timeout(Duration::from_millis(50)) {
                producer.kill().unwrap();
                producer.wait().unwrap();
                return Some(head);
            }
            if let Some(status) = producer.try_wait().unwrap() {
                assert!(!status.success());
                return None;
            }
        }
    }
}

#[test]
fn a_producer_that_is_killed_while_it_waits_finds_the_head_a_day_later() {
    let team = Team::new();
    for balance in ["30", "60"] {
        let head = team.cut_off().expect("it hands a block in");
        assert_eq!(team.run("sync").0, head);
        assert_eq!(team.run("balance bob.key").0, balance);
    }
}

#[test]
fn a_transfer_that_became_final_unseen_is_not_paid_again() {
    let team = Team::new();
    team.cut_off().expect("it hands a block in");
    assert_eq!(team.run("balance bob.key").0, "0");
    for _ in 0..2 {
        assert_eq!(team.cut_off(), None, "it paid twice");
    }
    assert!(team.run("sync").1.contains("30 to"));
    assert_eq!(team.run("balance bob.key").0, "30");
}

#[test]
fn sync_names_a_transfer_that_may_still_become_final() {
    let team = Team::new();
    assert_eq!(team.run("sync").1, "");
    team.run(&format!("{PAY} --out block"));
    let (json, said) = team.run("sync --json");
    assert!(said.contains("30 to") && said.contains("may still become final"), "{said}");
    assert!(json.contains(r#""undecided":1"#), "{json}");
}

#[test]
fn a_final_transfer_whose_file_is_damaged_is_not_paid_again() {
    let team = Team::new();
    team.run(&format!("{PAY} --out served"));
    let head = team.cut_off().expect("it hands a block in");
    let file = team.damage_the_block();
    for _ in 0..2 {
        assert_eq!(team.cut_off(), None, "it paid twice");
    }
    let (synced, said) = team.run("sync");
    assert!(synced == head && said.contains("30 to"), "{said}");
    assert!(!file.exists());
    assert_eq!(team.run("sync").1, "");
}

#[test]
fn a_damaged_block_that_may_still_become_final_is_named_and_kept() {
    let team = Team::new();
    team.run(&format!("{PAY} --out block"));
    let file = team.damage_the_block();
    let (json, said) = team.run("sync --json");
    assert!(file.exists(), "it was deleted");
    assert!(said.contains(".block is damaged") && json.contains(r#""undecided":1"#), "{said}");
}

#[test]
fn a_damaged_block_whose_bundle_has_expired_is_named_and_can_be_made_again() {
    let team = Team::new();
    let head = team.cut_off().expect("it hands a block in");
    team.damage_the_block();
    let failed = team.command("sync").output().unwrap();
    let said = String::from_utf8_lossy(&failed.stderr);
    assert!(!failed.status.success() && said.contains(".block is damaged"), "{said}");
    team.run(&format!("{PAY} --out block"));
    assert_eq!(team.run("sync").0, head);
}

/// Each round stands for one command. It learns that the last block is final, and hands in another.
#[test]
fn kills_and_power_cuts_in_any_order_leave_the_final_head_in_reach() {
    for plan in 0..36 {
        let folder = tempfile::tempdir().unwrap();
        let (folder, key) = (folder.path(), wallet::SigningKey::from_bytes(&[1; 32]));
        let path = folder.join("ledger");
        let first = Ledger::found([0; 32], &[(wallet::address(&key), 100)]).unwrap();
        first.create(&path).unwrap();
        follow(folder);
        let mut final_head = first.head();
        for trouble in [plan % 6, plan / 6, 3, 0] {
            let mut store = Store::open(&path).unwrap();
            let known = store.possible_ledgers().unwrap();
            let newest = known.into_iter().find(|ledger| ledger.head() == final_head);
            let newest = newest.unwrap_or_else(|| panic!("plan {plan} loses the state"));
            let kill_at = |step| set_fault(folder, (trouble % 3 == step).then_some(Fault::Kill));
            let _ = catch_unwind(AssertUnwindSafe(|| {
                kill_at(1);
                store.advance(newest.clone()).unwrap();
                kill_at(2);
                let bundle = newest.bundle(vec![newest.sign(&key, [2; 32], 1)]);
                final_head = store.write_down(&bundle).unwrap().unwrap().head();
            }));
            if trouble >= 3 {
                cut_power(folder);
            }
        }
    }
}
