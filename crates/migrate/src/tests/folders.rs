use super::{Stopped, arrived, each_version, quiet};
use crate::{disk::files_in, export, hand_in, move_gateway, status};
use lattice_gateway::{Listed, Queue};
use lattice_protocol::{BlockId, ChainName, Proof};
use serde_json::{Value, json};
use std::fs;

pub fn busy() -> ChainName {
    "busy".parse().unwrap()
}

/// The successor has what the old validators said that they had.
fn expect_what_was_told(stopped: &Stopped) {
    let successor = stopped.successor();
    let (new, proofs) = stopped.closed(&successor);
    let (state, told) = (arrived(&new), stopped.told["chains"].as_array().unwrap());
    assert_eq!(state.chain_count(), told.len());
    for (chain, then) in state.chains().zip(told) {
        let now = json!(chain.info());
        for kept in
            ["name", "owner", "producers", "suspended", "sequence", "registrar_sequence", "burst"]
        {
            assert_eq!(now[kept], then[kept], "{kept} of {}", chain.name);
        }
        assert!(now["final"]["number"].as_u64() >= then["final"]["number"].as_u64());
    }
    let [idle, late] = ["idle", "late"].map(|name| state.chain(&name.parse().unwrap()).unwrap());
    assert_ne!(idle.rules_at(1).module_hash, idle.rules_at(2).module_hash);
    assert!(late.rules_at(1).rules.module.len() > 100_000 && late.upload().is_none());
    let tip = state.chain(&busy()).unwrap().finalized;
    assert_eq!(json!(tip.id), stopped.told["taken"][tip.number as usize - 1]);
    assert!(state.is_settled() && state.is_disabled(3) && !(0..3).any(|it| state.is_disabled(it)));
    assert!(new.has_revived(&stopped.old) && !successor.account.lacks_relay_blocks);
    assert!(!proofs.is_empty() && proofs.iter().all(|it| it.verify(&stopped.old).is_ok()));
}

#[test]
fn a_successor_has_the_blocks_and_orders_from_after_the_snapshot() {
    for stopped in each_version() {
        let evidence = stopped.evidence();
        assert!((60..=64).contains(&evidence.base().0));
        let offences = Vec::from_iter(evidence.offences.values().map(|it| json!(it.offence)));
        assert_eq!(offences, [stopped.told["offences"][0]["offence"].clone()]);
        expect_what_was_told(&stopped);
    }
}

#[test]
fn the_frozen_rules_decide_the_whole_history_as_the_old_programs_did() {
    for stopped in each_version() {
        let (tips, offences) =
            (stopped.successor().account.tips, stopped.evidence().offenders().unwrap());
        stopped.lose("log-snapshots");
        stopped.lose("archive");
        assert_eq!(stopped.successor().account.tips, tips);
        assert_eq!(stopped.evidence().offenders().unwrap(), offences);
        expect_what_was_told(&stopped);
    }
}

#[test]
fn a_proof_keeps_a_block_whose_relay_block_is_lost_and_the_account_says_what_is_not_kept() {
    for stopped in each_version() {
        let whole = stopped.successor().account;
        stopped.lose("log-blocks");
        let account = stopped.successor().account;
        assert!(account.lacks_relay_blocks && account.height <= 64 && account.highest_known > 64);
        assert_eq!(account.tips[&busy()], whole.tips[&busy()]);
        assert!(
            account.to_string().contains("LOST: the relay blocks after") && account.tips.len() == 2
        );
    }
}

#[test]
fn the_first_releases_sealed_network_opens_with_its_upload_and_its_offenders() {
    let mut stopped = Stopped::of_version(1);
    let sealed =
        std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/release-1/sealed");
    stopped.old =
        lattice_protocol::ValidatorSet::from_json(&fs::read(sealed.join("genesis.json")).unwrap())
            .unwrap();
    crate::estate::copy_tree(&sealed.join("data"), &stopped.data(2)).unwrap();
    let evidence = stopped.evidence_of(2);
    let offences: Vec<Value> =
        serde_json::from_slice(&fs::read(sealed.join("offences.json")).unwrap()).unwrap();
    let told = Vec::from_iter(offences.iter().map(|it| &it["offence"]));
    assert_eq!(json!(evidence.offenders().unwrap()), json!(told));
    assert_eq!(
        evidence.successor(lattice_protocol::Machines::AMPLE).unwrap().account.tips.len(),
        3
    );
}

#[test]
fn damage_costs_only_the_record_that_it_strikes() {
    let stopped = Stopped::of_version(3);
    let count = || {
        let (folder, mut count) =
            (crate::disk::Store::open(stopped.data(0).join("log-blocks")).unwrap(), 0);
        let visit = |_, _| {
            count += 1;
            Ok(())
        };
        folder.read_all(visit).map(|()| count).unwrap()
    };
    let (whole, path) = (count(), stopped.data(0).join("log-blocks/0000000000"));
    let mut bytes = fs::read(&path).unwrap();
    bytes[4096 + 16..][..20].fill(0);
    bytes.pop();
    fs::write(path, bytes).unwrap();
    assert_eq!(count(), whole - 2);
}

#[test]
fn an_export_has_every_final_block_and_its_proofs_can_be_handed_in() {
    for stopped in each_version() {
        let (root, (tip, _)) =
            (stopped.root.join("archives"), stopped.successor().account.tips[&busy()]);
        let run = |folders: &[_]| {
            export(&stopped.old, (folders, &root), &quiet()).unwrap().remove(&busy()).unwrap()
        };
        let alone = run(&[stopped.data(0)]);
        assert_eq!(alone.without_bundle.len() as u64, alone.proofs);
        let both = run(&[stopped.data(0), stopped.data(1)]);
        assert!(both.proofs == tip && both.bundles >= tip && both.without_bundle.is_empty());
        for number in 1..=tip {
            let json = fs::read(root.join(format!("busy/final/0/{number}.json"))).unwrap();
            let proof: Proof = serde_json::from_slice(&json).unwrap();
            let id = proof.verify(&stopped.old).unwrap().to_string();
            let file = fs::read(root.join("busy/blocks").join(&id[..3]).join(&id)).unwrap();
            assert!(lattice_client::describes(
                &stopped.old,
                &proof.header,
                &file[file.len() - 50..]
            ));
        }
        assert_eq!(
            hand_in(stopped.old.clone(), &stopped.root, &[root], &quiet()).unwrap()[&busy()],
            tip
        );
        let seen = status(stopped.old.clone(), &stopped.root).unwrap();
        assert!(seen.missing.len() == 4 && !seen.is_chosen && seen.account.tips[&busy()].0 == tip);
    }
}

#[test]
fn a_gateways_queue_crosses_and_a_damaged_block_keeps_its_place() {
    for stopped in (1..=3).map(Stopped::of_version) {
        let (new, _) = stopped.closed(&stopped.successor());
        let (old, moved) = (stopped.root.join("gateway"), stopped.root.join("moved"));
        let queue = files_in(&old.join("queue")).unwrap();
        fs::write(&queue[0], "damage").unwrap();
        fs::write(old.join("token"), "its clients have this").unwrap();
        assert!(move_gateway((&old, &old.join("inside")), &new).is_err());
        let other = Stopped::of_version(stopped.old.genesis().version % 3 + 1);
        assert!(move_gateway((&old, &moved), &other.closed(&other.successor()).0).is_err());

        let done = move_gateway((&old, &moved), &new).unwrap();
        assert_eq!(fs::read(moved.join("token")).unwrap(), b"its clients have this");
        assert_eq!((done.queued, &done.damaged[..]), (queue.len() - 1, &queue[..1]));
        let files = files_in(&moved.join("inherited/queue")).unwrap();
        assert!(files.iter().map(|it| it.file_name()).eq(queue.iter().map(|it| it.file_name())));
        let last = fs::read(files.last().unwrap()).unwrap();
        let (header, bundle): (lattice_protocol::Header, Vec<u8>) =
            lattice_protocol::decode(crate::gateway::unsealed(&last).unwrap()).unwrap();
        let taken: Vec<BlockId> = serde_json::from_value(stopped.told["taken"].clone()).unwrap();
        assert!(
            lattice_client::describes(&new, &header, &bundle) && taken.last() == Some(&header.id())
        );
        assert!(
            lattice_gateway::vet_format(&moved).is_ok()
                && lattice_gateway::vet_format(&old).is_err()
        );
    }
}

/// Bug 4038.
#[test]
fn an_operator_can_list_and_shorten_a_queue_that_has_crossed() {
    let stopped = Stopped::of_version(3);
    let (old, moved) = (stopped.root.join("gateway"), stopped.root.join("moved"));
    move_gateway((&old, &moved), &stopped.closed(&stopped.successor()).0).unwrap();
    let numbers = |all: Vec<Listed>| Vec::from_iter(all.iter().map(|it| it.number));
    let open = || Queue::open(&moved).unwrap();
    assert_eq!(numbers(open().list()), [4, 5, 6, 7, 8, 9]);
    assert_eq!(numbers(open().drop_from(7).unwrap()), [7, 8, 9]);
    assert_eq!(numbers(open().list()), [4, 5, 6]);
    assert_eq!(files_in(&moved.join("inherited/dead")).unwrap().len(), 3);
}
