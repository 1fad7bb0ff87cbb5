//! Validators choose their own host names, and a name server may never answer. The usual resolver
//! would wait for it, once for each request, on the threads that [`blocking`](crate::blocking) needs
//! for a gateway's disk and for checking proofs.

use lattice_names::Address;
use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use std::{collections::BTreeMap, sync::Arc};

/// All of a process's pools share these. Only the hosts of a genesis are ever asked for.
static HOSTS: Mutex<BTreeMap<String, Arc<Address>>> = Mutex::new(BTreeMap::new());

pub struct Resolver;

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        // The request's own port takes the place of this one.
        let new = |host: &String| Arc::new(Address::new(format!("{host}:0")));
        let address = HOSTS.lock().entry(name.as_str().into()).or_insert_with_key(new).clone();
        Box::pin(async move { Ok(Box::new(address.resolve().await?.into_iter()) as Addrs) })
    }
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
