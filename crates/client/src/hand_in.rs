//! Handing a block to one backer. Only a verified certificate comes back.
//!
//! Most proxies hold an answer back until its request has ended, so no request here waits for its own
//! answer. `journal/decisions/network/proxies.md` has the options.

use crate::{
    Client, Code, Error, blocking, is_saved,
    remote::{MAX_LINE_BYTES, carry, parse, read},
    stripes,
    warm::Ahead,
    wire::{ASK_BYTES, HEARTBEAT, HandInStep, SIGNED_HEADER},
};
use bytes::{Bytes, BytesMut};
use futures::stream;
use lattice_http::{
    pass::{PASS_HEADER, SignedPass},
    question::{RUN_NONCE_HEADER, overrun},
};
use lattice_protocol::{Candidate, Digest, Signature, SignedHeader, ValidatorIndex, encode};
use reqwest::{Body, Method, RequestBuilder, Response, header};
use std::{convert::Infallible, sync::Arc};
use tokio::time::{sleep, timeout};

const PIECE_BYTES: usize = 128 << 10;

/// What a backer lets its producer know while it works.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    Alive,
    /// As [`Event::Alone`](crate::machine::Event::Alone).
    Alone,
}

fn credentials(header: &SignedHeader, pass: Option<SignedPass>) -> (String, String) {
    (hex::encode(encode(header)), pass.map(|pass| hex::encode(encode(&pass))).unwrap_or_default())
}

impl Client {
    /// Hands a block to one backer, and returns the verified certificate that it is saved. `backers`
    /// are all who are being asked. [`Client::deliver`] is built on this, and is what an honest producer wants.
    /// This shows no pass, so it shares its places at the backer with whoever replays the header.
    /// The certificate may be an old one, which [`Client::confirm_recent`] tells.
    pub async fn hand_in(
        &self,
        to: ValidatorIndex,
        header: &SignedHeader,
        backers: &[ValidatorIndex],
        bundle: Bytes,
    ) -> Result<Candidate, Error> {
        self.hand_in_watched(to, header, None, backers, bundle, |_| ()).await
    }

    /// Whether the proxies of a third and one turn this bundle away. Backers are too few to tell in a
    /// large network. All are asked at most once in a while, since lying backers can bring that about.
    pub(crate) async fn is_walled_off(&self, header: &SignedHeader, bundle: &Bytes) -> bool {
        let mut last = self.0.wall.lock().await;
        if last.is_none_or(|(at, _)| at.elapsed() > self.0.config.avoid_time) {
            let mut refusals = 0;
            let judge = |answer: Result<_, Error>| {
                refusals += usize::from(answer.is_err_and(|it| it.is_a_proxys_refusal()));
                (refusals >= self.certain()).then_some(bundle.len())
            };
            // With no backers named, a validator refuses it unread.
            let ask = |at| self.hand_in(at, header, &[], bundle.clone());
            let too_long = self.survey(self.certain(), ask, judge).await;
            *last = Some((tokio::time::Instant::now(), too_long));
        }
        last.and_then(|(_, too_long)| too_long).is_some_and(|bytes| bundle.len() >= bytes)
    }

    /// Calls `heard` at each sign of life.
    pub(crate) async fn hand_in_watched(
        &self,
        to: ValidatorIndex,
        header: &SignedHeader,
        pass: Option<SignedPass>,
        backers: &[ValidatorIndex],
        bundle: Bytes,
        heard: impl Fn(Sign),
    ) -> Result<Candidate, Error> {
        let (chain, config) = (&header.body.chain, &self.0.config);
        let _under_way = self.0.hand_ins.clone();
        let team = backers.iter().map(ToString::to_string).collect::<Vec<_>>().join(",");
        let (signed, pass) = credentials(header, pass);
        let (lane, ahead) = self.with_warm(chain, |warm| warm.take(to, config.warm_rest_time));
        let nonce = ahead.as_ref().map_or_else(|| Digest(rand::random()), |ahead| ahead.nonce);
        let (mut is_warm, mut signature) = (false, None);
        let may_stripe = self.may_stripe(to, bundle.len());
        let attempt = async {
            if let Some(Ahead { block, mut answer, .. }) = ahead {
                // `block` lives until the outcome, or the connection would cool during the check.
                let warm = async {
                    let line = format!("{team} {signed} {pass}\n");
                    let _ = block.try_send([line.into(), bundle.clone()]);
                    // If that request breaks unanswered, the block goes the usual way.
                    let Some(Ok(response @ Ok(_))) = self.unless_silent(answer.join_next()).await?
                    else {
                        return Ok(None);
                    };
                    self.outcome(self.judge(to, response).await?, (header, &mut signature), &heard)
                        .await
                        .map(Some)
                };
                let saved = tokio::select! {
                    biased;
                    () = stripes::begin_to_pay(may_stripe) => Ok(None),
                    saved = warm => saved,
                };
                if let Some(saved) = saved.transpose() {
                    is_warm = true;
                    return saved;
                }
            }
            let request = |step: &str| {
                let request = self.hand_in_step(to, step, &team, &signed, &pass);
                request.header(RUN_NONCE_HEADER, nonce.to_string())
            };
            let response =
                self.send_cold(to, (request, nonce), (&bundle, may_stripe), &heard).await?;
            self.outcome(response, (header, &mut signature), &heard).await
        };
        let late = |_| Err(Error::Unreachable("the hand-in took too long".into()));
        let outcome = match timeout(config.transfer_time, attempt).await.unwrap_or_else(late) {
            Ok(claimed) => self.certified(header, claimed).await,
            // Deliveries count this refusal. Any other is only a reason to look for themselves.
            Err(slow) if slow.code() == Some(Code::TooSlow) => {
                let word = overrun(nonce, header.body.id());
                self.check_signed(to, &word, signature).and(Err(slow))
            }
            failed => failed,
        };
        if let Some(why) = outcome.as_ref().err().filter(|_| may_stripe) {
            self.note_failed_stripes(to, why);
        }
        match outcome {
            Ok(_) => self.with_warm(chain, |warm| warm.saved(to, lane, is_warm)),
            Err(_) => self.with_warm(chain, |warm| warm.failed(to, config.warm_rest_time)),
        }
        outcome
    }

    /// Sends the bundle by the steps whose requests `request` makes, until the answer begins.
    async fn send_cold(
        &self,
        to: ValidatorIndex,
        (request, nonce): (impl Fn(&str) -> RequestBuilder, Digest),
        (bundle, may_stripe): (&Bytes, bool),
        heard: impl Fn(Sign),
    ) -> Result<Response, Error> {
        let step = async |name: &str, body: Bytes| match self
            .upload(to, request(name), body.clone())
            .await
        {
            Err(error) if error.is_cut() => self.upload(to, request(name), body).await,
            answer => answer,
        };
        if bundle.len() <= self.0.config.unasked_bytes {
            return self.unless_silent(step("send", bundle.clone())).await?;
        }
        self.unless_silent(step("ask", bundle.slice(..ASK_BYTES))).await??;
        let send = async {
            // Starting again costs less than going on over one connection.
            tokio::select! {
                biased;
                () = stripes::begin_to_pay(may_stripe) => {}
                response = step("send", bundle.clone()) => return response,
            }
            self.upload_striped(to, (request("send&striped=true"), nonce), bundle).await
        };
        tokio::select! {
            biased;
            response = send => response,
            Err(silence) = self.take_pulse(to, heard) => Err(silence),
        }
    }

    fn hand_in_step(
        &self,
        to: ValidatorIndex,
        name: &str,
        team: &str,
        signed: &str,
        pass: &str,
    ) -> RequestBuilder {
        let path = format!("/v1/hand-in?backers={team}&step={name}");
        let request = self.request(Method::POST, to, &path).timeout(self.0.config.transfer_time);
        request.header(SIGNED_HEADER, signed).header(PASS_HEADER, pass)
    }

    /// Sends `body` until the answer begins, since an early answer is a refusal.
    async fn upload(
        &self,
        to: ValidatorIndex,
        request: RequestBuilder,
        body: Bytes,
    ) -> Result<Response, Error> {
        self.knock(to).await?;
        let (length, unanswered) = (body.len(), Arc::new(()));
        let is_wanted = Arc::downgrade(&unanswered);
        let pieces = (0..length).step_by(PIECE_BYTES).map(move |start| {
            let piece = body.slice(start..length.min(start + PIECE_BYTES));
            (start == 0 || is_wanted.strong_count() > 0).then_some(piece).ok_or("it was refused")
        });
        let request = request.header(header::CONTENT_LENGTH, length);
        let request = request.body(Body::wrap_stream(stream::iter(pieces)));
        self.judge(to, carry(&self.0.uploads, request).await).await
    }

    /// A backer sends no heartbeats while a bundle is on its way, so it is asked for them.
    async fn take_pulse(
        &self,
        of: ValidatorIndex,
        heard: impl Fn(Sign),
    ) -> Result<Infallible, Error> {
        let beat = || async {
            sleep(HEARTBEAT).await;
            self.get_bytes(of, "/healthz", MAX_LINE_BYTES, self.0.config.transfer_time).await
        };
        loop {
            heard(Sign::Alive);
            self.unless_silent(async { while beat().await.is_err() {} }).await?;
        }
    }

    async fn certified(
        &self,
        header: &SignedHeader,
        claimed: Candidate,
    ) -> Result<Candidate, Error> {
        let (validator_set, id) = (self.validator_set().clone(), header.body.id());
        let own = Candidate { header: header.clone(), ..claimed.clone() };
        let other = Some(claimed).filter(|it| it.header.key != header.key);
        let is_true = move |it: &Candidate| is_saved(&validator_set, id, it);
        let checked = blocking(move || [own].into_iter().chain(other).find(is_true));
        let candidate = checked.await.ok_or_else(|| Error::lie("a false certificate"))?;
        // Another of the chain's gateways may have come first. But holders may have no other signature
        // than this, and no gateway that has lost its disk would take up a retired key's.
        let signer = candidate.header.key;
        if signer != header.key
            && !self.current_chain(&header.body.chain).await?.info.producers.contains(&signer)
        {
            return Err(Code::Unavailable.because("it is stored only under a retired key").into());
        }
        Ok(candidate)
    }

    /// Reads an accepted hand-in's answer, and leaves an overrun's signature in `signed`.
    async fn outcome(
        &self,
        mut response: Response,
        (header, signed): (&SignedHeader, &mut Option<Signature>),
        heard: impl Fn(Sign),
    ) -> Result<Candidate, Error> {
        let (mut buffer, mut is_alone) = (BytesMut::new(), false);
        loop {
            heard(Sign::Alive);
            while let Some(end) = buffer.iter().position(|&byte| byte == b'\n') {
                let ending = match parse(&buffer.split_to(end + 1))? {
                    HandInStep::Working => continue,
                    HandInStep::Alone(_) if is_alone => continue,
                    HandInStep::Alone(saved) => {
                        let (set, saving) = (self.validator_set().clone(), header.saving());
                        blocking(move || saved.check(&set, &saving)).await.map_err(Error::lie)?;
                        is_alone = true;
                        heard(Sign::Alone);
                        continue;
                    }
                    HandInStep::Saved(saved) => Ok(*saved),
                    HandInStep::Declined(problem) => Err(Error::said(problem)),
                    HandInStep::Overrun { detail, signature } => {
                        *signed = Some(signature);
                        Err(Error::said(Code::TooSlow.because(detail)))
                    }
                };
                // Only a connection that was read to its end can be used again.
                tokio::spawn(timeout(self.0.config.request_time, read(response, 0)));
                return ending;
            }
            match self.unless_silent(response.chunk()).await?? {
                Some(piece) if buffer.len() < MAX_LINE_BYTES => buffer.extend_from_slice(&piece),
                _ => return Err(Error::Unreachable("the answer broke off".into())),
            }
        }
    }

    async fn unless_silent<T>(&self, answer: impl Future<Output = T>) -> Result<T, Error> {
        let answer = timeout(self.0.config.request_time * 2, answer).await;
        answer.map_err(|_| Error::Unreachable("the backer fell silent".into()))
    }
}
