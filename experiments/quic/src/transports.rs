//! Three ways to carry messages between the near process and each of its peers.

use crate::setting;
use bytes::{Buf, Bytes, BytesMut};
use commonware_runtime::{Supervisor, tokio::Context};
use lattice_net::{Inbox, Lane, Network, To, mesh, sockets};
use lattice_protocol::{Seed, SigningKey};
use quinn::{
    ClientConfig, Endpoint, EndpointConfig, ServerConfig, TokioRuntime, TransportConfig,
    congestion::CubicConfig,
    rustls::{RootCertStore, pki_types::PrivatePkcs8KeyDer},
};
use socket2::{Domain, Socket, Type};
use std::{env, fs, net::SocketAddr, path::PathBuf, pin::Pin, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::mpsc,
    task::JoinSet,
};

#[derive(Clone, Copy, PartialEq)]
pub enum Side {
    Near,
    Far,
}

/// One end of one connection.
pub struct Pair {
    pub send: Box<dyn Fn(Bytes) + Send + Sync>,
    pub inbox: Inbox,
}

type Opening = Pin<Box<dyn Future<Output = anyhow::Result<Vec<Pair>>> + Send>>;

fn address(side: Side, peer: u16) -> SocketAddr {
    SocketAddr::from(([10, 99, 0, 1 + side as u8], 10_000 + peer))
}

/// Listens at once. The future ends when all connections are up.
pub fn open(context: &Context, side: Side) -> anyhow::Result<Opening> {
    let peers = setting("PEERS", 1);
    let mut tasks = JoinSet::new();
    match env::var("TRANSPORT")?.as_str() {
        "mesh" => open_mesh(context, side, peers, &mut tasks)?,
        "quic" => open_quic(side, peers, &mut tasks)?,
        "tcp" => open_tcp(side, peers, &mut tasks)?,
        other => anyhow::bail!("there is no transport {other}"),
    }
    Ok(Box::pin(async move { tasks.join_all().await.into_iter().collect() }))
}

type Tasks = JoinSet<anyhow::Result<Pair>>;

/// A mesh of two for each peer, since in one large mesh the peers would also call each other.
fn open_mesh(context: &Context, side: Side, peers: u16, tasks: &mut Tasks) -> anyhow::Result<()> {
    let key = |side: Side| SigningKey::new(&Seed([side as u8; 32]));
    for peer in 0..peers {
        let member = |side| (key(side).public(), address(side, peer).to_string());
        let members = [Side::Near, Side::Far].map(member).into();
        let config = mesh::Config { namespace: b"spike".into(), identity: key(side), members };
        let metrics = context.child("pair").with_attribute("peer", peer);
        let Network { links, inboxes: [.., inbox] } =
            mesh::start(&metrics, mesh::listen(address(side, peer))?, config)?;
        let other = 1 - side as u16;
        tasks.spawn(async move {
            while !links.connected(other) {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            let send = Box::new(move |message| links.send(To::One(other), Lane::Bulk, message));
            Ok(Pair { send, inbox })
        });
    }
    Ok(())
}

/// Without encryption, as a hand-in travels. The mesh takes no message above 4 MiB.
fn open_tcp(side: Side, peers: u16, tasks: &mut Tasks) -> anyhow::Result<()> {
    for peer in 0..peers {
        let near = address(Side::Near, peer);
        let listener = (side == Side::Near).then(|| sockets::listen(near)).transpose()?;
        tasks.spawn(async move {
            let stream = match listener {
                Some(listener) => listener.accept().await?.0,
                None => sockets::connect(&near.to_string()).await?,
            };
            stream.set_nodelay(true)?;
            let (reader, writer) = stream.into_split();
            Ok(framed(reader, writer))
        });
    }
    Ok(())
}

/// One long stream for each peer, as a lane would be. The near side has one socket for them all.
fn open_quic(side: Side, peers: u16, tasks: &mut Tasks) -> anyhow::Result<()> {
    let mut cubic = CubicConfig::default();
    if let window @ 1.. = setting("WINDOW", 0) {
        cubic.initial_window(window);
    }
    let mut transport = TransportConfig::default();
    transport.congestion_controller_factory(Arc::new(cubic)).max_idle_timeout(None);
    transport.stream_receive_window((8u32 << 20).into());
    transport.max_concurrent_bidi_streams(4u8.into()).max_concurrent_uni_streams(0u8.into());
    let transport = Arc::new(transport);
    let certificate = PathBuf::from(env::var("TMPDIR")?).join("certificate");

    if side == Side::Near {
        let made = rcgen::generate_simple_self_signed(["near".into()])?;
        fs::write(certificate, made.cert.der())?;
        let key = PrivatePkcs8KeyDer::from(made.signing_key.serialize_der());
        let mut config = ServerConfig::with_single_cert(vec![made.cert.der().clone()], key.into())?;
        config.transport_config(transport);
        let endpoint = endpoint(address(side, 0), Some(config))?;
        for _ in 0..peers {
            let endpoint = endpoint.clone();
            tasks.spawn(async move {
                let connection = endpoint.accept().await.expect("the endpoint is open").await?;
                let (writer, reader) = connection.open_bi().await?;
                Ok(framed(reader, writer))
            });
        }
        return Ok(());
    }
    let mut roots = RootCertStore::empty();
    roots.add(fs::read(certificate)?.into())?;
    let mut config = ClientConfig::with_root_certificates(Arc::new(roots))?;
    config.transport_config(transport);
    for peer in 0..peers {
        let (endpoint, config) = (endpoint(address(side, peer), None)?, config.clone());
        tasks.spawn(async move {
            // Losses in a rush of handshakes would shrink the windows before we measure them.
            tokio::time::sleep(Duration::from_millis(5) * peer.into()).await;
            let connection = endpoint.connect_with(config, address(Side::Near, 0), "near")?.await?;
            let (writer, reader) = connection.accept_bi().await?;
            Ok(framed(reader, writer))
        });
    }
    Ok(())
}

fn endpoint(address: SocketAddr, server: Option<ServerConfig>) -> anyhow::Result<Endpoint> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    let bytes = setting("UDP_BUFFER", 4 << 20);
    socket.set_recv_buffer_size(bytes)?;
    socket.set_send_buffer_size(bytes)?;
    anyhow::ensure!(socket.recv_buffer_size()? >= bytes, "net.core.rmem_max is below UDP_BUFFER");
    socket.bind(&address.into())?;
    Ok(Endpoint::new(EndpointConfig::default(), server, socket.into(), Arc::new(TokioRuntime))?)
}

/// Puts its length before each message.
fn framed(
    mut reader: impl AsyncRead + Send + Unpin + 'static,
    mut writer: impl AsyncWrite + Send + Unpin + 'static,
) -> Pair {
    let (outbox, mut queue) = mpsc::unbounded_channel::<Bytes>();
    let (deliver, inbox) = mpsc::channel(64);
    tokio::spawn(async move {
        while let Some(message) = queue.recv().await {
            let length = (message.len() as u32).to_le_bytes();
            writer.write_all_buf(&mut Buf::chain(&length[..], message)).await?;
        }
        anyhow::Ok(())
    });
    tokio::spawn(async move {
        while let Ok(length) = reader.read_u32_le().await {
            let mut message = BytesMut::with_capacity(length as usize);
            while message.len() < length as usize {
                anyhow::ensure!(reader.read_buf(&mut message).await? > 0, "the stream ended");
            }
            deliver.send((0, message.freeze())).await?;
        }
        anyhow::Ok(())
    });
    Pair { send: Box::new(move |message| _ = outbox.send(message)), inbox }
}
