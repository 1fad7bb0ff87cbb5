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
use lattice_protocol::{ChainName, Digest, Limits, PART_BYTES, Part, Registration, Rules, Terms};
use std::{collections::BTreeMap, io, sync::Arc};

/// Terms with their module, and their hashes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Registered {
    pub hash: Digest,
    pub module_hash: Digest,
    pub rules: Rules,
    /// The most time that a block may declare.
    pub cpu_ms: u32,
    needs: Needs,
}

/// What a module needs of its limits. Reading it can take a pass over the module, which no unverified
/// entry may cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Needs {
    initial_memory: u64,
    has_mail: bool,
}

impl Needs {
    /// A malformed module is refused when it is admitted.
    fn of(module: &[u8]) -> Self {
        let initial_memory = lattice_executor::initial_memory(module).unwrap_or(0);
        Self { initial_memory, has_mail: lattice_executor::uses_mail(module) }
    }
}

impl Registered {
    pub fn new(rules: Rules, cpu_ms: u32) -> Self {
        Self::of(rules.terms(cpu_ms), Needs::of(&rules.module), rules.module)
    }

    pub(crate) fn first(registration: &Registration) -> Self {
        Self::new(registration.rules.clone(), registration.reservation.cpu_ms)
    }

    fn of(terms: Terms, needs: Needs, module: Bytes) -> Self {
        let (rules, cpu_ms) = (Rules { module, limits: terms.limits }, terms.cpu_ms);
        Self { hash: terms.hash(), module_hash: terms.module, rules, cpu_ms, needs }
    }

    pub fn terms(&self) -> Terms {
        Terms { module: self.module_hash, limits: self.rules.limits, cpu_ms: self.cpu_ms }
    }

    /// The same module with the limits and the time of `terms`.
    pub(crate) fn under(&self, terms: Terms) -> Self {
        Self::of(Terms { module: self.module_hash, ..terms }, self.needs, self.rules.module.clone())
    }

    pub(crate) fn has_mail(&self) -> bool {
        self.needs.has_mail
    }

    pub(crate) fn vet_memory(&self) -> Result<(), Rejection> {
        let (found, limit) = (self.needs.initial_memory, self.rules.limits.memory_bytes);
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
        self.terms().serialize(writer)
    }
}

impl BorshDeserialize for Registered {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::of(Terms::deserialize_reader(reader)?, Needs::of(&[]), Bytes::new()))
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

    pub(crate) fn assemble(
        &self,
        Terms { limits, cpu_ms, .. }: Terms,
    ) -> Result<Registered, Rejection> {
        let parts: Vec<&[u8]> = self.parts.iter().map(|part| &part[..]).collect();
        let whole = Registered::new(Rules { module: parts.concat().into(), limits }, cpu_ms);
        let other = || Rejection::Module("its parts do not have the hash that they name".into());
        (whole.module_hash == self.module).then_some(whole).ok_or_else(other)
    }
}

/// Each module counts once.
pub(crate) fn bytes_of<'a>(all: impl Iterator<Item = &'a Arc<Registered>>) -> u64 {
    let sizes = all.map(|kept| (kept.module_hash, kept.rules.module.len() as u64));
    BTreeMap::from_iter(sizes).values().sum()
}

impl Chain {
    pub fn upload(&self) -> Option<&Upload> {
        self.upload.as_deref()
    }

    /// What counts against its quota. It pays in full for a module that another chain has too, so
    /// that its room never depends on what others keep.
    pub fn module_bytes(&self) -> u64 {
        bytes_of(self.all_rules()).max(self.firm_bytes() + self.upload_bytes())
    }

    /// What validators keep for it. That is more only during an upload beside an unchosen module.
    pub(crate) fn held_bytes(&self) -> u64 {
        bytes_of(self.all_rules()) + self.upload_bytes()
    }

    fn firm_bytes(&self) -> u64 {
        bytes_of(self.schedule.firm(self.finalized.number))
    }

    fn upload_bytes(&self) -> u64 {
        self.upload().map_or(0, |upload| upload.module_bytes.into())
    }

    pub(crate) fn kept(&self, module: Digest) -> Option<&Arc<Registered>> {
        self.all_rules().find(|kept| kept.module_hash == module)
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
        self.vet_quota(self.firm_bytes() + u64::from(part.module_bytes))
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
        Arc::new(known.map(|known| known.under(new.terms())).unwrap_or(new))
    }
}

pub(crate) type Chains = Shared<BTreeMap<ChainName, Shared<Chain>>>;

/// The chains as a snapshot has them: each module once, and then the chains that name them.
pub(crate) fn write_chains<W: io::Write>(chains: &Chains, writer: &mut W) -> io::Result<()> {
    (modules_of(chains), chains).serialize(writer)
}

pub(crate) fn modules_of(chains: &Chains) -> Vec<&Bytes> {
    let scheduled = chains.values().flat_map(|chain| chain.all_rules());
    let tried = chains.values().flat_map(|chain| &chain.lapses.on_trial).map(|(_, rules)| rules);
    let modules: BTreeMap<_, _> =
        scheduled.chain(tried).map(|it| (it.module_hash, &it.rules.module)).collect();
    modules.into_values().collect()
}

pub(crate) fn read_chains<R: io::Read>(reader: &mut R) -> io::Result<Chains> {
    let modules: Vec<Bytes> = crate::lists::read_limited(reader)?;
    let mut chains = Chains::deserialize_reader(reader)?;
    let hashed = |module| {
        let rules = Rules { module, limits: Limits::default() };
        (rules.module_hash(), (Needs::of(&rules.module), rules.module))
    };
    let modules: BTreeMap<_, _> = modules.into_iter().map(hashed).collect();
    for chain in chains.edit().values_mut().map(Shared::edit) {
        let tried = chain.lapses.on_trial.iter_mut().map(|(_, rules)| rules);
        for kept in chain.schedule.all_mut().chain(tried).map(Arc::make_mut) {
            let module = modules.get(&kept.module_hash).cloned();
            (kept.needs, kept.rules.module) =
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
        let kept = Registered::new(Rules { module, limits: Limits::default() }, 800);
        let mut chain = Net::new(4, 1).state.chain(&chain(0)).unwrap().clone();
        assert!(kept.admit(Some(&chain)).is_err());
        chain.schedule = crate::schedule::Schedule::new(Arc::new(kept.clone()));
        let with = |memory_bytes| {
            kept.under(Terms {
                limits: Limits { memory_bytes, ..Limits::default() },
                ..kept.terms()
            })
        };
        assert!(with(2 << 16).admit(Some(&chain)).is_ok());
        assert!(with(1 << 16).admit(Some(&chain)).is_err());
    }
}
