//! A stopped validator's data directory, of any version. It is only read.

mod segments;
mod votes;

pub use segments::{Place, Store, files_in};

use crate::{
    Progress,
    certificate::Certificate,
    evidence::{Block, Evidence, Item},
    frozen::{FirstHeader, KeySigned},
    replay::{self, Closed},
};
use anyhow::{Context, ensure};
use borsh::BorshDeserialize;
use bytes::Bytes;
use lattice_erasure::Chunk;
use lattice_protocol::{
    BlockId, ChainName, Closing, Digest, FinalityCertificate, Header, Proof, PublicKey, Ruling,
    RulingKind, SignedHeader, ValidatorSet, decode,
};
use lattice_relay::ProvenOffence;
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    path::{Path, PathBuf},
    sync::Arc,
};

const OWNER_PREFIX: &str = "belongs-to.";

/// A proof, whose header has the layout `H`.
type Proven<H> = (u8, Digest, H, Ruling, u32, Vec<Digest>, FinalityCertificate);

pub struct DataFolder {
    pub path: PathBuf,
    old: Arc<ValidatorSet>,
    /// A validator holds it while it runs, so none can start. A folder that is gone has none.
    _lock: Option<File>,
}

/// What a validator has kept of earlier epochs.
#[derive(Default, serde::Deserialize)]
struct Inherited {
    tips: BTreeMap<ChainName, Proof>,
    offences: Option<Vec<ProvenOffence>>,
}

/// A disk that is old or empty may give no state. That says nothing against its epoch, but a closing does.
fn unless_closed<T: Default>(found: anyhow::Result<T>) -> anyhow::Result<T> {
    found.or_else(|error| if error.is::<Closed>() { Err(error) } else { Ok(T::default()) })
}

impl DataFolder {
    /// It may be empty or missing, as after the loss of a disk. With `owner`, it must be that validator's.
    pub fn open(
        path: &Path,
        old: Arc<ValidatorSet>,
        owner: Option<PublicKey>,
    ) -> anyhow::Result<Self> {
        let (shown, hash) = (path.display(), old.hash().to_string());
        for file in files_in(path)? {
            let name = file.file_name().unwrap_or_default().to_string_lossy();
            let mark = name.strip_prefix(OWNER_PREFIX).and_then(|it| it.split_once('.'));
            if let Some((genesis, identity)) = mark {
                ensure!(
                    genesis == hash,
                    "{shown} belongs to the genesis {genesis}, and not to {hash}"
                );
                let is_own = owner.is_none_or(|it| it.to_string() == identity);
                ensure!(is_own, "{shown} belongs to another validator, {identity}");
            }
        }
        let lock = path.exists().then(|| File::open(path)).transpose();
        let lock = lock.with_context(|| format!("cannot read {shown}"))?;
        let is_free = lock.iter().all(|it| it.try_lock().is_ok());
        ensure!(is_free, "another process is using {shown}; stop the validator first");
        Ok(Self { path: path.into(), old, _lock: lock })
    }

    pub fn store(&self, name: &str) -> anyhow::Result<Store> {
        Store::open(self.path.join(name))
    }

    /// Whether it has a record of votes, and was not fenced.
    pub fn was_voting(&self) -> anyhow::Result<bool> {
        Ok(votes::read(&self.path.join("log-record"))?.was_voting)
    }

    /// Whether this may not be the disk that its validator has voted from, given its `own` evidence. A start on
    /// a bare mount point leaves files, and even its peers' relay blocks, but it is fenced.
    pub fn is_blank(&self, own: &Evidence) -> anyhow::Result<bool> {
        let has_no_chain = own.snapshot.is_none() && own.certificates.is_empty();
        Ok((has_no_chain || !self.old.is_old()) && !self.was_voting()?)
    }

    /// A record of the store `chunks`.
    pub fn chunk(&self, record: &[u8]) -> Option<(Header, Chunk)> {
        fn read<H: BorshDeserialize + Into<Header>>(mut record: &[u8]) -> Option<(Header, Chunk)> {
            let ((header, ..), chunk) = <(KeySigned<H>, Chunk)>::deserialize(&mut record).ok()?;
            Some((header.into(), chunk))
        }
        if self.old.genesis().is_first_release() {
            read::<FirstHeader>(record)
        } else {
            read::<Header>(record)
        }
    }

    /// The header of such a record, under each key that has signed it. Versions 1 to 3 give none.
    pub fn signed_headers(&self, mut record: &[u8]) -> Vec<SignedHeader> {
        let start = <(SignedHeader, Chunk, u64)>::deserialize(&mut record);
        let Some((first, ..)) = start.ok().filter(|_| !self.old.is_old()) else {
            return Vec::new();
        };
        let others = std::iter::from_fn(|| {
            let (key, signature) = BorshDeserialize::deserialize(&mut record).ok()?;
            Some(SignedHeader { body: first.body.clone(), key, signature })
        });
        others.chain([first.clone()]).collect()
    }

    pub fn chunks_of(&self, ids: &BTreeSet<BlockId>) -> anyhow::Result<Vec<(BlockId, Chunk)>> {
        let mut found = BTreeMap::new();
        self.store("chunks")?.scan(|file, key, place| {
            let record = ids.contains(&BlockId(key)).then(|| place.read(file)).flatten();
            found.extend(record.and_then(|it| self.chunk(&it)).map(|it| (BlockId(key), it.1)));
            Ok(())
        })?;
        Ok(found.into_iter().collect())
    }

    fn proof(&self, record: &[u8]) -> Option<Proof> {
        fn read<H: BorshDeserialize + Into<Header>>(mut record: &[u8]) -> Option<Proof> {
            let (_, proof) = <(KeySigned<H>, Option<Proven<H>>)>::deserialize(&mut record).ok()?;
            let (version, genesis, header, ruling, index, path, finality_certificate) = proof?;
            let (header, links) = (header.into(), Vec::new());
            Some(Proof {
                version,
                genesis,
                header,
                ruling,
                index,
                path,
                finality_certificate,
                links,
                anchor: None,
            })
        }
        if self.old.genesis().is_first_release() {
            read::<FirstHeader>(record)
        } else {
            read::<Header>(record)
        }
    }

    /// Gives `visit` every ruling that it holds, unverified, with those of earlier epochs.
    pub fn proofs(&self, mut visit: impl FnMut(Proof) -> anyhow::Result<()>) -> anyhow::Result<()> {
        self.store("archive")?
            .read_all(|_, record| self.proof(&record).map_or(Ok(()), &mut visit))?;
        let carried = self.old.opening().into_iter().flat_map(|opening| &opening.chains);
        let carried = carried.filter_map(|chain| chain.proof.clone());
        self.inherited().tips.into_values().chain(carried).try_for_each(visit)
    }

    /// Its peers have the same, so a file that is damaged counts as none.
    fn inherited(&self) -> Inherited {
        let json = std::fs::read(self.path.join("inherited.json")).unwrap_or_default();
        serde_json::from_slice(&json).unwrap_or_default()
    }

    /// All that it knows. It fails if that shows an epoch which can get no successor.
    pub fn evidence(&self, progress: &Progress) -> anyhow::Result<Evidence> {
        let mut evidence = Evidence::new(self.old.clone());
        progress.say("reading the relay chain");
        for snapshot in self.snapshots()? {
            unless_closed(evidence.add(Item::Snapshot(snapshot)))?;
        }
        self.add_relay_blocks(&mut evidence)?;
        self.add_rulings(&mut evidence, progress)?;
        self.store("quick-votes")?.read_all(|_, record| {
            decode(&record).map_or(Ok(()), |certified| evidence.add(Item::Certified(certified)))
        })?;
        Ok(evidence)
    }

    /// Newest first.
    pub fn snapshots(&self) -> anyhow::Result<Vec<Bytes>> {
        let mut all = Vec::new();
        self.store("log-snapshots")?.read_all(|_, value| {
            all.insert(0, value.into());
            Ok(())
        })?;
        Ok(all)
    }

    /// Looks for the closing of the epoch before, which no genesis has, and every proof's last link needs.
    pub fn learn_closing(&self) -> anyhow::Result<()> {
        let learn =
            |found: Option<Closing>| found.is_some_and(|it| self.old.learn_closing(&it).is_ok());
        let has_it = |snapshot: &Bytes| learn(replay::closing_in_snapshot(&self.old, snapshot));
        if self.old.is_linked() || self.snapshots()?.iter().any(has_it) {
            return Ok(());
        }
        self.store("log-blocks")?.read_all(|_, value| {
            let block = Block::read(&value.into()).filter(|_| !self.old.is_linked());
            learn(block.and_then(|it| replay::closing_in_entries(&self.old, &it.entries)));
            Ok(())
        })
    }

    pub fn add_relay_blocks(&self, evidence: &mut Evidence) -> anyhow::Result<()> {
        let (mut blocks, base) = (BTreeMap::new(), evidence.base().0);
        let mut certificates = votes::read(&self.path.join("log-record"))?.certificates;
        self.store("log-blocks")?.read_all(|key, value| {
            let value = Bytes::from(value);
            match Block::read(&value) {
                Some(block) if block.header.height > base => _ = blocks.insert(Digest(key), value),
                Some(_) => {}
                None => {
                    let seal = decode::<FinalityCertificate>(&value).ok();
                    certificates
                        .extend(seal.map(|it| Certificate::encode(&it.finalization).into()));
                }
            }
            Ok(())
        })?;
        certificates.into_iter().try_for_each(|it| evidence.add(Item::Certificate(it.into())))?;
        loop {
            let found = Vec::from_iter(evidence.wanted().iter().filter_map(|it| blocks.remove(it)));
            if found.is_empty() {
                return Ok(());
            }
            found.into_iter().try_for_each(|block| evidence.add(Item::Block(block)))?;
        }
    }

    fn add_rulings(&self, evidence: &mut Evidence, progress: &Progress) -> anyhow::Result<()> {
        let (mut tips, mut outcomes, mut read) = (BTreeMap::new(), BTreeMap::new(), 0_u64);
        let mut lapses = Vec::new();
        self.proofs(|proof| {
            read += 1;
            progress.count(|| format!("{read} proofs are read"));
            let key = (proof.header.chain.clone(), proof.genesis);
            let is_higher = |held: &Proof| held.header.number < proof.header.number;
            if proof.ruling.kind.outcome().is_some() {
                outcomes.insert(proof.ruling.serial, proof);
            } else if proof.ruling.kind == RulingKind::Final && tips.get(&key).is_none_or(is_higher)
            {
                tips.insert(key, proof);
            } else if proof.ruling.kind == RulingKind::Lapsed {
                lapses.push(proof);
            }
            Ok(())
        })?;
        let mut proofs = tips.into_values().chain(lapses);
        proofs.try_for_each(|proof| evidence.add(Item::Proof(proof.into())))?;

        let carried = self.old.opening().into_iter().flat_map(|opening| &opening.disabled);
        let carried = carried.filter_map(|it| serde_json::from_str(&it.evidence).ok());
        let earlier = self.inherited().offences.into_iter().flatten().chain(carried);
        let earlier = earlier.map(|ProvenOffence { offence, proof }| (offence, proof));
        let own = unless_closed(evidence.offenders())?;
        let own =
            own.into_iter().filter_map(|it| outcomes.get(&it.serial).cloned().map(|end| (it, end)));
        earlier.chain(own).try_for_each(|both| evidence.add(Item::Offence(both.into())))
    }
}
