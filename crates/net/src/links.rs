//! Messages between validators: authenticated, but free to be lost, delayed or reordered.

use bytes::Bytes;
use lattice_protocol::ValidatorIndex;
use std::sync::Arc;
use tokio::sync::mpsc;

/// Larger messages are dropped. Among four validators, a chunk is half a bundle.
pub const MAX_MESSAGE_BYTES: usize = 6 << 20;

/// Each lane has its own queues at both ends, so that none can crowd out another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// The engine's votes and certificates.
    Engine,
    /// Relay blocks, and entries on their way to leaders.
    Log,
    /// The pipeline's small messages: backings, availability votes, beacon shares, requests.
    Duty,
    /// Chunks, bundles and snapshots. It yields to the other lanes.
    Bulk,
}

impl Lane {
    pub const ALL: [Self; 4] = [Self::Engine, Self::Log, Self::Duty, Self::Bulk];
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum To {
    One(ValidatorIndex),
    Some(Vec<ValidatorIndex>),
    /// Everybody except the sender.
    Others,
}

/// [`To::Others`] among `size` validators, in the order of sending. Hundreds of sends take tens of
/// milliseconds, so collectors who send the same thing must not all begin with the same peer.
pub fn others(me: ValidatorIndex, size: usize) -> impl Iterator<Item = ValidatorIndex> {
    (me + 1..size as ValidatorIndex).chain(0..me)
}

/// The sending half of a validator's network.
pub trait Links: Send + Sync + 'static {
    /// Never waits: when a peer is down or its queue is full, the message is dropped and counted.
    /// A message that names its own sender arrives like any other.
    fn send(&self, to: To, lane: Lane, message: Bytes);

    /// Whether there is a connection to `peer`. A frozen peer may still have one.
    fn connected(&self, peer: ValidatorIndex) -> bool;

    /// How many peers say that they are connected to another process with this validator's key.
    fn refusers(&self) -> usize {
        0
    }

    /// Has `peer` called at this address from now on, if these links have addresses.
    fn readdress(&self, _peer: ValidatorIndex, _address: lattice_names::Address) {}
}

/// A message and its authenticated sender.
pub type Envelope = (ValidatorIndex, Bytes);

/// One lane's incoming messages. When it is full, senders wait their turn or messages are dropped.
pub type Inbox = mpsc::Receiver<Envelope>;

/// Both halves of a validator's network.
pub struct Network {
    pub links: Arc<dyn Links>,
    /// In the order of [`Lane::ALL`].
    pub inboxes: [Inbox; 4],
}
