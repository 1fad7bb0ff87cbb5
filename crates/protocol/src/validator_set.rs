//! A genesis made ready for use: its hash, its thresholds and its parsed keys.

use crate::{
    Digest, FORFEIT_TIERS, Genesis, GenesisError, Member, Needs, Params, PublicKey, SOUNDNESS_BITS,
    Seat, Signers, Thresholds, ValidatorIndex, bls,
    lately::Lately,
    link::Lineage,
    pairing::{Key, Prepared},
    probe::Chore,
};
use blst::MultiPoint;
use borsh::BorshSerialize;
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{bls12381::primitives::group::G2, ed25519};
use commonware_utils::ordered::BiMap;
use std::sync::{Arc, OnceLock};

/// Signatures remembered as good.
const REMEMBERED: usize = 4096;
/// Messages whose points are remembered. A block has three, and seconds pass between their two uses.
/// This many just fill a table.
const HASHED: usize = 3584;

/// What is needed to check any signature of one network.
pub struct ValidatorSet {
    genesis: Genesis,
    hash: Digest,
    pub(crate) lineage: Lineage,
    soundness_bits: u32,
    /// For each of [`FORFEIT_TIERS`].
    needs: [OnceLock<Needs>; FORFEIT_TIERS.len()],
    identities: Vec<OnceLock<Option<ed25519::PublicKey>>>,
    voting: Vec<bls::PublicKey>,
    prepared: Arc<[Prepared]>,
    voting_sum: blst::min_sig::AggregatePublicKey,
    beacon_key: bls::PublicKey,
    // These take tens of milliseconds to parse, and not every client needs them.
    engine_keys: OnceLock<Option<BiMap<ed25519::PublicKey, G2>>>,
    good: Lately<(), REMEMBERED>,
    /// Any chain can fill this with its letters, so it is kept apart from the relay chain's.
    pub(crate) good_in_letters: Lately<(), REMEMBERED>,
    hashed: Lately<bls::Hashed, HASHED>,
}

impl ValidatorSet {
    /// See also [`Genesis::check_possession`].
    pub fn new(genesis: Genesis) -> Result<Arc<Self>, GenesisError> {
        Self::with_hash(genesis.hash(), genesis)
    }

    fn with_hash(hash: Digest, genesis: Genesis) -> Result<Arc<Self>, GenesisError> {
        genesis.check_shape()?;
        let lineage = Lineage::of(&genesis);
        let set = Self::assemble(genesis, hash, lineage)?;
        let unsigned = |_| GenesisError::Successor("be the one that its revival's closing names");
        set.revival()
            .iter()
            .try_for_each(|it| set.learn_closing(&it.closing()))
            .map_err(unsigned)?;
        Ok(set)
    }

    pub(crate) fn assemble(
        genesis: Genesis,
        hash: Digest,
        lineage: Lineage,
    ) -> Result<Arc<Self>, GenesisError> {
        let keys = genesis.validators.iter().enumerate();
        let voting: Vec<_> = keys
            .map(|(index, member)| member.voting.point().ok_or(GenesisError::Key(index)))
            .collect::<Result<_, _>>()?;
        let beacon_key = bls::PublicKey::key_validate(&genesis.beacon_key.0);
        Ok(Arc::new(Self {
            hash,
            lineage,
            soundness_bits: SOUNDNESS_BITS,
            needs: Default::default(),
            identities: vec![OnceLock::new(); voting.len()],
            prepared: voting.iter().copied().map(Prepared::new).collect(),
            voting_sum: voting.add(),
            voting,
            beacon_key: beacon_key.map_err(|_| GenesisError::Beacon)?,
            genesis,
            engine_keys: OnceLock::new(),
            good: Lately::new(),
            good_in_letters: Lately::new(),
            hashed: Lately::new(),
        }))
    }

    /// A copy for one validator of a simulated network. It remembers no signature yet, and takes
    /// `soundness_bits` for R6. No genesis and no setting can give a real validator such a
    /// validator set.
    pub fn simulated(&self, soundness_bits: u32) -> Arc<Self> {
        let engine_keys = OnceLock::from(self.engine_keys().cloned());
        Arc::new(Self { soundness_bits, needs: Default::default(), engine_keys, ..self.copy() })
    }

    /// The same validators, of whom these have another address and URL. No hash covers those.
    pub fn at(
        &self,
        places: impl Iterator<Item = (ValidatorIndex, (String, String))>,
    ) -> Arc<Self> {
        let mut copy = self.copy();
        for (index, place) in places {
            if let Some(member) = copy.genesis.validators.get_mut(usize::from(index)) {
                (member.address, member.api) = place;
            }
        }
        Arc::new(copy)
    }

    fn copy(&self) -> Self {
        Self {
            genesis: self.genesis.clone(),
            lineage: self.lineage.clone(),
            soundness_bits: self.soundness_bits,
            needs: self.needs.clone(),
            identities: self.identities.clone(),
            voting: self.voting.clone(),
            prepared: self.prepared.clone(),
            engine_keys: OnceLock::new(),
            good: Lately::new(),
            good_in_letters: Lately::new(),
            hashed: Lately::new(),
            ..*self
        }
    }

    pub fn from_json(json: &[u8]) -> Result<Arc<Self>, GenesisError> {
        match crate::format::GENESIS.check_json(json) {
            Err(other) if crate::format::FIRST_GENESIS.check(other.found).is_ok() => {
                let (hash, genesis) = crate::frozen::first_genesis::read(json)?;
                return Self::with_hash(hash, genesis);
            }
            checked => checked?,
        }
        Self::new(crate::spelling::parse_objects(json)?)
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The genesis hash, which is also the parent of relay block 1.
    pub fn hash(&self) -> Digest {
        self.hash
    }

    /// Whether this epoch runs a version from 1 to 3. That is known of this epoch's ancestors too. An
    /// epoch that is reached from an old one by a link counts as old, since a link names no version.
    pub fn is_old(&self) -> bool {
        self.genesis.version < crate::format::LINES_SINCE
    }

    pub fn params(&self) -> &Params {
        &self.genesis.params
    }

    pub fn thresholds(&self) -> Thresholds {
        Thresholds::new(self.voting.len())
    }

    /// R6, for the block in this seat.
    pub fn needs(&self, seat: &Seat) -> &Needs {
        let passed = FORFEIT_TIERS.partition_point(|&(below, _)| below <= seat.forfeits);
        let tier = passed.min(FORFEIT_TIERS.len() - 1);
        let bits = self.soundness_bits + FORFEIT_TIERS[tier].1;
        self.needs[tier].get_or_init(|| Needs::new(self.thresholds().faulty(), bits))
    }

    pub fn member(&self, validator: ValidatorIndex) -> Option<&Member> {
        self.genesis.validators.get(usize::from(validator))
    }

    pub fn index_of(&self, identity: &PublicKey) -> Option<ValidatorIndex> {
        let found = self.genesis.validators.binary_search_by(|m| m.identity.cmp(identity));
        found.ok().map(|index| index as ValidatorIndex)
    }

    /// What the engine's signatures, and the mesh's handshakes, are bound to.
    pub fn namespace(&self) -> Vec<u8> {
        [b"lattice-relay".as_slice(), &self.hash.0].concat()
    }

    /// Identity and voting keys as the engine wants them, unless one is outside its group.
    pub fn engine_keys(&self) -> Option<&BiMap<ed25519::PublicKey, G2>> {
        let parse = |m: &Member| m.identity.parsed().zip(G2::decode(Copying(&m.voting.0)).ok());
        let all = || self.genesis.validators.iter().map(parse).collect::<Option<Vec<_>>>();
        self.engine_keys.get_or_init(|| BiMap::try_from(all()?).ok()).as_ref()
    }

    /// The same as [`PublicKey::parsed`], but a validator's key is parsed only once.
    pub(crate) fn parsed(&self, key: &PublicKey) -> Option<ed25519::PublicKey> {
        match self.index_of(key) {
            Some(index) => self.identities[usize::from(index)].get_or_init(|| key.parsed()).clone(),
            None => key.parsed(),
        }
    }

    pub(crate) fn beacon_key(&self) -> Key<'_> {
        Key::Once(self.beacon_key)
    }

    /// The voting keys, in order.
    pub(crate) fn prepared_keys(&self) -> &[Prepared] {
        &self.prepared
    }

    pub(crate) fn voting_key(&self, validator: ValidatorIndex) -> Option<&bls::PublicKey> {
        self.voting.get(usize::from(validator))
    }

    /// The sum of the voting keys of `signers`. If they are most validators, it subtracts the rest.
    pub(crate) fn voting_sum(&self, signers: &Signers) -> Key<'_> {
        if (1..self.voting.len() / 2).contains(&signers.len()) {
            let keys = Vec::from_iter(signers.iter().map(|index| self.voting[usize::from(index)]));
            Chore::KeySum.count(keys.len());
            return Key::Once(keys.add().to_public_key());
        }
        let absent = self.thresholds().indices().filter(|&index| !signers.contains(index));
        let absent: Vec<_> = absent.map(|index| self.voting[usize::from(index)]).collect();
        Chore::KeySum.count(absent.len());
        let mut sum = self.voting_sum;
        if !absent.is_empty() {
            sum.sub_aggregate(&absent.add());
        }
        Key::Once(sum.to_public_key())
    }

    /// What is signed for a statement of this kind on this network.
    pub(crate) fn message(&self, kind: &str, body: &impl BorshSerialize) -> Digest {
        Digest::of(kind, &(self.hash, body))
    }

    /// The point that BLS keys sign for a statement of this kind on this network.
    pub(crate) fn hashed(&self, kind: &str, body: &impl BorshSerialize) -> bls::Hashed {
        self.hashed_under(bls::DST, &self.message(kind, body).0)
    }

    /// A validator signs most messages before it verifies them, and need hash them only once.
    pub(crate) fn hashed_under(&self, dst: &[u8], message: &[u8]) -> bls::Hashed {
        let key = Digest::of("hashed", &(dst, message));
        self.hashed.get(&key).unwrap_or_else(|| {
            let hashed = bls::Hashed::under(dst, message);
            self.hashed.insert(key, hashed);
            hashed
        })
    }

    /// Runs `check`, unless it passed lately for the same `subject`. A validator meets most
    /// signatures twice: on their own, and then in a relay block.
    pub(crate) fn remembering(
        &self,
        subject: &impl BorshSerialize,
        check: impl FnOnce() -> bool,
    ) -> bool {
        if self.recalls(subject) {
            return true;
        }
        let holds = check();
        if holds {
            self.remember(subject);
        }
        holds
    }

    pub(crate) fn recalls(&self, subject: &impl BorshSerialize) -> bool {
        self.good.get(&Digest::of("checked", subject)).is_some()
    }

    pub(crate) fn remember(&self, subject: &impl BorshSerialize) {
        self.good.insert(Digest::of("checked", subject), ());
    }
}

impl std::fmt::Debug for ValidatorSet {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Roster({:?})", self.hash)
    }
}
