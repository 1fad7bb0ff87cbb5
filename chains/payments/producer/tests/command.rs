//! `lattice-payments` without a network.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use hex::FromHex;
use lattice_payments::{Ledger, rules};

#[test]
fn from_an_empty_folder_to_a_valid_bundle() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name| folder.path().join(name);
    let run = |line: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_lattice-payments"));
        let output = command.args(line.split(' ')).current_dir(&folder).output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap().trim().to_owned();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    };
    run("keygen alice.key").unwrap();
    let bob = run("keygen bob.key").unwrap();
    assert_eq!(path("bob.key").metadata().unwrap().permissions().mode() & 0o077, 0);
    let head = run("init --fund alice.key=100").unwrap();
    assert!(run("keygen alice.key").is_err() && run("init --fund bob.key=1").is_err());

    let transfer = |amount| run(&format!("transfer --from alice.key --to {bob} {amount}"));
    assert!(transfer("--amount 101 --out block").unwrap_err().contains("balance is too low"));
    assert!(transfer("--amount 30").unwrap_err().contains("--gateway"));
    transfer("--amount 30 --out block").unwrap();
    assert_eq!(run("balance alice.key").unwrap(), "100", "nothing is final yet");

    let bundle = std::fs::read(path("block")).unwrap();
    let new_head = rules::validate(&FromHex::from_hex(head).unwrap(), &bundle).unwrap();
    let ledger = Ledger::load(&path("payments.ledger")).unwrap();
    ledger.after(&bundle).unwrap().save(&path("payments.ledger")).unwrap();
    assert_eq!(run("head").unwrap(), hex::encode(new_head));
    assert_eq!(run("balance bob.key --json").unwrap(), r#"{"balance":30,"nonce":0}"#);

    run("replay --out again").unwrap();
    let again = std::fs::read(path("again")).unwrap();
    assert_eq!(rules::validate(&new_head, &again), Err(rules::Error::WrongNonce));
}

#[test]
fn a_ledger_with_any_damaged_byte_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("ledger");
    Ledger::found([0; 32], &[([1; 32], 100)]).unwrap().create(&path).unwrap();
    let whole = std::fs::read(&path).unwrap();
    for place in 0..whole.len() {
        let mut damaged = whole.clone();
        damaged[place] ^= 1;
        for bytes in [&damaged, &whole[..place]] {
            std::fs::write(&path, bytes).unwrap();
            assert!(Ledger::load(&path).is_err(), "byte {place}");
        }
    }
}

/// Bug 201. Two of them would leave the same head, and `sync` could name the wrong one as final.
#[test]
fn no_block_is_made_that_moves_nothing() {
    let folder = tempfile::tempdir().unwrap();
    let works = |line: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_lattice-payments"));
        command.args(line.split(' ')).current_dir(&folder).output().unwrap().status.success()
    };
    assert!(works("keygen alice") && works("keygen bob") && works("init --fund alice=9"));
    let files = || std::fs::read_dir(&folder).unwrap().count();
    let before = files();
    assert!(!works("transfer --from alice --to alice --amount 5 --out block"));
    assert!(!works("transfer --from alice --to bob --amount 0 --out block"));
    assert_eq!(files(), before);
    assert!(works("transfer --from alice --to bob --amount 5 --out block"));
}
