//! Questions to one particular validator. Nothing here fails over, and nothing is believed.

use anyhow::{Context, Result};
use bytes::Bytes;
use lattice_client::{
    Client,
    wire::{ChainInfo, NodeStatus, RelayEntry},
};
use lattice_protocol::{
    BlockId, FinalityCertificate, MAX_BUNDLE_BYTES, RelayBlock, RelayHeader, Serial,
    ValidatorIndex, ValidatorSet, decode,
};
use std::{sync::Arc, time::Duration};

const RELAY_BLOCK_TIME: Duration = Duration::from_secs(3);
const BUNDLE_TIME: Duration = Duration::from_secs(30);

pub struct Probe(Client);

impl Probe {
    pub fn new(validator_set: Arc<ValidatorSet>) -> Self {
        Self(Client::new(validator_set))
    }

    pub async fn status(&self, of: ValidatorIndex) -> Result<NodeStatus> {
        Ok(self.0.status(of).await?)
    }

    /// Whether it is caught up, voting, and connected to every other validator.
    pub async fn is_ready(&self, validator: ValidatorIndex) -> bool {
        let others = self.0.validator_set().thresholds().size() - 1;
        let status = self.status(validator).await;
        status.is_ok_and(|s| s.synced && s.validator.is_some_and(|own| own.peers >= others))
    }

    pub async fn relay_block(
        &self,
        of: ValidatorIndex,
        height: u64,
    ) -> Result<(RelayBlock, FinalityCertificate)> {
        let (path, limit) = (format!("/v1/relay/{height}"), 2 * lattice_relay::MAX_BLOCK_BYTES);
        Ok(decode(&self.0.get_bytes(of, &path, limit, RELAY_BLOCK_TIME).await?)?)
    }

    pub async fn relay_header(&self, of: ValidatorIndex, height: u64) -> Result<RelayHeader> {
        let path = format!("/v1/relay/headers?from={height}&to={height}");
        let entries: Vec<RelayEntry> = self.0.get(of, &path).await?;
        Ok(entries.into_iter().next().context("it has no such header")?.header)
    }

    pub async fn chains(&self, of: ValidatorIndex) -> Result<Vec<ChainInfo>> {
        Ok(self.0.get(of, "/v1/chains?hint=true").await?)
    }

    pub async fn checks_begun(&self, by: ValidatorIndex, from: Serial) -> Result<Vec<Serial>> {
        Ok(self.0.get(by, &format!("/v1/checks?from={from}")).await?)
    }

    pub async fn metrics(&self, of: ValidatorIndex) -> Result<String> {
        let text = self.0.get_bytes(of, "/metrics", MAX_BUNDLE_BYTES as usize, BUNDLE_TIME).await?;
        Ok(String::from_utf8_lossy(&text).into_owned())
    }

    pub async fn bundle(&self, from: ValidatorIndex, id: BlockId) -> Result<Bytes> {
        let path = format!("/v1/blocks/{id}/bundle");
        Ok(self.0.get_bytes(from, &path, MAX_BUNDLE_BYTES as usize, BUNDLE_TIME).await?)
    }
}
