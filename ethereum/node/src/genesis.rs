//! A chain's first block, in geth's format, and what the rules demand of it.

use anyhow::{Context, Result, ensure};
use ethrex_common::types::{Fork, Genesis};
use ethrex_common::{Address, U256};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{collections::HashMap, io::Write, path::Path};

/// Blocks seldom reach it, since their bytes and time are budgeted too.
const GAS_LIMIT: u64 = 120_000_000;

/// Reverts, unless the system calls it. The chain has no beacon chain to take requests.
const NO_REQUESTS: &str = "3373fffffffffffffffffffffffffffffffffffffffe14601d575f5ffd5b00";

pub const HISTORY_ADDRESS: &str = "0x0000f90827f1c53a10cb7a02335b175320002935";

/// Every block calls these. EIP-2935 defines the first.
const SYSTEM_CONTRACTS: [(&str, &str); 3] = [
    (
        HISTORY_ADDRESS,
        "3373fffffffffffffffffffffffffffffffffffffffe14604657602036036042575f35600143038111604257\
         611fff81430311604257611fff9006545f5260205ff35b5f5ffd5b5f35611fff60014303065500",
    ),
    ("0x00000961ef480eb55e80d19ad83579a64c007002", NO_REQUESTS),
    ("0x0000bbddc7ce488642fb579f8b00f3a590007251", NO_REQUESTS),
];

/// The usual CREATE2 factory. `forge` expects these very bytes at this address.
const FACTORY: (&str, &str) = (
    "0x4e59b44847b379578588920ca78fbf26c0b4956c",
    "7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffe03601600081602082378035828234\
     f58015156039578182fd5b8082525050506014600cf3",
);

#[derive(clap::Args)]
pub struct Args {
    /// The id that transactions sign, which no other chain should have
    #[arg(long, value_name = "N")]
    pub chain_id: u64,
    /// An account that starts with a million ether. Give it once for each
    #[arg(long, value_name = "ADDRESS", required = true)]
    pub fund: Vec<Address>,
}

pub fn print(args: &Args) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{:#}", make(args))?)
}

pub fn make(args: &Args) -> Value {
    let mut alloc = json!({});
    for (address, code) in SYSTEM_CONTRACTS.into_iter().chain([FACTORY]) {
        alloc[address] = json!({ "balance": "0x0", "nonce": "0x1", "code": format!("0x{code}") });
    }
    for address in &args.fund {
        alloc[format!("{address:#x}")] = json!({ "balance": U256::exp10(24) });
    }
    json!({
        "config": config(args.chain_id),
        "extraData": format!("0x{:016x}", args.chain_id),
        "gasLimit": format!("{GAS_LIMIT:#x}"),
        "coinbase": Address::zero(),
        "difficulty": "0x0",
        "mixHash": ethrex_common::H256::zero(),
        "nonce": "0x0",
        "timestamp": "0x0",
        "alloc": alloc,
    })
}

/// Osaka from the first block on.
pub fn config(chain_id: u64) -> Value {
    let blobs = json!({ "target": 6, "max": 9, "baseFeeUpdateFraction": 5_007_716 });
    let mut config = json!({
        "chainId": chain_id,
        "terminalTotalDifficulty": 0,
        "terminalTotalDifficultyPassed": true,
        "depositContractAddress": "0x00000000219ab540356cbb839cbe05303d7705fa",
        "blobSchedule": { "cancun": blobs, "prague": blobs, "osaka": blobs },
    });
    let forks = "homesteadBlock eip150Block eip155Block eip158Block byzantiumBlock \
        constantinopleBlock petersburgBlock istanbulBlock berlinBlock londonBlock \
        mergeNetsplitBlock shanghaiTime cancunTime pragueTime osakaTime";
    forks.split_whitespace().for_each(|fork| config[fork] = 0.into());
    config
}

/// Those that ethrex reads as hex, with or without `0x`, where geth would read a decimal.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
#[expect(dead_code, reason = "reading them is the check")]
struct Numbers {
    difficulty: Option<Hex>,
    gas_limit: Option<Hex>,
    nonce: Option<Hex>,
    base_fee_per_gas: Option<Hex>,
    /// Of an account's members, only the nonce is such a number.
    alloc: Option<HashMap<Address, Numbers>>,
}

#[derive(Deserialize)]
#[serde(try_from = "Value")]
struct Hex;

impl TryFrom<Value> for Hex {
    type Error = String;

    fn try_from(number: Value) -> Result<Self, String> {
        let is_clear = number.as_str().is_none_or(|it| it.starts_with("0x") || it.len() == 1);
        is_clear.then_some(Self).ok_or_else(|| format!("write the number {number} in hex, with 0x"))
    }
}

/// Refuses a genesis on which the rules would accept no block.
pub fn read(path: &Path) -> Result<Genesis> {
    let read = || -> Result<Genesis> {
        let text = lattice_files::read_text(path)?;
        let genesis: Genesis = serde_json::from_str(&text)?;
        serde_json::from_str::<Numbers>(&text)?;
        let limit = genesis.gas_limit;
        ensure!((21_000..1 << 63).contains(&limit), "its gasLimit must be from 21,000 to 2^63 - 1");
        let fee = genesis.base_fee_per_gas.unwrap_or_default();
        ensure!(fee < 1 << 63, "its baseFeePerGas must be below 2^63");
        let blobs = [genesis.excess_blob_gas, genesis.blob_gas_used].map(Option::unwrap_or_default);
        ensure!(blobs == [0, 0], "its excessBlobGas and blobGasUsed must be zero");
        let (config, id) = (&genesis.config, genesis.config.chain_id);
        let osaka = [0, u64::MAX].iter().all(|&time| config.fork(time) == Fork::Osaka);
        ensure!(osaka, "its fork must be Osaka, from time 0 and for good");
        let named = genesis.extra_data[..] == id.to_be_bytes();
        ensure!(named, "its extraData must be its chain id: 0x{id:016x}");
        ensure!(genesis.timestamp <= crate::producer::now_s(), "its timestamp is in the future");
        for (address, code) in SYSTEM_CONTRACTS {
            let found = genesis.alloc.get(&address.parse()?).map(|it| hex::encode(&it.code));
            let fits = found.as_deref() == Some(code);
            ensure!(fits, "it lacks the contract at {address} that `lattice-evm genesis` writes");
        }
        Ok(genesis)
    };
    read().with_context(|| format!("{} is no genesis of such a chain", path.display()))
}
