//! The emulated link. Only lower bounds on time are asserted, which a slow machine cannot break.

use futures::future::join_all;
use lattice_drill::{
    link::{Link, Place, Shaped},
    scenario::{Links, Region},
};
use std::time::{Duration, Instant};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::timeout,
};

fn link(round_trip_ms: f64, mbit_s: Option<f64>) -> Link {
    Link::new(Links { round_trip_ms: Some(round_trip_ms), mbit_s, ..Links::default() }, None)
}

async fn connect(near: &Link, far: &Link) -> (Shaped, Shaped) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (near.attach(stream), far.attach(listener.accept().await.unwrap().0))
}

/// Sends 250 kB, which is 0.2 s at 10 Mbit/s, and then closes.
async fn transfer(from: &Link, to: &Link) {
    let (mut near, mut far) = connect(from, to).await;
    let sent: Vec<u8> = (0..250_000).map(|_| rand::random()).collect();
    let mut received = Vec::new();
    let send = async {
        near.write_all(&sent).await.unwrap();
        near.shutdown().await.unwrap();
    };
    tokio::join!(send, far.read_to_end(&mut received)).1.unwrap();
    assert!(received == sent);
}

#[tokio::test]
async fn an_answer_takes_a_round_trip() {
    let (mut near, mut far) = connect(&link(200.0, None), &link(200.0, None)).await;
    let began = Instant::now();
    near.write_u8(1).await.unwrap();
    let question = far.read_u8().await.unwrap();
    far.write_u8(question + 1).await.unwrap();
    assert_eq!(near.read_u8().await.unwrap(), 2);
    assert!(began.elapsed() >= Duration::from_millis(200));
}

#[tokio::test]
async fn all_connections_share_the_cap_in_each_direction() {
    let (thin, wide) = (link(0.0, Some(10.0)), link(0.0, None));
    for (from, to) in [(&thin, &wide), (&wide, &thin)] {
        let began = Instant::now();
        join_all((0..4).map(|_| transfer(from, to))).await;
        assert!(began.elapsed() >= Duration::from_millis(800), "{:?}", began.elapsed());
    }
}

#[tokio::test]
async fn a_receiver_that_does_not_read_stops_its_sender() {
    let (mut near, _far) = connect(&link(10.0, Some(100.0)), &link(10.0, Some(100.0))).await;
    let mut written = 0;
    while let Ok(more) = timeout(Duration::from_millis(500), near.write(&[0; 10_000])).await {
        written += more.unwrap();
        assert!(written < 1 << 20, "the link holds more than its window and the kernel's buffers");
    }
}

#[tokio::test]
async fn with_slow_start_a_connection_needs_round_trips_to_warm_up_and_again_after_idleness() {
    let links = Links { round_trip_ms: Some(100.0), slow_start: true, ..Links::default() };
    let link = || Link::new(links, None);
    let (mut near, mut far) = connect(&link(), &link()).await;
    let (sent, mut received) = (vec![7; 90_000], vec![0; 90_000]);
    for _ in 0..2 {
        let began = Instant::now();
        tokio::try_join!(near.write_all(&sent), far.read_exact(&mut received)).unwrap();
        // Three flights, of ten, twenty and forty packets.
        assert!(began.elapsed() >= Duration::from_millis(250), "{:?}", began.elapsed());
        tokio::time::sleep(Duration::from_millis(1300)).await;
    }
}

/// Only Linux answers at every address of the loopback network.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn between_machines_the_receive_buffer_is_left_alone() {
    let listener = TcpListener::bind("127.0.0.2:0").await.unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let socket = socket2::SockRef::from(&stream).try_clone().unwrap();
    let before = socket.recv_buffer_size().unwrap();
    let _shaped = link(0.0, Some(500.0)).attach(stream);
    assert_eq!(socket.recv_buffer_size().unwrap(), before);
}

#[tokio::test]
async fn between_regions_each_way_takes_half_of_their_round_trip() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let link = |region| {
        let place = Place { region, ports: [(address.port(), Region::Asia)].into() };
        Link::new(Links { regions: true, ..Links::default() }, Some(place))
    };
    let mut near = link(Region::Europe).attach(TcpStream::connect(address).await.unwrap());
    let mut far = link(Region::Asia).attach(listener.accept().await.unwrap().0);
    // It looks like a greeting, and must arrive all the same.
    for byte in [0xf0, 0xf1] {
        let began = Instant::now();
        near.write_u8(byte).await.unwrap();
        assert_eq!(far.read_u8().await.unwrap(), byte);
        assert!(began.elapsed() >= Duration::from_millis(100));
        std::mem::swap(&mut near, &mut far);
    }
}
