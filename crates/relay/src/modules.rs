//! Chains' modules: named by hash, kept once however many chains use them, and uploaded in parts.
//!
//! The state's root covers only a module's hash, so a module is hashed when it arrives and when a
//! snapshot is read, and never for a relay block.

use crate::{
    Chain, Rejection, State,
    shared::{Commit, Shared, commit_whole, write},
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lattice_protocol::{ChainName, Digest, Limits, PART_BYTES, Part, Rules};
use std::{collections::BTreeMap, io, sync::Arc};

/// Rules with their hashes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Registered {
    pub hash: Digest,
    pub module_hash: Digest,
    pub rules: Rules,
    /// Reading it can take a pass over the module, which no unverified entry may cause.
    initial_memory: u64,
}

/// A malformed module is refused when it is admitted.
fn initial_memory(module: &[u8]) -> u64 {
    lattice_executor::initial_memory(module).unwrap_or(0)
}

impl Registered {
    pub fn new(rules: Rules) -> Self {
        Self::hashed(rules.module_hash(), rules)
    }

    fn hashed(module_hash: Digest, rules: Rules) -> Self {
        let hash = Rules::hash_of(module_hash, rules.limits);
        Self { hash, module_hash, initial_memory: initial_memory(&rules.module), rules }
    }

    pub(crate) fn with_limits(&self, limits: Limits) -> Self {
        let rules = Rules { module: self.rules.module.clone(), limits };
        Self { hash: Rules::hash_of(self.module_hash, limits), rules, ..*self }
    }

    pub(crate) fn vet_memory(&self) -> Result<(), Rejection> {
        let (found, limit) = (self.initial_memory, self.rules.limits.memory_bytes);
        (found <= limit).then_some(()).ok_or(Rejection::CutTooDeep { found, limit })
    }

    /// Prepares the module, unless its chain keeps it, and so it has been admitted before. New
    /// limits can touch three modules, and one relay block must not have to prepare them all.
    pub(crate) fn admit(&self, chain: Option<&Chain>) -> Result<(), Rejection> {
        let Limits { fuel, memory_bytes, .. } = self.rules.limits;
        let is_kept = chain.is_some_and(|chain| chain.kept(self.module_hash).is_some());
        let admit = if is_kept { lattice_executor::fits } else { lattice_executor::admit };
        admit(&self.rules.module, lattice_executor::Limits { fuel, memory_bytes })
            .map_err(|refused| Rejection::Module(refused.to_string()))
    }
}

/// Without the module, which a snapshot lists ahead of the chains.
impl BorshSerialize for Registered {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.module_hash, self.rules.limits).serialize(writer)
    }
}

impl BorshDeserialize for Registered {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (module_hash, limits) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::hashed(module_hash, Rules { module: Bytes::new(), limits }))
    }
}

/// A module on its way in. Its whole length counts against the chain's quota from the first part.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Upload {
    pub module: Digest,
    pub module_bytes: u32,
    #[borsh(deserialize_with = "crate::lists::read_parts")]
    parts: Vec<Shared<Bytes>>,
}

commit_whole!(Bytes);

impl Commit for Upload {
    fn commit(&self, out: &mut Vec<u8>) {
        let Self { module, module_bytes, parts } = self;
        write(out, &(module, module_bytes));
        parts.commit(out);
    }
}

impl Upload {
    pub fn received(&self) -> u32 {
        self.parts.iter().map(|part| part.len() as u32).sum()
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.received() == self.module_bytes
    }

    pub(crate) fn assemble(&self, limits: Limits) -> Result<Registered, Rejection> {
        let parts: Vec<&[u8]> = self.parts.iter().map(|part| &part[..]).collect();
        let whole = Registered::new(Rules { module: parts.concat().into(), limits });
        let other = || Rejection::Module("its parts do not have the hash that they name".into());
        (whole.module_hash == self.module).then_some(whole).ok_or_else(other)
    }
}

impl Chain {
    pub fn upload(&self) -> Option<&Upload> {
        self.upload.as_deref()
    }

    /// What counts against its quota. It pays in full for a module that another chain has too, so
    /// that its room never depends on what others keep.
    pub fn module_bytes(&self) -> u64 {
        self.kept_bytes() + self.upload().map_or(0, |upload| upload.module_bytes.into())
    }

    pub(crate) fn kept_bytes(&self) -> u64 {
        let sizes = self.schedule().map(|(_, kept)| (kept.module_hash, kept.rules.module.len()));
        sizes.collect::<BTreeMap<_, _>>().values().sum::<usize>() as u64
    }

    pub(crate) fn kept(&self, module: Digest) -> Option<&Arc<Registered>> {
        self.schedule().map(|(_, kept)| kept).find(|kept| kept.module_hash == module)
    }

    pub(crate) fn vet_part(&self, part: &Part) -> Result<(), Rejection> {
        let same = |it: &&Upload| (it.module, it.module_bytes) == (part.module, part.module_bytes);
        let expected = self.upload().filter(same).map_or(0, Upload::received);
        if part.offset != 0 && part.offset != expected {
            return Err(Rejection::WrongOffset { expected });
        }
        // Only full parts, so that an upload has few.
        let expected = PART_BYTES.min((part.module_bytes - part.offset) as usize);
        if part.bytes.len() != expected || expected == 0 {
            return Err(Rejection::WrongPartLength { expected });
        }
        self.vet_quota(self.kept_bytes() + u64::from(part.module_bytes))
    }

    pub(crate) fn vet_quota(&self, bytes: u64) -> Result<(), Rejection> {
        Rejection::at_most("the chain's module quota", bytes, self.module_quota)
    }

    pub(crate) fn add_part(&mut self, part: &Part) {
        let &Part { module, module_bytes, offset, .. } = part;
        let begun = self.upload.take().filter(|_| offset > 0);
        let new = || Shared::new(Upload { module, module_bytes, parts: Vec::new() });
        let upload = self.upload.insert(begun.unwrap_or_else(new));
        upload.edit().parts.push(Shared::new(part.bytes.clone()));
    }
}

impl State {
    /// The same rules, with the bytes of the module that some chain has already, if one does.
    pub(crate) fn stored(&self, new: Registered) -> Arc<Registered> {
        let known = self.chains().find_map(|chain| chain.kept(new.module_hash));
        Arc::new(known.map(|known| known.with_limits(new.rules.limits)).unwrap_or(new))
    }
}

pub(crate) type Chains = Shared<BTreeMap<ChainName, Shared<Chain>>>;

/// The chains as a snapshot has them: each module once, and then the chains that name them.
pub(crate) fn write_chains<W: io::Write>(chains: &Chains, writer: &mut W) -> io::Result<()> {
    let scheduled = chains.values().flat_map(|chain| chain.schedule()).map(|(_, rules)| rules);
    let outgoing = chains.values().flat_map(|chain| &chain.outgoing).map(|it| &it.rules);
    let tried = chains.values().flat_map(|chain| &chain.lapses.on_trial).map(|(_, rules)| rules);
    let modules: BTreeMap<_, _> = scheduled
        .chain(outgoing)
        .chain(tried)
        .map(|it| (it.module_hash, &it.rules.module))
        .collect();
    (Vec::from_iter(modules.into_values()), chains).serialize(writer)
}

pub(crate) fn read_chains<R: io::Read>(reader: &mut R) -> io::Result<Chains> {
    let modules: Vec<Bytes> = crate::lists::read_limited(reader)?;
    let mut chains = Chains::deserialize_reader(reader)?;
    let hashed = |module| {
        let rules = Rules { module, limits: Limits::default() };
        (rules.module_hash(), (initial_memory(&rules.module), rules.module))
    };
    let modules: BTreeMap<_, _> = modules.into_iter().map(hashed).collect();
    for chain in chains.edit().values_mut().map(Shared::edit) {
        let later = chain.upgrades.iter_mut().map(|(_, rules)| rules);
        let later = later.chain(chain.lapses.on_trial.iter_mut().map(|(_, rules)| rules));
        let outgoing = chain.outgoing.iter_mut().map(|it| &mut it.rules);
        for kept in later.chain(outgoing).chain([&mut chain.rules]).map(Arc::make_mut) {
            let module = modules.get(&kept.module_hash).cloned();
            (kept.initial_memory, kept.rules.module) =
                module.ok_or_else(|| io::Error::other("a module is missing"))?;
        }
    }
    Ok(chains)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Net, chain};

    #[test]
    fn a_kept_module_is_held_to_new_limits_and_not_prepared_again() {
        // Preparing it would show that it has no exports.
        let module = lattice_executor::to_binary(b"(module (memory 2))").unwrap().into();
        let kept = Registered::new(Rules { module, limits: Limits::default() });
        let mut chain = Net::new(4, 1).state.chain(&chain(0)).unwrap().clone();
        assert!(kept.admit(Some(&chain)).is_err());
        chain.rules = Arc::new(kept.clone());
        let with = |memory_bytes| kept.with_limits(Limits { memory_bytes, ..Limits::default() });
        assert!(with(2 << 16).admit(Some(&chain)).is_ok());
        assert!(with(1 << 16).admit(Some(&chain)).is_err());
    }
}
