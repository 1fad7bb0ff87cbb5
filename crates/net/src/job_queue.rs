//! The jobs that wait for a pool's threads.
//!
//! A channel's receiver gives its core away several times before it sleeps. On a busy machine it then
//! gets no core for many time slices, and no job can wake it. These threads just sleep.

use crate::WorkerJob;
use std::{
    collections::VecDeque,
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
};

#[derive(Default)]
struct Waiting {
    jobs: VecDeque<WorkerJob>,
    sleepers: usize,
    is_closed: bool,
}

#[derive(Default)]
struct Shared {
    waiting: Mutex<Waiting>,
    news: Condvar,
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Waiting> {
        self.waiting.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Once it is dropped, its takers get the jobs that are left, and then end.
#[derive(Default)]
pub struct JobQueue(Arc<Shared>);

impl JobQueue {
    pub fn push(&self, job: WorkerJob) {
        let mut waiting = self.0.lock();
        waiting.jobs.push_back(job);
        let has_sleepers = waiting.sleepers > 0;
        drop(waiting);
        if has_sleepers {
            self.0.news.notify_one();
        }
    }

    pub fn taker(&self) -> impl Iterator<Item = WorkerJob> + Send + use<> {
        let shared = self.0.clone();
        std::iter::from_fn(move || {
            let mut waiting = shared.lock();
            while waiting.jobs.is_empty() && !waiting.is_closed {
                waiting.sleepers += 1;
                waiting = shared.news.wait(waiting).unwrap_or_else(PoisonError::into_inner);
                waiting.sleepers -= 1;
            }
            waiting.jobs.pop_front()
        })
    }
}

impl Drop for JobQueue {
    fn drop(&mut self) {
        self.0.lock().is_closed = true;
        self.0.news.notify_all();
    }
}

#[cfg(test)]
#[test]
fn each_job_finds_a_free_thread_and_the_threads_end_with_the_queue() {
    use std::{sync::Barrier, thread};
    let (queue, all) = (JobQueue::default(), Arc::new(Barrier::new(4)));
    let takers = [(); 3].map(|()| queue.taker());
    let threads = takers.map(|jobs| thread::spawn(|| jobs.map(|job| job()).count()));
    for _ in 0..100 {
        for all in [(); 3].map(|()| all.clone()) {
            queue.push(Box::new(move || _ = all.wait()));
        }
        all.wait();
    }
    drop(queue);
    assert_eq!(threads.map(|thread| thread.join().unwrap()), [100; 3]);
}
