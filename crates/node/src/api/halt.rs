//! R22: a validator halts on a finalization that its own history contradicts.
//!
//! If all are restored from backups of one moment, none can tell. But a gateway still has a newer
//! *seal*, and shows it. Only a quorum can have signed that.

use super::Api;
use axum::{Json, body::Body, extract::State};
use futures::{StreamExt, stream};
use lattice_client::{Client, blocking};
use lattice_http::{
    Code, Problem, Sighting,
    server::{Caller, receive},
};
use lattice_protocol::{FinalityCertificate, RelayHeader, ValidatorSet};
use std::{
    future::ready,
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{sync::watch, time::sleep};

/// Holds the seal that this validator has halted on.
pub const HALTED: &str = "halted.json";
/// Holds a seal above this validator's height, while it does not get there.
pub const AWAITED: &str = "awaited-seal.json";
const MOST_BYTES: usize = 4 << 10;
/// Between two looks at a seal that is ahead. A validator that only lags has mostly passed it by then.
const PAUSE: Duration = Duration::from_millis(500);
/// Peers are asked after so many of those without a new height.
const STILL_PAUSES: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const AT_ONCE: usize = 32;
const ADVICE: &str = "Over a third of the validators have lost or gone back on what was final, as \
    when all are restored from backups. See \"A halted network\" in docs/operating.md";

#[derive(Default)]
pub struct Halt {
    /// The highest genuine seal that was ahead when it was shown.
    ahead: watch::Sender<Option<FinalityCertificate>>,
    /// A quorum have not come that far either, and get no further.
    is_lost: AtomicBool,
}

fn header(seal: &FinalityCertificate) -> &RelayHeader {
    seal.headers.last().expect("it was verified")
}

/// The seal in a file of `data`, unless that is missing, damaged or another network's.
pub fn read(data: &Path, name: &str, own: &ValidatorSet) -> Option<FinalityCertificate> {
    let seal: FinalityCertificate =
        serde_json::from_slice(&std::fs::read(data.join(name)).ok()?).ok()?;
    seal.verify(own).is_ok().then_some(seal)
}

impl Api {
    /// Why this validator has halted, if it has.
    pub(super) fn halt_reason(&self) -> Option<String> {
        if let Some(seal) = &*self.validator.consensus().halted_on().borrow() {
            let height = header(seal).height;
            return Some(format!(
                "HALTED: a quorum has finalized a relay block {height} that contradicts this validator's history. {ADVICE}"
            ));
        }
        let ahead = self.halt.ahead.borrow().clone().filter(|_| self.halt.is_lost.load(Relaxed))?;
        let height = header(&ahead).height;
        Some(format!(
            "HALTED: a quorum has finalized relay block {height}, and a quorum now lacks it. {ADVICE}"
        ))
    }

    /// How `shown` would fit this validator's history, if it were final.
    async fn sighting(&self, shown: &RelayHeader) -> Sighting {
        let state = self.validator.state();
        if shown.height > state.height() {
            // Relay time rises with each block, and a network that is restored goes on at the present time.
            return if shown.time_ms > state.time_ms() {
                Sighting::Ahead
            } else {
                Sighting::Conflicts
            };
        }
        match self.validator.consensus().header(shown.height).await {
            Some(own) if own != *shown => Sighting::Conflicts,
            _ => Sighting::Passed,
        }
    }

    /// Acts on a genuine seal.
    async fn heed(&self, seal: &FinalityCertificate) -> Sighting {
        let (sighting, consensus) = (self.sighting(header(seal)).await, self.validator.consensus());
        match sighting {
            Sighting::Passed => {}
            Sighting::Conflicts => consensus.halt(seal.clone()),
            Sighting::Ahead => {
                // The engine then votes in no earlier view, so no rival can become final.
                consensus.learn(seal.clone());
                self.halt.ahead.send_if_modified(|kept| {
                    let is_higher =
                        kept.as_ref().is_none_or(|it| header(it).height < header(seal).height);
                    is_higher.then(|| *kept = Some(seal.clone())).is_some()
                });
            }
        }
        sighting
    }
}

/// Takes a final relay header with its finalization. This validator catches up with it, or halts.
#[utoipa::path(post, path = "/v1/relay/seal", request_body = FinalityCertificate,
    responses((status = 200, description = "How it fits this validator's history", body = Sighting)))]
pub async fn seal(State(api): State<Arc<Api>>, body: Body) -> Result<Json<Sighting>, Problem> {
    let waiting = api.limits.waits.take(1)?;
    let (json, _upload) = receive(&api.limits, body, MOST_BYTES).await?;
    let seal: FinalityCertificate =
        serde_json::from_slice(&json).map_err(|why| Code::BadRequest.because(why))?;
    let [shown] = &seal.headers[..] else {
        return Err(Code::BadRequest.because("the seal must have one header"));
    };
    if api.validator.consensus().halted_on().borrow().is_some() {
        return Ok(Json(Sighting::Conflicts));
    }
    // Nearly every seal ends here, and costs no pairing.
    if api.sighting(shown).await == Sighting::Passed {
        return Ok(Json(Sighting::Passed));
    }
    let turn = waiting.hold(api.checking.wait(Caller::current())).await?;
    let own = api.validator.validator_set().clone();
    let verify = move || {
        let _turn = turn;
        seal.verify(&own).map(drop).map(|()| seal)
    };
    let seal = blocking(verify).await.map_err(|why| Code::BadSignature.because(why))?;
    Ok(Json(api.heed(&seal).await))
}

/// Shows `seal` to all peers. Gives how many of them have not passed it.
async fn spread(peers: &Client, seal: &FinalityCertificate) -> usize {
    let all = stream::iter(peers.validator_set().thresholds().indices());
    let answers = all.map(|at| peers.show_seal(at, seal)).buffer_unordered(AT_ONCE);
    answers
        .filter(|it| ready(matches!(it, Ok(Sighting::Ahead | Sighting::Conflicts))))
        .count()
        .await
}

async fn write(path: PathBuf, seal: &FinalityCertificate) -> bool {
    let json = serde_json::to_vec(seal).expect("it is plain data");
    let written = blocking(move || crate::data::write(&path, &json)).await;
    written.inspect_err(|error| tracing::warn!(%error, "cannot write a seal down")).is_ok()
}

pub async fn run(api: Weak<Api>, peers: Client, data: PathBuf) {
    tokio::join!(
        await_seals(&api, &peers, &data),
        tell_of_halt(&api, &peers, &data),
        show_own_seal(&api, &peers)
    );
}

/// Writes the halt down, and keeps telling the operator and the peers.
async fn tell_of_halt(api: &Weak<Api>, peers: &Client, data: &Path) -> Option<()> {
    let mut halted = api.upgrade()?.validator.consensus().halted_on();
    let seal = halted.wait_for(Option::is_some).await.ok()?.clone()?;
    let (mut is_written, mut pause) = (false, PAUSE);
    loop {
        is_written = is_written || write(data.join(HALTED), &seal).await;
        let reason = api.upgrade()?.halt_reason()?;
        tracing::error!("{reason}");
        // A peer may have either history.
        for seal in own_seal(api).await.iter().chain([&seal]) {
            spread(peers, seal).await;
        }
        sleep(pause).await;
        pause = LONGEST_PAUSE.min(pause * 4);
    }
}

/// Judges a seal that was ahead at each look, until this validator has passed it.
async fn await_seals(api: &Weak<Api>, peers: &Client, data: &Path) -> Option<()> {
    let mut ahead = api.upgrade()?.halt.ahead.subscribe();
    let (own, folder) = (peers.validator_set().clone(), data.to_owned());
    let mut on_disk = blocking(move || read(&folder, AWAITED, &own)).await;
    api.upgrade()?
        .halt
        .ahead
        .send_if_modified(|kept| kept.is_none().then(|| kept.clone_from(&on_disk)).is_some());
    let (path, mut still) = (data.join(AWAITED), 0_u32);
    loop {
        let seal = ahead.wait_for(Option::is_some).await.ok()?.clone()?;
        let api = api.upgrade()?;
        let (height, sighting) = (api.validator.state().height(), api.heed(&seal).await);
        if sighting != Sighting::Ahead {
            api.halt.ahead.send_if_modified(|kept| kept.take_if(|it| *it == seal).is_some());
            if let Some(path) = on_disk.take().map(|_| path.clone()) {
                _ = blocking(move || crate::data::remove(&path)).await;
            }
        } else if api.newest_that(PAUSE, |newest| newest.header.height > height).await.is_none() {
            if on_disk.as_ref() != Some(&seal) && write(path.clone(), &seal).await {
                on_disk = Some(seal.clone());
            }
            still += 1;
            // Peers are asked ever more seldom.
            if still >= STILL_PAUSES && still.is_power_of_two() {
                let is_lost =
                    spread(peers, &seal).await >= peers.validator_set().thresholds().quorum();
                api.halt.is_lost.fetch_or(is_lost, Relaxed);
                api.halt_reason().inspect(|reason| tracing::error!("{reason}"));
            }
            continue;
        }
        still = 0;
        api.halt.is_lost.store(false, Relaxed);
    }
}

/// That of the newest final relay block on this disk.
async fn own_seal(api: &Weak<Api>) -> Option<FinalityCertificate> {
    let validator = api.upgrade()?.validator.clone();
    // A start goes on from a snapshot, and its disk may have later blocks.
    let mut height = validator.state().height();
    while validator.consensus().header(height + 1).await.is_some() {
        height += 1;
    }
    Some(validator.consensus().block(height).await?.1.of_last())
}

/// The others may have been restored while this one was down, and be far ahead on another history.
async fn show_own_seal(api: &Weak<Api>, peers: &Client) -> Option<()> {
    let seal = own_seal(api).await?;
    while !peers.confirm_seal(&seal).await {
        api.upgrade()?;
        sleep(LONGEST_PAUSE / 10).await;
    }
    Some(())
}
