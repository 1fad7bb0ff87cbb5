//! This validator's entries on their way to the relay chain.

use lattice_protocol::{Digest, Entry, ValidatorIndex, ValidatorSet};
use lattice_relay::{MAX_BLOCK_BYTES, MAX_CHAIN_UPDATE_BYTES, Standing, State};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Chain updates are sent for this many relay blocks at a time.
const CHAIN_UPDATE_BLOCKS: usize = 2;
/// Entries wait this long for others to share a message with.
const BATCH_MS: u64 = 3;
/// Beyond either bound the oldest entries are given up.
const MAX_ENTRIES: usize = 4096;
const MAX_BYTES: usize = 32 << 20;
/// Any order without a module is smaller.
const SMALL_CHAIN_UPDATE_BYTES: usize = 1024;
/// An entry that is early for this many heights in a row is given up.
const EARLY_HEIGHTS: u32 = 1024;

struct Waiting {
    id: Digest,
    entry: Entry,
    bytes: usize,
    /// The turns whose leaders have it.
    sent: Vec<u64>,
    early_heights: u32,
}

#[derive(Default)]
pub struct Outbox {
    waiting: VecDeque<Waiting>,
    ids: BTreeSet<Digest>,
    bytes: usize,
    due_ms: Option<u64>,
}

/// Clients can have a validator submit candidates and chain updates, and a key's holder can sign
/// one in endless ways. So one waits for each block, and one for each chain, or they would crowd
/// out the validator's own entries.
fn id(entry: &Entry) -> Digest {
    match entry {
        Entry::Candidate(candidate) => Digest::of("outbox block", &candidate.header.body),
        Entry::ChainUpdate(chain_update) => chain_update.body.place(),
        _ => Digest::of("outbox", entry),
    }
}

impl Outbox {
    /// Returns how many entries were given up to make room.
    pub fn add(&mut self, entry: Entry, now_ms: u64) -> u64 {
        let (id, bytes) = (id(&entry), borsh::object_length(&entry).unwrap_or(0));
        // Parts of modules never push other entries out. Their senders repeat them.
        if matches!(entry, Entry::ChainUpdate(_))
            && bytes > SMALL_CHAIN_UPDATE_BYTES
            && self.bytes > MAX_BYTES / 2
        {
            return 1;
        }
        if !self.ids.insert(id) {
            // The later candidate may have a wider or a newer certificate.
            let replaced = |old: &Waiting| {
                old.id == id && matches!(entry, Entry::Candidate(_)) && old.entry != entry
            };
            let place = self.waiting.iter().position(replaced);
            let Some(old) = place.and_then(|place| self.waiting.remove(place)) else { return 0 };
            self.bytes -= old.bytes;
        }
        self.bytes += bytes;
        self.waiting.push_back(Waiting { id, entry, bytes, sent: Vec::new(), early_heights: 0 });
        self.due_ms.get_or_insert(now_ms + BATCH_MS);
        let mut lost = 0;
        while self.waiting.len() > MAX_ENTRIES || self.bytes > MAX_BYTES {
            let oldest = self.waiting.pop_front().expect("it is over its bound");
            self.ids.remove(&oldest.id);
            self.bytes -= oldest.bytes;
            lost += 1;
        }
        lost
    }

    /// The coming leaders have changed, or a block did not take what it was sent.
    pub fn look_again(&mut self, now_ms: u64) {
        self.due_ms = Some(now_ms).filter(|_| !self.waiting.is_empty());
    }

    pub fn due_ms(&self) -> Option<u64> {
        self.due_ms
    }

    /// Messages for those of `turns` that lack an entry which is not in the speculative `head`.
    pub fn flush(
        &mut self,
        validator_set: &ValidatorSet,
        head: &State,
        turns: &[(u64, ValidatorIndex)],
    ) -> Vec<(ValidatorIndex, Vec<Entry>)> {
        self.due_ms = None;
        let mut batches = BTreeMap::<_, (usize, Vec<_>)>::new();
        let (chain_updates, others): (Vec<_>, Vec<_>) = self
            .waiting
            .iter_mut()
            .partition(|waiting| matches!(waiting.entry, Entry::ChainUpdate(_)));
        // Chain updates go last. Of those with modules only the oldest go, as many as the coming
        // blocks can take, or a flood of them would fill the links to every leader.
        let mut chain_update_bytes = 0;
        for waiting in others.into_iter().chain(chain_updates) {
            if matches!(waiting.entry, Entry::ChainUpdate(_))
                && waiting.bytes > SMALL_CHAIN_UPDATE_BYTES
            {
                if chain_update_bytes + waiting.bytes > CHAIN_UPDATE_BLOCKS * MAX_CHAIN_UPDATE_BYTES
                    || matches!(head.standing(validator_set, &waiting.entry), Standing::Spent(_))
                {
                    continue;
                }
                chain_update_bytes += waiting.bytes;
            }
            waiting.sent.retain(|sent| turns.iter().any(|(view, _)| view == sent));
            if waiting.sent.len() == turns.len()
                || matches!(head.standing(validator_set, &waiting.entry), Standing::Spent(_))
            {
                continue;
            }
            for (view, leader) in turns {
                let (bytes, batch) = batches.entry(*leader).or_default();
                // More than a block holds can wait for the next leader.
                let fits = batch.is_empty() || *bytes + waiting.bytes <= MAX_BLOCK_BYTES;
                if fits && !waiting.sent.contains(view) {
                    waiting.sent.push(*view);
                    *bytes += waiting.bytes;
                    batch.push(waiting.entry.clone());
                }
            }
        }
        let batches = batches.into_iter().map(|(leader, (_, batch))| (leader, batch));
        batches.filter(|(_, batch)| !batch.is_empty()).collect()
    }

    /// Forgets what is spent in the final `state`.
    pub fn prune(&mut self, validator_set: &ValidatorSet, state: &State) {
        self.waiting.retain_mut(|waiting| {
            waiting.early_heights = match state.standing(validator_set, &waiting.entry) {
                Standing::Ready => 0,
                Standing::Early => waiting.early_heights + 1,
                Standing::Spent(_) => EARLY_HEIGHTS,
            };
            let keep = waiting.early_heights < EARLY_HEIGHTS;
            if !keep {
                self.ids.remove(&waiting.id);
                self.bytes -= waiting.bytes;
            }
            keep
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{ChainUpdate, PART_BYTES, Part, Rules};
    use lattice_relay::testing::{Net, chain};

    #[test]
    fn parts_of_modules_push_no_other_entry_out_and_few_are_sent() {
        let (net, mut outbox) = (Net::new(4, 200), Outbox::default());
        let block = Entry::Candidate(Box::new(net.candidate(net.header(&chain(0), 0))));
        let rules = Rules { module: vec![0; PART_BYTES].into(), limits: Default::default() };
        let part = Part::split(&rules).next().unwrap();
        for index in 0..600 {
            let chain_update =
                ChainUpdate::Upload { chain: chain(index), sequence: 0, part: part.clone() };
            outbox.add(net.chain_update(&net.producer, chain_update), 0);
            if index == 50 {
                outbox.add(block.clone(), 0);
            }
        }
        let (_, sent) = outbox.flush(&net.validator_set, &net.state, &[(1, 0)]).remove(0);
        assert!(sent[0] == block && sent.len() == 1 + CHAIN_UPDATE_BLOCKS, "{}", sent.len());
    }

    #[test]
    fn endless_variants_of_a_candidate_or_an_order_take_one_place_each() {
        let (net, mut outbox) = (Net::new(4, 1), Outbox::default());
        let mut candidate = net.candidate(net.header(&chain(0), 0));
        let chain_update =
            ChainUpdate::SetProducers { chain: chain(0), sequence: 0, producers: Vec::new() };
        let Entry::ChainUpdate(mut chain_update) = net.chain_update(&net.identity(0), chain_update)
        else {
            unreachable!()
        };
        outbox.add(net.claim(0, 0), 0);
        for variant in 0..2 * MAX_ENTRIES as u32 {
            candidate.backings[0].body.cost_ms = variant;
            chain_update.signature.0[..4].copy_from_slice(&variant.to_le_bytes());
            assert_eq!(outbox.add(Entry::Candidate(Box::new(candidate.clone())), 0), 0);
            assert_eq!(outbox.add(Entry::ChainUpdate(chain_update.clone()), 0), 0);
        }
        assert_eq!(outbox.waiting.len(), 3);
        assert_eq!(outbox.waiting[2].entry, Entry::Candidate(Box::new(candidate)));
    }
}
