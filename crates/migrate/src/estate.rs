//! What a new validator inherits from its old data directory, and from the others' evidence.

use crate::{
    Progress,
    account::{Named, named},
    disk::{DataFolder, files_in},
    evidence::Evidence,
    successor::Successor,
};
use anyhow::Context;
use lattice_files::{self as files, PUBLIC};
use lattice_node::{
    api::RESTORING,
    belongs_to,
    estate::{FOLDER, Reader, Record, Writer, chunk_key, final_key, held},
};
use lattice_protocol::{ChainName, Proof, PublicKey, RulingKind, SignedHeader, ValidatorSet};
use lattice_relay::{ProvenOffence, State};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
};

/// Their files prove themselves, and have the same format in every release that has them.
const COPIED: [&str; 2] = ["mailboxes", "untaken"];
/// Marks an estate that has been given what its old disk had.
const BEQUEATHED: &str = "bequeathed";

/// What the new validator of one old data directory is given.
pub struct Bequest<'a> {
    pub old: &'a DataFolder,
    pub known: &'a Evidence,
    pub successor: &'a Successor,
    /// The proofs that the closing gives.
    pub closing: Vec<Proof>,
}

impl Bequest<'_> {
    /// Gives the final blocks that are left out, as far as this validator can tell.
    pub fn write(
        &self,
        data: &Path,
        new: &ValidatorSet,
        progress: &Progress,
    ) -> anyhow::Result<BTreeSet<Named>> {
        for name in COPIED {
            copy_tree(&self.old.path.join(name), &data.join(name))?;
        }
        let tips = self.tips().map(|it| (&it.header.chain, new.linked(it.clone())));
        let linked = |it: &ProvenOffence| ProvenOffence {
            proof: new.linked(it.proof.clone()),
            ..it.clone()
        };
        let offences = Vec::from_iter(self.known.offences.values().map(linked));
        let heirlooms =
            serde_json::json!({"tips": BTreeMap::from_iter(tips), "offences": offences});
        files::replace(&data.join("inherited.json"), heirlooms.to_string().as_bytes(), PUBLIC)?;

        if !self.old.was_voting()? || self.old.path.join(RESTORING).try_exists()? {
            files::replace(&data.join(RESTORING), b"", PUBLIC)?;
        }
        let estate = Writer::open(data)?;
        let mut reverted = self.write_records((data, new), &estate, progress)?;
        finish(&estate, data, self.old)?;
        for Proof { header, ruling, .. } in self.known.proven.values() {
            let kept = estate.reader.get(final_key(&header.chain, header.number))?;
            let is_rival =
                matches!(kept, Some(Record::Ruling(it)) if it.ruling.block != ruling.block);
            reverted.extend(is_rival.then(|| named(header)));
        }
        Ok(reverted)
    }

    fn tips(&self) -> impl Iterator<Item = &Proof> {
        let tips = &self.successor.account.tips;
        let is_tip =
            |it: &&Proof| tips.get(&it.header.chain).is_some_and(|tip| tip.1 == it.ruling.block);
        self.closing.iter().chain(self.known.proofs.values()).filter(is_tip)
    }

    fn write_records(
        &self,
        (data, new): (&Path, &ValidatorSet),
        writer: &Writer,
        progress: &Progress,
    ) -> anyhow::Result<BTreeSet<Named>> {
        progress.say("copying the old proofs and chunks");
        let (mut count, mut reverted) = (0_u64, BTreeSet::new());
        let mut add = |record: Record| {
            count += 1;
            progress.count(|| format!("{count} proofs and chunks are copied"));
            anyhow::Ok(writer.add(&record)?)
        };
        let earlier = Reader::open(&self.old.path)?;
        earlier.iter().try_for_each(|reader| reader.all()?.try_for_each(&mut add))?;
        // Of two records with one key the later is found, and an orphan may have become final later.
        self.old.proofs(|proof| {
            match proof.ruling.kind {
                RulingKind::Final if !self.successor.may_keep(&proof) => {
                    _ = reverted.insert(named(&proof.header))
                }
                kind if kind.is_ending() => add(Record::Ruling(proof.into()))?,
                _ => {}
            }
            Ok(())
        })?;
        (self.known.lapses.values().filter(|it| !self.successor.may_keep(it)))
            .chain(&self.closing)
            .chain(self.tips())
            .try_for_each(|it| add(Record::Ruling(it.clone().into())))?;
        own_chunks(self.old, (data, new), add)?;
        Ok(reverted)
    }
}

/// It also lists those that are above their chains' tips in the `new` epoch.
fn own_chunks(
    old: &DataFolder,
    (data, new): (&Path, &ValidatorSet),
    mut add: impl FnMut(Record) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut lists = BTreeMap::<ChainName, (u64, Vec<SignedHeader>)>::new();
    for chain in State::genesis(new)?.awaited_chains() {
        // Damage costs only this disk's list, as if it had been lost.
        let mut earlier = held::read(&old.path, &chain.name).unwrap_or_default();
        earlier.retain(|it| it.body.number > chain.finalized.number);
        lists.insert(chain.name.clone(), (chain.finalized.number, earlier));
    }
    old.store("chunks")?.read_all(|_, record| {
        let Some((header, chunk)) = old.chunk(&record) else { return Ok(()) };
        if let Some((_, list)) = lists.get_mut(&header.chain).filter(|it| header.number > it.0) {
            list.extend(old.signed_headers(&record));
        }
        add(Record::Chunk(header.into(), chunk))
    })?;
    let mut lists = lists.into_iter().filter(|(_, (_, list))| !list.is_empty());
    Ok(lists.try_for_each(|(chain, (_, list))| held::write(data, &chain, list))?)
}

/// If `old` has not voted, the true disk may only be away, and can still bring its chunks by [`add_late`].
fn finish(estate: &Writer, data: &Path, old: &DataFolder) -> anyhow::Result<()> {
    estate.finish()?;
    if old.was_voting()? {
        files::replace(&data.join(FOLDER).join(BEQUEATHED), b"", PUBLIC)?;
    }
    Ok(())
}

/// A validator can be founded without its old disk, as by a service that starts before its operator has
/// joined. If the old data directory is beside or around the new one, this adds its chunks. Proofs come
/// from peers, since only the meeting could tell which of them have lost.
pub fn add_late(
    data: &Path,
    (new, owner): (&Arc<ValidatorSet>, PublicKey),
    progress: &Progress,
) -> anyhow::Result<()> {
    let lacks_it =
        belongs_to(data, new.hash(), owner) && !data.join(FOLDER).join(BEQUEATHED).try_exists()?;
    let Some(stopped) = new.predecessor().filter(|_| lacks_it) else { return Ok(()) };
    let around = files::folder_of(data);
    let mut near = files_in(around)?.into_iter().chain([around.to_owned()]);
    let Some(path) = near.find(|it| belongs_to(it, stopped.hash(), owner)) else { return Ok(()) };
    let (_lock, old) = (
        DataFolder::open(data, new.clone(), Some(owner))?,
        DataFolder::open(&path, stopped, Some(owner))?,
    );
    progress.say(&format!(
        "this validator was founded without its old chunks; adding those in {}",
        path.display()
    ));
    let estate = Writer::open(data)?;
    let add = |record: Record| match record {
        Record::Chunk(ref header, _)
            if !matches!(estate.reader.get(chunk_key(header.id())), Ok(Some(_))) =>
        {
            Ok(estate.add(&record)?)
        }
        _ => anyhow::Ok(()),
    };
    Reader::open(&path)?.iter().try_for_each(|earlier| earlier.all()?.try_for_each(add))?;
    own_chunks(&old, (data, new), add)?;
    finish(&estate, data, &old)
}

/// Copies whatever is there, but for files that a crash left half written.
pub fn copy_tree(from: &Path, to: &Path) -> anyhow::Result<()> {
    for path in files_in(from)? {
        let target = to.join(path.file_name().unwrap_or_default());
        if path.is_dir() {
            copy_tree(&path, &target)?;
        } else if path.extension() != Some(files::UNFINISHED.as_ref()) {
            let bytes =
                std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            files::make_folder(to)?;
            files::replace(&target, &bytes, files::PRIVATE)?;
        }
    }
    Ok(())
}
