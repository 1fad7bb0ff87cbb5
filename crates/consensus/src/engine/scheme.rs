//! The engine's signatures: those of [`EngineScheme`], behind a signer, and cheaper to check.

use bytes::Bytes;
use commonware_codec::{Copying, DecodeExt, Encode};
use commonware_consensus::simplex::{
    scheme::Namespace,
    types::{Notarize, Subject, Vote},
};
use commonware_cryptography::{
    Digest,
    bls12381::{
        certificate::multisig::{Certificate, Generic},
        primitives::variant::{MinSig, Variant},
    },
    certificate::{
        AssemblyError, Attestation, Membership, Scheme, Signers, Subject as _, Verification,
        Verifier,
    },
    ed25519::PublicKey,
};
use commonware_parallel::Strategy;
use commonware_utils::{N3f1, iter::NonEmpty, ordered::Set, union_unique};
#[cfg(doc)]
use lattice_protocol::EngineScheme;
use lattice_protocol::{BlsSignature, EngineDigest, ValidatorIndex, ValidatorKeys, ValidatorSet};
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
    validator_set: Arc<ValidatorSet>,
    keys: ValidatorKeys,
    signs_from: AtomicU64,
    /// Before this view it votes only to skip.
    endorses_from: AtomicU64,
}

/// Clones share the keys and the permission to sign. The engine makes one for every view.
#[derive(Clone)]
pub struct Voice(Arc<Inner>);

impl Voice {
    /// It signs nothing until it is opened.
    pub fn new(
        validator_set: &Arc<ValidatorSet>,
        me: ValidatorIndex,
        keys: &ValidatorKeys,
    ) -> Option<Self> {
        let all = validator_set.engine_keys()?.clone();
        let multisig = Multisig::signer(&validator_set.namespace(), all, keys.engine_key())?;
        let mine = multisig.signer_index()?.get() == u32::from(me);
        let (validator_set, keys, signs_from) =
            (validator_set.clone(), keys.clone(), AtomicU64::new(u64::MAX));
        let endorses_from = AtomicU64::new(0);
        let inner = Inner { multisig, validator_set, keys, signs_from, endorses_from };
        mine.then(|| Self(Arc::new(inner)))
    }

    /// Lets it sign in `view` and later (R11, R12). The check is here, and not at the network,
    /// because the engine puts its own votes into the certificates that it assembles.
    pub fn open_from(&self, view: u64) {
        self.0.signs_from.store(view, Ordering::SeqCst);
    }

    /// Stops it from signing before `view`, and opens nothing.
    pub fn close_before(&self, view: u64) {
        self.0.signs_from.fetch_max(view, Ordering::SeqCst);
    }

    /// Stops it from voting to notarize or to finalize before `view` (R11).
    pub fn only_skip_before(&self, view: u64) {
        self.0.endorses_from.fetch_max(view, Ordering::SeqCst);
    }

    fn may_sign<D: Digest>(&self, subject: Subject<D>) -> bool {
        match subject {
            Subject::Nullify { round } => self.signs_in(round.view().get()),
            Subject::Notarize { proposal } | Subject::Finalize { proposal } => {
                self.endorses_in(proposal.round.view().get())
            }
        }
    }

    pub fn endorses_in(&self, view: u64) -> bool {
        self.signs_in(view) && view >= self.0.endorses_from.load(Ordering::SeqCst)
    }

    pub fn signs_in(&self, view: u64) -> bool {
        view >= self.0.signs_from.load(Ordering::SeqCst)
    }

    /// Signs the intent that goes ahead of a vote to finalize `view`.
    pub fn intent(&self, view: u64) -> BlsSignature {
        let Inner { validator_set, keys, .. } = &*self.0;
        BlsSignature::vote(validator_set, keys, &super::intents::statement(validator_set, view))
    }

    /// Signs the complaint that the block of `view` has not come.
    pub fn complaint(&self, view: u64) -> BlsSignature {
        let Inner { validator_set, keys, .. } = &*self.0;
        BlsSignature::vote(validator_set, keys, &super::complaints::statement(validator_set, view))
    }

    /// Decodes a vote to notarize, with the signer that it names.
    pub fn proposal(encoded: &Bytes) -> Option<(ValidatorIndex, Notarize<Self, EngineDigest>)> {
        let Ok(Vote::<Self, _>::Notarize(vote)) = Vote::decode(encoded.clone()) else {
            return None;
        };
        Some((vote.attestation.signer.get().try_into().ok()?, vote))
    }

    pub fn is_genuine(
        &self,
        Notarize { proposal, attestation }: Notarize<Self, EngineDigest>,
    ) -> bool {
        let signer = [attestation.signer.get() as ValidatorIndex].into_iter().collect();
        let message = self.message(Subject::Notarize { proposal: &proposal });
        ours(&attestation.signature)
            .is_some_and(|it| it.is_sum_of(&self.0.validator_set, &signer, &message))
    }

    fn message<D: Digest>(&self, subject: Subject<D>) -> Vec<u8> {
        union_unique(subject.namespace(&self.0.multisig.namespace), &subject.message())
    }

    fn holds<D: Digest>(&self, subject: Subject<D>, certificate: &Certificate<MinSig>) -> bool {
        let (validator_set, Certificate { signers, signature }) =
            (&self.0.validator_set, certificate);
        let fits = signers.len() == validator_set.thresholds().size();
        let signers = signers.iter().map(|signer| signer.get() as ValidatorIndex).collect();
        fits && ours(signature)
            .is_some_and(|sum| sum.is_quorums(validator_set, &signers, &self.message(subject)))
    }

    /// Adds up votes. Checking that each one is in the group would be most of a collector's work,
    /// and a certificate claims only their sum.
    fn sum<'a>(
        &self,
        votes: impl Iterator<Item = &'a Attestation<Self>> + Clone,
    ) -> Option<Certificate<MinSig>> {
        let count = self.0.validator_set.thresholds().size() as u32;
        let signers = Signers::new(count, votes.clone().map(|vote| vote.signer)).ok()?;
        let votes: Vec<_> = votes.map(|vote| ours(&vote.signature)).collect::<Option<_>>()?;
        Some(Certificate { signers, signature: theirs(BlsSignature::sum(votes)?)? })
    }

    /// Removes the votes that spoil the sum. The engine calls the rest verified, and only ever
    /// adds all of them to a certificate, so it is enough that their sum holds.
    fn sift<D: Digest>(
        &self,
        subject: Subject<D>,
        votes: Vec<Attestation<Self>>,
    ) -> Verification<Self> {
        let index = |vote: &Attestation<Self>| vote.signer.get() as ValidatorIndex;
        let signature =
            |vote: &Attestation<Self>| ours(&vote.signature).unwrap_or(BlsSignature([0; 48]));
        let parts = votes.iter().map(|vote| (index(vote), signature(vote)));
        let spoilers = BlsSignature::spoilers(&self.0.validator_set, &self.message(subject), parts);
        let (bad, good): (Vec<_>, _) =
            votes.into_iter().partition(|vote| spoilers.contains(&index(vote)));
        Verification::new(good, bad.iter().map(|vote| vote.signer).collect())
    }
}

/// The engine's signatures are parsed only on demand, so these two just move bytes.
fn ours(signature: &impl Encode) -> Option<BlsSignature> {
    signature.encode()[..].try_into().ok().map(BlsSignature)
}

fn theirs<T: DecodeExt<()>>(signature: BlsSignature) -> Option<T> {
    T::decode(Copying(&signature.0)).ok()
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
        self.holds(subject, certificate)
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
        let signer = self.0.multisig.signer_index().filter(|_| self.may_sign(subject))?;
        let vote = BlsSignature::vote(&self.0.validator_set, &self.0.keys, &self.message(subject));
        Some(Attestation { signer, signature: theirs(vote)? })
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
        _: &mut R,
        subject: Subject<'_, D>,
        pending: I,
        verified: J,
        _: &impl Strategy,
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
        // Besides our own vote, there are verified ones only after a try was spoiled. From then on
        // a new vote costs one check, and the engine calls `assemble` when there are enough.
        if verified.len() <= 1 {
            let sum = self.sum(pending.iter().chain(verified));
            if let Some(certificate) = sum.filter(|sum| self.holds(subject, sum)) {
                return Ok(certificate);
            }
        }
        Err(self.sift(subject, pending))
    }

    fn assemble<I>(
        &self,
        attestations: NonEmpty<I>,
        _: &impl Strategy,
    ) -> Result<Self::Certificate, AssemblyError>
    where
        I: Iterator<Item = Attestation<Self>> + Send,
    {
        let votes: Vec<_> = attestations.into_iter().collect();
        self.sum(votes.iter()).ok_or(AssemblyError::RecoveryFailed)
    }

    fn is_attributable() -> bool {
        true
    }
}

#[cfg(test)]
#[path = "scheme_tests.rs"]
mod tests;
