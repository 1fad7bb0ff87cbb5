//! Our reading of a finalization, against the engine's.

use commonware_codec::Encode;
use commonware_consensus::{
    simplex::types::{Finalize, Notarization, Notarize, Proposal},
    types::{Epoch, Round, View},
};
use commonware_parallel::Sequential;
use commonware_utils::non_empty;
use lattice_protocol::*;
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use std::sync::Arc;

const DIGEST: Digest = Digest([9; 32]);

/// Seven validators, of whom five are a quorum.
fn network() -> (Arc<ValidatorSet>, Vec<EngineScheme>) {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let founded = deal(&mut rng, 7, Params::default(), Vec::new(), |_| Default::default());
    let set = ValidatorSet::new(founded.genesis).unwrap();
    let signer = |keys: &ValidatorKeys| {
        let everyone = set.engine_keys().unwrap().clone();
        EngineScheme::signer(&set.namespace(), everyone, keys.engine_key()).unwrap()
    };
    let signers = founded.validators.iter().map(signer).collect();
    (set, signers)
}

fn proposal(epoch: u64, view: u64) -> Proposal<EngineDigest> {
    let round = Round::new(Epoch::new(epoch), View::new(view));
    Proposal::new(round, View::new(view / 2), DIGEST.0.into())
}

fn finalization(signers: &[EngineScheme], proposal: Proposal<EngineDigest>) -> Finalization {
    let votes: Vec<_> =
        signers.iter().map(|s| Finalize::sign(s, proposal.clone()).unwrap()).collect();
    let all = EngineFinalization::from_finalizes(&signers[0], non_empty![@&votes], &Sequential);
    Finalization::new(&all.unwrap())
}

#[test]
fn the_engines_finalizations_verify_with_numbers_of_every_length() {
    let (set, signers) = network();
    for (epoch, view) in [(0, 1), (0, 128), (300, 1 << 40), (u64::MAX, u64::MAX)] {
        let finalization = finalization(&signers[..5], proposal(epoch, view));
        assert!(finalization.finalizes(&set, &DIGEST), "epoch {epoch}, view {view}");
        assert!(!finalization.finalizes(&set, &Digest::ZERO));
    }
}

#[test]
fn a_notarization_is_no_finalization() {
    let (set, signers) = network();
    let votes: Vec<_> =
        signers.iter().map(|s| Notarize::sign(s, proposal(0, 1)).unwrap()).collect();
    let all = Notarization::from_notarizes(&signers[0], non_empty![@&votes], &Sequential);
    assert!(!Finalization(all.unwrap().encode()).finalizes(&set, &DIGEST));
}

#[test]
fn altered_bytes_get_the_engines_verdict() {
    let (set, signers) = network();
    let good = finalization(&signers[..5], proposal(0, 300)).0.to_vec();
    let mut variants = vec![good.clone(), [&good[..], &[0]].concat()];
    // Epoch 0 again, written in two bytes.
    variants.push([&[0x80, 0], &good[1..]].concat());
    variants.extend((0..good.len()).map(|length| good[..length].to_vec()));
    for bit in 0..8 * good.len() {
        let mut flipped = good.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        variants.push(flipped);
    }
    let mut rng = ChaCha20Rng::seed_from_u64(2);
    for bytes in variants {
        let variant = Finalization(bytes.into());
        let engine = variant.parsed(&set).is_some_and(|parsed| {
            parsed.proposal.payload.0 == DIGEST.0
                && parsed.verify(&mut rng, &signers[0], &Sequential)
        });
        assert_eq!(variant.finalizes(&set, &DIGEST), engine, "{variant:?}");
    }
}
