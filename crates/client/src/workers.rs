//! Finds out whether this validator or gateway can run any rules at all.

use lattice_sandbox::Sandbox;
use std::{convert::Infallible, time::Duration};

/// However many runs a chain makes fail, it causes no more examinations than this allows.
const PAUSE: Duration = Duration::from_secs(2);

/// Why it can check no block, if it cannot.
pub fn fault() -> Option<String> {
    Some(Sandbox::own()?.fault()?.to_string())
}

/// Keeps [`fault`] true.
pub async fn watch() -> Infallible {
    loop {
        tokio::time::sleep(PAUSE).await;
        let Some(sandbox) = Sandbox::own().filter(Sandbox::is_in_doubt) else { continue };
        let before = fault();
        _ = tokio::task::spawn_blocking(move || sandbox.examine()).await;
        match (before, fault()) {
            (None, Some(why)) => tracing::error!(why, "no worker runs, so no block can be checked"),
            (Some(_), None) => tracing::info!("workers run again"),
            _ => {}
        }
    }
}
