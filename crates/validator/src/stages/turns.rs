//! In which order a validator takes the checks that it owes.
//!
//! With time to spare it does them all. With a queue, those that will probably not be needed wait,
//! and most of them then never run. None waits for ever: every rank is a time, and ages.

use super::jury;
use crate::{desk::Desk, scheduler::Share};
use lattice_protocol::Level;
use lattice_relay::Pending;
use std::sync::Arc;

/// Lowest ticket first, with ageing: a tranche is worth this much time.
const TRANCHE_MS: u64 = 100;
/// And this much more for each one beyond the forecast. A wrong forecast costs that time, so it is
/// about what an approval takes to show on the log.
const SPARE_TRANCHE_MS: u64 = 1000;
/// A place in the disputes' queue outweighs a few slices, but not a check that runs very long.
const QUEUE_PLACE_MS: u64 = 1000;
/// Blocks that look invalid go first, wave by wave. Then come blocks without a certificate, and
/// earlier places. These two are more than there can be of each.
const WAVES: u64 = 16;
const QUEUE_PLACES: u64 = 4096;

/// A block that needs this validator's verdict. Lower ranks go first.
pub struct Owed {
    pub pending: Arc<Pending>,
    pub share: Share,
    pub rank: u64,
    /// Its ticket is open, so the verdict is also an approval.
    pub drawn: bool,
    /// If not, a check that is under way carries on, but none begins.
    pub called: bool,
}

impl Owed {
    /// `tranche` is that of an open ticket, and `place` the block's in the disputes' queue.
    pub fn of(
        desk: &Desk,
        pending: &Arc<Pending>,
        tranche: Option<Level>,
        place: Option<u64>,
    ) -> Option<Self> {
        let juror = place.and_then(|place| Self::as_juror(desk, pending, place));
        let Some(tranche) = tranche else { return juror };
        let spare = tranche.saturating_sub(desk.state.forecast(&desk.roster, pending));
        match juror {
            Some(juror) if spare > 0 && juror.called && juror.share == Share::Dispute => {
                Some(Self { drawn: true, ..juror })
            }
            // A needed checker keeps to the approvals' share: the certificate is what sends a false
            // dispute to the back of the queue.
            _ => {
                let wait_ms = u64::from(tranche) * TRANCHE_MS + u64::from(spare) * SPARE_TRANCHE_MS;
                let (pending, rank) = (pending.clone(), pending.timeline().included_ms + wait_ms);
                Some(Self { pending, share: Share::Approval, rank, drawn: true, called: true })
            }
        }
    }

    fn as_juror(desk: &Desk, pending: &Arc<Pending>, place: u64) -> Option<Self> {
        let dispute = pending.dispute.as_ref()?;
        let wave = jury::wave(desk.committee(), pending, desk.me);
        let called_ms = jury::called_ms(wave, dispute);
        let queued = |tier| (Share::Dispute, (tier * QUEUE_PLACES + place) * QUEUE_PLACE_MS);
        let (share, rank) = if !pending.approved && dispute.invalid.len() > dispute.valid.len() {
            queued(wave)
        } else if wave == 0 {
            queued(WAVES + u64::from(pending.approved))
        } else {
            // The first wave should do. If approvals are queued, it is probably just as late.
            (Share::Approval, called_ms)
        };
        let called = desk.state.time_ms() >= called_ms;
        Some(Self { pending: pending.clone(), share, rank, drawn: false, called })
    }
}
