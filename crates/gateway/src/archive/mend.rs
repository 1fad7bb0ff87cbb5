//! Finding damage before a reader does, and taking what is lacking from another archive.

use super::{ALONE, Archive, WHOLE};
use crate::{
    Gateway,
    disk::{DiskError, at},
    leftovers::entries,
};
use lattice_protocol::{BlockId, ValidatorSet};
use std::{convert::Infallible, ops::Range, path::Path, str::FromStr, time::Duration};
use tokio::time::{Instant, sleep};

const RETRY: Duration = Duration::from_secs(10);
const HOUR: Duration = Duration::from_secs(3600);
/// A check rests so many times as long as it has worked.
const REST: u32 = 9;

impl Gateway {
    pub(crate) async fn mend_archive(&self) -> Infallible {
        let Some(archive) = &self.disk.archive else { return std::future::pending().await };
        // The filler's first list would replace what is noted here.
        while !archive.numbers.lock().is_listed {
            sleep(Duration::from_millis(50)).await;
        }
        while self.in_archive(|it, network| it.import(network).map(Some)).await.is_err() {
            sleep(RETRY).await;
        }
        loop {
            let done = archive.numbers.lock().done.clone();
            for range in done.into_iter().rev() {
                self.check_archive(range).await;
            }
            sleep(HOUR).await;
        }
    }

    /// Reading a damaged file has it fetched again. Validators have only the newest, so those come first.
    async fn check_archive(&self, numbers: Range<u64>) {
        for number in numbers.rev() {
            let began = Instant::now();
            let read = move |it: &Archive, network: &_| match it.by_number(network, number)? {
                Some(kept) => it.bundle(network, kept.header.id()),
                None => Ok(None),
            };
            _ = self.in_archive(read).await;
            sleep(began.elapsed() * REST).await;
        }
    }
}

/// The names of the files two levels below `root`, up to their first dots.
fn names<T: FromStr>(root: &Path) -> impl Iterator<Item = T> {
    let readable = |folder: &Path| {
        let all = entries(folder);
        all.inspect_err(|error| tracing::error!(%error, "it is not imported")).unwrap_or_default()
    };
    let files = readable(root).into_iter().flat_map(move |folder| readable(&folder));
    files.filter_map(|path| path.file_name()?.to_str()?.split('.').next()?.parse().ok())
}

impl Archive {
    /// Takes from the folder `import` only what verifies, so no damage there can spread.
    fn import(&self, network: &ValidatorSet) -> Result<(), DiskError> {
        let root = self.root.join("import");
        if !root.exists() {
            return Ok(());
        }
        let lock = self.lock.try_clone().map_err(at(&self.root))?;
        let (chain, readers) = (self.chain.clone(), self.readers.clone());
        let source = Self { root, chain, numbers: Default::default(), readers, lock };
        for id in names::<BlockId>(&source.root.join("blocks")) {
            if let Ok(Some((header, _))) = source.block(id)
                && header.chain == self.chain
            {
                match source.bundle(network, id) {
                    Ok(Some(bundle)) => self.put_block(&header, &bundle)?,
                    // Its header may be all that proves its ancestors.
                    _ if self.block(id)?.is_none() => self.put_block(&header, &[])?,
                    _ => {}
                }
            }
        }
        let mut epoch = 0;
        for number in names::<u64>(&source.root.join("final")) {
            let proof = [self, &source].iter().find_map(|it| it.proof(network, number).ok()?);
            if let Some(proof) = proof {
                epoch = proof.links.iter().map(|it| it.epoch).fold(epoch, u32::max);
                let bundle = self.bundle(network, proof.ruling.block).ok().flatten();
                self.put_final(number, bundle.map_or(ALONE, |_| WHOLE), Some(&proof))?;
            }
        }
        // A block that was given up may now be proven by its child.
        let mut numbers = self.numbers.lock();
        std::mem::take(&mut numbers.lost).into_iter().for_each(|lost| numbers.done.remove(lost));
        if epoch > network.epoch() {
            // Only an epoch's size verifies its bundles, and each epoch imports anew.
            tracing::info!(epoch, "the import goes on once the gateway has reached a later epoch");
        } else {
            tracing::info!(folder = %source.root.display(), "the archive has imported all that verifies");
        }
        Ok(())
    }
}
