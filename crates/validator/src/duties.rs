//! Routes every event to the stage that it concerns.

use crate::{
    HandIn, Progress, Stage,
    approval::{checking::Checker, draw::Draw, voting::Voter},
    availability::{holding::Holder, serving::Server},
    backing::{self, Backer},
    chores::Done,
    compiler::Compiler,
    desk::{Chore, Desk},
    recovery::{Recovery, lookups, rebuilds},
    scheduler::Owner,
    wire::{Message, Query},
};
use bytes::Bytes;
use lattice_consensus::Mode;
use lattice_protocol::{BlockId, Header, Serial, SignedHeader, ValidatorIndex, decode};
use lattice_relay::State;
use std::{net::IpAddr, sync::Arc};
use tokio::sync::oneshot;

/// What the [`Handle`](crate::Handle) asks of the stages.
pub enum Request {
    HandIn(Box<HandIn>, backing::Reply),
    BackerStage(BlockId, oneshot::Sender<Option<(SignedHeader, Stage)>>),
    Lookup(Query, lookups::Reply),
    Rebuild(Box<Header>, IpAddr, rebuilds::Reply),
    ChecksBegun(oneshot::Sender<Vec<Serial>>),
}

pub struct Duties {
    pub desk: Desk,
    backer: Backer,
    holder: Holder,
    draw: Draw,
    voter: Voter,
    checker: Checker,
    server: Server,
    recovery: Recovery,
    compiler: Compiler,
}

impl Duties {
    pub fn new(desk: Desk, recovery: Recovery) -> Self {
        Self {
            desk,
            backer: Backer::default(),
            holder: Holder::default(),
            draw: Draw::default(),
            voter: Voter::default(),
            checker: Checker::default(),
            server: Server::default(),
            recovery,
            compiler: Compiler::default(),
        }
    }

    /// The log has a newer final state, or the validator's mode has changed.
    pub fn on_log(&mut self, state: Arc<State>, mode: Mode) {
        let desk = &mut self.desk;
        let (was_synced, seen) = (desk.synced(), desk.state.next_serial());
        (desk.state, desk.mode) = (state.clone(), mode);
        desk.starved_ms = desk.starved_ms.min(desk.roster.params().patience_ms.into()) * 2 / 3;
        desk.throttle.lock().on_log(&state);
        for pending in state.pending().filter(|pending| pending.serial >= seen) {
            desk.peers.certified(&pending.holders, desk.now);
            self.recovery.repair.expect(desk, pending.id);
        }
        if desk.synced() && !was_synced {
            self.recovery.repair.on_synced(desk);
        }
        self.draw.reconcile(desk);
        self.reconcile();
        self.compiler.look_ahead(&mut self.desk);
    }

    fn reconcile(&mut self) {
        let owed = self.voter.reconcile(&mut self.desk, &self.draw);
        self.checker.reconcile(&mut self.desk, owed);
    }

    /// Gives the idle workers their next slices, and tells the stages which checks were evicted.
    pub fn dispatch(&mut self) {
        let desk = &mut self.desk;
        while let Some((owner, check)) = desk.scheduler.next_slice() {
            desk.chore(Chore::Slice(owner, check));
        }
        for owner in desk.scheduler.take_evicted() {
            desk.meters.dropped("check_evicted");
            match owner {
                Owner::HandIn(check) => self.backer.on_evicted(desk, check),
                Owner::Block(..) => self.checker.on_evicted(desk, owner),
            }
        }
    }

    pub fn on_tick(&mut self, local_ms: u64) {
        let desk = &mut self.desk;
        desk.throttle.lock().on_tick(&desk.state, local_ms, desk.starved_ms);
        desk.scheduler.on_tick(desk.now);
        self.backer.on_tick(desk);
        self.draw.reconcile(desk);
        self.checker.on_tick(desk);
        self.recovery.on_tick(desk);
        if self.voter.is_due(desk.now) {
            self.reconcile();
        }
    }

    pub fn on_bytes(&mut self, from: ValidatorIndex, bytes: &Bytes) {
        match decode(bytes) {
            Ok(message) if self.desk.committee().contains(from) => {
                self.desk.peers.heard(from, self.desk.now);
                self.on_message(from, message);
            }
            _ => self.desk.meters.dropped("malformed"),
        }
    }

    fn on_message(&mut self, from: ValidatorIndex, message: Message) {
        let desk = &mut self.desk;
        if matches!(message, Message::Chunk { .. } | Message::Whole { .. } | Message::Lack { .. }) {
            desk.peers.answered(from);
        }
        match message {
            Message::Spread(spread) => {
                if let Some((block, chunk)) = self.holder.on_spread(desk, from, *spread) {
                    self.server.cache(block, chunk.into_inner());
                }
            }
            Message::AskReceipt { block, period } => self.holder.on_ask(desk, from, block, period),
            Message::Receipt(receipt) => self.backer.on_receipt(desk, from, receipt),
            Message::Backing(backing) => self.backer.on_backing(desk, from, backing),
            Message::Share(share) => self.draw.on_share(desk, from, share),
            Message::Beacon(beacon) => {
                if self.draw.on_beacon(desk, from, beacon) {
                    self.reconcile();
                }
            }
            Message::Want { block, purpose, whole } => {
                self.server.on_want(desk, from, block, purpose, whole);
            }
            Message::Chunk { block, chunk } => {
                self.checker.on_chunk(desk, from, block, &chunk);
                self.recovery.rebuilds.on_chunk(desk, from, block, &chunk);
            }
            Message::Whole { block, bundle } => self.checker.on_whole(desk, from, block, bundle),
            Message::Lack { block, whole } => {
                let fetches =
                    [self.checker.fetch_of(&block), self.recovery.rebuilds.fetch_of(&block)];
                fetches.into_iter().flatten().for_each(|fetch| fetch.on_lack(desk, from, whole));
            }
            Message::Released { block, rebuild } => {
                if let Some(fetch) = self.recovery.rebuilds.fetch_of(&block) {
                    fetch.on_released(from, rebuild);
                }
            }
            Message::Lookup { nonce, query } => self.server.on_lookup(desk, from, nonce, query),
            Message::Found(found) => {
                self.recovery.lookups.on_found(desk, from, found);
                self.recovery.advance(desk);
            }
            Message::AskInventory { before } => self.server.on_ask_inventory(desk, from, before),
            Message::Inventory { before, blocks, next } => {
                self.recovery.repair.on_inventory(desk, from, before, blocks, next)
            }
        }
    }

    pub fn on_request(&mut self, request: Request) {
        let desk = &mut self.desk;
        match request {
            Request::HandIn(hand_in, reply) => self.backer.on_hand_in(desk, *hand_in, reply),
            Request::BackerStage(block, reply) => drop(reply.send(self.backer.stage(&block))),
            Request::Lookup(query, reply) => self.recovery.look_up(desk, query, reply),
            Request::Rebuild(header, by, reply) => self.recovery.rebuild(desk, *header, by, reply),
            Request::ChecksBegun(reply) => drop(reply.send(self.checker.begun())),
        }
    }

    pub fn on_done(&mut self, done: Done) {
        let desk = &mut self.desk;
        match done {
            Done::Slice { owner, check, step, took_ms } => {
                let ran_ms = desk.scheduler.sliced(owner, check, &step, took_ms);
                self.compiler.start_next(desk);
                let Some(ran_ms) = ran_ms else { return };
                match owner {
                    Owner::HandIn(check) => self.backer.on_step(desk, check, step, ran_ms),
                    Owner::Block(..) => self.checker.on_step(desk, owner, step),
                }
            }
            Done::Compiled { chain, rules, took_ms } => {
                desk.scheduler.on_compiled(&rules);
                self.compiler.on_compiled(chain, took_ms);
                self.compiler.look_ahead(desk);
            }
            Done::Recorded(recorded) => {
                self.backer.on_recorded(desk, &recorded);
                self.checker.on_recorded(&recorded.block());
                self.voter.on_recorded(recorded);
                self.reconcile();
            }
            Done::Held { block, period, held } => self.holder.on_held(desk, period, block, held),
            Done::Certified(block, result) => self.backer.on_certified(desk, block, result),
            Done::Recovered(height, result) => {
                if self.draw.on_recovered(desk, height, result) {
                    self.reconcile();
                }
            }
            Done::ChunkRead(block, chunk) => {
                if chunk.is_none() {
                    self.recovery.repair.expect(desk, block);
                }
                self.server.on_read(desk, block, chunk);
            }
            Done::Answer(to, answer) => self.server.on_answer(desk, to, &answer),
            Done::Rebuilt(block, result) => {
                self.recovery.rebuilds.finish(&block, result);
                self.recovery.advance(desk);
            }
            Done::Recalled(block, record) => self.recovery.on_recalled(desk, block, record),
            Done::Restored(block, outcome) => self.recovery.repair.on_outcome(desk, block, outcome),
            Done::MarkedIntact => {}
        }
    }

    /// Updates the queues' gauges. Gives the checks that are owed, and the repair's progress.
    pub fn measure(&self) -> (usize, Progress) {
        let (meters, repair) = (&self.desk.meters, self.recovery.repair.progress(&self.desk));
        meters.queued("backing", self.backer.count());
        let throttle = self.desk.throttle.lock();
        meters.queued("under_way", throttle.under_way() as usize);
        meters.throttled.set(throttle.is_on().into());
        meters.queued("holding", self.holder.count());
        meters.queued("checking", self.checker.count());
        meters.queued("workers", self.desk.scheduler.count());
        meters.queued("check_memory_bytes", self.desk.scheduler.reserved_bytes() as usize);
        meters.queued("serving", self.server.count());
        meters.queued("lookups", self.recovery.lookups.count());
        meters.queued("rebuilds", self.recovery.rebuilds.count());
        meters.queued("repair", repair.missing as usize);
        (self.checker.count(), repair)
    }
}
