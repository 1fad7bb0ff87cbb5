//! R21: the front of a bundle with mail. Anybody can read it, without running the sender's rules.

use crate::{Finality, Flaw, Full, Ledger, Letter, Mailbox, Source};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lattice_protocol::{
    ChainName, Header, MAX_NEW_RECEIVERS, MAX_RECEIVERS, Mail, PartCount, encode, read_at_most,
};
use lattice_rules_sdk::mail::{self as rules, Desk, Inbox, MAX_SENT_TO_ONE, Message, Outbox};
use std::{cmp::Reverse, collections::BTreeMap, io, num::NonZeroU32, ops::Range, time::Duration};

const _: () = assert!(
    MAX_RECEIVERS == rules::MAX_RECEIVERS && MAX_NEW_RECEIVERS == rules::MAX_NEW_RECEIVERS,
    "a header has room for whatever rules can send"
);

pub const MAX_LETTERS: usize = 128;
/// The messages of all of a block's letters.
pub const MAX_TAKEN: usize = 32_768;

/// One from each receiver, so that only its own limits keep a block from freeing all that is taken.
const MAX_RECEIPTS: usize = crate::mailbox::MOST_ROWS;

/// Lets a gateway tell a prepared bundle from a body. Validators go by the header. The byte after it
/// has the envelope's [`Leeway`], and [`COUNTS`].
const MARK: [u8; 15] = *b"\0lattice mail 1";
/// The block's messages go into the ledger, and the envelope ends with its receipts. A block that sends
/// nothing does without it, as those of earlier releases did.
const COUNTS: u8 = 4;

/// What a producer has left to its gateway, so that the same body in an envelope that differs only
/// there can stand for this one. No rule reads it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Leeway {
    pub time: bool,
    pub take: bool,
}

impl Leeway {
    fn bits(self) -> u8 {
        u8::from(self.time) | u8::from(self.take) << 1
    }

    fn of(bits: u8) -> Self {
        Self { time: bits & 1 != 0, take: bits & 2 != 0 }
    }
}

/// The byte after a bundle's mark, and what follows.
fn marked(bundle: &[u8]) -> Option<(u8, &[u8])> {
    let (&bits, rest) = bundle.strip_prefix(&MARK)?.split_first()?;
    (bits < 2 * COUNTS).then_some((bits, rest))
}

/// It is written without a tag.
struct IfSome<'a, T>(&'a Option<T>);

impl<T: BorshSerialize> BorshSerialize for IfSome<'_, T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.as_ref().map_or(Ok(()), |value| value.serialize(writer))
    }
}

/// What an envelope takes of its block's limits.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub bytes: usize,
    /// With the receipts.
    pub letters: usize,
    /// Taken or sent.
    pub messages: usize,
}

impl Cost {
    pub fn fuel(self) -> u64 {
        1_000_000 * self.letters as u64 + 2 * self.bytes as u64
    }

    /// What counts against the block's declared time, whether or not a checker knew the proofs.
    pub fn time(self) -> Duration {
        Duration::from_nanos(
            (3_000_000 * self.letters + 1000 * self.messages + 2 * self.bytes) as u64,
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Payloads(#[borsh(deserialize_with = "read_at_most::<MAX_SENT_TO_ONE, _, _>")] Vec<Bytes>);

/// What the rules have done.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Deeds {
    #[borsh(deserialize_with = "read_at_most::<MAX_RECEIVERS, _, _>")]
    sent: BTreeMap<ChainName, Payloads>,
    #[borsh(deserialize_with = "read_at_most::<MAX_LETTERS, _, _>")]
    skipped: BTreeMap<ChainName, u64>,
    max_age_ms: Option<NonZeroU32>,
}

impl From<Outbox> for Deeds {
    fn from(Outbox { sent, skipped, max_age_ms }: Outbox) -> Self {
        let sent = sent.into_iter().filter_map(|(to, payloads)| {
            Some((to.parse().ok()?, Payloads(payloads.into_iter().map(Bytes::from).collect())))
        });
        let skipped =
            skipped.into_iter().filter_map(|(from, count)| Some((from.parse().ok()?, count)));
        Self { sent: sent.collect(), skipped: skipped.collect(), max_age_ms }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    /// The parent's.
    pub mailbox: Mailbox,
    pub time_ms: u64,
    /// In the order of their senders' names.
    #[borsh(deserialize_with = "read_at_most::<MAX_LETTERS, _, _>")]
    pub letters: Vec<Letter>,
    deeds: Deeds,
    #[borsh(skip)]
    pub leeway: Leeway,
    /// `None` unless it [`COUNTS`]. The rules do not see them.
    #[borsh(skip)]
    receipts: Option<Vec<Source>>,
}

impl Envelope {
    /// For a block whose rules have yet to run.
    pub fn new(mailbox: Mailbox, time_ms: u64, mut letters: Vec<Letter>) -> Self {
        letters.sort_by(|one, other| one.sender().cmp(other.sender()));
        let (deeds, leeway, receipts) = Default::default();
        Self { mailbox, time_ms, letters, deeds, leeway, receipts }
    }

    /// Records what the rules have done. An empty letter goes, unless they needed it.
    pub fn record(&mut self, outbox: Outbox) {
        self.deeds = outbox.into();
        let Deeds { sent, skipped, .. } = &self.deeds;
        self.receipts = (!sent.is_empty()).then(Vec::new);
        self.letters.retain(|letter| {
            let from = letter.sender();
            let opens = sent.contains_key(from) && !self.mailbox.rows.contains_key(from);
            !letter.messages.is_empty() || skipped.contains_key(from) || opens
        });
    }

    /// If what it sends has no room, it takes as few of the `known` receipts as make room. That is told how
    /// many bytes are lacking.
    pub fn make_room(&mut self, known: impl FnOnce(&Ledger, u64) -> Vec<Source>) {
        let Ok(Mailbox { mut ledger, .. }) = self.next_mailbox() else { return };
        let Err(full) = ledger.vet(self.receivers()) else { return };
        let mut known = known(&ledger, full.excess());
        known.sort_by_cached_key(|receipt| Reverse(ledger.frees(receipt)));
        for receipt in known.into_iter().take(MAX_RECEIPTS) {
            if ledger.vet(self.receivers()).is_err() && ledger.frees(&receipt) > 0 {
                ledger.note(&receipt);
                self.receipts.get_or_insert_default().push(receipt);
            }
        }
    }

    fn receipts(&self) -> &[Source] {
        self.receipts.as_deref().unwrap_or_default()
    }

    /// Whether it sends messages as an earlier release did, which no ledger counts.
    pub fn is_uncounted(&self) -> bool {
        self.receipts.is_none() && self.receivers().next().is_some()
    }

    /// How many letters and receipts it has.
    pub fn proofs(&self) -> usize {
        self.letters.len() + self.receipts().len()
    }

    pub fn verify(
        &self,
        validator_set: &lattice_protocol::ValidatorSet,
        to: &ChainName,
    ) -> Result<(), Flaw> {
        self.verify_some(validator_set, to, 0..self.proofs())
    }

    /// Those of its [proofs](Self::proofs) that have these places.
    pub fn verify_some(
        &self,
        validator_set: &lattice_protocol::ValidatorSet,
        to: &ChainName,
        mut places: Range<usize>,
    ) -> Result<(), Flaw> {
        places.try_for_each(|place| match self.letters.get(place) {
            Some(letter) => letter.verify(validator_set, to),
            None => self.receipts()[place - self.letters.len()].verify(validator_set, to),
        })
    }

    pub fn agrees_with(&self, outbox: Outbox) -> Result<(), Flaw> {
        (self.deeds == outbox.into()).then_some(()).ok_or(Flaw::Outbox)
    }

    /// The bundle.
    pub fn before(&self, body: &[u8]) -> Bytes {
        [&encode(&self.front()), body].concat().into()
    }

    fn front(&self) -> impl BorshSerialize {
        let bits = self.leeway.bits() | if self.receipts.is_some() { COUNTS } else { 0 };
        (MARK, bits, self, IfSome(&self.receipts))
    }

    pub fn is_before(bundle: &[u8]) -> bool {
        marked(bundle).is_some()
    }

    fn taken(&self) -> usize {
        self.letters.iter().map(|letter| letter.messages.len()).sum()
    }

    pub fn cost(&self) -> Cost {
        Cost {
            bytes: borsh::object_length(&self.front()).expect("it is in memory"),
            letters: self.proofs(),
            messages: self.taken() + self.deeds.sent.values().map(|all| all.0.len()).sum::<usize>(),
        }
    }

    /// What the rules' host functions work on.
    pub fn desk(&self) -> Desk {
        let mut inbox = Inbox::default();
        for (peer, row) in &self.mailbox.rows {
            inbox.peers.insert(peer.to_string(), row.received..row.received);
        }
        for letter in &self.letters {
            let (from, received) =
                (letter.sender().to_string(), self.mailbox.received(letter.sender()));
            inbox.messages.extend(letter.numbers().zip(&letter.messages).map(
                |(number, payload)| Message {
                    from: from.clone(),
                    number,
                    payload: payload.to_vec(),
                },
            ));
            inbox.peers.insert(from, received..letter.source.sent().max(received));
        }
        Desk::new(inbox, self.time_ms)
    }

    fn next_mailbox(&self) -> Result<Mailbox, Flaw> {
        // With no time and no rows, a mailbox would pass for none.
        if self.time_ms < self.mailbox.time_ms.max(1) {
            return Err(Flaw::TimeFalls(self.mailbox.time_ms.max(1)));
        } else if !self.letters.is_sorted_by(|one, next| one.sender() < next.sender()) {
            return Err(Flaw::Order);
        } else if self.taken() > MAX_TAKEN {
            return Err(Flaw::TooMany);
        } else if self.opens().count() > MAX_NEW_RECEIVERS {
            return Err(Flaw::Outbox);
        }
        let mut rows = self.mailbox.rows.clone();
        for letter in &self.letters {
            let (from, first) = (letter.sender().clone(), letter.numbers().start);
            let next = &mut rows.entry(from.clone()).or_default().received;
            if !letter.messages.is_empty() && first != *next {
                return Err(Flaw::OutOfTurn { from, first, next: *next });
            }
            *next += letter.messages.len() as u64;
        }
        for (from, count) in &self.deeds.skipped {
            let row = rows.entry(from.clone()).or_default();
            row.received = row.received.max(*count);
        }
        let mut ledger = self.mailbox.ledger.clone();
        self.receipts().iter().for_each(|receipt| ledger.note(receipt));
        for (to, Payloads(payloads)) in &self.deeds.sent {
            let log = &mut rows.entry(to.clone()).or_default().sent;
            for payload in payloads {
                log.push(payload);
                if self.receipts.is_some() {
                    ledger.add(to, log.count(), payload.len());
                }
            }
        }
        Ok(Mailbox { time_ms: self.time_ms, rows, ledger })
    }

    pub fn receivers(&self) -> impl Iterator<Item = &ChainName> {
        self.deeds.sent.keys()
    }

    /// The block's messages to this chain.
    pub fn sent(&self, to: &ChainName) -> &[Bytes] {
        self.deeds.sent.get(to).map_or(&[], |payloads| &payloads.0)
    }

    /// The receivers with which there has been no message yet.
    pub fn opens(&self) -> impl Iterator<Item = &ChainName> {
        self.receivers().filter(|to| {
            !self.mailbox.rows.contains_key(to) && self.letters.iter().all(|it| it.sender() != *to)
        })
    }
}

/// A bundle with mail, taken apart. Neither its letters nor its rules are checked yet.
#[derive(Clone, Debug)]
pub struct Opened {
    pub envelope: Envelope,
    /// What the rules get.
    pub body: Bytes,
    /// After the block.
    pub mailbox: Mailbox,
}

impl Opened {
    pub fn new(bundle: &Bytes) -> Result<Self, Flaw> {
        Self::within(bundle, u64::MAX)
    }

    /// Nothing is hashed before it is paid for.
    fn within(bundle: &Bytes, limit: u64) -> Result<Self, Flaw> {
        let (bits, mut rest) = marked(bundle).ok_or(Flaw::Malformed)?;
        let mut envelope = Envelope::deserialize(&mut rest).map_err(|_| Flaw::Malformed)?;
        envelope.leeway = Leeway::of(bits);
        if bits & COUNTS != 0 {
            let receipts = read_at_most::<MAX_RECEIPTS, _, _>(&mut rest);
            envelope.receipts = Some(receipts.map_err(|_| Flaw::Malformed)?);
        }
        let cost = envelope.cost().fuel();
        if cost > limit {
            return Err(Flaw::Fuel { cost, limit });
        }
        let body = bundle.slice(bundle.len() - rest.len()..);
        Ok(Self { mailbox: envelope.next_mailbox()?, envelope, body })
    }

    /// The first step of R21. A checker then verifies each letter, and runs the rules on the body.
    pub fn checked(
        header: &Header,
        bundle: &Bytes,
        fuel_limit: u64,
        rules_use_mail: impl Fn() -> bool,
    ) -> Result<Self, Flaw> {
        // A mailbox is for good, so no producer may begin one that the owner has not asked for.
        let begins = header
            .mail
            .as_ref()
            .is_some_and(|mail| mail.parent_mailbox == lattice_protocol::Digest::ZERO);
        if begins && !rules_use_mail() {
            return Err(Flaw::Unwanted);
        } else if header.parts != PartCount::ONE {
            return Err(Flaw::Parts);
        }
        let opened = Self::within(bundle, fuel_limit)?;
        opened.vet_room()?;
        (header.mail.as_deref() == Some(&opened.mail())).then_some(opened).ok_or(Flaw::Header)
    }

    /// Whether its ledger has room for what it sends.
    pub fn vet_room(&self) -> Result<(), Full> {
        let counted = self.envelope.receivers().filter(|_| !self.envelope.is_uncounted());
        self.mailbox.ledger.vet(counted)
    }

    /// What its header must say.
    pub fn mail(&self) -> Mail {
        let Envelope { mailbox: parent, time_ms, letters, deeds, .. } = &self.envelope;
        let sources = letters.iter().map(|letter| &letter.source).chain(self.envelope.receipts());
        Mail {
            parent_mailbox: parent.root(),
            mailbox: self.mailbox.root(),
            body: Mail::hash_of(&self.body),
            time_ms: *time_ms,
            until_ms: deeds.max_age_ms.map(|age_ms| time_ms.saturating_add(age_ms.get().into())),
            epoch: sources.map(|source| source.finality.epoch).min(),
            opens: self.envelope.opens().cloned().collect(),
            to: self.envelope.receivers().map(ChainName::tag).collect(),
        }
    }

    /// All that this block sends to `to`, unless its mailbox has no such row.
    pub fn letter(&self, to: &ChainName, finality: Finality) -> Option<Letter> {
        let parent = &self.envelope.mailbox;
        Some(Letter {
            source: self.mailbox.source(to, finality)?,
            before: parent.rows.get(to).map(|row| row.sent.clone()).unwrap_or_default(),
            messages: self.envelope.sent(to).to_vec(),
            after: Vec::new(),
        })
    }
}
