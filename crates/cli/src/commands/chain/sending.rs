//! Sending a chain update so that one which is called rejected can never take effect.
//!
//! Whoever has seen its signature can have it obeyed once it fits. So that leaves only when validators
//! would take it. If it is overtaken even so, an order that changes nothing takes its sequence number.
//! A registration has none, and gets a last height instead.

use anyhow::anyhow;
use lattice_client::{Basis, Client, Code, Error};
use lattice_protocol::{ChainUpdate, SignedChainUpdate, SigningKey};

/// Validators agree on the relay chain's height in such steps.
const STEP_HEIGHTS: u64 = 16;
const LIFE_HEIGHTS: u64 = 3 * STEP_HEIGHTS - 1;
const REJECTED: &str = "the order is rejected";

pub struct Sending<'a> {
    client: &'a Client,
    key: &'a SigningKey,
    /// The chain update, or what stands for it.
    order: ChainUpdate,
    signature_may_leave: bool,
    /// Why it is being called off.
    rejection: Option<Error>,
}

impl<'a> Sending<'a> {
    pub fn new(client: &'a Client, key: &'a SigningKey, order: &ChainUpdate) -> Self {
        // A module can have many parts, and the first has shown that they fit.
        let signature_may_leave =
            matches!(order, ChainUpdate::Upload { part, .. } if part.offset > 0);
        Self { client, key, order: order.clone(), signature_may_leave, rejection: None }
    }

    /// Sends it once, and gives what holds it up, if anything.
    pub async fn send(&mut self, basis: Basis) -> anyhow::Result<Option<String>> {
        if let Err(error) = self.date().await {
            return Ok(Some(error.to_string()));
        }
        let signed =
            SignedChainUpdate::new(self.client.validator_set(), self.key, self.order.clone());
        if !self.signature_may_leave {
            match self.client.try_chain_update(&signed, basis).await {
                Ok(()) => self.signature_may_leave = true,
                Err(error) if error.is_lasting() && self.is_rejection_final().await => {
                    return Err(anyhow!(error).context(REJECTED));
                }
                Err(error) => return Ok(Some(error.to_string())),
            }
        }
        let Err(error) = self.client.chain_update(&signed, basis).await else { return Ok(None) };
        let delay = error.to_string();
        if error.is_lasting() {
            self.call_off(error).await?;
        }
        Ok(Some(delay))
    }

    /// Whether validators would take it now. Its signature does not leave.
    pub async fn try_only(mut self, basis: Basis) -> anyhow::Result<()> {
        self.date().await?;
        let signed = SignedChainUpdate::new(self.client.validator_set(), self.key, self.order);
        let tried = self.client.try_chain_update(&signed, basis).await;
        tried.map_err(|error| anyhow!(error).context("the order would not be taken now"))
    }

    /// Why the chain update's place was taken without its effect.
    pub fn failure(&mut self) -> anyhow::Error {
        match self.rejection.take() {
            Some(error) => anyhow!(error).context(REJECTED),
            None => anyhow!(
                "the order had no effect: another reached the log first, or the chain's module is \
                 refused under these limits, which `lattice chain check` explains"
            ),
        }
    }

    /// Gives a registration a last height, and begins anew once that has passed.
    async fn date(&mut self) -> Result<(), Error> {
        let Some(registration) = self.order.registration().cloned() else {
            return Ok(());
        };
        let height = STEP_HEIGHTS * self.client.change(None, |it| it.height / STEP_HEIGHTS).await?;
        if !matches!(self.order, ChainUpdate::RegisterUntil { last_height, .. } if last_height >= height.max(1))
        {
            self.order =
                ChainUpdate::RegisterUntil { registration, last_height: height + LIFE_HEIGHTS };
            self.signature_may_leave = false;
        }
        Ok(())
    }

    /// A registration may have been refused only for coming late, or be in force from an earlier sending.
    async fn is_rejection_final(&mut self) -> bool {
        let rejected = self.order.clone();
        if !matches!(rejected, ChainUpdate::RegisterUntil { .. }) {
            return true;
        }
        let is_unknown = |error: Error| error.code() == Some(Code::UnknownChain);
        self.date().await.is_ok()
            && self.order == rejected
            && self.client.by_rulings().certain_chain(rejected.chain()).await.is_err_and(is_unknown)
    }

    async fn call_off(&mut self, rejection: Error) -> anyhow::Result<()> {
        if self.order.registration().is_some() {
            return Ok(());
        }
        if let Some(first) = self.rejection.take() {
            return Err(anyhow!(first).context(
                "the order does not fit now, but it was sent, and can take effect until the same key \
                 has changed this chain again",
            ));
        }
        let Ok(now) = self.client.by_rulings().certain_chain(self.order.chain()).await else {
            return Ok(());
        };
        // Only an order with this sequence number could change what these repeat.
        let (chain, suspended, producers) = (now.name, now.suspended, now.producers);
        let idle = if self.order.is_registrars() {
            ChainUpdate::SetSuspended { chain, sequence: now.registrar_sequence, suspended }
        } else {
            ChainUpdate::SetProducers { chain, sequence: now.sequence, producers }
        };
        if idle.sequence() == self.order.sequence() {
            (self.order, self.rejection) = (idle, Some(rejection));
        }
        Ok(())
    }
}
