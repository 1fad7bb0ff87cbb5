//! R14 to R17, by the rules as written: no fork, no stranded chain, and no bundle final twice.

use super::{Checker, Notes, Violation};
use lattice_net::now_ms;
use lattice_protocol::{
    ChainName, Change, Digest, Endorsement, Entry, Proposal, READY_HEIGHT, RECEIPT_HEIGHT,
    RulingKind, Tip, ValidatorIndex, ValidatorSet,
};
use lattice_relay::{Applied, Event};
use std::collections::{BTreeMap, BTreeSet};

/// What one relay chain has said about changes.
#[derive(Default)]
pub struct Chronicle {
    endorsements: BTreeMap<ValidatorIndex, Endorsement>,
    adopted: Option<(Proposal, Digest)>,
    closed_for: Option<Digest>,
    /// The time of the relay block that has the receipt.
    receipt_ms: Option<u64>,
    has_retired: bool,
    /// The height of each validator's punishment, and of each chain's last ruling.
    disabled_at: BTreeMap<ValidatorIndex, u64>,
    ruled_at: BTreeMap<ChainName, u64>,
    present: BTreeSet<ValidatorIndex>,
    pub away: BTreeSet<ChainName>,
    /// These wait until the predecessor's relay chain has been read as far as their seals.
    unreviewed: Vec<Arrived>,
    /// So many included blocks have been compared with those of earlier epochs.
    compared: usize,
}

struct Arrived {
    chain: ChainName,
    tip: Tip,
    seal_height: u64,
    /// Who was disabled here by the end of that height.
    disabled: BTreeSet<ValidatorIndex>,
}

fn require(holds: bool, why: impl FnOnce() -> String) -> Result<(), Violation> {
    holds.then_some(()).ok_or_else(|| Violation::BadChange(why()))
}

impl Chronicle {
    fn read(&mut self, set: &ValidatorSet, time_ms: u64, entry: &Entry) -> Result<(), Violation> {
        let absences = set.opening().and_then(|it| it.awaited.as_ref()).map(|it| it.absences);
        match entry {
            Entry::Commitment(it) if it.check(set).is_ok() => {
                self.present.insert(it.body.validator);
            }
            Entry::Candidate(candidate) => require(self.closed_for.is_none(), || {
                format!("a closed epoch included {:?}", candidate.header.body.id())
            })?,
            // No predecessor waits for this one, which only seeds the leaders.
            Entry::Beacon(beacon) if beacon.height == 0 && set.seats().is_none() => {}
            Entry::Beacon(beacon) if beacon.height == READY_HEIGHT => {
                let absent = set.thresholds().size() - self.present.len();
                let is_allowed = Some(absent) <= absences.map(usize::from)
                    && self.present.len() >= set.thresholds().quorum();
                require(is_allowed, || format!("a successor is ready with {absent} absent"))?;
            }
            Entry::Beacon(beacon) if beacon.height == RECEIPT_HEIGHT => {
                require(self.away.is_empty(), || format!("a receipt lacks {:?}", self.away))?;
            }
            Entry::Change(change) => match &**change {
                Change::Endorsement(signed) if signed.check(set).is_ok() => {
                    let new = &signed.body;
                    if self.endorsements.get(&new.validator).is_none_or(|it| it.number < new.number)
                    {
                        self.endorsements.insert(new.validator, new.clone());
                    }
                }
                Change::Signal(signal) => {
                    let is_genuine = self.adopted.is_some_and(|(proposal, hash)| {
                        hash == signal.successor && signal.is_from(&proposal.beacon_key)
                    });
                    require(is_genuine, || "a signal is not the adopted successor's".into())?;
                    match signal.beacon.height {
                        READY_HEIGHT => self.closed_for = Some(signal.successor),
                        _ => self.receipt_ms = Some(time_ms),
                    }
                }
                _ => {}
            },
            _ => {}
        }
        Ok(())
    }

    fn endorsed(&self, quorum: usize) -> Option<Proposal> {
        let all = || self.endorsements.values().filter_map(|it| it.proposal);
        all().find(|&proposal| all().filter(|&other| other == proposal).count() >= quorum)
    }
}

impl Notes {
    /// Reads a height, once the ledger has its entries and its punishments.
    pub(super) fn read_changes(
        &mut self,
        validator_set: &ValidatorSet,
        entries: &[Entry],
        Applied { state, events, ruled, .. }: &Applied,
    ) -> Result<(), Violation> {
        let (own, height) = (&mut self.chronicle, state.height());
        entries.iter().try_for_each(|entry| own.read(validator_set, state.time_ms(), entry))?;
        own.ruled_at.extend(ruled.iter().map(|it| (it.header.body.chain.clone(), height)));
        for event in events {
            match event {
                &Event::Adopted { successor } => {
                    let proposal = own.endorsed(validator_set.thresholds().quorum());
                    own.adopted = proposal.map(|proposal| (proposal, successor));
                    require(proposal.is_some(), || "no quorum endorsed the successor".into())?;
                    require(own.away.is_empty(), || "an epoch adopted before it settled".into())?;
                }
                Event::AdoptionLapsed { .. } => own.adopted = None,
                &Event::Disabled { validator, .. } => _ = own.disabled_at.insert(validator, height),
                Event::Included { chain, .. } => {
                    require(!own.away.contains(chain), || format!("{chain} forks while away"))?;
                }
                Event::Arrived { chain } => {
                    require(own.away.remove(chain), || format!("{chain} has arrived twice"))?;
                    let tip = state.arrived_tips().expect("it has arrivals")[chain];
                    self.ledger.finalized.insert(chain.clone(), tip);
                    let (seal_height, disabled) =
                        (seal_height(entries, chain), self.ledger.disabled.clone());
                    own.unreviewed.push(Arrived {
                        chain: chain.clone(),
                        tip,
                        seal_height,
                        disabled,
                    });
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Whether this epoch has left a chain just as it has arrived in `new`.
    fn has_left(&self, new: &ValidatorSet, arrived: &Arrived) -> Result<(), Violation> {
        let (Arrived { chain, tip, seal_height, disabled }, own) = (arrived, &self.chronicle);
        require(own.closed_for == Some(new.hash()), || {
            format!("{chain} has arrived in an epoch for which its last did not close")
        })?;
        let mut blocks = self.ledger.blocks.iter().filter(|it| it.header.chain == *chain);
        let has_ended = blocks.all(|block| block.ending.is_some() && !block.is_on_trial)
            && own.ruled_at.get(chain) <= Some(seal_height);
        require(has_ended, || format!("{chain} has moved while a block of it was being judged"))?;
        let left = self.ledger.finalized.get(chain);
        require(left == Some(tip), || {
            format!("{chain} was left at {left:?}, and came at {tip:?}")
        })?;
        let was = new.seats().into_iter().flat_map(|seats| &seats.was);
        (0..).zip(was).try_for_each(|(heir, was)| {
            let punished_at = was.and_then(|was| own.disabled_at.get(&was));
            require(
                punished_at.is_none_or(|at| at > seal_height) || disabled.contains(&heir),
                || format!("validator {heir} has escaped its punishment"),
            )
        })
    }

    /// Whether the block with this serial in `new` is one that has ended in this earlier epoch.
    fn is_no_repeat(&self, new: &Self, serial: usize) -> Result<(), Violation> {
        let header = &new.ledger.blocks[serial].header;
        // A twin has its block's very bytes, and each block that is made has others.
        let bytes = |notes: &Self, id| notes.truths.get(&id).map(|truth| truth.bundle.as_ptr());
        let (id, own) = (header.id(), bytes(new, header.id()));
        let mut earlier = self.ledger.blocks.iter().filter(|it| it.header.chain == header.chain);
        earlier.try_for_each(|old| match old.ending {
            Some(RulingKind::Final) if old.header.bundle_bytes == header.bundle_bytes => {
                require(bytes(self, old.header.id()) != own, || {
                    format!("the bundle of {id:?} is final already")
                })
            }
            Some(RulingKind::Invalid | RulingKind::Lapsed) => {
                require(old.header != *header, || format!("{id:?} was barred in an earlier epoch"))
            }
            _ => Ok(()),
        })
    }
}

impl Checker {
    /// Makes a new checker that of the epoch after this one's.
    pub(super) fn bequeath(&self, heir: &mut Notes, heirs: impl Iterator<Item = ValidatorIndex>) {
        let own = self.notes.lock();
        heir.violations = own.violations.clone();
        heir.waits.promised_from_ms = own.waits.promised_from_ms;
        heir.chronicle.away = own.state.chains().map(|chain| chain.name.clone()).collect();
        heir.ledger.disabled = heirs.filter(|&one| heir.state.is_disabled(one)).collect();
        heir.chronicle.disabled_at = heir.ledger.disabled.iter().map(|&one| (one, 0)).collect();
    }

    /// Whether no chain is still on its way here.
    pub fn has_every_chain(&self) -> bool {
        self.notes.lock().chronicle.away.is_empty()
    }

    /// Compares what is new in this epoch with the earlier ones.
    pub(crate) fn review_handover(&self) {
        let Some(earlier) = &self.earlier else { return };
        let (notes, read_height) = (&mut *self.notes.lock(), earlier.height());
        let due = notes.chronicle.unreviewed.extract_if(.., |it| it.seal_height <= read_height);
        for arrived in Vec::from_iter(due) {
            let reviewed = earlier.notes.lock().has_left(&self.validator_set, &arrived);
            notes.note(reviewed);
        }
        let count = notes.ledger.blocks.len();
        for serial in std::mem::replace(&mut notes.chronicle.compared, count)..count {
            for epoch in std::iter::successors(Some(earlier), |it| it.earlier.as_ref()) {
                let reviewed = epoch.notes.lock().is_no_repeat(notes, serial);
                notes.note(reviewed);
            }
        }
    }

    /// Its validators switch off for good. A proof lives for twice the retention.
    pub(crate) fn retires(&self) {
        let (notes, now_ms) = (&mut *self.notes.lock(), now_ms(&self.clock));
        let life_ms = 2 * self.validator_set.params().retention_ms;
        let is_due = notes.chronicle.receipt_ms.is_some_and(|ms| ms + life_ms <= now_ms);
        notes.note(require(is_due, || "an epoch has retired too early".into()));
        notes.chronicle.has_retired = true;
    }

    pub(crate) fn has_retired(&self) -> bool {
        self.notes.lock().chronicle.has_retired
    }
}

/// Of the first arrival among `entries` that brings `chain`.
fn seal_height(entries: &[Entry], chain: &ChainName) -> u64 {
    let of = |entry: &Entry| {
        let Entry::Change(change) = entry else { return None };
        let Change::Arrival(arrival) = &**change else { return None };
        let brings_it = arrival.leaves.iter().any(|leaf| leaf.chain == *chain);
        Some(arrival.seal.headers.first().filter(|_| brings_it)?.height)
    };
    entries.iter().find_map(of).unwrap_or(0)
}
