//! Which epochs' lists a start reads.
//!
//! No epoch includes a block that an earlier one has stored, but its post can be signed again. So a silent
//! epoch is waited for until it has retired. A closed one gets no more blocks, though. So a log that has had
//! them all says so, and its gateway then waits only a little, for those of the chain's other gateways.

use crate::{
    Producer,
    event::{Answer, Ask},
    record::{PostId, Record},
    view::{Moment, Proven},
};
use lattice_http::Code;

/// How long a log that has them all waits for the lists of earlier epochs.
const COURTESY_MS: u64 = 10_000;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Survey {
    #[default]
    Unbegun,
    /// Since that time. The later epochs have answered.
    Listing {
        epoch: u32,
        since_ms: u64,
    },
    /// Lists leave out what is final, so it takes a look that is no older than the last of them.
    Looking(Moment),
    Done,
}

impl Survey {
    pub fn waits_for(self) -> Option<String> {
        match self {
            Self::Unbegun | Self::Looking(_) => Some("a current look at its chain".into()),
            Self::Listing { epoch, .. } => Some(format!(
                "a quorum of epoch {epoch}'s validators with whole disks to list the blocks that they hold"
            )),
            Self::Done => None,
        }
    }

    pub fn is_listing(self, present: u32) -> bool {
        matches!(self, Self::Listing { epoch, .. } if epoch == present)
    }

    pub fn abandon(&mut self) {
        if matches!(self, Self::Listing { .. }) {
            *self = Self::Done;
        }
    }
}

impl Producer {
    /// The first look was current, so no earlier run has been in a later epoch than that shows.
    pub(super) fn survey(&mut self, proven: &Proven) {
        loop {
            self.recovery.survey = match self.recovery.survey {
                Survey::Unbegun => {
                    Survey::Listing { epoch: proven.epoch(), since_ms: self.now.ms() }
                }
                Survey::Listing { epoch, since_ms } => match self.list_epoch(epoch, since_ms) {
                    Some(true) => Survey::Listing { epoch: epoch - 1, since_ms: self.now.ms() },
                    Some(false) => Survey::Looking(self.now),
                    None => return,
                },
                Survey::Looking(since) if self.looks.has_any_since(since) => Survey::Done,
                Survey::Looking(since) => return self.looks.want_since(since),
                Survey::Done => return,
            };
        }
    }

    /// Gives whether the epoch before must be asked too, once this one is dealt with.
    fn list_epoch(&mut self, epoch: u32, since_ms: u64) -> Option<bool> {
        match self.asks.want(Ask::Held(epoch)) {
            Some(Ok(Answer::Held { headers, is_oldest })) => {
                for signed in headers {
                    if !self.queue.is_live(PostId::of(&signed.body)) {
                        self.note_held(epoch, signed, false);
                    }
                }
                Some(!is_oldest && epoch > 1)
            }
            Some(Err(why)) if why.code == Code::Expired => Some(false),
            _ => (epoch < self.recovery.whole_before && self.is_due(since_ms + COURTESY_MS))
                .then_some(false),
        }
    }

    /// A force frees one number. Lists that come in time still keep the places of the blocks above it.
    pub(super) fn may_soon_have_lists(&mut self) -> bool {
        let Survey::Listing { since_ms, .. } = self.recovery.survey else { return false };
        !self.is_due(since_ms + COURTESY_MS)
    }

    /// A post need not wait for the next try.
    pub(crate) fn hurry_lists(&mut self) {
        if let Survey::Listing { epoch, .. } = self.recovery.survey {
            self.asks.hurry(&Ask::Held(epoch));
        }
    }

    /// To hold a post for more than one try would then only hold its team up.
    pub(crate) fn has_long_lacked_lists(&self) -> bool {
        let Survey::Listing { since_ms, .. } = self.recovery.survey else { return false };
        since_ms + COURTESY_MS < self.now.ms()
    }

    pub(super) fn mark_whole(&mut self, proven: &Proven) {
        let epoch = proven.epoch();
        if epoch > self.recovery.whole_before.max(1) && self.has_recovered(proven) {
            self.write(Record::Recovered { epoch });
        }
    }

    pub(crate) fn note_recovered(&mut self, epoch: u32) {
        self.recovery.whole_before = self.recovery.whole_before.max(epoch);
    }
}
