//! A peer's `host:port`, and the looking up of its name.
//!
//! A lookup cannot be cancelled, and lasts as long as the peer's name server likes. So it has a
//! thread of its own, never one of the runtime's, which are those that wait for the disk. And it
//! belongs to the address and not to the call that began it, so that a peer has one at most.

mod race;
mod reach;

pub use race::race;
pub use reach::{Reach, is_plain_move};

use std::{
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    sync::{Arc, mpsc},
    thread,
    time::Duration,
};
use tokio::{sync::watch, time::timeout};

/// How long a lookup is waited for if an earlier one has found something.
const PATIENCE: Duration = Duration::from_millis(500);

pub type LookUp = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

fn system() -> LookUp {
    Arc::new(|name| name.to_socket_addrs().map(Vec::from_iter))
}

#[derive(Default)]
struct Found {
    /// By the last lookup that succeeded, so that a failing resolver disconnects nobody for good.
    addresses: Vec<SocketAddr>,
    failure: String,
    is_looking: bool,
}

pub struct Address {
    name: String,
    look_up: LookUp,
    /// Even an IP address must pass `look_up`.
    is_confined: bool,
    found: watch::Sender<Found>,
}

impl Address {
    pub fn new(name: String) -> Self {
        Self::with(name, system())
    }

    /// With another way to look names up, as for a test.
    pub fn with(name: String, look_up: LookUp) -> Self {
        Self { name, look_up, is_confined: false, found: Default::default() }
    }

    /// `None` if it is a name.
    pub fn ip(&self) -> Option<IpAddr> {
        self.name.parse().ok().map(|address: SocketAddr| address.ip())
    }

    fn known(&self) -> Vec<IpAddr> {
        self.ip()
            .into_iter()
            .chain(self.found.borrow().addresses.iter().map(|it| it.ip()))
            .collect()
    }

    /// Waits for a first lookup however slow it is. Cancelling it loses nothing.
    pub async fn resolve(&self) -> io::Result<Vec<SocketAddr>> {
        if let (Ok(address), false) = (self.name.parse(), self.is_confined) {
            return Ok(vec![address]);
        }
        self.begin_lookup()?;
        let mut found = self.found.subscribe();
        let is_first = found.borrow().addresses.is_empty();
        let ended = async { _ = found.wait_for(|found| !found.is_looking).await };
        if is_first {
            ended.await;
        } else {
            _ = timeout(PATIENCE, ended).await;
        }
        let found = self.found.borrow();
        if found.addresses.is_empty() {
            return Err(io::Error::other(format!("{}: {}", self.name, found.failure)));
        }
        Ok(found.addresses.clone())
    }

    fn begin_lookup(&self) -> io::Result<()> {
        if !self.found.send_if_modified(|found| !std::mem::replace(&mut found.is_looking, true)) {
            return Ok(());
        }
        let (name, look_up, found) = (self.name.clone(), self.look_up.clone(), self.found.clone());
        // glibc reads a thread's stack once more after detaching it, so the thread must not end before
        // this function does. See `journal/bugs/bug-840-a-lookup-ends-too-soon.md`.
        let (_until_detached, detached) = mpsc::channel::<()>();
        let lookup = move || {
            let result = look_up(&name);
            found.send_modify(|found| {
                found.is_looking = false;
                match result {
                    Ok(addresses) => found.addresses = addresses,
                    Err(error) => found.failure = error.to_string(),
                }
            });
            _ = detached.recv();
        };
        let begun = thread::Builder::new().name("lookup".into()).spawn(lookup).map(drop);
        begun.inspect_err(|_| self.found.send_modify(|found| found.is_looking = false))
    }
}

#[cfg(test)]
impl Address {
    /// Each lookup waits for its result from the sender. The count is of those that have begun.
    fn scripted() -> (Self, std::sync::mpsc::Sender<Option<SocketAddr>>, watch::Receiver<usize>) {
        let (answer, answers) = std::sync::mpsc::channel::<Option<SocketAddr>>();
        let (answers, (count, begun)) = (parking_lot::Mutex::new(answers), watch::channel(0));
        let look_up = move |_: &str| {
            count.send_modify(|count| *count += 1);
            let answer = answers.lock().recv().ok().flatten();
            answer.map(|address| vec![address]).ok_or(io::ErrorKind::NotFound.into())
        };
        (Self::with("peer.invalid:1".into(), Arc::new(look_up)), answer, begun)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use tokio::{runtime::Builder, task::spawn_blocking, time::sleep};

    #[test]
    fn a_silent_name_takes_one_thread_however_often_it_is_called_and_none_of_the_disks() {
        let runtime = Builder::new_current_thread().max_blocking_threads(1).enable_all().build();
        runtime.unwrap().block_on(async {
            let (address, _silent, mut begun) = Address::scripted();
            for _ in 0..40 {
                assert!(address.resolve().now_or_never().is_none());
            }
            begun.changed().await.unwrap();
            let synced = timeout(Duration::from_secs(60), spawn_blocking(|| ())).await;
            assert!(synced.is_ok(), "a sync waits behind a lookup");
            sleep(Duration::from_millis(200)).await;
            assert_eq!(*begun.borrow(), 1);
        });
    }

    #[tokio::test]
    async fn the_last_good_address_outlasts_a_failing_resolver_and_a_new_one_replaces_it() {
        let (address, answer, _) = Address::scripted();
        let [old, new] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        for result in [None, Some(old), None] {
            answer.send(result).unwrap();
        }
        assert!(address.resolve().await.is_err());
        for _ in ["found", "refused", "silent"] {
            assert_eq!(address.resolve().await.unwrap(), [old]);
        }
        answer.send(Some(new)).unwrap();
        while address.resolve().await.unwrap() != [new] {}
    }
}
