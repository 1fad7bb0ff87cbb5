//! What an operator asks of the present epoch, from its endorsement until the closing.

use anyhow::{Context, anyhow};
use lattice_client::Client;
use lattice_node::logs;
use lattice_protocol::{ChangeInfo, Digest, PhaseInfo, Proposal, ValidatorSet};
use lattice_relay::State;
use lattice_service::{Endorser, Phase, fit};
use std::{fs, os::unix::process::CommandExt, path::PathBuf, sync::Arc, time::Duration};

const PAUSE: Duration = Duration::from_secs(1);
/// The old validators may be gone for good.
const WITHDRAWAL_TIME: Duration = Duration::from_secs(30);
const AFTER_LAPSE: &str = "--after-lapse";
/// The configuration waits under this name for the next adoption, since its operator may have edited it.
pub const LAPSED: &str = "config.lapsed.toml";

pub struct Request {
    pub old: Client,
    pub endorser: Option<Endorser>,
    /// It has endorsed before a lapse. To do so again could undo its operator's withdrawal.
    pub has_endorsed: bool,
    pub proposal: Proposal,
    pub absences: u16,
    /// Its path at the start. The system forgets that if the program is installed anew.
    pub program: PathBuf,
}

impl Request {
    /// Endorses the charter, unless the chains are known not to fit it.
    pub async fn propose(&self, charter: &ValidatorSet) -> anyhow::Result<()> {
        if self.endorser.is_some() && !self.has_endorsed {
            fit::check(&self.old, charter).await?;
        }
        self.endorse().await
    }

    async fn endorse(&self) -> anyhow::Result<()> {
        if let Some(endorser) = self.endorser.as_ref().filter(|_| !self.has_endorsed) {
            endorser.endorse(&self.old, Some(self.proposal), self.absences).await?;
        }
        let closed = self.old.polling().change(None, |info| self.outcome(&info)).await;
        closed.ok().flatten().transpose().map(drop).map_err(too_late)
    }

    /// For a command that gives up. The plan would else be adopted again and again, and pause chain
    /// updates each time.
    pub async fn withdraw(&self) {
        let Some(endorser) = &self.endorser else { return };
        let withdrawing = endorser.withdraw_from(&self.old, self.proposal);
        match tokio::time::timeout(WITHDRAWAL_TIME, withdrawing).await {
            Ok(Ok(Phase::Closed)) => {}
            Ok(Ok(_)) => eprintln!("your validator no longer endorses that plan"),
            _ => eprintln!("your endorsement may still stand; see `lattice change withdraw`"),
        }
    }

    /// The adopted genesis hash, or as an error that of a rival for which the epoch has closed.
    fn outcome(&self, info: &ChangeInfo) -> Option<Result<Digest, Digest>> {
        match info.phase.successor()? {
            (charter, hash) if charter == self.proposal.charter => Some(Ok(hash)),
            (_, rival) => matches!(info.phase, PhaseInfo::Closed { .. }).then_some(Err(rival)),
        }
    }

    /// Endorses the charter, and waits for the genesis that its adoption makes of it.
    pub async fn adopted(&self, charter: &ValidatorSet) -> anyhow::Result<Arc<ValidatorSet>> {
        self.propose(charter).await?;
        let new = loop {
            let hash = self.old.wait_change(|info| self.outcome(&info)).await.map_err(too_late)?;
            match self.old.opened(charter.genesis(), hash).await {
                Ok(genesis) => break ValidatorSet::new(genesis)?,
                Err(error) => eprintln!("cannot fetch the opening yet: {error}"),
            }
            tokio::time::sleep(PAUSE).await;
        };
        State::genesis(&new)
            .context("the network does not fit that plan, whose adoption will lapse")?;
        Ok(new)
    }

    /// The same genesis for one who comes so late that the old validators are gone.
    pub async fn running(&self, charter: &ValidatorSet) -> anyhow::Result<Arc<ValidatorSet>> {
        loop {
            let heir = self.old.wait_heir(charter).await;
            let hash = heir.validator_set().hash();
            match self.old.opened_by(Some(&heir), charter.genesis(), hash).await {
                Ok(genesis) => return Ok(ValidatorSet::new(genesis)?),
                Err(error) => eprintln!("cannot fetch the opening yet: {error}"),
            }
        }
    }

    /// Runs beside the new validator until the old epoch has closed. If the adoption lapses instead,
    /// the command begins anew, and waits for the next.
    pub async fn stand_by(self: Arc<Self>, new: Arc<ValidatorSet>, config: PathBuf) {
        let since = new.opening().map_or(0, |opening| opening.height);
        let has_lapsed = |info: ChangeInfo| match info.phase.successor() {
            Some((_, hash)) if hash == new.hash() => {
                matches!(info.phase, PhaseInfo::Closed { .. }).then_some(false)
            }
            _ => (info.height >= since).then_some(true),
        };
        let lapse = async {
            let _ = self.endorse().await;
            self.old.wait_change(has_lapsed).await
        };
        // Retired keys may say anything, and must not stop an epoch that has seen their closing.
        let closing = async {
            while !new.is_linked() {
                tokio::time::sleep(PAUSE).await;
            }
            false
        };
        let rival = async { self.old.wait_heir(&new).await.validator_set().hash() != new.hash() };
        if !tokio::select!(it = lapse => it, it = rival => it, it = closing => it)
            || new.is_linked()
        {
            let home = lattice_files::folder_of(&config).display();
            return println!("the old epoch has closed; from now on `lattice run {home}` will do");
        }
        eprintln!("the adoption has lapsed; another follows if the endorsements stand");
        logs::flush();
        let again = fs::rename(&config, config.with_file_name(LAPSED)).map(|()| {
            let arguments = std::env::args_os().skip(1).filter(|it| it != AFTER_LAPSE);
            std::process::Command::new(&self.program).args(arguments).arg(AFTER_LAPSE).exec()
        });
        let (Ok(error) | Err(error)) = again;
        eprintln!("error: cannot begin anew: {error}");
        self.withdraw().await;
        std::process::exit(1);
    }
}

fn too_late(rival: Digest) -> anyhow::Error {
    anyhow!("that plan is stale: its predecessor has closed for the genesis {rival}")
}
