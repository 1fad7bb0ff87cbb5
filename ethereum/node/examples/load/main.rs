//! Sends transactions at a fixed rate, and times each from when it was due until it is `finalized`.
//! `ethereum/measure` runs it.

mod world;

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use ethrex_common::{H256, U256, types::BlockHeader, utils::keccak};
use ethrex_rlp::decode::RLPDecode;
use futures::{StreamExt, TryStreamExt, stream};
use rand::Rng;
use rayon::prelude::*;
use serde_json::{Value, from_value, json};
use std::collections::HashMap;
use std::time::{Duration, Instant};
use world::{Contracts, Kind};

/// A fifth of all senders and receivers are drawn from so few accounts.
const BUSY: u64 = 100;
const CONNECTIONS: usize = 256;
const GIVE_UP: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Args {
    contracts: std::path::PathBuf,
    #[arg(long, default_value = "1000000")]
    accounts: u64,
    #[arg(long, default_value = "http://127.0.0.1:8545")]
    url: String,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Genesis,
    Send {
        kind: Kind,
        per_second: u32,
        #[arg(default_value = "120")]
        seconds: u32,
    },
}

#[derive(Clone)]
struct Node(reqwest::Client, String);

impl Node {
    async fn ask(&self, method: &str, params: Value) -> Result<Value> {
        let request = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let mut answer: Value = self.0.post(&self.1).json(&request).send().await?.json().await?;
        ensure!(answer["error"].is_null(), "{method}: {}", answer["error"]);
        Ok(answer["result"].take())
    }

    async fn send(&self, raw: &[u8]) -> Result<()> {
        let raw = alloy_primitives::hex::encode_prefixed(raw);
        self.ask("eth_sendRawTransaction", json!([raw])).await.map(drop)
    }

    async fn nonce(&self, account: u64, block: &str) -> Result<u64> {
        let nonce = self.ask("eth_getTransactionCount", json!([world::address(account), block]));
        Ok(from_value::<U256>(nonce.await?)?.as_u64())
    }

    async fn finalized(&self) -> Result<u64> {
        let rlp: String = from_value(self.ask("debug_getRawHeader", json!(["finalized"])).await?)?;
        Ok(BlockHeader::decode(&alloy_primitives::hex::decode(rlp)?)?.number)
    }

    /// When each of so many transactions was first seen to be final, and the last block.
    async fn watch(self, mut seen: u64, count: usize) -> Result<(HashMap<H256, Instant>, u64)> {
        let (mut times, mut progress) = (HashMap::with_capacity(count), Instant::now());
        while times.len() < count {
            ensure!(progress.elapsed() < GIVE_UP, "only {} are final", times.len());
            let (newest, now) = (self.finalized().await?, Instant::now());
            for number in seen + 1..=newest {
                let block = self.ask("eth_getBlockByNumber", json!([U256::from(number), false]));
                let hashes: Vec<H256> = from_value(block.await?["transactions"].take())?;
                progress = if hashes.is_empty() { progress } else { now };
                times.extend(hashes.into_iter().map(|hash| (hash, now)));
            }
            seen = newest;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        Ok((times, seen))
    }

    /// The gas of these blocks, if all their transactions have succeeded.
    async fn gas(&self, blocks: std::ops::RangeInclusive<u64>) -> Result<u64> {
        let mut gas = 0;
        for number in blocks {
            let receipts = self.ask("eth_getBlockReceipts", json!([U256::from(number)])).await?;
            for receipt in receipts.as_array().context("no receipts")? {
                ensure!(receipt["status"] == "0x1", "a transaction has failed: {receipt}");
                gas += from_value::<U256>(receipt["gasUsed"].clone())?.as_u64();
            }
        }
        Ok(gas)
    }
}

fn draw(among: u64) -> u64 {
    let mut random = rand::thread_rng();
    let among = if random.gen_bool(0.2) { BUSY } else { among };
    random.gen_range(0..among)
}

async fn sign(node: &Node, kind: Kind, count: usize, accounts: u64) -> Result<Vec<Vec<u8>>> {
    let nonces = stream::iter(0..world::SENDERS).map(|sender| node.nonce(sender, "pending"));
    let mut nonces: Vec<u64> = nonces.buffered(16).try_collect().await?;
    let mut next = |sender: u64| {
        nonces[sender as usize] += 1;
        (sender, nonces[sender as usize] - 1, draw(accounts))
    };
    let plan: Vec<_> = (0..count).map(|_| next(draw(world::SENDERS))).collect();
    Ok(plan
        .into_par_iter()
        .map(|(from, nonce, to)| world::transaction(kind, from, nonce, to))
        .collect())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let args = Args::parse();
    let contracts: Contracts = serde_json::from_slice(&std::fs::read(&args.contracts)?)?;
    let Command::Send { kind, per_second, seconds } = args.command else {
        let out = std::io::BufWriter::new(std::io::stdout().lock());
        return Ok(serde_json::to_writer(out, &world::genesis(&contracts, args.accounts)?)?);
    };
    let node = Node(reqwest::Client::builder().no_proxy().build()?, args.url);
    for raw in &world::setup(&contracts)[node.nonce(world::DEPLOYER, "pending").await? as usize..] {
        node.send(raw).await?;
    }
    while node.nonce(world::DEPLOYER, "finalized").await? < 3 {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let all = sign(&node, kind, (per_second * seconds) as usize, args.accounts).await?;
    let (first, start) = (node.finalized().await?, Instant::now());
    eprintln!("sending");
    let due = |at: usize| start + Duration::from_secs(1) * at as u32 / per_second;
    let watching = tokio::spawn(node.clone().watch(first, all.len()));
    let paced = stream::iter(all.iter().enumerate()).then(async |(at, raw)| {
        if due(at) > Instant::now() {
            tokio::time::sleep_until(due(at).into()).await;
        }
        Ok(raw)
    });
    paced.try_for_each_concurrent(CONNECTIONS, |raw| node.send(raw)).await?;
    let ((times, last), took) = (watching.await??, start.elapsed().as_secs_f64());
    eprintln!("sent");
    let wait = |(at, raw)| Some(times.get(&keccak(raw))?.duration_since(due(at)).as_millis());
    let Some(mut waits) = all.iter().enumerate().map(wait).collect::<Option<Vec<_>>>() else {
        bail!("somebody else is sending too");
    };
    let most_in = |part: &[u128]| part.iter().max().map_or(0, |most| *most).to_string();
    let course = Vec::from_iter(waits.chunks(10 * per_second as usize).map(most_in)).join(" ");
    waits.sort_unstable();
    let [median, p99, most] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    let (rate, gas) =
        (all.len() as f64 / took, node.gas(first + 1..=last).await? as f64 / took / 1e6);
    println!(
        "{kind:?}: {rate:.0} a second, {gas:.0} Mgas/s; ms to final: median {median}, p99 {p99}, most {most}"
    );
    println!("  the most in each 10 s: {course}");
    Ok(())
}
