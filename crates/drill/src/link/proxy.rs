//! A producer's link. The HTTP library does not lend out its sockets, so the link is a proxy.
//!
//! The library keeps a connection for one destination, and servers accept a request that was
//! written for a proxy. So only a connection's first line needs reading, and the rest is copied.

use super::{KERNEL_BYTES, Link};
use anyhow::{Context, Result};
use std::{io, net::Ipv4Addr};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional_with_sizes},
    net::{TcpListener, TcpStream},
    task::{AbortHandle, JoinSet},
    time::sleep,
};

/// Small, because hundreds of producers each keep connections to many validators.
const COPY_BYTES: usize = KERNEL_BYTES / 8;

/// Dropping it closes all of its connections.
pub struct Proxy {
    pub url: String,
    server: AbortHandle,
}

impl Proxy {
    pub async fn start(link: Link) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let url = format!("http://{}", listener.local_addr()?);
        Ok(Self { url, server: tokio::spawn(serve(listener, link)).abort_handle() })
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.server.abort();
    }
}

async fn serve(listener: TcpListener, link: Link) {
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((client, _)) => _ = connections.spawn(forward(client, link.clone())),
            Err(cause) => {
                tracing::warn!(%cause, "a producer's link cannot accept a connection");
                sleep(std::time::Duration::from_millis(100)).await;
            }
        }
        // A failure closes the connection, and the producer deals with that.
        while connections.try_join_next().is_some() {}
    }
}

async fn forward(client: TcpStream, link: Link) -> Result<()> {
    client.set_nodelay(true)?;
    let (mut client, mut line) = (BufReader::with_capacity(256, client), String::new());
    client.read_line(&mut line).await?;
    // The line is "GET http://host:port/path HTTP/1.1".
    let destination = line.split('/').nth(2).context("the request names no host")?;
    // TCP's handshake takes a round trip.
    sleep(2 * link.0.delay).await;
    let mut server = link.attach(TcpStream::connect(destination).await?);
    server.write_all(line.as_bytes()).await?;
    copy_bidirectional_with_sizes(&mut client, &mut server, COPY_BYTES, COPY_BYTES).await?;
    Ok(())
}
