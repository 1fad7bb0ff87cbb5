//! An honest gateway behind a scenario's link, which `lattice gateway` has no seam for.

use crate::{
    link::{Link, Place},
    scenario::Links,
};
use anyhow::{Context, Result};
use lattice_client::Client;
use lattice_node::keyfile;
use lattice_protocol::{ChainName, ValidatorSet};
use serde::{Deserialize, Serialize};
use std::{fs, net::SocketAddr, path::PathBuf};
use tokio::net::TcpListener;

#[derive(Serialize, Deserialize)]
pub(crate) struct LinkedGateway {
    pub genesis: PathBuf,
    pub chain: ChainName,
    pub key: PathBuf,
    pub data: PathBuf,
    pub listen: SocketAddr,
    pub links: Links,
    pub place: Option<Place>,
    /// As `lattice gateway --senders`.
    pub senders: String,
}

/// Runs the gateway that a drill described, until it is killed.
pub fn gateway(orders: &str) -> Result<()> {
    lattice_node::logs::init();
    let LinkedGateway { genesis, chain, key, data, listen, links, place, senders } =
        serde_json::from_str(orders).context("the gateway's orders are malformed")?;
    let validator_set = ValidatorSet::from_json(&fs::read(genesis)?)?;
    let producer = keyfile::read(&key, None)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let link = Link::new(links, place);
        let client = Client::over(validator_set.clone(), || link.carrier());
        let (token, force_block, archive) = Default::default();
        let senders = senders.parse()?;
        let config = lattice_gateway::Config {
            validator_set,
            chain,
            producer,
            data,
            token,
            force_block,
            archive,
            senders,
        };
        Ok(lattice_gateway::serve_through(client, config, TcpListener::bind(listen).await?).await?)
    })
}
