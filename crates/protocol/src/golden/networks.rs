//! Networks whose secrets are at hand, and so can sign anything. Finalizations are put together here as
//! `docs/proofs.md` describes them, without the engine.

use super::protocol::{merkle::Tree, *};
use commonware_codec::{Encode, varint::UInt};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use std::sync::Arc;

#[derive(Clone)]
pub struct Epoch {
    pub file: String,
    pub set: Arc<ValidatorSet>,
    pub keys: Vec<ValidatorKeys>,
    /// How many sign, from the last one down, and what kind of vote.
    pub signers: usize,
    pub vote: &'static str,
}

pub fn hash(of: &str) -> Digest {
    Digest::of("vector", of)
}

pub fn header() -> Header {
    let first: Proof =
        serde_json::from_str(include_str!("../../../../golden/release-1/proof.json")).unwrap();
    first.header
}

pub fn relay_header(state: Digest, rulings: Digest) -> RelayHeader {
    let (parent, entries) = (hash("parent"), hash("entries"));
    RelayHeader { height: 200, view: 300, parent, time_ms: 1 << 40, entries, state, rulings }
}

impl Epoch {
    pub fn new(file: String, keys: Vec<ValidatorKeys>) -> Self {
        let set = ValidatorSet::from_json(file.as_bytes()).unwrap();
        Self { file, signers: set.thresholds().quorum(), set, keys, vote: "_FINALIZE" }
    }

    pub fn first(size: u16, chains: Vec<Registration>) -> Self {
        let rng = &mut ChaCha20Rng::seed_from_u64(size.into());
        // They are spelt out, so that a change of the defaults changes no vector.
        let params = Params {
            block_time_ms: 100,
            leader_timeout_ms: 1600,
            period_heights: 240,
            retention_ms: 86_400_000,
            caps: Limits { fuel: 1 << 36, memory_bytes: 1 << 28, bundle_bytes: 1 << 23 },
            module_bytes: 1 << 22,
            total_module_bytes: 1 << 27,
            machines: Machines { workers: 14, link_mbit: 1000, blocks_per_s: 100 },
        };
        let founded = deal(rng, size, params, chains, |_| Default::default());
        Self::new(Genesis { version: 2, ..founded.genesis }.to_json(), founded.validators)
    }

    /// The next epoch, for which this one has closed.
    pub fn next(&self, leaving: usize, coming: usize) -> Self {
        self.next_of_version(self.set.genesis().version, leaving, coming)
    }

    pub fn next_of_version(&self, version: u8, leaving: usize, coming: usize) -> Self {
        let rng = &mut ChaCha20Rng::from_seed(self.set.hash().0);
        let staying = (0..).zip(&self.keys).map(|(was, keys)| (keys.seed.clone(), Some(was)));
        let new = (0..coming).map(|_| (Seed::random(rng), None));
        let (seats, params) =
            (staying.skip(leaving).chain(new).collect(), self.set.params().clone());
        let mut founded = deal_charter(rng, &self.set, seats, params, |_| Default::default());
        founded.genesis.version = version;
        founded.genesis.follows.as_mut().unwrap().version_since.take_if(|_| version < 4);
        let awaited = Some(Awaited {
            records: hash("records"),
            disabled: Signers::from_iter([0]),
            absences: 1,
            randomness: hash("randomness"),
            retention_ms: 86_400_000,
            links: self.proof().links,
        });
        founded.genesis.follows.as_mut().unwrap().opening =
            Opening { height: 150, time_ms: 1 << 39, awaited, ..Opening::default() };
        let next = Self::new(founded.genesis.to_json(), founded.validators);
        next.set.learn_closing(&self.closing(next.set.hash(), 0)).unwrap();
        next
    }

    pub fn closing(&self, successor: Digest, descendants: usize) -> Closing {
        let handover = hash("handover");
        let closed = relay_header(Closing::root(successor, handover), Digest::ZERO);
        Closing { handover, seal: self.seal(self.set.hash(), closed, descendants) }
    }

    pub fn seal(
        &self,
        genesis: Digest,
        first: RelayHeader,
        descendants: usize,
    ) -> FinalityCertificate {
        let child = |it: &RelayHeader| {
            let (height, view, parent) = (it.height + 1, it.view.checked_add(2)?, it.digest());
            Some(RelayHeader { height, view, parent, rulings: Digest::ZERO, ..*it })
        };
        let headers =
            Vec::from_iter(std::iter::successors(Some(first), child).take(descendants + 1));
        let (last, size) = (headers.last().unwrap(), self.keys.len());
        let proposal = (UInt(0u64), UInt(last.view), UInt(last.view - 1), last.digest().0).encode();
        let namespace = [&b"lattice-relay"[..], &genesis.0, self.vote.as_bytes()].concat();
        let message = [&[namespace.len() as u8][..], &namespace, &proposal].concat();
        let (signers, mut bitmap) = (size - self.signers..size, vec![0; size.div_ceil(8)]);
        signers.clone().for_each(|signer| bitmap[signer / 8] |= 1 << (signer % 8));
        let votes =
            self.keys[signers].iter().map(|keys| BlsSignature::vote(&self.set, keys, &message));
        let signature = BlsSignature::sum(votes).unwrap().0;
        let bytes = [&proposal[..], &(size as u64).to_be_bytes(), &bitmap, &signature].concat();
        FinalityCertificate { headers, finalization: Finalization(bytes.into()) }
    }

    pub fn proof(&self) -> Proof {
        let lined = header().lined(header().parent_tip().line, b"hello");
        self.ruling(if self.set.is_old() { header() } else { lined }, RulingKind::Final, 0)
    }

    /// The fifth of six rulings, in a relay header that only the last of its descendants makes final.
    pub fn ruling(&self, header: Header, kind: RulingKind, descendants: usize) -> Proof {
        let ruling = |serial| Ruling { block: header.id(), serial, kind, dropped: 3 };
        let tree = Tree::new((10..16).map(|serial| ruling(serial).leaf()).collect());
        let (genesis, ruled) = (self.set.hash(), relay_header(hash("state"), tree.root()));
        self.set.linked(Proof {
            version: Proof::version_for(&header),
            genesis,
            ruling: ruling(14),
            header,
            index: 4,
            path: tree.path(4),
            finality_certificate: self.seal(genesis, ruled, descendants),
            links: Vec::new(),
            anchor: None,
        })
    }
}
