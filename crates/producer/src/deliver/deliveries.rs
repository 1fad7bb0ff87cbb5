//! Gives each block of the path a delivery, from its sync until its number is final.

use super::{
    Call, Links, Order, Outcome, Request,
    delivery::Delivery,
    group::Group,
    machine::{Backlog, State, View},
};
use crate::{
    Action, Producer,
    event::{Answer, Ask},
    record::{Bundle, PostId},
    view::Proven,
};
use lattice_protocol::{BlockId, SignedHeader, ValidatorIndex, window};
use std::{collections::BTreeMap, time::Duration};

#[derive(Default)]
pub(crate) struct Deliveries {
    pub(super) epoch: u32,
    pub(super) all: BTreeMap<u64, Delivery>,
    pub(super) group: Group,
    pub links: Links,
}

impl Deliveries {
    /// Whether this block's certificate is known to be recent, and for this gateway's key.
    pub fn is_stored(&self, number: u64, block: BlockId) -> bool {
        self.all.get(&number).is_some_and(|it| it.block == block && it.is_stored)
    }

    /// What a backer last said against a block that is overdue.
    pub fn obstacle(&self, number: u64, overdue_since_ms: u64) -> Option<String> {
        let is_stuck = |it: &&Delivery| it.candidate.is_none() && it.began_ms <= overdue_since_ms;
        let why = self.all.get(&number).filter(is_stuck)?.last_refusal.as_ref()?;
        Some(format!("its backers, of whom the last has said: {why}"))
    }

    pub fn blocks(&self) -> impl Iterator<Item = (u64, BlockId)> {
        self.all.iter().map(|(number, it)| (*number, it.block))
    }
}

impl Producer {
    /// The backers that the next block would go to, so that the edge can warm its connections.
    pub fn first_backers(&self) -> Vec<ValidatorIndex> {
        let (Some(proven), group) = (self.view.proven(), &self.deliveries.group) else {
            return Vec::new();
        };
        let mut members = group.members(self.now.ms());
        members.truncate(group.savings.backers(&self.config, proven.validator_set.thresholds()));
        members
    }

    pub(crate) fn set_group(&mut self, epoch: u32, lists: [Vec<ValidatorIndex>; 2]) {
        if let Some(proven) = self.view.proven().filter(|it| it.epoch() == epoch) {
            self.deliveries.group.set(lists, proven.validator_set.params(), self.now.ms());
            self.deliveries.all.values_mut().for_each(|it| it.stepped = None);
        }
    }

    /// Returns whether it is news.
    pub(crate) fn note_outcome(&mut self, call: Call, outcome: Outcome) -> bool {
        let Deliveries { epoch, all, group, links } = &mut self.deliveries;
        let own =
            all.get_mut(&call.number).filter(|it| (*epoch, it.block) == (call.epoch, call.block));
        let Some(delivery) = own else { return false };
        if let Outcome::Saved(candidate) = &outcome {
            candidate.backings.iter().for_each(|it| group.forgive(it.body.validator));
            let bytes = delivery.header.body.bundle_bytes as usize * links.bundle_scale;
            let took = delivery.saving_time(self.now.ms());
            took.into_iter().for_each(|took| group.savings.note(candidate, bytes, took));
        }
        let orders = delivery.note(call.to, outcome, self.now.ms());
        orders.map(|orders| self.obey((call.number, call.block), orders)).is_some()
    }

    fn obey(&mut self, (number, block): (u64, BlockId), orders: Vec<Order>) {
        let Deliveries { epoch, group, .. } = &mut self.deliveries;
        for order in orders {
            match order {
                Order::Call(to, request) => {
                    let call = Call { epoch: *epoch, number, block, to };
                    self.actions.push_back(Action::Call(call, request));
                }
                Order::Avoid(backer) => group.avoid(backer, &self.config, self.now.ms()),
                Order::Inquire => {
                    group.old_ms = self.now.ms();
                    self.asks.want(Ask::Group(*epoch));
                }
            }
        }
    }

    pub(crate) fn deliver(&mut self, proven: &Proven) {
        // The rest wait on disk.
        let last = self.view.final_tip(proven).number + window(proven.chain.interval_ms);
        self.end_deliveries(proven, last);
        if self.is_due(self.deliveries.group.old_ms) {
            self.asks.want(Ask::Group(proven.epoch()));
        }
        let included = self.view.included_tip(proven).number;
        let mut backlog = Backlog::default();
        for (_, delivery) in self.deliveries.all.range_mut(..=included) {
            // If it is ever delivered again, a dispute or a lapse has taken it off the relay chain.
            (backlog, delivery.is_accused) = (delivery.rest(), true);
        }
        let mut parent = Some((State::Included, backlog));
        let within = self.path.offered().take_while(|(post, _)| post.number <= last);
        for (post, block) in Vec::from_iter(within) {
            let bundle = self.bundle_of(post);
            parent = match (parent, block, bundle) {
                (Some(parent), Some(block), Some(bundle)) => {
                    self.carry(proven, (post, block), &bundle, parent)
                }
                _ => {
                    let held = self.deliveries.all.get_mut(&post.number);
                    held.into_iter().for_each(|it| _ = it.rest());
                    None
                }
            };
        }
        self.ask_for_quick_proofs(included);
        let wakes =
            self.deliveries.all.values().map(|it| it.began_ms.saturating_add(it.machine.wake_ms()));
        self.wake_ms = wakes.fold(self.wake_ms, u64::min);
    }

    /// From a block's certificate on, which is long before its checks end.
    fn ask_for_quick_proofs(&mut self, included: u64) {
        let Deliveries { epoch, all, .. } = &mut self.deliveries;
        for (&number, delivery) in all {
            let is_saved = delivery.candidate.is_some() || number <= included;
            if is_saved && crate::quick::is_of_use(&delivery.header.body) {
                let (epoch, block) = (*epoch, delivery.block);
                let ask = |to| Action::Call(Call { epoch, number, block, to }, Request::Quick);
                self.actions.extend(delivery.unasked_backers().map(ask));
            }
        }
    }

    /// Ends those whose blocks are final, or are neither included nor offered.
    fn end_deliveries(&mut self, proven: &Proven, last: u64) {
        let (is_moved, finalized) =
            (self.deliveries.epoch != proven.epoch(), self.view.final_tip(proven));
        let included = self.view.included_tip(proven).number;
        for (number, block) in Vec::from_iter(self.deliveries.blocks()) {
            let goes_on = match self.path.included_at(number) {
                _ if is_moved || number <= finalized.number || number > last => false,
                Some((_, id)) => id == block,
                None => {
                    number <= included
                        || self.path.offered_at(number).is_some_and(|it| it.1 == Some(block))
                }
            };
            if !goes_on {
                self.end_delivery(number);
            }
        }
        if is_moved {
            (self.deliveries.epoch, self.deliveries.group) = (proven.epoch(), Group::default());
        }
    }

    fn end_delivery(&mut self, number: u64) {
        let Some(Delivery { block, open, .. }) = self.deliveries.all.remove(&number) else {
            return;
        };
        let call = |to| Call { epoch: self.deliveries.epoch, number, block, to };
        self.actions.extend(open.into_keys().map(|to| Action::Call(call(to), Request::Withdraw)));
    }

    /// Nothing leaves before it is on disk, or a post that failed there could still become final.
    fn bundle_of(&mut self, post: PostId) -> Option<Bundle> {
        let newest = self.queue.get(post)?.candidates().max_by_key(|block| block.written)?;
        let read = Ask::Bundle(newest.signed.bundle_key(), None);
        self.asks.keep(&read);
        self.log.durable(newest.written)?;
        let Ok(Answer::Bundle(bundle)) = self.asks.want(read)? else { return None };
        Some(bundle)
    }

    /// Gives what its child must be told.
    fn carry(
        &mut self,
        proven: &Proven,
        (post, block): (PostId, BlockId),
        bundle: &Bundle,
        parent: (State, Backlog),
    ) -> Option<(State, Backlog)> {
        let now_ms = self.now.ms();
        let mut delivery = match self.deliveries.all.remove(&post.number) {
            Some(delivery) => delivery,
            None => {
                let header = self.view.header(block)?.clone();
                let header = SignedHeader::new(&proven.validator_set, &self.key, header);
                Delivery::new(header, block, self.config, now_ms)
            }
        };
        let is_due = delivery.machine.wake_ms() <= now_ms - delivery.began_ms;
        let told = (parent, proven.chain.awaits_turn(post.number));
        if delivery.stepped.replace(told) != Some(told) || is_due {
            self.step(proven, &mut delivery, bundle, parent);
        }
        let own = (delivery.machine.state(), delivery.machine.backlog());
        self.diagnose(proven, post, &mut delivery, bundle);
        self.deliveries.all.insert(post.number, delivery);
        Some(own)
    }

    fn step(
        &mut self,
        proven: &Proven,
        delivery: &mut Delivery,
        bundle: &Bundle,
        parent: (State, Backlog),
    ) {
        let (config, now_ms, number) = (&self.config, self.now.ms(), delivery.header.body.number);
        let Deliveries { group, links, .. } = &self.deliveries;
        let (thresholds, interval_ms) =
            (proven.validator_set.thresholds(), proven.chain.interval_ms);
        let bytes = bundle.bytes().len() * links.bundle_scale;
        // A block is overdue after twice its time, so one whole run fits before anything is measured.
        let header = &delivery.header.body;
        let run_ms = u64::from(header.time_ms(proven.chain.rules_of(header).cpu_ms));
        let first = Duration::from_millis(config.silence_ms(links.round_trip_ms) + run_ms / 2);
        let view = View {
            validators: thresholds.size(),
            group: &group.ranked(links, now_ms),
            backers: group.savings.backers(config, thresholds),
            parent: parent.0,
            backlog: parent.1,
            round_trip_ms: links.round_trip_ms,
            saving_ms: group.savings.time(bytes, first).as_millis() as u64,
            upload_ms: group.savings.upload_ms(config, bytes, interval_ms),
            leads: config.leads(number, interval_ms),
            awaits_turn: proven.chain.awaits_turn(number),
            is_small: config.is_small(bytes),
        };
        let orders = delivery.step(view, bundle.bytes(), now_ms, &mut self.rng);
        self.obey((number, delivery.block), orders);
    }
}
