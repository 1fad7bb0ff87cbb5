//! Gathers enough of one block to rebuild it.
//!
//! It asks reliable holders of data chunks first, because then nothing needs decoding. A holder
//! that lies, lacks or is late is replaced, and nothing gathered is ever thrown away. Chunks are
//! asked for only in [`Fetch::ask`], so that the caller can share a link among its fetches.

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
use lattice_policy::{hedge::Hedge, window::Stamp};
use lattice_protocol::{BlockId, Header, Signers, ValidatorIndex};
use std::collections::BTreeMap;

/// A client's fetch lasts at least this long before it counts as hopeless.
const RELEASED_MS: u64 = 250;

pub struct Fetch {
    header: Header,
    block: BlockId,
    purpose: Purpose,
    chunk_bytes: usize,
    /// Validators still to be asked for the whole bundle, and the one that is counted on.
    sources: Vec<ValidatorIndex>,
    source: Option<ValidatorIndex>,
    /// When each was asked for the whole bundle, if it has not answered.
    asked_whole: BTreeMap<ValidatorIndex, u64>,
    hedge: Hedge,
    proven: Vec<ProvenChunk>,
    given: Signers,
    /// Holders still to be asked in this round, best last. They are ranked at most once a tick.
    unasked: Option<Vec<ValidatorIndex>>,
    asked: BTreeMap<ValidatorIndex, Stamp>,
    lacking: Signers,
    /// Those who have said, in any round, that they lack their chunk or that its time is up.
    denials: Denials,
    began_at: u64,
    asked_at: u64,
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
            chunk_bytes: ctx.code.chunk_len(header.bundle_bytes as usize),
            header,
            purpose,
            sources,
            source: None,
            asked_whole: BTreeMap::new(),
            hedge: Hedge::new(
                ctx.thresholds().data_chunks(),
                ctx.window.first_timeout_ms(&ctx.policy),
            ),
            proven: Vec::new(),
            given: Signers::default(),
            unasked: None,
            asked: BTreeMap::new(),
            lacking: Signers::default(),
            denials: Denials::new(nonce),
            began_at: ctx.now,
            asked_at: ctx.now,
        };
        fetch.next_source(ctx);
        fetch
    }

    /// How many holders have given their chunks.
    pub fn gathered(&self) -> usize {
        self.given.len()
    }

    /// The bytes of the chunks that are counted on.
    pub fn awaited_bytes(&self) -> usize {
        self.hedge.awaited() * self.chunk_bytes
    }

    /// What it would show if the fetch ended now.
    pub fn failure(&self, ctx: &Context) -> Failure {
        self.denials.failure(ctx.thresholds(), self.given.len() + self.lacking.len())
    }

    /// Whether so many holders said that they have nothing that it cannot succeed.
    pub fn hopeless(&self, ctx: &Context) -> bool {
        // A holder's "released" may come just after its "lack", and makes a client's answer
        // certain.
        if ctx.now < self.began_at + RELEASED_MS && matches!(self.purpose, Purpose::Client(_)) {
            return false;
        }
        let thresholds = ctx.thresholds();
        self.lacking.len() > thresholds.size() - thresholds.data_chunks()
    }

    pub fn on_released(&mut self, from: ValidatorIndex, nonce: Nonce) {
        self.denials.add(from, nonce);
    }

    /// An unproven bundle is taken only from a validator that was asked for it, however late.
    pub fn on_whole(
        &mut self,
        ctx: &mut Context,
        from: ValidatorIndex,
        bundle: Bytes,
    ) -> Option<Source> {
        let asked_at = self.asked_whole.remove(&from)?;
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
        let (root, length) = (self.header.chunk_root.0, self.header.bundle_bytes as usize);
        let theirs = usize::from(chunk.index) == ctx.thresholds().chunk_of(&self.block, from);
        let Some(proven) =
            theirs.then(|| ctx.code.prove(&root, length, chunk.clone()).ok()).flatten()
        else {
            ctx.meters.dropped("wrong_chunk");
            ctx.peers.distrust(from, ctx.now);
            self.hedge.on_failure(from);
            return None;
        };
        self.given.insert(from);
        self.proven.push(proven);
        let (needed, now) = (ctx.thresholds().data_chunks(), ctx.now);
        // Another fetch of the same block may have asked for it.
        let asked = self.asked.get(&from).copied();
        self.hedge.on_answer(from, asked.map_or(0, |asked| now - asked.at), now);
        if let Some(asked) = asked.filter(|_| from != ctx.me) {
            ctx.window.on_chunk(asked, self.chunk_bytes, now);
            if self.given.len() == needed / 2 + 1 {
                ctx.window.on_median_delay(now - asked.at, now);
            }
        }
        (self.proven.len() >= needed).then(|| std::mem::take(&mut self.proven))
    }

    pub fn on_lack(&mut self, ctx: &mut Context, from: ValidatorIndex, whole: bool) {
        if whole {
            self.asked_whole.remove(&from);
            if self.source == Some(from) {
                self.next_source(ctx);
            }
        } else if self.asked.contains_key(&from) && !self.given.contains(from) {
            self.lacking.insert(from);
            self.hedge.on_failure(from);
        }
    }

    /// Stops counting on those who are late.
    pub fn on_tick(&mut self, ctx: &mut Context) {
        let now = ctx.now;
        if self.source.is_some() {
            if now >= self.asked_at + ctx.policy.whole_timeout_ms {
                ctx.whole.was_late(self.header.bundle_bytes as usize, now);
                self.next_source(ctx);
            }
            return;
        }
        if self.hedge.expire(&ctx.policy, now) > 0 {
            ctx.meters.done("hedged");
        }
        self.unasked = None;
        if self.hedge.awaited() == 0 && now >= self.asked_at + 2 * ctx.policy.first_timeout_ms {
            // A new round, in which all who have given nothing are asked again.
            self.asked.clear();
            self.lacking = Signers::default();
        }
    }

    fn next_source(&mut self, ctx: &mut Context) {
        self.source = self.sources.pop();
        if let Some(source) = self.source {
            self.asked_whole.insert(source, ctx.now);
            self.send(ctx, vec![source], true);
        }
    }

    /// Asks as many more holders as are needed, until `room` bytes are used. Gives the bytes used.
    pub fn ask(&mut self, ctx: &mut Context, room: usize) -> usize {
        let wanted = self.hedge.wanted(&ctx.policy).min(room.div_ceil(self.chunk_bytes));
        if wanted == 0 || self.source.is_some() {
            return 0;
        }
        let mut unasked = self.unasked.take().unwrap_or_else(|| self.rank(ctx));
        let mut chosen = unasked.split_off(unasked.len().saturating_sub(wanted));
        self.unasked = Some(unasked);
        chosen.retain(|&holder| !self.given.contains(holder));
        if chosen.is_empty() {
            return 0;
        }
        chosen.iter().for_each(|&holder| self.hedge.on_asked(holder, ctx.now));
        let asked_bytes = chosen.len() * self.chunk_bytes;
        self.send(ctx, chosen, false);
        asked_bytes
    }

    /// The holders, best last. Those under suspicion are asked now and then, but not counted on.
    fn rank(&mut self, ctx: &mut Context) -> Vec<ValidatorIndex> {
        let (thresholds, now) = (ctx.thresholds(), ctx.now);
        let needed = thresholds.data_chunks();
        let (mut ranked, mut probed) = (Vec::new(), Vec::new());
        let is_fresh =
            |&holder: &_| !self.given.contains(holder) && !self.asked.contains_key(&holder);
        for holder in thresholds.indices().filter(is_fresh) {
            let place = match thresholds.chunk_of(&self.block, holder) {
                chunk if chunk < needed => 0,
                // Each checker starts elsewhere among the other chunks, to spread the load.
                chunk => 1 + (chunk + usize::from(ctx.me)) % (thresholds.size() - needed),
            };
            match ctx.peers.peer_score(holder, now) {
                PeerScore::Disconnected => {}
                PeerScore::Overdue | PeerScore::Mute
                    if place == 0 && ctx.peers.due_a_probe(holder, now) =>
                {
                    probed.push(holder);
                }
                score => ranked.push((score, place, holder.wrapping_sub(ctx.me), holder)),
            }
        }
        if !probed.is_empty() {
            self.send(ctx, probed, false);
        }
        ranked.sort_unstable();
        ranked.into_iter().rev().map(|(.., holder)| holder).collect()
    }

    fn send(&mut self, ctx: &mut Context, peers: Vec<ValidatorIndex>, whole: bool) {
        self.asked_at = ctx.now;
        ctx.meters.chunks_asked.inc_by(peers.len() as u64);
        for &peer in &peers {
            ctx.peers.asked(peer, ctx.now);
            if !whole {
                self.asked.insert(peer, ctx.window.stamp(ctx.now));
            }
        }
        let want = Message::Want { block: self.block, purpose: self.purpose, whole };
        ctx.send(To::Some(peers), &want);
    }
}

#[cfg(test)]
mod tests;
