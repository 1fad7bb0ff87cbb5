//! An optional record of the votes, approvals and entries that reach a validator, for audits.
//!
//! It changes nothing that the validator does. Each item is a borsh `(sender, lane, message)`.

use bytes::Bytes;
use lattice_consensus::wire::{ConsensusMessage, EngineMessage};
use lattice_net::{Inbox, Lane, Network};
use lattice_protocol::{ValidatorIndex, decode, encode};
use lattice_validator::wire::Message;
use serde::{Deserialize, Serialize};
use std::{
    fs::File,
    io::{self, Write},
    path::PathBuf,
    sync::Arc,
};
use tokio::sync::mpsc;

/// A tape that has reached this size takes no more.
const MAX_TAPE_BYTES: u64 = 64 << 20;

/// No validator's own votes or entries make a larger message.
const MAX_MESSAGE_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tape {
    /// It is appended to, and never synced.
    pub file: PathBuf,
    /// Whose messages to keep.
    pub senders: Vec<ValidatorIndex>,
}

impl Tape {
    pub(crate) fn attach(&self, network: Network) -> io::Result<Network> {
        let file = Arc::new(File::options().create(true).append(true).open(&self.file)?);
        let [engine, consensus, duty, bulk] = network.inboxes;
        let tap = |inbox, lane| self.tap(inbox, lane, file.clone());
        let inboxes =
            [tap(engine, Lane::Engine), tap(consensus, Lane::Log), tap(duty, Lane::Duty), bulk];
        Ok(Network { inboxes, ..network })
    }

    fn tap(&self, mut inbox: Inbox, lane: Lane, file: Arc<File>) -> Inbox {
        let (pass, tapped) = mpsc::channel(inbox.max_capacity());
        let senders = self.senders.clone();
        let mut size = file.metadata().map_or(0, |metadata| metadata.len());
        tokio::spawn(async move {
            let (mut batch, mut items) = (Vec::new(), Vec::new());
            while inbox.recv_many(&mut batch, inbox.max_capacity()).await > 0 {
                for (sender, message) in batch.drain(..) {
                    if size < MAX_TAPE_BYTES && senders.contains(&sender) && signed(lane, &message)
                    {
                        items.extend(encode(&(sender, lane as u8, &message)));
                    }
                    if pass.send((sender, message)).await.is_err() {
                        return;
                    }
                }
                // A gap in the tape must not stop the validator.
                let _ = (&*file).write_all(&items);
                size += items.len() as u64;
                items.clear();
            }
        });
        tapped
    }
}

fn signed(lane: Lane, message: &[u8]) -> bool {
    message.len() <= MAX_MESSAGE_BYTES
        && match lane {
            Lane::Engine => {
                matches!(EngineMessage::decode(message), Some(EngineMessage::Vote { .. }))
            }
            Lane::Duty => matches!(decode(message), Ok(Message::Approvals(_))),
            _ => matches!(ConsensusMessage::decode(message), Some(ConsensusMessage::Entries(_))),
        }
}

/// Whether a tape is neither full nor torn.
pub fn is_whole(tape: &[u8]) -> bool {
    let items = read(tape).map(|(sender, lane, message)| encode(&(sender, lane as u8, message)));
    (tape.len() as u64) < MAX_TAPE_BYTES
        && items.map(|item| item.len()).sum::<usize>() == tape.len()
}

/// The items of a tape, up to the first that is torn.
pub fn read(mut tape: &[u8]) -> impl Iterator<Item = (ValidatorIndex, Lane, Bytes)> {
    std::iter::from_fn(move || {
        let (sender, lane, message): (_, u8, _) =
            borsh::BorshDeserialize::deserialize(&mut tape).ok()?;
        Some((sender, *Lane::ALL.get(usize::from(lane))?, message))
    })
}
