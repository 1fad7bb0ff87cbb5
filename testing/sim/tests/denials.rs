//! A validator says "no" only of a state that a quorum has vouched for since the request came.

use lattice_net::Lane;
use lattice_protocol::{
    BlockId, ChainName, ChainUpdate, Registration, SignedChainUpdate, SigningKey, decode,
};
use lattice_sim::{Setup, World, fuzz::Server, simulate};
use lattice_validator::wire::Message;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

async fn get(world: &mut World, server: &Server, path: &str) -> String {
    let request = format!("GET {path} HTTP/1.1\r\nHost: here\r\nConnection: close\r\n\r\n");
    server.ask(world, request.into(), u64::MAX).await.unwrap()
}

async fn status(world: &mut World, server: &Server, path: &str) -> u16 {
    get(world, server, path).await[9..12].parse().unwrap()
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
    let update = ChainUpdate::Register(Registration::new(name.clone(), key.public(), rules));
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
                format!("/v1/chains/{old}?current=true"),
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

#[test]
#[should_panic(expected = "an old tip")] // Open bug 62.
fn a_validator_that_was_just_cut_off_gives_no_old_tip() {
    let mut answer = String::new();
    simulate(&Setup::new(1, 4), async |world| {
        let (server, old, _) = just_cut_off(world).await;
        answer = get(world, &server, &format!("/v1/chains/{old}")).await;
        world.net().heal();
    })
    .unwrap();
    assert!(answer.starts_with("HTTP/1.1 503"), "an old tip: {answer}");
}

#[test]
fn a_true_no_is_given_and_a_hint_troubles_no_peer() {
    simulate(&Setup::new(2, 4), async |world| {
        world.run_heights(3).await;
        let (server, asks) = (Server::new(world).unwrap(), Arc::new(AtomicU64::new(0)));
        let counted = asks.clone();
        world.net().tap(move |_, lane, bytes| {
            let is_ask =
                matches!((lane, decode(bytes)), (Lane::Duty, Ok(Message::AskHeight { .. })));
            counted.fetch_add(is_ask.into(), Relaxed);
        });
        let far = format!("/v1/chains/{}/final/9", world.producers[0].chain.name);
        assert_eq!(status(world, &server, &format!("{far}?hint=true")).await, 404);
        assert_eq!(asks.load(Relaxed), 0);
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
