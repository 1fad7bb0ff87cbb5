//! An operator's whole part in a change of validators. Each step leaves a file in the new home, so
//! the command can be cut short anywhere and run again.

use super::endorse::Endorser;
use crate::{
    commands::{ceremony, init::Sockets},
    network::telling_outages,
    output::waiting,
    secrets,
};
use anyhow::{Context, bail, ensure};
use lattice_client::Client;
use lattice_files::{self as files, PUBLIC};
use lattice_node::{
    Config, Identity,
    ceremony::{Error, Outcome, Plan, Timeouts, attend, observe},
    keyfile, logs, read_genesis,
};
use lattice_protocol::{ChangeInfo, Digest, PhaseInfo, Proposal, Seed, ValidatorSet};
use lattice_relay::State;
use std::{
    fs,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::runtime::Runtime;

const PAUSE: Duration = Duration::from_secs(1);
const AFTER_LAPSE: &str = "--after-lapse";

#[derive(clap::Args)]
pub struct Join {
    /// The configuration of your validator in the present epoch, if you have one
    #[arg(long, value_name = "FILE", required_unless_present = "key")]
    config: Option<PathBuf>,
    /// The key file behind your card, if that is a new key
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The shared folder
    #[arg(long, value_name = "DIR")]
    folder: PathBuf,
    /// The plan's fingerprint. Compare it with the others by some other road than the folder
    #[arg(long, value_name = "FINGERPRINT")]
    plan: Digest,
    /// How many of the new validators may be absent when the present epoch closes [default: a tenth]
    #[arg(long, value_name = "N")]
    absent: Option<u16>,
    /// The new validator's folder [default: beside your key, named by the epoch and the plan]
    #[arg(long, value_name = "DIR")]
    home: Option<PathBuf>,
    /// Where to make the new data directory [default: HOME]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Seconds to wait for everybody at the ceremony, before carrying on with a quorum
    #[arg(long, default_value_t = 600)]
    wait_s: u64,
    #[command(flatten)]
    sockets: Sockets,
    /// The command starts itself again with this. It must not undo a withdrawal.
    #[arg(long, hide = true)]
    after_lapse: bool,
}

/// The present epoch, and what this operator asks of it.
struct Request {
    old: Client,
    endorser: Option<Endorser>,
    proposal: Proposal,
    absences: u16,
}

impl Join {
    pub fn run(mut self) -> anyhow::Result<()> {
        logs::init();
        let plan = Plan::load(&self.folder, self.plan)?;
        let follows = plan.follows();
        let follows =
            follows.context("that plan founds a new network; use `lattice ceremony attend`")?;
        self.sockets.behind_a_proxy = follows.default_api();
        let former = self.config.as_deref().map(Config::load).transpose()?;
        let old = former.as_ref().map(|config| read_genesis(&config.genesis)).transpose()?;
        ensure!(
            old.iter().all(|old| follows.follows(old)),
            "that plan follows genesis {}, and not your validator's with its keys",
            follows.predecessor
        );
        let former_key = former.as_ref().map(|config| config.keys.clone());
        let key = self.key.clone().or(former_key.clone()).context("a key is needed")?;
        let (seed, passphrase) = secrets::unlock_seed(&key)?;
        let endorsing = match former_key.filter(|former| *former != key) {
            Some(former) => secrets::unlock_seed(&former)?.0.identity(),
            None => seed.identity(),
        };
        let spare = plan.thresholds().size() - plan.thresholds().quorum();
        let absences = self.absent.unwrap_or(plan.thresholds().size() as u16 / 10);
        ensure!(
            usize::from(absences) <= spare,
            "the new epoch stops if more than {spare} are absent"
        );

        let name = format!("epoch-{}-{:.8}", follows.epoch, self.plan.to_string());
        let home = self.home.clone().unwrap_or_else(|| files::folder_of(&key).join(name));
        let is_member = plan.index_of(&seed.identity().public()).is_some();
        ensure!(is_member || self.key.is_none(), Error::NotInPlan);
        let charter = match is_member {
            true => self.attend(&plan, (&seed, passphrase.as_deref()), &home, absences)?,
            false => charter_of(self.watch(&plan)?, absences)?,
        };
        let old = old.or(charter.predecessor()).context("the plan's earlier keys are malformed")?;
        let endorser = old.index_of(&endorsing.public()).filter(|_| !self.after_lapse);
        let request = Request {
            endorser: endorser.map(|me| Endorser { me, key: endorsing }),
            proposal: charter.genesis().proposal().context("the ceremony has made no charter")?,
            old: match &former {
                Some(config) => config.client(old),
                None => Client::new(old),
            },
            absences,
        };
        let (runtime, path) = (Runtime::new()?, home.join("config.toml"));
        if !is_member {
            ensure!(request.endorser.is_some(), "your key is in neither epoch");
            let endorsing = telling_outages(&request.old, request.endorse());
            runtime.block_on(waiting(|| "endorsing the charter".into(), endorsing))?;
            println!(
                "you leave; keep your validator running until `lattice change status` lets it go"
            );
            return Ok(());
        }
        let keys = keyfile::read(&home.join("validator.key"), passphrase.as_deref())?;
        if path.exists() {
            ensure!(
                self.sockets.agree_with(&Config::load_with(&path, |_| None)?),
                "{} has another `listen` or `api` than you gave; change it there too",
                path.display()
            );
        } else {
            let adopted = async {
                tokio::select! {
                    adopted = request.adopted(&charter) => adopted,
                    running = request.running(&charter) => running,
                }
            };
            let adopted = telling_outages(&request.old, adopted);
            let adopted = waiting(|| "waiting for a quorum's endorsements".into(), adopted);
            let identity = Identity::new(runtime.block_on(adopted)?, Clone::clone(&keys))?;
            self.found(&home, &key, &identity, former)?;
        }
        let config = Config::load_with(&path, |_| None)?;
        let identity = Identity::new(read_genesis(&config.genesis)?, keys)?;
        runtime.spawn(request.stand_by(identity.validator_set.clone(), path));
        lattice_node::run_as(config, identity, Box::new(()))
    }

    fn attend(
        &self,
        plan: &Plan,
        (seed, passphrase): (&Seed, Option<&str>),
        home: &Path,
        absences: u16,
    ) -> anyhow::Result<Arc<ValidatorSet>> {
        let path = home.join("charter.json");
        if path.exists() {
            let charter = read_genesis(&path)?;
            let is_own = charter.genesis().nonce == plan.fingerprint()
                && keyfile::read::<lattice_protocol::ValidatorKeys>(
                    &home.join("validator.key"),
                    passphrase,
                )?
                .seed
                    == *seed;
            ensure!(
                is_own,
                "{} is for another plan or key, so give another --home",
                home.display()
            );
            return Ok(charter);
        }
        let taken = home.join("config.toml");
        ensure!(
            !taken.exists(),
            "{} is another validator's, so give another --home",
            taken.display()
        );
        let timeout =
            Timeouts { for_all: Duration::from_secs(self.wait_s), for_quorum: Duration::MAX };
        let (outcome, keys) = attend(plan, seed, (&self.folder, &home.join("notebook")), timeout)?;
        ceremony::keep_keys(home, &keys, passphrase)?;
        let charter = charter_of(outcome, absences)?;
        files::replace(&path, charter.genesis().to_json().as_bytes(), PUBLIC)?;
        Ok(charter)
    }

    fn watch(&self, plan: &Plan) -> anyhow::Result<Outcome> {
        eprintln!(
            "your key is not in the plan, so this only endorses it once its ceremony has ended"
        );
        loop {
            match observe(plan, &self.folder) {
                Err(Error::Unfinished(_)) => std::thread::sleep(PAUSE),
                outcome => return Ok(outcome?),
            }
        }
    }

    fn found(
        self,
        home: &Path,
        key: &Path,
        identity: &Identity,
        former: Option<Config>,
    ) -> anyhow::Result<()> {
        // A lapsed successor's directory is no other's.
        let name = format!("data-{:.8}", identity.validator_set.hash().to_string());
        let data = self.data.map(|folder| std::path::absolute(folder.join(&name))).transpose()?;
        let own = self.sockets.or_like(former.as_ref())?.config(identity, None)?;
        let mut config = Config { data: data.unwrap_or(name.into()), ..own };
        if let Some(Config { checkers, threads, reads_per_second, compiled, .. }) = former {
            let compiled = compiled.map(std::path::absolute).transpose()?;
            config = Config { checkers, threads, reads_per_second, compiled, ..config };
        }
        _ = fs::remove_file(home.join(&config.genesis));
        let path = lattice_node::found_successor(home, key, identity, &config)?;
        let (me, hash, path) = (identity.me, identity.validator_set.hash(), path.display());
        println!("validator {me} of genesis {hash} starts now, with the configuration {path}");
        Ok(())
    }
}

fn charter_of(outcome: Outcome, absences: u16) -> anyhow::Result<Arc<ValidatorSet>> {
    let missed = &outcome.revealed;
    ensure!(
        missed.len() <= absences.into(),
        "the new validators {missed:?} missed the ceremony, so their beacon shares are public; hold \
         another with a new plan, or go on with --absent {}",
        missed.len()
    );
    Ok(ValidatorSet::new(outcome.genesis)?)
}

impl Request {
    async fn endorse(&self) -> anyhow::Result<()> {
        if let Some(endorser) = &self.endorser {
            endorser.endorse(&self.old, Some(self.proposal), self.absences).await?;
        }
        let closed = self.old.polling().change(None, |info| self.outcome(&info)).await;
        closed.ok().flatten().transpose().map(drop).map_err(too_late)
    }

    /// The adopted genesis hash, or as an error that of a rival for which the epoch has closed.
    fn outcome(&self, info: &ChangeInfo) -> Option<Result<Digest, Digest>> {
        match info.phase.successor()? {
            (charter, hash) if charter == self.proposal.charter => Some(Ok(hash)),
            (_, rival) => matches!(info.phase, PhaseInfo::Closed { .. }).then_some(Err(rival)),
        }
    }

    /// Endorses the charter, and waits for the genesis that its adoption makes of it.
    async fn adopted(&self, charter: &ValidatorSet) -> anyhow::Result<Arc<ValidatorSet>> {
        self.endorse().await?;
        let new = loop {
            let hash = self.old.wait_change(|info| self.outcome(&info)).await.map_err(too_late)?;
            match self.old.opened(charter.genesis(), hash).await {
                Ok(genesis) => break ValidatorSet::new(genesis)?,
                Err(error) => eprintln!("cannot fetch the opening yet: {error}"),
            }
            tokio::time::sleep(PAUSE).await;
        };
        if let Err(why) = State::genesis(&new) {
            // Or it would be adopted again and again, and pause chain updates each time.
            if let Some(endorser) = &self.endorser {
                endorser.endorse(&self.old, None, 0).await?;
            }
            bail!("the network does not fit that plan, whose adoption will lapse: {why}");
        }
        Ok(new)
    }

    /// The same genesis for one who comes so late that the old validators are gone.
    async fn running(&self, charter: &ValidatorSet) -> anyhow::Result<Arc<ValidatorSet>> {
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
    async fn stand_by(self, new: Arc<ValidatorSet>, config: PathBuf) {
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
            let path = config.display();
            return println!(
                "the old epoch has closed; from now on `lattice validator --config {path}` will do"
            );
        }
        eprintln!("the adoption has lapsed; another follows if the endorsements stand");
        logs::flush();
        let again =
            fs::remove_file(&config).and_then(|()| std::env::current_exe()).map(|program| {
                let arguments = std::env::args_os().skip(1).filter(|it| it != AFTER_LAPSE);
                std::process::Command::new(program).args(arguments).arg(AFTER_LAPSE).exec()
            });
        let (Ok(error) | Err(error)) = again;
        eprintln!("error: cannot begin anew: {error}");
        std::process::exit(1);
    }
}

fn too_late(rival: Digest) -> anyhow::Error {
    anyhow::anyhow!("that plan is stale: its predecessor has closed for the genesis {rival}")
}
