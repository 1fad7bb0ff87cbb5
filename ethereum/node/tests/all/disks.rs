//! The data directory: what is refused is left as it is, and what an earlier release stored opens.

use crate::bench::{self, Bench, transfer};
use alloy_consensus::TxEip1559;
use lattice_evm::chain::{self, Chain};
use lattice_evm::genesis;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, sync::Arc};
use tempfile::TempDir;

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    crate::vectors::files(folder)
        .into_iter()
        .map(|it| (it.clone(), fs::read(it).unwrap()))
        .collect()
}

fn named(folder: &Path, part: &str) -> Vec<PathBuf> {
    let mut all = crate::vectors::files(folder);
    all.retain(|it| it.file_name().unwrap().to_string_lossy().contains(part));
    all.sort();
    all
}

/// Three final blocks. The start after each has moved it into a table.
fn stored() -> Arc<TempDir> {
    let bench = (0..3).fold(Bench::new(|_| ()), |bench, nonce| {
        bench.send(0, transfer(nonce));
        bench.build();
        bench.finalize();
        Bench::open(bench.close())
    });
    bench.close()
}

/// Neither `run` nor `init` takes the folder or changes it, however often they are tried.
fn is_refused(data: &Path) {
    let (_runtime, before) = (bench::runtime(), files(data));
    for _ in 0..2 {
        assert!(Chain::open(data).is_err());
        assert!(chain::found(data, bench::genesis(|_| ())).is_err());
    }
    assert!(files(data) == before);
}

/// Bug 4055.
#[test]
fn blocks_outlive_the_loss_of_the_files_that_name_them() {
    for lost in ["CURRENT", "MANIFEST"] {
        let data = stored();
        let file = named(&data.path().join("blocks"), lost).remove(0);
        let kept = fs::read(&file).unwrap();
        fs::remove_file(&file).unwrap();
        is_refused(data.path());
        fs::write(&file, kept).unwrap();
        assert_eq!(Bench::open(data).chain.tips().finalized, 3);
    }
}

/// Bug 4055.
#[test]
fn blocks_outlive_a_manifest_that_lacks_their_tables() {
    let bench = Bench::new(|_| ());
    let blocks = bench.data.path().join("blocks");
    let mut old = files(&blocks);
    old.retain(|path, _| {
        ["CURRENT", "MANIFEST"].iter().any(|it| path.to_string_lossy().contains(it))
    });
    bench.build();
    let bench = Bench::open(bench.close());
    bench.build();
    let data = bench.close();
    named(&blocks, "MANIFEST").into_iter().for_each(|it| fs::remove_file(it).unwrap());
    old.into_iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    is_refused(data.path());
}

/// Bug 4055.
#[test]
fn no_blocks_are_founded_beside_a_state() {
    let data = stored();
    fs::remove_dir_all(data.path().join("blocks")).unwrap();
    fs::create_dir(data.path().join("blocks")).unwrap();
    is_refused(data.path());
}

#[test]
fn a_table_that_a_crash_has_left_is_no_obstacle() {
    let data = stored();
    fs::write(data.path().join("blocks/000999.sst"), "half a table").unwrap();
    assert_eq!(Bench::open(data).chain.tips().finalized, 3);
}

/// Bug 4074.
#[test]
fn a_state_is_founded_in_an_empty_folder_that_stays() {
    let data = stored();
    let state = data.path().join("state");
    named(&state, "").into_iter().for_each(|it| fs::remove_file(it).unwrap());
    fs::create_dir(state.join("lost+found")).unwrap();
    chain::found(data.path(), bench::genesis(|_| ())).unwrap();
    assert_eq!(Bench::open(data).chain.tips().finalized, 3);
}

/// Bugs 4064 and 4074.
#[test]
fn a_genesis_that_is_unclear_or_useless_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let read = |member: &str, value: &str| {
        let mut json = genesis::make(&genesis::Args { chain_id: 5, fund: vec![] });
        let account = &mut json["alloc"][genesis::HISTORY_ADDRESS];
        if member == "account" {
            account["nonce"] = value.into()
        } else {
            json[member] = value.into()
        }
        fs::write(folder.path().join("genesis.json"), json.to_string()).unwrap();
        genesis::read(&folder.path().join("genesis.json")).is_ok()
    };
    for member in ["gasLimit", "baseFeePerGas", "nonce", "difficulty", "account"] {
        assert!(read(member, "0x30000000") && !read(member, "30000000"), "{member}");
    }
    for member in ["gasLimit", "baseFeePerGas", "excessBlobGas"] {
        assert!(!read(member, "0xffffffffffffffff"), "{member}");
    }
    assert!(!read("gasLimit", "0x1000"));
}

/// Bug 4069.
#[test]
fn a_power_cut_in_a_flush_leaves_no_gap_in_the_state() {
    // Each call logs a megabyte, so the store soon begins another write-ahead log.
    let to = alloy_primitives::Address::repeat_byte(1);
    let bench = Bench::new(|it| {
        it["alloc"][to.to_string()] = json!({ "balance": "0x0", "code": "0x620f42405fa0" })
    });
    let (state, cut) = (bench.data.path().join("state"), bench.data.path().join("cut"));
    let keep = |file: &PathBuf| cut.join(file.file_name().unwrap());
    let older = named(&state, ".log").pop().unwrap();
    fs::create_dir(&cut).unwrap();
    named(&state, "")
        .iter()
        .filter(|it| **it != older)
        .for_each(|it| _ = fs::copy(it, keep(it)).unwrap());
    fs::hard_link(&older, keep(&older)).unwrap();
    let (mut hashes, mut lengths) = (vec![], vec![]);
    let newer = loop {
        bench.send(
            0,
            TxEip1559 { to: to.into(), gas_limit: 10_500_000, ..transfer(hashes.len() as u64) },
        );
        hashes.extend(bench.build());
        bench.finalize();
        bench.chain.store.write(bench.chain.tips().recent.back().unwrap()).unwrap();
        bench.chain.tips.send_modify(|tips| tips.recent = Arc::default());
        lengths.push(keep(&older).metadata().unwrap().len());
        if let Some(newer) = named(&state, ".log").pop().filter(|it| *it != older) {
            break newer;
        }
    };
    fs::copy(&newer, keep(&newer)).unwrap();
    let data = bench.close();
    fs::File::options().write(true).open(keep(&older)).unwrap().set_len(lengths[9]).unwrap();
    fs::remove_dir_all(&state).unwrap();
    fs::rename(&cut, &state).unwrap();
    let bench = Bench::open(data);
    let receipt = bench.ask("eth_getTransactionByHash", json!([hashes[10]]));
    assert_eq!(receipt["result"]["blockNumber"], "0xb");
}

/// The copy has listed the folder before a new table, and reads the manifest after it.
#[test]
#[should_panic(expected = "which is left as it is")] // Open bug 4070.
fn a_copy_of_a_running_node_opens() {
    let bench = Bench::open(Bench::new(|_| ()).close());
    bench.build();
    let data = bench.close();
    fs::remove_file(named(&data.path().join("blocks"), ".sst").pop().unwrap()).unwrap();
    Bench::open(data);
}

/// `ethereum/tests/store-folder.mjs` has made it, with the `lattice-evm` of dbfcd1be.
#[test]
fn a_folder_of_release_4_opens_whole_and_goes_on() {
    let (folder, archive) =
        (tempfile::tempdir().unwrap(), include_bytes!("../stored/release-4.tar.gz"));
    let at = |name| folder.path().join(name);
    fs::write(at("all.tar.gz"), archive).unwrap();
    let mut tar = std::process::Command::new("tar");
    assert!(tar.args(["-xzf", "all.tar.gz"]).current_dir(&folder).status().unwrap().success());
    ["blocks", "state"].into_iter().for_each(|it| fs::rename(at("node").join(it), at(it)).unwrap());
    let answers: Vec<Value> =
        serde_json::from_slice(&fs::read(at("answers.json")).unwrap()).unwrap();
    let first = genesis::read(&at("ethereum-genesis.json")).unwrap();
    let mut data = Arc::new(folder);
    // The second time, all its blocks are run again from the genesis.
    for nonce in 0..2 {
        chain::found(data.path(), first.clone()).unwrap();
        let bench = Bench::open(data);
        assert!(bench.chain.store.base().unwrap().number > 0);
        for answer in &answers {
            let got = bench.ask(answer["method"].as_str().unwrap(), answer["params"].clone());
            assert_eq!(got["result"], answer["result"], "{got}");
        }
        let hash = bench.send(1, transfer(nonce));
        assert_eq!(bench.build(), [hash]);
        bench.finalize();
        data = bench.close();
        fs::remove_dir_all(data.path().join("state")).unwrap();
    }
}
