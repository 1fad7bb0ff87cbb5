//! A large network's validators on several threads, with the same result in every run.
//!
//! Each thread, or *shard*, has a runtime of its own for some of the validators. The *main* thread
//! keeps the links, the producers and the checker. Time passes in short rounds: first all shards
//! play a round at once, and then the main thread plays it while they wait. A shard changes nothing
//! that another can see. What it has for the main thread waits for the round's end, and is then
//! done in a fixed order. Only the links' queues are worked out while the shards play.

use crate::{Net, Setup, cpu, net::GRAIN, world};
use commonware_runtime::{Clock, Spawner, Supervisor, deterministic::Context};
use futures::FutureExt;
use parking_lot::Mutex;
use std::{
    cell::RefCell,
    future::{pending, poll_fn},
    pin::pin,
    sync::{Arc, Barrier, Weak, mpsc},
    task::{self, Wake, Waker},
    thread,
    time::{Duration, SystemTime},
};

/// It does not follow the machine's cores, because the figures depend on it.
const SHARDS: usize = 16;
/// What reaches a validator is seen in the next round, which adds half a round to each hop.
const ROUNDS_PER_ROUND_TRIP: u32 = 50;

/// Each epoch has one.
type Nets = Arc<Mutex<Vec<Weak<Net>>>>;
type Deed = Box<dyn FnOnce() + Send>;

thread_local! {
    /// Only on a shard.
    static DEEDS: RefCell<Option<Vec<Deed>>> = const { RefCell::new(None) };
}

/// Does `deed` at once on the main thread, and after the round if this is a shard.
pub fn on_main(deed: impl FnOnce() + Send + 'static) {
    if DEEDS.with_borrow(Option::is_none) {
        return deed();
    }
    DEEDS.with_borrow_mut(|deeds| deeds.get_or_insert_default().push(Box::new(deed)));
}

/// For the main thread to await a validator. Shards would wake its tasks in any order.
pub async fn across<T>(work: impl Future<Output = T>) -> T {
    struct OnMain(Waker);

    impl Wake for OnMain {
        fn wake(self: Arc<Self>) {
            on_main(move || self.0.wake_by_ref());
        }
    }

    let mut work = pin!(work);
    poll_fn(|waiter| {
        let waker = Arc::new(OnMain(waiter.waker().clone())).into();
        work.as_mut().poll(&mut task::Context::from_waker(&waker))
    })
    .await
}

/// How long a round is, if the run has shards.
pub fn round(setup: &Setup) -> Option<Duration> {
    let hardware = setup.hardware.filter(|_| setup.is_sharded)?;
    Some(GRAIN.max(Duration::from_millis(hardware.round_trip_ms) / ROUNDS_PER_ROUND_TRIP))
}

#[derive(Default)]
pub struct Shards {
    /// None if the run has only one thread.
    pub contexts: Vec<Context>,
    pub ending: Option<Ending>,
    pub nets: Nets,
}

impl Shards {
    pub fn start(main: &Context, setup: &Setup) -> Self {
        let Some((hardware, round)) = setup.hardware.zip(round(setup)) else {
            return Self::default();
        };
        assert!(setup.quick && setup.hosts.is_none(), "disks and hosts are followed on one thread");
        let ending = Ending(Arc::new(Barrier::new(SHARDS + 1)));
        let seeds = (1..=SHARDS as u64).map(|index| setup.seed ^ (index << 32));
        let start = |seed| Shard::start(seed, hardware.bundle_scale, ending.clone());
        let (shards, contexts) = seeds.map(start).unzip();
        let nets = Nets::default();
        let theirs = nets.clone();
        main.child("shards").spawn(move |clock| play_rounds(clock, shards, theirs, round));
        Self { contexts, ending: Some(ending), nets }
    }

    /// Has the links of `net` worked out in each round.
    pub fn work_beside(&self, net: &Arc<Net>) {
        self.nets.lock().push(Arc::downgrade(net));
    }
}

async fn play_rounds(clock: Context, shards: Vec<Shard>, nets: Nets, round: Duration) {
    loop {
        let end = clock.current() + round;
        shards.iter().for_each(|shard| shard.rounds.send(end).expect("a shard waits"));
        nets.lock().iter().filter_map(Weak::upgrade).for_each(|net| net.work_ahead(round));
        // All must have stopped before the first deed.
        let deeds = Vec::from_iter(shards.iter().map(|it| it.deeds.recv().expect("a shard runs")));
        for deed in deeds.into_iter().flatten() {
            cpu::take();
            deed();
        }
        clock.sleep_until(end).await;
    }
}

/// A runtime drops its tasks, oldest first, and then insists that none of its contexts is left. The
/// other runtimes' tasks hold some too, so all must have dropped theirs by then.
#[derive(Clone)]
pub struct Ending(Arc<Barrier>);

impl Ending {
    /// To be called last on each thread.
    pub fn join(self, context: Context) {
        struct LastTask(Ending);

        impl Drop for LastTask {
            fn drop(&mut self) {
                self.0.0.wait();
            }
        }

        let last = LastTask(self);
        context.spawn(|_| pending::<()>().map(|()| drop(last)));
    }
}

struct Shard {
    /// When each round ends. The thread ends when this is dropped.
    rounds: mpsc::Sender<SystemTime>,
    deeds: mpsc::Receiver<Vec<Deed>>,
}

impl Shard {
    fn start(seed: u64, bundle_scale: usize, ending: Ending) -> (Self, Context) {
        let ((rounds, ends), (done, deeds)) = (mpsc::channel(), mpsc::channel());
        let (lend, lent) = mpsc::channel();
        let play = async move |context: Context| {
            let clock = context.child("rounds");
            let _ = lend.send(context);
            while let Ok(end) = ends.recv() {
                DEEDS.set(Some(Vec::new()));
                clock.sleep_until(end).await;
                let _ = done.send(DEEDS.take().unwrap_or_default());
            }
            ending.join(clock);
        };
        thread::spawn(move || world::run(seed, bundle_scale, play));
        (Self { rounds, deeds }, lent.recv().expect("a shard starts"))
    }
}
