//! What a record holds, and the rules of credit that both ends keep.
//!
//! A sender may begin a message while it has any credit on that lane, and may always finish it.
//! The receiver grants the credit back once the message is in its inbox. So a peer can make us
//! hold one window and one message a lane, and no more.

use crate::Lane;
use bytes::{Buf, BufMut};

pub const FRAME_HEADER_BYTES: usize = 9;
/// No piece but a message's last is shorter, so pieces cost little beside their bytes.
pub const MIN_PIECE_BYTES: usize = 1024;
const GRANT: u8 = 0x80;
const PING: u8 = 0x40;
const PONG: u8 = 0x41;
const PADDING: u8 = 0x42;
const KNOCK: u8 = 0x43;

/// A peer broke the protocol, or something between us changed its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Violation(pub &'static str);

/// A lane's credit when a connection starts.
pub fn window(lane: Lane) -> i64 {
    match lane {
        Lane::Engine => 64 << 10,
        Lane::Log => 256 << 10,
        Lane::Duty => 128 << 10,
        Lane::Bulk => 512 << 10,
    }
}

/// Credit is granted in lumps, so that grants are rare.
pub fn smallest_grant(lane: Lane) -> i64 {
    window(lane) / 2
}

/// What a message costs in credit and in queues. Even an empty one takes memory.
pub fn cost(message_bytes: usize) -> i64 {
    message_bytes as i64 + 64
}

#[derive(Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    /// The next bytes of the lane's current message, which has `total` in all.
    Piece {
        lane: Lane,
        total: usize,
        bytes: &'a [u8],
    },
    Grant {
        lane: Lane,
        credit: i64,
    },
    /// These three keep TCP's window open. They have limits of their own, and take no credit.
    Ping,
    Pong,
    Padding(&'a [u8]),
    /// The end that was called asks the dialer for a probe.
    Knock,
}

impl<'a> Frame<'a> {
    pub fn write(&self, out: &mut Vec<u8>) {
        let (tag, number, bytes) = match *self {
            Self::Piece { lane, total, bytes } => (lane as u8, total as u32, bytes),
            Self::Grant { lane, credit } => (lane as u8 | GRANT, credit as u32, &[][..]),
            Self::Ping => (PING, 0, &[][..]),
            Self::Pong => (PONG, 0, &[][..]),
            Self::Knock => (KNOCK, 0, &[][..]),
            Self::Padding(bytes) => (PADDING, 0, bytes),
        };
        out.put_u8(tag);
        out.put_u32_le(number);
        out.put_u32_le(bytes.len() as u32);
        out.put_slice(bytes);
    }

    /// Takes a frame off the front of `input`.
    pub fn read(input: &mut &'a [u8]) -> Result<Self, Violation> {
        let malformed = Violation("a malformed frame");
        let mut header = input.split_off(..FRAME_HEADER_BYTES).ok_or(malformed)?;
        let (tag, number, len) = (header.get_u8(), header.get_u32_le(), header.get_u32_le());
        let lane = Lane::ALL.get(usize::from(tag & !GRANT)).copied().ok_or(malformed);
        let bytes = input.split_off(..len as usize).ok_or(malformed)?;
        match tag {
            PADDING => Ok(Self::Padding(bytes)),
            PING if bytes.is_empty() => Ok(Self::Ping),
            PONG if bytes.is_empty() => Ok(Self::Pong),
            KNOCK if bytes.is_empty() => Ok(Self::Knock),
            _ if tag & GRANT == 0 => Ok(Self::Piece { lane: lane?, total: number as usize, bytes }),
            _ if bytes.is_empty() => Ok(Self::Grant { lane: lane?, credit: number.into() }),
            _ => Err(malformed),
        }
    }
}
