//! Many sums of validators' signatures, checked as one.
//!
//! Each set of signers takes a pairing. But a pairing is linear in both its parts, so the same equation
//! can be ordered by validators: each one's key is paired with the sum of all that it has signed. So no
//! batch costs more pairings than there are validators.

use crate::{
    Digest, Signers, ValidatorSet,
    bls::{self, Folded, Hashed, Signature},
    pairing::{Key, pairs_up},
    probe::Chore,
};
use blst::{MultiPoint, blst_p1, p1_affines};

/// What should be the sum of these validators' signatures on a message. They fit the set, and are at least one.
pub(crate) type Claim<'a> = (&'a Signers, Hashed, Signature);

/// A pairing with a prepared key takes as long as so many additions of points, and any other twice as long.
const PAIRING_ADDITIONS: usize = 250;

/// Whether each of `each` is good by itself, and each signer of `summed` has signed its message.
pub(crate) fn verify(validator_set: &ValidatorSet, summed: &[Claim], each: &[Claim]) -> bool {
    let ((mut sets, summed), (more_sets, each)) = (grouped(summed), grouped(each));
    sets.extend(more_sets);
    if sets.is_empty() {
        return true;
    }
    let whose = Digest::of("signers", &(validator_set.hash(), &sets));
    let Some(Folded { messages, signature }) = bls::fold(whose, &summed, &each) else {
        return false;
    };
    let additions: usize = sets.iter().map(|set| set.len()).sum();
    let validators = validator_set.thresholds().size();
    let pairs = match validators + additions / PAIRING_ADDITIONS < 2 * sets.len() {
        true => by_validator(validator_set, &sets, &messages),
        false => sets.iter().map(|set| validator_set.voting_sum(set)).zip(messages).collect(),
    };
    pairs_up(pairs, signature)
}

/// Claims with the same signers have the same key, and so share a pairing.
fn grouped<'a>(claims: &[Claim<'a>]) -> (Vec<&'a Signers>, Vec<Vec<(Hashed, Signature)>>) {
    let (mut sets, mut groups) = (Vec::new(), Vec::<Vec<_>>::new());
    for &(signers, message, signature) in claims {
        let at = sets.iter().position(|&set| set == signers).unwrap_or_else(|| {
            sets.push(signers);
            groups.push(Vec::new());
            sets.len() - 1
        });
        groups[at].push((message, signature));
    }
    (sets, groups)
}

fn by_validator<'a>(
    validator_set: &'a ValidatorSet,
    sets: &[&Signers],
    messages: &[blst_p1],
) -> Vec<(Key<'a>, blst_p1)> {
    let messages = p1_affines::from(messages);
    let pair = |(validator, key)| {
        let own = sets.iter().zip(messages.as_slice()).filter(|it| it.0.contains(validator));
        let own = Vec::from_iter(own.map(|it| *it.1));
        Chore::KeySum.count(own.len());
        (!own.is_empty()).then(|| (Key::Often(key), own.add()))
    };
    (0..).zip(validator_set.prepared_keys()).filter_map(pair).collect()
}

#[cfg(test)]
mod tests;
