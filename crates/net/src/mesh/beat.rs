//! While a validator sends many small messages, each connection writes them only once in a beat.
//!
//! A packet and the wakings at both of its ends cost far more CPU than a small message does. A calm
//! validator has no beat, and the relay chain's lanes and large messages never wait for one.
//! See `journal/decisions/network/a-beat-for-small-messages.md`.

use crate::Lane;
use std::{
    convert::Infallible,
    ops::Range,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

pub const BEAT: Duration = Duration::from_millis(25);
/// A validator is busy if it sends so many messages that could wait within so many beats.
const BUSY_MESSAGES: usize = 150;
const BUSY_BEATS: u32 = 10;
/// Among fewer validators a block takes few messages, and one exchange with a peer can be all that one is busy
/// with. Among more, two messages for one peer seldom meet in a beat, so it would only delay them.
pub const SIZES_WITH_A_BEAT: Range<usize> = 16..200;

pub fn may_wait(lane: Lane) -> bool {
    matches!(lane, Lane::Duty | Lane::Bulk)
}

#[derive(Default)]
pub struct Beat {
    is_on: AtomicBool,
    messages: AtomicUsize,
    has_many: Notify,
}

impl Beat {
    pub fn on_message(&self, lane: Lane) {
        if may_wait(lane) && self.messages.fetch_add(1, Relaxed) + 1 == BUSY_MESSAGES {
            self.has_many.notify_one();
        }
    }

    /// Ask while holding the lock that `strike` takes. If it is on, a strike is then sure to follow.
    pub fn is_on(&self) -> bool {
        self.is_on.load(Relaxed)
    }

    pub async fn keep(&self, strike: impl Fn()) -> Infallible {
        let has_many = || self.messages.load(Relaxed) >= BUSY_MESSAGES;
        loop {
            let began = Instant::now();
            self.messages.store(0, Relaxed);
            if self.is_on() {
                for beat in 1..=BUSY_BEATS {
                    sleep(BEAT).await;
                    self.is_on.store(beat < BUSY_BEATS || has_many(), Relaxed);
                    strike();
                }
            } else {
                while !has_many() {
                    self.has_many.notified().await;
                }
                self.is_on.store(began.elapsed() <= BEAT * BUSY_BEATS, Relaxed);
            }
        }
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn the_beat_is_on_only_while_many_messages_could_wait_and_ends_with_a_strike() {
    let (beat, strikes) = (Beat::default(), std::cell::RefCell::new(Vec::new()));
    let send = async |lane, gap_ms| {
        for _ in 0..2000 / gap_ms {
            beat.on_message(lane);
            sleep(Duration::from_millis(gap_ms)).await;
        }
        strikes.take()
    };
    let load = async {
        assert_eq!(send(Lane::Engine, 1).await, [false; 0]);
        assert_eq!(send(Lane::Duty, 2).await, [false; 0]);
        let busy = send(Lane::Duty, 1).await;
        assert!(busy.len() > 60 && !busy.contains(&false), "{busy:?}");
        let calm = send(Lane::Duty, 100).await;
        assert!(calm.len() <= 20 && calm.last() == Some(&false), "{calm:?}");
    };
    tokio::select! {
        biased;
        never = beat.keep(|| strikes.borrow_mut().push(beat.is_on())) => match never {},
        () = load => {}
    }
}
