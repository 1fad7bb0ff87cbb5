//! What the deliveries of one client know about each other's blocks.

use crate::machine::{Backlog, State};
use lattice_protocol::BlockId;
use std::{collections::BTreeMap, time::Duration};
use tokio::{sync::watch, time::Instant};

/// A block ends no sooner than its ancestors. So one that was saved this much later than the oldest of them
/// asks nobody about its end yet, and a network that falls behind gets no more polls for that.
const FRONT: Duration = Duration::from_secs(4);

/// How far a block has come, as its child needs to know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    /// With when it or an ancestor that is under way was first saved.
    UnderWay(State, Backlog, Option<Instant>),
    /// No delivery here is following it. It may be final.
    Unknown,
    RefusedByTerms,
    /// It will never be final under its id. That orphans its children.
    Dead,
    /// To this final block, and its children with it.
    Lost(BlockId),
}

impl Fate {
    /// What to tell the child of this block's child, which was saved at `saved`.
    pub fn first_saved(self, saved: Option<Instant>) -> Option<Instant> {
        match self {
            Self::UnderWay(_, _, Some(first)) => Some(first),
            _ => saved,
        }
    }

    /// Whether this block's child may end soon.
    pub fn has_at_front(self, saved: Option<Instant>) -> bool {
        saved <= self.first_saved(saved).map(|first| first + FRONT)
    }
}

/// A block is remembered for as long as it, or a child, is being delivered.
#[derive(Default)]
pub(crate) struct Lineage(BTreeMap<BlockId, watch::Sender<Fate>>);

impl Lineage {
    pub fn of(&mut self, id: BlockId) -> watch::Sender<Fate> {
        self.0.retain(|_, fate| fate.sender_count() > 1);
        self.0.entry(id).or_insert_with(|| watch::Sender::new(Fate::Unknown)).clone()
    }
}

/// A delivery's own entry. If the delivery is dropped, its children stop counting on it.
pub(crate) struct Own(pub watch::Sender<Fate>);

impl Own {
    pub fn reach(&self, fate: Fate) {
        self.0.send_if_modified(|known| std::mem::replace(known, fate) != fate);
    }
}

impl Drop for Own {
    fn drop(&mut self) {
        let is_under_way = matches!(*self.0.borrow(), Fate::UnderWay(..));
        if is_under_way {
            self.reach(Fate::Unknown);
        }
    }
}
