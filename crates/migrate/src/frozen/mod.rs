//! The formats and the rules of versions 1 to 3. Nothing here may follow a change of today's types.
//!
//! Of those it uses only the ones that `protocol/src/frozen` pins, which must go on verifying
//! anyway. `golden/release-*` has folders that those releases wrote, and tests read them.

mod chain;
mod entries;
mod machine;
mod orders;
mod shapes;
mod snapshot_1;
mod snapshot_3;
#[cfg(test)]
mod vectors;

pub(crate) use machine::Machine;
pub(crate) use shapes::{FirstHeader, KeySigned};
pub(crate) use snapshot_3::closing_in_state;

use crate::replay::{Closed, FORGED, Heritage, Replay, Ruled};
use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use chain::{Chain, Modules};
use entries::{Change, Entry, FirstEntry};
use lattice_protocol::{
    BlockId, ChainName, Closing, Digest, Handover, Header, Limits, Machines, RelayHeader,
    Reservation, ValidatorSet, decode, encode, frozen::Rules,
};
use machine::Block;
use orders::{Order, Registration, Reserved};

/// How much of a pause between relay blocks counts as steady time, beyond the network's pace.
const SLACK_MS: u64 = 750;

pub(crate) fn closing_in_entries(entries: &[u8]) -> Option<Closing> {
    decode::<Vec<Entry>>(entries).ok()?.into_iter().find_map(|entry| {
        let Entry::Change(Change::Arrival(seal, (disabled, [leaves, state]), _)) = entry else {
            return None;
        };
        Some(Closing { handover: Handover { disabled, leaves, state }.digest(), seal })
    })
}

impl Machine {
    fn empty(old: &ValidatorSet) -> Self {
        let (height, time_ms, steady_ms, next_serial, dropped) = Default::default();
        let (disabled, modules, chains, pending, offences) = Default::default();
        Self {
            version: old.genesis().version,
            two_thirds: old.thresholds().two_thirds(),
            longest_step_ms: u64::from(old.params().block_time_ms) + SLACK_MS,
            height,
            time_ms,
            steady_ms,
            next_serial,
            dropped,
            randomness: old.hash(),
            disabled,
            modules,
            chains,
            pending,
            offences,
            closing: None,
            locations: Default::default(),
            certified: Vec::new(),
        }
    }

    pub fn genesis(old: &ValidatorSet) -> anyhow::Result<Self> {
        ensure!(old.epoch() == 1, "no snapshot of this epoch has been handed in");
        let mut machine = Self::empty(old);
        for registration in &old.genesis().chains {
            // The genesis hash covers these bytes, so they cannot change.
            machine.obey(Order::<Reservation>::Register(decode(&encode(registration))?));
        }
        Ok(machine)
    }

    /// A snapshot's `state`, if it has this `root`.
    pub fn read(old: &ValidatorSet, mut state: &[u8], root: Digest) -> anyhow::Result<Self> {
        let read =
            if old.genesis().is_first_release() { snapshot_1::read } else { snapshot_3::read };
        let machine = read(&mut state, root, Self::empty(old))?;
        // The root covers only the modules' hashes.
        let is_kept = |it: Rules| machine.modules.contains_key(&it.module);
        ensure!(machine.chains.values().flat_map(Chain::all_rules).all(is_kept), FORGED);
        Ok(machine)
    }

    fn obey(&mut self, order: Order<impl Reserved>) {
        match order {
            Order::Register(new) | Order::RegisterUntil(new, _) => {
                self.chains.insert(new.name.clone(), new.chain(&mut self.modules));
            }
            order => {
                if let Some(chain) = self.chains.get_mut(order.chain()) {
                    chain.obey(self.version, &mut self.modules, order);
                }
            }
        }
    }

    fn enter_first(&mut self, entry: FirstEntry) {
        match entry {
            FirstEntry::Order((order, ..)) => self.obey(order),
            FirstEntry::Votes(votes) => self.vote(&votes),
            FirstEntry::Certificate(serial, all) => {
                self.certified.push((serial, all.iter().map(|it| it.0).collect()));
            }
            FirstEntry::Candidate(candidate, _) => {
                let ((header, producer, _), backings) = *candidate;
                self.include(Block::new(header.into(), producer, backings));
            }
            _ => {}
        }
    }

    fn enter(&mut self, entry: Entry) -> anyhow::Result<()> {
        if let Entry::Certificate((serial, signers, _), _) = &entry {
            self.certified.push((*serial, signers.clone()));
        }
        match entry {
            Entry::Order((order, ..)) => self.obey(order),
            Entry::Beacon((height, _)) => self.draw(height),
            Entry::Votes(votes) => self.vote(&votes),
            Entry::Certificate(sum, _) | Entry::Evidence(sum) => {
                self.pending.entry(sum.0).and_modify(|block| block.note_approvals(sum));
            }
            Entry::Candidate(candidate, _) => {
                let ((header, producer, _), backings) = *candidate;
                self.include(Block::new(header, producer, backings));
            }
            Entry::Late(((caller, serials), _)) => self.call_late(caller, &serials),
            Entry::Change(Change::Signal(..)) => bail!(Closed),
            Entry::Change(Change::Move(signed)) => _ = self.locations.insert(signed.0.0, signed),
            _ => {}
        }
        Ok(())
    }

    /// The chain as a closing would have handed it over. Version 1 had no reservations.
    fn handed_over(&self, old: &ValidatorSet, machines: Machines, chain: &Chain) -> Chain {
        let mut chain = chain.clone();
        if self.version == 1 {
            chain.reservation =
                lattice_relay::usual_reservation(old.thresholds(), machines, chain.allowance());
        }
        chain
    }
}

impl Replay for Machine {
    fn apply(
        &mut self,
        _: &ValidatorSet,
        header: &RelayHeader,
        entries: &[u8],
    ) -> anyhow::Result<Vec<Ruled>> {
        self.steady_ms += header.time_ms.saturating_sub(self.time_ms).min(self.longest_step_ms);
        (self.height, self.time_ms) = (header.height, header.time_ms);
        let unread = || format!("relay block {} is not of version {}", header.height, self.version);
        if self.version == 1 {
            let all: Vec<FirstEntry> = decode(entries).with_context(unread)?;
            all.into_iter().for_each(|entry| self.enter_first(entry));
        } else {
            let all: Vec<Entry> = decode(entries).with_context(unread)?;
            all.into_iter().try_for_each(|entry| self.enter(entry))?;
        }
        Ok(self
            .finish()
            .into_iter()
            .map(|(header, ruling)| Ruled { header, ruling, path: None })
            .collect())
    }

    fn chain_names(&self) -> Vec<ChainName> {
        self.chains.keys().cloned().collect()
    }

    fn tip(&self, chain: &ChainName) -> Option<(u64, BlockId)> {
        self.chains.get(chain).map(|it| (it.finalized.number, it.finalized.id))
    }

    fn pending_headers(&self) -> Vec<Header> {
        self.pending.values().map(|block| block.header.clone()).collect()
    }

    fn leap_to(&mut self, old: &ValidatorSet, header: &Header) -> bool {
        let chain = self.chains.entry(header.chain.clone()).or_insert_with(|| {
            let limits = Limits { fuel: 0, memory_bytes: 0, bundle_bytes: 1 };
            let unknown = Registration {
                name: header.chain.clone(),
                owner: old.genesis().registrar,
                producers: vec![old.genesis().registrar],
                module: Bytes::new(),
                grant: (limits, Reservation::full(1), [6000, 1, 0]),
                first_head: header.head,
            };
            unknown.chain(&mut self.modules)
        });
        let is_known = chain.finalize(header);
        if !is_known {
            chain.suspended_after = Some(header.number);
        }
        is_known
    }

    fn heritage(&self, old: &ValidatorSet, machines: Machines) -> anyhow::Result<Heritage> {
        let hand_over = |it: &Chain| (it.name.clone(), self.handed_over(old, machines, it));
        let chains = Vec::from_iter(self.chains.values().map(hand_over));
        let named = chains.iter().flat_map(|(_, chain)| chain.all_rules());
        let kept = |it: Rules| Some((it.module, self.modules.get(&it.module)?.clone()));
        let modules: Modules =
            named.map(kept).collect::<Option<_>>().context("a module is missing")?;
        let tip = |(name, it): &(ChainName, Chain)| {
            (name.clone(), (it.finalized.number, it.finalized.id))
        };
        Ok(Heritage {
            tips: chains.iter().map(tip).collect(),
            records: encode(&(Vec::from_iter(modules.into_values()), chains)).into(),
            disabled: self.disabled.clone(),
            offences: decode(&encode(&self.offences))?,
            randomness: self.randomness,
            closing: self.closing.clone(),
            locations: decode(&encode(&Vec::from_iter(self.locations.values())))?,
            pending: self.pending_headers(),
        })
    }
}
