//! Sending a chain update, and deciding which rejections of it to believe.
//!
//! A validator that lags truly rejects what the others take, and so does one that has seen this very
//! update take effect. With the liars, either makes a third and one.

use crate::{Client, Code, Error, Problem};
use lattice_protocol::{Signature, SignedChainUpdate};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// Validators that a chain update is given to at a time.
const FORWARDERS: usize = 8;

/// What the sender of a chain update knows of the chain.
#[derive(Clone, Copy, Debug)]
pub struct Basis {
    /// The newest version of the chain's terms in which the update has not taken effect. It is zero
    /// for a registration.
    pub chain_updates: u64,
    since: Instant,
}

impl Basis {
    /// Make it when the update is signed, and keep it for each sending.
    pub fn new(chain_updates: u64) -> Self {
        Self { chain_updates, since: Instant::now() }
    }

    /// A rejection without a version rests on other chains too. It is current only once no synced
    /// validator can still go by a state from before the update was signed. An answer may be
    /// read long after it was given, so it is as old as its request.
    fn is_current(&self, rejection: &Problem, asked: Instant, longest_lag: Duration) -> bool {
        match rejection.chain_updates {
            _ if rejection.code == Code::Stale => false,
            Some(version) => version == self.chain_updates,
            None => asked >= self.since + longest_lag,
        }
    }
}

impl Client {
    /// Gives a chain update to a few validators. `Ok` claims nothing: repeat it until
    /// [`Client::certain_chain`] shows the effect. A lasting error is a rejection by a third and one,
    /// under the terms of `basis`.
    pub async fn chain_update(
        &self,
        signed: &SignedChainUpdate,
        basis: Basis,
    ) -> Result<(), Error> {
        let enough = self.certain().min(FORWARDERS);
        self.send_chain_update(signed, basis, enough, |_| false).await
    }

    /// Whether a third and one would take a chain update now. They do not get its signature.
    ///
    /// Ask this first. Whoever has seen a signed update can have it obeyed once it fits, and only its
    /// last height, or the loss of its name or of its sequence number, ends that.
    pub async fn try_chain_update(
        &self,
        signed: &SignedChainUpdate,
        basis: Basis,
    ) -> Result<(), Error> {
        let unsigned = SignedChainUpdate { signature: Signature([0; 64]), ..signed.clone() };
        // Validators look at the signature only once all else fits.
        let flaw = unsigned.check(self.validator_set()).err().map(|bad| bad.to_string());
        let would_take = |no: &Problem| Some(&no.detail) == flaw.as_ref();
        self.send_chain_update(&unsigned, basis, self.certain(), would_take).await
    }

    async fn send_chain_update(
        &self,
        signed: &SignedChainUpdate,
        basis: Basis,
        enough: usize,
        is_yes: impl Fn(&Problem) -> bool + Copy,
    ) -> Result<(), Error> {
        let longest_lag = Duration::from_millis(self.validator_set().params().stall_ms());
        let obstacle = &Mutex::new(None);
        let post = |at| async move {
            let asked = Instant::now();
            match self.post(at, "/v1/orders", signed).await {
                Err(Error::Problem(no)) if is_yes(&no) => Ok(()),
                Err(busy) if busy.code() == Some(Code::Busy) => {
                    *obstacle.lock() = Some(format!("a validator says: {busy}"));
                    Err(busy)
                }
                Err(Error::Problem(no))
                    if !no.code.is_passing() && !basis.is_current(&no, asked, longest_lag) =>
                {
                    Err(Code::Unavailable
                        .because(format!("under other terms, perhaps: {no}"))
                        .into())
                }
                answer => answer,
            }
        };
        let answer = match self.agreed(enough, post).await {
            Err(denial) if self.is_doubtful(&denial, enough) => {
                self.agreed(self.certain(), post).await
            }
            answer => answer,
        };
        // Validators that all put it off have not failed to agree, and their reason is what helps.
        answer.map_err(|error| match obstacle.lock().take() {
            Some(why) if !error.is_lasting() => Code::Unavailable.because(why).into(),
            _ => error,
        })
    }
}
