//! Handing a block to one backer. Only a verified certificate comes back.

use crate::{
    Client, Error, blocking, is_saved,
    remote::{MAX_LINE_BYTES, carry, parse, read},
    warm::Ahead,
    wire::{HandInStep, SIGNED_HEADER},
};
use bytes::{Bytes, BytesMut};
use futures::{StreamExt, stream};
use lattice_http::pass::{PASS_HEADER, SignedPass};
use lattice_protocol::{Candidate, SignedHeader, ValidatorIndex, encode};
use reqwest::{Method, Response, header};
use tokio::{sync::watch, time::timeout};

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
        self.hand_in_watched(to, header, None, backers, bundle, || ()).await
    }

    /// Calls `heard` at each sign of life.
    pub(crate) async fn hand_in_watched(
        &self,
        to: ValidatorIndex,
        header: &SignedHeader,
        pass: Option<SignedPass>,
        backers: &[ValidatorIndex],
        bundle: Bytes,
        heard: impl Fn(),
    ) -> Result<Candidate, Error> {
        let (chain, config) = (&header.body.chain, &self.0.config);
        let _under_way = self.0.hand_ins.clone();
        let team = backers.iter().map(ToString::to_string).collect::<Vec<_>>().join(",");
        let signed = hex::encode(encode(header));
        let pass = pass.map(|pass| hex::encode(encode(&pass))).unwrap_or_default();
        let take_ahead = || self.with_warm(chain, |warm| warm.take(to, config.warm_rest_time));
        let mut is_warm = false;
        let attempt = async {
            if let Some(Ahead { block, mut answer, .. }) = take_ahead() {
                // `block` lives until the outcome, or the connection would cool during the check.
                let line = format!("{team} {signed} {pass}\n");
                let _ = block.try_send([line.into(), bundle.clone()]);
                // If that request breaks unanswered, the block goes the usual way.
                if let Some(Ok(response @ Ok(_))) = self.unless_silent(answer.join_next()).await? {
                    is_warm = true;
                    return self.outcome(self.judge(to, response).await?, header, heard).await;
                }
            }
            let accepted = watch::Sender::new(false);
            let request = self
                .request(Method::POST, to, &format!("/v1/hand-in?backers={team}"))
                .header(SIGNED_HEADER, signed)
                .header(PASS_HEADER, pass)
                .header(header::CONTENT_LENGTH, bundle.len())
                .body(upload(bundle, config.unasked_bytes, accepted.subscribe()))
                .timeout(config.transfer_time);
            let response = self.unless_silent(carry(&self.0.uploads, request)).await?;
            let response = self.judge(to, response).await?;
            accepted.send_replace(true);
            self.outcome(response, header, heard).await
        };
        let late = |_| Err(Error::Unreachable("the hand-in took too long".into()));
        let outcome = match timeout(config.transfer_time, attempt).await.unwrap_or_else(late) {
            Ok(claimed) => self.certified(header, claimed).await,
            failed => failed,
        };
        match outcome {
            Ok(_) => self.with_warm(chain, |warm| warm.saved(to, is_warm)),
            Err(_) => drop(take_ahead()),
        }
        outcome
    }

    async fn certified(
        &self,
        header: &SignedHeader,
        claimed: Candidate,
    ) -> Result<Candidate, Error> {
        let (validator_set, id) = (self.validator_set().clone(), header.body.id());
        let checked = blocking(move || is_saved(&validator_set, id, &claimed).then_some(claimed));
        checked.await.ok_or_else(|| Error::lie("a false certificate"))
    }

    /// Reads an accepted hand-in's answer.
    async fn outcome(
        &self,
        mut response: Response,
        header: &SignedHeader,
        heard: impl Fn(),
    ) -> Result<Candidate, Error> {
        let mut buffer = BytesMut::new();
        loop {
            heard();
            while let Some(end) = buffer.iter().position(|&byte| byte == b'\n') {
                let ending = match parse(&buffer.split_to(end + 1))? {
                    HandInStep::Working => continue,
                    // The id leaves out the signer, so a liar could sign with a key that the relay
                    // chain refuses.
                    HandInStep::Saved(saved) => Ok(Candidate { header: header.clone(), ..*saved }),
                    HandInStep::Declined(problem) => Err(Error::said(problem)),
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

/// A bundle on its way to a backer. All but its first bytes wait until the backer has `accepted` the
/// header, and are never sent if it refuses.
fn upload(
    mut bundle: Bytes,
    first_bytes: usize,
    mut accepted: watch::Receiver<bool>,
) -> reqwest::Body {
    let first = bundle.split_to(first_bytes.min(bundle.len()));
    let rest = (!bundle.is_empty())
        .then_some(async move { accepted.wait_for(|&yes| yes).await.map(|_| bundle) });
    reqwest::Body::wrap_stream(
        stream::iter([Ok(first)]).chain(stream::iter(rest).then(|rest| rest)),
    )
}
