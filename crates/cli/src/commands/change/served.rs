//! `lattice change join` for an operator that runs a service. It only attends, and the service does the rest.

use super::join::{Join, charter_of, lock};
use crate::secrets;
use anyhow::{Context, ensure};
use lattice_files::{self as files, PUBLIC};
use lattice_node::ceremony::{Error, Plan};
use lattice_service::{Ceremony, Layout};

impl Join {
    pub(super) fn hand_to_service(&self, plan: &Plan, layout: &Layout) -> anyhow::Result<()> {
        let (follows, live) =
            (plan.follows().context("it follows nothing")?, layout.newest_genesis()?);
        ensure!(
            follows.follows(&live) || live.genesis().nonce == plan.fingerprint(),
            "that plan follows genesis {}, and your service is at {}",
            follows.predecessor,
            live.hash()
        );
        let key = self.key.clone().map_or_else(|| layout.newest_config().map(|it| it.keys), Ok)?;
        let (seed, passphrase) = secrets::unlock_seed(&key)?;
        let me = plan.index_of(&seed.identity().public()).map(usize::from);
        ensure!(me.is_some() || self.key.is_none(), Error::NotInPlan);
        ensure!(
            me.is_none_or(|me| follows.places[me].0 == plan.cards()[me].address),
            "that plan gives you other ports, and a service keeps its two; plan with --keep-ports"
        );
        let absences = self.absences(plan)?;
        let folder = Ceremony::folder_for(plan.fingerprint());
        let home = layout.folder.join(&folder);
        let _alone = lock(&home)?;
        if me.is_some() {
            self.attend(plan, (&seed, passphrase.as_deref()), &home, absences)?;
        } else {
            let json = charter_of(self.watch(plan)?, absences)?.genesis().to_json();
            files::replace(&home.join("charter.json"), json.as_bytes(), PUBLIC)?;
            layout.note_leaving(true)?;
        }
        layout.note_ceremony(&Ceremony { folder, absences })?;
        println!("your service does the rest; `lattice change status` shows how far it has come");
        Ok(())
    }
}
