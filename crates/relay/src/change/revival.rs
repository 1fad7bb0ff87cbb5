//! R23: what the successor of a stopped epoch takes from its last state.

use super::record;
use crate::{Chain, Load, Pending, Registered, State, draft::Draft, shared::Shared};
use bytes::Bytes;
use lattice_protocol::{
    Arrival, Awaited, Certified, Header, Limits, Registration, Reservation, Rules, ValidatorSet,
};
use std::sync::Arc;

impl Pending {
    /// Whether an honest validator has found it invalid.
    pub fn is_refuted(&self, validator_set: &ValidatorSet) -> bool {
        self.dispute
            .as_ref()
            .is_some_and(|it| it.invalid.len() > validator_set.thresholds().faulty())
    }
}

impl State {
    /// What an opening awaits, with the chains as they are now. Pending blocks stay behind.
    pub fn bequest(&self, validator_set: &ValidatorSet) -> (Awaited, Bytes) {
        let records = record::freeze(self, validator_set);
        let awaited = Awaited {
            records: Awaited::hash_of(&records),
            disabled: self.disabled.clone(),
            absences: 0,
            randomness: self.groups.newest_randomness(),
            retention_ms: validator_set.params().retention_ms,
            links: validator_set.links_with(self.closing()),
        };
        (awaited, records)
    }

    /// The chains as a revival's genesis has them, before they arrive.
    pub fn awaited_chains(&self) -> Vec<Chain> {
        self.with_away_chains().chains().cloned().collect()
    }

    /// Takes the chains that were still away from `whole`, which must have them all, as if its relay
    /// block had been made. Afterwards the state is good only for [`Self::bequest`].
    pub fn settle_by(&mut self, validator_set: &ValidatorSet, whole: &Arrival) {
        if !self.is_settled() {
            let mut draft = Draft::new(validator_set, self, self.time_ms, Load::MAX);
            // A closing shows that this epoch was ready, even if no disk does.
            draft.state.edit_progress().is_ready = true;
            if draft.arrive(whole).is_ok() {
                draft.advance_arrivals();
                *self = draft.state;
            }
        }
    }

    /// Whether this has approved a pending block at some time. A quick proof may rest on it, even if
    /// one of its signers has been disabled since.
    pub fn was_certified(&self, validator_set: &ValidatorSet, certified: &Certified) -> bool {
        let before = Self { disabled: Default::default(), ..self.clone() };
        before.check_certificate(validator_set, certified).is_ok()
    }

    /// R19, for a block with the proof of a lapse whose relay block may be lost.
    pub fn bar_lapsed(&mut self, header: &Header) {
        if self.chain(&header.chain).is_some_and(|it| it.finalized.number < header.number) {
            self.edit_chain(&header.chain).lapses.barred.insert((header.number, header.id()));
        }
    }

    /// Makes a block with a finality proof its chain's tip, though its relay block is lost. Afterwards
    /// the state is good only for [`Self::bequest`].
    ///
    /// If the block's rules are lost too, this suspends the chain, and gives false. A chain whose
    /// registration is lost becomes the registrar's, so that nobody else can take its name.
    pub fn leap_to_final(&mut self, validator_set: &ValidatorSet, header: &Header) -> bool {
        let chain = self.chains.edit().entry(header.chain.clone()).or_insert_with(|| {
            let limits = Limits { fuel: 0, memory_bytes: 0, bundle_bytes: 1 };
            let rules = Rules { module: Bytes::new(), limits };
            let usual = Registration::new(
                header.chain.clone(),
                validator_set.genesis().registrar,
                rules.clone(),
            );
            let least =
                Registration { reservation: Reservation::full(1), module_quota: 0, ..usual };
            Shared::new(Chain::new(&least, Arc::new(Registered::new(rules, 1))))
        });
        let chain = chain.edit();
        let is_known = chain.all_rules().any(|rules| rules.hash == header.rules);
        chain.schedule.drop_after(chain.finalized.number);
        chain.schedule.include(header);
        chain.finalize(header.tip());
        chain.mailbox = header.mailbox();
        if !is_known {
            chain.suspended_after = Some(header.number);
        }
        is_known
    }
}
