//! Keeping up with the chain's tips and terms, and with whether the network is running.
//!
//! Each answer has a proof, so one validator at a time is enough. It holds the poll until the chain
//! changes, so news comes at once, and an idle chain costs one request in two seconds.

use crate::{Gateway, State};
use futures::{StreamExt, stream::FuturesUnordered};
use lattice_client::Error;
use lattice_http::{Code, Problem, wire::ChainInfo};
use lattice_producer::{Ask, Event, Moment};
use std::{convert::Infallible, time::Duration};
use tokio::time::{Instant, sleep_until};

/// How long a validator holds a poll without news. Its answer then shows that the relay chain moves.
const HOLD: Duration = Duration::from_secs(4);
/// A validator may sit on its news, so more are asked, after pauses that double from this length.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// Each open poll beyond so many lengthens the shortest pause by the first.
const HASTY_POLLS: usize = 4;
/// A current look takes no longer while a third and one answer.
const LOOK_TIME: Duration = Duration::from_secs(5);

impl Gateway {
    /// The next poll never waits for the last, so silent validators hold nothing up.
    pub(crate) async fn keep_polling(&self) -> Infallible {
        // The core's first word of its chain must be a current one.
        self.until(Duration::MAX, |state| state.core.proven().is_some()).await;
        let block_time =
            Duration::from_millis(self.client.validator_set().params().block_time_ms.into());
        let (mut polls, mut pause) = (FuturesUnordered::new(), FIRST_PAUSE);
        loop {
            let silence = Duration::from_millis(self.state.borrow().core.silence_ms(self.now_ms()));
            let is_overdue = silence > HOLD + FIRST_PAUSE + block_time || self.height() == 0;
            polls.push(self.poll(is_overdue));
            // Validators who are only slow must not get ever more polls for that.
            let least_pause = FIRST_PAUSE * (1 + polls.len().saturating_sub(HASTY_POLLS)) as u32;
            let (began, least) = (Instant::now(), Instant::now() + least_pause.min(LONGEST_PAUSE));
            let mut next = if is_overdue { least } else { least.max(began + pause) };
            pause = LONGEST_PAUSE.min(pause * 2);
            loop {
                tokio::select! {
                    () = sleep_until(next) => break,
                    Some(is_news) = polls.next() => match is_news {
                        Ok(false) => {}
                        Err(_) => next = least,
                        Ok(true) => {
                            pause = FIRST_PAUSE;
                            break;
                        }
                    },
                }
            }
        }
    }

    /// The newest relay height of this epoch at which the core has the chain.
    pub(crate) fn height(&self) -> u64 {
        let (state, own) = (self.state.borrow(), self.client.validator_set().epoch());
        state.core.proven().filter(|it| it.epoch() == own).map_or(0, |it| it.height)
    }

    /// Returns whether the chain has changed. If one `is_overdue`, any new height ends the poll.
    async fn poll(&self, is_overdue: bool) -> Result<bool, Error> {
        let digest = || self.state.borrow().terms().ok().map(ChainInfo::digest);
        let (unlike, known, began) =
            (digest().filter(|_| !is_overdue), self.height(), Instant::now());
        let answer = self.client.poll_chain(&self.chain, || self.height(), unlike, HOLD).await;
        if answer.is_err() || matches!(answer, Ok(None)) && self.height() == known {
            self.note_break();
        }
        let Some(proven) = answer? else { return Ok(false) };
        let is_news = Some(proven.info.digest()) != digest();
        // The answer may have lain in its socket while this process was paused.
        if began.elapsed() < 2 * HOLD + LOOK_TIME {
            self.tell(Event::Answer(Ask::News, Ok(self.answer_with(proven))));
        }
        Ok(is_news)
    }

    /// Has the core look at its chain, for a request that begins now.
    pub(crate) fn knock(&self) -> Moment {
        self.moment_of(Event::Knock)
    }

    pub(crate) fn moment_of(&self, event: Event) -> Moment {
        self.change(|state| {
            self.handle(state, event);
            state.core.moment()
        })
    }

    /// Makes sure that the gateway has all that is final now, and gives its chain.
    pub(crate) async fn confirm(&self) -> Result<ChainInfo, Problem> {
        let began = self.knock();
        let denial = |state: &State| {
            state.core.failure_since(began).filter(|it| it.code == Code::UnknownChain).cloned()
        };
        let has_looked = |state: &State| state.core.has_looked_since(began);
        self.until(LOOK_TIME, |state| has_looked(state) || denial(state).is_some()).await;
        let state = self.state.borrow();
        let terms = denial(&state).map_or_else(|| state.terms(), Err)?;
        let unheard = || Code::Unavailable.because("the gateway has not heard of its chain lately");
        has_looked(&state).then(|| terms.clone()).ok_or_else(unheard)
    }

    /// The chain as last heard. That it is unknown is said only on the network's present word.
    pub(crate) async fn terms(&self) -> Result<ChainInfo, Problem> {
        let known = self.state.borrow().terms().ok().cloned();
        match known {
            Some(terms) => Ok(terms),
            None => self.confirm().await,
        }
    }
}
