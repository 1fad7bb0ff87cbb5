//! Founding a test network with a dealer, who knows every secret. Real networks hold a ceremony.

use crate::{
    BlsKey, Digest, Genesis, Params, Registration, Seed, SigningKey, Succession, ValidatorIndex,
    ValidatorKeys, ValidatorSet,
};
use commonware_codec::Encode;
use commonware_cryptography::bls12381::{
    dkg::feldman_desmedt::deal_anonymous,
    primitives::{sharing::Mode, variant::MinSig},
};
use commonware_utils::N3f1;
use rand_core::CryptoRng;
use std::num::NonZeroU32;

/// A genesis with all its secrets.
pub struct Founded {
    pub genesis: Genesis,
    /// In the genesis's order.
    pub validators: Vec<ValidatorKeys>,
    pub registrar: Seed,
}

/// Makes a network of `size` validators. `place` gives each one's mesh address and API URL.
/// The room for modules grows to fit the quotas of `chains`.
///
/// # Panics
///
/// If `size` is zero.
pub fn deal(
    rng: &mut impl CryptoRng,
    size: ValidatorIndex,
    mut params: Params,
    chains: Vec<Registration>,
    place: impl FnMut(ValidatorIndex) -> (String, String),
) -> Founded {
    let quotas = chains.iter().map(|chain| chain.module_quota).fold(0, u32::saturating_add);
    params.total_module_bytes = params.total_module_bytes.max(quotas);
    let mut seeds: Vec<_> = (0..size).map(|_| Seed::random(rng)).collect();
    seeds.sort_by_cached_key(|seed| seed.identity().public());
    deal_to(rng, seeds, params, chains, place)
}

/// The same for a charter. Each of the `seats` is a seed, and the validator of `old` that it was.
/// The registrar stays, so the registrar that comes with it is of no use.
pub fn deal_charter(
    rng: &mut impl CryptoRng,
    old: &ValidatorSet,
    mut seats: Vec<(Seed, Option<ValidatorIndex>)>,
    params: Params,
    place: impl FnMut(ValidatorIndex) -> (String, String),
) -> Founded {
    seats.sort_by_cached_key(|(seed, _)| seed.identity().public());
    let (seeds, was) = seats.into_iter().unzip();
    let mut founded = deal_to(rng, seeds, params, Vec::new(), place);
    founded.genesis.follows = Some(Succession::after(old, was));
    founded.genesis.registrar = old.genesis().registrar;
    founded
}

fn deal_to(
    rng: &mut impl CryptoRng,
    seeds: Vec<Seed>,
    params: Params,
    chains: Vec<Registration>,
    mut place: impl FnMut(ValidatorIndex) -> (String, String),
) -> Founded {
    let total = NonZeroU32::new(seeds.len() as u32).expect("a network has validators");
    let (sharing, shares) = deal_anonymous::<MinSig, N3f1>(&mut *rng, Mode::NonZeroCounter, total);
    let mut validators = Vec::new();
    let mut members = Vec::new();
    for ((index, seed), share) in (0..).zip(seeds).zip(shares) {
        let share = Seed(share.private.encode()[..].try_into().expect("a scalar has 32 bytes"));
        let keys = ValidatorKeys { seed, share };
        let (address, api) = place(index);
        members.push(keys.seed.member(keys.beacon_key().expect("a dealt share"), address, api));
        validators.push(keys);
    }
    let registrar = Seed::random(rng);
    let genesis = Genesis {
        version: crate::format::GENESIS.version,
        nonce: Digest(Seed::random(rng).0),
        params,
        registrar: SigningKey::new(&registrar).public(),
        validators: members,
        beacon_key: BlsKey(sharing.public().encode()[..].try_into().expect("a key has 96 bytes")),
        chains,
        follows: None,
    };
    Founded { genesis, validators, registrar }
}
