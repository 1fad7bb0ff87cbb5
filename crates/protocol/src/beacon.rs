//! R5: the beacon, a threshold signature on a relay height. Nobody can know it early or change it.

use crate::probe::{self, Work};
use crate::{
    BadSignature, BlsSignature, Digest, PartialSignature, Partials, Sifted, Signers,
    ValidatorIndex, ValidatorKeys, ValidatorSet, bls,
};
use blst::MultiPoint;
use borsh::{BorshDeserialize, BorshSchema, BorshSerialize};
use commonware_codec::Encode;
use commonware_cryptography::bls12381::primitives::group::Scalar;
use commonware_math::algebra::Field;
use serde::{Deserialize, Serialize};

fn message(validator_set: &ValidatorSet, height: u64) -> bls::Hashed {
    validator_set.hashed("beacon", &height)
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    BorshSchema,
)]
pub struct Beacon {
    pub height: u64,
    pub signature: BlsSignature,
}

impl Beacon {
    pub fn check(&self, validator_set: &ValidatorSet) -> Result<(), BadSignature> {
        let holds = validator_set.remembering(&validator_set.message("whole beacon", self), || {
            let message = message(validator_set, self.height);
            // One point must have one spelling, or a leader could choose between draws.
            let point = self.signature.point().filter(|point| point.compress() == self.signature.0);
            point.is_some_and(|point| bls::verify(validator_set.beacon_key(), &message, &point))
        });
        holds.then_some(()).ok_or(BadSignature("beacon"))
    }

    /// The randomness that it carries.
    pub fn seed(&self) -> Digest {
        Digest::of("beacon seed", self)
    }
}

/// One validator's part of a beacon. The sender of the message is its signer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSchema, BorshSerialize, BorshDeserialize)]
pub struct BeaconShare {
    pub height: u64,
    pub signature: PartialSignature,
}

impl BeaconShare {
    /// `None` if the share in `keys` is no scalar.
    pub fn new(validator_set: &ValidatorSet, keys: &ValidatorKeys, height: u64) -> Option<Self> {
        let key = bls::SecretKey::from_bytes(&keys.share.0).ok()?;
        Some(Self { height, signature: bls::sign(&key, &message(validator_set, height)).into() })
    }
}

/// Shares of one height's beacon.
#[derive(Clone, Debug)]
pub struct BeaconShares {
    height: u64,
    pub signatures: Partials,
}

impl BeaconShares {
    pub fn new(height: u64) -> Self {
        Self { height, signatures: Partials::default() }
    }

    /// Keeps `share` if it is for this height.
    pub fn add(&mut self, signer: ValidatorIndex, share: &BeaconShare) {
        if share.height == self.height {
            self.signatures.add(signer, share.signature);
        }
    }

    /// Interpolates a quorum of shares at zero. Only the result is checked: checking that each share
    /// is in the group would take twice as long as all the rest, and every checker waits for this.
    /// If the result is no beacon, says which shares are good.
    pub fn recover(&self, validator_set: &ValidatorSet) -> Result<Beacon, Sifted> {
        let (quorum, message) =
            (validator_set.thresholds().quorum(), message(validator_set, self.height));
        let key = |signer| validator_set.member(signer)?.beacon.point();
        self.signatures.combine(&message, key, (quorum, &Signers::default()), |shares| {
            let place = |&(signer, point): &(ValidatorIndex, _)| (u64::from(signer) + 1, point);
            let (places, points): (Vec<_>, Vec<_>) = shares[..quorum].iter().map(place).unzip();
            probe::spend(Work::BlsWeigh { points: quorum });
            let joined = points.mult(&lagrange_weights(&places), SCALAR_BITS).to_signature();
            let beacon = Beacon { height: self.height, signature: BlsSignature(joined.compress()) };
            beacon.check(validator_set).is_ok().then_some(beacon)
        })
    }
}

const SCALAR_BITS: usize = 255;

/// The weight of each of the rising `places` in a polynomial's value at zero, little-endian.
fn lagrange_weights(places: &[u64]) -> Vec<u8> {
    let all = product(places.iter().copied());
    let weight = |(lower, &place): (usize, &u64)| {
        let gaps =
            places.iter().map(|&other| if other == place { place } else { other.abs_diff(place) });
        let size = product(gaps).inv() * &all;
        let weight = if lower.is_multiple_of(2) { size } else { -size };
        weight.encode().to_vec().into_iter().rev()
    };
    places.iter().enumerate().flat_map(weight).collect()
}

/// Small factors are multiplied as integers for as long as they fit.
fn product(factors: impl Iterator<Item = u64>) -> Scalar {
    let (mut large, mut small) = (Scalar::from_u64(1), 1_u64);
    for factor in factors {
        small = small.checked_mul(factor).unwrap_or_else(|| {
            large *= &Scalar::from_u64(small);
            factor
        });
    }
    large * &Scalar::from_u64(small)
}
