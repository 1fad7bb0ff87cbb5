//! How far a block has come. An end has a proof. Any other stage is only validators' word, so it
//! takes a third and one.

use crate::{
    Client, Code, Error,
    quorum_query::Denials,
    sizes::Size,
    wire::{BlockStatus, Stage},
};
use lattice_policy::Backoff;
use lattice_protocol::{BlockId, Header, Timeline, ValidatorIndex};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// The stages before an end, the furthest first.
const OPEN: [Stage; 6] = [
    Stage::Disputed,
    Stage::Approved,
    Stage::Included,
    Stage::Saved,
    Stage::Backed,
    Stage::Received,
];

/// What validators have said of a block that none of them has shown to have ended.
struct Claims {
    certain: usize,
    said: Vec<BlockStatus>,
    /// Those who know no such block.
    strangers: usize,
}

impl Claims {
    fn count(&self, counts: impl Fn(&BlockStatus) -> bool) -> usize {
        self.said.iter().filter(|said| counts(said)).count()
    }

    /// Whether an honest validator has seen the block reach `stage`.
    fn has_reached(&self, stage: Stage) -> bool {
        match stage {
            // It claims only that the header exists, and the id proves that.
            Stage::Received => !self.said.is_empty(),
            // Neither of these follows from the other.
            Stage::Approved | Stage::Disputed => self.count(|it| it.stage == stage) >= self.certain,
            _ => self.count(|it| it.stage >= stage) >= self.certain,
        }
    }

    /// Whether an honest validator has seen it go no further, so that liars hide nothing.
    fn is_no_further(&self, stage: Stage) -> bool {
        self.strangers + self.count(|it| it.stage <= stage) >= self.certain
    }

    fn furthest(&self) -> Option<Stage> {
        OPEN.into_iter().find(|&stage| self.has_reached(stage))
    }

    fn is_settled(&self) -> bool {
        self.furthest().is_some_and(|stage| self.is_no_further(stage))
    }

    /// The furthest stage that is sure, with the details that a third and one give alike.
    fn status(&self) -> Option<BlockStatus> {
        let plain = BlockStatus::new(&self.said.first()?.header, self.furthest()?);
        let is_agreed = |one: &&BlockStatus| self.count(|other| other == *one) >= self.certain;
        let detailed = self.said.iter().filter(|it| it.stage == plain.stage).find(is_agreed);
        Some(detailed.cloned().unwrap_or(plain))
    }
}

impl Client {
    /// One validator's word on a block's stage. Only its header is verified.
    pub(crate) async fn claimed_status(
        &self,
        at: ValidatorIndex,
        id: BlockId,
        until: Option<(Stage, Duration)>,
    ) -> Result<BlockStatus, Error> {
        let (until, wait) = until.unwrap_or((Stage::Received, Duration::ZERO));
        let path = format!("/v1/blocks/{id}?until={until}&{}", self.hint(wait));
        self.status_at(at, id, &path, wait).await
    }

    async fn status_at(
        &self,
        at: ValidatorIndex,
        id: BlockId,
        path: &str,
        wait: Duration,
    ) -> Result<BlockStatus, Error> {
        let said: BlockStatus = self.poll(Size::Short, at, path, wait).await?;
        let is_ruled = matches!(said.stage, Stage::Final | Stage::Invalid | Stage::Orphaned);
        if said.header.id() != id || !(is_ruled || OPEN.contains(&said.stage)) {
            return Err(Error::lie("that is not the block's status"));
        }
        let plain = BlockStatus::new(&said.header, said.stage);
        let waiting_for = said.waiting_for.filter(|_| !is_ruled);
        let stored = plain.stored || said.stored;
        Ok(BlockStatus { stored, waiting_for, timeline: said.timeline, ..plain })
    }

    /// A block's status. An end is verified by its proof. Any other stage but `received`, and each
    /// detail, is the word of a third and one. It misses nothing that was on the relay chain at this
    /// call, unless the client is [polling](Self::polling).
    pub async fn block(&self, id: BlockId) -> Result<BlockStatus, Error> {
        let mut status = self.vouched_status(id).await?;
        // Hundreds are not asked for a detail that the caller can do without.
        if status.stage.is_end() && !self.is_content_with(self.witnesses()) {
            let timeline = self.timeline(&status.header, status.stage);
            status.timeline = timeout(self.0.config.request_time, timeline).await.ok().flatten();
        }
        Ok(status)
    }

    /// Hundreds are asked in waves, and each would wait for a relay block of its own. So a height is
    /// proven current first, if the block seems to be open. Their hints from that height on will do.
    async fn current_height_for(&self, id: BlockId) -> Option<u64> {
        if self.takes_hints() || self.is_small() {
            return None;
        }
        let (hasty, at) = (self.hasty(), self.some(1)[0]);
        let said = timeout(self.silence(), hasty.claimed_status(at, id, None)).await.ok()?.ok()?;
        let open = Some(said).filter(|said| !said.stage.is_end())?;
        let proven = timeout(self.0.config.request_time, self.current_chain(&open.chain)).await;
        Some(proven.ok()?.ok()?.height)
    }

    async fn vouched_status(&self, id: BlockId) -> Result<BlockStatus, Error> {
        let path = &match self.current_height_for(id).await {
            Some(height) => format!("/v1/blocks/{id}?hint=true&min_height={height}&"),
            None => format!("/v1/blocks/{id}?{}", self.hint(Duration::ZERO)),
        };
        let ask = |at| async move {
            let status = self.status_at(at, id, path, Duration::ZERO).await?;
            if !status.stage.is_end() {
                return Ok(status);
            }
            let proven = BlockStatus::ruled(&self.ruling_at(at, id, Duration::ZERO).await?);
            let is_true = proven.stage == status.stage;
            is_true.then_some(proven).ok_or_else(|| Error::lie("the proof is of another end"))
        };
        let (certain, few) = (self.certain(), self.denials().enough);
        let mut denials = Denials::new(if self.is_content_with(few) { few } else { certain });
        let mut claims = Claims { certain, said: Vec::new(), strangers: 0 };
        // "No record" does not say that the block came no further: it may have been final long ago.
        let is_stranger = |error: &Error| error.code() == Some(Code::UnknownBlock);
        let judge = |answer: Result<BlockStatus, Error>| {
            match answer {
                Ok(status) if status.stage.is_end() => return Some(Some(Ok(status))),
                Ok(status) => claims.said.push(status),
                // One validator may hold a block that others have not heard of.
                Err(error) if is_stranger(&error) && !claims.said.is_empty() => {
                    claims.strangers += 1;
                }
                Err(error) => {
                    claims.strangers += usize::from(is_stranger(&error));
                    if let Some(denial) = denials.add(error) {
                        return Some(Some(Err(denial)));
                    }
                }
            }
            claims.is_settled().then_some(None)
        };
        if let Some(Some(answer)) = self.survey(self.witnesses(), ask, judge).await {
            return answer;
        }
        // Honest validators who are between two stages settle neither, but both are true of it.
        // That will do only for a hint, since liars may be all who name the earlier one.
        let is_informed =
            claims.is_settled() || self.takes_hints() && claims.is_no_further(Stage::Disputed);
        claims.status().filter(|_| is_informed).ok_or_else(|| denials.undecided())
    }

    /// Waits, through any outage, until a third and one have seen a block included.
    pub async fn wait_included(&self, id: BlockId) {
        let ask = |at, wait| async move {
            let said = self.claimed_status(at, id, Some((Stage::Included, wait))).await?;
            let early = || Error::from(Code::NotFinal.because("not included yet"));
            (said.stage >= Stage::Included).then_some(()).ok_or_else(early)
        };
        // Hundreds are asked only once somebody claims it. That may be a liar, so the pauses grow.
        let config = &self.0.config;
        let pauses = Backoff::new(config.first_pause_ms, config.hand_in_again_ms);
        for tries in 0.. {
            self.watch(ask).await;
            if self.agreed(self.certain(), |at| ask(at, self.silence())).await.is_ok() {
                return;
            }
            sleep(Duration::from_millis(pauses.pause_ms(tries))).await;
        }
    }

    /// The timeline of a block that has ended, which is no part of its proof.
    async fn timeline(&self, header: &Header, end: Stage) -> Option<Timeline> {
        let ask = |at| async move {
            let said = self.claimed_status(at, header.id(), Some((end, self.silence()))).await?;
            let behind = || Code::NotSynced.because("it has not seen the block end").into();
            (said.stage == end).then_some(said.timeline).ok_or_else(behind)
        };
        self.agreed(self.certain(), ask).await.ok()?
    }
}
