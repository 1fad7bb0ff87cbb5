//! R17: a validator whose epoch has served its time ends by itself, and frees its disk.
//!
//! All that it owed has expired by then. It stays until a quorum of the next epoch has copied what never
//! expires, and also leaves that in one small file.
//!
//! One that was down when the others ended has no quorum to tell it the time. It asks the next epoch.
//! One that cannot ask, or does not know whom, waits until the next epoch brings it a discharge.

use crate::{api::Heirlooms, data::DataDir, moves, words::may_switch_off};
use lattice_client::{Client, blocking};
use lattice_files as files;
use lattice_protocol::Digest;
use lattice_validator::Handle;
use std::{
    path::{Path, PathBuf},
    time::Duration,
};
use tokio::time::sleep;

const PAUSE: Duration = Duration::from_secs(1);
/// A validator that is behind needs a quorum to learn that it may end. So all stay for an hour more.
const LINGER_SHARE: u64 = 24;
const LEAST_LINGER_MS: u64 = 60_000;
/// Holds the hash of a successor that has its copies. That one may retire first, and cannot be asked then.
pub(crate) const COPIED: &str = "copied-by";

/// Holds the hash of this epoch, once a quorum of the next has let it go.
pub(crate) const DISCHARGED: &str = "discharged";

pub(crate) fn note_discharge(data: &Path, genesis: Digest) -> std::io::Result<()> {
    crate::data::write(&data.join(DISCHARGED), format!("{genesis}\n").as_bytes())
}

async fn is_discharged(validator: &Handle, data: &Path) -> bool {
    names(data.join(DISCHARGED), validator.validator_set().hash()).await
}

async fn names(note: PathBuf, hash: Digest) -> bool {
    blocking(move || files::read_text(&note)).await.is_ok_and(|it| it == format!("{hash}\n"))
}

/// It names its epoch, so that a copy in another's directory retires nothing.
pub fn mark_of_retirement(data: &Path, genesis: Digest) -> PathBuf {
    data.join(format!("retired.{genesis}.json"))
}

/// A client of the next epoch, if this one has closed and that one gives its genesis.
async fn find_heir(validator: &Handle, data: &Path) -> Option<Client> {
    let kept = Some(data.join(moves::LATER_FILE));
    moves::find_heir(validator.validator_set(), &validator.state(), kept).await
}

/// Returns once this validator has no quorum, and a third and one of the next epoch say that all which
/// this one kept has had its life. Those who have a quorum go by their own relay chain, and end together.
async fn wait_until_left_behind(validator: &Handle, data: &Path) {
    loop {
        let height = validator.state().height();
        sleep(linger(validator)).await;
        if validator.state().height() == height
            && (is_discharged(validator, data).await || is_outlived(validator, data).await)
        {
            return;
        }
    }
}

async fn is_outlived(validator: &Handle, data: &Path) -> bool {
    let Some(heir) = find_heir(validator, data).await else { return false };
    let ask = |at| heir.get::<Option<Digest>>(at, "/v1/change/earlier");
    heir.learn_locations().await && heir.agreed(heir.certain(), ask).await == Ok(None)
}

pub(crate) fn linger(validator: &Handle) -> Duration {
    let retention_ms = validator.validator_set().params().retention_ms;
    Duration::from_millis((retention_ms / LINGER_SHARE).max(LEAST_LINGER_MS))
}

/// Returns once the next epoch needs nothing of this one for good.
async fn wait_until_copied(validator: &Handle, data: &Path, is_due: impl Fn() -> bool) {
    let (mut heir, mut overdue) = (None, 0_u64);
    loop {
        sleep(2 * PAUSE).await;
        if is_discharged(validator, data).await {
            return;
        }
        let Some(successor) = validator.state().moved_to() else { continue };
        let (path, text) = (data.join(COPIED), format!("{successor}\n"));
        if names(path.clone(), successor).await {
            return;
        }
        if heir.is_none() {
            heir = find_heir(validator, data).await;
        }
        if let Some(heir) = &heir
            && heir.learn_locations().await
            && heir.has_inherited().await
        {
            // Without the note it only asks again after a restart.
            _ = blocking(move || crate::data::write(&path, text.as_bytes())).await;
            return;
        }
        overdue += u64::from(is_due());
        if overdue % 300 == 1 {
            tracing::warn!("this epoch cannot retire until the next has copied its last proofs");
        }
    }
}

/// Returns once the validator may stop for good.
pub(crate) async fn wait(validator: &Handle, data: &Path) {
    let validator_set = validator.validator_set();
    let is_due = || {
        let state = validator.state();
        state.moved_to().is_some()
            && may_switch_off(validator_set, &state.change_info(validator_set))
    };
    wait_until_copied(validator, data, is_due).await;
    let with_the_others = async {
        loop {
            // The receipt may never have come.
            if (is_due() || is_discharged(validator, data).await)
                && let Some(json) = Heirlooms::bequest(validator, data).await
            {
                sleep(linger(validator)).await;
                return json;
            }
            sleep(PAUSE).await;
        }
    };
    let json = tokio::select! {
        json = with_the_others => json,
        // It may have missed the last proofs, and a quorum of the next epoch has them all.
        () = wait_until_left_behind(validator, data) => {
            Heirlooms::bequest(validator, data).await.unwrap_or_else(|| b"{}".into())
        }
    };
    loop {
        let (path, json) = (mark_of_retirement(data, validator_set.hash()), json.clone());
        match blocking(move || crate::data::write(&path, &json)).await {
            Ok(()) => return,
            Err(error) => tracing::warn!(%error, "cannot note that this epoch has retired"),
        }
        sleep(60 * PAUSE).await;
    }
}

/// Deletes the validator's data if its epoch has retired, and says whether it has.
pub(crate) fn finish(directory: &DataDir, data: &Path, genesis: Digest) -> std::io::Result<bool> {
    let has_retired = mark_of_retirement(data, genesis).try_exists()?;
    if has_retired {
        directory.clear_own()?;
        tracing::info!("the epoch of {} has retired, and its data is deleted", data.display());
    }
    Ok(has_retired)
}
