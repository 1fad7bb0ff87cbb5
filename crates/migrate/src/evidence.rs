//! All that is known of a stopped network. Each item proves itself, so anybody may hand it in.

use crate::{certificate::Certificate, replay};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lattice_erasure::Chunk;
use lattice_protocol::{
    Arrival, BlockId, BlsSignature, Certified, ChainName, Closing, Digest, Header, Proof,
    QuickProof, RelayHeader, RulingKind, Signers, ValidatorIndex, ValidatorSet, encode, format,
};
use lattice_relay::{Offence, ProvenOffence, State};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Item {
    Snapshot(Bytes),
    /// A notarization or a finalization, in the engine's encoding.
    Certificate(Bytes),
    /// A relay block.
    Block(Bytes),
    /// That of a chain's newest final block, or of a later one that has lapsed.
    Proof(Box<Proof>),
    /// With the proof of its dispute's end.
    Offence(Box<(Offence, Proof)>),
    /// The epoch has closed already, for the successor with this hash.
    Closing(Digest, Closing),
    /// A quick proof of this epoch.
    Quick(Box<Header>, Signers, BlsSignature),
    /// From the record of a quick vote.
    Certified(Box<Certified>),
    /// All that the epoch before has handed over.
    Arrival(Box<Arrival>),
    /// One validator's, of pending blocks. They stay in the folder, and are in no choice.
    Chunks(Vec<(BlockId, Chunk)>),
}

/// An epoch's hash, and one of its validators.
pub type Offender = (Digest, ValidatorIndex);

/// A relay block whose entries are those of its header.
pub struct Block {
    pub header: RelayHeader,
    pub entries: Bytes,
}

impl Block {
    pub fn read(bytes: &Bytes) -> Option<Self> {
        let mut entries = &bytes[..];
        let header = RelayHeader::deserialize(&mut entries).ok()?;
        let hash = blake3::Hasher::new().update(&encode("entries")).update(entries).finalize();
        (hash == header.entries.0).then(|| Self { header, entries: bytes.slice_ref(entries) })
    }

    fn item(&self) -> Item {
        Item::Block([&encode(&self.header)[..], &self.entries].concat().into())
    }
}

impl From<QuickProof> for Item {
    fn from(QuickProof { header, signers, signature, .. }: QuickProof) -> Self {
        Self::Quick(header.into(), signers, signature)
    }
}

impl Item {
    /// A block has the name by which its child and its certificate know it.
    pub fn name(&self) -> Digest {
        let block = if let Self::Block(bytes) = self { Block::read(bytes) } else { None };
        block.map_or_else(|| Digest::of("evidence", self), |block| block.header.digest())
    }
}

pub struct Evidence {
    pub old: Arc<ValidatorSet>,
    /// The newest.
    pub snapshot: Option<(RelayHeader, Bytes)>,
    /// Those after the snapshot, by view, and then with the finalization last.
    pub certificates: BTreeMap<(u64, bool, Digest), Certificate>,
    /// Those after the snapshot that a certificate or another of them names.
    pub blocks: BTreeMap<Digest, Block>,
    /// The highest of each chain in each epoch.
    pub proofs: BTreeMap<(ChainName, Digest), Proof>,
    /// All of this epoch that have been seen. They choose nothing, but show what a successor leaves out.
    pub proven: BTreeMap<BlockId, Proof>,
    pub offences: BTreeMap<Offender, ProvenOffence>,
    pub closing: Option<(Digest, Closing)>,
    pub quick: BTreeMap<BlockId, QuickProof>,
    /// Unchecked, since more relay blocks may yet make sense of them.
    pub certified: BTreeMap<Digest, Certified>,
    /// It has every chain. Any other gives the same chains, and a genesis with another seal in its link.
    pub arrival: Option<Arrival>,
    /// The rulings that have dropped a block as too slow. Their relay blocks may be lost.
    pub lapses: BTreeMap<BlockId, Proof>,
    /// The pending blocks that have been run, and are valid. No item shows that, so it is never hearsay.
    pub valid: BTreeSet<BlockId>,
}

impl Evidence {
    pub fn new(old: Arc<ValidatorSet>) -> Self {
        let (snapshot, certificates, blocks, proofs, proven, offences) = Default::default();
        let (closing, quick, certified, arrival, lapses, valid) = Default::default();
        Self {
            old,
            snapshot,
            certificates,
            blocks,
            proofs,
            proven,
            offences,
            closing,
            quick,
            certified,
            arrival,
            lapses,
            valid,
        }
    }

    /// The height, the view and the digest of the state that a replay begins with.
    pub fn base(&self) -> (u64, u64, Digest) {
        let header = self.snapshot.as_ref().map(|(header, _)| header);
        header.map_or((0, 0, self.old.hash()), |it| (it.height, it.view, it.digest()))
    }

    /// The blocks that would be kept now.
    pub fn wanted(&self) -> BTreeSet<Digest> {
        let above = self.blocks.values().filter(|it| it.header.height > self.base().0 + 1);
        let named =
            above.map(|it| it.header.parent).chain(self.certificates.values().map(|it| it.block));
        named.filter(|digest| !self.blocks.contains_key(digest)).collect()
    }

    /// Keeps `item` if it is genuine and tells more than is known. Blocks must come after whatever
    /// names them. It fails only for a snapshot, and says why.
    pub fn add(&mut self, item: Item) -> anyhow::Result<()> {
        let (height, view, _) = self.base();
        match item {
            Item::Snapshot(bytes) => return self.add_snapshot(bytes),
            Item::Certificate(bytes) => {
                if let Some(new) = Certificate::after(view, &self.old, bytes) {
                    self.certificates.entry((new.view, new.is_final, new.block)).or_insert(new);
                }
            }
            Item::Block(bytes) => {
                let block = Block::read(&bytes).filter(|it| it.header.height > height);
                let named = block.map(|it| (it.header.digest(), it));
                let wanted = self.wanted();
                self.blocks.extend(named.filter(|(digest, _)| wanted.contains(digest)));
            }
            Item::Proof(proof) if proof.ruling.kind == RulingKind::Lapsed => {
                if !self.lapses.contains_key(&proof.ruling.block)
                    && proof.verify_ruling(&self.old).is_ok()
                {
                    self.lapses.insert(proof.ruling.block, *proof);
                }
            }
            Item::Proof(proof) => self.add_proof(*proof),
            Item::Offence(both) => {
                let (offence, proof) = *both;
                let key = (proof.genesis, offence.validator);
                if !self.offences.contains_key(&key) && offence.verify(&self.old, &proof).is_ok() {
                    self.offences.insert(key, ProvenOffence { offence, proof });
                }
            }
            Item::Quick(header, signers, signature) => {
                let (version, genesis, links) =
                    (format::QUICK_PROOF.version, self.old.hash(), Vec::new());
                let proof =
                    QuickProof { version, genesis, header: *header, signers, signature, links };
                if !self.quick.contains_key(&proof.header.id())
                    && let Ok(block) = proof.verify(&self.old)
                {
                    self.quick.insert(block, proof);
                }
            }
            Item::Certified(it) => _ = self.certified.insert(Digest::of("certified", &it), *it),
            Item::Arrival(it) if self.arrival.is_none() && self.is_whole(&it) => {
                self.arrival = Some(*it)
            }
            Item::Arrival(_) | Item::Chunks(_) => {}
            Item::Closing(successor, closing) => {
                if self.closing.is_none() && closing.verify(&self.old, successor).is_ok() {
                    self.closing = Some((successor, closing));
                }
            }
        }
        Ok(())
    }

    fn is_whole(&self, arrival: &Arrival) -> bool {
        let settles = |mut state: State| {
            state.settle_by(&self.old, arrival);
            state.closing().is_some() && state.is_settled()
        };
        !self.old.is_old()
            && arrival.is_for(&self.old)
            && State::genesis(&self.old).is_ok_and(settles)
    }

    fn add_snapshot(&mut self, bytes: Bytes) -> anyhow::Result<()> {
        let claimed = replay::split(&bytes).and_then(|(seal, _)| seal.headers.first().cloned());
        let rank = |it: &RelayHeader| (it.height, it.digest());
        let held = self.snapshot.as_ref().map(|(header, _)| rank(header));
        if claimed.is_some_and(|it| Some(rank(&it)) <= held) {
            return Ok(());
        }
        let (header, _) = replay::snapshot(&self.old, &bytes)?;
        self.certificates.retain(|(view, ..), _| *view > header.view);
        self.blocks.retain(|_, block| block.header.height > header.height);
        self.snapshot = Some((header, bytes));
        Ok(())
    }

    fn add_proof(&mut self, proof: Proof) {
        let key = (proof.header.chain.clone(), proof.genesis);
        // Two blocks of one number are final only where a network went on from backups. The first wins.
        let rank = |it: &Proof| {
            let ruled_ms = it.finality_certificate.headers.first().map(|header| header.time_ms);
            (it.header.number, std::cmp::Reverse((ruled_ms, it.ruling.block)))
        };
        let is_better = self.proofs.get(&key).is_none_or(|held| rank(held) < rank(&proof));
        let is_news = is_better || !self.proven.contains_key(&proof.ruling.block);
        if !is_news || !crate::is_final(&self.old, &proof) {
            return;
        }
        if proof.genesis == self.old.hash() {
            self.proven.insert(proof.ruling.block, proof.clone());
        }
        if is_better {
            self.proofs.insert(key, proof);
        }
    }

    /// This block and its ancestors, as far as they are here.
    pub fn ancestry(&self, block: Digest) -> impl Iterator<Item = &Block> {
        std::iter::successors(self.blocks.get(&block), |it| self.blocks.get(&it.header.parent))
    }

    /// The fewest items that give the same successor, in an order in which they can be added.
    pub fn items(&self) -> Vec<Item> {
        let mut items = Vec::from_iter(self.snapshot.iter().map(|it| Item::Snapshot(it.1.clone())));
        // The newest finalization may lack its blocks, and then covers no other (bug 2960).
        let (mut covered, mut finalized) = (BTreeSet::new(), BTreeSet::new());
        for certificate in self.certificates.values().rev() {
            let is_first_final = certificate.is_final && !finalized.contains(&certificate.block);
            if is_first_final {
                finalized.extend(self.ancestry(certificate.block).map(|it| it.header.digest()));
            }
            if is_first_final || !covered.contains(&certificate.block) {
                items.push(Item::Certificate(certificate.bytes.clone()));
                let ancestry = self.ancestry(certificate.block);
                let new = ancestry.take_while(|it| covered.insert(it.header.digest()));
                items.extend(new.map(Block::item));
            }
        }
        let lapses = self.lapses.values().filter(|it| self.is_unruled(&it.header));
        let proofs = self.proofs.values().chain(lapses);
        items.extend(proofs.map(|proof| Item::Proof(proof.clone().into())));
        let offences = self.offences.values().map(|it| (it.offence.clone(), it.proof.clone()));
        items.extend(offences.map(|both| Item::Offence(both.into())));
        items.extend(self.unruled().cloned().map(Item::from));
        let replayed = (!self.certified.is_empty()).then(|| self.replay().ok()).flatten();
        if let Some(state) = replayed.as_ref().and_then(|it| it.state.current()) {
            let certified = self.certified(state).into_values().cloned();
            items.extend(certified.map(|it| Item::Certified(it.into())));
        }
        items.extend(self.arrival.clone().map(|it| Item::Arrival(it.into())));
        items.extend(self.closing.clone().map(|(successor, it)| Item::Closing(successor, it)));
        items
    }

    /// What is genuine among `items`.
    pub fn of(old: Arc<ValidatorSet>, items: impl IntoIterator<Item = Item>) -> Self {
        let mut evidence = Self::new(old);
        items.into_iter().for_each(|item| _ = evidence.add(item));
        evidence
    }
}
