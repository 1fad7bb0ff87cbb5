//! What is known against the leader of one hurried view.
//!
//! A validator that lacks the block *complains*. That binds it to nothing, so a slow validator can
//! still vote. The view ends early only on grounds that everybody can check: the complaints of a
//! majority, or two proposals that its leader has signed.

use super::tally::Tally;
use crate::wire::EngineMessage;
use bytes::Bytes;
use commonware_utils::union_unique;
use lattice_protocol::{BlsSignature, Signers, ValidatorIndex, ValidatorSet};

/// What a complaint signs.
pub fn statement(validator_set: &ValidatorSet, view: u64) -> Vec<u8> {
    union_unique(&[&validator_set.namespace()[..], b"_COMPLAINT"].concat(), &view.to_be_bytes())
}

/// Liars need a quarter of the honest to reach it. And a liar whose view it spares has given its
/// block to a quarter of the honest, from whom the rest can pull it.
fn majority(validator_set: &ValidatorSet) -> usize {
    validator_set.thresholds().size() / 2 + 1
}

#[derive(Default)]
pub struct Case {
    complaints: Tally,
    sum: Option<EngineMessage>,
    /// Genuine and different, and at most two.
    pub proposals: Vec<Bytes>,
    /// The leader has sent a proposal with a false signature, and gets no second try.
    pub has_forged: bool,
    /// What has gone to the collectors, or from a collector to everybody.
    pub told: Vec<EngineMessage>,
}

impl Case {
    /// Whether the view is to be given up.
    pub fn is_proven(&self) -> bool {
        self.sum.is_some() || self.proposals.len() > 1
    }

    /// Returns the forgers that were found.
    pub fn count(
        &mut self,
        set: &ValidatorSet,
        view: u64,
        complaint: (ValidatorIndex, BlsSignature),
    ) -> Vec<ValidatorIndex> {
        self.complaints.add(complaint, false);
        let (forgers, sum) = self.complaints.add_up(set, || statement(set, view), majority(set));
        if let Some((signers, signature)) = sum {
            self.sum = Some(EngineMessage::Complaints { view, signers, signature });
        }
        forgers
    }

    /// Takes a peer's sum, and says whether it was genuine.
    pub fn check(
        &mut self,
        set: &ValidatorSet,
        view: u64,
        signers: Signers,
        signature: BlsSignature,
    ) -> bool {
        let holds = signers.len() >= majority(set)
            && signature.is_sum_of(set, &signers, &statement(set, view));
        if holds {
            self.sum = Some(EngineMessage::Complaints { view, signers, signature });
        }
        holds
    }

    pub fn complainers(&self) -> usize {
        self.complaints.heard()
    }

    /// What others should know, each thing once.
    pub fn take_news(&mut self) -> Vec<EngineMessage> {
        let mut news = match &self.sum {
            Some(sum) => vec![sum.clone()],
            None => self.proposals.iter().cloned().map(EngineMessage::Proposal).collect(),
        };
        news.retain(|message| !self.told.contains(message));
        self.told.extend(news.clone());
        news
    }
}

#[cfg(test)]
#[test]
fn only_a_majority_of_genuine_complaints_about_the_view_proves_anything() {
    let net = lattice_relay::testing::Net::at_genesis(10, 0, Default::default());
    let (set, mut case) = (&net.validator_set, Case::default());
    let sign = |one: u16, view| {
        BlsSignature::vote(set, &net.keys[usize::from(one)], &statement(set, view))
    };
    let forgers =
        (0..6).flat_map(|one| case.count(set, 7, (one, sign(one, 7 + u64::from(one == 0)))));
    assert_eq!(Vec::from_iter(forgers), [0]);
    assert!(!case.is_proven());
    case.count(set, 7, (6, sign(6, 7)));
    let [EngineMessage::Complaints { signers, signature, .. }] = &case.take_news()[..] else {
        panic!("it is a majority")
    };
    assert!(case.take_news().is_empty());

    let (mut peer, half) = (Case::default(), BlsSignature::sum((0..5).map(|one| sign(one, 7))));
    assert!(!peer.check(set, 7, (0..5).collect(), half.unwrap()));
    assert!(!peer.check(set, 8, signers.clone(), *signature) && !peer.is_proven());
    assert!(peer.check(set, 7, signers.clone(), *signature) && peer.is_proven());
}
