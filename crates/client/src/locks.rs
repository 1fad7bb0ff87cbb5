//! A current read misses no quick proof.
//!
//! Such a proof needs a quorum's locks (R24), and any other quorum shares an honest member with that one. So if a
//! quorum has locked none of the blocks that a read shows as pending, none had a proof when the read began.
//! Otherwise the read waits for the ruling, which is then about to come. Liars cannot make it wait, since the
//! honest are a quorum.

use crate::{Client, Code, Error, sizes::Size, wire::Locks};
use futures::{StreamExt, stream};
use lattice_protocol::{ChainName, ValidatorIndex};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

/// A client's rounds begin this far apart for each validator, however many read. A round is about all chains.
const PACE: Duration = Duration::from_millis(3);
/// Before a read that still waits has everybody asked again.
const PAUSE: Duration = Duration::from_secs(1);

type Answers = BTreeMap<ValidatorIndex, Arc<Locks>>;

/// The round that has not begun yet, if any, and when the last one began.
#[derive(Default)]
pub(crate) struct Rounds {
    next: Option<watch::Sender<Answers>>,
    began: Option<Instant>,
}

/// An answer that was read at this relay height is wrong if a block of the chain had a quick proof, from this
/// number on.
pub struct Doubt<'a> {
    pub height: u64,
    pub chain: &'a ChainName,
    pub number: u64,
}

/// What validators have said of their locks since a read began.
#[derive(Clone)]
pub struct LockSurvey {
    client: Client,
    round: Option<watch::Receiver<Answers>>,
    answers: Answers,
}

impl Client {
    /// It asks nobody until there is a doubt, or until it is told to [begin](LockSurvey::begin).
    pub fn lock_survey(&self) -> LockSurvey {
        LockSurvey { client: self.clone(), round: None, answers: Answers::new() }
    }

    fn next_round(&self) -> watch::Receiver<Answers> {
        let mut rounds = self.0.lock_rounds.lock();
        let size = self.validator_set().thresholds().size() as u32;
        let due = rounds.began.map_or_else(Instant::now, |it| it + PACE * size);
        let begin = || {
            tokio::spawn(self.clone().ask_for_locks(due));
            watch::Sender::default()
        };
        rounds.next.get_or_insert_with(begin).subscribe()
    }

    async fn ask_for_locks(self, due: Instant) {
        sleep_until(due).await;
        let round = {
            let mut rounds = self.0.lock_rounds.lock();
            let Some(round) = rounds.next.take().filter(|it| !it.is_closed()) else { return };
            rounds.began = Some(Instant::now());
            round
        };
        let thresholds = self.validator_set().thresholds();
        let sockets = thresholds.size().min(self.0.config.survey_sockets);
        let ask = async |at| {
            if let Ok(locks) = self.get_sized::<Locks>(Size::Short, at, "/v1/locks").await {
                round.send_modify(|all| _ = all.insert(at, Arc::new(locks)));
            }
        };
        let ask_everybody = async {
            let _turn = self.0.surveying.acquire_many(sockets as u32).await;
            stream::iter(thresholds.indices()).for_each_concurrent(sockets, ask).await;
        };
        tokio::select! {
            () = ask_everybody => {}
            // Late answers are still read for a while, or their connections would be cold for the next round.
            () = async { round.closed().await; sleep(self.silence()).await } => {}
        }
    }
}

impl LockSurvey {
    /// For a chain that is likely to have pending blocks. In a small network, asking beside the read is cheap.
    pub fn begin(&mut self) {
        if self.client.is_small() {
            self.round.get_or_insert_with(|| self.client.next_round());
        }
    }

    /// A validator's own answer, since it may be unable to call itself.
    pub fn add(&mut self, at: ValidatorIndex, locks: Locks) {
        self.answers.insert(at, Arc::new(locks));
    }

    /// The answer `now`, or a `later` one, once no quick proof can have been ahead of it when the survey was made.
    /// It takes the relay chain's stall time at most.
    pub async fn outwait<'a, T: Clone, F: Future<Output = T>>(
        mut self,
        mut now: T,
        doubt: impl Fn(&T) -> Option<Doubt<'a>>,
        later: impl Fn(T) -> F,
    ) -> Result<T, Error> {
        let own = self.client.validator_set().clone();
        let certain = async {
            // Earlier releases have no quick proofs.
            while let Some(doubt) = doubt(&now).filter(|_| !own.is_old()) {
                tokio::select! {
                    biased;
                    () = self.dispel(doubt) => break,
                    next = later(now.clone()) => now = next,
                }
            }
            now
        };
        let why = "a block may have a quick proof, and the relay chain has not ruled on it yet";
        let certain = timeout(Duration::from_millis(own.params().stall_ms()), certain).await;
        certain.map_err(|_| Code::Unavailable.because(why).into())
    }

    async fn dispel(&mut self, Doubt { height, chain, number }: Doubt<'_>) {
        // One that is further on has forgotten the locks on what it has seen ruled.
        let denies = |locks: &&Arc<Locks>| {
            locks.height <= height && locks.numbers.get(chain).is_none_or(|it| *it < number)
        };
        let quorum = self.client.validator_set().thresholds().quorum();
        loop {
            let round = self.round.get_or_insert_with(|| self.client.next_round());
            self.answers.extend(round.borrow_and_update().clone());
            if self.answers.values().filter(denies).count() >= quorum {
                return;
            } else if round.changed().await.is_err() {
                let began = self.client.0.lock_rounds.lock().began;
                sleep_until(began.map_or_else(Instant::now, |it| it + PAUSE)).await;
                self.round = None;
            }
        }
    }
}
