//! The orders that bring new terms: what they bring, whether that fits, and carrying them out.

use crate::{
    Chain, Registered, Rejection, State, Upload,
    allowance::{ALLOWED, vet_limits},
    modules::bytes_of,
    schedule::{Schedule, Start},
};
use lattice_protocol::{AllowanceChanges, ChainUpdate, Digest, Limits, Rules, Terms, queue};
use std::sync::Arc;

/// How many changes may wait. An owner cannot use up the registrar's places.
const MOST_WAITING: u64 = 3;
const MOST_WAITING_FOR_THE_REGISTRAR: u64 = 8;

/// The module of an upgrade, if it is one.
fn module_of(order: &ChainUpdate) -> Option<Digest> {
    match order {
        ChainUpdate::Upgrade { module, .. } => Some(Rules::hash_module(module)),
        ChainUpdate::UpgradeToStored { module, .. } => Some(*module),
        _ => None,
    }
}

impl Chain {
    fn start(&self, from_number: Option<u64>) -> Start {
        // The window has never been wider, so no gateway has signed further ahead.
        let queue_end = self.finalized.number + queue(self.shortest_interval_ms);
        let open = Start::Open { after_final: self.finalized.number + 1, queue_end };
        from_number.map_or(open, Start::Named)
    }

    fn vet_start(&self, from_number: Option<u64>) -> Result<(), Rejection> {
        let included = self.included.number;
        if from_number.is_some_and(|first| first <= included) {
            return Err(Rejection::UpgradeInThePast { included });
        }
        self.schedule.vet_order()
    }

    /// Every block after one with mail must have it too, and a queued one may be the first.
    fn vet_mail_limits(&self, old: Limits, new: Limits) -> Result<(), Rejection> {
        let has_mail = self.mailbox.is_some() || self.all_rules().any(|kept| kept.has_mail());
        let strands = has_mail && old.allow_mail() && !new.allow_mail();
        (!strands).then_some(()).ok_or(Rejection::CutBelowMail)
    }

    /// What an upgrade brings. The limits that it does not name are those of the newest terms.
    fn upgraded(&self, order: &ChainUpdate) -> Option<Terms> {
        let (ChainUpdate::Upgrade { limits, .. } | ChainUpdate::UpgradeToStored { limits, .. }) =
            order
        else {
            return None;
        };
        let limits = limits.applied_to(self.rules_at(u64::MAX).rules.limits.capped(self.limits));
        Some(Terms { module: module_of(order)?, limits, cpu_ms: self.reservation.cpu_ms })
    }

    pub(super) fn stored_bytes(&self, module: Digest) -> Result<u64, Rejection> {
        let kept = self.kept(module).map(|kept| kept.rules.module.len() as u64);
        let uploaded = self.upload().filter(|upload| upload.module == module && upload.is_whole());
        let bytes = kept.or(uploaded.map(|upload| upload.module_bytes.into()));
        bytes.filter(|&bytes| bytes > 0).ok_or(Rejection::UnknownModule)
    }

    pub(super) fn vet_upgrade(&self, order: &ChainUpdate, bytes: u64) -> Result<(), Rejection> {
        let (new, from_number) = (self.upgraded(order).expect("an upgrade"), order.from_number());
        vet_limits(new.limits, self.limits, ALLOWED)?;
        self.vet_mail_limits(self.rules_at(u64::MAX).rules.limits, new.limits)?;
        let is_at_once = from_number == Some(self.finalized.number + 1);
        let start = self.start(from_number);
        let kept = || self.schedule.kept_before(start).filter(|_| !is_at_once);
        vet_waiting(kept().count(), false)?;
        let others = kept().chain(self.schedule.spared_before(start));
        self.vet_quota(bytes_of(others.filter(|kept| kept.module_hash != new.module)) + bytes)?;
        self.vet_start(from_number)
    }

    pub(super) fn upgrade(&mut self, terms: Arc<Registered>, from_number: Option<u64>) {
        self.schedule.upgrade(self.start(from_number), terms);
        self.upload = None;
        self.forget_the_past();
    }

    fn amended(&self, changes: AllowanceChanges, from_number: Option<u64>) -> Schedule {
        let mut schedule = self.schedule.clone();
        if changes.names_terms() {
            schedule.amend(self.start(from_number), changes);
        }
        schedule
    }

    /// The terms that it does not have yet.
    fn new_among(&self, schedule: &Schedule) -> Vec<Arc<Registered>> {
        let is_new = |new: &&Arc<Registered>| self.all_rules().all(|kept| kept.hash != new.hash);
        schedule.all().filter(is_new).cloned().collect()
    }

    pub(super) fn vet_amendment(
        &self,
        changes: AllowanceChanges,
        from_number: Option<u64>,
        is_registrars: bool,
    ) -> Result<(), Rejection> {
        if !changes.names_terms() {
            return Ok(());
        }
        self.vet_mail_limits(self.limits, changes.limits.applied_to(self.limits))?;
        self.vet_start(from_number)?;
        let schedule = self.amended(changes, from_number);
        if from_number.is_some() && schedule.waiting() > self.schedule.waiting() {
            vet_waiting(schedule.waiting(), is_registrars)?;
        }
        // An owner's upgrade can overtake the order, so this is no fault of its sender.
        self.new_among(&schedule).iter().try_for_each(|new| new.vet_memory())
    }

    pub(super) fn amend(&mut self, changes: AllowanceChanges, from_number: Option<u64>) {
        self.schedule = self.amended(changes, from_number);
        self.allow(changes.applied_to(self.allowance()));
        self.forget_the_past();
    }
}

fn vet_waiting(count: usize, is_registrars: bool) -> Result<(), Rejection> {
    let most = if is_registrars { MOST_WAITING_FOR_THE_REGISTRAR } else { MOST_WAITING };
    Rejection::at_most("the most waiting changes of a chain's terms", count as u64, most)
}

impl State {
    /// The terms that a vetted order brings, but for those of an upload.
    fn new_rules(&self, order: &ChainUpdate) -> Vec<Arc<Registered>> {
        let chain = self.chain(order.chain());
        let new = chain.and_then(|chain| Some((chain, chain.upgraded(order)?)));
        let rules = match (order, chain, new) {
            (ChainUpdate::RegisterUntil { registration, .. }, ..) => {
                vec![Arc::new(Registered::first(registration))]
            }
            (ChainUpdate::Upgrade { module, .. }, _, Some((_, Terms { limits, cpu_ms, .. }))) => {
                vec![Arc::new(Registered::new(Rules { module: module.clone(), limits }, cpu_ms))]
            }
            (_, _, Some((chain, new))) => {
                Vec::from_iter(chain.kept(new.module).map(|kept| Arc::new(kept.under(new))))
            }
            (
                ChainUpdate::SetAllowance { changes, from_number, .. }
                | ChainUpdate::LowerAllowance { changes, from_number, .. },
                Some(chain),
                _,
            ) => chain.new_among(&chain.amended(*changes, *from_number)),
            _ => Vec::new(),
        };
        rules.into_iter().filter(|new| !new.rules.module.is_empty()).collect()
    }

    /// The chain and the new terms, if the order upgrades it to a module that it has or has uploaded.
    fn stored_upgrade(&self, order: &ChainUpdate) -> Option<(&Chain, Terms)> {
        let ChainUpdate::UpgradeToStored { chain, .. } = order else { return None };
        let chain = self.chain(chain)?;
        Some((chain, chain.upgraded(order)?))
    }

    /// The upload that a vetted order would put in force.
    fn adopted(&self, order: &ChainUpdate) -> Option<(&Upload, Terms)> {
        let (chain, new) = self.stored_upgrade(order)?;
        Some((chain.upload().filter(|_| chain.kept(new.module).is_none())?, new))
    }

    pub(super) fn admission_bytes(&self, order: &ChainUpdate) -> u64 {
        let uploaded = self.adopted(order).map_or(0, |(upload, _)| upload.module_bytes.into());
        let rules = self.new_rules(order);
        uploaded + rules.iter().map(|new| new.rules.module.len() as u64).sum::<u64>()
    }

    /// Whether it names terms that the chain has already, which nobody need admit or prepare again.
    pub(super) fn repeats_rules(&self, order: &ChainUpdate) -> bool {
        self.stored_upgrade(order)
            .is_some_and(|(chain, new)| chain.all_rules().any(|kept| kept.terms() == new))
    }

    /// The costly part. Returns the terms that the order brings.
    pub(super) fn admitted(&self, order: &ChainUpdate) -> Result<Vec<Arc<Registered>>, Rejection> {
        let mut rules = self.new_rules(order);
        if let Some((upload, terms)) = self.adopted(order) {
            rules.push(Arc::new(upload.assemble(terms)?));
        }
        rules.iter().try_for_each(|new| new.admit(self.chain(order.chain())))?;
        Ok(rules)
    }
}
