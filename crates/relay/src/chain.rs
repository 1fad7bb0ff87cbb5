//! What the relay chain knows of one chain.

use crate::{
    Registered, Upload,
    lapses::Lapses,
    outgoing::Outgoing,
    shared::{Commit, Shared, write},
};
use borsh::{BorshDeserialize, BorshSerialize};
use lattice_protocol::{
    BlockId, ChainName, Header, Limits, MAX_PRODUCERS, PublicKey, Registration, Reservation,
    Serial, Tip, window,
};
use std::{collections::BTreeSet, sync::Arc};

/// Tokens come this many times faster than the chain's interval, so that it can catch up after an
/// outage that was longer than its burst.
const REFILL_SPEED: u32 = 2;
/// An owner who retires more keys than this in a day can harm only its own chain, and only those of
/// its saved blocks that were never included.
const FORMER_PRODUCERS_KEPT: usize = 4 * MAX_PRODUCERS;
/// Enough for four invalid blocks, each with a full window of descendants. Only the chain's own
/// producers can make more.
const DROPPED_WINDOWS_KEPT: u64 = 4;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Chain {
    pub name: ChainName,
    pub owner: PublicKey,
    pub producers: Vec<PublicKey>,
    /// The keys that were retired last, oldest first. A saved block outlives the terms that admitted
    /// it, and repair must still tell it from one that liars made up.
    former_producers: Vec<PublicKey>,
    /// For the same reason, the largest bundle that its allowance has ever allowed.
    pub largest_bundle_bytes: u32,
    /// And the fastest rate.
    pub shortest_interval_ms: u32,
    pub largest_burst: u32,
    pub interval_ms: u32,
    pub burst: u32,
    /// What the owner's next chain update must carry.
    pub sequence: u64,
    /// What the registrar's next chain update must carry.
    pub registrar_sequence: u64,
    /// The most that new rules may give a block.
    pub limits: Limits,
    pub reservation: Reservation,
    pub module_quota: u32,
    /// While it is suspended, the last block that may still be included.
    pub(crate) suspended_after: Option<u64>,
    pub(crate) upload: Option<Shared<Upload>>,
    /// Its updates are paid for at this relay time.
    pub(crate) chain_updates_paid_ms: u64,
    pub included: Tip,
    pub finalized: Tip,
    /// That block's.
    pub(crate) mailbox: Option<lattice_protocol::Digest>,
    /// The rules of the block after `finalized`. An orphaning can bring the chain back to it.
    pub(crate) rules: Arc<Registered>,
    /// Later rules, each with its first block's number, in order.
    pub(crate) upgrades: Vec<(u64, Arc<Registered>)>,
    /// Oldest first.
    pub(crate) outgoing: Vec<Outgoing>,
    /// Its pending blocks, lowest first.
    pub(crate) serials: Vec<Serial>,
    /// The token bucket is full at this relay time.
    pub(crate) full_ms: u64,
    /// Blocks found invalid, until their number is final and they are stale anyway.
    pub(crate) invalid: BTreeSet<(u64, BlockId)>,
    /// Its invalid and orphaned blocks with the highest numbers. Their rulings expire, and nothing
    /// else would then tell them from a block that only lost to a sibling.
    drops: BTreeSet<(u64, BlockId)>,
    /// The highest number of one that `drops` had no room for.
    last_forgotten_drop: u64,
    pub(crate) suspects: BTreeSet<PublicKey>,
    pub(crate) lapses: Lapses,
}

impl Chain {
    pub(crate) fn new(registration: &Registration, rules: Arc<Registered>) -> Self {
        Self {
            name: registration.name.clone(),
            owner: registration.owner,
            producers: registration.producers.clone(),
            former_producers: Vec::new(),
            largest_bundle_bytes: registration.rules.limits.bundle_bytes,
            shortest_interval_ms: registration.interval_ms,
            largest_burst: registration.burst,
            interval_ms: registration.interval_ms,
            burst: registration.burst,
            sequence: 0,
            registrar_sequence: 0,
            limits: registration.rules.limits,
            reservation: registration.reservation,
            module_quota: registration.module_quota,
            suspended_after: None,
            upload: None,
            chain_updates_paid_ms: 0,
            included: registration.origin(),
            finalized: registration.origin(),
            mailbox: None,
            rules,
            upgrades: Vec::new(),
            outgoing: Vec::new(),
            serials: Vec::new(),
            full_ms: 0,
            invalid: BTreeSet::new(),
            drops: BTreeSet::new(),
            last_forgotten_drop: 0,
            suspects: BTreeSet::new(),
            lapses: Lapses::default(),
        }
    }

    /// How many of its blocks may be accepted but not yet final. It never shrinks, because it also
    /// bounds which blocks can have been saved under earlier terms.
    pub fn window(&self) -> u64 {
        window(self.shortest_interval_ms)
    }

    /// The rules of block `number`. Those of final blocks are not kept: compare the hash.
    pub fn rules_at(&self, number: u64) -> &Arc<Registered> {
        let upgrade = self.upgrades.iter().rfind(|(from, _)| *from <= number);
        upgrade.map_or(&self.rules, |(_, rules)| rules)
    }

    /// Every set of rules that is kept, with the first number that is not final and must name it.
    pub fn schedule(&self) -> impl Iterator<Item = (u64, &Arc<Registered>)> {
        let later = self.upgrades.iter().map(|(from, rules)| (*from, rules));
        [(self.finalized.number + 1, &self.rules)].into_iter().chain(later)
    }

    /// A chain whose first module is still being uploaded has none.
    pub fn has_rules(&self) -> bool {
        !self.rules.rules.module.is_empty()
    }

    pub fn was_producer(&self, key: &PublicKey) -> bool {
        self.former_producers.contains(key)
    }

    pub(crate) fn set_producers(&mut self, producers: &[PublicKey]) {
        let former = &mut self.former_producers;
        former.append(&mut self.producers);
        former.retain(|key| !producers.contains(key));
        former.drain(..former.len().saturating_sub(FORMER_PRODUCERS_KEPT));
        self.producers = producers.to_vec();
        self.suspects.retain(|suspect| producers.contains(suspect));
    }

    /// Whether the block was ever invalid or orphaned. `None` if the state no longer knows.
    pub fn was_dropped(&self, header: &Header) -> Option<bool> {
        let block = (header.number, header.id());
        let is_named = self.drops.contains(&block) || self.is_barred(block);
        (is_named || header.number > self.last_forgotten_drop).then_some(is_named)
    }

    pub(crate) fn is_barred(&self, block: (u64, BlockId)) -> bool {
        self.invalid.contains(&block) || self.lapses.barred.contains(&block)
    }

    fn drops_kept(&self) -> usize {
        (DROPPED_WINDOWS_KEPT * self.window()) as usize
    }

    pub(crate) fn note_drop(&mut self, number: u64, block: BlockId) {
        self.drops.insert((number, block));
        if self.drops.len() > self.drops_kept()
            && let Some((lowest, _)) = self.drops.pop_first()
        {
            self.last_forgotten_drop = self.last_forgotten_drop.max(lowest);
        }
    }

    pub(crate) fn suspect(&mut self, producer: PublicKey) {
        self.suspects.extend(self.producers.contains(&producer).then_some(producer));
    }

    /// Whether this producer was caught with an invalid block.
    pub fn is_suspect(&self, producer: &PublicKey) -> bool {
        self.suspects.contains(producer)
    }

    /// The relay time from which the token bucket allows another block.
    pub fn next_token_ms(&self) -> u64 {
        self.full_ms.saturating_sub(u64::from(self.burst.saturating_sub(1)) * self.token_ms())
    }

    pub(crate) fn spend_token(&mut self, header: &Header, time_ms: u64) {
        let price_ms = self.weight_ms(header).div_ceil(REFILL_SPEED.into());
        self.full_ms = self.full_ms.max(time_ms).saturating_add(price_ms);
    }

    /// The bucket's debt is a time. After a change of the rate or the burst it could be more than the
    /// new bucket holds, and the chain would stand still until the rest was paid.
    pub(crate) fn cap_debt(&mut self, time_ms: u64) {
        let dearest_ms = self.most_weight_ms().div_ceil(REFILL_SPEED.into());
        let depth_ms = u64::from(self.burst.saturating_sub(1)) * self.token_ms() + dearest_ms;
        self.full_ms = self.full_ms.min(time_ms.saturating_add(depth_ms));
    }

    fn token_ms(&self) -> u64 {
        self.interval_ms.div_ceil(REFILL_SPEED).into()
    }

    /// Its next block is final.
    pub(crate) fn finalize(&mut self, tip: Tip) {
        self.finalized = tip;
        self.forget_the_past();
    }

    /// Drops what only a block at or below `finalized` could need.
    pub(crate) fn forget_the_past(&mut self) {
        let next = self.finalized.number + 1;
        self.rules = self.rules_at(next).clone();
        self.upgrades.retain(|(from, _)| *from > next);
        self.invalid.retain(|(number, _)| *number >= next);
        self.lapses.barred.retain(|(number, _)| *number >= next);
    }
}

impl Commit for Chain {
    fn digest(&self) -> lattice_protocol::Digest {
        lattice_protocol::StateWitness::leaf(&self.info(), self.plain_digest())
    }

    fn commit(&self, out: &mut Vec<u8>) {
        let Self {
            name,
            owner,
            producers,
            former_producers,
            largest_bundle_bytes,
            shortest_interval_ms,
            largest_burst,
            interval_ms,
            burst,
            sequence,
            registrar_sequence,
            limits,
            reservation,
            module_quota,
            suspended_after,
            upload,
            chain_updates_paid_ms,
            included,
            finalized,
            mailbox,
            rules,
            upgrades,
            outgoing,
            serials,
            full_ms,
            invalid,
            drops,
            last_forgotten_drop,
            suspects,
            lapses,
        } = self;
        let upgrades: Vec<_> = upgrades.iter().map(|(from, rules)| (from, rules.hash)).collect();
        write(out, &(name, owner, producers, interval_ms, burst, sequence, included, finalized));
        write(out, &(rules.hash, upgrades, serials, full_ms, invalid, suspects));
        write(out, &(former_producers, largest_bundle_bytes, shortest_interval_ms, largest_burst));
        write(
            out,
            &(registrar_sequence, limits, module_quota, suspended_after, chain_updates_paid_ms),
        );
        lapses.commit(out);
        write(out, &(drops, last_forgotten_drop, reservation, mailbox));
        write(
            out,
            &Vec::from_iter(
                outgoing.iter().map(|it| (it.rules.hash, it.first_number, it.last_number)),
            ),
        );
        write(out, &upload.is_some());
        upload.iter().for_each(|upload| upload.commit(out));
    }
}

#[cfg(test)]
#[test]
fn no_dropped_block_is_ever_said_to_have_had_no_ruling() {
    use crate::testing::{Net, chain};
    use lattice_protocol::Verdict::Invalid;
    let mut net = Net::new(12, 1);
    let serials = [0; 3].map(|_| (net.idle(60_000), net.include(&chain(0))).1);
    let [first, second, third] = serials.map(|serial| net.block(serial).header.body.clone());
    let voters = net.everyone().filter(|one| !net.block(serials[1]).backers.contains(one));
    net.step(&Vec::from_iter(voters.map(|voter| net.votes(voter, &[(serials[1], Invalid)]))));
    let mut chain = net.state.chain(&chain(0)).unwrap().clone();
    let loser = Header { bundle_bytes: third.bundle_bytes + 1, ..third.clone() };
    let answers = |chain: &Chain| [&first, &second, &third, &loser].map(|it| chain.was_dropped(it));
    assert_eq!(answers(&chain), [false, true, true, false].map(Some));

    chain.finalize(loser.tip());
    assert_eq!(answers(&chain), [false, true, true, false].map(Some));
    (1..chain.drops_kept()).for_each(|nth| chain.note_drop(9, BlockId([nth as u8; 32])));
    assert_eq!(answers(&chain), [None, None, Some(true), Some(false)]);
    chain.note_drop(10, first.id());
    chain.note_drop(1, BlockId([0; 32]));
    assert_eq!((answers(&chain), chain.drops.len()), ([None; 4], chain.drops_kept()));
}

/// Without an answer, a validator can only say "try again" of the loser.
#[cfg(test)]
#[test]
#[should_panic(expected = "the loser may have been dropped")] // Open bug 123.
fn a_loser_is_told_from_any_number_of_dropped_siblings() {
    use crate::testing::{Net, chain};
    let net = Net::new(4, 1);
    let (loser, mut chain) =
        (net.header(&chain(0), 0), net.state.chain(&chain(0)).unwrap().clone());
    (0..=chain.drops_kept())
        .for_each(|nth| chain.note_drop(loser.number, BlockId([nth as u8; 32])));
    assert_eq!(chain.was_dropped(&loser), Some(false), "the loser may have been dropped");
}
