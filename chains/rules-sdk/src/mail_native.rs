//! What the host functions for mail do. Validators run this code, so it decides verdicts.

extern crate std;

use super::{MAX_PAYLOAD_BYTES, Message, NAME_BYTES, Unsent};
use alloc::{
    collections::{BTreeMap, VecDeque},
    string::String,
    vec::Vec,
};
use borsh::{BorshDeserialize, BorshSerialize};
use core::{cell::RefCell, fmt, num::NonZeroU32, ops::Range};

/// The chains that one block may send to.
pub const MAX_RECEIVERS: usize = 32;
/// Those of them with which there may have been no message yet.
pub const MAX_NEW_RECEIVERS: usize = 2;
/// The messages that one block may send to one chain.
pub const MAX_SENT_TO_ONE: usize = 1024;
/// The bytes of all that one block sends. No bundle holds more.
pub const MAX_SENT_BYTES: usize = 10 << 20;

/// What a block takes. A gateway's `GET /inbox` gives both fields.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inbox {
    /// In the order of their senders' names, and then of their numbers.
    pub messages: VecDeque<Message>,
    /// Each chain that this one has sent to or heard from, with the numbers of its messages that are
    /// proven to be sent, and were not received before this block.
    pub peers: BTreeMap<String, Range<u64>>,
}

/// For rules that skip nothing, and send to at most two chains beside those that they answer.
impl FromIterator<Message> for Inbox {
    fn from_iter<I: IntoIterator<Item = Message>>(messages: I) -> Self {
        let mut inbox = Self { messages: messages.into_iter().collect(), ..Self::default() };
        for &Message { ref from, number, .. } in &inbox.messages {
            inbox.peers.entry(from.clone()).or_insert(number..number).end = number + 1;
        }
        inbox
    }
}

/// What a block's rules have done with mail.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outbox {
    /// The payloads for each receiver.
    pub sent: BTreeMap<String, Vec<Vec<u8>>>,
    /// For each sender, the number below which its messages are given up.
    pub skipped: BTreeMap<String, u64>,
    /// The least age that they allow their time.
    pub max_age_ms: Option<NonZeroU32>,
}

/// A use of mail that makes a block invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Misuse {
    /// The block has no envelope.
    NoEnvelope,
    /// The rules have ended without receiving a message that the block takes.
    Unreceived,
    /// They skip messages that the block does not prove to be sent.
    UnprovenSkip,
}

impl fmt::Display for Misuse {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::NoEnvelope => {
                "the rules use mail or the time, so the block must be prepared first"
            }
            Self::Unreceived => "the rules do not receive every message that the block takes",
            Self::UnprovenSkip => "the rules skip messages that no letter proves to be sent",
        })
    }
}

impl core::error::Error for Misuse {}

/// The mail of one run.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Desk {
    inbox: Inbox,
    time_ms: u64,
    outbox: Outbox,
    sent_bytes: usize,
    new_receivers: usize,
}

impl Desk {
    /// For a block that takes `inbox`, and has this time.
    pub fn new(inbox: Inbox, time_ms: u64) -> Self {
        Self { inbox, time_ms, outbox: Outbox::default(), sent_bytes: 0, new_receivers: 0 }
    }

    /// As [`send`](super::send).
    ///
    /// # Errors
    /// As that.
    pub fn send(&mut self, to: &[u8], payload: &[u8]) -> Result<(), Unsent> {
        let (to, sent) = (name(to).ok_or(Unsent::BadName)?, &mut self.outbox.sent);
        let count = sent.get(to).map_or(0, Vec::len);
        let is_new = count == 0 && !self.inbox.peers.contains_key(to);
        if payload.len() > MAX_PAYLOAD_BYTES.min(MAX_SENT_BYTES - self.sent_bytes) {
            Err(Unsent::TooLarge)
        } else if count == 0 && sent.len() == MAX_RECEIVERS {
            Err(Unsent::TooManyReceivers)
        } else if is_new && self.new_receivers == MAX_NEW_RECEIVERS {
            Err(Unsent::TooManyNewReceivers)
        } else if count == MAX_SENT_TO_ONE {
            Err(Unsent::TooManyMessages)
        } else {
            self.sent_bytes += payload.len();
            self.new_receivers += usize::from(is_new);
            sent.entry(to.into()).or_default().push(payload.into());
            Ok(())
        }
    }

    /// The message that [`Self::receive`] would give.
    pub fn peek(&mut self) -> Option<&Message> {
        let is_skipped = |it: &Message| Some(&it.number) < self.outbox.skipped.get(&it.from);
        while self.inbox.messages.front().is_some_and(is_skipped) {
            self.inbox.messages.pop_front();
        }
        self.inbox.messages.front()
    }

    /// As [`receive`](super::receive).
    pub fn receive(&mut self) -> Option<Message> {
        self.peek()?;
        self.inbox.messages.pop_front()
    }

    /// As [`now`](super::now).
    pub fn now(&mut self, max_age_ms: u32) -> u64 {
        let ages = [self.outbox.max_age_ms, NonZeroU32::new(max_age_ms)];
        self.outbox.max_age_ms = ages.into_iter().flatten().min();
        self.time_ms
    }

    /// As [`skip`](super::skip), to the count with these low bits that is nearest to the one received.
    ///
    /// # Errors
    /// If that makes the block invalid.
    pub fn skip(&mut self, from: &[u8], count: u32) -> Result<(), Misuse> {
        let peer = name(from).and_then(|from| self.inbox.peers.get_key_value(from));
        let (from, waiting) = peer.ok_or(Misuse::UnprovenSkip)?;
        let ahead = count.wrapping_sub(waiting.start as u32) as i32;
        let count = waiting.start.checked_add_signed(ahead.into());
        let count = count.filter(|count| *count <= waiting.end).ok_or(Misuse::UnprovenSkip)?;
        if count > *self.outbox.skipped.get(from).unwrap_or(&waiting.start) {
            self.outbox.skipped.insert(from.clone(), count);
        }
        Ok(())
    }

    /// Ends the run.
    ///
    /// # Errors
    /// If a message is left.
    pub fn close(mut self) -> Result<Outbox, Misuse> {
        if self.peek().is_some() { Err(Misuse::Unreceived) } else { Ok(self.outbox) }
    }
}

fn name(bytes: &[u8]) -> Option<&str> {
    let is_allowed = |byte: &u8| byte.is_ascii_alphanumeric() || b"-_".contains(byte);
    let fits = (1..=NAME_BYTES).contains(&bytes.len()) && bytes.iter().all(is_allowed);
    fits.then(|| core::str::from_utf8(bytes).ok())?
}

std::thread_local! {
    static DESK: RefCell<Option<Desk>> = const { RefCell::new(None) };
}

/// Runs `rules` on this thread, as in a block that takes `inbox` and has this time. A call that
/// would trap in a module panics.
///
/// # Errors
/// If they leave a message unreceived.
pub fn with<T>(
    inbox: Inbox,
    time_ms: u64,
    rules: impl FnOnce() -> T,
) -> Result<(T, Outbox), Misuse> {
    let outer = DESK.replace(Some(Desk::new(inbox, time_ms)));
    let result = rules();
    Ok((result, DESK.replace(outer).ok_or(Misuse::NoEnvelope)?.close()?))
}

fn at_desk<T>(work: impl FnOnce(&mut Desk) -> T) -> T {
    DESK.with_borrow_mut(|desk| work(desk.as_mut().expect("native rules use mail in `mail::with`")))
}

pub(super) fn call_send(to: &str, payload: &[u8]) -> Result<(), Unsent> {
    at_desk(|desk| desk.send(to.as_bytes(), payload))
}

pub(super) fn call_receive() -> Option<Message> {
    at_desk(Desk::receive)
}

pub(super) fn call_now(max_age_ms: u32) -> u64 {
    at_desk(|desk| desk.now(max_age_ms))
}

pub(super) fn call_skip(from: &str, count: u32) {
    at_desk(|desk| desk.skip(from.as_bytes(), count)).unwrap_or_else(|why| panic!("{why}"));
}
