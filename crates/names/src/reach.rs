//! Where a validator may move to. Nobody reviews a move, so it must not lead others to their own
//! machine or their private network, unless the validators are there anyway. Even then, another
//! host of a private network takes the registrar's consent.

use crate::{Address, LookUp, system};
use std::{
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::{Arc, LazyLock},
    thread,
    time::{Duration, Instant},
};

/// How long the reviewed names are waited for, and when those that failed are tried again.
const PATIENCE: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_secs(60);

/// How near an address is to whoever calls it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Public,
    Private,
    Machine,
    /// No validator is there. A cloud's metadata service may be.
    Special,
}

impl Scope {
    fn of(ip: IpAddr) -> Self {
        match ip.to_canonical() {
            ip if ip.is_loopback() => Self::Machine,
            ip if ip.is_multicast() => Self::Special,
            IpAddr::V4(ip) => match ip.octets() {
                [0 | 240.., ..] | [169, 254, ..] => Self::Special,
                [100, 64..128, ..] | [198, 18 | 19, ..] | [192, 0, 0, _] => Self::Private,
                _ if ip.is_private() => Self::Private,
                _ => Self::Public,
            },
            IpAddr::V6(ip) => match ip.segments() {
                // NAT64.
                [0x64, 0xff9b, 0, 0, 0, 0, ..] => {
                    Self::of(Ipv4Addr::from_bits(ip.to_bits() as u32).into())
                }
                [0x2000..0x4000, ..] => Self::Public,
                _ if ip.is_unique_local() => Self::Private,
                _ => Self::Special,
            },
        }
    }
}

/// Whether the `host:port` that is `new` keeps the host of `own`, or spells a public address.
pub fn is_plain_move(own: &str, new: &str) -> bool {
    let [own_host, host] = [own, new].map(|it| it.rsplit_once(':').map_or(it, |(host, _)| host));
    host.eq_ignore_ascii_case(own_host)
        || new.parse().is_ok_and(|it: SocketAddr| Scope::of(it.ip()) == Scope::Public)
}

/// All addresses but those that are nearer than over a third of the validators are known to be, and
/// so than an honest one. Liars can neither widen nor narrow it.
pub struct Reach {
    reviewed: Vec<Address>,
    asked: parking_lot::Mutex<Option<Instant>>,
    look_up: LookUp,
}

impl Reach {
    /// `reviewed` has each validator's `host:port` in the genesis.
    pub fn new(reviewed: impl IntoIterator<Item = String>) -> Arc<Self> {
        Self::with(reviewed, system())
    }

    fn with(reviewed: impl IntoIterator<Item = String>, look_up: LookUp) -> Arc<Self> {
        let reviewed = reviewed.into_iter().map(|it| Address::with(it, look_up.clone())).collect();
        Arc::new(Self { reviewed, asked: Default::default(), look_up })
    }

    /// For an address that is not public, this can block for two seconds in a minute.
    pub fn has(&self, ip: IpAddr) -> bool {
        let scope = Scope::of(ip);
        let is_farther = |it: &&Address| {
            it.known().into_iter().map(Scope::of).max().is_some_and(|it| it < scope)
        };
        let is_usual =
            || 3 * self.reviewed.iter().filter(is_farther).count() <= self.reviewed.len();
        if matches!(scope, Scope::Public | Scope::Special) {
            return scope == Scope::Public;
        }
        let asked = LazyLock::new(|| self.ask());
        while is_usual()
            && asked.elapsed() < PATIENCE
            && self.reviewed.iter().any(|it| it.found.borrow().is_looking)
        {
            thread::sleep(Duration::from_millis(10));
        }
        is_usual()
    }

    /// Whether a validator that was reviewed at `own` needs the registrar's consent to move to `new`. It
    /// does if an honest one is in a private network, and `new` may be another host there. Any name may.
    /// This can block as [`Self::has`] does.
    pub fn needs_consent(&self, own: &str, new: &str) -> bool {
        let is_private =
            |it: &&Address| it.known().into_iter().any(|ip| Scope::of(ip) == Scope::Private);
        !is_plain_move(own, new)
            && self.has(Ipv4Addr::new(10, 0, 0, 0).into())
            && 3 * self.reviewed.iter().filter(is_private).count() > self.reviewed.len()
    }

    /// Looks up the reviewed names that are unknown, unless that was done lately. Returns when it was.
    fn ask(&self) -> Instant {
        let mut asked = self.asked.lock();
        if let Some(at) = asked.filter(|at| at.elapsed() < RETRY) {
            return at;
        }
        for unknown in self.reviewed.iter().filter(|it| it.known().is_empty()) {
            _ = unknown.begin_lookup();
        }
        *asked.insert(Instant::now())
    }

    /// `name`, which resolves only within this reach, whatever its name server says and whenever.
    pub fn confine(self: &Arc<Self>, name: String) -> Address {
        let reach = self.clone();
        let look_up = move |name: &str| {
            let mut found = (reach.look_up)(name)?;
            found.retain(|it| reach.has(it.ip()));
            match found.is_empty() {
                true => {
                    Err(io::Error::other("a move to a local or private address is not followed"))
                }
                false => Ok(found),
            }
        };
        Address { is_confined: true, ..Address::with(name, Arc::new(look_up)) }
    }
}

/// Bug 880.
#[cfg(test)]
#[tokio::test]
async fn a_move_leads_no_nearer_than_over_a_third_of_the_validators_are() {
    // The name `to-ADDRESS` resolves to that address.
    let look_up: LookUp =
        Arc::new(|name| Ok(vec![name.trim_start_matches("to-").parse().unwrap()]));
    let (public, private, local) = ("203.0.113.1:1", "to-10.0.0.1:1", "127.0.0.1:1");
    let places: [&[&str]; 4] = [
        &["203.0.113.9:1", "[2001:db8::1]:1"],
        &["192.168.0.1:1", "100.64.0.1:1", "[fd00::1]:1", "[64:ff9b::a00:1]:1"],
        &["127.0.0.9:1", "[::1]:1", "[::ffff:127.0.0.1]:1"],
        &["0.0.0.0:1", "[::]:1", "169.254.0.1:1", "[fe80::1]:1"],
    ];
    for (reviewed, nearest) in [
        ([public, public, public, local], 0),
        ([public, private, private, local], 1),
        ([public, local, local, local], 2),
    ] {
        let reach = Reach::with(reviewed.map(String::from), look_up.clone());
        for (nearness, names) in places.iter().enumerate() {
            for name in names.iter().flat_map(|it| [it.to_string(), format!("to-{it}")]) {
                let found = reach.confine(name.clone()).resolve().await;
                assert_eq!(found.is_ok(), nearness <= nearest, "{name} among {reviewed:?}");
            }
        }
    }
}

/// Bug 880.
#[cfg(test)]
#[test]
fn a_move_in_a_private_network_leads_to_no_other_service_without_consent() {
    let among = |hosts: [&str; 4]| Reach::new(hosts.map(|host| format!("{host}:1")));
    let (private, public, local) = ("10.0.0.1", "203.0.113.1", "127.0.0.1");
    let moves =
        ["192.168.0.1:1", "10.0.0.2:1", "[fd00::1]:1", "any.name:1", "10.0.0.1:2", "203.0.113.9:1"];
    let needs = |reach: Arc<Reach>| moves.map(|new| reach.needs_consent("10.0.0.1:1", new));
    assert_eq!(
        needs(among([private, private, private, public])),
        [true, true, true, true, false, false]
    );
    // The first refuses private places outright, and in the second a liar is on that machine anyway.
    for others in [public, local] {
        assert_eq!(needs(among([private, others, others, others])), [false; 6]);
    }
}
