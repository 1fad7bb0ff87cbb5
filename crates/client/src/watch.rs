//! Waiting for something provable, by long polls at a few validators at once.

use crate::{Client, Error, remote::QUICK};
use futures::future::select_all;
use lattice_protocol::ValidatorIndex;
use parking_lot::Mutex;
use std::time::Duration;

/// Two watchers stay with validators that were quick lately. Those may have stopped or turned
/// since, so the third moves on often.
const WAITS: [Duration; 3] =
    [Duration::from_secs(4), Duration::from_secs(4), Duration::from_secs(1)];
const ROVER: usize = 2;

const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

impl Client {
    /// How long a poll that a validator may hold for `wait` is kept open.
    ///
    /// The rover gives up soon, so that frozen validators cost little. The others must outlast a
    /// queue of seconds on our own link: behind one, every answer would come just too late.
    pub(crate) fn poll_limit(&self, wait: Duration) -> Duration {
        match wait {
            Duration::ZERO => QUICK,
            _ if wait <= WAITS[ROVER] => wait + self.silence() * 3,
            _ => wait + QUICK * 2,
        }
    }

    /// The first answer that `ask`, which must verify it, accepts. It never gives up.
    pub(crate) async fn watch<T, F: Future<Output = Result<T, Error>>>(
        &self,
        ask: impl Fn(ValidatorIndex, Duration) -> F,
    ) -> T {
        let (taken, ask) = (&Mutex::new(Vec::new()), &ask);
        let watcher = |slot: usize| async move {
            let mut pause = FIRST_PAUSE;
            loop {
                let validator = self.pick_watcher(&mut taken.lock(), slot != ROVER);
                let start = tokio::time::Instant::now();
                match ask(validator, WAITS[slot]).await {
                    Ok(value) => return (validator, value),
                    Err(Error::Lie(_)) => self.0.peers.lock().strike(validator),
                    Err(_) => {}
                }
                taken.lock().retain(|&other| other != validator);
                // Instant failures must not spin.
                tokio::time::sleep_until(start + pause).await;
                pause = LONGEST_PAUSE.min(pause * 2);
            }
        };
        let ((validator, value), ..) =
            select_all((0..WAITS.len()).map(|slot| Box::pin(watcher(slot)))).await;
        self.0.peers.lock().informed(validator);
        value
    }

    fn pick_watcher(&self, taken: &mut Vec<ValidatorIndex>, proven: bool) -> ValidatorIndex {
        let peers = self.0.peers.lock();
        let anyone = || peers.order().into_iter().find(|other| !taken.contains(other));
        let chosen = peers.informant(taken).filter(|_| proven).or_else(anyone).unwrap_or(0);
        taken.push(chosen);
        chosen
    }
}
