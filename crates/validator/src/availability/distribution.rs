//! A backer gives out one block's chunks, and turns the receipts into a saved certificate.
//!
//! The backers split the validators between them, and every receipt goes to all of them. Each then
//! covers for the others: it sends a chunk to whoever it has no receipt from.

use crate::{
    desk::{Chore, Desk},
    wire::{Message, Spread},
};
use lattice_erasure::Encoding;
use lattice_net::To;
use lattice_protocol::{
    BlockId, Receipt, Receipts, SavedCertificate, Sifted, SignedHeader, Signers, ValidatorIndex,
};
use std::sync::Arc;

/// The wait before covering, until the first receipts show how fast the network is.
const FIRST_PATIENCE_MS: u64 = 2000;
const LEAST_PATIENCE_MS: u64 = 250;
/// A gap this long in the log was an outage, and the wait before covering has grown for nothing.
const OUTAGE_MS: u64 = 4000;
/// Once the block is saved nobody waits, so stragglers get longer before they are covered.
const STRAGGLER_MS: u64 = 1500;
/// Widening costs each backer what it saves about fifteen validators.
const WIDEN_FROM_VALIDATORS: usize = 64;
const MOST_WIDENINGS: u8 = 2;

pub struct Spreading {
    header: SignedHeader,
    block: BlockId,
    /// Dropped after the last cover.
    encoding: Option<Arc<Encoding>>,
    backers: Vec<ValidatorIndex>,
    receipts: Receipts,
    /// Those who signed for any period.
    heard: Signers,
    certifying: bool,
    /// How many receipts there were at the last tick, and how often the certificate was widened.
    ticked_receipts: usize,
    widenings: u8,
    saved: Option<SavedCertificate>,
    began_at: u64,
    own_receipts: usize,
    patience_ms: u64,
    cover_at: u64,
    /// Log time at the last tick.
    log_ms: u64,
}

impl Spreading {
    /// `backers` is sorted, and includes this validator.
    pub fn start(
        desk: &mut Desk,
        header: SignedHeader,
        encoding: Arc<Encoding>,
        backers: Vec<ValidatorIndex>,
    ) -> Self {
        let block = header.body.id();
        let spreading = Self {
            header,
            block,
            encoding: Some(encoding),
            backers,
            receipts: Receipts::new(block, desk.state.period()),
            heard: Signers::default(),
            certifying: false,
            ticked_receipts: 0,
            widenings: 0,
            saved: None,
            began_at: desk.now,
            own_receipts: 0,
            patience_ms: FIRST_PATIENCE_MS,
            cover_at: desk.now + FIRST_PATIENCE_MS,
            log_ms: desk.state.time_ms(),
        };
        let me = desk.me;
        spreading.send(desk, |holder| spreading.spreader_of(holder) == me);
        spreading
    }

    pub fn saved(&self) -> Option<&SavedCertificate> {
        self.saved.as_ref()
    }

    pub fn period(&self) -> u64 {
        self.receipts.period()
    }

    /// Whether it still holds the chunks.
    pub fn is_active(&self) -> bool {
        self.encoding.is_some()
    }

    fn spreader_of(&self, holder: ValidatorIndex) -> ValidatorIndex {
        self.backers[usize::from(holder) % self.backers.len()]
    }

    fn send(&self, desk: &mut Desk, to: impl Fn(ValidatorIndex) -> bool) {
        let Some(encoding) = &self.encoding else { return };
        let committee = desk.committee();
        for holder in committee.indices().filter(|&holder| to(holder)) {
            if desk.peers.connected(holder) {
                let spread = Spread {
                    header: self.header.clone(),
                    period: self.period(),
                    backers: self.backers.clone(),
                    chunk: encoding.chunk(committee.chunk_of(&self.block, holder)),
                };
                desk.send(To::One(holder), &Message::Spread(Box::new(spread)));
            }
        }
    }

    pub fn on_receipt(&mut self, desk: &mut Desk, from: ValidatorIndex, receipt: &Receipt) {
        let first = self.heard.insert(from);
        self.receipts.add(from, receipt);
        if desk.peers.has_forged(from) {
            self.receipts.signatures.defer(from);
        }
        if self.saved.is_some() {
            return self.certify(desk);
        }
        if first && self.spreader_of(from) == desk.me {
            self.own_receipts += 1;
            if self.own_receipts == desk.committee().size().div_ceil(2 * self.backers.len()) {
                self.patience_ms = (2 * (desk.now - self.began_at)).max(LEAST_PATIENCE_MS);
                self.cover_at = desk.now + self.patience_ms;
            }
        }
        if receipt.period == self.period() {
            self.certify(desk);
        } else if first {
            // Another backer was on the other side of a period's end.
            desk.send(
                To::One(from),
                &Message::AskReceipt { block: self.block, period: self.period() },
            );
        }
    }

    /// Makes a certificate as soon as there can be one, and again when everybody has signed.
    fn certify(&mut self, desk: &mut Desk) {
        if self.saved.is_some() {
            if self.receipts.signatures.count() == desk.committee().size() {
                self.widen(desk);
            }
        } else if !self.certifying
            && self.receipts.signatures.count() >= desk.committee().two_thirds()
        {
            self.certifying = true;
            desk.chore(Chore::Certify(self.block, self.receipts.clone(), None));
        }
    }

    /// Adds the later receipts to the certificate. Every validator must verify it, and those of one
    /// relay block that have the same signers cost a third as much.
    fn widen(&mut self, desk: &mut Desk) {
        let narrow =
            |saved: &&SavedCertificate| saved.signers.len() < self.receipts.signatures.count();
        if let Some(saved) = self.saved.as_ref().filter(narrow)
            && desk.committee().size() >= WIDEN_FROM_VALIDATORS
            && self.widenings < MOST_WIDENINGS
            && !self.certifying
            && self.is_active()
            && desk.state.pending_block(&self.block).is_none()
        {
            (self.certifying, self.widenings) = (true, self.widenings + 1);
            desk.chore(Chore::Certify(self.block, self.receipts.clone(), Some(saved.clone())));
        }
    }

    pub fn on_certified(&mut self, desk: &mut Desk, result: Result<SavedCertificate, Sifted>) {
        self.certifying = false;
        match result {
            Ok(saved) => {
                if self.saved.replace(saved).is_none() {
                    desk.meters.done("saved");
                    desk.meters.saving.took(desk.now - self.began_at);
                    self.cover_at = self.cover_at.max(desk.now + STRAGGLER_MS);
                }
                self.certify(desk);
            }
            Err(sifted) => {
                sifted.bad.iter().for_each(|_| desk.meters.dropped("bad_receipt"));
                desk.peers.note_forgers(&sifted.bad);
                if self.receipts.signatures.learn(&sifted) {
                    self.certify(desk);
                }
            }
        }
    }

    /// `included` means that the block is on the log, by whoever's certificate.
    pub fn on_tick(&mut self, desk: &mut Desk, included: bool) {
        let receipts = self.receipts.signatures.count();
        if std::mem::replace(&mut self.ticked_receipts, receipts) == receipts && !included {
            self.widen(desk);
        }
        let log_ms = std::mem::replace(&mut self.log_ms, desk.state.time_ms());
        if self.log_ms >= log_ms + OUTAGE_MS && self.patience_ms >= OUTAGE_MS {
            // The log moves again, so enough holders are back.
            (self.cover_at, self.patience_ms) = (desk.now, FIRST_PATIENCE_MS / 2);
        }
        if desk.now < self.cover_at || desk.is_starved() || self.encoding.is_none() {
            return;
        }
        if self.saved.is_some() || included {
            // A chunk sent now is far cheaper than the rebuild that its holder would need later.
            self.send(desk, |holder| !self.heard.contains(holder));
            self.encoding = None;
        } else if !self.certifying {
            desk.meters.done("covered");
            self.send(desk, |one| !self.receipts.signatures.contains(one));
            if self.receipts.signatures.admit_deferred() {
                self.certify(desk);
            }
            self.patience_ms *= 2;
            self.cover_at = desk.now + self.patience_ms;
        }
    }
}
