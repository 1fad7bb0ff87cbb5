//! Commonware's Simplex, and what makes it fit: routing, a record of votes, and a gate on signing.

mod desk;
mod ports;
pub(crate) mod record;
mod restart;
mod router;
mod scheme;
mod time;

use crate::{Error, handle::Shared, timing::Timing, wire};
use commonware_codec::Decode;
use commonware_consensus::{
    simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy},
    types::{Epoch, ViewDelta},
};
use commonware_parallel::Sequential;
use commonware_runtime::{
    Supervisor,
    buffer::paged::{CacheRef, page_size},
};
use commonware_storage::journal::segmented::variable::{self, Journal};
use commonware_utils::{NZU64, NZUsize, NonZeroDuration, channel::oneshot};
use desk::{Desk, Note};
use lattice_host::{Inbox, Runtime};
use lattice_protocol::{Digest, EngineDigest, Finalization, Roster, ValidatorKeys};
use lattice_store::disk::{SimDisk, WithDisk};
use ports::{Channel, Inlet, Outlet, Port};
use record::{Record, RecordFile};
use scheme::Voice;
use std::{sync::Arc, time::Duration};
use time::EngineTime;
use tokio::sync::mpsc;

const JOURNAL: &str = "engine";
/// Messages that may wait for the engine on each channel: two votes from each of 1024 validators.
const INLET: usize = 2048;

/// What the follower is told.
pub enum News {
    Question(Question),
    Finalization {
        view: u64,
        block: Digest,
        finalization: Finalization,
    },
    /// The view has changed.
    Entered,
    Nullified(u64),
    Standing(Standing),
    Failed(String),
}

/// What the engine wants to know. It stops listening when the view is over.
pub enum Question {
    Propose {
        view: u64,
        parent: Digest,
        reply: oneshot::Sender<EngineDigest>,
    },
    Verify {
        view: u64,
        parent: Digest,
        block: Digest,
        reply: oneshot::Sender<bool>,
    },
    /// The block is notarized. Is it safe on our disk?
    Certify {
        block: Digest,
        reply: oneshot::Sender<bool>,
    },
}

/// Whether this validator may sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Starting,
    Fenced,
    /// From this view on.
    Signing(u64),
}

/// The follower's line to the desk.
pub struct Engine(mpsc::UnboundedSender<Note>);

impl Engine {
    /// Our fresh nonce is in a block that the finalization of `view` made final (R12).
    pub fn unfence(&self, view: u64) {
        let _ = self.0.send(Note::Unfence(view));
    }

    /// This validator has become fit to lead.
    pub fn wake(&self) {
        let _ = self.0.send(Note::Entered);
    }
}

pub async fn found(context: impl Runtime) -> Result<(), Error> {
    let file = RecordFile::open(context).await?;
    if file.exists() {
        return Err(Error::Founded);
    }
    file.write(&Record::first()).await
}

pub async fn start(
    context: impl Runtime,
    shared: Arc<Shared>,
    keys: &ValidatorKeys,
    inbox: Inbox,
) -> Result<(Engine, mpsc::UnboundedReceiver<News>), Error> {
    let voice = Voice::new(&shared.roster, shared.me, keys).ok_or(Error::Keys)?;
    let file = RecordFile::open(context.child("record")).await?;
    let record = file.read().await?;
    let time = EngineTime::new(context.current());
    // Its journal is in memory, and made anew from the record.
    let memory = WithDisk::with_dial(context.child("simplex"), SimDisk::new(0), time.clone());
    let floor = replay(memory.child("replay"), &shared.roster, &record).await?;

    let (desk, notes) = mpsc::unbounded_channel();
    let (follower, news) = mpsc::unbounded_channel();
    let port = Port { shared: shared.clone(), voice: voice.clone(), desk, follower };
    let open = |channel| {
        let (sender, receiver) = mpsc::channel(INLET);
        (sender, (Outlet(port.clone(), channel), Inlet(voice.clone(), receiver)))
    };
    let [(a, votes), (b, certificates), (c, resolver)] =
        [Channel::Votes, Channel::Certificates, Channel::Resolver].map(open);
    let engine = simplex::Engine::new(memory, config(port.clone(), floor, shared.timing));
    let engine = engine.start(votes, certificates, resolver);

    let Port { desk, follower, .. } = port;
    context.child("desk").spawn(move |context| async move {
        let desk = Desk::new(context, shared, voice, time, record, [a, b, c], follower.clone());
        let why = tokio::select! {
            biased;
            ended = desk.run(file, notes, inbox) => {
                ended.map_or_else(|error| error.to_string(), |()| "the network has closed".into())
            }
            _ = engine => "the engine has stopped".into(),
        };
        let _ = follower.send(News::Failed(why));
    });
    Ok((Engine(desk), news))
}

fn page_cache() -> CacheRef {
    CacheRef::new(page_size(1024), NZUsize!(8))
}

/// Writes the engine's journal from the record, and says where the engine is to start.
async fn replay(
    memory: impl Runtime,
    roster: &Roster,
    record: &Record,
) -> Result<Floor<Voice, EngineDigest>, Error> {
    let failed = |cause: &dyn std::fmt::Display| Error::Replay(cause.to_string());
    let size = roster.committee().size();
    let config = variable::Config {
        partition: JOURNAL.into(),
        compression: None,
        codec_config: size,
        page_cache: page_cache(),
        write_buffer: NZUsize!(4096),
    };
    let mut journal = Journal::init(memory, config).await.map_err(|e| failed(&e))?;
    for (view, artifact) in record.artifacts(size).ok_or(failed(&"it is of another network"))? {
        (journal, _, _) = journal.append(view, &artifact).await.map_err(|e| failed(&e))?;
    }
    journal.sync_all().await.map_err(|e| failed(&e))?;
    let Some(certificate) = &record.finalization else {
        return Ok(Floor::Genesis(roster.hash().0.into()));
    };
    // The engine would panic on a bad floor.
    let finalization = wire::finalization(certificate);
    let block = wire::About::read(certificate).and_then(|about| about.payload);
    if !block.is_some_and(|block| finalization.finalizes(roster, &block)) {
        return Err(failed(&"it is of another network"));
    }
    Decode::decode_cfg(finalization.0, &size).map(Floor::Finalized).map_err(|e| failed(&e))
}

fn config(
    port: Port,
    floor: Floor<Voice, EngineDigest>,
    timing: Timing,
) -> simplex::Config<Voice, Port, Port, EngineDigest, Port, Port, Port, Sequential> {
    let ms = Duration::from_millis;
    simplex::Config {
        scheme: port.voice.clone(),
        elector: port.clone(),
        blocker: port.clone(),
        automaton: port.clone(),
        relay: port.clone(),
        reporter: port,
        track_historical_votes: false,
        strategy: Sequential,
        partition: JOURNAL.into(),
        mailbox_size: NZUsize!(64),
        epoch: Epoch::zero(),
        floor,
        replay_buffer: NZUsize!(4096),
        write_buffer: NZUsize!(4096),
        page_cache: page_cache(),
        leader_timeout: ms(timing.leader_ms()),
        certification_timeout: ms(timing.certification_ms()),
        timeout_retry: ms(timing.patience_ms.div_ceil(2)),
        view_retention: ViewDelta::new(4),
        // Early time-outs must be on for the schedule to pass over leaders. See `sign_of_life`.
        skip: SkipPolicy::Enabled {
            timeout: Duration::from_secs(365 * 24 * 3600),
            budget: SkipBudget::Fixed(NZU64!(64)),
        },
        fetch_timeout: NonZeroDuration::new_panic(ms(timing.patience_ms.div_ceil(2))),
        fetch_retry_delay: ms(100),
        forward: ForwardPolicy::Disabled,
    }
}
