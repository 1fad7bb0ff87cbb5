//! The core's jobs, each on a thread of its own.

use crate::{
    Gateway,
    log::{Draft, QUEUE},
};
use lattice_client::{blocking, chunk_root_among};
use lattice_http::{Code, Problem};
use lattice_producer::{Bundle, Event, Job, Output, disk_fails};
use std::{convert::Infallible, sync::Arc, time::Duration};

/// Bundles that are written at once.
pub(super) const STAGES: usize = 8;
/// The files that final blocks may still have in the queue. A slow archive would else let it grow without end.
const MOST_FINAL_FILES: usize = 128;
const PROBE_PAUSE: Duration = Duration::from_secs(2);

impl Gateway {
    pub(super) async fn run(self: Arc<Self>, job: Job) {
        let output = Box::pin(self.output(job.clone())).await;
        self.newest().tell(Event::Ran(job, output));
    }

    pub(crate) async fn output(&self, job: Job) -> Result<Output, Problem> {
        match job {
            Job::Encode { bundle, validators } => {
                let _turn = self.edge.cores.acquire().await;
                Ok(Output::ChunkRoot(
                    blocking(move || chunk_root_among(validators, bundle.bytes())).await,
                ))
            }
            Job::Rules(run) => {
                let rules = self.rules_soon(run.number, run.rules).await?;
                let (client, _turn) = (self.client.clone(), self.edge.cores.acquire().await);
                Ok(blocking(move || client.runner().run_job(&rules, &run)).await?)
            }
            Job::Stage(bundle) => self.stage(bundle).await.map(|()| Output::Done),
            Job::Vet { bundle, number, parent, rules, parts } => {
                let vetted = self.vet_post(bundle.bytes(), (number, parent), rules, parts);
                vetted.await.map(|()| Output::Done)
            }
            Job::Prepare(renewal) => self.prepare_again(renewal).await,
        }
    }

    async fn stage(&self, bundle: Bundle) -> Result<(), Problem> {
        let _turn = self.edge.stages.acquire().await;
        let (staged, has_faults) = {
            let state = self.state.borrow();
            (state.staged(bundle.hash()), state.disk_faults > 0)
        };
        if has_faults {
            return Err(disk_fails());
        } else if self.log.files_up_to(self.final_number()) >= MOST_FINAL_FILES {
            let why =
                format!("{MOST_FINAL_FILES} final blocks wait for their proofs or for the archive");
            return Err(Code::Busy.because(why).retry_in(250));
        } else if let Some(staged) = staged.filter(|it| it.lock().is_none()) {
            let draft = self.try_disk(bundle.bytes().clone()).await?;
            *staged.lock() = Some(draft);
        }
        Ok(())
    }

    /// If it fails, the gateway is not ready until as much has been written.
    async fn try_disk(&self, bytes: bytes::Bytes) -> Result<Draft, Problem> {
        let length = bytes.len();
        let draft = self.on_disk(move |folder| Draft::new(folder, QUEUE, &bytes)).await;
        self.state.send_if_modified(|state| {
            let unwritten = match draft {
                Ok(_) => state.unwritten.filter(|&failed| failed > length),
                Err(_) => state.unwritten.max(Some(length)),
            };
            std::mem::replace(&mut state.unwritten, unwritten) != unwritten
        });
        draft.map_err(|error| {
            tracing::error!(%error, "a block cannot be written");
            disk_fails()
        })
    }

    /// A gateway that is not ready may get no more posts, so it tries its disk by itself.
    pub(crate) async fn probe_disk(&self) -> Infallible {
        loop {
            self.until(Duration::MAX, |state| state.unwritten.is_some()).await;
            tokio::time::sleep(PROBE_PAUSE).await;
            let Some(length) = self.state.borrow().unwritten else { continue };
            // Zeros might take no room.
            let mut bytes = vec![0; length];
            blake3::Hasher::new().finalize_xof().fill(&mut bytes);
            _ = self.try_disk(bytes.into()).await;
        }
    }
}
