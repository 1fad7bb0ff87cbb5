//! The calls that Ethereum's execution-apis has recorded from geth, on the chain that comes with them.
//!
//! They are read from the folder `execution-apis` in `ETHEREUM_VECTORS`.

use ethrex_common::types::Block;
use ethrex_rlp::decode::RLPDecode;
use lattice_evm::chain::{self, Chain};
use lattice_evm::{block, pool, rpc, standing::Standing};
use serde_json::Value;
use std::{path::Path, sync::Arc, time::Instant};

fn import(folder: &Path, data: &Path) -> Chain {
    let genesis = std::fs::read(folder.join("genesis.json")).unwrap();
    chain::found(data, serde_json::from_slice(&genesis).unwrap()).unwrap();
    let chain = Chain::open(data).unwrap();
    let mut rest = &std::fs::read(folder.join("chain.rlp")).unwrap()[..];
    while !rest.is_empty() {
        let next: Block;
        (next, rest) = Block::decode_unfinished(rest).unwrap();
        chain.append(block::rerun(&chain.store, &chain.tips().latest, &next).unwrap()).unwrap();
        assert!(chain.finalize(next.hash(), lattice_protocol::BlockId::ZERO).unwrap());
    }
    chain
}

/// Later versions of the interface have added members, so only the recorded ones must agree.
fn covers(got: &Value, wanted: &Value) -> bool {
    match (got, wanted) {
        (Value::Object(_), Value::Object(all)) => all.iter().all(|(key, it)| covers(&got[key], it)),
        (Value::Array(got), Value::Array(all)) => {
            got.len() == all.len() && got.iter().zip(all).all(|(got, it)| covers(got, it))
        }
        (Value::Number(got), Value::Number(wanted)) => got.as_f64() == wanted.as_f64(),
        _ => got == wanted,
    }
}

/// What differs, if anything does.
fn play(chain: &Chain, node: &rpc::Node, script: &str) -> Option<String> {
    let lines = |mark| script.lines().filter_map(move |line| line.strip_prefix(mark));
    lines(">> ").zip(lines("<< ")).find_map(|(request, wanted)| {
        let [asked, wanted]: [Value; 2] = [request, wanted].map(|it| it.parse().unwrap());
        if asked["method"] == "eth_sendRawTransaction" {
            let raw = hex::decode(&asked["params"][0].as_str().unwrap()[2..]).unwrap();
            let got = pool::admit(chain, &raw).map(|hash| format!("{hash:#x}"));
            let is_blob = raw[0] == 3;
            let holds = got.as_ref().map_or(is_blob, |hash| !is_blob && wanted["result"] == *hash);
            return (!holds).then(|| format!("{got:?}"));
        }
        let got: Value = node.respond(request.as_bytes()).unwrap().parse().unwrap();
        let holds = match wanted.get("result") {
            Some(_) if script.contains("speconly") => got.get("result").is_some(),
            Some(result) => got.get("result").is_some_and(|got| covers(got, result)),
            None => got.get("error").is_some_and(|it| it["code"] != -32601),
        };
        let same_data = got["error"]["data"] == wanted["error"]["data"];
        (!holds || !same_data).then(|| format!("{got}\n  in place of {wanted}"))
    })
}

#[test]
fn the_node_answers_as_geth_did() {
    let Some(vectors) = std::env::var_os("ETHEREUM_VECTORS") else {
        return eprintln!("skipped: ETHEREUM_VECTORS names no folder of Ethereum's tests");
    };
    let (folder, data) = (Path::new(&vectors).join("execution-apis"), tempfile::tempdir().unwrap());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let chain = Arc::new(import(&folder, data.path()));
    let standing = Arc::new(Standing::since(Instant::now()));
    let node = rpc::Node::new(chain.clone(), None, standing.clone());
    let mut scripts = crate::vectors::files(&folder);
    scripts.retain(|path| path.extension().is_some_and(|it| it == "io"));
    // Those that send change what others would read.
    scripts.sort_by_key(|path| (path.to_string_lossy().contains("sendRaw"), path.clone()));
    let failures = scripts.iter().filter_map(|path| {
        standing.has_all_of(Instant::now());
        let difference = play(&chain, &node, &std::fs::read_to_string(path).unwrap())?;
        Some(format!("{}: {difference}", path.display()))
    });
    let failures: Vec<_> = failures.collect();
    eprintln!("{} recorded calls", scripts.len());
    assert!(!scripts.is_empty() && failures.is_empty(), "{}", failures.join("\n"));
}
