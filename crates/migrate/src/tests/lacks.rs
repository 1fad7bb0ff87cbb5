//! `prove` and `export` find all that a crash has left, and name what they lack.

use super::{Stopped, each_version, folders::busy, quiet};
use crate::{Exported, Progress, disk::files_in, export, hand_in};
use lattice_gateway::Queue;
use lattice_protocol::Proof;
use std::{cell::RefCell, fs, os::unix::net::UnixListener, rc::Rc};

/// The number that is handed in from the gateway's folder, and all that is said.
fn proven(stopped: &Stopped) -> (u64, String) {
    let said = Rc::new(RefCell::new(String::new()));
    let progress = Progress::new({
        let said = said.clone();
        move |text| said.borrow_mut().push_str(text)
    });
    let gateway = [stopped.root.join("gateway")];
    let numbers = hand_in(stopped.old.clone(), &stopped.root, &gateway, &progress).unwrap();
    (numbers[&busy()], said.take())
}

/// Bug 4016. A gateway copies its newest proof out of the log once a second, and this one was killed before that.
#[test]
fn prove_reads_a_gateways_log_and_skips_and_names_what_it_cannot_read() {
    let stopped = Stopped::of_version(4);
    let gateway = stopped.root.join("gateway");
    let tip = stopped.successor().account.tips[&busy()].0;
    assert_eq!(proven(&stopped), (tip, String::new()));

    let _unreadable = UnixListener::bind(gateway.join("a-socket")).unwrap();
    let mut newest = files_in(&gateway.join("log")).unwrap();
    newest.retain(|it| Queue::proof_in(it).unwrap().is_some_and(|it| it.header().number == tip));
    newest.iter().for_each(|it| fs::write(it, "damage").unwrap());
    let (number, said) = proven(&stopped);
    assert_eq!(number, tip - 1);
    assert!(said.contains("a-socket") && said.contains(newest[0].to_str().unwrap()), "{said}");
}

fn exported(stopped: &Stopped) -> Exported {
    let (folders, root) = ([stopped.data(0), stopped.data(1)], stopped.root.join("archives"));
    export(&stopped.old, (&folders, &root), &quiet()).unwrap().remove(&busy()).unwrap()
}

/// Bug 4018. The store of rulings is synced only before a snapshot.
#[test]
fn an_export_makes_anew_the_proofs_that_a_power_cut_has_taken() {
    let stopped = Stopped::of_version(4);
    let (whole, before) = (exported(&stopped), stopped.evidence().first_state().unwrap());
    let (synced, tip) = (before.tip(&busy()).unwrap().0, whole.proofs);
    assert!(synced < tip && whole.without_proof.is_empty());
    fs::remove_dir_all(stopped.root.join("archives")).unwrap();

    stopped.lose("archive");
    let rest = exported(&stopped);
    assert_eq!((rest.proofs, &rest.without_proof[..]), (tip - synced, &[[1, synced]][..]));
    assert!(rest.to_string().contains(&format!("no proof of the final blocks 1 to {synced}")));
    for number in synced + 1..=tip {
        let json = fs::read(stopped.root.join(format!("archives/busy/final/0/{number}.json")));
        let proof: Proof = serde_json::from_slice(&json.unwrap()).unwrap();
        assert_eq!(
            serde_json::json!(proof.verify(&stopped.old).unwrap()),
            stopped.told["taken"][number as usize - 1]
        );
    }
}

#[test]
fn an_export_of_any_version_gives_or_names_each_final_blocks_proof() {
    for stopped in each_version() {
        let (tip, _) = stopped.successor().account.tips[&busy()];
        stopped.lose("archive");
        let told = exported(&stopped);
        assert_eq!(told.without_proof, [[1, tip - told.proofs]]);
    }
}
