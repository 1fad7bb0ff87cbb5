//! A validator says "no", or anything else that can go stale, only of a state
//! that a quorum has vouched for since the request came.

use lattice_net::Lane;
use lattice_protocol::{
    BlockId, ChainName, ChainUpdate, Header, Registration, SignedChainUpdate, SignedHeader,
    SigningKey, decode, encode,
};
use lattice_sim::{Setup, World, fuzz::Server, simulate};
use lattice_validator::wire::Message;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

async fn status(world: &mut World, server: &Server, path: &str) -> u16 {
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
            let is_ask =
                matches!((lane, decode(bytes)), (Lane::Duty, Ok(Message::AskHeight { .. })));
            counted.fetch_add(is_ask.into(), Relaxed);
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

/// Each post to a gateway waits for one such question, and needs the one before it.
#[test]
fn questions_in_a_row_do_not_each_wait_for_a_tick() {
    simulate(&Setup::new(1, 4), async |world| {
        world.run_heights(5).await;
        let (handle, count) = (world.handle(0).unwrap(), std::cell::Cell::new(0));
        let reader = async {
            loop {
                handle.until_current().await;
                count.set(count.get() + 1);
            }
        };
        futures::future::select(std::pin::pin!(reader), std::pin::pin!(world.run_for(3000))).await;
        assert!(count.get() > 40, "{} answers in 30 ticks", count.get());
    })
    .unwrap();
}
