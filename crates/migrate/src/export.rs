//! Every bundle and proof that some validators' folders hold, as archives that gateways serve.

use crate::{
    Progress,
    disk::{DataFolder, Place, Store},
    last_rulings::LastRulings,
};
use anyhow::{Context, ensure};
use bytes::Bytes;
use lattice_erasure::{Chunk, Code};
use lattice_gateway::ArchiveWriter;
use lattice_node::estate::{Reader, Record, chunk_key};
use lattice_protocol::{BlockId, ChainName, Header, Proof, RulingKind, ValidatorSet};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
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
    /// The first and the last of each run of final blocks of which they have no sound proof.
    pub without_proof: Vec<[u64; 2]>,
    /// The blocks that were included and had no ruling yet. A client may hold a quick proof of one.
    pub unruled: Vec<u64>,
    /// The proofs without links, since no folder has the closing of the epoch before.
    pub unlinked: u64,
    #[serde(skip)]
    proven: BTreeSet<u64>,
}

impl Exported {
    /// Names the blocks up to this final one that have got no proof.
    fn finish(&mut self, tip: u64) {
        let mut next = 1;
        for &number in self.proven.iter().chain([&tip.saturating_add(1)]) {
            self.without_proof.extend((next < number).then(|| [next, number - 1]));
            next = next.max(number.saturating_add(1));
        }
        self.unruled.retain(|number| !self.proven.contains(number));
        self.without_bundle.sort_unstable();
    }
}

impl fmt::Display for Exported {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} proofs and {} bundles", self.proofs, self.bundles)?;
        if !self.without_bundle.is_empty() {
            write!(f, "; too few chunks of {:?}", self.without_bundle)?;
        }
        for [first, last] in &self.without_proof {
            write!(f, "; no proof of the final blocks {first} to {last}")?;
        }
        if !self.unruled.is_empty() {
            write!(f, "; no ruling yet on {:?}, which a revival may make final", self.unruled)?;
        }
        if self.unlinked > 0 {
            let lack =
                "verify with no earlier genesis, since no folder shows how the epoch before closed";
            write!(f, "; {} proofs {lack}", self.unlinked)?;
        }
        Ok(())
    }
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
        if proof.ruling.kind != RulingKind::Final || self.done.contains(&id) {
            return Ok(());
        }
        // A link without its closing would spoil the proof for every genesis.
        let is_unlinked = proof.genesis == self.network.hash() && !self.network.is_linked();
        let proof = if is_unlinked {
            Proof { links: Vec::new(), ..proof }
        } else {
            self.network.linked(proof)
        };
        if !crate::is_final(self.network, &proof) {
            return Ok(());
        }
        self.done.insert(id);
        let bundle = self.rebuild(id)?.map(|it| it.1);
        let (archive, exported) = self.archive(&proof.header.chain)?;
        exported.proven.insert(proof.header.number);
        exported.proofs += 1;
        exported.unlinked += u64::from(is_unlinked);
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
    let folders = || holders.iter().map(|it| &it.folder);
    folders().try_for_each(DataFolder::learn_closing)?;
    let (last, mut others) = (LastRulings::read(network, folders(), progress)?, BTreeSet::new());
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
    last.proofs.into_iter().try_for_each(|proof| export.add_final(proof))?;
    for id in others {
        progress.count(|| format!("{} blocks are written", export.done.len()));
        export.add_other(id)?;
    }
    let mut all = BTreeMap::from_iter(export.archives.into_iter().map(|(chain, it)| (chain, it.1)));
    for header in last.pending {
        all.entry(header.chain).or_default().unruled.push(header.number);
    }
    for (chain, _) in last.tips.iter().filter(|(_, tip)| **tip > 0) {
        all.entry(chain.clone()).or_default();
    }
    all.iter_mut().for_each(|(chain, it)| it.finish(last.tips.get(chain).copied().unwrap_or(0)));
    Ok(all)
}
