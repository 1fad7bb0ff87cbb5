//! Writing the log. All that has queued up during one sync shares the next.

use super::{
    Log, Queued,
    files::{Draft, FACTS, QUEUE, path_of},
};
use crate::folder::{DiskError, at};
use futures::{StreamExt, TryStreamExt, stream};
use lattice_client::blocking;
use lattice_producer::{Batch, Bundle, Record};
use lattice_protocol::Digest;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
    sync::Arc,
};

/// Files that are synced at once. A file system commits them together.
const AT_ONCE: usize = 16;

/// The file of a bundle whose post waits for its reply, once that is written.
pub(crate) type Staged = Arc<Mutex<Option<Draft>>>;

pub(crate) enum Work {
    /// With the files that its bundles may have, by their hashes.
    Append(Batch, BTreeMap<Digest, Staged>),
    Prune(u64),
}

/// A record, with its bundle if that is in its batch.
#[derive(Clone)]
struct Entry(Record, Option<(Bundle, Option<Staged>)>);

fn entries(records: &[Record], staged: &BTreeMap<Digest, Staged>) -> Vec<Entry> {
    let (mut all, mut bundle) = (Vec::new(), None);
    for record in records {
        match record {
            Record::Bundle { bundle: it, .. } => {
                bundle = Some((it.clone(), staged.get(&it.hash()).cloned()));
            }
            _ => all.push(Entry(record.clone(), bundle.take())),
        }
    }
    all
}

impl Log {
    /// Returns once all are synced. After an error it must be called again with the same work.
    pub async fn write(self: &Arc<Self>, work: &[Work]) -> Result<(), DiskError> {
        let all = Vec::from_iter(work.iter().flat_map(|work| match work {
            Work::Append(batch, staged) => entries(&batch.records, staged),
            Work::Prune(_) => Vec::new(),
        }));
        let draft = |entry: Entry| {
            let log = self.clone();
            blocking(move || Ok((log.draft(&entry)?, entry)))
        };
        let drafts: Vec<_> = stream::iter(all).map(draft).buffered(AT_ONCE).try_collect().await?;
        let log = self.clone();
        blocking(move || log.name(drafts)).await
    }

    /// The same for one who has no runtime.
    pub fn write_now(&self, records: &[Record]) -> Result<(), DiskError> {
        let all = entries(records, &BTreeMap::new()).into_iter();
        self.name(all.map(|it| Ok((self.draft(&it)?, it))).collect::<Result<_, DiskError>>()?)
    }

    fn draft(&self, Entry(record, bundle): &Entry) -> Result<Draft, DiskError> {
        let draft = match bundle {
            Some((bundle, staged)) => match staged.as_ref().and_then(|it| it.lock().take()) {
                Some(draft) => draft,
                None => Draft::new(&self.folder, QUEUE, bundle.bytes())?,
            },
            None => Draft::new(&self.folder, FACTS, &[])?,
        };
        draft.end(self.folder.tag(), record).and_then(Draft::sync).map_err(at(&self.folder.root))
    }

    /// In their order, so that a crash leaves no post without its parent.
    fn name(&self, drafts: Vec<(Draft, Entry)>) -> Result<(), DiskError> {
        self.folder.is_in_place()?;
        let (mut folders, mut queued) = (BTreeSet::new(), Vec::new());
        for (draft, Entry(record, bundle)) in drafts {
            let path = path_of(&self.folder.root, &record, bundle.is_some());
            draft.name(&path)?;
            folders.insert(lattice_files::folder_of(&path).to_owned());
            match (record.key(), record) {
                (key, Record::Signed(signed)) if bundle.is_some() => {
                    queued.push((key, Queued { path, signed: Some(signed) }));
                }
                (_, record) => _ = self.facts.lock().insert((record.kept_until(), path)),
            }
        }
        folders.iter().try_for_each(|it| lattice_files::sync(it).map_err(at(it)))?;
        self.queue.lock().extend(queued);
        Ok(())
    }

    /// What no reply waits for. A start makes up for whatever fails.
    pub fn tidy(&self, posts: &[Record], kept_from: u64) {
        posts.iter().for_each(|record| self.copy(record));
        let later = self.facts.lock().split_off(&(kept_from, PathBuf::new()));
        for (_, path) in std::mem::replace(&mut *self.facts.lock(), later) {
            _ = self.folder.remove(&path);
        }
    }

    pub(super) fn copy(&self, record: &Record) {
        let path = path_of(&self.folder.root, record, false);
        let draft = Draft::new(&self.folder, FACTS, &[]).ok().filter(|_| !super::is_sound(&path));
        if let Some(Ok(draft)) = draft.map(|it| it.end(self.folder.tag(), record))
            && draft.name(&path).is_ok()
        {
            self.facts.lock().insert((record.kept_until(), path));
        }
    }
}
