//! `lattice-evm devnet`: does with `lattice`'s commands what a chain's team would do.

#[allow(dead_code, reason = "a resumed devnet takes new ports")]
#[path = "../../../crates/devnet/src/machine/ports.rs"]
mod ports;
mod programs;

use crate::{chain, genesis};
use anyhow::{Context, Result};
use ethrex_common::{Address, H256, utils::keccak};
use programs::{Program, Programs, text};
use secp256k1::SecretKey;
use serde_json::json;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};

const RULES: &[u8] = include_bytes!("../../rules/ethereum.wasm");
const CHAIN: &str = "ethereum";
const CHAIN_ID: u64 = 7777;
const ACCOUNTS: u64 = 10;
/// The README explains these.
const TERMS: &str = "--interval-ms 250 --cpu-ms 1000 --fuel 40000000000 --memory 268435456";

#[derive(clap::Args)]
pub struct Args {
    /// Where it keeps everything. A devnet that is there already is resumed
    #[arg(long, value_name = "DIR", default_value = "devnet/ethereum")]
    dir: PathBuf,
    /// Where the node serves JSON-RPC
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8545")]
    listen: SocketAddr,
    /// How many validators
    #[arg(long, value_name = "N", default_value = "4")]
    validators: u16,
    /// Start from this Ethereum genesis [default: one with ten funded accounts]
    #[arg(long, value_name = "FILE")]
    ethereum_genesis: Option<PathBuf>,
    /// The program `lattice`
    #[arg(long, value_name = "FILE", env = "LATTICE", default_value = "lattice")]
    lattice: PathBuf,
}

/// Anybody can work these keys out, so they are good for nothing else.
pub fn key(number: u64) -> SecretKey {
    SecretKey::from_byte_array(&keccak(H256::from_low_u64_be(number)).0).expect("it is in range")
}

/// The address of that key, and its bytes.
pub fn account(number: u64) -> (Address, H256) {
    let (secret, public) = (key(number), key(number).public_key(secp256k1::SECP256K1));
    (keccak(&public.serialize_uncompressed()[1..]).into(), H256(secret.secret_bytes()))
}

pub async fn run(args: Args) -> Result<()> {
    let mut programs = Programs::default();
    let outcome = tokio::select! {
        outcome = start(&args, &mut programs) => outcome,
        outcome = crate::run::stop_signal() => outcome,
    };
    programs.stop().await;
    outcome
}

async fn start(args: &Args, programs: &mut Programs) -> Result<()> {
    // The system would give any other port away while a program starts, or is started again.
    let (ports, mut rpc) = (ports::Ports::reserve(2)?, args.listen);
    if rpc.port() == 0 {
        rpc.set_port(ports.numbers[1]);
    }
    let taken = || format!("cannot listen on {rpc}: choose another --listen");
    TcpListener::bind(rpc).with_context(taken)?;
    lattice_files::make_folder(&args.dir)?;
    let dir = args.dir.canonicalize()?;
    let (lattice, at) = (text(&args.lattice)?, |name| text(&dir.join(name)));
    let head = found(&dir, args.ethereum_genesis.clone()).await?;

    let (relay_genesis, key) = (at("relay/genesis.json")?, at("producer.key")?);
    let relay = Program::new(&lattice, "devnet --toy-chains 0")
        .with("--validators", args.validators)
        .with("--dir", at("relay")?);
    programs.start(&relay, &dir.join("relay.log"), "validators are finalizing").await?;
    register(&lattice, &dir, head).await?;

    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, ports.numbers[0]));
    let gateway = Program::new(&lattice, "gateway --no-token")
        .with("--genesis", &relay_genesis)
        .with("--chain", CHAIN)
        .with("--key", key)
        .with("--data", at("gateway")?)
        .with("--archive", at("archive")?)
        .with("--listen", address);
    let gateway_pid = programs.start(&gateway, &dir.join("gateway.log"), "is listening").await?;

    let node = Program::new(&text(&std::env::current_exe()?)?, "run")
        .with("--data", at("node")?)
        .with("--genesis", &relay_genesis)
        .with("--chain", CHAIN)
        .with("--gateway", format!("http://{address}"))
        .with("--produce", format!("{:#x}", account(ACCOUNTS).0))
        .with("--listen", rpc);
    let node_pid = programs.start(&node, &dir.join("node.log"), "it has caught up").await?;

    let accounts: Vec<_> = (0..ACCOUNTS).map(account).collect();
    let details = json!({
        "rpc": format!("http://{rpc}"),
        "chain": CHAIN,
        "genesis": relay_genesis,
        "ethereum_genesis": at("ethereum-genesis.json")?,
        "accounts": accounts.iter().map(|it| json!({ "address": it.0, "key": it.1 })).collect::<Vec<_>>(),
        "gateway": { "url": format!("http://{address}"), "command": gateway.0, "pid": gateway_pid },
        "node": { "command": node.0, "pid": node_pid },
    });
    let file = dir.join("devnet.json");
    lattice_files::replace(&file, format!("{details:#}\n").as_bytes(), lattice_files::PUBLIC)?;
    println!("An Ethereum chain is running. Ctrl-C stops it.");
    println!("  JSON-RPC   http://{rpc} and ws://{rpc}\n  details    {}", file.display());
    if args.ethereum_genesis.is_none() {
        println!("  chain id   {CHAIN_ID}\nFunded accounts, and their keys, which are no secret:");
        accounts.iter().for_each(|(address, key)| println!("  {address:#x} {key:#x}"));
    }
    programs.watch().await
}

/// Gives the chain's first head.
async fn found(dir: &Path, given: Option<PathBuf>) -> Result<H256> {
    let (own, data) = (dir.join("ethereum-genesis.json"), dir.join("node"));
    tokio::task::spawn_blocking(move || {
        if !own.exists() && given.is_none() {
            let fund = (0..ACCOUNTS).map(|number| account(number).0).collect();
            let made = genesis::make(&genesis::Args { chain_id: CHAIN_ID, fund });
            lattice_files::create(&own, format!("{made:#}\n").as_bytes(), lattice_files::PUBLIC)?;
        }
        let head = chain::found(&data, genesis::read(given.as_ref().unwrap_or(&own))?)?;
        if let Some(given) = given.filter(|_| !own.exists()) {
            lattice_files::create(&own, &std::fs::read(given)?, lattice_files::PUBLIC)?;
        }
        Ok(head)
    })
    .await?
}

async fn register(lattice: &str, dir: &Path, head: H256) -> Result<()> {
    let at = |name| text(&dir.join(name));
    let command = |words: &str| {
        Ok::<_, anyhow::Error>(
            Program::new(lattice, words).with("--genesis", at("relay/genesis.json")?),
        )
    };
    if command(&format!("chain show {CHAIN}"))?.output().await.is_ok() {
        return Ok(());
    }
    let show = if dir.join("producer.key").exists() { "keygen --show" } else { "keygen" };
    let producer = Program::new(lattice, show).with("--", at("producer.key")?).output().await?;
    lattice_files::replace(&dir.join("ethereum.wasm"), RULES, lattice_files::PUBLIC)?;
    let register = command(&format!("chain register {CHAIN} {TERMS}"))?
        .with("--key", at("relay/registrar.key")?)
        .with("--producer", producer.trim())
        .with("--first-head", format!("{head:x}"))
        .with("--", at("ethereum.wasm")?);
    register.output().await.map(drop)
}
