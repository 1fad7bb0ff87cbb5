//! The first release's snapshot (format 2) and its state root, for a state with no pending block.
//!
//! What the carry-over only hashes is given by its shape alone. A map is read as its list of pairs.

use super::terms::{Limits, Tip, rules_hash};
use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lattice_protocol::{
    BlockId, ChainName, Digest, FinalityCertificate, PublicKey, ValidatorSet, encode,
};
use std::{collections::BTreeMap, io};

type Signed<T> = (T, [u8; 64]);
type Bitmap = Vec<u8>;
type Votes = Signed<(u16, Vec<(u64, u8)>)>;
type Commitment = Box<Signed<(u16, u64, [[u8; 24]; 32])>>;
type Groups = (u64, Digest, Digest, u64, Digest);
type Leaders = (Digest, Digest, u64);
type Admission = (u64, [u64; 3], u32, u32);
type Dispute = (u16, u64, Bitmap, Bitmap, Option<u8>);
type EndedDispute = (ChainName, BlockId, [u64; 4], Dispute);
type Offence = (u16, BlockId, u64, u64, Evidence);
type Nonce = (u16, u64, Digest);
type DiskEpochs = (u32, bool, u64);
type Edition = Vec<(u16, (Commitment, u64))>;

#[derive(BorshSerialize, BorshDeserialize)]
enum Evidence {
    Backing(Signed<(u16, BlockId, u32)>),
    Votes(Votes),
    Approval(Commitment, (u16, [u8; 16], [[u8; 24]; 4])),
}

/// A module's hash, and limits.
type Rules = (Digest, Limits);

#[derive(BorshDeserialize)]
pub(crate) struct Chain {
    pub name: ChainName,
    pub owner: PublicKey,
    pub producers: Vec<PublicKey>,
    /// Former producers, and the most that it was ever allowed. Only that epoch's repair needs them.
    former: (Vec<PublicKey>, [u32; 3]),
    pub interval_ms: u32,
    pub burst: u32,
    pub sequence: u64,
    pub registrar_sequence: u64,
    pub limits: Limits,
    pub module_quota: u32,
    suspended_after: Option<u64>,
    /// A module's hash, its length, and its parts so far.
    pub upload: Option<(Digest, u32, Vec<Bytes>)>,
    paid_ms: u64,
    included: Tip,
    pub finalized: Tip,
    rules: Rules,
    upgrades: Vec<(u64, Rules)>,
    /// Its pending serials, its token bucket and its window.
    pace: (Vec<u64>, u64, u64),
    pub invalid: Vec<(u64, BlockId)>,
    drops: (Vec<(u64, BlockId)>, u64),
    pub suspects: Vec<PublicKey>,
}

impl Chain {
    pub fn schedule(&self) -> impl Iterator<Item = (u64, Rules)> {
        [(self.finalized.number + 1, self.rules)].into_iter().chain(self.upgrades.iter().copied())
    }

    fn digest(&self) -> Digest {
        let hashed = |(module, limits)| rules_hash(module, limits);
        let upgrades = Vec::from_iter(self.upgrades.iter().map(|(at, it)| (at, hashed(*it))));
        let upload = self
            .upload
            .as_ref()
            .map(|(module, bytes, parts)| hash(&(module, bytes, list(parts, hash))));
        hash(&(
            (&self.name, self.owner, &self.producers, self.interval_ms, self.burst),
            (self.sequence, self.included, self.finalized, hashed(self.rules), upgrades),
            (&self.pace, &self.invalid, &self.suspects, &self.former, self.registrar_sequence),
            (self.limits, self.module_quota, self.suspended_after, self.paid_ms),
            (&self.drops, upload),
        ))
    }
}

/// A part of the state, as the part above it commits to it.
fn hash(part: &impl BorshSerialize) -> Digest {
    Digest::of("state", &encode(part))
}

/// Unlike borsh, the root counts a list's items in eight bytes.
struct List<T>(Vec<T>);

fn list<'a, T, U>(items: &'a [T], each: impl Fn(&'a T) -> U) -> List<U> {
    List(items.iter().map(each).collect())
}

impl<T: BorshSerialize> BorshSerialize for List<T> {
    fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
        (self.0.len() as u64).serialize(out)?;
        self.0.iter().try_for_each(|item| item.serialize(out))
    }
}

fn take<T: BorshDeserialize>(rest: &mut &[u8]) -> anyhow::Result<T> {
    T::deserialize(rest).context("the snapshot is damaged, or not of the first release")
}

/// A final state that a quorum has certified.
pub struct Snapshot {
    pub height: u64,
    pub(crate) time_ms: u64,
    pub(crate) disabled: Vec<u16>,
    pub(crate) chains: Vec<Chain>,
    /// By hash. The root covers only the hashes.
    pub(crate) modules: BTreeMap<Digest, Bytes>,
}

impl Snapshot {
    /// Checks its certificate, and its state against that.
    pub fn read(validator_set: &ValidatorSet, mut bytes: &[u8]) -> anyhow::Result<Self> {
        let rest = &mut bytes;
        let certificate: FinalityCertificate = take(rest)?;
        let header = certificate.verify(validator_set);
        let header = header.context("the snapshot is damaged, or of another network")?;

        let counts @ [height, _steady_ms, time_ms, _serials, _dropped]: [u64; 5] = take(rest)?;
        let (groups, leaders, disabled): (Groups, Leaders, Bitmap) = take(rest)?;
        let (modules, chains): (Vec<Bytes>, Vec<(ChainName, Chain)>) = take(rest)?;
        let (admission, validators, editions): (Admission, u64, Vec<(u64, Edition)>) = take(rest)?;
        ensure!(take::<u32>(rest)? == 0, "blocks are pending at height {height}");
        let ballots: Vec<(u16, Vec<Votes>)> = take(rest)?;
        let (disputes, offences): (Vec<EndedDispute>, Vec<Offence>) = take(rest)?;
        let (nonces, disk_epochs): (Vec<(u16, Nonce)>, DiskEpochs) = take(rest)?;

        let edition = |all: &Edition| hash(&list(all, |(of, filed)| (of, hash(filed))));
        let root = hash(&(
            (counts, groups, disabled, admission, leaders, disk_epochs),
            hash(&list(&chains, |(name, chain)| (name, chain.digest()))),
            (validators, list(&editions, |(number, all)| (number, edition(all)))),
            hash(&List::<Digest>(Vec::new())),
            hash(&list(&ballots, |(of, votes)| (of, hash(&list(votes, hash))))),
            (hash(&list(&disputes, hash)), hash(&list(&offences, hash))),
            hash(&List(nonces)),
        ));
        ensure!(rest.is_empty() && root == header.state, "the snapshot is not the certified state");
        Ok(Self {
            height,
            time_ms,
            disabled: offences.iter().map(|offence| offence.0).collect(),
            chains: chains.into_iter().map(|(_, chain)| chain).collect(),
            modules: modules.into_iter().map(|it| (Digest::of("module", &it), it)).collect(),
        })
    }

    /// No block is valid without fuel, and only the registrar can raise it. So no tip can move.
    pub fn check_sealed(&self) -> anyhow::Result<()> {
        for chain in &self.chains {
            let mut limits = chain.schedule().map(|(_, (_, limits))| limits).chain([chain.limits]);
            let (name, height) = (&chain.name, self.height);
            ensure!(limits.all(|it| it.fuel == 0), "{name} is not sealed at height {height}");
        }
        Ok(())
    }
}
