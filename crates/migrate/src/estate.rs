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
    estate::{Reader, Record, Writer, final_key},
};
use lattice_protocol::{Proof, RulingKind, ValidatorSet};
use lattice_relay::ProvenOffence;
use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

/// Their files prove themselves, and have the same format in every release that has them.
const COPIED: [&str; 2] = ["mailboxes", "untaken"];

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
        let mut reverted = self.write_records(&estate, progress)?;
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
        self.closing
            .iter()
            .chain(self.tips())
            .try_for_each(|it| add(Record::Ruling(it.clone().into())))?;
        self.old.store("chunks")?.read_all(|_, record| {
            let chunk = self.old.chunk(&record);
            chunk.map_or(Ok(()), |(header, chunk)| add(Record::Chunk(header.into(), chunk)))
        })?;
        writer.finish()?;
        Ok(reverted)
    }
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
