//! How long a run has taken, in the time of the reference core.
//!
//! Blocks declare their time for that core. A slower one must not call them late, so each machine
//! times a fixed piece of work beside its runs. A faster one does not scale up: that would only make
//! its backers decline blocks that the genesis's machines can carry.

use lattice_executor::{Limits, Program, toy};
use parking_lot::Mutex;
use std::{
    sync::LazyLock,
    time::{Duration, Instant},
};

/// The interpreter has taken up to 12 times as long as compiled code. Whether a machine has that code
/// is not the block's doing. But rules that no machine can compile must still run out of time.
const INTERPRETER_FACTOR: u32 = 16;

/// The toy is interpreted for so many rounds.
const BENCHMARK_ROUNDS: u32 = 72_000;
/// What they take on the reference core, which does 4,000 steps of `chains/work` in a millisecond.
/// `journal/decisions/approval/lapses.md` says how one was derived from the other.
const REFERENCE_TIME: Duration = Duration::from_millis(1);
/// A machine's speed changes with its neighbours and its heat.
const BENCHMARK_LIFE: Duration = Duration::from_secs(1);
/// Samples differ by this much although nothing has changed.
const USUAL_SPREAD: f64 = 1.25;

/// A run's CPU time, as the reference core would have taken it. Waiting and compiling are no part of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Spent {
    /// Under whichever engine, and with attempts that were given up.
    pub all: Duration,
    /// What is held against the block's declared time: the longest attempt, as compiled code.
    pub counted: Duration,
    /// The longest attempt that really was compiled code.
    pub native: Duration,
    /// If it lacked such code, that was this machine's doing. Only `native` can then make the block late.
    pub is_excused: bool,
}

impl Spent {
    /// Of a run that was only interpreted.
    pub fn interpreted(all: Duration) -> Self {
        Self { all, counted: all / INTERPRETER_FACTOR, ..Self::default() }
    }

    /// Of a run that was only native code.
    pub fn native(all: Duration) -> Self {
        Self { all, counted: all, native: all, is_excused: false }
    }

    /// With a later attempt at the same run.
    pub fn then(self, again: Self) -> Self {
        Self {
            all: self.all + again.all,
            counted: self.counted.max(again.counted),
            native: self.native.max(again.native),
            is_excused: self.is_excused || again.is_excused,
        }
    }
}

/// Of runs that are parts of one block. One part without an excuse can make it late.
impl std::iter::Sum for Spent {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self { is_excused: true, ..Self::default() }, |sum, part| Self {
            all: sum.all + part.all,
            counted: sum.counted + part.counted,
            native: sum.native + part.native,
            is_excused: sum.is_excused && part.is_excused,
        })
    }
}

/// How many times as long as the reference core this one takes just now. It costs a millisecond.
pub fn slowness() -> f64 {
    static PROGRAM: LazyLock<Program> = LazyLock::new(|| {
        let limits = Limits { fuel: toy::fuel_for(BENCHMARK_ROUNDS, 4), memory_bytes: 1 << 20 };
        Program::prepare(&toy::module(0), limits).expect("the toy is admitted")
    });
    let (program, mut bundle) = (&*PROGRAM, vec![0; 4]);
    toy::set_cost(&mut bundle, BENCHMARK_ROUNDS);
    let began = toy::thread_cpu_time();
    _ = program.run([0; 32], bundle.into());
    (toy::thread_cpu_time() - began).div_duration_f64(REFERENCE_TIME)
}

/// The factor that follows the one `before`. A slowness counts at once, and fades slowly. One `sample`
/// may be cold or interrupted, so a leap takes the median of three.
fn next_factor(before: Option<f64>, mut sample: impl FnMut() -> f64) -> f64 {
    let mut now = sample();
    if now > before.unwrap_or(1.0) * USUAL_SPREAD {
        let (second, third) = (sample(), sample());
        now = now.clamp(second.min(third), second.max(third));
    }
    let now = now.max(1.0);
    before.map_or(now, |before| now.max((before + now) / 2.0))
}

/// When the factor was last measured, and its value.
static LATELY: Mutex<Option<(Instant, f64)>> = Mutex::new(None);

/// The reference core's time as this machine's, as far as that has been measured.
pub(crate) fn unscaled(time: Duration) -> Duration {
    LATELY.lock().map_or(time, |(_, factor)| time.mul_f64(factor))
}

/// This machine's CPU time as the reference core's.
pub(crate) fn scaled(time: Duration) -> Duration {
    let lately = *LATELY.lock();
    let factor = match lately {
        Some((measured_at, factor)) if measured_at.elapsed() < BENCHMARK_LIFE => factor,
        _ => {
            let factor = next_factor(lately.map(|(_, before)| before), slowness);
            LATELY.lock().insert((Instant::now(), factor)).1
        }
    };
    time.div_f64(factor)
}

#[cfg(test)]
#[test]
fn neither_the_interpreter_nor_an_attempt_that_was_given_up_makes_a_block_late() {
    let ms = Duration::from_millis;
    let crashed_and_interpreted = Spent::native(ms(90)).then(Spent::interpreted(ms(1200)));
    assert_eq!(crashed_and_interpreted, Spent { all: ms(1290), ..Spent::native(ms(90)) });
    assert_eq!(Spent::interpreted(ms(16_000)).counted, ms(1000));
    assert!(scaled(ms(100)) <= ms(100), "a fast machine is no stricter");
}

/// Bug 2141.
#[cfg(test)]
#[test]
fn one_disturbed_sample_does_not_make_the_machine_slow() {
    let after = |before, samples: &[f64]| {
        let mut samples = samples.iter();
        next_factor(before, || *samples.next().expect("it takes no more"))
    };
    assert_eq!(after(None, &[5.0, 2.0, 1.9]), 2.0);
    assert_eq!(after(Some(2.0), &[9.0, 1.9, 2.0]), 2.0);
    assert_eq!(after(Some(2.0), &[4.0, 9.0, 3.9]), 4.0, "a true slowing counts at once");
    assert_eq!(after(Some(4.0), &[2.0]), 3.0);
    assert_eq!(after(None, &[0.5]), 1.0);
}
