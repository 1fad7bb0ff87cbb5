//! The line in front of an inbox. It is first come, first served, and a peer holds one place in
//! it, so a flood gets no more than its share.

use crate::{Envelope, Inbox};
use std::collections::VecDeque;
use tokio::sync::{
    Mutex, MutexGuard,
    mpsc::{self, Permit, error::TrySendError},
};

const INBOX_MESSAGES: usize = 64;
/// An inbox that holds more takes nothing. Its reader may stand still, as it does during a start.
const INBOX_BYTES: usize = 16 << 20;

pub struct Line {
    inbox: mpsc::Sender<Envelope>,
    /// The channel alone would let others pass a peer that has been given room but has not run yet.
    /// It guards the lengths of the last messages, newest first.
    front: Mutex<VecDeque<usize>>,
}

/// The right to deliver the next message.
pub struct Place<'a> {
    /// `None` if the inbox was dropped: nobody wants this lane.
    room: Option<Permit<'a, Envelope>>,
    front: MutexGuard<'a, VecDeque<usize>>,
}

impl Line {
    pub fn new() -> (Self, Inbox) {
        let (inbox, messages) = mpsc::channel(INBOX_MESSAGES);
        (Self { inbox, front: Mutex::default() }, messages)
    }

    /// A place, if there is room and nobody is waiting.
    pub fn try_enter(&self) -> Option<Place<'_>> {
        let front = self.front.try_lock().ok()?;
        match self.inbox.try_reserve_many(free_places_needed(&front)) {
            Err(TrySendError::Full(())) => None,
            room => Some(Place { room: room.ok().and_then(|mut all| all.next()), front }),
        }
    }

    pub async fn enter(&self) -> Place<'_> {
        let front = self.front.lock().await;
        let room = self.inbox.reserve_many(free_places_needed(&front)).await;
        Place { room: room.ok().and_then(|mut all| all.next()), front }
    }
}

/// With this many free, what is left in the inbox is so few of the newest that they fit its bytes.
fn free_places_needed(lengths: &VecDeque<usize>) -> usize {
    let mut bytes = 0;
    let too_many = lengths.iter().position(|length| {
        bytes += length;
        bytes > INBOX_BYTES
    });
    too_many.map_or(1, |fitting| INBOX_MESSAGES - fitting)
}

impl Place<'_> {
    pub fn deliver(mut self, envelope: Envelope) {
        self.front.truncate(INBOX_MESSAGES - 1);
        self.front.push_front(envelope.1.len());
        if let Some(room) = self.room {
            room.send(envelope);
        }
    }
}

#[cfg(test)]
#[test]
fn an_inbox_that_nobody_reads_holds_few_long_messages() {
    use futures::FutureExt;
    let (line, mut inbox) = Line::new();
    let fill = |message: &bytes::Bytes| {
        let places = std::iter::from_fn(|| line.try_enter());
        places.map(|place| place.deliver((0, message.clone()))).count()
    };
    let long = vec![0; crate::MAX_MESSAGE_BYTES].into();
    assert_eq!(fill(&long), 3);
    assert!(line.enter().now_or_never().is_none());
    inbox.try_recv().unwrap();
    assert!(line.enter().now_or_never().is_some());
    while inbox.try_recv().is_ok() {}
    assert_eq!(fill(&Default::default()), INBOX_MESSAGES);
}
