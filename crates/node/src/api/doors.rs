//! R15: whether clients could reach this epoch.
//!
//! Its relay chain shows only that the validators reach each other. A closing cannot be undone, so
//! nobody passes the signal for it on before calling them as a client would.

use futures::{StreamExt, stream};
use lattice_client::Client;
use std::time::Duration;
use tokio::{sync::Mutex, time::Instant};

const CALLED_AT_ONCE: usize = 32;
const VERDICT_LIFE: Duration = Duration::from_secs(5);

pub struct Doors {
    peers: Client,
    verdict: Mutex<Option<(Instant, bool)>>,
}

impl Doors {
    pub fn new(peers: Client) -> Self {
        Self { peers, verdict: Mutex::default() }
    }

    /// Whether all validators answer at their public URLs, but for the absences that are allowed.
    pub async fn are_open(&self) -> bool {
        let mut verdict = self.verdict.lock().await;
        if let Some((_, are_open)) = verdict.filter(|(at, _)| at.elapsed() < VERDICT_LIFE) {
            return are_open;
        }
        let are_open = self.call_all().await;
        *verdict = Some((Instant::now(), are_open));
        are_open
    }

    async fn call_all(&self) -> bool {
        let (own, all) = (self.peers.validator_set(), self.peers.validator_set().thresholds());
        let absences = own.opening().and_then(|it| it.awaited.as_ref()).map_or(0, |it| it.absences);
        let allowed = usize::from(absences).min(all.size() - all.quorum());
        let call = |at| async move {
            match self.peers.status(at).await.map(|it| it.validator.map(|it| it.index)) {
                Ok(index) if index == Some(at) => Ok(()),
                Ok(_) => Err((at, "another server answers there".to_owned())),
                Err(error) => Err((at, error.to_string())),
            }
        };
        let mut calls = stream::iter(all.indices()).map(call).buffer_unordered(CALLED_AT_ONCE);
        let (mut open, mut shut) = (0, Vec::new());
        while shut.len() <= allowed
            && let Some(answer) = calls.next().await
        {
            open += usize::from(answer.is_ok());
            shut.extend(answer.err());
            if open + allowed >= all.size() {
                return true;
            }
        }
        for (validator, why) in shut {
            let url = own.member(validator).map(|it| it.api.as_str());
            tracing::warn!(
                validator,
                url,
                why,
                "the change waits until clients can reach this URL"
            );
        }
        false
    }
}
