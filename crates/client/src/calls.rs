//! What an edge of the [producer's core](lattice_producer) needs for its deliveries and runs.

use crate::{
    Client, Code, Error, RunError, Runner, Sign, Work,
    remote::{carry, parse, read},
    wire::ChainInfo,
};
use lattice_http::pass::{Pass, SignedPass};
use lattice_mail::Opened;
use lattice_producer::{
    Output, Run,
    deliver::{BY_TERMS, Call, Links, Outcome, Request},
};
use lattice_protocol::{
    BlockId, ChainName, RunTime, SignedHeader, SigningKey, TimedRules, ValidatorIndex,
};
use std::time::Instant;

impl Client {
    /// The chain's backers and their spares. Connections to the first of them are kept warm from then on.
    pub async fn backers(&self, chain: &ChainName) -> Result<[Vec<ValidatorIndex>; 2], Error> {
        self.refresh_group(chain).await?;
        Ok(self.lists(chain))
    }

    pub fn links(&self, chain: &ChainName) -> Links {
        let mut warm = self.members(chain);
        self.with_warm(chain, |all| warm.retain(|&one| all.is_ready(one)));
        Links { round_trip_ms: self.round_trip().as_millis() as u64, warm, ..Links::default() }
    }

    /// Carries out a request of the core's, and calls `heard` at each sign of life. An error is that of a
    /// hand-in.
    pub async fn call(
        &self,
        key: &SigningKey,
        Call { block, to, .. }: Call,
        request: Request,
        heard: impl Fn(Outcome),
    ) -> Result<Option<Outcome>, Error> {
        if let Request::HandIn { header, bundle, .. } = &request {
            self.keep_warm(&header.body.chain, bundle.len());
        }
        let began = Instant::now();
        let outcome = self.carry_out(Some(key), (block, to), request, heard).await?;
        if let Some(Outcome::Saved(candidate)) = &outcome {
            self.note_saved(candidate, began.elapsed());
        }
        Ok(outcome)
    }

    /// The same, for a caller that times its blocks itself, and may have no key.
    pub(crate) async fn carry_out(
        &self,
        key: Option<&SigningKey>,
        (block, to): (BlockId, ValidatorIndex),
        request: Request,
        heard: impl Fn(Outcome),
    ) -> Result<Option<Outcome>, Error> {
        Ok(match request {
            Request::HandIn { header, bundle, team } => {
                let pass = Pass { block, backer: to };
                let pass = key.map(|key| SignedPass::new(self.validator_set(), key, pass));
                let heard =
                    |sign| heard(if sign == Sign::Alone { Outcome::Alone } else { Outcome::Heard });
                let saved = self.hand_in_watched(to, &header, pass, &team, bundle, heard).await;
                Some(Outcome::Saved(saved.inspect_err(|error| {
                    tracing::debug!(target: "lattice::block", %block, backer = to, %error, "hand-in failed");
                    if error.code().is_none() {
                        self.0.peers.lock().avoid(to);
                    }
                })?))
            }
            Request::Offer(candidate) => {
                let refusal = self.post(to, "/v1/candidates", &candidate).await.err();
                refusal.and_then(|it| it.code()).map(Outcome::Spurned)
            }
            Request::Quick => Some(Outcome::Proven(self.wait_quick_proof(to, block).await)),
            Request::Withdraw => None,
        })
    }

    /// Why a third and one refuse this block by these very `terms`, if they do.
    pub async fn refusal_by(&self, terms: &ChainInfo, header: &SignedHeader) -> Option<String> {
        let refusal = |client: Self, count| async move {
            // An honest validator that lags truly refuses a block of newer terms.
            let ask = async |at| match client.admission(at, header).await {
                Err(Error::Problem(it)) if it.chain_updates != Some(terms.chain_updates()) => {
                    Err(Code::NotSynced.because("it has other terms").into())
                }
                answer => answer,
            };
            let refusal = client.agreed(count, &ask).await.err()?;
            BY_TERMS.contains(&refusal.code()?).then(|| refusal.to_string())
        };
        // A few are asked first, so that two lying backers cannot make us ask hundreds.
        refusal(self.polling(), self.witnesses()).await?;
        refusal(self.clone(), self.certain()).await
    }

    /// Words for it, if the proxies of these backers leave no two who could save the block. It takes the
    /// refusals of a third and one too. `error` is the last of them.
    pub async fn wall(
        &self,
        (header, bundle): (&SignedHeader, &bytes::Bytes),
        walled_off: &[ValidatorIndex],
        error: &Error,
    ) -> Option<String> {
        let (group, count) = (self.members(&header.body.chain), walled_off.len());
        let is_stuck = error.is_a_proxys_refusal()
            && group.iter().filter(|one| !walled_off.contains(one)).count() < 2
            && (count >= self.certain() || Box::pin(self.is_walled_off(header, bundle)).await);
        is_stuck
            .then(|| format!("{count} backers turned its {} bytes away with {error}", bundle.len()))
    }
}

impl Client {
    /// The body of a read at a server that is no validator. Nothing in it is verified.
    pub async fn get_elsewhere(&self, url: &str, limit: usize) -> Result<bytes::Bytes, Error> {
        let request = self.0.http.get(url).timeout(self.0.config.transfer_time);
        let response = carry(&self.0.reads, request).await?;
        let (status, body) = (response.status(), read(response, limit).await?);
        match status.is_success() {
            true => Ok(body),
            false => Err(parse(&body).map_or(Error::Foreign(status), Error::said)),
        }
    }
}

impl Runner {
    /// Blocks for as long as the rules run, and holds the block to its time. It verifies no letter.
    pub fn run_job(&self, timed: &TimedRules, run: &Run) -> Result<Output, RunError> {
        let (TimedRules { rules, cpu_ms: allowed_ms }, bundle) = (timed, run.bundle.bytes());
        let opened = run.has_mail.then(|| Opened::new(bundle)).transpose()?;
        let once = || match &opened {
            Some(opened) => self.run_with_mail(rules, run.parent_head, opened),
            None => self.run_plain(rules, run.parent_head, bundle.clone(), run.parts),
        };
        let work = Work { cpu_ms: run.cpu_ms, parts: run.parts };
        let declared_ms = work.cpu_ms.unwrap_or(u32::MAX).min(*allowed_ms);
        let time = RunTime::new(declared_ms, bundle.len() as u32, work.parts);
        // Backers allow half as much again, but this machine may be faster than theirs.
        let limit_ms = if run.is_suspect { time.ms } else { time.backing_limit_ms() };
        let (ran, took_ms) = Self::measure(rules, time, limit_ms, once)?;
        let too_slow = RunError::TooSlow { took_ms, declared_ms, allowed_ms: *allowed_ms };
        (took_ms <= limit_ms).then_some(Output::Head(ran.head, took_ms as u32)).ok_or(too_slow)
    }
}
