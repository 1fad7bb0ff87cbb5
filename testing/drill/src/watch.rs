//! A drill that is shown as a devnet is, to be watched in the explorer.

use crate::{Report, Run, Scenario, audit::Evidence};
use anyhow::Result;
use lattice_devnet::{Folder, Options, say};
use std::collections::BTreeMap;

/// Plays a scenario on a new network, and leaves that up until SIGINT or SIGTERM.
pub async fn watch(options: Options, scenario: Scenario) -> Result<()> {
    let stop = lattice_node::stop_signal()?;
    let folder = Folder::open(&options)?;
    let dir = tempfile::Builder::new().prefix("scenario-").tempdir_in(&folder.site.root)?;
    let show = async {
        let mut run = Run::start(scenario, dir.path(), None, options.tuning).await?;
        folder.announce(&run.net.site, &run.net.validator_set, &run.net.fleet, &BTreeMap::new())?;
        let records = [run.play().await?];
        say(Report::new(&Evidence::new(&records).expect("there is a record")).to_string());
        say("The network stays up until Ctrl-C.".into());
        std::future::pending().await
    };
    tokio::select! {
        failure = show => failure,
        () = stop => Ok(()),
    }
}
