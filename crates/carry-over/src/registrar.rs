//! The registrar's steps. Each can be cut short anywhere and run again.

use crate::{
    Contents, Package, Plan,
    package::offenders,
    read_json,
    release_1::{Network, Order, Snapshot, Standing, Terms, snapshots_in},
    write_json,
};
use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lattice_protocol::{ChainName, SigningKey, ValidatorSet};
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
const CHAINS_AT_ONCE: usize = 8;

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
        let mut noted = if path.exists() { self.noted()? } else { BTreeMap::new() };
        let names = self.network.names().await.context("the old network must be running")?;
        for name in &names {
            let terms =
                self.patiently(PATIENCE, async || Ok(self.network.terms(name).await?)).await?;
            match noted.get(name) {
                // An earlier run may have been at work on it.
                Some(_) if terms.suspended || !terms.has_fuel() => continue,
                _ => ensure!(
                    terms.has_fuel(),
                    "{name} has no fuel. If it was sealed before, give the folder of that run, which \
                     has its former terms. Otherwise give it some with `lattice chain limits`"
                ),
            }
            noted.insert(name.clone(), terms);
        }
        if !self.folder.join(PLAN).exists() {
            let plan = Plan::proposed(self.network.validator_set().genesis());
            write_json(&self.folder.join(PLAN), &plan)?;
        }
        write_json(&path, &noted)?;
        // A busy chain's tip would outrun the order that names it, so the suspension comes first.
        self.order_each(&names, |now| match &now.terms {
            terms if !terms.suspended => Ok(Some(now.set_suspended(true))),
            _ if now.included != now.finalized => bail!("it has blocks pending"),
            terms => Ok(terms.has_fuel().then(|| now.set_fuel(0))),
        })
        .await
    }

    /// Calls the carry-over off. One order gives all of a chain's rules the same fuel, so it gives the
    /// chains whose limits are not what they were.
    pub async fn unseal(&self) -> Result<Vec<ChainName>> {
        self.check_unsigned()?;
        let (terms, unsealed) = (self.folder.join(TERMS), self.folder.join(UNSEALED));
        // A repeat gives no order, since any sealing by then is another folder's, which may be signed.
        let is_repeat = !terms.exists() && unsealed.exists();
        let noted = if is_repeat { read_json(&unsealed)? } else { self.noted()? };
        self.network.names().await.context("the old network must be running")?;
        let names = Vec::from_iter(noted.keys().filter(|_| !is_repeat).cloned());
        let restore = |now: &Standing| {
            let former = &noted[&now.name];
            let fuel = former.allowance.limits.fuel;
            Ok(if now.terms.allowance.limits.fuel == 0 && fuel > 0 {
                Some(now.set_fuel(fuel))
            } else {
                (now.terms.suspended && !former.suspended).then(|| now.set_suspended(false))
            })
        };
        self.order_each(&names, restore).await?;
        let mut changed = Vec::new();
        for (name, former) in noted {
            let now =
                self.patiently(PATIENCE, async || Ok(self.network.terms(&name).await?)).await?;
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

    async fn gather(&self, data: &Path) -> Result<Contents> {
        let old = self.network.validator_set();
        let (terms, plan) = (self.noted()?, read_json::<Plan>(&self.folder.join(PLAN))?);
        plan.check(old.genesis())?;
        // What no wait can mend is said at once.
        snapshots_in(data)?;
        for name in self.network.names().await.context("the old network must be running")? {
            let is_sealed =
                terms.contains_key(&name) && !self.network.terms(&name).await?.has_fuel();
            ensure!(is_sealed, "{name} is not sealed; run `lattice change seal` again");
        }
        let height_time = Duration::from_millis(1000 + u64::from(old.params().block_time_ms));
        let sealed = self.patiently(height_time * SNAPSHOT_HEIGHTS, async || {
            self.sealed_snapshot(data)
                .await
                .context("the validator has yet to store the sealed state")
        });
        let (snapshot, bytes) = sealed.await?;
        let mut proofs = BTreeMap::new();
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
        Ok(Contents { plan, terms, proofs, offences: offences.await?, snapshot: bytes })
    }

    async fn sealed_snapshot(&self, data: &Path) -> Result<(Snapshot, Vec<u8>)> {
        let bytes = snapshots_in(data)?.into_iter().next().context("it has no snapshot")?;
        let snapshot = Snapshot::read(self.network.validator_set(), &bytes)?;
        snapshot.check_sealed()?;
        let height = snapshot.height;
        ensure!(
            self.network.stands_at(&snapshot).await?,
            "chains have changed since height {height}"
        );
        if let Some(names) = self.network.ordered_since(&snapshot).await? {
            bail!("the owners of {names} have given orders since height {height}");
        }
        Ok((snapshot, bytes))
    }

    fn noted(&self) -> Result<BTreeMap<ChainName, Terms>> {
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
        next: impl Fn(&Standing) -> Result<Option<Order>>,
    ) -> Result<usize> {
        let step = &async |name: &ChainName| {
            let Some(order) = next(&self.network.standing(name).await?)? else { return Ok(()) };
            self.network.send(&self.key, order).await?;
            bail!("the relay chain has not taken its order")
        };
        let all = stream::iter(names).map(|name| {
            self.patiently(PATIENCE, async move || step(name).await.context(name.clone()))
        });
        all.buffer_unordered(CHAINS_AT_ONCE).try_collect::<()>().await.map(|()| names.len())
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
                ended => return ended.context("this step has not ended, and can be run again"),
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}
