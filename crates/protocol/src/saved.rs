//! Availability votes for chunks (R3), and the saved certificate that `two_thirds` of them make.

use crate::{
    BadSignature, BlockId, BlsSignature, Claim, PartialSignature, Partials, PublicKey, Sifted,
    SignedHeader, Signers, ValidatorIndex, ValidatorKeys, ValidatorSet, bls, sums,
};
use blst::MultiPoint;
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A block as one producer has signed it. Votes name that key, since a gateway that has lost its disk
/// takes up no block that holders can show only under a retired one.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSchema,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Saving {
    pub block: BlockId,
    pub producer: PublicKey,
}

impl SignedHeader {
    pub fn saving(&self) -> Saving {
        Saving { block: self.body.id(), producer: self.key }
    }
}

const KIND: &str = "receipt";

/// "My chunk of this block is on my disk, with that producer's signature." The sender of the message is its signer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSchema, BorshSerialize, BorshDeserialize)]
pub struct AvailabilityVote {
    pub saving: Saving,
    /// It lapses soon after this, so that no vote outlives the disk that it vouches for (R3).
    pub tick: u64,
    pub signature: PartialSignature,
}

impl AvailabilityVote {
    pub fn new(
        validator_set: &ValidatorSet,
        keys: &ValidatorKeys,
        saving: Saving,
        tick: u64,
    ) -> Self {
        let message = validator_set.hashed(KIND, &(saving, tick));
        Self { saving, tick, signature: bls::sign(&keys.seed.voting(), &message).into() }
    }
}

/// Availability votes for one saving and tick.
#[derive(Clone, Debug)]
pub struct AvailabilityVotes {
    saving: Saving,
    tick: u64,
    pub signatures: Partials,
}

impl AvailabilityVotes {
    pub fn new(saving: Saving, tick: u64) -> Self {
        Self { saving, tick, signatures: Partials::default() }
    }

    pub fn tick(&self) -> u64 {
        self.tick
    }

    /// Keeps `availability_vote` if it is for this saving and tick.
    pub fn add(&mut self, signer: ValidatorIndex, availability_vote: &AvailabilityVote) {
        let AvailabilityVote { saving, tick, signature } = *availability_vote;
        if (saving, tick) == (self.saving, self.tick) {
            self.signatures.add(signer, signature);
        }
    }

    /// What [`Self::certify`] will check.
    pub fn claim(&self, validator_set: &ValidatorSet) -> Option<Claim> {
        self.signatures.claim(validator_set.message(KIND, &(self.saving, self.tick)), |_| true)
    }

    /// Sums the availability votes and checks the sum. If it is no certificate, says which are
    /// good.
    pub fn certify(&self, validator_set: &ValidatorSet) -> Result<SavedCertificate, Sifted> {
        self.certify_beyond(validator_set, None)
    }

    /// The same, but adds the availability votes to `earlier`, a certificate that some of them
    /// made.
    pub fn certify_beyond(
        &self,
        validator_set: &ValidatorSet,
        earlier: Option<&SavedCertificate>,
    ) -> Result<SavedCertificate, Sifted> {
        let signed = earlier.map(|earlier| earlier.signers.clone()).unwrap_or_default();
        let needed = validator_set.thresholds().two_thirds().saturating_sub(signed.len());
        let message = validator_set.hashed(KIND, &(self.saving, self.tick));
        let key = |signer| validator_set.voting_key(signer).copied();
        self.signatures.combine(&message, key, (needed, &signed), |parts| {
            let mut points: Vec<_> = parts.iter().map(|part| part.1).collect();
            points.extend(earlier.and_then(|earlier| earlier.signature.point()));
            let sum = (!points.is_empty()).then(|| points.add())?;
            let certificate = SavedCertificate {
                tick: self.tick,
                signers: signed.iter().chain(parts.iter().map(|part| part.0)).collect(),
                signature: BlsSignature(sum.to_signature().compress()),
            };
            certificate.check(validator_set, &self.saving).is_ok().then_some(certificate)
        })
    }
}

/// Shows that `two_thirds` of the validators hold their chunks, so that `data_chunks` honest
/// ones do.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    BorshSchema,
)]
pub struct SavedCertificate {
    pub tick: u64,
    pub signers: Signers,
    pub signature: BlsSignature,
}

const BAD: BadSignature = BadSignature("saved certificate");

impl SavedCertificate {
    pub fn check(&self, validator_set: &ValidatorSet, saving: &Saving) -> Result<(), BadSignature> {
        Self::check_each(validator_set, &[(*saving, self)])
    }

    /// Checks many at once, which is cheaper, most of all if they have the same signers. Good ones
    /// are remembered, so a later [`Self::check`] of each is nearly free.
    pub fn check_each(
        validator_set: &ValidatorSet,
        all: &[(Saving, &Self)],
    ) -> Result<(), BadSignature> {
        sums::verify(validator_set, Vec::new(), claims(validator_set, all)?)
            .then_some(())
            .ok_or(BAD)
    }
}

pub(crate) fn claims(
    validator_set: &ValidatorSet,
    all: &[(Saving, &SavedCertificate)],
) -> Result<Vec<Claim>, BadSignature> {
    let claim = |(saving, saved): &(Saving, &SavedCertificate)| {
        let SavedCertificate { tick, signers, signature } = (*saved).clone();
        let is_enough = signers.len() >= validator_set.thresholds().two_thirds();
        let message = validator_set.message(KIND, &(saving, tick));
        is_enough.then_some(Claim { message, signers, signature }).ok_or(BAD)
    };
    all.iter().map(claim).collect()
}
