//! A validator says "no", or anything else that can go stale, only of a state
//! that a relay block has shown current since the request came.

use lattice_protocol::{
    BlockId, ChainName, ChainUpdate, Header, Registration, SignedChainUpdate, SignedHeader,
    SigningKey, encode,
};
use lattice_sim::{Setup, World, fuzz::Server, simulate};
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

pub async fn status(world: &mut World, server: &Server, path: &str) -> u16 {
    let request = format!("GET {path} HTTP/1.1\r\nHost: here\r\nConnection: close\r\n\r\n");
    server.ask(world, request.into(), 12).await.unwrap()[9..].parse().unwrap()
}

/// The server waits for a quorum in real time, which a busy machine can use up.
async fn lasting_status(world: &mut World, server: &Server, path: &str) -> u16 {
    for _ in 0..30 {
        match status(world, server, path).await {
            503 => {}
            other => return other,
        }
    }
    503
}

async fn register(world: &mut World, name: &str) {
    let (key, name) = (SigningKey::new(&world.registrar), name.parse::<ChainName>().unwrap());
    let rules = world.producers[0].chain.rules.clone();
    let update =
        lattice_relay::testing::register(Registration::new(name.clone(), key.public(), rules));
    let handle = world.handle(1).unwrap();
    handle
        .submit_chain_update(SignedChainUpdate::new(world.validator_set(), &key, update))
        .unwrap();
    world.expect("it is registered", 8000, |_| handle.state().chain(&name).is_some()).await;
}

/// Validator 0 is cut off, and still ready. Elsewhere a chain is new, and block 1 of another is final.
async fn just_cut_off(world: &mut World) -> (Server, String, BlockId) {
    world.run_heights(3).await;
    let (server, producer) = (Server::new(world).unwrap(), world.producers[0].clone());
    let truth = producer.make(producer.tip(), None);
    producer.hand_in(&truth);
    world.expect("it holds a chunk", 3000, |world| world.holds(0, &truth)).await;
    world.net().cut_off(&[0], false);
    register(world, "new").await;
    world.expect("it is final", 8000, |world| world.checker().is_final(truth.id())).await;
    assert_eq!(status(world, &server, "/readyz").await, 200);
    (server, producer.chain.name.to_string(), truth.id())
}

#[test]
fn a_validator_that_was_just_cut_off_denies_nothing_that_exists() {
    for case in 0..8 {
        simulate(&Setup::new(1, 4), async |world| {
            let (server, old, block) = just_cut_off(world).await;
            let next = world.handle(0).unwrap().state().height() + 1;
            let paths = [
                "/v1/chains/new".into(),
                "/v1/chains/new/rules".into(),
                "/v1/chains/new/events".into(),
                format!("/v1/chains/{old}/final/1"),
                format!("/v1/chains/{old}"),
                format!("/v1/blocks/{block}/proof"),
                format!("/v1/relay/{next}"),
                format!("/v1/relay/headers?from={next}"),
            ];
            assert_eq!(status(world, &server, &paths[case]).await, 503, "{}", paths[case]);
            world.net().heal();
        })
        .unwrap();
    }
}

/// It gives `path` only as a hint.
fn gives_no_old(path: &str) {
    simulate(&Setup::new(1, 4), async |world| {
        let (server, old, block) = just_cut_off(world).await;
        let path = path.replace("NAME", &old).replace("ID", &block.to_string());
        let hinted = format!("{path}{}hint=true", if path.contains('?') { '&' } else { '?' });
        assert_eq!(status(world, &server, &hinted).await, 200, "{hinted}");
        assert_eq!(status(world, &server, &path).await, 503, "an old answer to {path}");
        world.net().heal();
    })
    .unwrap();
}

#[test]
fn a_validator_that_was_just_cut_off_gives_no_old_tip() {
    for path in ["/v1/chains/NAME", "/v1/chains/NAME/events", "/v1/relay/headers?from=1"] {
        gives_no_old(path);
    }
}

#[test]
fn a_validator_that_was_just_cut_off_gives_no_old_stage_or_rules() {
    for path in ["/v1/blocks/ID", "/v1/chains/NAME/rules"] {
        gives_no_old(path);
    }
}

#[test]
fn a_validator_that_was_just_cut_off_gives_no_old_list() {
    for path in ["/v1/chains", "/v1/validators", "/v1/disputes", "/v1/offences"] {
        gives_no_old(path);
    }
}

#[test]
fn a_validator_that_was_just_cut_off_rejects_nothing_by_old_terms() {
    for is_order in [true, false] {
        simulate(&Setup::new(1, 4), async |world| {
            let (server, ..) = just_cut_off(world).await;
            let (key, chain) = (SigningKey::new(&world.registrar), "new".parse().unwrap());
            let request = if is_order {
                let update = ChainUpdate::SetSuspended { chain, sequence: 0, suspended: true };
                let signed = SignedChainUpdate::new(world.validator_set(), &key, update);
                let json = serde_json::to_string(&signed).unwrap();
                format!("POST /v1/orders HTTP/1.1\r\nContent-Length: {}\r\n\r\n{json}", json.len())
            } else {
                let any = world.producers[0].make(world.producers[0].tip(), None);
                let header = Header { chain, ..any.header.body.clone() };
                let bytes = encode(&SignedHeader::new(world.validator_set(), &key, header));
                let hex: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
                format!("GET /v1/admission HTTP/1.1\r\nlattice-header: {hex}\r\n\r\n")
            };
            let answer = server.ask(world, request.into(), 12).await.unwrap();
            assert_eq!(answer, "HTTP/1.1 503", "an order: {is_order}");
            world.net().heal();
        })
        .unwrap();
    }
}

#[test]
fn a_true_no_is_given_and_a_hint_troubles_no_peer() {
    simulate(&Setup::new(2, 4), async |world| {
        world.run_heights(3).await;
        let (server, asks) = (Server::new(world).unwrap(), Arc::new(AtomicU64::new(0)));
        let counted = asks.clone();
        world.net().tap(move |_, lane, bytes| {
            counted.fetch_add(crate::lag::is_question(lane, bytes).into(), Relaxed);
        });
        let far = format!("/v1/chains/{}/final/9", world.producers[0].chain.name);
        assert_eq!(status(world, &server, &format!("{far}?hint=true")).await, 404);
        let chain = format!("/v1/chains/{}", world.producers[0].chain.name);
        let reads = [&chain, "/v1/chains", "/v1/disputes"];
        for path in reads {
            assert_eq!(status(world, &server, &format!("{path}?hint=true")).await, 200, "{path}");
        }
        assert_eq!(asks.load(Relaxed), 0);
        for path in reads {
            assert_eq!(lasting_status(world, &server, path).await, 200, "{path}");
        }
        for path in [&far, "/v1/chains/new", "/v1/relay/99999"] {
            assert_eq!(lasting_status(world, &server, path).await, 404, "{path}");
        }
    })
    .unwrap();
}

#[test]
fn a_validator_on_an_empty_disk_denies_no_relay_block() {
    simulate(&Setup::new(3, 4), async |world| {
        world.run_heights(5).await;
        world.machine(0).kill();
        world.machine(0).disk.wipe();
        world.net().cut_off(&[0], false);
        world.machine(0).start();
        world.expect("it is up", 5000, |world| world.handle(0).is_some()).await;
        let server = Server::new(world).unwrap();
        for path in ["/v1/relay/1", "/v1/relay/headers?from=1&to=3", "/v1/relay/headers?from=0"] {
            assert_eq!(status(world, &server, path).await, 503, "{path}");
        }
        world.net().heal();
    })
    .unwrap();
}

/// A validator's reads are so answered, but a gateway's posts are not: they go by vouchers.
#[test]
fn questions_in_a_row_each_take_a_relay_block_and_do_not_wait_for_an_idle_one() {
    simulate(&Setup::new(1, 4), async |world| {
        world.run_heights(5).await;
        let (handle, count) = (world.handle(0).unwrap(), std::cell::Cell::new(0));
        let reader = async {
            loop {
                handle.until_current().await;
                count.set(count.get() + 1);
            }
        };
        let (before, pace_ms) =
            (handle.state().height(), world.validator_set().params().block_time_ms);
        futures::future::select(std::pin::pin!(reader), std::pin::pin!(world.run_for(6000))).await;
        let heights = handle.state().height() - before;
        assert!(
            heights > 6 && count.get() * 2 >= heights,
            "{count:?} in {heights} at {pace_ms} ms"
        );
    })
    .unwrap();
}

async fn json<T: serde::de::DeserializeOwned>(world: &mut World, server: &Server, path: &str) -> T {
    let request = format!("GET {path} HTTP/1.1\r\nHost: here\r\nConnection: close\r\n\r\n");
    for _ in 0..30 {
        let answer = server.ask(world, request.clone().into(), u64::MAX).await.unwrap();
        if answer.starts_with("HTTP/1.1 200") {
            return serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap();
        }
    }
    panic!("no answer to {path}");
}

#[test]
fn a_proof_holds_its_readers_nonce_and_a_voucher_names_the_same_chain() {
    simulate(&Setup::new(2, 4), async |world| {
        world.run_heights(3).await;
        let (server, nonce) = (Server::new(world).unwrap(), lattice_protocol::Digest([7; 32]));
        let chain = format!("/v1/chains/{}", world.producers[0].chain.name);
        let before = world.handle(1).unwrap().state().height();
        let proof: lattice_protocol::ChainProof =
            json(world, &server, &format!("{chain}/proof?nonce={nonce}")).await;
        assert!(proof.verify(world.validator_set()).is_ok() && proof.height() > before);
        assert!(proof.holds(nonce) && !proof.holds(lattice_protocol::Digest::ZERO));
        let voucher: serde_json::Value = json(world, &server, &format!("{chain}/voucher")).await;
        assert_eq!(voucher["chain"], proof.chain.digest().to_string());
        let from = |height| format!("{chain}?hint=true&min_height={height}");
        assert_eq!(status(world, &server, &from(proof.height())).await, 200);
        assert_eq!(status(world, &server, &from(1 << 40)).await, 503);
    })
    .unwrap();
}

/// Validator 0 votes for every block, and is not told that any is final.
#[test]
fn a_validator_vouches_for_no_chain_that_it_has_helped_to_change() {
    use lattice_consensus::wire::{About, EngineMessage, Kind};
    simulate(&Setup::new(1, 4), async |world| {
        world.run_heights(3).await;
        let server = Server::new(world).unwrap();
        world.net().surrender(|packet| {
            let (Some(EngineMessage::Vote { vote: sent, .. })
            | Some(EngineMessage::Certificate(sent))) = EngineMessage::decode(&packet.bytes)
                .filter(|_| packet.lane == lattice_net::Lane::Engine)
            else {
                return lattice_sim::Fate::Deliver;
            };
            let is_news = About::read(&sent).is_some_and(|about| about.kind == Kind::Finalize);
            if is_news && packet.to == 0 {
                lattice_sim::Fate::Lose
            } else {
                lattice_sim::Fate::Deliver
            }
        });
        register(world, "new").await;
        world.run_for(200).await;
        assert!(world.handle(0).unwrap().state().chain(&"new".parse().unwrap()).is_none());
        let old = format!("/v1/chains/{}/voucher", world.producers[0].chain.name);
        assert_eq!(status(world, &server, &old).await, 200);
        let request =
            "GET /v1/chains/new/voucher HTTP/1.1\r\nHost: here\r\nConnection: close\r\n\r\n";
        let answer = server.ask(world, request.into(), u64::MAX).await.unwrap();
        assert!(!answer.contains(r#""chain":null"#), "{answer}");
        world.net().surrender(|_| lattice_sim::Fate::Deliver);
    })
    .unwrap();
}
