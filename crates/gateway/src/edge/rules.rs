//! The rules that a post without a head needs.
//!
//! Posts wait for those before them, and rules can take minutes to come. So they are fetched by a task
//! of their own, which outlives the posts that give up on it.

use crate::Gateway;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use lattice_http::{Code, Problem};
use lattice_protocol::{Digest, TimedRules};
use std::time::Duration;
use tokio::{
    task::AbortHandle,
    time::{Instant, timeout_at},
};

/// How long one fetch may hold posts up, all of them together. One silent validator fits into it.
const WAIT: Duration = Duration::from_secs(5);

pub(super) struct Fetch {
    hash: Digest,
    waited_for_until: Instant,
    task: AbortHandle,
    result: Shared<BoxFuture<'static, Result<TimedRules, Problem>>>,
}

impl Drop for Fetch {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Fetch {
    fn has_failed(&self) -> bool {
        self.result.clone().now_or_never().is_some_and(|result| result.is_err())
    }
}

impl Gateway {
    pub(crate) async fn rules_soon(
        &self,
        number: u64,
        hash: Digest,
    ) -> Result<TimedRules, Problem> {
        let (end, result) = {
            let mut fetch = self.edge.rules.lock();
            fetch.take_if(|fetch| fetch.hash != hash || fetch.has_failed());
            let fetch = fetch.get_or_insert_with(|| self.fetch_rules(number, hash));
            (fetch.waited_for_until, fetch.result.clone())
        };
        let late = |_| Code::Unavailable.because("the gateway is still fetching the chain's rules");
        timeout_at(end, result).await.map_err(late)?
    }

    fn fetch_rules(&self, number: u64, hash: Digest) -> Fetch {
        let (client, chain) = (self.client.polling(), self.chain.clone());
        let task = tokio::spawn(async move { client.timed_rules(&chain, number, hash).await });
        Fetch {
            hash,
            waited_for_until: Instant::now() + WAIT,
            task: task.abort_handle(),
            result: async {
                let rules = task.await.map_err(|error| Code::Unavailable.because(error))?;
                // A denial says only that the chain has moved on since the terms were read.
                rules.map_err(|error| Code::Unavailable.because(error))
            }
            .boxed()
            .shared(),
        }
    }
}
