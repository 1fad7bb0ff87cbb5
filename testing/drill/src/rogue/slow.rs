//! The `slow` fault: each step of a check holds its worker `factor` times as long.

use super::Schedule;
use crate::scenario::Action;
use lattice_executor::toy::thread_cpu_time;
use lattice_validator::{Case, Check, CheckStep, Spent, Validation};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

/// How soon a held worker notices that the fault was undone.
const NAP: Duration = Duration::from_millis(200);

struct Slow<T> {
    inner: T,
    schedule: Arc<Schedule>,
}

pub(super) fn wrap(inner: Arc<dyn Validation>, schedule: Arc<Schedule>) -> Arc<dyn Validation> {
    Arc::new(Slow { inner, schedule })
}

impl Validation for Slow<Arc<dyn Validation>> {
    fn is_sincere(&self) -> bool {
        self.inner.is_sincere()
    }

    fn begin(&self, case: Case) -> Box<dyn Check> {
        Box::new(Slow { inner: self.inner.begin(case), schedule: self.schedule.clone() })
    }
}

impl Check for Slow<Box<dyn Check>> {
    fn step(&mut self) -> CheckStep {
        // CPU time, or the wait for a core of a crowded machine would be multiplied too.
        let (began, cpu_before) = (Instant::now(), thread_cpu_time() + self.cpu_elsewhere());
        let step = self.inner.step();
        let worked = thread_cpu_time() + self.cpu_elsewhere() - cpu_before;
        let factor = || self.schedule.in_force(Action::Slow).map(|s| s.factor).fold(1.0, f64::max);
        while factor() > 1.0
            && let Some(left) = worked.mul_f64(factor()).checked_sub(began.elapsed())
        {
            self.inner.pause();
            std::thread::sleep(left.min(NAP));
        }
        step
    }

    fn pause(&mut self) {
        self.inner.pause();
    }

    fn take_cores(&mut self, idle: usize) -> usize {
        self.inner.take_cores(idle)
    }

    /// A slow machine's benchmark is as slow.
    fn spent(&self) -> Spent {
        self.inner.spent()
    }

    fn cpu_elsewhere(&self) -> Duration {
        self.inner.cpu_elsewhere()
    }
}
