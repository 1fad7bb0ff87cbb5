//! Callers with no key and no token, from the same address as the producer.

use crate::{
    devnet::{Devnet, FOR_EVER, Running, free_port, text, until},
    liars::{Producer, block_on},
    web::{attempt, get, http},
};
use lattice_client::wire::SIGNED_HEADER;
use lattice_protocol::encode;
use std::{
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
    process::Command,
    time::Duration,
};

fn connect(address: &str, says: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(FOR_EVER)).unwrap();
    let _ = stream.write_all(says.as_bytes());
    stream
}

/// Opens `count` connections. Returns once the server has answered the first, or hung up on it.
fn crowd(address: &str, count: usize, says: &str) -> Vec<TcpStream> {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let mut crowd: Vec<_> = (0..count).map(|_| connect(address, says)).collect();
    let _ = crowd[0].read(&mut [0]);
    crowd
}

/// Begins a request, and returns once the server has asked for its body.
fn begin(address: &str, head: &str, length: usize) -> BufReader<TcpStream> {
    let more = "expect: 100-continue\r\nconnection: close";
    let head = format!("{head}\r\n{more}\r\ncontent-length: {length}\r\n\r\n");
    let mut stream = BufReader::new(connect(address, &head));
    stream.fill_buf().unwrap();
    stream
}

fn finish(mut stream: BufReader<TcpStream>, body: &[u8]) -> String {
    let mut answer = String::new();
    let _ = stream.get_mut().write_all(body);
    let _ = stream.read_to_string(&mut answer);
    answer
}

pub fn a_slow_hand_in_outlasts_long_polls_and_idle_connections(net: &Devnet, chain: &str) {
    let producer = Producer::new(net, chain);
    let draft = producer.draft(producer.origin, "slow");
    let backers = get(net.validator(0), &format!("/v1/chains/{chain}")).json()["backers"].take();
    let [first, second] = [0, 1].map(|at| backers[at].as_u64().unwrap() as u16);
    let server = net.validator(first.into());
    let address = server.trim_start_matches("http://");
    let header = hex::encode(encode(&draft.header));
    let head =
        format!("POST /v1/hand-in?backers={first},{second} HTTP/1.1\r\n{SIGNED_HEADER}: {header}");
    until("the backer is ready", || {
        attempt(http().get(format!("{server}/readyz"))).filter(|answer| answer.status == 200)
    });
    let slow = begin(address, &head, draft.bundle.len());

    let poll = format!("GET /v1/chains/{chain}/final/999?wait_ms=60000 HTTP/1.1\r\n\r\n");
    let mut evicted = connect(address, &poll);
    // A long poll keeps its place for a tenth of a second, whatever comes.
    std::thread::sleep(Duration::from_millis(300));
    let mut polls: Vec<_> = (0..1100).map(|_| connect(address, &poll)).collect();
    let mut answer = [0; 1024];
    evicted.set_nonblocking(true).unwrap();
    // A server that was slow to seat it needs somebody to come after that time.
    let length = until("the oldest poll has made room", || {
        polls.push(connect(address, &poll));
        evicted.read(&mut answer).ok()
    });
    let answer = String::from_utf8_lossy(&answer[..length]);
    drop(polls);
    drop(crowd(address, 2100, "GET / HT"));

    let ending = std::thread::scope(|scope| {
        scope.spawn(|| {
            let (client, team) = (producer.client(), [first, second]);
            let handed = client.hand_in(second, &draft.header, &team, draft.bundle.clone());
            block_on(async { drop(handed.await) });
        });
        finish(slow, &draft.bundle)
    });
    assert!(ending.contains(r#"{"saved":"#), "{ending}");
    assert!(answer.contains("the limit on waits is 1024"), "{answer}");
}

/// The hard limit is low too, so that raising the soft one is not enough.
pub fn idle_connections_leave_a_gateway_its_files(net: &Devnet, chain: &str) {
    let (address, token) = (format!("127.0.0.1:{}", free_port()), net.file("token", b"sesame"));
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -Sn 64 && ulimit -Hn 128 && exec "$@""#, "sh"]);
    command.args([env!("CARGO_BIN_EXE_lattice"), "gateway", "--chain", chain]);
    command.args(["--listen", &address, "--key", net.key(chain), "--token-file", &token]);
    command.arg("--data").arg(net.path("few-files"));
    command.env("LATTICE_GENESIS", text(&net.notice["genesis"]));
    let _gateway = Running::start(&mut command, &net.path("few-files.log"));
    until("the gateway is ready", || {
        attempt(http().get(format!("http://{address}/readyz"))).filter(|got| got.status == 200)
    });
    let head = format!(
        "POST /v1/chains/{chain}/blocks?wait=final HTTP/1.1\r\nauthorization: Bearer sesame"
    );
    let post = begin(&address, &head, 1);
    let _idle: Vec<_> = (0..150).map(|_| connect(&address, "")).collect();
    // Connections are accepted in order, so this waits until the others have been.
    let mut last = connect(&address, "GET /healthz HTTP/1.1\r\n\r\n");
    last.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    let _ = last.read(&mut [0]);
    let answer = finish(post, b"a");
    assert!(answer.contains(r#""stage":"final""#), "{answer}");
}
