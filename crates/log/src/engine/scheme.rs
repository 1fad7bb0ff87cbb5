//! The engine's signatures: those of [`EngineScheme`], behind a gate, and cheaper to check.

use blst::{
    BLST_ERROR, MultiPoint,
    min_sig::{AggregatePublicKey, PublicKey as VotingKey, Signature},
};
use commonware_codec::{Copying, DecodeExt, Encode};
use commonware_consensus::simplex::{scheme::Namespace, types::Subject};
use commonware_cryptography::{
    Digest,
    bls12381::{
        certificate::multisig::{Certificate, Generic},
        primitives::variant::{MinSig, Variant},
    },
    certificate::{
        self, AssemblyError, Attestation, Membership, Scheme, Signers, Subject as _, Verification,
        Verifier,
    },
    ed25519::PublicKey,
};
use commonware_parallel::Strategy;
use commonware_utils::{N3f1, iter::NonEmpty, ordered::Set, union_unique};
#[cfg(doc)]
use lattice_protocol::EngineScheme;
use lattice_protocol::{Roster, ValidatorIndex, ValidatorKeys};
use rand_core::CryptoRng;
use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

type Multisig = Generic<PublicKey, MinSig, Namespace>;

struct Inner {
    multisig: Multisig,
    keys: Vec<VotingKey>,
    sum: AggregatePublicKey,
    quorum: usize,
    signs_from: AtomicU64,
}

/// Clones share the keys and the gate. The engine makes one for every view.
#[derive(Clone)]
pub struct Voice(Arc<Inner>);

impl Voice {
    /// It signs nothing until it is opened.
    pub fn new(roster: &Roster, me: ValidatorIndex, keys: &ValidatorKeys) -> Option<Self> {
        let all = roster.engine_keys()?.clone();
        let multisig = Multisig::signer(&roster.namespace(), all, keys.engine_key())?;
        // `engine_keys` has checked that these are in the group.
        let members = roster.genesis().validators.iter();
        let keys = members.map(|member| VotingKey::uncompress(&member.voting.0).ok());
        let keys: Vec<_> = keys.collect::<Option<_>>()?;
        let mine = multisig.signer_index()?.get() == u32::from(me);
        let (sum, quorum) = (keys.add(), roster.committee().quorum());
        let signs_from = AtomicU64::new(u64::MAX);
        mine.then(|| Self(Arc::new(Inner { multisig, keys, sum, quorum, signs_from })))
    }

    /// Lets it sign in `view` and later (R11, R12). The gate is here, and not at the network,
    /// because the engine puts its own votes into the certificates that it assembles.
    pub fn open_from(&self, view: u64) {
        self.0.signs_from.store(view, Ordering::SeqCst);
    }

    pub fn signs_in(&self, view: u64) -> bool {
        view >= self.0.signs_from.load(Ordering::SeqCst)
    }

    /// Whether `signature` is the sum of a quorum's, namely of `signers`.
    fn holds<D: Digest>(&self, subject: Subject<D>, signers: &Signers, sum: &Signature) -> bool {
        let Inner { multisig, keys, quorum, .. } = &*self.0;
        if signers.len() != keys.len() || signers.count() < *quorum {
            return false;
        }
        // At most a third is absent, so subtracting is at most half the work of adding.
        let mut present = signers.iter().map(usize::from).peekable();
        let absent = (0..keys.len()).filter(|index| present.next_if_eq(index).is_none());
        let absent: Vec<_> = absent.map(|index| keys[index]).collect();
        let mut key = self.0.sum;
        if !absent.is_empty() {
            key.sub_aggregate(&absent.add());
        }
        let message = union_unique(subject.namespace(&multisig.namespace), &subject.message());
        sum.validate(true).is_ok()
            && sum.verify(false, &message, MinSig::MESSAGE, &[], &key.to_public_key(), false)
                == BLST_ERROR::BLST_SUCCESS
    }

    /// Adds up votes and checks only their sum, which is all that a certificate claims. Checking
    /// that each one is in the group would be most of a collector's work.
    fn sum<'a, D: Digest>(
        &self,
        subject: Subject<D>,
        votes: impl Iterator<Item = &'a Attestation<Self>> + Clone,
    ) -> Option<Certificate<MinSig>> {
        let count = self.0.keys.len() as u32;
        let signers = Signers::new(count, votes.clone().map(|vote| vote.signer)).ok()?;
        let points = votes.map(|vote| Signature::uncompress(&vote.signature.encode()).ok());
        let points: Vec<_> =
            points.collect::<Option<_>>().filter(|all: &Vec<_>| !all.is_empty())?;
        let sum = points.add().to_signature();
        let signature = DecodeExt::decode(Copying(&sum.compress())).ok()?;
        self.holds(subject, &signers, &sum).then_some(Certificate { signers, signature })
    }
}

impl fmt::Debug for Voice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Voice")
    }
}

impl Verifier for Voice {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = PublicKey;
    type Certificate = Certificate<MinSig>;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        _: &mut R,
        subject: Subject<'_, D>,
        certificate: &Self::Certificate,
        _: &impl Strategy,
    ) -> bool {
        Signature::uncompress(&certificate.signature.encode())
            .is_ok_and(|sum| self.holds(subject, &certificate.signers, &sum))
    }

    fn is_batchable() -> bool {
        true
    }

    fn max_certificate_size(participants: u32) -> usize {
        Multisig::max_certificate_size(participants)
    }

    fn certificate_codec_config(&self) -> usize {
        self.0.multisig.certificate_codec_config()
    }

    fn certificate_codec_config_unbounded() -> usize {
        Multisig::certificate_codec_config_unbounded()
    }
}

impl Scheme for Voice {
    type Signature = <MinSig as Variant>::Signature;

    fn me(&self) -> Option<Membership> {
        self.0.multisig.signer_index().map(Membership::Signer)
    }

    fn participants(&self) -> &Set<PublicKey> {
        self.0.multisig.participants()
    }

    fn sign<D: Digest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        let round = match subject {
            Subject::Notarize { proposal } | Subject::Finalize { proposal } => proposal.round,
            Subject::Nullify { round } => round,
        };
        self.signs_in(round.view().get()).then(|| self.0.multisig.sign(subject))?
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        _: &mut R,
        subject: Subject<'_, D>,
        attestation: &Attestation<Self>,
        _: &impl Strategy,
    ) -> bool {
        self.0.multisig.verify_attestation(subject, attestation)
    }

    fn verify_attestations<R, D, I>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        attestations: I,
        strategy: &impl Strategy,
    ) -> Verification<Self>
    where
        R: CryptoRng,
        D: Digest,
        I: IntoIterator<Item = Attestation<Self>>,
        I::IntoIter: Send,
    {
        self.0.multisig.verify_attestations(rng, subject, attestations, strategy)
    }

    fn optimistic_assemble<'a, R, D, I, J>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Self::Certificate, Verification<Self>>
    where
        R: CryptoRng,
        D: Digest,
        I: IntoIterator<Item = Attestation<Self>>,
        I::IntoIter: ExactSizeIterator + Send,
        J: IntoIterator<Item = &'a Attestation<Self>>,
        J::IntoIter: Send,
    {
        let pending: Vec<_> = pending.into_iter().collect();
        let verified: Vec<_> = verified.into_iter().collect();
        match self.sum(subject, pending.iter().chain(verified.iter().copied())) {
            Some(certificate) => Ok(certificate),
            None => certificate::verify_then_assemble::<_, _, D, _, _>(
                self, rng, subject, pending, verified, strategy,
            ),
        }
    }

    fn assemble<I>(
        &self,
        attestations: NonEmpty<I>,
        _: &impl Strategy,
    ) -> Result<Self::Certificate, AssemblyError>
    where
        I: Iterator<Item = Attestation<Self>> + Send,
    {
        self.0.multisig.assemble::<Self, _>(attestations)
    }

    fn is_attributable() -> bool {
        true
    }
}

#[cfg(test)]
#[path = "scheme_tests.rs"]
mod tests;
