//! Whether this node has all that is final. One that may not must deny nothing.

use crate::chain::Chain;
use crate::gateway::{Gateway, Patience};
use anyhow::Result;
use parking_lot::{Condvar, Mutex};
use std::time::{Duration, Instant};

/// A node is current while it has all that was final so long ago.
const MOST_LAG: Duration = Duration::from_secs(10);
const ASK_EVERY: Duration = Duration::from_secs(1);

pub struct Standing {
    started: Instant,
    known: Mutex<Known>,
    changed: Condvar,
}

#[derive(Default)]
struct Known {
    /// The newest final block, by the gateway's last word.
    highest: u64,
    /// The node has all that was final then.
    complete: Option<Instant>,
}

impl Standing {
    pub fn since(started: Instant) -> Self {
        Self { started, known: Default::default(), changed: Condvar::new() }
    }

    pub fn highest(&self) -> u64 {
        self.known.lock().highest
    }

    pub fn is_current(&self) -> bool {
        self.known.lock().complete.is_some_and(|then| then.elapsed() < MOST_LAG)
    }

    pub fn was_ever_current(&self) -> bool {
        self.known.lock().complete.is_some()
    }

    /// A node that was only restarted is soon current, and its clients should not see errors meanwhile.
    pub fn await_start(&self) {
        let is_starting = |known: &mut Known| known.complete.is_none();
        self.changed.wait_while_until(&mut self.known.lock(), is_starting, self.started + MOST_LAG);
    }

    pub fn has_all_of(&self, then: Instant) {
        if self.known.lock().complete.replace(then).is_none() {
            tracing::info!("it has caught up");
        }
        self.changed.notify_all();
    }

    pub fn watch(&self, chain: &Chain, gateway: &Gateway) -> Result<()> {
        let (mut patience, mut tips) = (Patience::default(), chain.tips.subscribe());
        loop {
            let asked = Instant::now();
            match gateway.info() {
                Ok(info) => {
                    self.known.lock().highest = info.finalized.number;
                    let reached = tips.wait_for(|tips| tips.finalized >= info.finalized.number);
                    let until = (asked + MOST_LAG).into();
                    if crate::wait(async { tokio::time::timeout_at(until, reached).await.is_ok() })
                    {
                        self.has_all_of(asked);
                    }
                    std::thread::sleep(ASK_EVERY.saturating_sub(asked.elapsed()));
                }
                Err(error) => patience.bear("learn the newest final block", &error),
            }
        }
    }
}
