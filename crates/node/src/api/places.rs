//! Places that anonymous requests cannot take: each chain's for its hand-ins, and each address's
//! turn at the checks that anyone can ask for.

use lattice_http::{
    Problem,
    server::{Caller, Permit, Permits},
};
use lattice_protocol::ChainName;
use lattice_validator::{CHAIN_REQUESTS, CHAIN_UPLOAD_BYTES};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    sync::{Mutex as Queue, OwnedMutexGuard},
    time::Instant,
};

/// A chain's later hand-ins from the same address do not displace one before this.
const FAIR_TIME: Duration = Duration::from_secs(10);
/// After a bundle that was not its header's, the chain's bundles are screened for this long.
const SCREENING_TIME: Duration = Duration::from_secs(60);

/// Only chains that are registered get an entry, since the header is checked first.
#[derive(Default)]
pub struct HandIns(Mutex<BTreeMap<ChainName, Places>>);

struct Places {
    requests: Permits,
    bytes: Permits,
    wrong_bundle_at: Option<Instant>,
}

impl HandIns {
    /// A permit for the request, and an empty one for its bundle. Whoever has seen a header can
    /// send it again, so a chain's permits too are shared out by address.
    pub fn take(&self, chain: &ChainName) -> Result<(Permit, Permit), Problem> {
        let limit = |name, most| Permits::new(format!("{name} of chain {chain}"), most, FAIR_TIME);
        let mut chains = self.0.lock();
        let places = chains.entry(chain.clone()).or_insert_with(|| Places {
            requests: limit("hand-ins", CHAIN_REQUESTS),
            bytes: limit("upload_bytes", CHAIN_UPLOAD_BYTES),
            wrong_bundle_at: None,
        });
        Ok((places.requests.take(1)?, places.bytes.take(0)?))
    }

    pub fn under_way(&self, chain: &ChainName) -> usize {
        self.0.lock().get(chain).map_or(0, |places| places.requests.taken())
    }

    pub fn note_wrong_bundle(&self, chain: &ChainName) {
        if let Some(places) = self.0.lock().get_mut(chain) {
            places.wrong_bundle_at = Some(Instant::now());
        }
    }

    /// Whether someone may be replaying this chain's headers with other bytes.
    pub fn is_screened(&self, chain: &ChainName) -> bool {
        let at = self.0.lock().get(chain).and_then(|places| places.wrong_bundle_at);
        at.is_some_and(|at| at.elapsed() < SCREENING_TIME)
    }
}

/// One at a time, and each address has only one request in the common queue.
#[derive(Default)]
pub struct Turns {
    common: Arc<Queue<()>>,
    by_caller: Mutex<BTreeMap<Caller, Arc<Queue<()>>>>,
}

impl Turns {
    /// The turn lasts until the result is dropped.
    pub async fn wait(&self, caller: Caller) -> [OwnedMutexGuard<()>; 2] {
        let own = {
            let mut queues = self.by_caller.lock();
            queues.retain(|_, queue| Arc::strong_count(queue) > 1);
            queues.entry(caller).or_default().clone()
        };
        [own.lock_owned().await, self.common.clone().lock_owned().await]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    #[tokio::test]
    async fn a_chain_fills_only_its_own_places() {
        let (places, [greedy, honest]) =
            (HandIns::default(), ["greedy", "honest"].map(|name| name.parse().unwrap()));
        let _held: Vec<_> = (0..CHAIN_REQUESTS).map(|_| places.take(&greedy).unwrap()).collect();
        let refusal = places.take(&greedy).err().unwrap().detail;
        assert!(
            refusal.ends_with(&format!("hand-ins of chain greedy is {CHAIN_REQUESTS}")),
            "{refusal}"
        );
        assert!(places.take(&honest).is_ok());
    }

    #[test]
    fn an_address_waits_for_one_check_of_another_however_many_that_has_sent() {
        let [flooder, other] = [1, 2].map(|host| Caller([192, 0, 2, host].into()));
        let turns = Turns::default();
        let running = turns.wait(flooder).now_or_never().unwrap();
        let mut waiting = [flooder, flooder, other].map(|caller| Box::pin(turns.wait(caller)));
        assert!(waiting.iter_mut().all(|turn| turn.now_or_never().is_none()));
        drop(running);
        assert!(waiting[2].as_mut().now_or_never().is_some());
    }
}
