//! Workers that do each job inline, after a simulated duration.

use lattice_host::{Job, Runtime, Urgency, Workers};
use rand::RngExt;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::sync::{Mutex, mpsc};

/// Workers of each urgency. With two, jobs can end out of order.
const WORKERS: usize = 2;

pub struct SimWorkers {
    prompt: mpsc::UnboundedSender<Job>,
    check: mpsc::UnboundedSender<Job>,
}

impl SimWorkers {
    /// A slice of a check takes up to `check_ms`, which may change at any time.
    pub fn start(context: &impl Runtime, check_ms: Arc<AtomicU64>) -> Self {
        Self { prompt: pool(context, Arc::new(AtomicU64::new(2))), check: pool(context, check_ms) }
    }
}

impl Workers for SimWorkers {
    fn submit(&self, urgency: Urgency, job: Job) {
        let pool = if urgency == Urgency::Prompt { &self.prompt } else { &self.check };
        // The workers end only with their validator.
        let _ = pool.send(job);
    }

    fn checkers(&self) -> usize {
        WORKERS
    }
}

fn pool(context: &impl Runtime, longest_ms: Arc<AtomicU64>) -> mpsc::UnboundedSender<Job> {
    let (sender, jobs) = mpsc::unbounded_channel::<Job>();
    let jobs = Arc::new(Mutex::new(jobs));
    for _ in 0..WORKERS {
        let (jobs, longest_ms) = (jobs.clone(), longest_ms.clone());
        context.child("worker").spawn(|mut context| async move {
            loop {
                let Some(job) = jobs.lock().await.recv().await else { return };
                let ms = context.random_range(0..=longest_ms.load(Ordering::Relaxed));
                context.sleep(Duration::from_millis(ms)).await;
                job();
            }
        });
    }
    sender
}
