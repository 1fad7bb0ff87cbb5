//! Callers with no key, who flood the ports of this host's validators from the host itself.

use super::Stage;
use crate::{plan::ms, scenario::Strangers};
use std::{
    collections::VecDeque,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

/// More than a validator has places for, at either port.
const HELD_OPEN: usize = 2200;
const STEP: Duration = Duration::from_millis(10);

/// Floods the first honest validators, until the scenario's duration is over.
pub async fn harass(stage: Arc<Stage>, strangers: Strangers) {
    let net = &stage.net;
    let chain = &net.plan.chains[0].name;
    let poll = format!("GET /v1/chains/{chain}/final/{}?wait_ms=60000 HTTP/1.1\r\n\r\n", u32::MAX);
    stage.clock.until(ms(strangers.from_s)).await;
    let (mut floods, until) = (JoinSet::new(), stage.clock.instant(net.plan.duration_ms));
    for validator in net.honest().take(strangers.victims) {
        let [mesh, api] = net.layout.sockets(validator);
        floods.spawn(flood(mesh, strangers.calls_per_s, String::new(), until));
        floods.spawn(flood(api, strangers.polls_per_s, poll.clone(), until));
    }
    let opened: u64 = floods.join_all().await.into_iter().sum();
    tracing::info!("strangers opened {opened} connections");
}

/// Opens connections, says `words` on each, and reads nothing. Returns how many it opened.
async fn flood(mut port: SocketAddr, per_s: u32, words: String, until: Instant) -> u64 {
    if port.ip().is_unspecified() {
        port.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    let (began, mut held, mut tried, mut opened) = (Instant::now(), VecDeque::new(), 0, 0);
    while Instant::now() < until {
        if tried >= (began.elapsed().as_secs_f64() * f64::from(per_s)) as u64 {
            sleep(STEP).await;
            continue;
        }
        tried += 1;
        let Ok(Ok(mut stream)) = timeout(STEP, TcpStream::connect(port)).await else { continue };
        // Sockets in TIME_WAIT would use up the ports that the validators need too.
        let _ = socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO));
        let _ = stream.write_all(words.as_bytes()).await;
        opened += 1;
        held.push_back(stream);
        if held.len() > HELD_OPEN {
            held.pop_front();
        }
    }
    opened
}
