//! R17: a validator whose epoch has served its time ends by itself, and frees its disk.
//!
//! All that it owed has expired by then. What never expires has been fetched by the next epoch, and is
//! also left in one small file, in case it has not.
//!
//! One that is down when the others end never learns of it. Its operator must stop it and delete
//! its data.

use crate::{api::Heirlooms, data::DataDir, words::may_switch_off};
use lattice_client::blocking;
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

/// It names its epoch, so that a copy in another's directory retires nothing.
fn mark(data: &Path, genesis: Digest) -> PathBuf {
    data.join(format!("retired.{genesis}.json"))
}

/// Returns once the validator may stop for good.
pub(crate) async fn wait(validator: &Handle, data: &Path) {
    let validator_set = validator.validator_set();
    let is_due = || {
        let state = validator.state();
        state.moved_to().is_some()
            && may_switch_off(validator_set, &state.change_info(validator_set))
    };
    let json = loop {
        if is_due()
            && let Some(json) = Heirlooms::bequest(validator, data).await
        {
            break json;
        }
        sleep(PAUSE).await;
    };
    let linger_ms = (validator_set.params().retention_ms / LINGER_SHARE).max(LEAST_LINGER_MS);
    sleep(Duration::from_millis(linger_ms)).await;
    loop {
        let (path, json) = (mark(data, validator_set.hash()), json.clone());
        match blocking(move || files::replace(&path, &json, files::PUBLIC)).await {
            Ok(()) => return,
            Err(error) => tracing::warn!(%error, "cannot note that this epoch has retired"),
        }
        sleep(60 * PAUSE).await;
    }
}

/// Deletes the validator's data if its epoch has retired, and says whether it has.
pub(crate) fn finish(directory: &DataDir, data: &Path, genesis: Digest) -> std::io::Result<bool> {
    let has_retired = mark(data, genesis).try_exists()?;
    if has_retired {
        directory.clear_own()?;
        tracing::info!("the epoch of {} has retired, and its data is deleted", data.display());
    }
    Ok(has_retired)
}
