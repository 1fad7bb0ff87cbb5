//! R27: a genesis that a turn has made holds every share of its beacon key, and only each share's
//! owner can open it. So no disk, and no presence at the turn, is needed to have one.

use crate::{
    BlsKey, Digest, Genesis, Keys, PublicKey, Seed, Signers, ValidatorIndex, ValidatorKeys,
    chain::hex_blob,
};
use borsh::BorshSerialize;
use bytes::Bytes;
use commonware_codec::{Copying, Decode, DecodeExt, Encode};
use commonware_cryptography::bls12381::primitives::group::{G2, Scalar, ScalarReadCfg};
use serde::{Deserialize, Serialize};

pub const SCALAR_BYTES: usize = 32;

/// The big-endian scalar at this place in a list.
pub fn scalar_at(list: &[u8], place: usize) -> Option<Scalar> {
    let bytes = list.chunks_exact(SCALAR_BYTES).nth(place)?;
    Scalar::decode_cfg(Copying(bytes), &ScalarReadCfg::AllowZero).ok()
}

/// What one dealer's *pads* follow from. A player's pad is the hash of a Diffie-Hellman secret
/// between its voting key and `ephemeral`. Pads are added to shares, so sums of sealed shares open too.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lock {
    pub dealer: ValidatorIndex,
    pub ephemeral: BlsKey,
    /// The players whose shares of this dealing have no pad.
    pub revealed: Signers,
}

impl Lock {
    /// For the dealer, who has the `secret` behind the ephemeral key.
    pub fn pad_for(&self, attempt: Digest, secret: &Scalar, player: &Keys) -> Option<Scalar> {
        Some(self.pad(attempt, &player.identity, &(point(&player.voting)? * secret)))
    }

    /// The same for the player.
    pub fn pad_of(&self, attempt: Digest, seed: &Seed) -> Option<Scalar> {
        let secret = scalar_at(&Seed(seed.voting().to_bytes()).0, 0)?;
        Some(self.pad(attempt, &seed.identity().public(), &(point(&self.ephemeral)? * &secret)))
    }

    /// It names the dealer, so that one who copies another's key learns nothing from the acks.
    fn pad(&self, attempt: Digest, player: &PublicKey, shared: &G2) -> Scalar {
        let all = (attempt, self.dealer, self.ephemeral, player, &shared.encode()[..]);
        Scalar::map(b"LATTICE-RELAY-V1_PAD", &Digest::of("pad", &all).0)
    }
}

/// Unless it is outside the group.
fn point(key: &BlsKey) -> Option<G2> {
    G2::decode(Copying(&key.0)).ok()
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SealedShares {
    pub attempt: Digest,
    pub locks: Vec<Lock>,
    /// For each validator, the sum of its share and its pads.
    #[serde(with = "hex_blob")]
    pub sums: Bytes,
}

impl SealedShares {
    /// The nonce of their genesis.
    pub fn digest(&self) -> Digest {
        Digest::of("sealed shares", self)
    }
}

impl Genesis {
    /// All the secrets of the validator with this seed. `None` if it has no seat, if a ceremony made
    /// the key, or if this copy of the genesis has had its shares taken out.
    pub fn keys_of(&self, seed: &Seed) -> Option<ValidatorKeys> {
        let (sealed, identity) =
            (self.follows.as_ref()?.shares.as_ref()?, seed.identity().public());
        let (me, member) = (0..).zip(&self.validators).find(|it| it.1.identity == identity)?;
        let mut share = scalar_at(&sealed.sums, usize::from(me))?;
        for lock in sealed.locks.iter().filter(|lock| !lock.revealed.contains(me)) {
            share -= &lock.pad_of(sealed.attempt, seed)?;
        }
        let share = Seed(share.encode()[..].try_into().ok()?);
        Some(ValidatorKeys { seed: seed.clone(), share })
            .filter(|keys| keys.beacon_key() == Some(member.beacon))
    }
}
