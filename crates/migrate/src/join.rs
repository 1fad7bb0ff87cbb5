//! One operator's part: leave the stopped epoch, meet the others, and found the new validator.
//!
//! It can be cut short anywhere and run again. The old data directory is only read.

use crate::{
    Account, Disk, Progress, Terms,
    disk::DataFolder,
    estate::{Bequest, add_late},
    evidence::Item,
    exchange::{Exchange, Revivers},
    heirs::{self, Lineages},
    judging::Judge,
    meeting::{Chosen, Meeting},
    replay::Unsettled,
    reports::{Report, Reports, Stage},
};
use anyhow::{Context, ensure};
use lattice_client::Client;
use lattice_files::{self as files, PUBLIC};
use lattice_node::{
    Config, Identity,
    ceremony::{Body, Folder, Letter, Roll},
    note_of_endorsing, note_of_leaving,
};
use lattice_protocol::{Finalization, ValidatorKeys, ValidatorSet, encode};
use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

const POLL: Duration = Duration::from_millis(100);
const ASKING_TIME: Duration = Duration::from_secs(10);
/// What is added to the configuration's name while the validator must not start.
const SET_ASIDE: &str = "migrating";

/// A validator's configuration, and all that it names.
pub struct Home {
    path: PathBuf,
    pub config: Config,
    /// Two runs for one validator could contradict each other.
    _lock: File,
}

pub struct Joined {
    pub genesis: PathBuf,
    pub data: PathBuf,
    /// None if an earlier run has founded the validator.
    pub account: Option<Account>,
}

impl Home {
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let aside = path.with_added_extension(SET_ASIDE);
        let config = Config::load(if aside.exists() && !path.exists() { &aside } else { path })?;
        let keys = config.keys.display();
        let lock = File::open(&config.keys).with_context(|| format!("cannot read {keys}"))?;
        ensure!(lock.try_lock().is_ok(), "another `lattice migrate` is using the key {keys}");
        Ok(Self { path: path.into(), config, _lock: lock })
    }

    /// Fails if `path` is missing because its validator is in the middle of a migration.
    pub fn expect_at(path: &Path) -> anyhow::Result<()> {
        ensure!(
            path.exists() || !path.with_added_extension(SET_ASIDE).exists(),
            "this validator has left its epoch; run `lattice migrate join` to its end (see docs/upgrading.md)"
        );
        Ok(())
    }

    fn aside(&self) -> PathBuf {
        self.path.with_added_extension(SET_ASIDE)
    }

    fn notebook(&self) -> PathBuf {
        self.config.keys.with_added_extension("revivals")
    }

    /// `old` is the genesis that the configuration names. `data` is the new data directory. The `terms` say
    /// what its disk is if that turns out to be blank.
    pub fn join(
        &self,
        (old, keys): (Arc<ValidatorSet>, ValidatorKeys),
        (shared, data): (&Path, Option<PathBuf>),
        mut terms: Terms,
        progress: &Progress,
    ) -> anyhow::Result<Joined> {
        let was_here =
            |it: Arc<ValidatorSet>| shared.join(Revivers(it).fingerprint().to_string()).exists();
        if old.revival().is_some() && old.predecessor().is_some_and(was_here) {
            // The last run may have been killed just after it wrote the configuration.
            if self.path.exists() && self.aside().exists() {
                lattice_node::end_revival(&self.path)?;
                fs::remove_file(self.aside())?;
            }
            let Config { genesis, data, .. } = self.config.clone();
            add_late(&data, (&old, keys.seed.identity().public()), progress)?;
            return Ok(Joined { genesis, data, account: None });
        }
        let most = old.thresholds().size() - old.thresholds().quorum();
        ensure!(terms.absent <= most, "a quorum must take part, so at most {most} can be absent");
        let Identity { keys, .. } = Identity::new(old.clone(), keys)?;
        let data = data.unwrap_or_else(|| self.usual_data(&old));
        let is_apart =
            !std::path::absolute(&data)?.starts_with(std::path::absolute(&self.config.data)?);
        ensure!(
            is_apart,
            "the new data directory must lie outside the old one, which is only read"
        );
        let folder =
            DataFolder::open(&self.config.data, old.clone(), Some(keys.seed.identity().public()))?;
        let mut own = folder.evidence(progress)?;
        folder.learn_closing()?;
        if !folder.is_blank(&own)? {
            terms.disk = Disk::Here;
        } else if terms.disk == Disk::Empty {
            progress.say(&format!(
                "LOST: {} has no data with which this validator has voted in epoch {}, so this disk counts \
                 as lost. If the data is elsewhere or not mounted, interrupt this now, put it back or set \
                 `data`, and run it again",
                folder.path.display(),
                old.epoch()
            ));
        }
        // A revival's chains are all in its genesis, even if it has never made a relay block.
        old.revival().map_or(Ok(()), |whole| own.add(Item::Arrival(whole.into())))?;
        self.expect_no_successor(&old, &terms)?;
        ensure!(shared.is_dir(), "there is no folder {}", shared.display());
        self.leave(&old, shared)?;
        let mut lineages = Lineages::open(shared, &old)?;
        heirs::ask_around(&own)?.map_or(Ok(()), |closing| own.add(closing))?;

        let roll = Revivers(old);
        let own = (own, Judge::new(Box::new(|ids| folder.chunks_of(ids)), progress));
        let mut meeting = Meeting::new((&roll, &keys), (shared, &self.notebook()), terms, own)?;
        let began = Instant::now();
        let seal = loop {
            if let Some(closing) = lineages.closing()? {
                meeting.exchange.learn(vec![closing]);
            }
            match meeting.step(began.elapsed()) {
                Ok(Some(seal)) => break seal,
                Ok(None) => progress.count(|| meeting.progress()),
                Err(why)
                    if why.is::<Unsettled>() && meeting.exchange.evidence.arrival.is_none() =>
                {
                    progress.say("asking the epoch before for the chains that had not arrived");
                    ask_for_chains(&mut meeting.exchange)?;
                    ensure!(meeting.exchange.evidence.arrival.is_some(), why);
                }
                Err(why) => return Err(why),
            }
            std::thread::sleep(POLL);
        };
        self.found((meeting, seal), keys.clone(), (&folder, data), progress)
    }

    /// An old or empty disk knows of no closing. But a quorum has endorsed each, and has noted that beside its keys.
    fn expect_no_successor(&self, old: &ValidatorSet, terms: &Terms) -> anyhow::Result<()> {
        let carried = self.config.keys.with_added_extension("successor");
        ensure!(
            !old.genesis().is_first_release() || !carried.try_exists()?,
            "{} says that this key has accepted a successor, and it never accepts a second: chains \
             could fork. Migrate that successor instead",
            carried.display()
        );
        let endorsed = note_of_endorsing(&self.config.keys, old);
        ensure!(
            terms.change_failed || !endorsed.try_exists()?,
            "{} says that this key has endorsed a change of validators, so this epoch may have closed. \
             With a second successor chains would fork, so revive the later epoch instead. If its \
             operators are sure that it never took over, run this with --change-failed",
            endorsed.display()
        );
        Ok(())
    }

    fn usual_data(&self, old: &ValidatorSet) -> PathBuf {
        let name = self.config.data.file_name().unwrap_or_default().to_string_lossy();
        let stem = name.strip_suffix(&format!("-epoch-{}", old.epoch())).unwrap_or(&name);
        self.config.data.with_file_name(format!("{stem}-epoch-{}", old.epoch() + 1))
    }

    /// From now on no supervisor can start the old validator. This release looks for the note. Earlier
    /// ones know of none, but cannot start without their configuration. The note names the `shared` folder.
    fn leave(&self, old: &ValidatorSet, shared: &Path) -> anyhow::Result<()> {
        let note = note_of_leaving(&self.config.keys, old);
        files::replace(&note, std::path::absolute(shared)?.as_os_str().as_encoded_bytes(), PUBLIC)
            .with_context(|| format!("cannot write {}", note.display()))?;
        let set_aside = || {
            if self.path.exists() {
                fs::rename(&self.path, self.aside())?;
            }
            files::sync(files::folder_of(&self.path))
        };
        set_aside().with_context(|| format!("cannot rename {}", self.path.display()))
    }

    /// Lets the validator start in its old epoch again, unless it has told the others that it never will.
    pub fn withdraw(&self, old: Arc<ValidatorSet>, keys: ValidatorKeys) -> anyhow::Result<()> {
        let Identity { me, keys, .. } = Identity::new(old.clone(), keys)?;
        let (note, roll) = (note_of_leaving(&self.config.keys, &old), Revivers(old));
        // After a whole `join`, the configuration is the successor's.
        ensure!(
            roll.0.revival().is_none() || note.exists() || !self.path.exists(),
            "there is nothing to withdraw: this is a validator of epoch {}, and has not left it. \
             Its key must never vote in the epoch before again, or chains could fork",
            roll.0.epoch()
        );
        let (mut notebook, mut reports) =
            (Folder::open(&self.notebook(), &roll)?, Reports::default());
        for letter in notebook.new_letters(&roll)? {
            reports.hear(&letter);
            ensure!(
                !reports.is_bound(me) && !matches!(letter.body(), Body::Closing(..)),
                "this key has told the others that it has left for good, so it must never vote in the \
                 old epoch again: chains could fork. Run `lattice migrate join` to its end"
            );
        }
        // Nothing rests on this word. It keeps others from binding themselves in vain, if the folder is still there.
        if let Some(shared) = files::read_text(&note).ok().filter(|it| Path::new(it).is_dir()) {
            let (number, stage) = (reports.next_number(me), Stage::Withdrawn);
            let report =
                Report { number, stage, items: Vec::new(), inherited: Vec::new(), is_empty: false };
            let letter = Letter::new(&roll, &keys.seed, me, Body::Report(encode(&report)));
            notebook.post(&letter)?;
            _ = Folder::open(Path::new(&shared), &roll).and_then(|it| it.post(&letter));
        }
        if note.exists() {
            fs::remove_file(note)?;
        }
        if self.aside().exists() && !self.path.exists() {
            fs::rename(self.aside(), &self.path)?;
        }
        Ok(())
    }

    fn found(
        &self,
        (mut meeting, seal): (Meeting, Finalization),
        keys: ValidatorKeys,
        (folder, data): (&DataFolder, PathBuf),
        progress: &Progress,
    ) -> anyhow::Result<Joined> {
        let Chosen { evidence, successor } = meeting.chosen.take().expect("it has been signed");
        meeting.exchange.learn(evidence.items());
        meeting.drop_hearsay();
        let (new, closing) = successor.closed_by(seal)?;
        // Only the moves that a client would follow are taken.
        let client = Client::new(evidence.old.clone());
        client.note_locations(successor.locations.clone());
        let members = client.at_known_locations().genesis().validators.clone();
        let identity = Identity::new(
            new.at((0..).zip(members.into_iter().map(|it| (it.address, it.api)))),
            keys,
        )?;
        let (new, known) = (&identity.validator_set, &meeting.exchange.evidence);
        let (mut account, bequest) = (
            successor.account_given(known),
            Bequest { old: folder, known, successor: &successor, closing },
        );

        let name = format!("genesis-epoch-{}.json", new.epoch());
        let genesis = files::folder_of(&self.path).join(&name);
        let absolute = std::path::absolute(&data)?;
        let within = absolute.strip_prefix(std::path::absolute(files::folder_of(&self.path))?);
        let spelled = within.map_or(absolute.clone(), Path::to_owned);
        let config =
            Config { genesis: name.into(), data: spelled, ..Config::as_spelled(&self.aside())? };
        lattice_node::found_revived(
            (&self.config.keys, &data),
            (&identity, &config),
            &self.path,
            || {
                let uncopied =
                    || format!("cannot copy {} to {}", folder.path.display(), data.display());
                account
                    .reverted
                    .extend(bequest.write(&data, new, progress).with_context(uncopied)?);
                files::replace(&genesis, new.genesis().to_json().as_bytes(), PUBLIC)
                    .with_context(|| format!("cannot write {}", genesis.display()))
            },
        )?;
        fs::remove_file(self.aside())?;
        Ok(Joined { genesis, data, account: Some(account) })
    }
}

/// Any one validator of the closed epoch may hold chains back, so this asks for a while.
fn ask_for_chains(exchange: &mut Exchange) -> anyhow::Result<()> {
    let stopped = exchange.evidence.old.clone();
    let Some(closed) = stopped.predecessor().filter(|_| !stopped.is_old()) else { return Ok(()) };
    let (closed, runtime) = (Client::new(closed), tokio::runtime::Runtime::new()?);
    let (began, mut known) = (Instant::now(), None);
    while exchange.evidence.arrival.is_none() && began.elapsed() < ASKING_TIME {
        match runtime.block_on(closed.handover(&stopped, known)) {
            Ok(Some(arrival)) => {
                known = Some(arrival.leaves.len());
                exchange.learn(vec![Item::Arrival(arrival.into())]);
            }
            _ => std::thread::sleep(POLL),
        }
    }
    Ok(())
}
