//! The registrar's steps. Each can be cut short anywhere and run again.

use crate::{
    Contents, Package, Plan,
    note::Note,
    package::offenders,
    read_json,
    release_1::{Network, Order, Snapshot, Standing, snapshots_in},
    write_json,
};
use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lattice_protocol::{ChainName, SigningKey, ValidatorSet, format};
use std::{
    cell::RefCell,
    collections::BTreeMap,
    fs::File,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

const TERMS: &str = "terms.json";
/// The terms, once their sealing has been called off.
const UNSEALED: &str = "unsealed.json";
const PLAN: &str = "plan.json";
const PACKAGE: &str = "carry-over.json";
const GENESIS: &str = "genesis.json";

const PAUSE: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(120);
/// A validator stores a snapshot within so many relay blocks, with some to spare.
const SNAPSHOT_HEIGHTS: u32 = 120;
/// The first release cannot refuse orders, so an owner could overtake every snapshot.
const WAITS_FOR_AN_OWNER: usize = 2;
/// A queued block is included within this, once its chain's rate allows it.
const INCLUSION_TIME: Duration = Duration::from_secs(5);
const CHAINS_AT_ONCE: usize = 8;
/// A team may post just before each one.
const SUSPENSIONS: usize = 3;
const UNENDED: &str = "this step has not ended, and can be run again";

type Notes = BTreeMap<ChainName, Note>;
/// The sequence numbers of each chain's owner for which a signing has waited.
type Awaited = BTreeMap<ChainName, Vec<u64>>;

fn still_busy(names: &[ChainName]) -> anyhow::Error {
    anyhow!(
        "{} may still make blocks, and a gateway that runs would drop its queue; have their teams \
         stop, or suspend them",
        Vec::from_iter(names.iter().map(ChainName::to_string)).join(", ")
    )
}

pub struct Registrar {
    network: Network,
    key: SigningKey,
    folder: PathBuf,
    /// What the step is waiting for.
    delay: RefCell<String>,
    _lock: File,
}

impl Registrar {
    /// `folder` holds what the steps write.
    pub fn new(old: Arc<ValidatorSet>, key: SigningKey, folder: &Path) -> Result<Self> {
        let network = Network::new(old)?;
        let registrar = network.validator_set().genesis().registrar;
        ensure!(key.public() == registrar, "that is not the registrar's key, which is {registrar}");
        let shown = folder.display();
        let lock = lattice_files::make_folder(folder).and_then(|()| File::open(folder));
        let lock = lock.with_context(|| format!("cannot use the folder {shown}"))?;
        ensure!(
            folder.join(PACKAGE).exists() || !folder.join(GENESIS).exists(),
            "{shown} holds a {GENESIS} already, so give another folder"
        );
        ensure!(lock.try_lock().is_ok(), "another process is using the folder {shown}");
        let delay = RefCell::new("asking the validators".into());
        Ok(Self { network, key, folder: folder.into(), delay, _lock: lock })
    }

    pub fn delay(&self) -> String {
        self.delay.borrow().clone()
    }

    /// Notes every chain's terms, and then stops its tip. Gives the number of chains.
    pub async fn seal(&self) -> Result<usize> {
        self.check_unsigned()?;
        let path = self.folder.join(TERMS);
        let notes = if path.exists() { self.noted()? } else { Notes::new() };
        let names = self.network.names().await.context("the old network must be running")?;
        for name in names.iter().filter(|name| !notes.contains_key(name)) {
            let terms =
                self.patiently(PATIENCE, async || Ok(self.network.terms(name).await?)).await?;
            ensure!(
                terms.has_fuel(),
                "{name} has no fuel. If it was sealed before, give the folder of that run, which \
                 has its former terms. Otherwise give it some with `lattice chain limits`"
            );
        }
        if !self.folder.join(PLAN).exists() {
            let plan = Plan::proposed(self.network.validator_set().genesis());
            write_json(&self.folder.join(PLAN), &plan)?;
        }
        let notes = self.suspend_when_idle(&names, notes).await?;
        self.order_each(&names, notes, Note::seal).await.map(|_| names.len())
    }

    /// A suspended chain's gateway takes no more posts, and keeps its queue until the fuel goes. So a
    /// chain that has moved since the look is resumed, and gets the time to empty that queue.
    async fn suspend_when_idle(&self, names: &[ChainName], mut notes: Notes) -> Result<Notes> {
        let mut late = Vec::new();
        for _ in 0..SUSPENSIONS {
            let mut open = self.wait_for_queues().await?;
            open.retain(|it| !it.terms.suspended && names.contains(&it.name));
            write_json(&self.folder.join(TERMS), &notes)?;
            notes = self.order_each(names, notes, Note::halt).await?;
            if !open.is_empty() {
                *self.delay.borrow_mut() = "looking for blocks that were posted late".into();
                tokio::time::sleep(self.inclusion_time()).await;
            }
            let all =
                self.patiently(PATIENCE, async || Ok(self.network.standings().await?)).await?;
            open.retain(|then| {
                all.iter().any(|now| now.name == then.name && now.included != then.included)
            });
            late = Vec::from_iter(open.into_iter().map(|it| it.name));
            if late.is_empty() {
                return Ok(notes);
            }
            notes = self.order_each(&late, notes, Note::unseal).await?;
        }
        Err(still_busy(&late).context(UNENDED))
    }

    fn inclusion_time(&self) -> Duration {
        let pace_ms = self.network.validator_set().params().block_time_ms;
        INCLUSION_TIME + 3 * Duration::from_millis(pace_ms.into())
    }

    /// A gateway that runs drops the blocks that the seal cuts off. So this gives the chains only once
    /// each has stood still for longer than one with a queue would.
    async fn wait_for_queues(&self) -> Result<Vec<Standing>> {
        let moves = RefCell::new(BTreeMap::new());
        let is_busy = |chain: &&Standing| {
            let (mut moves, now) = (moves.borrow_mut(), (chain.included, Instant::now()));
            let last = moves.entry(chain.name.clone()).or_insert(now);
            if last.0 != chain.included || chain.included != chain.finalized {
                *last = now;
            }
            // A chain that is behind may go twice as fast as its interval.
            let turn = Duration::from_millis(chain.terms.allowance.interval_ms.into()) / 2;
            last.1.elapsed() < (turn + self.inclusion_time()).min(PATIENCE / 2)
        };
        let are_still = async || {
            let all = self.network.standings().await?;
            // A suspension lets saved blocks in.
            let busy = all.iter().filter(|chain| chain.terms.has_fuel()).filter(is_busy);
            let names = Vec::from_iter(busy.map(|chain| chain.name.clone()));
            ensure!(names.is_empty(), still_busy(&names));
            Ok(all)
        };
        self.patiently(PATIENCE, are_still).await
    }

    /// Calls the carry-over off. Gives the chains whose rules are not what they were, which takes an
    /// owner's order during the seal.
    pub async fn unseal(&self) -> Result<Vec<ChainName>> {
        self.check_unsigned()?;
        let (terms, unsealed) = (self.folder.join(TERMS), self.folder.join(UNSEALED));
        // A repeat gives no order, since any sealing by then is another folder's, which may be signed.
        let is_repeat = !terms.exists() && unsealed.exists();
        let noted = if is_repeat { read_json(&unsealed)? } else { self.noted()? };
        self.network.names().await.context("the old network must be running")?;
        let names = Vec::from_iter(noted.keys().filter(|_| !is_repeat).cloned());
        let mut changed = Vec::new();
        for (name, Note { former, .. }) in self.order_each(&names, noted, Note::unseal).await? {
            let standing = async || Ok(self.network.standing(&name).await?);
            let now = self.patiently(PATIENCE, standing).await?.terms;
            ensure!(
                !is_repeat || now.has_fuel() || !former.has_fuel(),
                "{name} has been sealed since; give the folder of that run"
            );
            changed.extend((!now.has_rules_of(&former)).then_some(name));
        }
        if !is_repeat {
            std::fs::rename(terms, unsealed)?;
        }
        lattice_files::sync(&self.folder)?;
        Ok(changed)
    }

    /// The chains whose suspension is not the seal's, and outlasts it.
    pub fn suspended(&self) -> Result<Vec<ChainName>> {
        if self.folder.join(PACKAGE).exists() {
            let terms = read_json::<Package>(&self.folder.join(PACKAGE))?.contents.terms;
            return Ok(terms.into_iter().filter(|(_, it)| it.suspended).map(|it| it.0).collect());
        }
        let notes = self.noted().or_else(|_| read_json(&self.folder.join(UNSEALED)))?;
        Ok(notes.into_iter().filter(|(_, it)| it.former.suspended).map(|it| it.0).collect())
    }

    /// Signs the sealed state, which it reads in a validator's `data` directory. It signs only once.
    pub async fn sign(&self, data: &Path) -> Result<Arc<ValidatorSet>> {
        let (old, path) = (self.network.validator_set(), self.folder.join(PACKAGE));
        if !path.exists() {
            write_json(&path, &self.gather(data).await?.sign(old, &self.key)?)?;
        }
        let new = read_json::<Package>(&path)?.successor(old)?;
        write_json(&self.folder.join(GENESIS), new.genesis())?;
        Ok(new)
    }

    /// Names the chains whose owners have given orders that the signed state lacks, if there are any.
    pub async fn overtaken(&self) -> Result<Option<String>> {
        let bytes = read_json::<Package>(&self.folder.join(PACKAGE))?.contents.snapshot;
        Ok(self
            .network
            .ordered_since(&Snapshot::read(self.network.validator_set(), &bytes)?)
            .await?)
    }

    async fn gather(&self, data: &Path) -> Result<Contents> {
        let old = self.network.validator_set();
        let (mut notes, plan) = (self.noted()?, read_json::<Plan>(&self.folder.join(PLAN))?);
        plan.check(old.genesis())?;
        // What no wait can mend is said at once.
        snapshots_in(data)?;
        for name in self.network.names().await.context("the old network must be running")? {
            let is_sealed =
                notes.contains_key(&name) && !self.network.terms(&name).await?.has_fuel();
            ensure!(is_sealed, "{name} is not sealed; run `lattice change seal` again");
        }
        let (snapshot, bytes) = self.last_snapshot(data).await?;
        let (mut terms, mut proofs) = (BTreeMap::new(), BTreeMap::new());
        for now in self.patiently(PATIENCE, async || Ok(self.network.standings().await?)).await? {
            let mut note = notes.remove(&now.name).context("a chain is new; seal it too")?;
            note.update(&now)?;
            terms.insert(now.name, note.former);
        }
        for chain in snapshot.chains.iter().filter(|chain| chain.finalized.number > 0) {
            let fetch =
                async || Ok(self.network.proof(&chain.name, chain.finalized.number).await?);
            proofs
                .extend(self.patiently(PATIENCE, fetch).await?.map(|it| (chain.name.clone(), it)));
        }
        let offences = self.patiently(PATIENCE, async || {
            let offences = self.network.offences().await?;
            offenders(old, &snapshot, &offences).map(|_| offences)
        });
        let version = format::GENESIS.version;
        Ok(Contents { version, plan, terms, proofs, offences: offences.await?, snapshot: bytes })
    }

    /// One with every owner's orders, but for those that overtake a snapshot yet again. So it never
    /// lacks an order from before this call.
    async fn last_snapshot(&self, data: &Path) -> Result<(Snapshot, Vec<u8>)> {
        let block_time_ms = self.network.validator_set().params().block_time_ms;
        let patience = Duration::from_millis(1000 + u64::from(block_time_ms)) * SNAPSHOT_HEIGHTS;
        let mut awaited = Awaited::new();
        loop {
            let sealed = self.patiently(patience, async || {
                self.sealed_snapshot(data, &awaited)
                    .await
                    .context("the validator has yet to store the sealed state")
            });
            let (snapshot, bytes) = sealed.await?;
            let all =
                self.patiently(PATIENCE, async || Ok(self.network.standings().await?)).await?;
            let mut is_last = true;
            for (then, now) in snapshot.chains.iter().zip(all) {
                let sequences = awaited.entry(now.name).or_default();
                if then.sequence < now.sequence && sequences.len() < WAITS_FOR_AN_OWNER {
                    sequences.push(now.sequence);
                    is_last = false;
                }
            }
            if is_last {
                return Ok((snapshot, bytes));
            }
        }
    }

    async fn sealed_snapshot(&self, data: &Path, awaited: &Awaited) -> Result<(Snapshot, Vec<u8>)> {
        let bytes = snapshots_in(data)?.into_iter().next().context("it has no snapshot")?;
        let snapshot = Snapshot::read(self.network.validator_set(), &bytes)?;
        snapshot.check_sealed()?;
        let height = snapshot.height;
        ensure!(
            self.network.stands_at(&snapshot).await?,
            "chains have changed since height {height}"
        );
        let behind = snapshot
            .chains
            .iter()
            .filter(|it| awaited.get(&it.name).and_then(|all| all.last()) > Some(&it.sequence));
        let names = Vec::from_iter(behind.map(|it| it.name.to_string())).join(", ");
        ensure!(names.is_empty(), "the owners of {names} have given orders since height {height}");
        Ok((snapshot, bytes))
    }

    fn noted(&self) -> Result<Notes> {
        read_json(&self.folder.join(TERMS)).context("`lattice change seal` comes first")
    }

    fn check_unsigned(&self) -> Result<()> {
        ensure!(
            !self.folder.join(PACKAGE).exists(),
            "the carry-over is signed, so the old network must get no more orders: its chains could fork"
        );
        Ok(())
    }

    /// Gives each chain the order that it needs `next`, until it needs none.
    async fn order_each(
        &self,
        names: &[ChainName],
        notes: Notes,
        next: fn(&mut Note, &Standing) -> Result<Option<Order>>,
    ) -> Result<Notes> {
        let notes = RefCell::new(notes);
        let step = &async |name: &ChainName| {
            let now = self.network.standing(name).await?;
            let mut note = notes.borrow().get(name).cloned().unwrap_or_else(|| Note::new(&now));
            let order = next(&mut note, &now)?;
            if notes.borrow().get(name) != Some(&note) {
                let mut all = notes.borrow().clone();
                all.insert(name.clone(), note);
                write_json(&self.folder.join(TERMS), &all)?;
                notes.replace(all);
            }
            let Some(order) = order else { return Ok(()) };
            self.network.send(&self.key, order).await?;
            bail!("the relay chain has not taken its order")
        };
        let all = stream::iter(names).map(|name| {
            self.patiently(PATIENCE, async move || step(name).await.context(name.clone()))
        });
        all.buffer_unordered(CHAINS_AT_ONCE).try_collect::<()>().await.map(|()| notes.take())
    }

    async fn patiently<T>(
        &self,
        time: Duration,
        attempt: impl AsyncFn() -> Result<T>,
    ) -> Result<T> {
        let began = Instant::now();
        loop {
            match attempt().await {
                Err(why) if began.elapsed() < time => *self.delay.borrow_mut() = format!("{why:#}"),
                ended => return ended.context(UNENDED),
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}
