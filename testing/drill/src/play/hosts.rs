//! Which machine runs what. A drill on one machine is the case of one host.
//!
//! Hosts send each other no commands. They derive one genesis, read their clock's start from the
//! relay chain, and each keeps a port open for as long as it still needs the others' validators.

use crate::{link::Place, plan::Plan, scenario::Region};
use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use lattice_devnet::machine::Ports;
use lattice_protocol::{Digest, ValidatorIndex};
use std::{
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};

/// How long a host that has finished keeps its validators up for the others.
const LINGER: Duration = Duration::from_secs(240);
/// A call that a full port has half accepted is never answered, nor reset when that port closes.
const ANSWER_TIME: Duration = Duration::from_secs(4);
/// If all hosts called all others each second, they would load those that are still measuring.
const ASKED_AT_ONCE: usize = 32;

/// The machines of a drill. All are given the same, but for `place`.
#[derive(Clone, Debug)]
pub struct Hosts {
    pub names: Vec<String>,
    pub place: usize,
    /// The earliest start of the scenario's clock, in milliseconds since 1970.
    pub start_at_ms: u64,
    /// Every key derives from this and from the start.
    pub secret: String,
    pub first_port: u16,
}

pub struct Layout {
    pub hosts: Hosts,
    /// Two for each validator, and then one for each host.
    ports: Vec<u16>,
    listen: Ipv4Addr,
    _reserved: Option<Ports>,
}

impl Layout {
    pub fn new(hosts: Option<Hosts>, validators: usize) -> Result<Self> {
        let Some(hosts) = hosts else {
            let (listen, reserved) = (Ipv4Addr::LOCALHOST, Ports::reserve(2 * validators + 1)?);
            let hosts = Hosts {
                names: vec![listen.to_string()],
                place: 0,
                start_at_ms: 0,
                secret: Digest(rand::random()).to_string(),
                first_port: reserved.numbers[0],
            };
            let ports = reserved.numbers.clone();
            return Ok(Self { hosts, ports, listen, _reserved: Some(reserved) });
        };
        let count = 2 * validators + hosts.names.len();
        let ports: Vec<_> = (hosts.first_port..u16::MAX).take(count).collect();
        ensure!(ports.len() == count, "there are not {count} ports from {}", hosts.first_port);
        ensure!(hosts.place < hosts.names.len(), "places count from 0, and must name a host");
        Ok(Self { hosts, ports, listen: Ipv4Addr::UNSPECIFIED, _reserved: None })
    }

    pub fn count(&self) -> usize {
        self.hosts.names.len()
    }

    /// Whether this host runs the validator, or the chain, with this index.
    pub fn runs(&self, index: impl Into<usize>) -> bool {
        index.into() % self.count() == self.hosts.place
    }

    pub fn seed(&self) -> [u8; 32] {
        Digest::of("drill", &(&self.hosts.secret, self.hosts.start_at_ms)).0
    }

    /// When several hosts start the scenario, given the relay time at which every validator had its
    /// tickets. They all read the same there. It allows for the mesh to complete.
    pub fn shared_start_ms(&self, committed_ms: u64) -> Option<u64> {
        let validators = (self.ports.len() - self.count()) as u64 / 2;
        (self.count() > 1)
            .then(|| (committed_ms + 5000 + 20 * validators).max(self.hosts.start_at_ms))
    }

    fn ports_of(&self, validator: ValidatorIndex) -> [u16; 2] {
        [0, 1].map(|which| self.ports[2 * usize::from(validator) + which])
    }

    /// Where a validator listens for peers, and for clients.
    pub fn sockets(&self, validator: ValidatorIndex) -> [SocketAddr; 2] {
        self.ports_of(validator).map(|port| (self.listen, port).into())
    }

    /// Where the others find it.
    pub fn addresses(&self, validator: ValidatorIndex) -> (String, String) {
        let host = &self.hosts.names[usize::from(validator) % self.count()];
        let [mesh, api] = self.ports_of(validator);
        (format!("{host}:{mesh}"), format!("http://{host}:{api}"))
    }

    /// Where the validator, or the chain, with this index is, if the plan has regions.
    pub fn place(&self, plan: &Plan, index: impl Into<usize>) -> Option<Place> {
        plan.links.filter(|links| links.regions)?;
        let ports = |validator| self.ports_of(validator).map(|port| (port, Region::of(validator)));
        let ports = plan.thresholds.indices().flat_map(ports).collect();
        Some(Place { region: Region::of(index), ports })
    }

    fn busy_port(&self, place: usize) -> u16 {
        self.ports[self.ports.len() - self.count() + place]
    }

    /// What a busy port says. A host that has begun its next drill on the same ports says another.
    fn busy_sign(&self) -> [u8; 32] {
        Digest::of("busy", &self.seed()).0
    }

    /// Shows the other hosts that this one is busy, until the future is dropped.
    pub async fn show_busy(&self) -> Result<impl Future<Output = ()> + use<>> {
        let sign = self.busy_sign();
        let port = self.busy_port(self.hosts.place);
        let listener = TcpListener::bind((self.listen, port)).await;
        let listener = listener.with_context(|| format!("cannot listen on port {port}"))?;
        Ok(async move {
            loop {
                match listener.accept().await {
                    Ok((mut caller, _)) => _ = caller.write_all(&sign).await,
                    Err(_) => sleep(Duration::from_millis(100)).await,
                }
            }
        })
    }

    /// A host that is slow to answer may be the busiest, so silence counts as busy.
    async fn is_busy(&self, place: usize) -> bool {
        let address = (self.hosts.names[place].as_str(), self.busy_port(place));
        let ask = async {
            let Ok(mut stream) = TcpStream::connect(address).await else { return false };
            let mut sign = [0; 32];
            stream.read_exact(&mut sign).await.is_ok() && sign == self.busy_sign()
        };
        timeout(ANSWER_TIME, ask).await.unwrap_or(true)
    }

    /// Waits until no host is busy, or for [`LINGER`].
    pub async fn wait_for_the_others(&self) {
        let idle = async |step| {
            while self.is_busy((self.hosts.place + step) % self.count()).await {
                sleep(Duration::from_secs(1)).await;
            }
        };
        let all = stream::iter(0..self.count()).for_each_concurrent(ASKED_AT_ONCE, idle);
        let _ = timeout(LINGER, all).await;
    }
}

#[cfg(test)]
#[tokio::test]
async fn a_host_that_has_begun_its_next_drill_is_not_busy_with_the_last() {
    let ports = Ports::reserve(1).unwrap();
    let drill = |start_at_ms| {
        let (names, first_port) = (vec!["127.0.0.1".into()], ports.numbers[0]);
        let hosts = Hosts { names, place: 0, start_at_ms, secret: String::new(), first_port };
        Layout::new(Some(hosts), 0).unwrap()
    };
    let (last, next) = (drill(1000), drill(2000));
    assert!(!next.is_busy(0).await);
    tokio::spawn(next.show_busy().await.unwrap());
    assert!(next.is_busy(0).await && !last.is_busy(0).await);
}

#[cfg(test)]
#[tokio::test]
async fn a_call_that_is_never_answered_does_not_outlast_its_host() {
    let ports = Ports::reserve(1).unwrap();
    let (names, first_port) = (vec!["127.0.0.1".into()], ports.numbers[0]);
    let hosts = Hosts { names, place: 0, start_at_ms: 0, secret: String::new(), first_port };
    let layout = Layout::new(Some(hosts), 0).unwrap();
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, first_port)).await.unwrap();
    let host = async move { listener.accept().await.unwrap() };
    let (_silent, waited) = tokio::join!(host, timeout(LINGER / 8, layout.wait_for_the_others()));
    assert!(waited.is_ok());
}
