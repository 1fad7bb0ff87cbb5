//! What the deliveries of one client know about each other's blocks.

use lattice_protocol::BlockId;
use std::collections::{BTreeMap, VecDeque};
use tokio::sync::watch;

/// Ended blocks that are remembered, for children that are delivered late. The oldest make room.
const REMEMBERED: usize = 4096;

/// How far a block has come, as its child needs to know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fate {
    /// No backers will take it now, so none would take its child.
    Blocked,
    Unsaved,
    Saved,
    Included,
    /// Nobody in this process is delivering it.
    Unknown,
    Final,
    Dead,
}

#[derive(Default)]
pub(crate) struct Lineage {
    fates: BTreeMap<BlockId, watch::Sender<Fate>>,
    order: VecDeque<BlockId>,
}

impl Lineage {
    pub fn of(&mut self, id: BlockId) -> watch::Sender<Fate> {
        let fate = self.fates.entry(id).or_insert_with(|| {
            self.order.push_back(id);
            watch::Sender::new(Fate::Unknown)
        });
        let fate = fate.clone();
        if self.order.len() > REMEMBERED
            && let Some(oldest) = self.order.pop_front()
        {
            match self.fates.get(&oldest) {
                Some(held) if held.sender_count() > 1 => self.order.push_back(oldest),
                _ => drop(self.fates.remove(&oldest)),
            }
        }
        fate
    }
}

/// A delivery's own entry. If the delivery is dropped, its children stop counting on it.
pub(crate) struct Own(watch::Sender<Fate>);

impl Own {
    pub fn new(fate: watch::Sender<Fate>) -> Self {
        fate.send_replace(Fate::Unsaved);
        Self(fate)
    }

    /// Only an unsaved block can be blocked.
    pub fn set_blocked(&self, blocked: bool) {
        let fate = if blocked { Fate::Blocked } else { Fate::Unsaved };
        self.0.send_if_modified(|known| {
            *known < Fate::Saved && fate != std::mem::replace(known, fate)
        });
    }

    pub fn reach(&self, fate: Fate) {
        self.0.send_if_modified(|known| fate > std::mem::replace(known, fate.max(*known)));
    }
}

impl Drop for Own {
    fn drop(&mut self) {
        self.reach(Fate::Unknown);
    }
}
