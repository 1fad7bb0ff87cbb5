//! Gathers enough of one block to rebuild it.
//!
//! It asks reliable holders of data chunks first, because then nothing needs decoding. A holder
//! that lies, lacks or is late is replaced at once, and nothing gathered is ever thrown away.

use crate::{
    Source,
    absence::{Denials, Failure, Nonce},
    desk::Desk,
    peers::Repute,
    wire::{Message, Purpose},
};
use bytes::Bytes;
use lattice_erasure::{Chunk, ProvenChunk};
use lattice_net::To;
use lattice_protocol::{BlockId, Header, Signers, ValidatorIndex};
use std::collections::BTreeMap;

/// How long a request is counted on before any pace is known. If most holders are this slow, the
/// jam is probably our own, and asking more would make it worse.
const FIRST_PATIENCE_MS: u64 = 1000;
const LEAST_PATIENCE_MS: u64 = 150;
const WHOLE_PATIENCE_MS: u64 = 400;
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
    patience_ms: u64,
}

impl Fetch {
    /// `sources` may have the bundle whole, best last. With none, it goes straight to the chunks.
    pub fn start(
        desk: &mut Desk,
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
            asked_at: desk.now,
            given_at: 0,
            patience_ms: FIRST_PATIENCE_MS,
        };
        fetch.next_source(desk);
        fetch
    }

    /// How many holders have given their chunks.
    pub fn gathered(&self) -> usize {
        self.given.len()
    }

    /// What it would show if the fetch ended now.
    pub fn failure(&self, desk: &Desk) -> Failure {
        self.denials.failure(desk.committee(), self.given.len() + self.lacking.len())
    }

    /// Whether so many holders said that they have nothing that it cannot succeed.
    pub fn hopeless(&self, desk: &Desk) -> bool {
        // A holder's "released" may come just after its "lack", and makes a client's answer certain.
        let young = self.began_at.is_some_and(|began_at| desk.now < began_at + RELEASED_MS);
        if young && matches!(self.purpose, Purpose::Client(_)) {
            return false;
        }
        let committee = desk.committee();
        self.lacking.len() > committee.size() - committee.data_chunks()
    }

    pub fn on_released(&mut self, from: ValidatorIndex, nonce: Nonce) {
        self.denials.add(from, nonce);
    }

    /// An unproven bundle is taken only from the validator that was asked last.
    pub fn on_whole(
        &mut self,
        desk: &mut Desk,
        from: ValidatorIndex,
        bundle: Bytes,
    ) -> Option<Source> {
        let (_, asked_at) = self.source.take_if(|(source, _)| *source == from)?;
        if from != desk.me {
            desk.whole.came(desk.now - asked_at, desk.now);
        }
        Some(Source::Whole(bundle))
    }

    /// Gives the chunks once there are enough.
    pub fn on_chunk(
        &mut self,
        desk: &mut Desk,
        from: ValidatorIndex,
        chunk: &Chunk,
    ) -> Option<Vec<ProvenChunk>> {
        if self.given.contains(from) {
            return None;
        }
        self.awaited.remove(&from);
        let (root, length) = (self.header.chunk_root.0, self.header.bundle_bytes as usize);
        let theirs = usize::from(chunk.index) == desk.committee().chunk_of(&self.block, from);
        let Some(proven) =
            theirs.then(|| desk.code.prove(&root, length, chunk.clone()).ok()).flatten()
        else {
            desk.meters.dropped("wrong_chunk");
            desk.peers.distrust(from, desk.now);
            self.ask_holders(desk);
            return None;
        };
        self.given.insert(from);
        self.given_at = desk.now;
        self.proven.push(proven);
        let needed = desk.committee().data_chunks();
        if let Some(began_at) = self.began_at.filter(|_| self.proven.len() == needed.div_ceil(2)) {
            let pace_ms = desk.now - began_at;
            self.patience_ms = (2 * pace_ms).clamp(LEAST_PATIENCE_MS, 4 * FIRST_PATIENCE_MS);
        }
        // The last few are cheap to replace, and one lost packet would cost a second.
        if let Some(began_at) = self.began_at.filter(|_| self.proven.len() == needed * 9 / 10) {
            let nearly_ms = (desk.now - began_at) * 5 / 4;
            self.patience_ms = nearly_ms.clamp(LEAST_PATIENCE_MS, self.patience_ms);
        }
        (self.proven.len() >= needed).then(|| std::mem::take(&mut self.proven))
    }

    pub fn on_lack(&mut self, desk: &mut Desk, from: ValidatorIndex, whole: bool) {
        if whole {
            if self.source.is_some_and(|(source, _)| source == from) {
                self.next_source(desk);
            }
        } else if self.asked.contains(from) && !self.given.contains(from) {
            self.lacking.insert(from);
            self.awaited.remove(&from);
            self.ask_holders(desk);
        }
    }

    pub fn on_tick(&mut self, desk: &mut Desk) {
        let now = desk.now;
        if let Some((_, asked_at)) = self.source {
            if now >= asked_at + WHOLE_PATIENCE_MS {
                desk.whole.was_late(self.header.bundle_bytes as usize, now);
                self.next_source(desk);
            }
            return;
        }
        let patience_ms = self.patience_ms;
        // While chunks pour in, the rest are queued behind them, and asking more feeds the jam.
        let pouring = 2 * self.proven.len() < desk.committee().data_chunks()
            && now < self.given_at + patience_ms / 4;
        if pouring {
            return;
        }
        self.awaited.retain(|_, asked_at| now < *asked_at + patience_ms);
        if self.awaited.is_empty() && now >= self.asked_at + ROUND_MS {
            (self.asked, self.lacking) = (self.given.clone(), Signers::default());
        }
        self.ask_holders(desk);
    }

    fn next_source(&mut self, desk: &mut Desk) {
        self.source = self.sources.pop().map(|source| (source, desk.now));
        match self.source {
            Some((source, _)) => self.ask(desk, vec![source], true),
            None => self.ask_holders(desk),
        }
    }

    /// Asks as many more as are needed.
    fn ask_holders(&mut self, desk: &mut Desk) {
        let (committee, now) = (desk.committee(), desk.now);
        let needed = committee.data_chunks();
        let short = needed.saturating_sub(self.proven.len() + self.awaited.len());
        if short == 0 || self.source.is_some() {
            return;
        }
        // Once a holder has failed, some of its replacements will too.
        let wanted = if self.began_at.is_some() { short + short / 2 + 1 } else { short };
        self.began_at.get_or_insert(now);
        let place = |holder: ValidatorIndex| match committee.chunk_of(&self.block, holder) {
            chunk if chunk < needed => 0,
            // Each checker starts elsewhere among the other chunks, to spread the load.
            chunk => 1 + (chunk + usize::from(desk.me)) % (committee.size() - needed),
        };
        let fresh = committee.indices().filter(|&holder| !self.asked.contains(holder));
        let mut ranked: Vec<_> = fresh.map(|v| (desk.peers.repute(v, now), place(v), v)).collect();
        ranked.sort_unstable();
        let mut chosen = Vec::new();
        for (rank, (repute, place, holder)) in ranked.into_iter().enumerate() {
            let counted = rank < wanted && repute != Repute::Disconnected;
            let probed = matches!(repute, Repute::Overdue | Repute::Mute)
                && place == 0
                && desk.peers.due_a_probe(holder, now);
            if counted {
                self.awaited.insert(holder, now);
            }
            if counted || probed {
                self.asked.insert(holder);
                chosen.push(holder);
            }
        }
        if !chosen.is_empty() {
            self.ask(desk, chosen, false);
        }
    }

    fn ask(&mut self, desk: &mut Desk, peers: Vec<ValidatorIndex>, whole: bool) {
        self.asked_at = desk.now;
        desk.meters.chunks_asked.inc_by(peers.len() as u64);
        peers.iter().for_each(|&peer| desk.peers.asked(peer, desk.now));
        desk.send(
            To::Some(peers),
            &Message::Want { block: self.block, purpose: self.purpose, whole },
        );
    }
}
