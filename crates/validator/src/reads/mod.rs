//! Reads: what clients ask about blocks, answered from the disk or with the help of peers.

pub mod absence;
mod blocks;
pub mod commons;
pub mod freshness;
pub mod jobs;
pub mod lookups;
pub mod rebuilds;
pub(crate) mod salvage;
pub mod serving;

use crate::{
    context::Context,
    wire::{Message, Query},
};
use absence::Nonce;
use jobs::ReadsDone;
use lattice_protocol::{Header, ValidatorIndex};
use lookups::Lookups;
use rebuilds::Rebuilds;
use serving::RecordServer;
use std::net::IpAddr;

/// What a client's read needs from peers.
pub enum ReadsRequest {
    Lookup(Query, IpAddr, lookups::Reply),
    Rebuild(Box<Header>, IpAddr, rebuilds::Reply),
}

/// Repair uses its lookups, rebuilds and server too.
pub struct Reads {
    pub lookups: Lookups,
    pub rebuilds: Rebuilds,
    pub server: RecordServer,
    nonce: Nonce,
}

impl Reads {
    /// `nonce` must be random, so that no answer to an earlier run of this validator fits.
    pub fn new(nonce: Nonce) -> Self {
        Self {
            lookups: Lookups::default(),
            rebuilds: Rebuilds::default(),
            server: RecordServer::default(),
            nonce,
        }
    }

    pub fn next_nonce(&mut self) -> Nonce {
        self.nonce = self.nonce.wrapping_add(1);
        self.nonce
    }

    pub fn on_request(&mut self, ctx: &mut Context, request: ReadsRequest) {
        match request {
            ReadsRequest::Lookup(query, by, reply) => {
                let nonce = self.next_nonce();
                self.lookups.start(ctx, nonce, query, lookups::Waiter::Client(by, reply));
            }
            ReadsRequest::Rebuild(header, by, reply) => {
                let nonce = self.next_nonce();
                self.rebuilds.start(ctx, nonce, *header, rebuilds::Waiter::Client(by, reply));
            }
        }
    }

    pub fn on_tick(&mut self, ctx: &mut Context) {
        self.lookups.on_tick(ctx);
        self.rebuilds.on_tick(ctx);
    }

    pub fn on_message(&mut self, ctx: &mut Context, from: ValidatorIndex, message: Message) {
        match message {
            Message::Released { block, rebuild } => {
                if let Some(fetch) = self.rebuilds.fetch_of(&block) {
                    fetch.on_released(from, rebuild);
                }
            }
            Message::Lost { block, rebuild } => {
                if let Some(fetch) = self.rebuilds.fetch_of(&block) {
                    fetch.on_lost(from, rebuild);
                }
            }
            Message::Lookup { nonce, query } => {
                self.server.on_lookup(ctx, from, nonce, query);
            }
            Message::Found(found) => self.lookups.on_found(ctx, from, found),
            other => other.misrouted(),
        }
    }

    pub fn on_done(&mut self, ctx: &mut Context, done: ReadsDone) {
        match done {
            ReadsDone::RecordRead(to, query, found) => self.server.on_read(ctx, to, &query, found),
            ReadsDone::Rebuilt(block, result) => self.rebuilds.finish(&block, result),
        }
    }
}
