//! A validator's HTTP server, in front of a simulated network.

use lattice_client::pass::{Pass, SignedPass};
use lattice_net::Lane;
use lattice_protocol::{Seed, SigningKey, decode, encode};
use lattice_sim::{Conduct, Fate, Setup, Truth, World, fuzz::Server, simulate};
use lattice_validator::wire::Message;
use std::{
    io::{Read, Write},
    net::TcpStream,
};

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");

async fn get(world: &mut World, server: &Server, path: &str) -> String {
    let request = format!("GET {path} HTTP/1.1\r\nHost: here\r\nConnection: close\r\n\r\n");
    server.ask(world, request.into(), u64::MAX).await.unwrap()
}

/// Whether `lag_s` and the alert's rule each say that blocks wait. The validator must stay ready.
async fn warnings(world: &mut World, server: &Server) -> [bool; 2] {
    assert!(get(world, server, "/readyz").await.starts_with("HTTP/1.1 200"));
    let status = get(world, server, "/v1/status").await;
    let status: serde_json::Value =
        serde_json::from_str(status.split_once("\r\n\r\n").unwrap().1).unwrap();
    assert!(status["synced"] == true, "{status}");
    assert!(status["relay_age_s"].as_f64().unwrap() < 5.0, "the relay chain moves: {status}");

    let rule = ALERTS.split_once("LatticeBlocksWait").unwrap().1.split_once("expr: ").unwrap().1;
    let (metric, limit) = rule.lines().next().unwrap().split_once(" > ").unwrap();
    let metrics = get(world, server, "/metrics").await;
    let series = metrics.lines().filter(|line| line.starts_with(metric));
    let highest =
        series.map(|line| line.rsplit(' ').next().unwrap().parse().unwrap()).reduce(f64::max);
    let fires = highest.unwrap() > limit.parse::<f64>().unwrap();
    [status["lag_s"].as_f64().unwrap() > 30.0, fires]
}

fn two_chains(seed: u64) -> Setup {
    Setup { chains: vec![Conduct::Honest; 2], ..Setup::new(seed, 4) }
}

async fn include_one_of_each(world: &mut World) {
    for (chain, producer) in world.producers.clone().iter().enumerate() {
        world.include(chain, &producer.make(producer.tip(), None)).await;
    }
}

#[test]
fn every_warning_shows_when_blocks_wait_although_the_relay_chain_moves() {
    simulate(&two_chains(1), async |world| {
        world.run_heights(1).await;
        let server = Server::new(world).unwrap();
        // Without the beacon's shares no checker is drawn.
        world.net().surrender(|packet| match decode(&packet.bytes) {
            Ok(Message::Share(_)) if packet.lane == Lane::Duty => Fate::Lose,
            _ => Fate::Deliver,
        });
        include_one_of_each(world).await;
        assert_eq!(warnings(world, &server).await, [false; 2]);
        world.run_for(35_000).await;
        assert_eq!(warnings(world, &server).await, [true; 2]);
        world.net().release();
        world
            .expect("both are final", 30_000, |world| world.checker().tally().finalized == 2)
            .await;
        world.run_heights(1).await;
        assert_eq!(warnings(world, &server).await, [false; 2]);
    })
    .unwrap();
}

fn hand_in_head(truth: &Truth, pass: Option<&SignedPass>) -> Vec<u8> {
    let pass = pass.map(|pass| format!("lattice-pass: {}\r\n", hex::encode(encode(pass))));
    let pass = pass.unwrap_or_default();
    let (header, length) = (hex::encode(encode(&truth.header)), truth.bundle.len());
    let head = format!(
        "POST /v1/hand-in?backers=0,1 HTTP/1.1\r\nHost: here\r\nConnection: close\r\n\
         lattice-header: {header}\r\n{pass}Content-Length: {length}\r\n\r\n"
    );
    head.into()
}

async fn hand_in(world: &mut World, server: &Server, truth: &Truth, bundle: &[u8]) -> String {
    server.ask(world, [&hand_in_head(truth, None), bundle].concat(), u64::MAX).await.unwrap()
}

/// The status that a request gets at once. Its connection stays open.
fn begin(server: &Server, request: &[u8], open: &mut Vec<TcpStream>) -> String {
    let (mut stream, mut status) = (TcpStream::connect(server.address).unwrap(), [0; 12]);
    stream.write_all(request).unwrap();
    stream.read_exact(&mut status).unwrap();
    open.push(stream);
    String::from_utf8_lossy(&status[9..]).into()
}

#[test]
fn only_a_producers_pass_for_this_block_and_this_backer_opens_its_own_places() {
    simulate(&Setup::new(2, 4), async |world| {
        world.run_heights(1).await;
        let (server, producer) = (Server::new(world).unwrap(), &world.producers[0]);
        let (truth, open) = (producer.make(producer.tip(), None), &mut Vec::new());
        let right = producer.sign(Pass { block: truth.id(), backer: 0 });
        let stranger = SigningKey::new(&Seed([9; 32]));
        let strangers = SignedPass::new(world.validator_set(), &stranger, right.body.clone());
        let wrong = [
            producer.sign(Pass { backer: 1, ..right.body }),
            producer.sign(Pass { block: truth.header.body.parent, ..right.body }),
            SignedPass { key: right.key, ..strangers.clone() },
            strangers,
        ];
        for _ in 0..lattice_validator::CHAIN_REQUESTS {
            assert_eq!(begin(&server, &hand_in_head(&truth, None), open), "200");
        }
        // One may get in by taking a place that has had its fair time, so the producer's are counted.
        for pass in &wrong {
            begin(&server, &hand_in_head(&truth, Some(pass)), open);
        }
        let [header, pass] = [encode(&truth.header), encode(&right)].map(hex::encode);
        let ahead = format!(
            "POST /v1/hand-in/ahead HTTP/1.1\r\nHost: here\r\nContent-Length: 99999\r\n\r\n\
             0,1 {header} {pass}\n"
        );
        assert_eq!(begin(&server, ahead.as_bytes(), open), "200");
        for _ in 1..lattice_validator::CHAIN_REQUESTS {
            assert_eq!(begin(&server, &hand_in_head(&truth, Some(&right)), open), "200");
        }
    })
    .unwrap();
}

#[test]
fn hand_ins_whose_bundles_never_come_leave_connections_for_others() {
    stalled_hand_ins_leave_connections_for_others(false);
}

#[test]
fn so_do_those_with_a_pass() {
    stalled_hand_ins_leave_connections_for_others(true);
}

fn stalled_hand_ins_leave_connections_for_others(has_pass: bool) {
    simulate(&Setup { chains: vec![Conduct::Honest; 64], ..Setup::new(2, 4) }, async |world| {
        world.run_heights(1).await;
        let (server, mut stalled) = (Server::new(world).unwrap(), Vec::new());
        for producer in &world.producers {
            let truth = producer.make(producer.tip(), None);
            let pass = has_pass.then(|| producer.sign(Pass { block: truth.id(), backer: 0 }));
            let head = hand_in_head(&truth, pass.as_ref());
            for _ in 0..32 {
                let (mut stream, mut status) =
                    (TcpStream::connect(server.address).unwrap(), [0; 12]);
                stream.write_all(&head).unwrap();
                stream.read_exact(&mut status).unwrap();
                assert_eq!(&status, b"HTTP/1.1 200");
                stalled.push(stream);
            }
        }
        let answer = get(world, &server, "/healthz").await;
        assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
    })
    .unwrap();
}

#[test]
fn a_header_that_is_replayed_with_other_bytes_soon_stops_reaching_its_chains_workers() {
    simulate(&Setup::new(3, 4), async |world| {
        world.run_heights(1).await;
        let (server, producer) = (Server::new(world).unwrap(), world.producers[0].clone());
        let truth = producer.make(producer.tip(), None);
        let junk = vec![7; truth.bundle.len()];
        for _ in 0..4 {
            let answer = hand_in(world, &server, &truth, &junk).await;
            assert!(answer.contains("wrong-bundle"), "{answer}");
        }
        assert_eq!(world.counts().get("dropped:wrong_bundle_screened"), 3, "only one got there");

        producer.hand_in_to(&truth, vec![1]);
        assert!(hand_in(world, &server, &truth, &truth.bundle).await.contains("saved"));
    })
    .unwrap();
}

/// The stage and `saved_ms` that validator 0 gives.
async fn saving(world: &mut World, truth: &Truth) -> (String, Option<u64>) {
    let server = Server::new(world).unwrap();
    let answer = get(world, &server, &format!("/v1/blocks/{}?hint=true", truth.id())).await;
    let status: serde_json::Value =
        serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap();
    (status["stage"].as_str().unwrap().into(), status["saved_ms"].as_u64())
}

#[test]
fn a_block_has_no_time_of_saving_before_it_is_saved_nor_that_of_its_repair() {
    simulate(&Setup::new(75, 4), async |world| {
        let first = world.finalize_one(0).await;
        assert!(saving(world, &first).await.1.is_some());

        world.net().surrender(|packet| match decode(&packet.bytes) {
            Ok(Message::AvailabilityVote(_)) if packet.lane == Lane::Duty => Fate::Lose,
            _ => Fate::Deliver,
        });
        let unsaved = world.producers[0].make(first.header.body.tip(), None);
        world.producers[0].hand_in_to(&unsaved, vec![0, 1]);
        world.expect("it has its chunk", 10_000, |world| world.holds(0, &unsaved)).await;
        world.run_for(1000).await;
        assert_eq!(saving(world, &unsaved).await, ("backed".into(), None));

        world.net().release();
        world.machine(0).kill();
        world.machine(0).disk.wipe();
        world.machine(0).start();
        world.expect("it is restored", 120_000, |world| world.holds(0, &first)).await;
        assert_eq!(saving(world, &first).await, ("final".into(), None));
    })
    .unwrap();
}

/// Bug 197. Both siblings get certificates while their parent is held back.
#[test]
fn a_backer_calls_no_block_saved_before_it_is_included() {
    simulate(&Setup::new(76, 4), async |world| {
        world.run_heights(1).await;
        let (server, producer) = (Server::new(world).unwrap(), world.producers[0].clone());
        let parent = producer.make(producer.tip(), None).header.body.tip();
        for _ in 0..2 {
            let sibling = producer.make(parent, None);
            producer.hand_in_to(&sibling, vec![0, 1]);
            assert!(hand_in(world, &server, &sibling, &sibling.bundle).await.contains("backings"));
            assert_eq!(saving(world, &sibling).await, ("backed".into(), None));
            let status = get(world, &server, &format!("/v1/blocks/{}", sibling.id())).await;
            assert!(status.contains(r#""stored":true"#), "{status}");
        }
    })
    .unwrap();
}
