//! R10: the one place that holds the validator's keys, apart from the engine.
//!
//! A verdict can be signed only with a [`Recorded`], an availability vote only with a [`Held`], and a
//! quick vote only with a [`Locked`]. None exists before its record is synced.

use crate::{
    Error,
    disk::{chunks::Held, index::Index, locks::Locked},
};
use bytes::Bytes;
use lattice_protocol::{
    Approval, Assignment, Attestation, AttestationVote, AvailabilityVote, Backing, BeaconShare,
    BlockId, Digest, Draw, Late, Level, QuickVote, Serial, Signature, Signed, SigningKey,
    TicketCommitment, Tickets, ValidatorIndex, ValidatorKeys, ValidatorSet, Verdict, Votes, Waiver,
    Word,
};
use lattice_relay::{Pending, State};
use lattice_store::{Key, SegmentStore};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// This validator's only verdict on a block, safely on disk.
#[derive(Clone, Copy, Debug)]
pub struct Recorded {
    block: BlockId,
    verdict: Verdict,
}

impl Recorded {
    pub fn block(&self) -> BlockId {
        self.block
    }

    pub fn verdict(&self) -> Verdict {
        self.verdict
    }

    /// With the key under which it would be stored.
    #[cfg(test)]
    pub fn without_a_disk(block: BlockId, verdict: Verdict) -> (Self, Key) {
        (Self { block, verdict }, key(&block, verdict))
    }

    fn is_valid(&self) -> bool {
        self.verdict == Verdict::Valid
    }
}

/// The verdict is part of the key, so the index alone answers what was signed.
fn key(block: &BlockId, verdict: Verdict) -> Key {
    Digest::of("verdict", &(block, verdict)).0
}

fn recall(verdicts: &dyn Index, block: BlockId) -> Option<Recorded> {
    let recorded = |verdict: &Verdict| verdicts.kept_until(key(&block, *verdict)).is_some();
    let verdict = [Verdict::Valid, Verdict::Invalid].into_iter().find(recorded)?;
    Some(Recorded { block, verdict })
}

/// Signs what this validator tells clients, and nothing that counts on a relay chain.
pub struct ApiSigner {
    validator_set: Arc<ValidatorSet>,
    identity: SigningKey,
    validator: ValidatorIndex,
}

impl ApiSigner {
    pub fn new(
        validator_set: Arc<ValidatorSet>,
        keys: &ValidatorKeys,
        validator: ValidatorIndex,
    ) -> Self {
        Self { validator_set, identity: keys.seed.identity(), validator }
    }

    pub fn waiver(&self) -> Signed<Waiver> {
        Signed::new(&self.validator_set, &self.identity, Waiver { validator: self.validator })
    }

    pub fn word(&self, word: &Word) -> Signature {
        word.sign(&self.validator_set, &self.identity)
    }
}

/// The verdicts on disk. Only jobs write here; the stages see them through [`Signer::recall`].
pub struct Verdicts {
    store: SegmentStore,
    /// Verdicts on their way to the disk, with the number of writers of each.
    unsynced: Mutex<BTreeMap<BlockId, (Verdict, usize)>>,
}

impl Verdicts {
    pub fn new(store: SegmentStore) -> Self {
        Self { store, unsynced: Mutex::default() }
    }

    pub fn recall(&self, block: BlockId) -> Option<Recorded> {
        recall(&self.store, block)
    }

    /// Syncs a verdict, unless it contradicts an earlier one. It stays until the floor passes `tick`.
    pub async fn record(
        &self,
        block: BlockId,
        verdict: Verdict,
        tick: u64,
    ) -> Result<Recorded, Error> {
        {
            let mut unsynced = self.unsynced.lock();
            let earlier = self.recall(block).map(|recorded| recorded.verdict);
            let (first, writers) = unsynced.entry(block).or_insert((earlier.unwrap_or(verdict), 0));
            if *first != verdict {
                return Err(Error::Contradiction(block));
            }
            *writers += 1;
        }
        self.store.put(key(&block, verdict), Bytes::new(), tick).await?;
        let mut unsynced = self.unsynced.lock();
        match unsynced.get_mut(&block) {
            Some((_, writers)) if *writers > 1 => *writers -= 1,
            _ => {
                unsynced.remove(&block);
            }
        }
        Ok(Recorded { block, verdict })
    }

    /// Frees the verdicts below the floor, except on blocks that are still unjudged.
    pub async fn prune(&self, state: &State) -> Result<(), Error> {
        let floor = state.floor().tick;
        let kept = Vec::from_iter(state.unjudged().filter_map(|block| self.recall(block.id)));
        let keep = |it: Recorded| self.store.keep_until(key(&it.block, it.verdict), floor);
        futures::future::try_join_all(kept.into_iter().map(keep)).await?;
        self.store.prune(floor).await?;
        Ok(())
    }
}

pub struct Signer {
    validator_set: Arc<ValidatorSet>,
    me: ValidatorIndex,
    keys: ValidatorKeys,
    identity: SigningKey,
    tickets: Tickets,
    verdicts: Arc<dyn Index>,
}

impl Signer {
    pub fn new(
        validator_set: Arc<ValidatorSet>,
        keys: ValidatorKeys,
        me: ValidatorIndex,
        verdicts: Arc<dyn Index>,
    ) -> Self {
        let (identity, tickets) =
            (keys.seed.identity(), Tickets::new(validator_set.clone(), &keys, me));
        Self { validator_set, me, keys, identity, tickets, verdicts }
    }

    /// The verdict reached earlier, perhaps before a restart. It reads no disk.
    pub fn recall(&self, block: BlockId) -> Option<Recorded> {
        recall(&*self.verdicts, block)
    }

    pub fn backing(&self, recorded: &Recorded, cost_ms: u32) -> Option<Signed<Backing>> {
        let backing = Backing { validator: self.me, block: recorded.block, cost_ms };
        recorded.is_valid().then(|| Signed::new(&self.validator_set, &self.identity, backing))
    }

    pub fn approval(&self, recorded: &Recorded, draw: &Draw) -> Option<Approval> {
        let approves = recorded.is_valid() && recorded.block == draw.block;
        let sign =
            || Approval::new(&self.validator_set, &self.keys, &draw.block, self.assignment(draw));
        approves.then(sign)
    }

    pub fn votes(&self, verdicts: &[(Recorded, &Pending)]) -> Signed<Votes> {
        let own = verdicts.iter().filter(|(recorded, pending)| recorded.block == pending.id);
        let verdicts = own.map(|(recorded, pending)| (pending.serial, recorded.verdict)).collect();
        Signed::new(&self.validator_set, &self.identity, Votes { validator: self.me, verdicts })
    }

    /// R19. It is no verdict, so it needs no record.
    pub fn late(&self, serials: Vec<Serial>) -> Signed<Late> {
        let late = Late { validator: self.me, serials };
        Signed::new(&self.validator_set, &self.identity, late)
    }

    /// R24.
    pub fn quick_vote(&self, locked: &Locked) -> QuickVote {
        QuickVote::new(&self.validator_set, &self.keys, locked.block())
    }

    /// R3.
    pub fn availability_vote(&self, held: &Held, tick: u64) -> AvailabilityVote {
        AvailabilityVote::new(&self.validator_set, &self.keys, held.saving(), tick)
    }

    /// R3. No two attestations contradict each other.
    pub fn attest(&self, attestation: Attestation) -> AttestationVote {
        attestation.vote(&self.validator_set, &self.keys)
    }

    // Ticket commitments, assignments and shares are functions of the keys alone, so they cannot
    // contradict.

    pub fn commitment(&self, number: u64) -> Signed<TicketCommitment> {
        Signed::new(&self.validator_set, &self.identity, self.tickets.commitment(number))
    }

    pub fn tranche(&self, draw: &Draw) -> Level {
        self.tickets.tranche(draw)
    }

    pub fn assignment(&self, draw: &Draw) -> Assignment {
        self.tickets.assignment(draw)
    }

    pub fn private_lot(&self, block: &BlockId) -> u64 {
        self.tickets.private_lot(block)
    }

    /// R5: `settled` is the newest height that this validator has seen settled.
    pub fn share(&self, height: u64, settled: u64) -> Option<BeaconShare> {
        BeaconShare::new(&self.validator_set, &self.keys, height).filter(|_| height <= settled)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Runner, Supervisor, deterministic};
    use lattice_protocol::{Params, deal};
    use lattice_store::disk::{SimDisk, WithDisk};

    #[test]
    fn it_refuses_a_contradiction_during_the_write_and_after_a_power_cut() {
        deterministic::Runner::default().start(async |mut context| {
            let founded =
                deal(&mut context, 4, Params::with_block_time(500), vec![], |_| Default::default());
            let (validator_set, disk) =
                (ValidatorSet::new(founded.genesis).unwrap(), SimDisk::new(0));
            let open = async |run| {
                let config = lattice_store::Config {
                    name: "gate".into(),
                    segment_bytes: 1000,
                    version: 1,
                    segment_ms: 1,
                };
                let store =
                    SegmentStore::open(WithDisk::new(context.child(run), disk.clone()), config);
                let (store, keys) = (store.await.unwrap(), founded.validators[0].clone());
                (
                    Signer::new(validator_set.clone(), keys, 0, Arc::new(store.clone())),
                    Verdicts::new(store),
                )
            };
            let ((signer, verdicts), block) = (open("first").await, BlockId([1; 32]));
            let both = [Verdict::Invalid, Verdict::Valid].map(|one| verdicts.record(block, one, 9));
            let answers = futures::future::join_all(both).await;
            let [Ok(recorded), Err(Error::Contradiction(_))] = &answers[..] else {
                panic!("{answers:?}");
            };
            assert!(signer.backing(recorded, 0).is_none());

            disk.crash();
            let (signer, verdicts) = open("second").await;
            let answer = verdicts.record(block, Verdict::Valid, 9).await;
            assert!(matches!(answer, Err(Error::Contradiction(_))), "{answer:?}");
            assert_eq!(
                signer.recall(block).map(|recorded| recorded.verdict),
                Some(Verdict::Invalid)
            );
        });
    }
}
