//! Ethereum's blockchain tests from Cancun on, in the node and in the rules.
//!
//! `ETHEREUM_VECTORS` names a folder of their `.json` or `.json.gz` files, at any depth.

use anyhow::{Context, Result, bail, ensure};
use ethrex_common::types::{Block, BlockHeader};
use ethrex_crypto::NativeCrypto;
use ethrex_levm::db::Database;
use ethrex_rlp::{decode::RLPDecode, encode::RLPEncode};
use lattice_evm::block::{self, Draft, cost::Cost, state::State};
use lattice_evm::store::Store;
use lattice_evm_rules::ethereum::{Body, Fork};
use rayon::prelude::*;
use serde_json::{Map, Value, json};
use std::io::Read;
use std::path::{Path, PathBuf};

/// Both libraries credit withdrawals after the system calls. A chain on the relay has none.
const KNOWN_FAILURE: &str = "::test_withdrawals_credited_before_request_system_call[";

pub fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let entries = entries.filter(|path| !path.ends_with("execution-apis"));
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

fn tests_in(path: &Path) -> Vec<(String, Value)> {
    let (name, mut json) = (path.to_string_lossy(), vec![]);
    let file = std::fs::File::open(path).unwrap();
    match (name.ends_with(".json"), name.ends_with(".json.gz")) {
        (true, _) => (&file).read_to_end(&mut json).unwrap(),
        (_, true) => flate2::read::GzDecoder::new(file).read_to_end(&mut json).unwrap(),
        _ => return vec![],
    };
    let all: Map<String, Value> = serde_json::from_slice(&json).unwrap();
    all.into_iter().filter(|(_, test)| fork(test).is_some()).collect()
}

fn fork(test: &Value) -> Option<Fork> {
    let all = [("Cancun", Fork::Cancun), ("Prague", Fork::Prague), ("Osaka", Fork::Osaka)];
    all.into_iter().find(|(name, _)| test["network"] == *name).map(|(_, fork)| fork)
}

fn config(fork: Fork) -> Value {
    let mut config = lattice_evm::genesis::config(1);
    config["blobSchedule"]["cancun"] =
        json!({ "target": 3, "max": 6, "baseFeeUpdateFraction": 3_338_477 });
    if fork != Fork::Osaka {
        config["osakaTime"].take();
    }
    if fork == Fork::Cancun {
        config["pragueTime"].take();
    }
    config
}

fn bytes(text: &Value) -> Vec<u8> {
    hex::decode(&text.as_str().unwrap()[2..]).unwrap()
}

fn rules(fork: Fork, parent: &BlockHeader, body: &[u8]) -> Result<[u8; 32], &'static str> {
    let body = Body::decode(parent.hash().0.into(), body)?;
    is_later(body.block.header.timestamp, parent).or(Err("it is not later"))?;
    Ok(body.check(1, fork)?.0)
}

/// The one rule of Ethereum's that a chain on the relay does not have.
fn is_later(timestamp: u64, parent: &BlockHeader) -> Result<()> {
    (timestamp > parent.timestamp).then_some(()).context("it is not later than its parent")
}

/// An invalid block with all that it reads, so that the rules cannot refuse it for a lack.
fn with_witness(store: &Store, parent: &BlockHeader, rlp: &[u8]) -> Vec<u8> {
    let mut body = rlp.to_vec();
    let run = || {
        let block = Block::decode(rlp).ok()?;
        let mut draft = Draft::new(store, parent, &block.header).ok()?;
        let state = draft.state();
        if block.body.transactions.iter().all(|tx| draft.apply(tx, Cost::UNBOUNDED).is_ok()) {
            _ = draft.seal(block.body.withdrawals.unwrap_or_default());
        }
        // A draft forgets what an invalid transaction has read, which is its sender.
        for sender in block.body.transactions.iter().flat_map(|tx| tx.sender(&NativeCrypto)) {
            state.get_account_code(state.account(sender).unwrap().code_hash).unwrap();
        }
        Some(state)
    };
    run().unwrap_or_else(|| State::after(store, parent).into()).write_witness(&mut body).unwrap();
    body
}

/// The numbers of valid and of invalid blocks.
fn play(test: &Value) -> Result<[usize; 2]> {
    let (mut genesis, fork) = (test["genesisBlockHeader"].clone(), fork(test).context("no fork")?);
    (genesis["config"], genesis["alloc"]) = (config(fork), test["pre"].clone());
    let (store, first, _folder) = crate::found(serde_json::from_str(&genesis.to_string())?);
    let (mut known, mut counts) = (vec![first], [0, 0]);
    for json in test["blocks"].as_array().context("no blocks")? {
        let rlp = bytes(&json["rlp"]);
        let block = Block::decode(&rlp).map_err(anyhow::Error::from);
        let is_parent = |it: &&BlockHeader| {
            block.as_ref().is_ok_and(|block| block.header.parent_hash == it.hash())
        };
        let head = known.iter().find(is_parent).or(known.last()).context("no genesis")?.clone();
        let sealed = block.and_then(|block| {
            is_later(block.header.timestamp, &head)?;
            block::rerun(&store, &head, &block)
        });
        match (sealed, json.get("expectException")) {
            (Ok(_), Some(why)) => bail!("the node accepts a block with {why}"),
            (Err(error), None) => return Err(error.context("the node refuses a valid block")),
            (Ok(sealed), None) => {
                ensure!(sealed.block.encode_to_vec() == rlp, "the node spells a block otherwise");
                let verdict = rules(fork, &head, &sealed.body);
                ensure!(verdict == Ok(sealed.block.hash().0), "the rules give {verdict:?}");
                known.push(sealed.block.header.clone());
                store.hold(&sealed.block.header, sealed.layer);
                counts[0] += 1;
            }
            (Err(_), Some(why)) => {
                match rules(fork, &head, &with_witness(&store, &head, &rlp)) {
                    Ok(_) => bail!("the rules accept a block with {why}"),
                    Err(flaw) => ensure!(!flaw.contains("lacks"), "{flaw}, in a block with {why}"),
                }
                counts[1] += 1;
            }
        }
    }
    let last = bytes(&test["lastblockhash"]);
    ensure!(known.iter().any(|it| it.hash().0[..] == last), "the last block is missing");
    Ok(counts)
}

#[test]
fn the_node_and_the_rules_pass_ethereums_tests() {
    let Some(folder) = std::env::var_os("ETHEREUM_VECTORS") else {
        return eprintln!("skipped: ETHEREUM_VECTORS names no folder of Ethereum's tests");
    };
    let (mut tests, mut excused, mut blocks, mut failures) = (0, 0, [0, 0], vec![]);
    for file in files(folder.as_ref()) {
        let outcomes: Vec<_> =
            tests_in(&file).into_par_iter().map(|(name, it)| (name, play(&it))).collect();
        for (name, outcome) in outcomes {
            tests += 1;
            match outcome {
                Ok([valid, invalid]) => blocks = [blocks[0] + valid, blocks[1] + invalid],
                Err(_) if name.contains(KNOWN_FAILURE) => excused += 1,
                Err(error) => failures.push(format!("{name}: {error:#}")),
            }
        }
    }
    eprintln!("{tests} tests, with {} valid and {} invalid blocks", blocks[0], blocks[1]);
    eprintln!("{excused} of them fail for the order of withdrawals");
    assert!(tests > 0, "the folder has no test of these forks");
    assert!(failures.is_empty(), "{} fail:\n{}", failures.len(), failures.join("\n"));
}
