//! Measures a link, real or emulated, with the same traffic. `link_check.sh` makes a real one.
//!
//!     link_check serve|measure ADDRESS [ROUND_TRIP_MS MBIT_S]

use anyhow::{Result, bail};
use futures::future::try_join_all;
use lattice_drill::{link::Link, scenario::Links};
use lattice_net::sockets::{self, Stream, Transport};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    time::{interval, sleep, timeout},
};

const LIFETIME: Duration = Duration::from_secs(120);
/// The time between two blocks of a chain.
const PAUSE: Duration = Duration::from_secs(6);
const BUNDLE_BYTES: usize = 5 << 20;
const FLOWS: usize = 50;

type Connection = Box<dyn Stream>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [role, address, figures @ ..] = &args[..] else { bail!("give a role and an address") };
    let transport = match figures {
        [round_trip, rate] => {
            let links = Links {
                regions: false,
                round_trip_ms: Some(round_trip.parse()?),
                mbit_s: Some(rate.parse()?),
                slow_start: true,
            };
            let link = Link::new(links, None);
            Arc::new(move |stream| Box::new(link.attach(stream)) as Connection)
        }
        _ => sockets::direct(),
    };
    match role.as_str() {
        "serve" => timeout(LIFETIME, serve(address, transport)).await?,
        _ => timeout(LIFETIME, measure(address, transport)).await?,
    }
}

/// Answers each message with one byte.
async fn serve(address: &str, transport: Transport) -> Result<()> {
    let listener = sockets::listen(address.parse()?)?;
    loop {
        let (stream, _) = listener.accept().await?;
        stream.set_nodelay(true)?;
        let mut stream = transport(stream);
        tokio::spawn(async move {
            while let Ok(length) = stream.read_u64().await {
                io::copy(&mut (&mut stream).take(length), &mut io::sink()).await?;
                stream.write_u8(0).await?;
            }
            io::Result::Ok(())
        });
    }
}

/// The milliseconds until the answer.
async fn send(stream: &mut Connection, bytes: usize) -> Result<u128> {
    let message = [&(bytes as u64).to_be_bytes()[..], &vec![0; bytes]].concat();
    let began = Instant::now();
    stream.write_all(&message).await?;
    stream.read_u8().await?;
    Ok(began.elapsed().as_millis())
}

async fn measure(address: &str, transport: Transport) -> Result<()> {
    let connect = async || {
        let stream = sockets::connect(address).await?;
        stream.set_nodelay(true)?;
        anyhow::Ok(transport(stream))
    };
    let (mut small, mut large) = (connect().await?, connect().await?);
    let mut flows = try_join_all((0..FLOWS).map(|_| connect())).await?;
    for _ in 0..3 {
        let idle = send(&mut small, 200).await?;
        let bundle = send(&mut large, BUNDLE_BYTES).await?;
        let spread = try_join_all(flows.iter_mut().map(|flow| send(flow, BUNDLE_BYTES / FLOWS)));
        let vote = async {
            sleep(Duration::from_millis(40)).await;
            send(&mut small, 200).await
        };
        let (mut spread, vote) = tokio::try_join!(spread, vote)?;
        spread.sort();
        let (median, last) = (spread[FLOWS / 2], spread[FLOWS - 1]);
        println!(
            "idle {idle}, bundle {bundle}, spread {median} (last {last}), vote beside it {vote}"
        );
        sleep(Duration::from_secs(2)).await;
    }
    after_idleness(&mut large).await
}

/// What a connection that has carried a bundle keeps of its speed.
async fn after_idleness(stream: &mut Connection) -> Result<()> {
    for bytes in [13_700, 16_700, 90_000, 1 << 20, BUNDLE_BYTES] {
        sleep(PAUSE).await;
        println!("{bytes} bytes after {PAUSE:?} of idleness: {}", send(stream, bytes).await?);
    }
    for gap in [200, 500, 1000].map(Duration::from_millis) {
        send(stream, BUNDLE_BYTES).await?;
        let mut ticks = interval(gap);
        for _ in 0..=PAUSE.as_millis() / gap.as_millis() {
            ticks.tick().await;
            send(stream, 1).await?;
        }
        println!("a bundle after a byte every {gap:?}: {}", send(stream, BUNDLE_BYTES).await?);
    }
    Ok(())
}
