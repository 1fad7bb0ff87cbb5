//! Carrying out orders, and making each chain pay for its own.
//!
//! Orders get a small share of a relay block. Within it a chain pays for each byte that it puts on
//! the log, and for each byte of a module that every validator must admit. The debt drains slowly,
//! a chain that owes too much is refused, and a leader serves the chains that owe least first.

mod vet;

pub use vet::MAX_CHAINS;

use crate::{Chain, Event, Registered, Rejection, State, draft::Draft, shared::Shared};
use lattice_protocol::{Order, PART_BYTES, Registration, Roster, SignedOrder};
use std::sync::Arc;

/// The orders' share of a relay block: one part of a module, and some small orders.
pub const MAX_ORDER_BYTES: usize = PART_BYTES + (16 << 10);

/// What an order costs beyond its length, for its signature.
const ORDER_FEE_BYTES: u64 = 1024;

/// What the orders of a relay block have used.
#[derive(Default)]
pub(crate) struct Used {
    bytes: usize,
    admitted_bytes: u64,
}

impl Chain {
    /// What it owes for its orders, in bytes. One byte is forgiven in each millisecond.
    pub fn order_debt(&self, time_ms: u64) -> u64 {
        self.orders_paid_ms.saturating_sub(time_ms)
    }

    /// Enough to upload a whole quota of modules, and have them admitted.
    pub fn order_credit(&self) -> u64 {
        2 * u64::from(self.module_quota).max(PART_BYTES as u64)
    }
}

impl State {
    /// The check of an order, for answering whoever sent it. An owner's large module is not
    /// admitted here, where nobody would pay for it.
    pub fn check_order(&self, roster: &Roster, order: &SignedOrder) -> Result<(), Rejection> {
        self.vet_order(roster, order)?;
        order.check(roster)?;
        if order.body.is_registrars() || self.admission_bytes(&order.body) <= PART_BYTES as u64 {
            self.admitted(&order.body)?;
        }
        Ok(())
    }

    /// Lower goes first into a relay block.
    pub(crate) fn order_rank(&self, order: &Order) -> Option<u64> {
        let payer = self.chain(order.chain()).filter(|_| !order.is_registrars());
        payer.map(|chain| chain.orders_paid_ms)
    }

    /// The rules that a vetted order brings, but for those of an upload.
    fn new_rules(&self, order: &Order) -> Vec<Arc<Registered>> {
        let rules = match (order, self.chain(order.chain())) {
            (Order::Register(Registration { rules, .. }) | Order::Upgrade { rules, .. }, _) => {
                vec![Arc::new(Registered::new(rules.clone()))]
            }
            (Order::UpgradeToStored { module, limits, .. }, Some(chain)) => {
                Vec::from_iter(chain.kept(*module).map(|kept| Arc::new(kept.with_limits(*limits))))
            }
            (
                Order::SetAllowance { allowance, from_number, .. }
                | Order::LowerAllowance { allowance, from_number, .. },
                Some(chain),
            ) => {
                let upgrades = chain.limited(allowance.limits, chain.limits_from(*from_number));
                upgrades.into_iter().map(|(_, rules)| rules).collect()
            }
            _ => Vec::new(),
        };
        rules.into_iter().filter(|new| !new.rules.module.is_empty()).collect()
    }

    /// The upload that a vetted order would put in force.
    fn adopted(&self, order: &Order) -> Option<(&crate::Upload, lattice_protocol::Limits)> {
        let Order::UpgradeToStored { chain, module, limits, .. } = order else { return None };
        let chain = self.chain(chain).filter(|chain| chain.kept(*module).is_none())?;
        Some((chain.upload()?, *limits))
    }

    fn admission_bytes(&self, order: &Order) -> u64 {
        let uploaded = self.adopted(order).map_or(0, |(upload, _)| upload.module_bytes.into());
        let rules = self.new_rules(order);
        uploaded + rules.iter().map(|new| new.rules.module.len() as u64).sum::<u64>()
    }

    /// The costly part. Returns the rules that the order brings.
    fn admitted(&self, order: &Order) -> Result<Vec<Arc<Registered>>, Rejection> {
        let mut rules = self.new_rules(order);
        if let Some((upload, limits)) = self.adopted(order) {
            rules.push(Arc::new(upload.assemble(limits)?));
        }
        rules.iter().try_for_each(|new| new.admit())?;
        Ok(rules)
    }

    pub(crate) fn register_founding_chain(
        &mut self,
        roster: &Roster,
        registration: &Registration,
    ) -> Result<(), Rejection> {
        self.vet_registration(roster, registration)?;
        Registered::new(registration.rules.clone()).admit()?;
        self.register(registration);
        Ok(())
    }

    fn register(&mut self, registration: &Registration) {
        let rules = self.stored(Registered::new(registration.rules.clone()));
        let chain = Shared::new(Chain::new(registration, rules));
        self.chains.edit().insert(registration.name.clone(), chain);
    }

    fn charge(&mut self, order: &Order, bytes: u64) {
        if order.sequence().is_none() {
            return;
        }
        let time_ms = self.time_ms;
        let chain = self.edit_chain(order.chain());
        if order.is_registrars() {
            chain.registrar_sequence += 1;
        } else {
            chain.sequence += 1;
            chain.orders_paid_ms = chain.orders_paid_ms.max(time_ms).saturating_add(bytes);
        }
    }

    /// `admitted` are the rules that the order brings.
    fn obey(&mut self, order: &Order, mut admitted: Vec<Arc<Registered>>) -> Option<Event> {
        let name = order.chain().clone();
        Some(match order {
            Order::Register(registration) => {
                self.register(registration);
                Event::Registered { chain: name }
            }
            Order::SetProducers { producers, .. } => {
                let chain = self.edit_chain(&name);
                chain.producers.clone_from(producers);
                chain.suspects.retain(|suspect| producers.contains(suspect));
                Event::ProducersChanged { chain: name }
            }
            Order::Upload { part, .. } => {
                self.edit_chain(&name).add_part(part);
                return None;
            }
            &Order::Upgrade { from_number, .. } | &Order::UpgradeToStored { from_number, .. } => {
                let rules = self.stored(Arc::unwrap_or_clone(admitted.pop()?));
                let (chain, hash) = (self.edit_chain(&name), rules.hash);
                // No pending block names those that it replaces: they start after `included`.
                chain.upgrades.retain(|(from, _)| *from < from_number);
                chain.upgrades.push((from_number, rules));
                chain.upload = None;
                chain.forget_the_past();
                Event::Upgraded { chain: name, rules: hash, from_number }
            }
            &Order::SetAllowance { allowance, from_number, .. }
            | &Order::LowerAllowance { allowance, from_number, .. } => {
                let chain = self.edit_chain(&name);
                chain.allow(allowance, chain.limits_from(from_number));
                Event::AllowanceChanged { chain: name }
            }
            &Order::SetSuspended { suspended, .. } => {
                self.edit_chain(&name).suspend(suspended);
                Event::SuspensionChanged { chain: name, suspended }
            }
        })
    }
}

impl Draft<'_> {
    pub fn order(&mut self, signed: &SignedOrder) -> Result<(), Rejection> {
        let (order, used) = (&signed.body, &mut self.orders);
        let bytes = borsh::object_length(signed).unwrap_or(usize::MAX);
        let all = used.bytes.saturating_add(bytes) as u64;
        self.state.vet_order(self.roster, signed)?;
        Rejection::at_most("the orders' share of a relay block", all, MAX_ORDER_BYTES as u64)?;
        // The first always has room, or new limits for several large modules never would.
        let admission_bytes = self.state.admission_bytes(order);
        if used.admitted_bytes > 0 && admission_bytes > 0 {
            let (all, most) = (used.admitted_bytes + admission_bytes, MAX_ORDER_BYTES as u64);
            Rejection::at_most("the modules admitted together in a relay block", all, most)?;
        }
        signed.check(self.roster)?;
        // An owner's refused module goes on the log too, since that is how it pays for the work.
        let admitted = match self.state.admitted(order) {
            Err(refused) if order.is_registrars() => return Err(refused),
            admitted => admitted,
        };
        used.bytes += bytes;
        used.admitted_bytes += admission_bytes;
        self.state.charge(order, ORDER_FEE_BYTES + bytes as u64 + admission_bytes);
        self.events.extend(match admitted {
            Ok(admitted) => self.state.obey(order, admitted),
            Err(why) => {
                Some(Event::OrderFailed { chain: order.chain().clone(), reason: why.to_string() })
            }
        });
        Ok(())
    }
}
