//! The line in front of an inbox. It is first come, first served, and a peer holds one place in
//! it, so a flood gets no more than its share.

use crate::{Envelope, Inbox};
use tokio::sync::{
    Mutex, MutexGuard,
    mpsc::{self, Permit, error::TrySendError},
};

const INBOX_MESSAGES: usize = 64;

pub struct Line {
    inbox: mpsc::Sender<Envelope>,
    /// The channel alone would let others pass a peer that has been given room but has not run yet.
    front: Mutex<()>,
}

/// The right to deliver the next message.
pub struct Place<'a> {
    /// `None` if the inbox was dropped: nobody wants this lane.
    room: Option<Permit<'a, Envelope>>,
    _front: MutexGuard<'a, ()>,
}

impl Line {
    pub fn new() -> (Self, Inbox) {
        let (inbox, messages) = mpsc::channel(INBOX_MESSAGES);
        (Self { inbox, front: Mutex::new(()) }, messages)
    }

    /// A place, if there is room and nobody is waiting.
    pub fn try_enter(&self) -> Option<Place<'_>> {
        let _front = self.front.try_lock().ok()?;
        match self.inbox.try_reserve() {
            Err(TrySendError::Full(())) => None,
            room => Some(Place { room: room.ok(), _front }),
        }
    }

    pub async fn enter(&self) -> Place<'_> {
        let _front = self.front.lock().await;
        Place { room: self.inbox.reserve().await.ok(), _front }
    }
}

impl Place<'_> {
    pub fn deliver(self, envelope: Envelope) {
        if let Some(room) = self.room {
            room.send(envelope);
        }
    }
}
