//! The payments chain on validators that keep blocks for seconds, and gateways that keep them for good.

use crate::{
    common::{Network, Running, eventually, free_address, get, lattice},
    http,
};
use lattice_node::{doctor::Metrics, keyfile};
use lattice_protocol::{Genesis, Proof, Seed, ValidatorSet};
use serde_json::{Value, json};
use std::{
    fs,
    io::{BufRead, BufReader},
    net::SocketAddr,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
};

struct Team {
    network: Network,
    genesis: Arc<ValidatorSet>,
}

impl Team {
    /// Alice has 100. The ledger `first` stays as it is now.
    fn found(retention_ms: u64) -> Self {
        let network = Network::found();
        let json = fs::read(&network.configs[0].genesis).unwrap();
        let mut team = Self { network, genesis: ValidatorSet::from_json(&json).unwrap() };
        let mut genesis: Genesis = serde_json::from_slice(&json).unwrap();
        let steps = ["keygen alice", "keygen bob", "rules rules", "init --fund alice=100"];
        let [.., head] = steps.map(|line| team.payments(line).unwrap());
        let chain = &mut genesis.chains[0];
        (chain.name, chain.first_head) = ("payments".parse().unwrap(), head.parse().unwrap());
        chain.rules.module = fs::read(team.path("rules")).unwrap().into();
        genesis.params.retention_ms = retention_ms;
        fs::write(team.path("genesis.json"), genesis.to_json()).unwrap();
        fs::copy(team.path("payments.ledger"), team.path("first")).unwrap();
        keyfile::write(&team.path("producer.key"), &Seed([1; 32]), None).unwrap();
        team.genesis = ValidatorSet::new(genesis).unwrap();
        team
    }

    fn path(&self, name: &str) -> PathBuf {
        self.network.dir.path().join(name)
    }

    /// Its standard output, or its standard error if it fails.
    fn payments(&self, line: &str) -> Result<String, String> {
        let program = Path::new(env!("CARGO_BIN_EXE_lattice")).with_file_name("lattice-payments");
        let output =
            Command::new(program).args(line.split(' ')).current_dir(self.path("")).output();
        let output = output.expect("run this with `cargo test --workspace`");
        let text = |bytes| String::from_utf8(bytes).unwrap().trim().to_owned();
        if output.status.success() { Ok(text(output.stdout)) } else { Err(text(output.stderr)) }
    }

    fn gateway(&self, at: SocketAddr, archive: Option<&str>) -> Running {
        let mut command = lattice();
        command.args([
            "gateway",
            "--genesis=genesis.json",
            "--chain=payments",
            "--key=producer.key",
        ]);
        command.args([format!("--data={}", at.port()), format!("--listen={at}")]);
        command.args(archive.map(|folder| format!("--archive={folder}")));
        let running = Running(command.current_dir(self.path("")).spawn().unwrap());
        eventually("the gateway is ready", || get(at, "/readyz").filter(|it| it == "ready\n"));
        running
    }

    /// Pays Bob 10, and gives the block's id.
    fn pay(&self, gateway: SocketAddr) -> String {
        let line = format!("transfer --from alice --to bob --amount 10 --gateway http://{gateway}");
        self.payments(&line).unwrap().rsplit(' ').next().unwrap().into()
    }

    /// Bob's balance, as a new follower rebuilds it.
    fn follow(&self, gateway: SocketAddr) -> Result<String, String> {
        let ledger = format!("follower-{}", rand::random::<u32>());
        fs::copy(self.path("first"), self.path(&ledger)).unwrap();
        self.payments(&format!("sync --ledger {ledger} --gateway http://{gateway}"))?;
        self.payments(&format!("balance bob --ledger {ledger}"))
    }

    fn proven(&self, block: &Value) -> String {
        let proof: Proof = serde_json::from_value(block["proof"].clone()).unwrap();
        assert_eq!(
            (&block["id"], &block["header"]),
            (&json!(proof.ruling.block), &json!(proof.header))
        );
        proof.verify(&self.genesis).unwrap().to_string()
    }

    /// The ids that all pages after this number prove, and the status with which they end.
    fn history(&self, server: SocketAddr, mut after: u64, query: &str) -> (Vec<String>, u16) {
        let mut ids = Vec::new();
        loop {
            let (status, page) =
                ask(server, &format!("chains/payments/history?after={after}&{query}"));
            ids.extend(page["blocks"].as_array().into_iter().flatten().map(|it| self.proven(it)));
            let Some(next) = page["next"].as_u64() else { return (ids, status) };
            after = next;
        }
    }

    /// The ids that the events from the first block on prove.
    fn events(&self, server: SocketAddr) -> impl Iterator<Item = String> {
        let url = format!("http://{server}/v1/chains/payments/events?after=0&proofs=true");
        let stream =
            eventually("it streams", || http().get(&url).send().ok()?.error_for_status().ok());
        BufReader::new(stream).lines().map(Result::unwrap).filter_map(|line| {
            Some(self.proven(&serde_json::from_str(line.strip_prefix("data: ")?).unwrap()))
        })
    }
}

fn ask(server: SocketAddr, path: &str) -> (u16, Value) {
    eventually(path, || {
        let answer = http().get(format!("http://{server}/v1/{path}")).send().ok()?;
        let status = answer.status().as_u16();
        (status != 503).then(|| (status, answer.json().unwrap_or_default()))
    })
}

fn wait_until_archived(gateway: SocketAddr, newest: f64, lost: f64) {
    eventually("the archive has all that it can get", || {
        let text = get(gateway, "/metrics")?;
        let names = ["final_number", "archive_behind_blocks", "archive_lost_blocks"];
        let read = names.map(|name| Metrics::parse(&text).get(&format!("gateway_{name}")));
        (read == [newest, 0.0, lost].map(Some)).then_some(())
    });
}

fn crash(mut gateway: Running) {
    gateway.0.kill().unwrap();
}

#[test]
fn history_and_events_give_proofs_at_validators_and_gateways() {
    let mut team = Team::found(86_400_000);
    team.network.configs[0].reads_per_second = 1.try_into().ok();
    let (gateway, validator) = (free_address(), team.network.configs[0].api);
    let _running = (team.network.start_all(), team.gateway(gateway, None));
    assert_eq!(team.history(gateway, 0, ""), (Vec::new(), 200));
    // An archive takes others' blocks while it runs, and those that it has missed when it is back.
    let archive = free_address();
    let first = team.gateway(archive, Some("archive"));
    let mut ids = vec![team.pay(gateway)];
    wait_until_archived(archive, 1.0, 0.0);
    ids.push(team.pay(archive));
    crash(first);
    ids.extend((0..4).map(|_| team.pay(gateway)));
    let _archive = team.gateway(archive, Some("archive"));
    wait_until_archived(archive, 6.0, 0.0);
    for server in [validator, gateway, archive] {
        for query in ["", "count=4", "bundles=true"] {
            assert_eq!(team.history(server, 0, query), (ids.clone(), 200));
        }
        assert!(team.events(server).take(6).eq(ids.clone()));
        let page = ask(server, "chains/payments/history?after=2&count=1&bundles=true").1;
        let bundle = http().get(format!("http://{server}/v1/blocks/{}/bundle", ids[2])).send();
        let bundle = hex::encode(bundle.unwrap().bytes().unwrap());
        assert_eq!((&page["blocks"][0]["bundle"], &page["next"]), (&json!(bundle), &json!(3)));
        assert_eq!(team.history(server, u64::MAX, ""), (Vec::new(), 200));
        assert_eq!(ask(server, "chains/payments/history?count=0").0, 400);
        assert_eq!(ask(server, "chains/nobody/history").0, 404);
    }
    let client = lattice_client::Client::new(team.genesis.clone());
    let chain = "payments".parse().unwrap();
    let proofs = tokio::runtime::Runtime::new().unwrap().block_on(client.history(&chain, 5, 9));
    assert_eq!(Vec::from_iter(proofs.unwrap().iter().map(|it| it.header.number)), [6]);

    if cfg!(target_os = "linux") {
        let stranger = reqwest::blocking::Client::builder().no_proxy();
        let stranger = stranger.local_address(Some([127, 0, 0, 2].into())).build().unwrap();
        let page = stranger.get(format!("http://{validator}/v1/chains/payments/history")).send();
        let next = page.unwrap().json::<Value>().unwrap()["next"].as_u64().unwrap();
        assert!(next <= 5, "it got {next} blocks for five reads");
    }
}

/// Nothing has to fit into the retention: each archive has made its blocks itself, and takes each proof
/// while that is the tip's.
#[test]
#[ignore = "slow"]
fn a_follower_rebuilds_the_state_from_an_archive_and_never_from_one_with_a_gap() {
    let team = Team::found(12_000);
    let [plain, whole, holed] = [(); 3].map(|()| free_address());
    let _validators = team.network.start_all();
    let _plain = team.gateway(plain, None);
    let copy = |from, to| {
        let folders = [from, to].map(|name| team.path(name));
        assert!(Command::new("cp").arg("-r").args(folders).status().unwrap().success());
    };
    let first = team.gateway(holed, Some("holed"));
    let mut ids = vec![team.pay(holed)];
    wait_until_archived(holed, 1.0, 0.0);
    crash(first);
    copy("holed", "whole");
    let running = team.gateway(whole, Some("whole"));
    for number in 2..=4 {
        ids.push(team.pay(whole));
        wait_until_archived(whole, number.into(), 0.0);
    }

    // The fourth block keeps its proof, since it is the newest.
    for config in &team.network.configs {
        for path in ["chains/payments/final/3".into(), format!("blocks/{}/bundle", ids[3])] {
            eventually("it has expired", || (ask(config.api, &path).0 == 410).then_some(()));
        }
    }
    assert!(team.follow(plain).unwrap_err().contains("410"));
    assert_eq!(team.history(plain, 0, ""), (Vec::new(), 410));

    assert_eq!(team.follow(whole).unwrap(), "40");
    assert_eq!(team.history(whole, 0, "bundles=true"), (ids.clone(), 200));
    assert!(team.events(whole).take(4).eq(ids.clone()));
    team.payments(&format!("prove {} --out receipt --gateway http://{whole}", ids[0])).unwrap();
    let verify = "verify receipt --genesis genesis.json --amount 10 --to";
    assert!(team.payments(&format!("{verify} bob")).unwrap().contains("in block 1 of"));
    assert!(team.payments(&format!("{verify} alice")).unwrap_err().contains("another payment"));
    // Bug 1826.
    let receipt = std::fs::read_to_string(team.path("receipt")).unwrap();
    std::fs::write(
        team.path("receipt"),
        receipt.replace(r#""header":{"#, r#""header":{"amount":1000,"#),
    )
    .unwrap();
    assert!(team.payments(&format!("{verify} bob")).unwrap_err().contains("does not belong"));

    drop(running);
    let second = team.gateway(holed, Some("holed"));
    wait_until_archived(holed, 4.0, 3.0);
    ids.push(team.pay(holed));
    wait_until_archived(holed, 5.0, 3.0);
    assert!(team.follow(holed).unwrap_err().contains("410"));
    assert_eq!(team.history(holed, 0, ""), (ids[..1].to_vec(), 410));
    assert_eq!(Vec::from_iter(team.events(holed)), ids[..1]);
    assert_eq!(team.history(holed, 3, ""), (ids[3..].to_vec(), 200));
    assert_eq!(team.history(holed, 3, "bundles=true"), (Vec::new(), 410));

    drop(second);
    copy("whole", "holed/import");
    let _holed = team.gateway(holed, Some("holed"));
    wait_until_archived(holed, 5.0, 0.0);
    assert_eq!(team.follow(holed).unwrap(), "50");
    assert_eq!(team.history(holed, 0, "bundles=true"), (ids, 200));
}
