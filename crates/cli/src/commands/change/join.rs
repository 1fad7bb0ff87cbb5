//! An operator's whole part in a change of validators. Each step leaves a file in the new home, so
//! the command can be cut short anywhere and run again.

use super::{
    home,
    request::{LAPSED, Request},
};
use crate::{
    commands::{ceremony, init::Sockets},
    network::telling_outages,
    output::waiting,
    secrets,
};
use anyhow::{Context, ensure};
use lattice_client::Client;
use lattice_files::{self as files, PUBLIC};
use lattice_node::{
    Config, Identity,
    ceremony::{Error, Outcome, Plan, Timeouts, attend, observe},
    keyfile, logs, note_of_endorsing, read_genesis, read_predecessor,
};
use lattice_protocol::{Digest, Seed, ValidatorSet};
use lattice_service::{Endorser, Layout};
use std::{
    fs, io,
    net::TcpListener,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::runtime::Runtime;

const PAUSE: Duration = Duration::from_secs(1);
const DYING_TIME: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Join {
    /// The configuration of your validator in the present epoch, if you have one
    #[arg(long, value_name = "FILE", required_unless_present = "key")]
    config: Option<PathBuf>,
    /// The key file behind your card, if that is a new key
    #[arg(long, value_name = "FILE")]
    pub(super) key: Option<PathBuf>,
    /// The shared folder
    #[arg(long, value_name = "DIR")]
    folder: PathBuf,
    /// The plan's fingerprint. Compare it with the others by some other road than the folder
    #[arg(long, value_name = "FINGERPRINT")]
    plan: Digest,
    /// How many of the new validators may be absent when the present epoch closes [default: a tenth]
    #[arg(long, value_name = "N")]
    absent: Option<u16>,
    /// The new validator's folder [default: beside your present validator's folder, or else beside your key]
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

impl Join {
    pub fn run(mut self) -> anyhow::Result<()> {
        logs::init();
        let program = std::env::current_exe()?;
        let plan = Plan::load(&self.folder, self.plan)?;
        let follows = plan.follows();
        let follows =
            follows.context("that plan founds a new network; use `lattice ceremony attend`")?;
        self.sockets.behind_a_proxy = follows.default_api();
        let layout = self.config.as_deref().map(Layout::around).transpose()?;
        if let Some(layout) = layout.filter(Layout::is_served) {
            return self.hand_to_service(&plan, &layout);
        }
        let former = self.config.as_deref().map(Config::load).transpose()?;
        let old = former.as_ref().map(|config| read_predecessor(&config.genesis)).transpose()?;
        ensure!(
            old.iter().all(|old| follows.follows(old)),
            "that plan follows genesis {}, and not your validator's with its keys",
            follows.predecessor
        );
        let former_key = former.as_ref().map(|config| config.keys.clone());
        let key = self.key.clone().or(former_key.clone()).context("a key is needed")?;
        let (seed, passphrase) = secrets::unlock_seed(&key)?;
        let endorsing = match former_key.clone().filter(|former| *former != key) {
            Some(former) => secrets::unlock_seed(&former)?.0.identity(),
            None => seed.identity(),
        };
        let absences = self.absences(&plan)?;

        let name = format!("epoch-{}-{:.8}", follows.epoch, self.plan.to_string());
        let home = match (&self.home, &former_key) {
            (Some(home), _) => home.clone(),
            (None, Some(former)) => home::beside(&files::folder_of(former).canonicalize()?, &name),
            (None, None) => files::folder_of(&key).join(name),
        };
        let is_member = plan.index_of(&seed.identity().public()).is_some();
        ensure!(is_member || self.key.is_none(), Error::NotInPlan);
        if is_member && home.join("config.toml").exists() {
            // Before the lock, or its refusal would have a validator stopped in vain.
            self.load(&home.join("config.toml"))?;
        }
        let _alone = is_member.then(|| lock(&home)).transpose()?;
        let charter = match is_member {
            true => self.attend(&plan, (&seed, passphrase.as_deref()), &home, absences)?,
            false => charter_of(self.watch(&plan)?, absences)?,
        };
        let old = old.or(charter.predecessor()).context("the plan's earlier keys are malformed")?;
        let endorser = old.index_of(&endorsing.public());
        let note = note_of_endorsing(former_key.as_ref().unwrap_or(&key), &old);
        let request = Arc::new(Request {
            program,
            has_endorsed: self.after_lapse,
            endorser: endorser.map(|me| Endorser::new(me, endorsing, note)),
            proposal: charter.genesis().proposal().context("the ceremony has made no charter")?,
            old: match &former {
                Some(config) => config.client(old),
                None => Client::new(old),
            },
            absences,
        });
        let runtime = Runtime::new()?;
        if !is_member {
            ensure!(request.endorser.is_some(), "your key is in neither epoch");
            let endorsing = telling_outages(&request.old, request.propose(&charter));
            let endorsed = runtime.block_on(waiting(|| "endorsing the charter".into(), endorsing));
            endorsed.inspect_err(|_| runtime.block_on(request.withdraw()))?;
            println!(
                "you leave; keep your validator running until `lattice change status` lets it go"
            );
            return Ok(());
        }
        let keys = keyfile::read(&home.join("validator.key"), passphrase.as_deref())?;
        let chartered = Identity::new(charter, keys)?;
        let config = self.configure(&home, &chartered, former);
        // An endorsement that this run has not given may be that of another which still runs.
        let may_have_endorsed = config.is_ok() || self.after_lapse;
        let served =
            config.and_then(|it| self.serve(&runtime, &request, (&home, &key), chartered, it));
        // That ends the task which endorses.
        runtime.shutdown_background();
        if served.is_err() && may_have_endorsed {
            Runtime::new()?.block_on(request.withdraw());
        }
        served
    }

    pub(super) fn absences(&self, plan: &Plan) -> anyhow::Result<u16> {
        let spare = plan.thresholds().size() - plan.thresholds().quorum();
        let absences = self.absent.unwrap_or(plan.thresholds().size() as u16 / 10);
        ensure!(
            usize::from(absences) <= spare,
            "the new epoch stops if more than {spare} are absent"
        );
        Ok(absences)
    }

    fn load(&self, path: &Path) -> anyhow::Result<Config> {
        let config = Config::load_with(path, |_| None)?;
        if !self.after_lapse {
            self.sockets
                .expect_in((path, &config), self.data.as_deref().zip(config.data.parent()))?;
        }
        Ok(config)
    }

    /// The new validator's configuration, once its ports are seen to be free.
    fn configure(
        &self,
        home: &Path,
        chartered: &Identity,
        former: Option<Config>,
    ) -> anyhow::Result<Config> {
        let (path, lapsed) = (home.join("config.toml"), home.join(LAPSED));
        let mut config;
        if path.exists() {
            config = self.load(&path)?;
        } else if lapsed.exists() {
            self.load(&lapsed)?;
            config = Config::as_spelled(&lapsed)?;
            config.genesis = "genesis.json".into();
        } else {
            config = self.sockets.clone().or_like(former.as_ref())?.config(chartered, None)?;
            if let Some(former) = former {
                let Config { checkers, threads, reads_per_second, compiled, untaken_mib, .. } =
                    former;
                let compiled = compiled.map(std::path::absolute).transpose()?;
                config =
                    Config { checkers, threads, reads_per_second, compiled, untaken_mib, ..config };
            }
        }
        let listeners = [config.listen, config.api].map(|address| {
            once_free(|| TcpListener::bind(address)).with_context(|| {
                format!(
                    "the new validator cannot listen on {address}. If a validator of an earlier \
                     epoch has that port, leave it running, and plan again with another card"
                )
            })
        });
        listeners.into_iter().try_for_each(|it| it.map(drop)).map(|()| config)
    }

    /// Endorses the charter, founds the new validator once that is adopted, and runs it.
    fn serve(
        &self,
        runtime: &Runtime,
        request: &Arc<Request>,
        (home, key): (&Path, &Path),
        Identity { validator_set: charter, keys, .. }: Identity,
        config: Config,
    ) -> anyhow::Result<()> {
        let path = home.join("config.toml");
        if !path.exists() {
            let adopted = async {
                tokio::select! {
                    adopted = request.adopted(&charter) => adopted,
                    running = request.running(&charter) => running,
                }
            };
            let adopted = telling_outages(&request.old, adopted);
            let adopted = waiting(|| "waiting for a quorum's endorsements".into(), adopted);
            let identity = Identity::new(runtime.block_on(adopted)?, keys.clone())?;
            self.found(home, key, &identity, config)?;
        }
        // The variables for files and addresses are the old validator's.
        let is_shared = |name: &str| Config::own_variables().all(|own| own != name);
        let config =
            Config::load_with(&path, |name| std::env::var(name).ok().filter(|_| is_shared(name)))?;
        let identity = Identity::new(read_genesis(&config.genesis)?, keys)?;
        runtime.spawn(request.clone().stand_by(identity.validator_set.clone(), path));
        lattice_node::run_as(config, identity, Box::new(()))
    }

    pub(super) fn attend(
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

    pub(super) fn watch(&self, plan: &Plan) -> anyhow::Result<Outcome> {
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
        &self,
        home: &Path,
        key: &Path,
        identity: &Identity,
        config: Config,
    ) -> anyhow::Result<()> {
        // A lapsed successor's directory is no other's.
        let name = format!("data-{:.8}", identity.validator_set.hash().to_string());
        let data =
            self.data.as_ref().map(|folder| std::path::absolute(folder.join(&name))).transpose()?;
        let is_ours =
            config.data.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"data-"));
        let on_the_same_disk = match home.join(LAPSED).exists() {
            true if is_ours => config.data.with_file_name(name),
            true => config.data.join(name),
            false => name.into(),
        };
        let config = Config { data: data.unwrap_or(on_the_same_disk), ..config };
        _ = fs::remove_file(home.join(&config.genesis));
        let (me, hash) = (identity.me, identity.validator_set.hash());
        let witness = self.folder.join(format!("{}/founded-{me}-{hash}", self.plan));
        let path = lattice_node::found_successor(home, (key, Some(&witness)), identity, &config)?;
        let path = path.display();
        println!("validator {me} of genesis {hash} starts now, with the configuration {path}");
        Ok(())
    }
}

fn is_taken(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::AddrInUse | io::ErrorKind::WouldBlock)
}

/// A run that was killed holds its lock and its ports until the system has ended all its threads.
fn once_free<T>(take: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let began = Instant::now();
    loop {
        match take() {
            Err(error) if is_taken(&error) && began.elapsed() < DYING_TIME => {
                std::thread::sleep(PAUSE / 50)
            }
            taken => return taken,
        }
    }
}

/// Two runs would both wait for the adoption, and the later would undo what the first has founded.
pub(super) fn lock(home: &Path) -> anyhow::Result<fs::File> {
    let shown = home.display();
    files::make_folder(home)
        .with_context(|| format!("cannot make {shown}; give another --home"))?;
    let folder = fs::File::open(home)?;
    let is_free = !once_free(|| Ok(folder.try_lock()?)).is_err_and(|it| is_taken(&it));
    ensure!(is_free, "another `lattice change join` is using {shown}; stop it first");
    Ok(folder)
}

pub(super) fn charter_of(outcome: Outcome, absences: u16) -> anyhow::Result<Arc<ValidatorSet>> {
    let missed = &outcome.revealed;
    ensure!(
        missed.len() <= absences.into(),
        "the new validators {missed:?} missed the ceremony, so their beacon shares are public; hold \
         another with a new plan, or go on with --absent {}",
        missed.len()
    );
    Ok(ValidatorSet::new(outcome.genesis)?)
}
