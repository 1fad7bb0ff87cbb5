//! R15: whether clients could reach this epoch.
//!
//! Its relay chain shows only that the validators reach each other. A closing cannot be undone, so
//! nobody passes the signal for it on before calling them as a client would. Clients follow moves, but
//! the closing names only the URLs of the genesis, so an honest validator must still answer at one of those.

use super::trials::Verdict;
use futures::{StreamExt, stream};
use lattice_client::Client;
use lattice_protocol::ValidatorIndex;

const CALLED_AT_ONCE: usize = 32;

pub struct Doors {
    peers: Client,
    as_planned: Client,
    verdict: Verdict<bool>,
}

pub async fn call(peers: &Client, at: ValidatorIndex) -> Result<(), String> {
    let index = peers.status(at).await.map_err(|it| it.to_string())?.validator.map(|it| it.index);
    (index == Some(at)).then_some(()).ok_or_else(|| "another server answers there".into())
}

impl Doors {
    pub fn new(peers: Client) -> Self {
        let as_planned = Client::unmoving(peers.validator_set().clone());
        Self { peers, as_planned, verdict: Verdict::default() }
    }

    /// Whether all validators answer at their public URLs, but for the absences that are allowed.
    pub async fn are_open(&self) -> bool {
        let (peers, as_planned) = (self.peers.clone(), self.as_planned.clone());
        let (own, all) = (self.peers.validator_set(), self.peers.validator_set().thresholds());
        let absences = own.opening().and_then(|it| it.awaited.as_ref()).map_or(0, |it| it.absences);
        let absent = usize::from(absences).min(all.size() - all.quorum());
        let elsewhere = all.size() - peers.certain();
        let trial = async move {
            Self::call_all(peers, absent).await && Self::call_all(as_planned, elsewhere).await
        };
        self.verdict.by(trial).await == Ok(true)
    }

    async fn call_all(peers: Client, allowed: usize) -> bool {
        let (peers, own, all) = (&peers, peers.validator_set(), peers.validator_set().thresholds());
        let call = |at| async move { call(peers, at).await.map_err(|why| (at, why)) };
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
