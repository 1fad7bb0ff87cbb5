//! The bridge's clock, disk and queues. It decides nothing.

use super::{
    bridge::{Bridge, Effect, Note},
    instance::{Instance, Launcher},
    record::{RecordFile, VoteRecord},
    skipped::SkippedViews,
};
use crate::{Error, wire::ConsensusMessage};
use futures::future::{BoxFuture, OptionFuture};
use lattice_net::{Inbox, Runtime, To};
use std::time::Duration;
use tokio::sync::mpsc;

pub struct Driver<E> {
    pub launcher: Launcher<E>,
    pub engine: Instance,
    pub file: RecordFile,
    pub skipped: SkippedViews,
    pub from_importer: mpsc::UnboundedReceiver<Note>,
    pub inbox: Inbox,
}

impl<E: Runtime> Driver<E> {
    pub async fn run(mut self, context: E, record: VoteRecord) -> Result<(), Error> {
        let (shared, voice) = (self.launcher.shared.clone(), self.launcher.voice.clone());
        let mut bridge = Bridge::new(context.child("lots"), shared, voice, record);
        let mut write: Option<BoxFuture<Result<u64, Error>>> = None;
        let now_ms = || context.monotonic_ms();
        loop {
            while let Ok(note) = self.engine.notes.try_recv() {
                bridge.note(now_ms(), note);
            }
            let wake_ms = bridge.tick(now_ms());
            let effects = bridge.effects.drain(..);
            lattice_net::mesh::together(|| effects.for_each(|it| self.carry_out(&context, it)));
            if bridge.takes_renewal() {
                self.renew_engine(&bridge.record).await?;
            }
            if let Some(version) = bridge.unsynced().filter(|_| write.is_none()) {
                let written = self.file.write(&bridge.record);
                let written = self.skipped.around(&mut bridge.record, written);
                write = Some(Box::pin(async move { written.await.map(|()| version) }));
            }
            let wait = Duration::from_millis(wake_ms.saturating_sub(now_ms()));
            tokio::select! {
                biased;
                Some(version) = OptionFuture::from(write.as_mut()) => {
                    bridge.on_synced(version?);
                    write = None;
                }
                Some(note) = self.engine.notes.recv() => bridge.note(now_ms(), note),
                Some(note) = self.from_importer.recv() => bridge.note(now_ms(), note),
                _ = &mut self.engine.task => return Err(Error::EngineStopped),
                envelope = self.inbox.recv() => {
                    let Some(first) = envelope else { return Ok(()) };
                    let more = std::iter::from_fn(|| self.inbox.try_recv().ok()).take(64);
                    for (from, message) in [first].into_iter().chain(more) {
                        bridge.hear(now_ms(), from, &message);
                    }
                }
                () = context.sleep(wait) => {}
            }
        }
    }

    fn carry_out(&self, context: &E, effect: Effect) {
        let Launcher { shared, voice, time, importer, .. } = &self.launcher;
        match effect {
            Effect::Send(to, message) => shared.send_engine(to, &message),
            Effect::Push(block) => {
                shared.send_consensus(To::Others, &ConsensusMessage::Block(block))
            }
            Effect::PassIn(channel, from, message) => {
                if self.engine.inlets[channel as usize].try_send((from, message)).is_err() {
                    shared.counters.dropped.inc();
                }
            }
            Effect::Tell(news) => _ = importer.send(news),
            Effect::Open { skips_from, endorses_from } => {
                voice.only_skip_before(endorses_from);
                voice.open_from(skips_from);
            }
            Effect::GiveUp(view) => {
                // While this is held, the engine cannot start the timers of a later view.
                let schedule = shared.schedule.lock();
                if schedule.view() == view {
                    time.jump(Duration::from_millis(shared.timing.leader_ms() + 1));
                }
            }
            Effect::Stretch { percent } => time.stretch(context.current(), percent),
        }
    }

    async fn renew_engine(&mut self, record: &VoteRecord) -> Result<(), Error> {
        tracing::warn!(final_view = record.floor, "views end, but none is finalized");
        self.launcher.voice.close_before(record.signs_from.unwrap_or(u64::MAX));
        self.engine = self.launcher.launch(record).await?;
        Ok(())
    }
}
