//! Looking for a later epoch before a revival.
//!
//! Nothing on a faithful copy of an old home shows that its epoch has closed since. But the links of any later
//! epoch do, and they prove themselves. So one who knows of it is enough: at its address, or in the shared folder.

use crate::evidence::{Evidence, Item};
use lattice_client::Client;
use lattice_node::ceremony::{Folder, Roll};
use lattice_protocol::{
    Digest, Link, PublicKey, Thresholds, ValidatorIndex, ValidatorSet, decode, encode,
};
use std::{collections::BTreeSet, io, path::Path, sync::Arc};

const PREFIX: &str = "lineage-";

/// The closing of `old`, unchecked, among the `links` that lead to this `genesis`.
pub fn closing_among((genesis, links): (Digest, &[Link]), old: &ValidatorSet) -> Option<Item> {
    let mut links = links.iter().skip_while(|link| link.predecessor != old.hash());
    let closing = links.next()?.closing.clone()?;
    Some(Item::Closing(links.next().map_or(genesis, |next| next.predecessor), closing))
}

/// Asks at the validators' addresses. Those that have stopped answer nothing, which shows nothing.
pub fn ask_around(known: &Evidence) -> io::Result<Option<Item>> {
    let client = Client::new(known.old.clone());
    let moves =
        known.replay().ok().and_then(|it| it.state.current().map(|it| it.locations().clone()));
    client.note_locations(moves.into_iter().flat_map(|it| it.into_values()).collect());
    let later = tokio::runtime::Runtime::new()?.block_on(client.any_descendant());
    Ok(later.and_then(|it| closing_among((it.hash(), &it.links()), &known.old)))
}

/// The one place in the shared folder that the revivers of all epochs read.
struct Anybody(Thresholds);

impl Roll for Anybody {
    fn fingerprint(&self) -> Digest {
        Digest::of("lineages", &())
    }

    fn thresholds(&self) -> Thresholds {
        self.0
    }

    fn identity(&self, _: ValidatorIndex) -> Option<PublicKey> {
        None
    }
}

pub struct Lineages {
    old: Arc<ValidatorSet>,
    folder: Folder,
    read: BTreeSet<String>,
}

impl Lineages {
    /// Posts the links that lead to `old`, for those who are about to revive an epoch before it.
    pub fn open(shared: &Path, old: &Arc<ValidatorSet>) -> io::Result<Self> {
        let folder = Folder::open(shared, &Anybody(old.thresholds()))?;
        let bytes = encode(&(old.hash(), old.links()));
        if old.epoch() > 1 && !folder.names(PREFIX)?.contains(&name_of(&bytes)) {
            folder.add(&name_of(&bytes), &bytes)?;
        }
        Ok(Self { old: old.clone(), folder, read: BTreeSet::new() })
    }

    /// A genuine closing of this epoch, if one has been posted since the last call.
    pub fn closing(&mut self) -> io::Result<Option<Item>> {
        for name in BTreeSet::from_iter(self.folder.names(PREFIX)?).difference(&self.read.clone()) {
            let files = self.folder.named(name)?.map(|it| it.1);
            let Some(bytes) = files.into_iter().find(|it| name_of(it) == *name) else { continue };
            self.read.insert(name.clone());
            if let Ok((genesis, links)) = decode::<(Digest, Vec<Link>)>(&bytes)
                && let Some(item) = closing_among((genesis, &links), &self.old)
                && Evidence::of(self.old.clone(), [item.clone()]).closing.is_some()
            {
                return Ok(Some(item));
            }
        }
        Ok(None)
    }
}

fn name_of(bytes: &[u8]) -> String {
    format!("{PREFIX}{}", Digest::of("lineage", bytes))
}
