//! Validators choose their own host names, and a name server may never answer. The usual resolver
//! would wait for it, once for each request, on the threads that [`blocking`](crate::blocking) needs
//! for a gateway's disk and for checking proofs.
//!
//! Hyper also never leaves a silent address for another of the same family. So where a name has such
//! a choice, one that answers is found here and put first.

use futures::future::select_ok;
use hyper::Uri;
use lattice_names::{Address, Reach, race};
use parking_lot::Mutex;
use reqwest::{
    Url,
    dns::{Addrs, Name, Resolve, Resolving},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};
use tokio::{
    net::TcpStream,
    time::{Instant, timeout},
};

/// A race costs a connection and a round trip, so its result stands for this long.
const CHOICE_TIME: Duration = Duration::from_secs(5);
const RACE_TIME: Duration = Duration::from_secs(2);
/// Validators may share a host, and some of them may be down.
const PORTS_TRIED: usize = 4;

/// All of a process's pools share these. Only validators' hosts are ever asked for.
static HOSTS: Mutex<BTreeMap<String, Arc<Host>>> = Mutex::new(BTreeMap::new());

struct Host {
    address: Address,
    ports: Mutex<BTreeSet<u16>>,
    /// The last race's end, and its winner.
    choice: tokio::sync::Mutex<(Option<Instant>, Option<IpAddr>)>,
}

impl Host {
    fn at(address: Address) -> Arc<Self> {
        Arc::new(Self { address, ports: Mutex::default(), choice: Default::default() })
    }

    /// `address` makes it, if it is new.
    fn named(name: &str, address: impl FnOnce(String) -> Address) -> Arc<Self> {
        // The request's own port takes the place of this one.
        let new = || Self::at(address(format!("{name}:0")));
        HOSTS.lock().entry(name.into()).or_insert_with(new).clone()
    }

    async fn best_first(&self) -> io::Result<Vec<SocketAddr>> {
        let mut all = self.address.resolve().await?;
        let short = all.iter().filter(|address| address.is_ipv4()).count();
        if short.max(all.len() - short) < 2 {
            return Ok(all);
        }
        let (raced, winner) = &mut *self.choice.lock().await;
        if raced.is_none_or(|at| at.elapsed() > CHOICE_TIME) {
            all.sort_by_key(|address| Some(address.ip()) != *winner);
            let found = timeout(RACE_TIME, race(&all, |address| self.call(address.ip()))).await;
            (*raced, *winner) = (Some(Instant::now()), found.ok().and_then(Result::ok));
        }
        all.sort_by_key(|address| Some(address.ip()) != *winner);
        Ok(all)
    }

    async fn call(&self, ip: IpAddr) -> io::Result<IpAddr> {
        let ports = Vec::from_iter(self.ports.lock().iter().copied().take(PORTS_TRIED));
        if !ports.is_empty() {
            select_ok(ports.into_iter().map(|port| Box::pin(TcpStream::connect((ip, port)))))
                .await?;
        }
        Ok(ip)
    }
}

/// Its host, as an [`Address`] takes it.
pub fn host_of(url: &Url) -> String {
    format!("{}:0", url.host_str().unwrap_or_default())
}

/// What `host:port` stands for, if that takes no name server.
pub fn spelled_ip(address: &str) -> Option<IpAddr> {
    match address.to_ascii_lowercase().starts_with("localhost:") {
        true => Some(Ipv4Addr::LOCALHOST.into()),
        false => Address::new(address.to_owned()).ip(),
    }
}

pub struct Resolver;

impl Resolver {
    /// Where to call this URL, the best first.
    pub async fn addresses(url: &Uri) -> io::Result<Vec<SocketAddr>> {
        let host = url.host().ok_or(io::ErrorKind::InvalidInput)?;
        let port =
            url.port_u16().unwrap_or(if url.scheme_str() == Some("https") { 443 } else { 80 });
        if let Ok(address) = format!("{host}:{port}").parse() {
            return Ok(vec![address]);
        }
        let all = Host::named(host, Address::new).best_first().await?;
        Ok(all.into_iter().map(|it| SocketAddr::new(it.ip(), port)).collect())
    }

    /// Notes a URL that will be called, since a resolver is not told a request's port.
    pub fn expect(url: &Url) {
        if let Some(name) = url.domain() {
            Host::named(name, Address::new).ports.lock().extend(url.port_or_known_default());
        }
    }

    /// The same for a URL that nobody has reviewed. Returns whether it may be called. A new name may,
    /// since it will resolve only within `reach`.
    pub fn expect_within(url: &Url, reach: &Arc<Reach>) -> bool {
        if spelled_ip(&host_of(url)).is_some_and(|ip| !reach.has(ip)) {
            return false;
        }
        if let Some(name) = url.domain() {
            Host::named(name, |name| reach.confine(name));
        }
        Self::expect(url);
        true
    }
}

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let host = Host::named(name.as_str(), Address::new);
        Box::pin(async move { Ok(Box::new(host.best_first().await?.into_iter()) as Addrs) })
    }
}

/// Bug 316.
#[cfg(all(test, target_os = "linux"))]
#[tokio::test]
async fn a_silent_first_address_costs_under_a_second() {
    use tokio::net::{TcpListener, TcpSocket};
    let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let good = port.local_addr().unwrap();
    tokio::spawn(lattice_http::server::serve(port, Default::default()));
    // Linux drops the packets that come for a full backlog.
    let (silent, socket) = (([127, 0, 0, 2], good.port()).into(), TcpSocket::new_v4().unwrap());
    socket.bind(silent).unwrap();
    let _full = (socket.listen(0).unwrap(), TcpStream::connect(silent).await.unwrap());
    let address = Address::with("peer.invalid:1".into(), Arc::new(move |_| Ok(vec![silent, good])));
    HOSTS.lock().insert("peer.invalid".into(), Host::at(address));
    let url: Url = format!("http://peer.invalid:{}/", good.port()).parse().unwrap();
    Resolver::expect(&url);
    let answer = crate::http().get(url).timeout(Duration::from_secs(1)).send().await.unwrap();
    assert_eq!(answer.remote_addr(), Some(good));
}

#[cfg(test)]
#[test]
fn a_lookup_needs_none_of_the_threads_for_the_disk() {
    use std::time::Duration;
    use tokio::{net::TcpListener, runtime::Builder, task::spawn_blocking, time::timeout};
    let runtime = Builder::new_current_thread().max_blocking_threads(1).enable_all().build();
    runtime.unwrap().block_on(async {
        let (_release, held) = std::sync::mpsc::channel::<()>();
        spawn_blocking(move || held.recv());
        let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://localhost:{}/", server.local_addr().unwrap().port());
        tokio::spawn(crate::http().get(url).send());
        let called = timeout(Duration::from_secs(60), server.accept()).await;
        assert!(called.is_ok(), "the lookup waits for a thread of the disk's");
    });
}
