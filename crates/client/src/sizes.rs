//! How much of validators' answers may be in memory at once.
//!
//! A liar can begin a long answer to each request and never end it, and a gateway may have thousands
//! of requests open. So only a short answer is read freely. A longer one waits for its validator's
//! turn, and meanwhile stays in the socket.
//!
//! So liars can delay a proof of over 2,500 relay headers, and no other answer.

use crate::{Client, Error, remote::MAX_LINE_BYTES, words::Claim};
use bytes::Bytes;
use lattice_http::question::MAX_WORD_BYTES;
use lattice_protocol::ValidatorIndex;
use reqwest::Response;
use tokio::sync::Semaphore;

/// A proof with some 2,500 relay headers. Most have one.
const LONG_PROOF_BYTES: usize = 1 << 20;
/// Proofs are polled for all the time, so a third could else each keep a long one open.
const LONG_PROOFS: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Size {
    /// A status, a header or one chain. No true one is longer than a line.
    Short,
    /// Nearly always short, but nothing bounds its run of relay headers. Its reader verifies it, so it
    /// may come from anybody, such as a cache.
    Proof,
    /// Rules, or a list.
    Long,
}

pub(crate) struct Turns {
    by_validator: Vec<Semaphore>,
    long_proofs: Semaphore,
}

impl Turns {
    pub fn new(validators: usize) -> Self {
        let by_validator = (0..validators).map(|_| Semaphore::new(1)).collect();
        Self { by_validator, long_proofs: Semaphore::new(LONG_PROOFS) }
    }
}

impl Client {
    /// The validator's word, unless it is a proof.
    pub(crate) async fn read_json(
        &self,
        from: ValidatorIndex,
        size: Size,
        response: Response,
    ) -> Result<Bytes, Error> {
        let (claim, body) = (Claim::of(&response), self.read_in_turn(from, size, response).await?);
        if size != Size::Proof {
            self.check_word(claim, &body)?;
        }
        Ok(body)
    }

    /// Whoever has a turn gives it up at its request's time limit.
    pub(crate) async fn read_in_turn(
        &self,
        from: ValidatorIndex,
        size: Size,
        mut response: Response,
    ) -> Result<Bytes, Error> {
        let Turns { by_validator, long_proofs } = &self.0.turns;
        let limit = if size == Size::Short { MAX_LINE_BYTES } else { MAX_WORD_BYTES };
        let (mut body, mut own_turn, mut shared_turn) = (Vec::new(), None, None);
        while let Some(piece) = response.chunk().await? {
            let length = body.len() + piece.len();
            if length > limit {
                return Err(Error::lie("the answer is too long"));
            }
            if length > MAX_LINE_BYTES
                && own_turn.is_none()
                && let Some(turn) = by_validator.get(usize::from(from))
            {
                own_turn = turn.acquire().await.ok();
            }
            if size == Size::Proof && length > LONG_PROOF_BYTES && shared_turn.is_none() {
                shared_turn = long_proofs.acquire().await.ok();
            }
            body.extend_from_slice(&piece);
        }
        Ok(body.into())
    }
}
