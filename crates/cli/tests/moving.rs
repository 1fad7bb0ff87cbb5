//! Validators move as `docs/operating.md` says, and clients still find them.

mod common;

use common::{Network, Running, eventually, free_address, get, lattice};
use lattice_node::keyfile;
use lattice_protocol::{Genesis, Location, MAX_MOVES, Seed, Signed};
use serde_json::Value;
use std::{fs::File, process::Command};

const OPERATING: &str = include_str!("../../../docs/operating.md");

/// Gives validator `n` new addresses, and runs the document's own command on the genesis.
fn readdress(network: &mut Network, n: usize) {
    let steps = OPERATING.split_once("## Moving a validator").expect("the procedure").1;
    let command = steps.lines().find(|line| line.trim_start().starts_with("sed ")).unwrap();
    let (config, listen, api) = (&mut network.configs[n], free_address(), free_address());
    let command = command
        .replace("OLD_ADDRESS", &config.listen.to_string())
        .replace("NEW_ADDRESS", &listen.to_string())
        .replace("OLD_API", &format!("http://{}", config.api))
        .replace("NEW_API", &format!("http://{api}"));
    (config.listen, config.api) = (listen, api);
    let edit = Command::new("sh").args(["-c", &command]).current_dir(network.dir.path()).status();
    assert!(edit.unwrap().success());
}

fn expect_true_addresses(network: &Network, n: usize) {
    let ask = |path| get(network.configs[n].api, path);
    let list = || serde_json::from_str::<Vec<Value>>(&ask("/v1/validators")?).ok();
    let listed = eventually("it lists the validators", list);
    let genesis: Genesis = serde_json::from_str(&ask("/v1/genesis").unwrap()).unwrap();
    for (index, config) in network.configs.iter().enumerate() {
        let (member, api) = (&genesis.validators[index], format!("http://{}", config.api));
        assert_eq!(listed[index]["api"], api);
        assert_eq!((&member.address, &member.api), (&config.listen.to_string(), &api));
    }
}

#[test]
fn a_gateway_starts_after_half_of_the_validators_have_moved() {
    let mut network = Network::found();
    let mut running = network.start_all();
    for mover in [3, 2] {
        running[mover].terminate();
        readdress(&mut network, mover);
        running[mover] = network.start(mover);
        for n in (0..4).filter(|&n| n != mover) {
            running[n].terminate();
            running[n] = network.start(n);
            network.wait_until_synced(n);
        }
        network.wait_until_synced(mover);
    }
    (0..4).for_each(|n| expect_true_addresses(&network, n));
    expect_a_gateway_to_start(&network);
}

/// Nobody edits a genesis, and only the mover restarts. Each move needs the movers before it.
#[test]
fn validators_and_clients_follow_signed_moves() {
    let mut network = Network::found();
    let (mut running, first_cards) = (network.start_all(), cards(&network));
    for mover in [3, 2, 1] {
        running[mover].terminate();
        let (listen, api) = (free_address(), free_address());
        (network.configs[mover].listen, network.configs[mover].api) = (listen, api);
        let moves = |url: &str| {
            let place = [format!("--validator={listen}"), format!("--api=http://{api}{url}")];
            network.command("move", mover).args(place).output().unwrap().status.success()
        };
        assert!(!moves("/?") && moves("") && moves(""));
        running[mover] = network.start(mover);
        let peers = || network.status(mover).filter(|it| it["validator"]["peers"] == 3);
        eventually("all have found it", peers);
        network.wait_until_synced(mover);
        let list = || get(api, "/v1/validators").filter(|all| all.contains(&api.to_string()));
        eventually("it is listed there", list);
    }
    expect_no_liar_to_hide_the_moves(&network);
    expect_a_gateway_to_start(&network);
    // The second is bug 760.
    for words in [["chain", "show", "toy"], ["change", "status", "--save=saved.json"]] {
        let mut command = lattice();
        command.args(words).arg("--genesis=genesis.json").current_dir(network.dir.path());
        assert!(command.status().unwrap().success());
    }
    // Bug 861.
    for (cards, words) in [(first_cards, "has moved since"), (cards(&network), "planned 4")] {
        let mut plan = lattice();
        plan.args(["ceremony", "plan", "--folder=shared", "--follows=genesis.json"]).args(cards);
        let said = plan.current_dir(network.dir.path()).output().unwrap().stderr;
        let said = String::from_utf8(said).unwrap();
        // Now and then, two of the random ports are one turn apart.
        assert!(said.contains(words) || said.contains("no free port in turn"), "{said}");
    }
}

/// Files with each validator's card, for where it is now.
fn cards(network: &Network) -> [std::path::PathBuf; 4] {
    [0, 1, 2, 3].map(|n| {
        let lattice_node::Config { listen, api, .. } = network.configs[n];
        let words = format!("keygen --show {n}.key --validator={listen} --api=http://{api}");
        let shown = lattice().args(words.split(' ')).current_dir(network.dir.path()).output();
        let path = network.dir.path().join(format!("{}.card", listen.port()));
        std::fs::write(&path, shown.unwrap().stdout).unwrap();
        path
    })
}

/// Bug 761.
#[test]
#[ignore = "slow"]
fn an_operators_commands_find_the_network_after_all_have_moved_and_others_say_that_they_cannot() {
    let mut network = Network::found();
    let mut running = network.start_all();
    let (folder, log) = (network.dir.path().to_owned(), network.log(9));
    let start = |words: &str| {
        let (mut command, log) = (lattice(), File::create(&log).unwrap());
        command.args(words.split(' ')).current_dir(&folder).stdout(log.try_clone().unwrap());
        Running(command.stderr(log).spawn().unwrap())
    };
    let expect = |words: &str, answer: &str| {
        let _command = start(words);
        eventually(answer, || std::fs::read_to_string(&log).ok().filter(|it| it.contains(answer)));
    };
    for mover in [3, 2, 1, 0, 2] {
        running[mover].terminate();
        let (listen, api) = (free_address(), free_address());
        (network.configs[mover].listen, network.configs[mover].api) = (listen, api);
        let words = format!("move --config={mover}.toml --validator={listen} --api=http://{api}");
        expect(&format!("{words}/admin"), "only a URL with no path");
        expect(&words, "is now called");
        running[mover] = network.start(mover);
        let peers = || network.status(mover).filter(|it| it["validator"]["peers"] == 3);
        eventually("all have found it", peers);
        network.wait_until_synced(mover);
    }
    expect("change withdraw --config=1.toml", "endorses no successor");
    expect("doctor --config=1.toml", "4 of 4 validators take a connection");
    expect("keygen --show 1.key --validator=127.0.0.1:1 --api=http://127.0.0.1:2", "}");
    std::fs::copy(&log, folder.join("card")).unwrap();
    expect("ceremony plan --folder=. --follows=genesis.json card", "If all validators have moved");
    running[3].terminate();
    std::fs::write(network.configs[3].data.join("locations.json"), "[{").unwrap();
    expect("change withdraw --config=3.toml", "If all validators have moved");
    keyfile::write(&folder.join("toy.key"), &Seed([1; 32]), None).unwrap();
    let gateway = "gateway --genesis=genesis.json --chain=toy --key=toy.key --data=gateway";
    expect(&format!("{gateway} --listen=127.0.0.1:0"), "too few validators");
}

/// Bug 744. A liar has shown the client a location of its own that the relay chain never got.
fn expect_no_liar_to_hide_the_moves(network: &Network) {
    let news = |known: &[Location]| {
        let path = format!("/v1/change/locations?known={}", Location::digest_of(known));
        let all: Vec<Signed<Location>> =
            serde_json::from_str(&get(network.configs[1].api, &path).unwrap()).unwrap();
        Vec::from_iter(all.into_iter().map(|it| it.body))
    };
    let all = news(&[]);
    let lie = Location { validator: 0, number: MAX_MOVES, ..all[0].clone() };
    assert_eq!([all.len(), news(&all).len(), news(&[lie]).len()], [3, 0, 3]);
}

fn expect_a_gateway_to_start(network: &Network) {
    let (folder, address) = (network.dir.path(), free_address());
    keyfile::write(&folder.join("toy.key"), &Seed([1; 32]), None).unwrap();
    let mut command = lattice();
    command.args(["gateway", "--genesis=genesis.json", "--chain=toy", "--key=toy.key"]);
    command.args(["--data=gateway", &format!("--listen={address}")]).current_dir(folder);
    let log = File::create(folder.join("gateway.log")).unwrap();
    let _gateway = Running(command.stderr(log).spawn().unwrap());
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let ready =
        || http.get(format!("http://{address}/readyz")).send().ok()?.error_for_status().ok();
    eventually("the gateway is ready", ready);
}

/// Bug 207. A validator is ready long before its chunks are back.
#[test]
fn the_guide_has_operators_wait_for_repair_between_two_disks() {
    let is_about_disks = |line: &&str| line.contains("at a time") || line.contains("next disk");
    let rows = OPERATING.lines().filter(|line| line.starts_with("| ")).filter(is_about_disks);
    let advice = Vec::from_iter(rows.map(|row| row.rsplit(" | ").next().unwrap()));
    assert!(advice.len() >= 2);
    advice.iter().for_each(|it| assert!(it.contains("`chunks_missing`"), "{it}"));
}
