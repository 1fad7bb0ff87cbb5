//! Reads of blocks from the epoch before this one.
//!
//! No chunk or proof moves between epochs, but for the proofs of tips. So where
//! this epoch has no record, the old validators are asked, and their answers are verified as a client
//! would. Their silence means "try again" until all that they kept has had its life.

use super::{
    estate::{Bundle, Estate},
    heirlooms::{Heirlooms, idle_tips},
};
use bytes::Bytes;
use lattice_client::{Client, Error, past};
use lattice_http::{
    Code, Problem,
    server::Permits,
    wire::{BlockStatus, Stage},
};
use lattice_protocol::{BlockId, ChainName, Header, Proof, Tip, ValidatorSet};
use lattice_relay::State;
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

/// Under a client's patience.
const ANSWER_TIME: Duration = Duration::from_secs(4);
const BUNDLE_TIME: Duration = Duration::from_secs(30);

pub struct Predecessor {
    validator_set: Arc<ValidatorSet>,
    /// A first epoch has none, and a revival has the estate instead.
    pub client: Option<Client>,
    pub estate: Option<Arc<Estate>>,
    /// A revived epoch's own predecessor, and the relay time until which that serves.
    forebear: Option<(Client, u64)>,
    state: Box<dyn Fn() -> Arc<State> + Send + Sync>,
    pub heirlooms: Heirlooms,
    questions: Permits,
    bundles: Permits,
}

/// How far a request has the earlier epochs asked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    /// Until there is an answer or a denial.
    Thorough,
    /// The caller only polls, mostly for a block that is yet to come. One old validator is asked.
    Glance,
    /// The caller asks them itself.
    Alone,
    /// The caller is a peer that wants only what this validator has.
    Copy,
}

tokio::task_local! {
    pub static REACH: Reach;
}

impl Reach {
    pub fn of(query: &str) -> Self {
        let has = |pair: &str| query.split('&').any(|it| it == pair);
        let waits = query.contains("wait_ms=") && !has("wait_ms=0");
        match () {
            () if has("copy=true") => Self::Copy,
            () if has("alone=true") => Self::Alone,
            () if has("hint=true") && waits => Self::Glance,
            () => Self::Thorough,
        }
    }

    fn now() -> Self {
        REACH.try_with(|reach| *reach).unwrap_or(Self::Thorough)
    }
}

/// With a wait, so that this validator too asks only one of its own predecessor's.
async fn glance(old: &Client, id: BlockId) -> Result<Proof, Error> {
    let anyone = rand::random_range(old.validator_set().thresholds().indices());
    let proof = old.ruling_at(anyone, id, Duration::from_millis(1)).await;
    proof.map_err(|no| Code::Unavailable.because(no).into())
}

/// A denial stands only if nothing speaks against it.
fn in_doubt(no: Problem, is_in_doubt: bool, why: &str) -> Problem {
    if is_in_doubt && past::is_absent(no.code) { Code::Unavailable.because(why) } else { no }
}

/// Each read takes this epoch's `own` answer, and replaces it only if that finds nothing.
impl Predecessor {
    pub fn new(
        validator_set: Arc<ValidatorSet>,
        (client, estate): (Option<Client>, Option<Arc<Estate>>),
        state: impl Fn() -> Arc<State> + Send + Sync + 'static,
    ) -> Self {
        Self {
            client,
            estate,
            forebear: validator_set
                .forebear()
                .map(|(it, until_ms)| (Client::of_past(it), until_ms)),
            validator_set,
            state: Box::new(state),
            heirlooms: Heirlooms::default(),
            questions: Permits::new("forwarded_reads", 64, Duration::from_secs(1)),
            bundles: Permits::new("forwarded_bundles", 8, Duration::from_secs(5)),
        }
    }

    pub async fn block(&self, id: BlockId, own: Problem) -> Result<BlockStatus, Problem> {
        if let Some(proof) = self.tip_proof(|proof| proof.ruling.block == id) {
            return Ok(BlockStatus::ruled(&proof));
        }
        self.unless_sought(|_, tip| tip.id == id)?;
        if let Some(estate) = self.estate_for(&own) {
            let thorough = Reach::now() != Reach::Glance;
            if let Some(proof) = self.within(estate.ruling(id, thorough)).await? {
                return Ok(BlockStatus::ruled(&proof));
            }
            let status = match self.within(estate.header(id, thorough)).await? {
                Some(header) if self.was_not_final(estate, &header).await? => {
                    BlockStatus::new(&header, Stage::Received)
                }
                header => {
                    let why = "it may be final, but its proof is on no disk that has answered";
                    let status = self.ask(own.clone(), async |old| old.block(id).await).await;
                    let status = status.map_err(|no| in_doubt(no, header.is_some(), why))?;
                    // That epoch never included it, but the revived one may have.
                    if header.is_some() && status.stage < Stage::Included {
                        return Err(Code::Unavailable.because(why));
                    }
                    status
                }
            };
            return past::inherited(own, status);
        }
        if Reach::now() == Reach::Glance {
            return Ok(BlockStatus::ruled(&self.ruling(id, own).await?));
        }
        let status = self.ask(own.clone(), async |old| old.block(id).await).await?;
        past::inherited(own, status)
    }

    pub async fn ruling(&self, id: BlockId, own: Problem) -> Result<Proof, Problem> {
        if let Some(proof) = self.tip_proof(|proof| proof.ruling.block == id) {
            return Ok(proof);
        }
        self.unless_sought(|_, tip| tip.id == id)?;
        if let Some(estate) = self.estate_for(&own) {
            let thorough = Reach::now() != Reach::Glance;
            if let Some(proof) = self.within(estate.ruling(id, thorough)).await? {
                return Ok(proof);
            }
            if let Some(header) = self.within(estate.header(id, thorough)).await?
                && self.was_not_final(estate, &header).await?
            {
                return Err(Code::NotFinal.because("it was stored, and has not become final"));
            }
        }
        match Reach::now() {
            Reach::Glance => self.ask(own, async |old| glance(&old, id).await).await,
            _ => self.ask(own, async |old| old.ruling(id).await).await,
        }
    }

    /// That no proof is left shows nothing, since it may have been lost with the disks.
    async fn was_not_final(&self, estate: &Estate, header: &Header) -> Result<bool, Problem> {
        let Header { chain, number, .. } = header;
        if self.tip_at_start(chain).is_some_and(|tip| *number > tip.number) {
            return Ok(true);
        }
        let winner = self.within(estate.final_block(chain, *number)).await?;
        Ok(winner.is_some_and(|it| it.header != *header))
    }

    fn tip_at_start(&self, name: &ChainName) -> Option<Tip> {
        let chain = self.validator_set.opening().and_then(|opening| opening.chain(name));
        let arrived = || (self.state)().arrived_tips()?.get(name).copied();
        chain.map(|chain| chain.tip.into()).or_else(arrived)
    }

    pub async fn final_block(
        &self,
        name: &ChainName,
        number: u64,
        own: Problem,
    ) -> Result<Proof, Problem> {
        let is_it = |it: &Proof| (&it.header.chain, it.header.number) == (name, number);
        if let Some(proof) = self.tip_proof(is_it) {
            return Ok(proof);
        }
        self.unless_sought(|chain, tip| (chain, tip.number) == (name, number))?;
        if self.tip_at_start(name).is_none_or(|tip| number > tip.number) {
            return Err(own);
        }
        if let Some(estate) = self.estate_for(&own)
            && let Some(proof) = self.within(estate.final_block(name, number)).await?
        {
            return Ok(proof);
        }
        self.ask(own, async |old| old.final_block(name, number).await).await
    }

    pub async fn bundle(&self, id: BlockId, own: Problem) -> Result<Bytes, Problem> {
        let is_lost = match self.estate_for(&own) {
            None => false,
            Some(estate) => match self.bundles.take(1)?.hold(Box::pin(estate.bundle(id))).await?? {
                Bundle::Here(bundle) => return Ok(bundle),
                Bundle::Lost => true,
                Bundle::Absent => false,
            },
        };
        let read = async |old: Client| old.bundle(id).await;
        let why = "the block is from before a revival, and too few of its chunks are left on the \
                   validators' disks; its producer's archive may have it";
        let earlier = self.ask_within((&self.bundles, BUNDLE_TIME), own, read).await;
        earlier.map_err(|no| in_doubt(no, is_lost, why))
    }

    /// How many of the earlier epochs' proofs, chunks and other parts this disk lacks.
    pub fn missing(&self, state: &State) -> u64 {
        self.heirlooms.missing(&self.validator_set, state)
            + self.kept_estate().map_or(0, Estate::missing)
    }

    /// Until it has had its life.
    pub fn kept_estate(&self) -> Option<&Estate> {
        self.estate.as_deref().filter(|_| !self.has_retired())
    }

    /// No client can ask a revived epoch itself, so this one answers for it even if it is asked alone.
    fn estate_for(&self, own: &Problem) -> Option<&Estate> {
        self.kept_estate().filter(|_| past::is_absent(own.code) && Reach::now() != Reach::Copy)
    }

    async fn within<T>(
        &self,
        read: impl Future<Output = Result<T, Problem>>,
    ) -> Result<T, Problem> {
        let answer = self.questions.take(1)?.hold(timeout(ANSWER_TIME, Box::pin(read))).await?;
        answer.map_err(|late| Code::Unavailable.because(late))?
    }

    /// Whether all that the old validators kept has had its life.
    pub fn has_retired(&self) -> bool {
        crate::courier::has_retired(&self.validator_set, &(self.state)())
    }

    pub fn tip_proof(&self, is_it: impl Fn(&Proof) -> bool) -> Option<Proof> {
        let chains = self.validator_set.opening()?.chains.iter();
        let carried = chains.filter_map(|chain| chain.proof.as_ref()).find(|proof| is_it(proof));
        carried.cloned().or_else(|| self.heirlooms.tip_proof(is_it))
    }

    /// An idle chain's proof never expires. Once the old epoch is no longer asked, a validator that
    /// has yet to fetch it cannot answer.
    fn unless_sought(&self, is_it: impl Fn(&ChainName, &Tip) -> bool) -> Result<(), Problem> {
        let state = (self.state)();
        let may_get = |name| match Reach::now() {
            Reach::Copy => self.heirlooms.are_unread(),
            _ => self.has_retired() && !self.heirlooms.is_lost(name),
        };
        if idle_tips(&state).any(|(name, tip)| is_it(name, tip) && may_get(name)) {
            return Err(Code::Unavailable.because("this validator is still fetching that proof"));
        }
        Ok(())
    }

    /// The epoch before a revived one, while it serves. That one may have stopped before it had copied all.
    pub fn forebear(&self) -> Option<&Client> {
        let serving = self.forebear.as_ref().filter(|it| (self.state)().time_ms() <= it.1);
        serving.map(|(client, _)| client)
    }

    /// The earlier epoch that this request must ask, if any.
    fn source(&self) -> Option<Client> {
        match (Reach::now(), self.forebear()) {
            (Reach::Thorough | Reach::Glance, Some(forebear)) => Some(forebear.clone()),
            // No client knows of it. One that seeks a denial asks a third of us, so each asks few.
            (Reach::Alone, Some(forebear)) => Some(forebear.hasty()),
            (Reach::Alone | Reach::Copy, _) => None,
            (Reach::Thorough | Reach::Glance, _) => {
                self.client.clone().filter(|_| !self.has_retired())
            }
        }
    }

    async fn ask<T, F: Future<Output = Result<T, Error>>>(
        &self,
        own: Problem,
        read: impl FnOnce(Client) -> F,
    ) -> Result<T, Problem> {
        self.ask_within((&self.questions, ANSWER_TIME), own, read).await
    }

    async fn ask_within<T, F: Future<Output = Result<T, Error>>>(
        &self,
        (permits, time): (&Permits, Duration),
        own: Problem,
        read: impl FnOnce(Client) -> F,
    ) -> Result<T, Problem> {
        let Some(client) = past::is_absent(own.code).then(|| self.source()).flatten() else {
            return Err(own);
        };
        // Boxed, or every read of every network would carry the room for a client's survey.
        let answer = permits.take(1)?.hold(timeout(time, Box::pin(read(client)))).await?;
        let answer = answer.unwrap_or_else(|late| Err(Error::Unreachable(late.to_string())));
        answer.map_err(|error| past::denial(own, error.into()))
    }
}
