//! Registering a chain, changing its producers and upgrading its rules.

use crate::{Chain, Event, Refusal, Registered, Rejection, State, draft::Draft, shared::Shared};
use lattice_executor::MAX_MODULE_BYTES;
use lattice_protocol::{MAX_PRODUCERS, Order, PublicKey, Registration, Roster, Rules, SignedOrder};
use std::sync::Arc;

pub const MAX_CHAINS: usize = 1024;

/// All chains' modules together. They are most of a snapshot.
pub const MAX_TOTAL_MODULE_BYTES: usize = 64 << 20;

pub const MAX_BURST: u32 = 256;

/// Upgrades of one chain whose predecessors are still needed.
const MAX_UPGRADES: usize = 2;

fn in_range(holds: bool, what: &'static str) -> Result<(), Rejection> {
    holds.then_some(()).ok_or(Rejection::OutOfRange(what))
}

fn vet_producers(producers: &[PublicKey]) -> Result<(), Rejection> {
    in_range((1..=MAX_PRODUCERS).contains(&producers.len()), "the number of producers")
}

fn admit_module(rules: &Rules) -> Result<(), Rejection> {
    let (fuel, memory_bytes) = (rules.limits.fuel, rules.limits.memory_bytes);
    lattice_executor::admit(&rules.module, lattice_executor::Limits { fuel, memory_bytes })
        .map_err(|refused| Rejection::Module(refused.to_string()))
}

/// The costly part: the signature, then the module.
fn verify(roster: &Roster, order: &SignedOrder) -> Result<(), Rejection> {
    order.check(roster)?;
    match &order.body {
        Order::Register(Registration { rules, .. }) | Order::Upgrade { rules, .. } => {
            admit_module(rules)
        }
        Order::SetProducers { .. } => Ok(()),
    }
}

impl State {
    /// The full check of an order, for answering whoever sent it. One that only has to wait for
    /// the chain's rate limit passes.
    pub fn check_order(&self, roster: &Roster, order: &SignedOrder) -> Result<(), Rejection> {
        self.vet_terms(roster, order)?;
        verify(roster, order)
    }

    pub(crate) fn vet_order(&self, roster: &Roster, order: &SignedOrder) -> Result<(), Rejection> {
        self.vet_terms(roster, order)?;
        // An order takes a block's token, or an owner could fill the log with modules.
        match self.chain(order.body.chain()) {
            Some(chain) if chain.next_token_ms() > self.time_ms => Err(Rejection::TooFast),
            _ => Ok(()),
        }
    }

    fn vet_terms(&self, roster: &Roster, order: &SignedOrder) -> Result<(), Rejection> {
        match &order.body {
            Order::Register(_) if order.key != roster.genesis().registrar => {
                Err(Rejection::Unauthorised("registrar"))
            }
            Order::Register(registration) => self.vet_registration(roster, registration),
            Order::SetProducers { sequence, producers, .. } => {
                self.owned_chain(order, *sequence)?;
                vet_producers(producers)
            }
            Order::Upgrade { sequence, rules, from_number, .. } => {
                let chain = self.owned_chain(order, *sequence)?;
                if *from_number <= chain.included.number {
                    return Err(Rejection::UpgradeInThePast { included: chain.included.number });
                }
                let kept = chain.upgrades.iter().filter(|(from, _)| from < from_number);
                if kept.count() >= MAX_UPGRADES {
                    return Err(Rejection::NoRoom("waiting upgrades of this chain"));
                }
                self.vet_rules(roster, rules)
            }
        }
    }

    fn owned_chain(&self, order: &SignedOrder, sequence: u64) -> Result<&Chain, Rejection> {
        let chain = self.chain(order.body.chain()).ok_or(Refusal::UnknownChain)?;
        if order.key != chain.owner {
            return Err(Rejection::Unauthorised("owner"));
        }
        if sequence != chain.sequence {
            return Err(Rejection::WrongSequence { expected: chain.sequence });
        }
        Ok(chain)
    }

    fn vet_registration(&self, roster: &Roster, new: &Registration) -> Result<(), Rejection> {
        if self.chains.contains_key(&new.name) {
            return Err(Rejection::NameTaken);
        }
        if self.chains.len() >= MAX_CHAINS {
            return Err(Rejection::NoRoom("chains"));
        }
        vet_producers(&new.producers)?;
        in_range(new.interval_ms > 0, "the interval")?;
        in_range((1..=MAX_BURST).contains(&new.burst), "the burst")?;
        self.vet_rules(roster, &new.rules)
    }

    fn vet_rules(&self, roster: &Roster, rules: &Rules) -> Result<(), Rejection> {
        in_range(rules.module.len() <= MAX_MODULE_BYTES, "the module's size")?;
        let limits = &rules.limits;
        let allowed = limits.within(&roster.params().caps) && limits.bundle_bytes > 0;
        in_range(allowed, "a limit on fuel, memory or bundle size")?;
        let kept = self.chains().flat_map(Chain::schedule);
        let bytes: usize = kept.map(|(_, kept)| kept.rules.module.len()).sum();
        if bytes + rules.module.len() > MAX_TOTAL_MODULE_BYTES {
            return Err(Rejection::NoRoom("modules"));
        }
        Ok(())
    }

    pub(crate) fn register_founding_chain(
        &mut self,
        roster: &Roster,
        registration: &Registration,
    ) -> Result<(), Rejection> {
        self.vet_registration(roster, registration)?;
        admit_module(&registration.rules)?;
        self.register(registration);
        Ok(())
    }

    fn register(&mut self, registration: &Registration) {
        self.chains.edit().insert(registration.name.clone(), Shared::new(Chain::new(registration)));
    }
}

impl Draft<'_> {
    pub fn order(&mut self, order: &SignedOrder) -> Result<(), Rejection> {
        self.state.vet_order(self.roster, order)?;
        verify(self.roster, order)?;
        let name = order.body.chain().clone();
        let event = match &order.body {
            Order::Register(registration) => {
                self.state.register(registration);
                Event::Registered { chain: name }
            }
            Order::SetProducers { producers, .. } => {
                let chain = self.charge(order);
                chain.producers.clone_from(producers);
                chain.suspects.retain(|suspect| producers.contains(suspect));
                Event::ProducersChanged { chain: name }
            }
            &Order::Upgrade { ref rules, from_number, .. } => {
                let (chain, rules) = (self.charge(order), Registered::new(rules.clone()));
                let hash = rules.hash;
                // No pending block names those that it replaces: they start after `included`.
                chain.upgrades.retain(|(from, _)| *from < from_number);
                chain.upgrades.push((from_number, Arc::new(rules)));
                chain.forget_the_past();
                Event::Upgraded { chain: name, rules: hash, from_number }
            }
        };
        self.events.push(event);
        Ok(())
    }

    fn charge(&mut self, order: &SignedOrder) -> &mut Chain {
        let time_ms = self.state.time_ms;
        let chain = self.state.edit_chain(order.body.chain());
        chain.sequence += 1;
        chain.spend_token(time_ms);
        chain
    }
}
