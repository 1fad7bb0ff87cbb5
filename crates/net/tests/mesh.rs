//! The mesh on real sockets.

use bytes::Bytes;
use commonware_runtime::{Metrics, Runner, Supervisor, tokio::Context};
use lattice_net::{Inbox, Lane, MAX_MESSAGE_BYTES, Network, To, mesh};
use lattice_protocol::{Seed, SigningKey, ValidatorIndex, format::MESH};
use std::{net::SocketAddr, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

/// Only there so that a broken mesh fails the test instead of hanging it.
const TIMEOUT: Duration = Duration::from_secs(120);

fn test<F: Future<Output = ()>>(body: impl FnOnce(Context) -> F) {
    let dir = tempfile::tempdir().unwrap();
    let config = commonware_runtime::tokio::Config::new().with_storage_directory(dir.path());
    commonware_runtime::tokio::Runner::new(config)
        .start(|context| async { timeout(TIMEOUT, body(context)).await.expect("in time") });
}

fn key(index: usize) -> SigningKey {
    SigningKey::new(&Seed([index as u8; 32]))
}

fn ports(count: usize) -> (Vec<TcpListener>, Vec<SocketAddr>) {
    let listen = |_| mesh::listen(([127, 0, 0, 1], 0).into()).unwrap();
    (0..count)
        .map(listen)
        .map(|port| (port.local_addr().unwrap(), port))
        .map(|(a, p)| (p, a))
        .unzip()
}

fn config(index: usize, addresses: &[SocketAddr]) -> mesh::Config {
    let members = addresses.iter().enumerate().map(|(i, at)| (key(i).public(), at.to_string()));
    mesh::Config {
        namespace: b"test".to_vec(),
        identity: key(index),
        members: members.collect(),
        padding_bytes: None,
    }
}

async fn until(mut holds: impl FnMut() -> bool) {
    while !holds() {
        sleep(Duration::from_millis(5)).await;
    }
}

async fn all_connected(networks: &[Network]) {
    let peers = 0..networks.len() as ValidatorIndex;
    until(|| networks.iter().all(|one| peers.clone().all(|peer| one.links.connected(peer)))).await;
}

async fn networks(context: &Context, count: usize) -> (Vec<Network>, Vec<SocketAddr>) {
    let (ports, addresses) = ports(count);
    let start = |(index, port)| mesh::start(context, port, config(index, &addresses)).unwrap();
    let networks: Vec<_> = ports.into_iter().enumerate().map(start).collect();
    all_connected(&networks).await;
    (networks, addresses)
}

fn inbox(network: &mut Network, lane: Lane) -> &mut Inbox {
    &mut network.inboxes[lane as usize]
}

fn message(len: usize) -> Bytes {
    (0..len).map(|at| ((at + len) % 251) as u8).collect()
}

/// The sum of the metrics whose names start with `name`.
fn metric(context: &Context, name: &str) -> u64 {
    let text = context.encode();
    let lines = text.lines().filter(|line| line.starts_with(name));
    lines.map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

#[test]
fn messages_of_every_size_reach_whom_they_name_on_their_lane() {
    test(|context| async move {
        let (mut networks, _) = networks(&context, 3).await;
        for len in [0, 1, 26_000, 63_991, 63_992, 1 << 20, MAX_MESSAGE_BYTES] {
            let message = message(len);
            for lane in Lane::ALL {
                networks[1].links.send(To::Others, lane, message.clone());
                networks[1].links.send(To::Some(vec![1, 99]), lane, message.clone());
            }
            for (network, lane) in (0..3).flat_map(|index| Lane::ALL.map(|lane| (index, lane))) {
                let received = inbox(&mut networks[network], lane).recv().await;
                assert!(received == Some((1, message.clone())), "{len} bytes on {lane:?}");
            }
        }
        networks[0].links.send(To::One(2), Lane::Log, message(MAX_MESSAGE_BYTES + 1));
        networks[0].links.send(To::One(2), Lane::Log, message(5));
        assert_eq!(inbox(&mut networks[2], Lane::Log).recv().await, Some((0, message(5))));
    });
}

#[test]
fn a_burst_waits_for_a_full_inbox_without_holding_up_other_lanes() {
    test(|context| async move {
        let (mut networks, _) = networks(&context, 2).await;
        let burst: Vec<_> = (26_000..26_256).map(message).collect();
        burst
            .iter()
            .for_each(|chunk| networks[0].links.send(To::One(1), Lane::Bulk, chunk.clone()));
        until(|| inbox(&mut networks[1], Lane::Bulk).capacity() == 0).await;
        networks[0].links.send(To::One(1), Lane::Engine, message(9));
        assert_eq!(inbox(&mut networks[1], Lane::Engine).recv().await, Some((0, message(9))));
        for chunk in burst {
            assert!(inbox(&mut networks[1], Lane::Bulk).recv().await == Some((0, chunk)));
        }
    });
}

#[test]
fn a_flood_is_dropped_by_its_sender_and_takes_turns_with_others() {
    test(|context| async move {
        let (mut networks, _) = networks(&context, 3).await;
        let junk = message(100);
        (0..100_000).for_each(|_| networks[0].links.send(To::One(2), Lane::Duty, junk.clone()));
        assert!(metric(&context, "mesh_lane_dropped") > 80_000);
        until(|| inbox(&mut networks[2], Lane::Duty).capacity() == 0).await;
        networks[1].links.send(To::One(2), Lane::Duty, message(1));
        // One connection is read in order, so this shows that the other message is in the line.
        sleep(Duration::from_millis(10)).await;
        networks[1].links.send(To::One(2), Lane::Bulk, message(1));
        inbox(&mut networks[2], Lane::Bulk).recv().await;
        let (inbox, mut ahead) = (inbox(&mut networks[2], Lane::Duty), 0);
        while inbox.recv().await.unwrap().0 == 0 {
            ahead += 1;
        }
        assert!(ahead <= inbox.max_capacity() + 1, "{ahead} messages went first");
    });
}

#[test]
fn a_restarted_validator_is_reconnected_to_lower_and_higher_ones() {
    test(|context| async move {
        let (mut networks, addresses) = networks(&context, 3).await;
        drop(networks.remove(1));
        until(|| networks.iter().all(|network| !network.links.connected(1))).await;
        let mut port = None;
        until(|| mesh::listen(addresses[1]).map(|free| port = Some(free)).is_ok()).await;
        networks.insert(1, mesh::start(&context, port.unwrap(), config(1, &addresses)).unwrap());
        all_connected(&networks).await;
        for from in [0, 2] {
            networks[from].links.send(To::One(1), Lane::Log, message(3));
            let received = inbox(&mut networks[1], Lane::Log).recv().await;
            assert_eq!(received, Some((from as ValidatorIndex, message(3))));
        }
    });
}

/// Passes bytes on until `cut`. Then, like a machine that lost power and came back, it says
/// nothing to the caller until it hears from it, and hangs up.
async fn relay(port: TcpListener, to: SocketAddr, cut: tokio::sync::oneshot::Receiver<()>) {
    let mut cut = Some(cut);
    loop {
        let (mut near, _) = port.accept().await.unwrap();
        let mut far = TcpStream::connect(to).await.unwrap();
        let copy = tokio::io::copy_bidirectional(&mut near, &mut far);
        match cut.take() {
            None => _ = copy.await,
            Some(cut) => tokio::select! { _ = copy => {}, _ = cut => {} },
        }
        drop(far);
        _ = near.read_u8().await;
    }
}

#[test]
fn a_connection_that_only_the_dialer_believes_in_is_replaced() {
    test(|context| async move {
        let (mut ports, addresses) = ports(3);
        let (cut, is_cut) = tokio::sync::oneshot::channel();
        tokio::spawn(relay(ports.remove(2), addresses[1], is_cut));
        let advertised = [addresses[0], addresses[2]];
        let start = |(index, port)| {
            let context = context.child(["low", "high"][index]);
            mesh::start(&context, port, config(index, &advertised)).unwrap()
        };
        let mut networks: Vec<_> = ports.into_iter().enumerate().map(start).collect();
        all_connected(&networks).await;
        // Lets the probe that answers the first reconnect request go by.
        sleep(Duration::from_millis(300)).await;
        cut.send(()).unwrap();
        until(|| metric(&context, "high_mesh_connections") == 2).await;
        networks[1].links.send(To::One(0), Lane::Log, message(3));
        assert_eq!(inbox(&mut networks[0], Lane::Log).recv().await, Some((1, message(3))));
    });
}

#[test]
fn impostors_and_other_networks_are_refused() {
    let impostor: fn(&mut mesh::Config, usize) = |config, index| {
        config.identity = key(9);
        config.members[index].0 = key(9).public();
    };
    let foreigner: fn(&mut mesh::Config, usize) = |config, _| config.namespace.push(1);
    for (spoil, liar) in [(impostor, 0), (impostor, 1), (foreigner, 0)] {
        test(|context| async move {
            let (ports, addresses) = ports(2);
            let start = |(index, port)| {
                let mut config = config(index, &addresses);
                if index == liar {
                    spoil(&mut config, index);
                }
                mesh::start(&context, port, config).unwrap()
            };
            let _networks: Vec<_> = ports.into_iter().enumerate().map(start).collect();
            until(|| metric(&context, "mesh_refused") >= 2).await;
            assert_eq!(metric(&context, "mesh_connections"), 0);
        });
    }
}

#[test]
fn strangers_that_hold_sockets_open_or_send_junk_keep_nobody_out() {
    test(|context| async move {
        let (mut ports, addresses) = ports(2);
        let high = mesh::start(&context, ports.remove(1), config(1, &addresses)).unwrap();
        let mut strangers = Vec::new();
        for n in 0..400 {
            let mut stranger = TcpStream::connect(addresses[1]).await.unwrap();
            let junk = [&b"LRM"[..], &[b'0' + MESH.version, 0, 0], &message(200)].concat();
            stranger.write_all(&junk[..[0, 6, 50, 206][n % 4]]).await.unwrap();
            strangers.push(stranger);
        }
        until(|| metric(&context, "mesh_refused") > 100).await;
        let low = mesh::start(&context, ports.remove(0), config(0, &addresses)).unwrap();
        all_connected(&[low, high]).await;
    });
}

/// Validator 0 calls validator 1 over a path on which `attack` runs in the middle of the first
/// handshake, with the opening that it overheard. No second call gets through.
async fn first_handshake_survives(
    context: Context,
    attack: impl AsyncFnOnce(SocketAddr, &[u8]) -> Vec<TcpStream>,
) {
    let (mut ports, addresses) = ports(3);
    let path = ports.remove(2);
    let advertised = [addresses[0], addresses[2]];
    let high = mesh::start(&context, ports.remove(1), config(1, &advertised)).unwrap();
    let _low = mesh::start(&context, ports.remove(0), config(0, &advertised)).unwrap();
    let (mut near, mut opening) = (path.accept().await.unwrap().0, Vec::with_capacity(1024));
    near.read_buf(&mut opening).await.unwrap();
    let mut far = TcpStream::connect(addresses[1]).await.unwrap();
    far.write_all(&opening).await.unwrap();
    far.peek(&mut [0]).await.unwrap();
    let _held = attack(addresses[1], &opening).await;
    tokio::select! {
        () = until(|| high.links.connected(0)) => {}
        _ = far_end_hangs_up(&mut near, &mut far) => panic!("the member was pushed out"),
    }
}

async fn far_end_hangs_up(near: &mut TcpStream, far: &mut TcpStream) {
    let ((mut from_near, mut to_near), (mut from_far, mut to_far)) = (near.split(), far.split());
    tokio::select! {
        _ = tokio::io::copy(&mut from_near, &mut to_far) => {}
        _ = tokio::io::copy(&mut from_far, &mut to_near) => {}
    }
}

/// More callers than the listener has room for. Returns once it has hung up on the first.
async fn crowd(listener: SocketAddr, says: &[u8]) -> Vec<TcpStream> {
    let mut crowd = Vec::new();
    for _ in 0..300 {
        crowd.push(TcpStream::connect(listener).await.unwrap());
        crowd.last_mut().unwrap().write_all(says).await.unwrap();
    }
    _ = crowd[0].read_to_end(&mut Vec::new()).await;
    crowd
}

#[test]
fn strangers_at_a_members_own_address_cannot_end_its_handshake() {
    test(|context| {
        first_handshake_survives(context, async |listener, _| crowd(listener, b"").await)
    });
}

#[test]
fn replays_of_a_members_opening_cannot_end_its_handshake() {
    test(|context| first_handshake_survives(context, crowd));
}

#[test]
fn replays_get_a_handshake_every_250_ms_and_do_not_lock_the_member_out() {
    test(|context| async move {
        let (mut ports, addresses) = ports(3);
        let path = ports.remove(2);
        let advertised = [addresses[0], addresses[2]];
        let high = mesh::start(&context, ports.remove(1), config(1, &advertised)).unwrap();
        let _low = mesh::start(&context, ports.remove(0), config(0, &advertised)).unwrap();
        let mut opening = Vec::with_capacity(1024);
        path.accept().await.unwrap().0.read_buf(&mut opening).await.unwrap();
        let replay = async || {
            let mut stream = TcpStream::connect(addresses[1]).await.unwrap();
            stream.write_all(&opening).await.unwrap();
            stream
        };

        // The first is new to the listener, and the second begins the replays' pace. A slow machine
        // can only make this take longer.
        let start = std::time::Instant::now();
        for _ in 0..6 {
            replay().await.read_u8().await.unwrap();
        }
        assert!(start.elapsed() >= 4 * Duration::from_millis(250));

        // The member calls again, and is given this one call while the replays go on.
        let mut near = path.accept().await.unwrap().0;
        let mut far = TcpStream::connect(addresses[1]).await.unwrap();
        let flood = async {
            loop {
                let _held = replay().await;
                sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! {
            () = until(|| high.links.connected(0)) => {}
            () = far_end_hangs_up(&mut near, &mut far) => panic!("the member was locked out"),
            () = flood => {}
        }
    });
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "only Linux has 127.0.0.2")]
fn a_crowd_from_one_address_does_not_push_out_a_caller_from_another() {
    test(|context| async move {
        let (mut ports, addresses) = ports(2);
        let _high = mesh::start(&context, ports.remove(1), config(1, &addresses)).unwrap();
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        let mut slow = socket.connect(addresses[1]).await.unwrap();
        tokio::select! {
            biased;
            _ = slow.read_u8() => panic!("the slow caller was pushed out"),
            _ = crowd(addresses[1], b"") => {}
        }
    });
}

#[test]
fn a_port_in_use_is_named() {
    test(|_| async {
        let (_ports, addresses) = ports(1);
        let error = mesh::listen(addresses[0]).unwrap_err().to_string();
        assert!(error.contains(&addresses[0].to_string()) && error.contains("in use"), "{error}");
    });
}

/// Bug 315. Nobody asks to reconnect, so only the regular probes can tell the two connections apart.
#[test]
#[ignore = "long"]
fn a_connection_whose_bytes_vanish_is_replaced_and_an_idle_one_is_kept() {
    test(|context| async move {
        let (mut ports, addresses) = ports(4);
        let (path, far) = (ports.remove(3), addresses[1]);
        let advertised = [addresses[0], addresses[3], addresses[2]];
        let start = |(index, port)| {
            let context = context.child(["low", "middle", "high"][index]);
            let known = if index == 0 { &advertised } else { &addresses[..3] };
            mesh::start(&context, port, config(index, known)).unwrap()
        };
        let networks: Vec<_> = ports.into_iter().enumerate().map(start).collect();
        let call =
            async || (path.accept().await.unwrap().0, TcpStream::connect(far).await.unwrap());
        let mut first = call().await;
        let copy = tokio::io::copy_bidirectional(&mut first.0, &mut first.1);
        // Lets the reconnect requests of the start go by.
        assert!(timeout(Duration::from_secs(6), copy).await.is_err());
        all_connected(&networks).await;
        let second = async {
            let (mut near, mut far) = call().await;
            tokio::io::copy_bidirectional(&mut near, &mut far).await
        };
        assert!(timeout(Duration::from_secs(70), second).await.is_err());
        assert_eq!(metric(&context, "middle_mesh_connections"), 3);
        assert_eq!(metric(&context, "high_mesh_connections"), 2);
    });
}

#[test]
fn a_second_process_with_a_key_is_refused_until_the_first_has_gone() {
    test(|context| async move {
        let (mut networks, addresses) = networks(&context, 3).await;
        let before = metric(&context, "mesh_connections");
        let mut copy = mesh::start(&context, ports(1).0.remove(0), config(1, &addresses)).unwrap();
        // It dials the higher peer, and asks the lower one to dial.
        until(|| copy.links.refusers() == 2).await;
        assert_eq!(metric(&context, "mesh_connections"), before);
        assert!(networks.iter().all(|network| network.links.refusers() == 0));
        drop(networks.remove(1));
        until(|| copy.links.connected(2) && networks[1].links.connected(1)).await;
        networks[1].links.send(To::One(1), Lane::Engine, message(9));
        assert_eq!(inbox(&mut copy, Lane::Engine).recv().await, Some((2, message(9))));
        assert_eq!(copy.links.refusers(), 1);
    });
}

/// Passes bytes on. Once its first caller has gone, it goes on with junk that never fills a record.
async fn dripping_relay(port: TcpListener, to: SocketAddr) {
    for is_first in std::iter::once(true).chain(std::iter::repeat(false)) {
        let (mut near, _) = port.accept().await.unwrap();
        let mut far = TcpStream::connect(to).await.unwrap();
        tokio::spawn(async move {
            let ((mut from_near, mut to_near), (mut from_far, mut to_far)) =
                (near.split(), far.split());
            tokio::select! {
                _ = tokio::io::copy(&mut from_near, &mut to_far) => {}
                _ = tokio::io::copy(&mut from_far, &mut to_near) => {}
            }
            let mut junk = 10_000_u32.to_le_bytes().to_vec();
            while is_first && far.write_all(&junk).await.is_ok() {
                junk = vec![0];
                sleep(Duration::from_millis(200)).await;
            }
        });
    }
}

#[test]
fn junk_on_a_dead_connection_is_no_sign_of_life() {
    test(|context| async move {
        let (mut ports, addresses) = ports(3);
        tokio::spawn(dripping_relay(ports.remove(2), addresses[1]));
        let advertised = [addresses[0], addresses[2]];
        let start = |index, port| mesh::start(&context, port, config(index, &advertised)).unwrap();
        let mut networks = vec![start(0, ports.remove(0)), start(1, ports.remove(0))];
        all_connected(&networks).await;
        drop(networks.remove(0));
        let restarted = start(0, self::ports(1).0.remove(0));
        until(|| restarted.links.connected(1) || restarted.links.refusers() > 0).await;
        assert_eq!(restarted.links.refusers(), 0);
    });
}
