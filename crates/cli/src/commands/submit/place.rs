//! What has become of the place after `--parent`.

use super::Args;
use anyhow::{bail, ensure};
use lattice_client::{Client, Undelivered, has_body, wire::ChainInfo};
use lattice_protocol::{BlockId, Proof};
use std::time::Duration;

const PAUSE: Duration = Duration::from_millis(500);

pub enum Place {
    /// The parent is the newest included block of this chain.
    Free(Box<ChainInfo>),
    /// An earlier try has made the body final there.
    Final(Box<Proof>),
}

/// An included child may lapse, so it is waited for until it is final or gone.
pub async fn find(client: &Client, args: &Args, body: &[u8]) -> anyhow::Result<Place> {
    loop {
        let info = client.by_rulings().certain_chain(&args.chain).await?;
        let Some(parent) = args.parent.filter(|id| *id != info.included.id) else {
            return Ok(Place::Free(info.into()));
        };
        let number = number_of(client, args, parent).await? + 1;
        if number <= info.finalized.number {
            let proof = client.final_block(&args.chain, number).await?;
            let (winner, id) = (&proof.header, proof.ruling.block);
            if !has_body(client.validator_set(), winner, &body.to_vec().into()) {
                bail!(Undelivered::Lost { to: id, is_sibling: winner.parent == parent });
            }
            ensure!(
                winner.parent == parent,
                "block {id} is final with this body, on another parent"
            );
            return Ok(Place::Final(proof.into()));
        }
        ensure!(
            number <= info.included.number,
            "block {parent} is not on the relay chain; submit it, or a replacement, on its own parent"
        );
        tokio::time::sleep(PAUSE).await;
    }
}

async fn number_of(client: &Client, args: &Args, block: BlockId) -> anyhow::Result<u64> {
    if block == BlockId::ZERO {
        return Ok(0);
    }
    let header = client.header_of(block).await?;
    ensure!(header.chain == args.chain, "block {block} is of the chain {}", header.chain);
    Ok(header.number)
}
