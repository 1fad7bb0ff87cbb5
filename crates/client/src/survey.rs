//! Putting a question to hundreds of validators, a third of whom may be silent.

use crate::{Client, Error};
use futures::{StreamExt, stream::FuturesUnordered};
use lattice_protocol::ValidatorIndex;
use std::collections::{BTreeMap, VecDeque};
use tokio::time::{Instant, sleep_until};

impl Client {
    /// Asks `first` validators, then a third and one, then everybody, until `judge` ends it.
    ///
    /// Only a few dozen requests have a place at a time, to spare sockets. One that is overdue
    /// stays open but gives up its place, or the silent would soon hold them all. All of a client's
    /// surveys share one allowance for those. `ask` must not begin a survey, since they take turns.
    pub(crate) async fn survey<T, R, F: Future<Output = Result<T, Error>>>(
        &self,
        first: usize,
        ask: impl Fn(ValidatorIndex) -> F,
        mut judge: impl FnMut(Result<T, Error>) -> Option<R>,
    ) -> Option<R> {
        let (places, certain) = (2 * self.0.config.most_asked, self.certain());
        // A gateway's readers must not take the files that its disk and its deliveries need.
        let sockets = self.validator_set().thresholds().size().min(2 * places);
        let _turn = self.0.surveying.acquire_many(sockets as u32).await;
        let mut waiting = self.some(usize::MAX).into_iter();
        let (mut open, mut answered) = (FuturesUnordered::new(), 0);
        let (mut placed, mut overdue) = (VecDeque::new(), BTreeMap::new());
        loop {
            // While those who were asked may still settle it, nobody else is troubled.
            let goal = [first, certain].into_iter().find(|&goal| answered < goal);
            let wanted = goal.map_or(certain, |goal| goal - answered).min(places);
            for validator in waiting.by_ref().take(wanted.saturating_sub(placed.len())) {
                placed.push_back((validator, Instant::now() + self.silence()));
                let answer = ask(validator);
                open.push(async move { (validator, answer.await) });
            }
            let (oldest, is_crowded) = (placed.front().copied(), open.len() >= places);
            let displaced = async {
                let (validator, due) = oldest?;
                sleep_until(due).await;
                let permit = if is_crowded { self.0.overdue.acquire().await.ok() } else { None };
                Some((validator, permit))
            };
            let (validator, answer) = tokio::select! {
                biased;
                next = open.next() => next?,
                Some((validator, permit)) = displaced => {
                    placed.pop_front();
                    overdue.insert(validator, permit);
                    continue;
                }
            };
            placed.retain(|&(other, _)| other != validator);
            overdue.remove(&validator);
            self.note_lie(validator, &answer);
            answered += usize::from(answer.as_ref().err().is_none_or(Error::is_lasting));
            if let Some(result) = judge(answer) {
                return Some(result);
            }
        }
    }
}
