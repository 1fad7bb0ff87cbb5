//! R11: a vote to finalize leaves only once a quorum has its view's notarization on disk.
//!
//! A validator on an old disk cannot know whether it has voted to finalize a view, and may be
//! needed to skip it. So that vote waits until any quorum can show that the view is over. In its
//! place goes an *intent*, and collectors add up a quorum of those.
//!
//! R5: that sum also *settles* the view's notarized block. An honest validator sends an intent only once
//! its vote to finalize is on its disk, so too few are left to skip the view.

use super::tally::Tally;
use crate::{handle::Shared, schedule::Schedule, wire::EngineMessage};
use commonware_utils::union_unique;
use lattice_net::To;
use lattice_protocol::{BlsSignature, Signers, ValidatorIndex, ValidatorSet};
use std::{collections::BTreeMap, sync::Arc};

/// Intents further than this from our view are not counted.
const NEAR_VIEWS: u64 = 8;

/// What an intent signs.
pub fn statement(validator_set: &ValidatorSet, view: u64) -> Vec<u8> {
    union_unique(&[&validator_set.namespace()[..], b"_INTENT"].concat(), &view.to_be_bytes())
}

/// What came of a message.
#[derive(Default)]
pub struct Heard {
    pub forgers: Vec<ValidatorIndex>,
    pub send: Option<(To, EngineMessage)>,
}

pub struct Intents {
    shared: Arc<Shared>,
    /// Any quorum can show that this view is over.
    over: u64,
    /// The newest `Intents`, and its view.
    newest: Option<(u64, EngineMessage)>,
    tallies: BTreeMap<u64, Tally>,
}

impl Intents {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, over: 0, newest: None, tallies: BTreeMap::new() }
    }

    /// Votes to finalize may leave up to this view.
    pub fn over(&self) -> u64 {
        self.over
    }

    /// The newest view that has a sum. [`Self::over`] is no substitute: a skipped view is over too.
    pub fn summed(&self) -> u64 {
        self.newest.as_ref().map_or(0, |newest| newest.0)
    }

    /// A quorum has a certificate of `view` or a later one on disk.
    pub fn note_over(&mut self, view: u64) {
        self.over = self.over.max(view);
        self.tallies = self.tallies.split_off(&(self.over + 1));
    }

    fn wants(&self, schedule: &Schedule, view: u64) -> bool {
        view > self.over && view.abs_diff(schedule.view()) <= NEAR_VIEWS
    }

    /// What a peer lacks that has had to send its intent again.
    pub fn answer(&self, view: u64) -> Option<EngineMessage> {
        self.newest.as_ref().filter(|(newest, _)| *newest >= view).map(|(_, sum)| sum.clone())
    }

    /// Counts an intent, which may be our own. Each peer has one try for each view.
    pub fn count(
        &mut self,
        view: u64,
        intent: (ValidatorIndex, BlsSignature),
        sets_aside: bool,
    ) -> Heard {
        if !self.wants(&self.shared.schedule.lock(), view) {
            return Heard::default();
        }
        self.tallies.entry(view).or_default().add(intent, sets_aside);
        self.add_up(view)
    }

    /// A bare quorum needs even a forger that has been mended.
    pub fn admit_those_set_aside(&mut self, view: u64) -> Heard {
        if let Some(tally) = self.tallies.get_mut(&view) {
            tally.admit_those_set_aside();
        }
        self.add_up(view)
    }

    fn add_up(&mut self, view: u64) -> Heard {
        let set = &self.shared.validator_set;
        let Some(tally) = self.tallies.get_mut(&view) else { return Heard::default() };
        let (forgers, sum) = tally.add_up(set, || statement(set, view), set.thresholds().quorum());
        Heard { forgers, send: sum.and_then(|(signers, sum)| self.accept(view, signers, sum)) }
    }

    /// Checks a peer's sum. A genuine one is news only once, and a false one gets its sender banned.
    pub fn check(
        &mut self,
        from: ValidatorIndex,
        view: u64,
        signers: Signers,
        sum: BlsSignature,
    ) -> Heard {
        let set = &self.shared.validator_set;
        if !self.wants(&self.shared.schedule.lock(), view) {
            Heard::default()
        } else if sum.is_quorums(set, &signers, &statement(set, view)) {
            Heard { forgers: Vec::new(), send: self.accept(view, signers, sum) }
        } else {
            Heard { forgers: vec![from], send: None }
        }
    }

    /// As with a certificate, those whom honest validators are waiting for tell everybody.
    fn accept(
        &mut self,
        view: u64,
        signers: Signers,
        signature: BlsSignature,
    ) -> Option<(To, EngineMessage)> {
        let heard = self.tallies.get(&view).map_or(0, Tally::heard);
        let collects = heard > self.shared.validator_set.thresholds().faulty()
            && !super::router::is_direct(&self.shared)
            || self.shared.schedule.lock().collectors(view, 0).contains(&self.shared.me);
        let message = EngineMessage::Intents { view, signers, signature };
        tracing::debug!(target: "lattice::view", view, "intents summed");
        self.newest = Some((view, message.clone()));
        self.note_over(view);
        collects.then_some((To::Others, message))
    }
}

#[cfg(test)]
#[test]
fn only_a_quorum_of_genuine_intents_ends_the_wait() {
    use crate::harness::{VIEW, bystander, run};
    run(bystander, async |shared, _| {
        let net = lattice_relay::testing::Net::at_genesis(100, 0, Default::default());
        let (set, mut intents) = (&net.validator_set, Intents::new(shared.clone()));
        let sign = |one: u16, view| {
            BlsSignature::vote(set, &net.keys[usize::from(one)], &statement(set, view))
        };
        // Validator 0 signs another view, and everybody says it twice.
        let mut count =
            |one| intents.count(VIEW, (one, sign(one, VIEW + u64::from(one == 0))), false);
        let heard: Vec<_> = (0..2 * 67).map(|nth| count(nth / 2)).collect();
        assert!(heard.iter().all(|heard| heard.send.is_none()));
        assert_eq!(Vec::from_iter(heard.into_iter().flat_map(|heard| heard.forgers)), [0]);
        let Some((To::Others, EngineMessage::Intents { signers, signature, .. })) = count(67).send
        else {
            panic!("it is a quorum")
        };
        let mut peer = Intents::new(shared);
        assert_eq!(peer.check(5, VIEW + 1, signers.clone(), signature).forgers, [5]);
        assert_eq!(peer.over(), 0);
        peer.check(6, VIEW, signers, signature);
        assert_eq!((intents.over(), peer.over()), (VIEW, VIEW));
        peer.note_over(VIEW + 1);
        assert_eq!((intents.summed(), peer.summed()), (VIEW, VIEW));
    });
}
