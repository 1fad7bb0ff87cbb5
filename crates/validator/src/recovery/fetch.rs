//! Gathers enough of one block to rebuild it.
//!
//! It asks reliable holders of data chunks first, because then nothing needs decoding. A holder
//! that lies, lacks or is late is replaced at once, and nothing gathered is ever thrown away.

use crate::{
    Source,
    absence::{Denials, Failure, Nonce},
    context::Context,
    peers::PeerScore,
    wire::{Message, Purpose},
};
use bytes::Bytes;
use lattice_erasure::{Chunk, ProvenChunk};
use lattice_net::To;
use lattice_protocol::{BlockId, Header, Signers, ValidatorIndex};
use std::collections::BTreeMap;

/// How long a request is counted on before any pace is known. If most holders are this slow, the
/// jam is probably our own, and asking more would make it worse.
const FIRST_TIMEOUT_MS: u64 = 1000;
const LEAST_TIMEOUT_MS: u64 = 150;
const WHOLE_TIMEOUT_MS: u64 = 400;
/// The pause before asking those again who have given nothing.
const ROUND_MS: u64 = 2000;
/// A client's fetch lasts at least this long before it counts as hopeless.
const RELEASED_MS: u64 = 250;

pub struct Fetch {
    header: Header,
    block: BlockId,
    purpose: Purpose,
    /// Validators still to be asked for the whole bundle, and the one last asked.
    sources: Vec<ValidatorIndex>,
    source: Option<(ValidatorIndex, u64)>,
    proven: Vec<ProvenChunk>,
    given: Signers,
    /// Asked in this round, and when, for those who are still counted on.
    asked: Signers,
    awaited: BTreeMap<ValidatorIndex, u64>,
    lacking: Signers,
    /// Those who have said, in any round, that they lack their chunk or that its time is up.
    denials: Denials,
    began_at: Option<u64>,
    asked_at: u64,
    given_at: u64,
    timeout_ms: u64,
}

impl Fetch {
    /// `sources` may have the bundle whole, best last. With none, it goes straight to the chunks.
    pub fn start(
        ctx: &mut Context,
        header: Header,
        purpose: Purpose,
        sources: Vec<ValidatorIndex>,
    ) -> Self {
        let nonce = match purpose {
            Purpose::Client(nonce) | Purpose::Repair(nonce) => nonce,
            Purpose::Approval | Purpose::Dispute => 0,
        };
        let mut fetch = Self {
            block: header.id(),
            header,
            purpose,
            sources,
            source: None,
            proven: Vec::new(),
            given: Signers::default(),
            asked: Signers::default(),
            awaited: BTreeMap::new(),
            lacking: Signers::default(),
            denials: Denials::new(nonce),
            began_at: None,
            asked_at: ctx.now,
            given_at: 0,
            timeout_ms: FIRST_TIMEOUT_MS,
        };
        fetch.next_source(ctx);
        fetch
    }

    /// How many holders have given their chunks.
    pub fn gathered(&self) -> usize {
        self.given.len()
    }

    /// What it would show if the fetch ended now.
    pub fn failure(&self, ctx: &Context) -> Failure {
        self.denials.failure(ctx.thresholds(), self.given.len() + self.lacking.len())
    }

    /// Whether so many holders said that they have nothing that it cannot succeed.
    pub fn hopeless(&self, ctx: &Context) -> bool {
        // A holder's "released" may come just after its "lack", and makes a client's answer certain.
        let young = self.began_at.is_some_and(|began_at| ctx.now < began_at + RELEASED_MS);
        if young && matches!(self.purpose, Purpose::Client(_)) {
            return false;
        }
        let thresholds = ctx.thresholds();
        self.lacking.len() > thresholds.size() - thresholds.data_chunks()
    }

    pub fn on_released(&mut self, from: ValidatorIndex, nonce: Nonce) {
        self.denials.add(from, nonce);
    }

    /// An unproven bundle is taken only from the validator that was asked last.
    pub fn on_whole(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        bundle: Bytes,
    ) -> Option<Source> {
        let (_, asked_at) = self.source.take_if(|(source, _)| *source == from)?;
        if from != ctx.me {
            ctx.whole.came(ctx.now - asked_at, ctx.now);
        }
        Some(Source::Whole(bundle))
    }

    /// Gives the chunks once there are enough.
    pub fn on_chunk(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        chunk: &Chunk,
    ) -> Option<Vec<ProvenChunk>> {
        if self.given.contains(from) {
            return None;
        }
        self.awaited.remove(&from);
        let (root, length) = (self.header.chunk_root.0, self.header.bundle_bytes as usize);
        let theirs = usize::from(chunk.index) == ctx.thresholds().chunk_of(&self.block, from);
        let Some(proven) =
            theirs.then(|| ctx.code.prove(&root, length, chunk.clone()).ok()).flatten()
        else {
            ctx.meters.dropped("wrong_chunk");
            ctx.peers.distrust(from, ctx.now);
            self.ask_holders(ctx);
            return None;
        };
        self.given.insert(from);
        self.given_at = ctx.now;
        self.proven.push(proven);
        let needed = ctx.thresholds().data_chunks();
        if let Some(began_at) = self.began_at.filter(|_| self.proven.len() == needed.div_ceil(2)) {
            let pace_ms = ctx.now - began_at;
            self.timeout_ms = (2 * pace_ms).clamp(LEAST_TIMEOUT_MS, 4 * FIRST_TIMEOUT_MS);
        }
        // The last few are cheap to replace, and one lost packet would cost a second.
        if let Some(began_at) = self.began_at.filter(|_| self.proven.len() == needed * 9 / 10) {
            let nearly_ms = (ctx.now - began_at) * 5 / 4;
            self.timeout_ms = nearly_ms.clamp(LEAST_TIMEOUT_MS, self.timeout_ms);
        }
        (self.proven.len() >= needed).then(|| std::mem::take(&mut self.proven))
    }

    pub fn on_lack(&mut self, ctx: &mut Context, from: ValidatorIndex, whole: bool) {
        if whole {
            if self.source.is_some_and(|(source, _)| source == from) {
                self.next_source(ctx);
            }
        } else if self.asked.contains(from) && !self.given.contains(from) {
            self.lacking.insert(from);
            self.awaited.remove(&from);
            self.ask_holders(ctx);
        }
    }

    pub fn on_tick(&mut self, ctx: &mut Context) {
        let now = ctx.now;
        if let Some((_, asked_at)) = self.source {
            if now >= asked_at + WHOLE_TIMEOUT_MS {
                ctx.whole.was_late(self.header.bundle_bytes as usize, now);
                self.next_source(ctx);
            }
            return;
        }
        let timeout_ms = self.timeout_ms;
        // While chunks pour in, the rest are queued behind them, and asking more feeds the jam.
        let pouring = 2 * self.proven.len() < ctx.thresholds().data_chunks()
            && now < self.given_at + timeout_ms / 4;
        if pouring {
            return;
        }
        self.awaited.retain(|_, asked_at| now < *asked_at + timeout_ms);
        if self.awaited.is_empty() && now >= self.asked_at + ROUND_MS {
            (self.asked, self.lacking) = (self.given.clone(), Signers::default());
        }
        self.ask_holders(ctx);
    }

    fn next_source(&mut self, ctx: &mut Context) {
        self.source = self.sources.pop().map(|source| (source, ctx.now));
        match self.source {
            Some((source, _)) => self.ask(ctx, vec![source], true),
            None => self.ask_holders(ctx),
        }
    }

    /// Asks as many more as are needed.
    fn ask_holders(&mut self, ctx: &mut Context) {
        let (thresholds, now) = (ctx.thresholds(), ctx.now);
        let needed = thresholds.data_chunks();
        let short = needed.saturating_sub(self.proven.len() + self.awaited.len());
        if short == 0 || self.source.is_some() {
            return;
        }
        // Once a holder has failed, some of its replacements will too.
        let wanted = if self.began_at.is_some() { short + short / 2 + 1 } else { short };
        self.began_at.get_or_insert(now);
        let place = |holder: ValidatorIndex| match thresholds.chunk_of(&self.block, holder) {
            chunk if chunk < needed => 0,
            // Each checker starts elsewhere among the other chunks, to spread the load.
            chunk => 1 + (chunk + usize::from(ctx.me)) % (thresholds.size() - needed),
        };
        let fresh = thresholds.indices().filter(|&holder| !self.asked.contains(holder));
        let mut ranked: Vec<_> =
            fresh.map(|v| (ctx.peers.peer_score(v, now), place(v), v)).collect();
        ranked.sort_unstable();
        let mut chosen = Vec::new();
        for (rank, (peer_score, place, holder)) in ranked.into_iter().enumerate() {
            let counted = rank < wanted && peer_score != PeerScore::Disconnected;
            let probed = matches!(peer_score, PeerScore::Overdue | PeerScore::Mute)
                && place == 0
                && ctx.peers.due_a_probe(holder, now);
            if counted {
                self.awaited.insert(holder, now);
            }
            if counted || probed {
                self.asked.insert(holder);
                chosen.push(holder);
            }
        }
        if !chosen.is_empty() {
            self.ask(ctx, chosen, false);
        }
    }

    fn ask(&mut self, ctx: &mut Context, peers: Vec<ValidatorIndex>, whole: bool) {
        self.asked_at = ctx.now;
        ctx.meters.chunks_asked.inc_by(peers.len() as u64);
        peers.iter().for_each(|&peer| ctx.peers.asked(peer, ctx.now));
        ctx.send(
            To::Some(peers),
            &Message::Want { block: self.block, purpose: self.purpose, whole },
        );
    }
}
