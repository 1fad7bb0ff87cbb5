//! Makes the node's chain the one that the relay has proven final, whoever produced it.

use crate::gateway::{Gateway, Patience, Problem, code_of};
use crate::{block, chain::Chain};
use anyhow::{Context, Result, ensure};
use ethrex_common::{H256, types::Block};
use ethrex_rlp::decode::RLPDecode;
use lattice_protocol::Header;

/// Ends only if the disk fails, or if the final chain is not one that this node can have.
pub fn run(chain: &Chain, gateway: &Gateway) -> Result<()> {
    let mut patience = Patience::default();
    loop {
        match next_final(chain, gateway) {
            Ok(headers) => {
                for header in headers {
                    take(chain, gateway, &header, &mut patience)?;
                }
            }
            Err(error) if code_of(&error) == "not-final" => {}
            Err(error) => patience.bear("get the next finality proof", &error),
        }
    }
}

fn next_final(chain: &Chain, gateway: &Gateway) -> Result<Vec<Header>> {
    let after = chain.tips().finalized;
    match gateway.proven(after + 1) {
        Err(error) if error.downcast_ref().is_some_and(|it: &Problem| it.status == 410) => {}
        other => return Ok(vec![other?]),
    }
    // The proof of a chain's tip never expires, so a producer that was long away needs no archive.
    let tip = gateway.proven(gateway.info()?.finalized.number)?;
    if chain.line.lock().position(H256(tip.head.0)).is_some() {
        return Ok(vec![tip]);
    }
    gateway.archived(after).context("the next block is so old that only an archive has it")
}

fn take(chain: &Chain, gateway: &Gateway, header: &Header, patience: &mut Patience) -> Result<()> {
    let (hash, number) = (H256(header.head.0), header.number);
    // The producer's thread can get a block of its own in first, so this may take several turns.
    while !chain.finalize(hash, header.id())? {
        let parent = chain.line.lock().finalized.clone();
        let follows = parent.hash().0 == header.parent_head.0;
        ensure!(follows, "final block {number} is of another chain than the data directory has");
        let block = match chain.logged(hash)?.map_or_else(|| fetch(gateway, header), Ok) {
            Ok(block) => block,
            Err(error) => {
                patience.bear(&format!("fetch final block {number}"), &error);
                continue;
            }
        };
        let sealed = block::rerun(&chain.store, &parent, &block);
        let sealed = sealed.with_context(|| format!("final block {number} fails in this node"))?;
        chain.roll_back(&mut chain.line.lock(), 0)?;
        chain.append(sealed)?;
    }
    Ok(())
}

fn fetch(gateway: &Gateway, header: &Header) -> Result<Block> {
    let block = Block::decode_unfinished(&gateway.body(header.id())?)?.0;
    let (own, contents) = (&block.header, &block.body);
    ensure!(own.hash().0 == header.head.0, "the gateway gives another block");
    ethrex_common::types::validate_block_body(own, contents, &ethrex_crypto::NativeCrypto)?;
    Ok(block)
}
