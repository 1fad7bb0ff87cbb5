//! Pooling evidence in the shared folder. Each item is posted once, by whoever first has it.

use crate::evidence::{Evidence, Item};
use lattice_erasure::Chunk;
use lattice_node::ceremony::{Folder, Roll};
use lattice_protocol::{
    BlockId, Digest, PublicKey, Thresholds, ValidatorIndex, ValidatorSet, decode, encode,
};
use std::{collections::BTreeSet, io, sync::Arc};

const PREFIX: &str = "evidence-";
const READS_BETWEEN_TRIES: u64 = 30;

/// The validators of a stopped epoch. They meet only once, so their letters need name no plan.
pub struct Revivers(pub Arc<ValidatorSet>);

impl Roll for Revivers {
    fn fingerprint(&self) -> Digest {
        Digest::of("revivers", &self.0.hash())
    }

    fn thresholds(&self) -> Thresholds {
        self.0.thresholds()
    }

    fn identity(&self, index: ValidatorIndex) -> Option<PublicKey> {
        self.0.member(index).map(|member| member.identity)
    }

    /// A choice holds a snapshot, which has every module twice during an adoption.
    fn most_file_bytes(&self) -> u64 {
        (160 << 20) + 2 * u64::from(self.0.params().total_module_bytes)
    }
}

pub struct Exchange {
    pub evidence: Evidence,
    /// The items that have been read in the folder, or posted there.
    pub seen: BTreeSet<Digest>,
    /// The evidence's, with their names.
    pub items: Vec<(Digest, Item)>,
    /// The names of the items with chunks. Those are read again when they are needed.
    with_chunks: BTreeSet<Digest>,
    /// The names that no file has fitted lately. Such a file may be a liar's, or still on its way.
    unfit: BTreeSet<Digest>,
    reads: u64,
}

fn item_named(folder: &Folder, name: Digest) -> io::Result<Option<Item>> {
    let files = folder.named(&format!("{PREFIX}{name}"))?;
    Ok(files.filter_map(|(_, bytes)| decode::<Item>(&bytes).ok()).find(|item| item.name() == name))
}

impl Exchange {
    pub fn new(evidence: Evidence) -> Self {
        let mut exchange = Self {
            evidence,
            seen: BTreeSet::new(),
            items: Vec::new(),
            with_chunks: BTreeSet::new(),
            unfit: BTreeSet::new(),
            reads: 0,
        };
        exchange.name_items();
        exchange
    }

    fn name_items(&mut self) {
        self.items = self.evidence.items().into_iter().map(|it| (it.name(), it)).collect();
    }

    /// Takes in items that have come by another way.
    pub fn learn(&mut self, items: Vec<Item>) {
        items.into_iter().for_each(|item| _ = self.evidence.add(item));
        self.name_items();
    }

    /// Reads what is new, and gives the names that are there.
    pub fn read(&mut self, folder: &Folder) -> io::Result<BTreeSet<Digest>> {
        let names = folder.names(PREFIX)?;
        let there =
            BTreeSet::from_iter(names.iter().filter_map(|it| it[PREFIX.len()..].parse().ok()));
        self.reads += 1;
        self.unfit.retain(|_| !self.reads.is_multiple_of(READS_BETWEEN_TRIES));
        let mut due = Vec::from_iter(&(&there - &self.seen) - &self.unfit);
        // A block is kept only once something names it, so it may have to be read again.
        let (mut asked, mut has_news) = (BTreeSet::new(), false);
        while !due.is_empty() {
            for name in due {
                match item_named(folder, name)? {
                    Some(Item::Chunks(_)) => self.note_chunks(name),
                    Some(item) => {
                        has_news |= self.seen.insert(name);
                        _ = self.evidence.add(item);
                    }
                    None => _ = self.unfit.insert(name),
                }
            }
            let wanted = self.evidence.wanted().into_iter();
            due = wanted
                .filter(|it| there.contains(it) && !self.unfit.contains(it) && asked.insert(*it))
                .collect();
        }
        if has_news {
            self.name_items();
        }
        Ok(there)
    }

    fn note_chunks(&mut self, name: Digest) {
        self.seen.insert(name);
        self.with_chunks.insert(name);
    }

    /// Gives the item's name.
    pub fn post_chunks(&mut self, folder: &Folder, item: &Item) -> io::Result<Digest> {
        let name = item.name();
        // Another's copy could be deleted by its owner.
        folder.add(&format!("{PREFIX}{name}"), &encode(item))?;
        self.note_chunks(name);
        Ok(name)
    }

    /// Gives `visit` every chunk that has been seen, unchecked.
    pub fn read_chunks(
        &self,
        folder: &Folder,
        mut visit: impl FnMut(BlockId, Chunk),
    ) -> io::Result<()> {
        for name in &self.with_chunks {
            if let Some(Item::Chunks(chunks)) = item_named(folder, *name)? {
                chunks.into_iter().for_each(|(id, chunk)| visit(id, chunk));
            }
        }
        Ok(())
    }

    /// Reads what is new, and posts what the folder lacks.
    pub fn trade(&mut self, folder: &Folder) -> io::Result<()> {
        let there = self.read(folder)?;
        self.post(folder, &there)
    }

    /// Posts each item that has not been seen, or whose name is no longer `there`.
    pub fn post(&mut self, folder: &Folder, there: &BTreeSet<Digest>) -> io::Result<()> {
        for (name, item) in &self.items {
            if self.seen.insert(*name) || !there.contains(name) {
                folder.add(&format!("{PREFIX}{name}"), &encode(item))?;
            }
        }
        Ok(())
    }
}
