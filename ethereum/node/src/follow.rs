//! Makes the node's chain the one that the relay has proven final, whoever produced it.

mod proofs;

pub use proofs::Proofs;

use crate::gateway::{Gateway, Patience, code_of};
use crate::{block, chain::Chain, standing::Standing};
use anyhow::{Context, Result, ensure};
use ethrex_common::{H256, types::Block};
use ethrex_rlp::decode::RLPDecode;
use futures::future::join_all;
use lattice_protocol::{Header, ValidatorSet};

const FETCHED_AT_ONCE: usize = 8;

/// Ends only if the disk fails, or if the final chain is not one that this node can have.
pub fn run(
    chain: &Chain,
    gateway: &Gateway,
    genesis: &ValidatorSet,
    standing: &Standing,
) -> Result<()> {
    let (mut proofs, mut patience) = (Proofs::new(chain, gateway, genesis)?, Patience::default());
    loop {
        match proofs.next(standing.highest()) {
            Ok(headers) => {
                for some in headers.chunks(FETCHED_AT_ONCE) {
                    let blocks = join_all(some.iter().map(|it| fetch(chain, gateway, it)));
                    for (header, block) in some.iter().zip(crate::wait(blocks)) {
                        take(chain, gateway, header, block, &mut patience)?;
                    }
                }
            }
            Err(error) if code_of(&error) == "not-final" && error.chain().count() == 1 => {}
            Err(error) => patience.bear("get the next finality proof", &error),
        }
    }
}

/// `fetched` is as [`fetch`] gives it.
fn take(
    chain: &Chain,
    gateway: &Gateway,
    header: &Header,
    mut fetched: Result<Option<Block>>,
    patience: &mut Patience,
) -> Result<()> {
    let (hash, number) = (H256(header.head.0), header.number);
    // The producer's thread can get a block of its own in first, so this may take several turns.
    while !chain.finalize(hash, header.id())? {
        let parent = chain.line.lock().finalized.clone();
        let follows = parent.hash().0 == header.parent_head.0;
        ensure!(follows, "final block {number} is of another chain than the data directory has");
        let Ok(Some(block)) = &fetched else {
            if let Err(error) = &fetched {
                patience.bear(&format!("fetch final block {number}"), error);
            }
            fetched = crate::wait(fetch(chain, gateway, header));
            continue;
        };
        let sealed = block::rerun(&chain.store, &parent, block);
        let sealed = sealed.with_context(|| format!("final block {number} fails in this node"))?;
        chain.roll_back(&mut chain.line.lock(), 0)?;
        chain.append(sealed)?;
    }
    Ok(())
}

/// None if the block is pending here.
async fn fetch(chain: &Chain, gateway: &Gateway, header: &Header) -> Result<Option<Block>> {
    let hash = H256(header.head.0);
    if chain.line.lock().position(hash).is_some() {
        return Ok(None);
    }
    if let Some(logged) = chain.logged(hash)? {
        return Ok(Some(logged));
    }
    let block = Block::decode_unfinished(&gateway.body(header.id()).await?)?.0;
    let (own, contents) = (&block.header, &block.body);
    ensure!(own.hash() == hash, "the gateway gives another block");
    ethrex_common::types::validate_block_body(own, contents, &ethrex_crypto::NativeCrypto)?;
    Ok(Some(block))
}
