//! Slow clients against a real listener.

use axum::{Extension, Router, body::Body, routing::post};
use lattice_http::{
    Code, Problem,
    server::{Caller, Limits, Permits, receive, send, serve, serve_over},
};
use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

/// A quarter of it is more than the kernel buffers for a peer that does not read.
const BYTES: usize = 64 << 20;

/// An echo server with room for one body each way.
async fn echo(fair_time: Duration) -> (SocketAddr, Arc<Limits>) {
    let [uploads, downloads] =
        ["uploads", "downloads"].map(|name| Permits::new(name, BYTES, fair_time));
    let limits = Arc::new(Limits { uploads, downloads, ..Limits::default() });
    let watched = limits.clone();
    let route = post(async move |body: Body| send(&limits, receive(&limits, body, BYTES).await?.0));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve(listener, Router::new().route("/", route)));
    (address, watched)
}

/// Returns once the server has begun to read the body, or to answer.
async fn begin(server: SocketAddr, length: usize) -> (TcpStream, String) {
    let mut stream = TcpStream::connect(server).await.unwrap();
    let head =
        format!("POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: {length}\r\n\r\n");
    stream.write_all(head.as_bytes()).await.unwrap();
    let status = status(&mut stream).await;
    (stream, status)
}

async fn status(stream: &mut TcpStream) -> String {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(stream.read_u8().await.unwrap());
    }
    String::from_utf8_lossy(&head[9..12]).into()
}

async fn ping(server: SocketAddr) -> reqwest::Response {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    client.post(format!("http://{server}/")).body("ping").send().await.unwrap()
}

#[tokio::test]
async fn bodies_that_are_only_promised_shut_nobody_out() {
    let (server, _) = echo(Duration::MAX).await;
    let _promised = (begin(server, BYTES).await, begin(server, BYTES).await);
    assert_eq!(ping(server).await.text().await.unwrap(), "ping");
}

#[tokio::test]
async fn a_stalled_upload_keeps_its_seat_only_for_its_fair_time() {
    let stall = async |fair_time| {
        let (server, limits) = echo(fair_time).await;
        let (mut stream, _) = begin(server, BYTES).await;
        stream.write_all(&vec![0; BYTES - 1]).await.unwrap();
        let began = Instant::now();
        while limits.uploads.taken() < BYTES {
            assert!(began.elapsed() < Duration::from_secs(60), "the upload never takes its seat");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        (server, stream)
    };
    let (server, _stalled) = stall(Duration::MAX).await;
    let turned_away = ping(server).await;
    assert_eq!(turned_away.headers()["retry-after"], "1");
    assert_eq!(turned_away.json::<Problem>().await.unwrap().code, Code::Busy);

    let (server, mut stalled) = stall(Duration::ZERO).await;
    assert_eq!(ping(server).await.text().await.unwrap(), "ping");
    assert_eq!(status(&mut stalled).await, "429");
}

#[tokio::test]
async fn a_client_that_does_not_read_is_cut_off_for_another() {
    let (server, _) = echo(Duration::ZERO).await;
    let (mut idle, _) = begin(server, BYTES).await;
    idle.write_all(&vec![7; BYTES]).await.unwrap();
    assert_eq!(status(&mut idle).await, "200");
    assert_eq!(ping(server).await.text().await.unwrap(), "ping");
    let mut rest = Vec::new();
    let _ = idle.read_to_end(&mut rest).await;
    assert!(rest.len() < BYTES);
}

#[tokio::test]
async fn a_client_that_sends_everything_first_still_reads_why_it_was_refused() {
    let (mut stream, answer) = begin(echo(Duration::ZERO).await.0, BYTES + 1).await;
    assert_eq!(answer, "413");
    stream.write_all(&vec![0; BYTES + 1]).await.unwrap();
    let mut problem = String::new();
    stream.read_to_string(&mut problem).await.unwrap();
    assert!(problem.contains("too-large"), "{problem}");
}

#[tokio::test]
async fn a_route_is_told_its_callers_address() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = listener.local_addr().unwrap();
    let route = post(async |Extension(Caller(address))| address.to_string());
    tokio::spawn(serve(listener, Router::new().route("/", route)));
    assert_eq!(ping(server).await.text().await.unwrap(), "127.0.0.1");

    let caller = |address: &str| Caller::from(address.parse::<IpAddr>().unwrap());
    assert_eq!(caller("2001:db8::1"), caller("2001:db8::2"));
    assert_ne!(caller("::ffff:192.0.2.1"), caller("::ffff:192.0.2.2"));
}

#[tokio::test]
#[cfg_attr(not(target_os = "linux"), ignore = "only Linux has 127.0.0.2")]
async fn an_address_that_holds_every_seat_makes_room_for_another_at_once() {
    let (server, limits) = echo(Duration::MAX).await;
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
    let mut greedy = socket.connect(server).await.unwrap();
    let head = format!("POST / HTTP/1.1\r\nContent-Length: {BYTES}\r\n\r\n");
    greedy.write_all(&[head.as_bytes(), &vec![0; BYTES - 1]].concat()).await.unwrap();
    while limits.uploads.taken() < BYTES {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(ping(server).await.text().await.unwrap(), "ping");
    assert_eq!(status(&mut greedy).await, "429");
}

/// Bug 159. The HTTP library refuses these before any route sees them.
#[tokio::test]
async fn a_request_that_cannot_be_parsed_gets_a_problem_document() {
    let (server, long) = (echo(Duration::ZERO).await.0, "a".repeat(70_000));
    let requests = [
        "no request\r\n\r\n".into(),
        "GET /a b HTTP/1.1\r\n\r\n".into(),
        "POST / HTTP/1.1\r\nContent-Length: many\r\n\r\n".into(),
        format!("GET /{long} HTTP/1.1\r\n\r\n"),
        format!("GET / HTTP/1.1\r\n{}\r\n", "a: b\r\n".repeat(200)),
        format!("GET / HTTP/1.1\r\na: {}\r\n\r\n", long.repeat(20)),
    ];
    // The first answer is just what the library would say, and must come through as it is.
    let echoed = "HTTP/1.1 400 Bad Request\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";
    for (request, is_second) in requests.iter().flat_map(|one| [(one, false), (one, true)]) {
        let mut stream = TcpStream::connect(server).await.unwrap();
        if is_second {
            stream = begin(server, echoed.len()).await.0;
            stream.write_all(echoed.as_bytes()).await.unwrap();
            assert_eq!([status(&mut stream).await, status(&mut stream).await], ["200", "400"]);
        }
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).await.unwrap();
        let (head, body) = answer.split_once("\r\n\r\n").unwrap();
        assert!(head.contains("content-type: application/problem+json"), "{request:.40}: {head}");
        let problem: Problem = serde_json::from_str(body).unwrap();
        assert_eq!((&head[9..12], problem.code), ("400", Code::BadRequest));
    }
}

/// All that comes back for `request`, from a server whose socket takes 64 bytes at a time.
async fn through_a_narrow_socket(request: &str, answer: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let narrow = |mut socket: TcpStream| {
        let (inner, mut outer) = tokio::io::duplex(64);
        tokio::spawn(async move { tokio::io::copy_bidirectional(&mut outer, &mut socket).await });
        inner
    };
    let router = Router::new().route("/", post(async move || answer));
    tokio::spawn(serve_over(narrow, listener, router));
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut all = String::new();
    stream.read_to_string(&mut all).await.unwrap();
    all
}

/// Bug 850 cut the second answer, which is given before the request's body is read, as a refusal is.
#[tokio::test]
async fn an_answer_that_ends_its_connection_comes_whole_through_a_busy_socket() {
    for header in ["Connection: close", "Content-Length: 5000"] {
        let (request, answer) = (format!("POST / HTTP/1.1\r\n{header}\r\n\r\n"), "a".repeat(9000));
        let all = through_a_narrow_socket(&request, answer.clone()).await;
        assert!(all.ends_with(&answer), "{header}: only {} bytes came", all.len());
    }
}

async fn ask(stream: &mut tokio::net::TcpStream, method: &str) {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    stream.write_all(format!("{method} / HTTP/1.1\r\n\r\n").as_bytes()).await.unwrap();
    let mut answer = Vec::new();
    while !answer.ends_with(b"\r\n\r\n") {
        assert_ne!(stream.read_buf(&mut answer).await.unwrap(), 0);
    }
    assert!(answer.starts_with(b"HTTP/1.1 200"), "{}", answer.escape_ascii());
}

/// It answers everything with 200.
async fn plain_server(reads_per_second: u32) -> std::net::SocketAddr {
    use lattice_http::server::{Door, serve};
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, reads_per_second) =
        (listener.local_addr().unwrap(), reads_per_second.try_into().ok());
    let router = axum::Router::new().fallback(async || ());
    tokio::spawn(serve(Door { listener, tls: None, reads_per_second }, router));
    address
}

/// Bug 1642. A slow machine only makes this easier to pass.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_flood_of_posts_is_slowed_and_none_is_refused() {
    let (address, began) = (plain_server(1).await, std::time::Instant::now());
    let flood = async |_| {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        let mut stream = socket.connect(address).await.unwrap();
        for _ in 0..100 {
            ask(&mut stream, "POST").await;
        }
    };
    futures::future::join_all((0..20).map(flood)).await;
    assert!(began.elapsed().as_millis() > 1900, "2,000 took {:?}", began.elapsed());
}

/// Bug 317. Any other status would end an EventSource for good.
#[tokio::test]
async fn a_connection_beyond_the_limit_is_served() {
    let (address, mut open) = (plain_server(0).await, Vec::new());
    // Both ends are in this process, and the server takes a quarter of its files at most.
    let files = rlimit::increase_nofile_limit(u64::MAX).unwrap();
    for _ in 0..(files / 4).min(2048) + 20 {
        let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
        ask(&mut stream, "GET").await;
        open.push(stream);
    }
}

/// Bug 1591. Refusals that waited held every connection of their address.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_read_is_refused_without_waiting_in_line() {
    let (address, mut streams) = (plain_server(1).await, Vec::new());
    for _ in 0..200 {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        streams.push(socket.connect(address).await.unwrap());
    }
    let (reader, posters) = streams.split_first_mut().unwrap();
    for poster in &mut *posters {
        poster.write_all(b"POST / HTTP/1.1\r\n\r\n").await.unwrap();
    }
    assert_eq!(status(&mut posters[20]).await, "200");
    loop {
        reader.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        if status(reader).await == "429" {
            break;
        }
    }
    let waiting = posters.iter().filter(|it| it.try_read(&mut [0]).is_err()).count();
    assert!(waiting > 100, "only {waiting} posts were left when the read was refused");
}

#[cfg(target_os = "linux")]
#[tokio::test]
#[should_panic(expected = "every connection was served")] // Open bug 1642.
async fn an_address_cannot_open_connections_at_any_rate() {
    let (address, mut served) = (plain_server(1).await, 0);
    for _ in 0..200 {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
        let (mut stream, mut answer) = (socket.connect(address).await.unwrap(), Vec::new());
        _ = stream.write_all(b"nonsense\r\n\r\n").await;
        _ = stream.read_to_end(&mut answer).await;
        served += usize::from(answer.starts_with(b"HTTP/1.1 400"));
    }
    assert!(served < 200, "every connection was served");
}
