//! Many sums of validators' signatures, checked as one.
//!
//! Each set of signers takes a pairing. But a pairing is linear in both its parts, so the same equation
//! can be ordered by validators: each one's key is paired with the sum of all that it has signed. So no
//! batch costs more pairings than there are validators.

use crate::{
    BlsSignature, Digest, Signers, ValidatorSet,
    bls::{self, Folded, Group},
    pairing::{Key, pairs_up},
    probe::Chore,
};
use blst::{MultiPoint, blst_p1, p1_affines};
use borsh::BorshSerialize;

/// What should be the sum of some validators' signatures on one message.
#[derive(Clone, Debug, BorshSerialize)]
pub struct Claim {
    pub(crate) message: Digest,
    pub(crate) signers: Signers,
    pub(crate) signature: BlsSignature,
}

impl Claim {
    /// Checks them together, and remembers them if all are good. It decides nothing: whatever is made of
    /// one must still pass its own check, which is then nearly free.
    pub fn check_ahead(validator_set: &ValidatorSet, all: Vec<Self>) {
        verify(validator_set, Vec::new(), all);
    }

    pub(crate) fn holds(self, validator_set: &ValidatorSet) -> bool {
        verify(validator_set, Vec::new(), vec![self])
    }

    pub(crate) fn is_known_good(&self, validator_set: &ValidatorSet) -> bool {
        validator_set.recalls(&("sum", self))
    }
}

/// A pairing with a prepared key takes as long as so many additions of points, and any other twice as long.
const PAIRING_ADDITIONS: usize = 250;

/// Whether each of `each` is good by itself, and each signer of `summed` has signed its message. Good ones
/// are remembered, and left out from then on: a sum holds without them just if it holds with them.
pub(crate) fn verify(
    validator_set: &ValidatorSet,
    mut summed: Vec<Claim>,
    mut each: Vec<Claim>,
) -> bool {
    summed.retain(|claim| !claim.is_known_good(validator_set));
    each.retain(|claim| !claim.is_known_good(validator_set));
    let groups = grouped(validator_set, &summed).zip(grouped(validator_set, &each));
    let holds = groups.is_some_and(|(summed, each)| pair(validator_set, summed, each));
    each.iter().filter(|_| holds).for_each(|claim| validator_set.remember(&("sum", claim)));
    holds
}

/// Sets of signers, and what each has signed.
type Groups<'a> = (Vec<&'a Signers>, Vec<Group>);

fn pair(validator_set: &ValidatorSet, (sets, summed): Groups, (more_sets, each): Groups) -> bool {
    let sets = [sets, more_sets].concat();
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
fn grouped<'a>(validator_set: &ValidatorSet, claims: &'a [Claim]) -> Option<Groups<'a>> {
    let (mut sets, mut groups) = (Vec::new(), Vec::<Group>::new());
    for Claim { message, signers, signature } in claims {
        if signers.is_empty() || !signers.fits(validator_set.thresholds()) {
            return None;
        }
        let at = sets.iter().position(|&set| set == signers).unwrap_or_else(|| {
            sets.push(signers);
            groups.push(Vec::new());
            sets.len() - 1
        });
        groups[at].push((validator_set.hashed_under(bls::DST, &message.0), signature.point()?));
    }
    Some((sets, groups))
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
