//! Parcels: neighbouring chunks of a small block, which one validator serves in one message.
//!
//! A chunk of a few kilobytes costs more as a message than as bytes. So a block's backers also stock
//! *depots*, each with as many chunks as an idle connection sends at once. That is only a hint: every
//! chunk has its own proof, and holders make up for a depot that fails. See `journal/decisions/availability/parcels.md`.

use crate::{
    context::Context,
    peers::{Budget, LEAST_PRICE_US},
    wire::Message,
};
use lattice_erasure::{Chunk, Encoding, ProvenChunk};
use lattice_net::To;
use lattice_protocol::{Digest, Header, ValidatorIndex};
use std::ops::Range;

/// With fewer holders to ask, a check's messages are too few to matter.
const LEAST_HOLDERS: usize = 32;
/// A chunk's proof and padding take about this part of what a request counts as.
const PROOFS_PER_REQUEST: usize = 5;

#[derive(Clone)]
pub struct Parcel {
    pub depot: ValidatorIndex,
    pub chunks: Range<usize>,
}

impl Parcel {
    /// `None` unless these are exactly its chunks of that block.
    pub fn prove(
        &self,
        ctx: &Context,
        header: &Header,
        chunks: Vec<Chunk>,
    ) -> Option<Vec<ProvenChunk>> {
        let (root, length) = (header.chunk_root.0, header.bundle_bytes as usize);
        let fits = chunks.iter().map(|chunk| usize::from(chunk.index)).eq(self.chunks.clone());
        let proven = chunks.into_iter().map(|chunk| ctx.code.prove(&root, length, chunk).ok());
        fits.then(|| proven.collect())?
    }
}

/// How many chunks each parcel has, if a bundle of this size has parcels.
pub fn parcel_chunks(ctx: &Context, bundle_bytes: usize) -> Option<usize> {
    let (policy, needed) = (&ctx.policy, ctx.thresholds().data_chunks());
    let all_bytes = bundle_bytes + needed * policy.request_bytes / PROOFS_PER_REQUEST;
    let fitting = policy.first_flight_bytes * needed / all_bytes.max(1);
    let count = fitting.max(policy.least_parcel_chunks).min(policy.most_parcel_chunks);
    (count > 1 && needed >= LEAST_HOLDERS && !ctx.link.whole.is_tiny(bundle_bytes)).then_some(count)
}

/// A block's parcels, with as many chunks as a fetch asks for at first. The depots follow from its
/// chain and number, so its producer cannot choose them.
pub fn of(ctx: &Context, header: &Header) -> Vec<Parcel> {
    let Some(each) = parcel_chunks(ctx, header.bundle_bytes as usize) else { return Vec::new() };
    let needed = ctx.thresholds().data_chunks();
    let spare = (needed * ctx.policy.first_spare_percent / 100).max(each);
    let all = (needed + spare).min(ctx.thresholds().size());
    let seed = Digest::of("depots", &(ctx.validator_set.hash(), &header.chain, header.number));
    let depots = ctx.thresholds().draw(&seed, all.div_ceil(each));
    let parcel = |(depot, first)| Parcel { depot, chunks: first..all.min(first + each) };
    depots.into_iter().zip((0..all).step_by(each)).map(parcel).collect()
}

/// A backer sends their parcels to the depots in its share.
pub fn stock(
    ctx: &mut Context,
    header: &Header,
    encoding: &Encoding,
    is_ours: impl Fn(ValidatorIndex) -> bool,
) {
    for Parcel { depot, chunks } in of(ctx, header).into_iter().filter(|it| is_ours(it.depot)) {
        let chunks = chunks.map(|index| encoding.chunk(index)).collect();
        ctx.send(To::One(depot), &Message::Stock { header: Box::new(header.clone()), chunks });
    }
}

/// What this validator answers with, if it is a depot and has been sent its parcel. A false one would
/// get it blamed, so it proves every chunk.
pub fn accept(
    ctx: &mut Context,
    from: ValidatorIndex,
    header: &Header,
    chunks: Vec<Chunk>,
) -> Option<Message> {
    ctx.peers.spend(from, Budget::Approval, LEAST_PRICE_US, ctx.now).then_some(())?;
    let own = of(ctx, header).into_iter().find(|parcel| parcel.depot == ctx.me)?;
    let chunks = own.prove(ctx, header, chunks)?.into_iter().map(ProvenChunk::into_inner);
    Some(Message::Parcel { block: header.id(), chunks: chunks.collect() })
}

#[cfg(test)]
mod tests;
