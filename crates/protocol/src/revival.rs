//! R23: the successor of an epoch that has stopped for good.
//!
//! A quorum of the old keys signs one last relay header, which closes their epoch as any other closing
//! does. So a verifier follows its link like any other. It hands no chain over by itself: all of them
//! arrive with it, as the opening has them.

use crate::{Arrival, Digest, Handover, Params, Signers, ValidatorSet};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The epoch that handed its chains to validators who were then revived. It runs until it retires (R17).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Forebear {
    pub apis: Vec<String>,
    /// The relay time by which its proofs have had their life.
    pub until_ms: u64,
}

impl Handover {
    /// No relay chain can give this, since its state's root is a hash.
    pub fn of_revival() -> Self {
        Self { disabled: Signers::default(), leaves: Digest::ZERO, state: Digest::ZERO }
    }
}

impl Arrival {
    pub fn is_revival(&self) -> bool {
        self.handover == Handover::of_revival()
    }
}

impl ValidatorSet {
    /// The entry that brings this epoch's chains, if it has revived its predecessor.
    pub fn revival(&self) -> Option<Arrival> {
        let seal = self.genesis().follows.as_ref()?.revival.clone()?;
        Some(Arrival { seal, handover: Handover::of_revival(), leaves: Vec::new() })
    }

    /// The hash of the epoch that these validators founded, before any revival. What is drawn by it
    /// stays with the same validators, who have it on their disks.
    pub fn founding_hash(&self) -> Digest {
        let revival = Handover::of_revival().digest();
        let is_founded =
            |it: &&Self| it.lineage.closing.get().is_none_or(|it| it.handover != revival);
        self.ancestry().find(is_founded).unwrap_or(self).hash()
    }

    /// What a revival of this epoch must know of the one before it.
    pub fn forebear_of_revival(&self) -> Option<Forebear> {
        let follows = self.genesis().follows.as_ref()?;
        if follows.revival.is_some() {
            return follows.forebear.clone();
        }
        let retention_ms = follows.opening.awaited.as_ref()?.retention_ms;
        let life_ms = Params { retention_ms, ..self.params().clone() }.proof_life_ms();
        let until_ms = follows.opening.time_ms.saturating_add(life_ms);
        Some(Forebear { apis: follows.predecessor_apis.clone(), until_ms })
    }

    /// This revived epoch's [`Forebear`] at its URLs, and until when it serves.
    pub fn forebear(&self) -> Option<(Arc<Self>, u64)> {
        let Forebear { apis, until_ms } = self.genesis().follows.as_ref()?.forebear.as_ref()?;
        let founded = self.founding_hash();
        let keys = self.ancestry().find(|it| it.hash() == founded)?.predecessor()?;
        let places = apis.iter().map(|api| (String::new(), api.clone()));
        Some((keys.at((0..).zip(places)), *until_ms))
    }

    /// Whether this is a revival, to which links that quorums have signed lead from `earlier`.
    pub fn has_revived(&self, earlier: &Self) -> bool {
        self.revival().is_some_and(|arrival| self.descends_from(earlier, &arrival.closing()))
    }

    /// Whether links that quorums have signed lead here from `earlier`. The last has this `closing`.
    pub fn descends_from(&self, earlier: &Self, closing: &crate::Closing) -> bool {
        let links = self.links_with(Some(closing));
        let mut later = links.iter().filter(|link| link.epoch > earlier.epoch());
        let first = later.next().map(|link| earlier.followed_by(link));
        let last = first.map(|first| later.try_fold(first?, |epoch, link| epoch.followed_by(link)));
        last.is_some_and(|epoch| epoch.is_ok_and(|it| it.hash() == self.hash()))
    }
}
