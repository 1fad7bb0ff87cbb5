//! Bug 2849. What stops an epoch mostly stops the closed one before it too, and nobody revives that.
//!
//! Its validators still give each other all that they have. But only a quorum can tell one that it has
//! everything. So such an epoch counts in `chunks_missing` and `/readyz` only while data keeps coming back.
//! Within the fault model no epoch is revived, and none is left out.

use crate::{Service, validators::Validator};
use lattice_http::wire::NodeStatus;
use lattice_protocol::Digest;
use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

const PAUSE: Duration = Duration::from_secs(2);
/// How long to wait for more of an epoch that may have stopped for good.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// The last gain of a validator.
struct Gain {
    /// Its height, and how many chunks it had restored.
    got: (u64, u64),
    /// The least that it has lacked since. That rises as it reads what it owes, and falls as proofs come.
    least_missing: u64,
    at: Instant,
}

impl Gain {
    fn or_later(last: Option<Self>, now: Self) -> Self {
        let still_stands = |it: &Self| it.got == now.got && it.least_missing <= now.least_missing;
        last.filter(still_stands).unwrap_or(now)
    }
}

/// `None` if it has a quorum, or does not tell.
async fn standing_of(validator: &Validator) -> Option<Gain> {
    let status: NodeStatus = validator.get("/v1/status").await.ok()?;
    let own = status.validator.filter(|_| !status.synced)?;
    let got = (status.height, own.chunks_restored);
    Some(Gain { got, least_missing: own.chunks_missing, at: Instant::now() })
}

pub async fn watch(service: Arc<Service>) -> Infallible {
    let mut gains = BTreeMap::<Digest, Gain>::new();
    loop {
        tokio::time::sleep(PAUSE).await;
        let (all, mut earlier) = (service.validators.all(), std::mem::take(&mut gains));
        let revival = all.iter().rposition(|it| it.seat.epoch.revival().is_some());
        for validator in &all[..revival.unwrap_or(0)] {
            let (epoch, now) = (&validator.seat.epoch, standing_of(validator).await);
            let gain = now.map(|now| Gain::or_later(earlier.remove(&epoch.hash()), now));
            let is_stranded = gain.as_ref().is_some_and(|it| it.at.elapsed() > PATIENCE);
            if !validator.is_stranded.swap(is_stranded, Relaxed) && is_stranded {
                tracing::warn!(
                    "epoch {} has no quorum, and its validators have nothing more for this disk",
                    epoch.epoch()
                );
            }
            gains.extend(gain.map(|it| (epoch.hash(), it)));
        }
    }
}

#[cfg(test)]
#[test]
fn only_a_block_a_chunk_or_a_new_low_is_a_gain() {
    let began = Instant::now();
    let last_gain = |seen: &[((u64, u64), u64)]| {
        let at = |second| began + Duration::from_secs(second);
        let all = seen.iter().zip(0..);
        let all = all.map(|(&(got, least_missing), i)| Gain { got, least_missing, at: at(i) });
        let last = all.fold(None, |last, now| Some(Gain::or_later(last, now)));
        (last.unwrap().at - began).as_secs()
    };
    assert_eq!(last_gain(&[((0, 0), 1), ((9, 0), 1), ((9, 0), 50)]), 1);
    assert_eq!(last_gain(&[((9, 0), 1), ((9, 1), 50), ((9, 1), 40), ((9, 1), 40)]), 2);
    // Proofs that nobody has are sought again and again.
    assert_eq!(last_gain(&[((9, 1), 4), ((9, 1), 7), ((9, 1), 4), ((9, 1), 7)]), 0);
}
