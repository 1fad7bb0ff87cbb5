//! Holding: take this validator's chunk of a block, sync it, and sign the receipt (R3).

use crate::{
    backing::MOST_BACKERS,
    bucket::ChainBuckets,
    desk::{Chore, Desk},
    peers::Budget,
    recent::Recent,
    wire::{Message, Spread},
};
use lattice_erasure::ProvenChunk;
use lattice_net::To;
use lattice_protocol::{BlockId, Receipt, SignedHeader, Signers, ValidatorIndex, WINDOW};
use std::collections::BTreeMap;

/// Chunks on their way to the disk. More are dropped, and their backers send them again.
const MOST_WRITING: usize = 512;
const RECEIPTS_KEPT: usize = 512;
const RECEIPT_PRICE_US: u64 = 5000;
/// Honest backers ask for a second receipt only around the end of a period.
const ASK_PRICE_US: u64 = 50_000;

pub struct Holder {
    /// Who waits for each receipt.
    writing: BTreeMap<(BlockId, u64), Signers>,
    signed: Recent<(BlockId, u64), Receipt>,
    buckets: ChainBuckets,
}

impl Default for Holder {
    fn default() -> Self {
        let signed = Recent::new(RECEIPTS_KEPT);
        Self { writing: BTreeMap::new(), signed, buckets: ChainBuckets::for_holders() }
    }
}

impl Holder {
    pub fn count(&self) -> usize {
        self.writing.len()
    }

    /// Gives the chunk back if it is new here and was accepted.
    pub fn on_spread(
        &mut self,
        desk: &mut Desk,
        from: ValidatorIndex,
        spread: Spread,
    ) -> Option<(BlockId, ProvenChunk)> {
        let Spread { header, period, mut backers, chunk } = spread;
        let block = header.body.id();
        backers.truncate(MOST_BACKERS);
        backers.retain(|&backer| desk.committee().contains(backer));
        backers.push(from);
        if !self.still_to_sign(desk, from, (block, period), &backers) {
            return None;
        }
        let (root, length) = (header.body.chunk_root.0, header.body.bundle_bytes as usize);
        let mine = usize::from(chunk.index) == desk.committee().chunk_of(&block, desk.me);
        let sound = mine && Self::is_registered(desk, &header);
        let Some(chunk) = sound.then(|| desk.code.prove(&root, length, chunk).ok()).flatten()
        else {
            desk.meters.dropped("bad_spread");
            return None;
        };
        // Anyone can replay a chunk that is already here, and then its chain pays for nothing.
        if desk.chunks.lasts(&block, desk.state.time_ms()) {
            self.sign_again(desk, from, (block, period), &backers);
            return None;
        }
        if self.writing.range((block, 0)..=(block, u64::MAX)).next().is_none() {
            let chain = desk.state.chain(&header.body.chain)?;
            if self.buckets.wait(desk.now, chain, &header.key) > 0 {
                desk.meters.dropped("chain_over_rate");
                return None;
            }
            self.buckets.charge(desk.now, chain);
        }
        desk.throttle.lock().on_block(&desk.state, &header.body);
        self.writing.insert((block, period), backers.into_iter().collect());
        desk.chore(Chore::Hold { block, period, new: Some(Box::new((header, chunk.clone()))) });
        Some((block, chunk))
    }

    pub fn on_ask(&mut self, desk: &mut Desk, from: ValidatorIndex, block: BlockId, period: u64) {
        if self.still_to_sign(desk, from, (block, period), &[from]) && desk.chunks.contains(&block)
        {
            self.sign_again(desk, from, (block, period), &[from]);
        }
    }

    /// An ask costs its sender nothing, so it is dear, and leaves most of the room to new chunks.
    fn sign_again(
        &mut self,
        desk: &mut Desk,
        from: ValidatorIndex,
        (block, period): (BlockId, u64),
        to: &[ValidatorIndex],
    ) {
        if self.writing.len() < MOST_WRITING / 4 {
            desk.peers.charge(from, Budget::Receipts, ASK_PRICE_US, desk.now);
            self.writing.insert((block, period), to.iter().copied().collect());
            desk.chore(Chore::Hold { block, period, new: None });
        }
    }

    /// Deals with a request that needs no new receipt, or may not have one.
    fn still_to_sign(
        &mut self,
        desk: &mut Desk,
        from: ValidatorIndex,
        key: (BlockId, u64),
        to: &[ValidatorIndex],
    ) -> bool {
        // A receipt for a far-off period would let a block be included after its chunks are gone.
        let timely = key.1.abs_diff(desk.state.period()) <= 1;
        if !timely || !desk.peers.spend(from, Budget::Receipts, RECEIPT_PRICE_US, desk.now) {
            desk.meters.dropped("receipt_refused");
        } else if let Some(waiting) = self.writing.get_mut(&key) {
            to.iter().for_each(|&backer| _ = waiting.insert(backer));
        } else if let Some(receipt) = self.signed.get(&key).filter(|_| desk.chunks.contains(&key.0))
        {
            desk.peers.charge(from, Budget::Receipts, ASK_PRICE_US, desk.now);
            desk.send(To::One(from), &Message::Receipt(receipt.clone()));
        } else if self.writing.len() >= MOST_WRITING {
            desk.meters.dropped("holding_full");
        } else {
            return true;
        }
        false
    }

    /// Laxer than a backer's test, because this validator's state may be a little behind or ahead.
    fn is_registered(desk: &Desk, signed: &SignedHeader) -> bool {
        let header = &signed.body;
        desk.state.chain(&header.chain).is_some_and(|chain| {
            chain.producers.contains(&signed.key)
                && chain.may_include(header.number)
                && header.number.saturating_add(WINDOW) > chain.finalized.number
                && (1..=chain.rules_at(header.number).rules.limits.bundle_bytes)
                    .contains(&header.bundle_bytes)
                && signed.check(&desk.roster).is_ok()
        })
    }

    pub fn on_held(
        &mut self,
        desk: &mut Desk,
        period: u64,
        block: BlockId,
        held: Option<crate::chunks::Held>,
    ) {
        let waiting = self.writing.remove(&(block, period)).unwrap_or_default();
        if let Some(held) = held.filter(|_| desk.may_sign()) {
            desk.meters.done("receipt");
            let receipt = desk.gate.receipt(&held, period);
            self.signed.insert((block, period), receipt.clone(), 1);
            desk.send(To::Some(waiting.iter().collect()), &Message::Receipt(receipt));
        }
    }
}
