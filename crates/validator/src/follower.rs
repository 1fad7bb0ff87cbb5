//! Follows the relay chain: tells the stages, files the rulings, and frees what has expired.

use crate::{Error, Handle, event_log};
use lattice_consensus::{Finalized, Mode, Update};
use lattice_protocol::RulingKind;
use lattice_relay::State;
use std::sync::Arc;
use tokio::sync::{mpsc, watch};

/// The archive is synced this often. After a crash the relay chain replays the rest.
const SYNC_HEIGHTS: u64 = 16;
/// An availability vote may be for the next period, and its certificate is good for one more. So a
/// chunk may be needed until this many periods after it was signed for, however long the relay
/// chain stalls.
pub const CERTIFICATE_PERIODS: u64 = 3;

/// The newest final state, and whether the validator may act on it.
#[derive(Clone)]
pub struct Newest {
    pub state: Arc<State>,
    pub mode: Mode,
}

pub struct RelayFollower {
    handle: Handle,
    stages: watch::Sender<Newest>,
    /// The first relay time seen in each of the last few periods. It is also on disk, or a
    /// validator that restarts often would never prune.
    periods: Vec<(u64, u64)>,
}

impl RelayFollower {
    pub fn new(handle: Handle, stages: watch::Sender<Newest>) -> Self {
        Self { handle, stages, periods: Vec::new() }
    }

    pub async fn run(mut self, mut updates: mpsc::Receiver<Update>) -> Result<(), Error> {
        self.periods = self.handle.0.archive.periods().await;
        while let Some(update) = updates.recv().await {
            match update {
                Update::State(state) => {
                    self.stages.send_modify(|newest| newest.state = state.clone());
                    self.handle.0.newest.lock().state = state;
                }
                Update::Mode(mode) => {
                    // Only an empty, old or damaged disk fences a validator (R12).
                    if mode == Mode::Fenced {
                        self.handle.0.intact.set(false).await?;
                    }
                    self.stages.send_modify(|newest| newest.mode = mode);
                    self.handle.0.newest.lock().mode = mode;
                }
                Update::Finalized(finalized) => self.on_finalized(finalized).await?,
                Update::Failed(why) => return Err(Error::Log(why)),
            }
        }
        Err(Error::Stopped)
    }

    async fn on_finalized(&mut self, finalized: Arc<Finalized>) -> Result<(), Error> {
        let (shared, state) = (&self.handle.0, &finalized.state);
        // The stages need not wait for the disk. Clients must, or a block would briefly vanish.
        self.stages.send_modify(|newest| newest.state = state.clone());
        event_log::write(&finalized);
        shared.archive.file(&shared.validator_set, &finalized).await?;
        shared.newest.lock().state = state.clone();
        let _ = shared.finalized.send(finalized.clone());
        shared.meters.follow(shared.me, &finalized);
        for ruled in &finalized.ruled {
            shared.chunks.extend(&ruled.ruling.block, state.time_ms()).await?;
            if ruled.ruling.kind == RulingKind::Final {
                shared.sound_alarm_if_invalid(ruled.ruling.block);
            }
        }
        if state.height().is_multiple_of(SYNC_HEIGHTS) {
            shared.archive.sync().await?;
            shared.consensus.archived(state.height());
        }
        if self.periods.last().is_none_or(|&(period, _)| period < state.period()) {
            self.periods.push((state.period(), state.time_ms()));
            self.prune(state).await?;
        }
        Ok(())
    }

    /// R3: deletes only what relay time and the steady clock both allow, and nothing that is
    /// pending.
    async fn prune(&mut self, state: &State) -> Result<(), Error> {
        let is_settled = |&(period, _): &(u64, u64)| period + CERTIFICATE_PERIODS <= state.period();
        let settled = self.periods.partition_point(is_settled);
        let settled_ms = self.periods.drain(..settled).next_back().map(|(_, time_ms)| time_ms);
        let shared = &self.handle.0;
        shared.archive.put_periods(&self.periods, state.time_ms()).await?;
        let steady_ms = (shared.steady_ms)();
        let Some(now_ms) = settled_ms.map(|ms| ms.min(steady_ms)) else { return Ok(()) };
        let pending: Vec<_> = state.pending().map(|pending| pending.id).collect();
        for block in &pending {
            shared.chunks.extend(block, state.time_ms()).await?;
        }
        shared.chunks.prune(now_ms).await?;
        let until_ms = state.time_ms() + shared.validator_set.params().retention_ms;
        shared.verdicts.prune(&pending, until_ms, now_ms).await?;
        shared.archive.prune(now_ms).await?;
        Ok(())
    }
}
