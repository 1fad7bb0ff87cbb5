//! Every bundle and proof that some validators' folders hold, as archives that gateways serve.

use crate::{
    Progress,
    disk::{DataFolder, Place, Store},
};
use anyhow::{Context, ensure};
use bytes::Bytes;
use lattice_erasure::{Chunk, Code};
use lattice_gateway::ArchiveWriter;
use lattice_node::estate::{Reader, Record, chunk_key};
use lattice_protocol::{BlockId, ChainName, Header, Proof, RulingKind, ValidatorSet};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
};

/// What one chain's archive has got.
#[derive(Default, serde::Serialize)]
pub struct Exported {
    pub proofs: u64,
    /// Those of blocks that were not final too.
    pub bundles: u64,
    /// The final blocks of which these folders have too few chunks.
    pub without_bundle: Vec<u64>,
}

struct Holder {
    folder: DataFolder,
    store: Store,
    chunks: BTreeMap<BlockId, Place>,
    estate: Option<Reader>,
}

impl Holder {
    fn open(path: &Path, network: &Arc<ValidatorSet>) -> anyhow::Result<Self> {
        let folder = DataFolder::open(path, network.clone(), None)?;
        let is_one =
            ["chunks", "archive", "log-blocks"].iter().any(|name| path.join(name).is_dir());
        ensure!(is_one, "{} is no validator's data directory", path.display());
        let (store, mut chunks) = (folder.store("chunks")?, BTreeMap::new());
        store.scan(|_, key, place| Ok(_ = chunks.insert(BlockId(key), place)))?;
        Ok(Self { estate: Reader::open(path)?, folder, store, chunks })
    }

    fn chunk(&self, id: BlockId) -> anyhow::Result<Option<(Header, Chunk)>> {
        let value = self.chunks.get(&id).map(|place| self.store.value(*place)).transpose()?;
        let own = value.flatten().and_then(|record| self.folder.chunk(&record));
        let inherited = || match self.estate.as_ref()?.get(chunk_key(id)) {
            Ok(Some(Record::Chunk(header, chunk))) => Some((*header, chunk)),
            _ => None,
        };
        Ok(own.or_else(inherited).filter(|(header, _)| header.id() == id))
    }
}

struct Export<'a> {
    network: &'a ValidatorSet,
    root: &'a Path,
    holders: &'a [Holder],
    archives: BTreeMap<ChainName, (ArchiveWriter, Exported)>,
    /// The blocks that have been written.
    done: BTreeSet<BlockId>,
}

impl Export<'_> {
    fn archive(&mut self, chain: &ChainName) -> anyhow::Result<&mut (ArchiveWriter, Exported)> {
        if !self.archives.contains_key(chain) {
            let archive =
                ArchiveWriter::open(&self.root.join(chain.to_string()), self.network, chain)?;
            self.archives.insert(chain.clone(), (archive, Exported::default()));
        }
        self.archives.get_mut(chain).context("it was just opened")
    }

    fn rebuild(&self, id: BlockId) -> anyhow::Result<Option<(Header, Bytes)>> {
        let thresholds = self.network.thresholds();
        let (code, mut chunks) =
            (Code::new(thresholds.size(), thresholds.data_chunks()), BTreeMap::new());
        for holder in self.holders {
            let Some((header, chunk)) = holder.chunk(id)? else { continue };
            let (root, length) = (header.chunk_root.0, header.bundle_bytes as usize);
            chunks.extend(code.prove(&root, length, chunk).map(|it| (it.index, it)));
            if chunks.len() == code.data_chunks() {
                let bundle = code.rebuild(&root, length, &Vec::from_iter(chunks.into_values()));
                return Ok(bundle.ok().map(|bundle| (header, bundle)));
            }
        }
        Ok(None)
    }

    fn add_final(&mut self, proof: Proof) -> anyhow::Result<()> {
        let id = proof.ruling.block;
        if proof.ruling.kind != RulingKind::Final
            || self.done.contains(&id)
            || !crate::is_final(self.network, &proof)
        {
            return Ok(());
        }
        self.done.insert(id);
        let (bundle, proof) = (self.rebuild(id)?.map(|it| it.1), self.network.linked(proof));
        let (archive, exported) = self.archive(&proof.header.chain)?;
        exported.proofs += 1;
        exported.bundles += u64::from(bundle.is_some());
        exported.without_bundle.extend(bundle.is_none().then_some(proof.header.number));
        Ok(archive.put_final(&proof, bundle.as_deref())?)
    }

    fn add_other(&mut self, id: BlockId) -> anyhow::Result<()> {
        if self.done.insert(id)
            && let Some((header, bundle)) = self.rebuild(id)?
        {
            let (archive, exported) = self.archive(&header.chain)?;
            exported.bundles += 1;
            archive.put_block(&header, &bundle)?;
        }
        Ok(())
    }
}

/// Writes each chain's archive into the folder of its name in `root`, beside what is there already.
/// A bundle needs the folders of a third and one of the validators.
pub fn export(
    network: &Arc<ValidatorSet>,
    (folders, root): (&[PathBuf], &Path),
    progress: &Progress,
) -> anyhow::Result<BTreeMap<ChainName, Exported>> {
    let open = |path: &PathBuf| {
        progress.say(&format!("listing the chunks in {}", path.display()));
        let is_apart = !std::path::absolute(root)?.starts_with(std::path::absolute(path)?);
        ensure!(is_apart, "the archives must lie outside {}, which is only read", path.display());
        Holder::open(path, network)
    };
    let holders = &folders.iter().map(open).collect::<anyhow::Result<Vec<_>>>()?;
    let mut export =
        Export { network, root, holders, archives: BTreeMap::new(), done: BTreeSet::new() };
    let mut others = BTreeSet::new();
    for Holder { folder, chunks, estate, .. } in holders {
        let mut add = |proof| {
            progress.count(|| format!("{} final blocks are written", export.done.len()));
            export.add_final(proof)
        };
        folder.proofs(&mut add)?;
        for record in estate.as_ref().map(Reader::all).transpose()?.into_iter().flatten() {
            match record {
                Record::Ruling(proof) => add(*proof)?,
                Record::Chunk(header, _) => _ = others.insert(header.id()),
            }
        }
        others.extend(chunks.keys());
    }
    for id in others {
        progress.count(|| format!("{} blocks are written", export.done.len()));
        export.add_other(id)?;
    }
    let sorted = |(chain, (_, mut exported)): (_, (_, Exported))| {
        exported.without_bundle.sort_unstable();
        (chain, exported)
    };
    Ok(export.archives.into_iter().map(sorted).collect())
}
