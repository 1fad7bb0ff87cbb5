//! Reading a hand-in that was begun ahead of its block.
//!
//! Padding is dropped as it comes, so it holds nothing but its connection, which is on the account
//! of the caller's address.

use axum::body::{Body, BodyDataStream};
use bytes::{Buf, Bytes};
use futures::{StreamExt, stream};
use lattice_http::{Code, Problem, wire::AHEAD_TIME};
use lattice_protocol::MAX_BUNDLE_BYTES;
use tokio::time::{Instant, timeout_at};

/// A bundle's worth opens the window, and a little more keeps it open.
const MAX_PADDING_BYTES: usize = MAX_BUNDLE_BYTES as usize + (64 << 10);
const MAX_LINE_BYTES: usize = 4 << 10;

pub struct Padded {
    body: BodyDataStream,
    unread: Bytes,
    padding_bytes: usize,
    deadline: Instant,
}

impl Padded {
    pub fn new(body: Body) -> Self {
        let deadline = Instant::now() + AHEAD_TIME;
        Self { body: body.into_data_stream(), unread: Bytes::new(), padding_bytes: 0, deadline }
    }

    /// False at the body's end.
    async fn fill(&mut self) -> Result<bool, Problem> {
        while self.unread.is_empty() {
            let late = |_| Code::SlowRequest.because("the request has been open for too long");
            match timeout_at(self.deadline, self.body.next()).await.map_err(late)? {
                Some(piece) => self.unread = piece.map_err(|why| Code::BadRequest.because(why))?,
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    /// The next line after any padding, or nothing if the body ends first.
    pub async fn line(&mut self) -> Result<Option<String>, Problem> {
        let mut line = String::new();
        while self.fill().await? {
            let zeros = self.unread.iter().take_while(|&&byte| byte == 0).count();
            self.unread.advance(zeros);
            self.padding_bytes += zeros;
            if self.padding_bytes > MAX_PADDING_BYTES || line.len() > MAX_LINE_BYTES {
                return Err(Code::TooLarge.because("too much padding, or too long a line"));
            }
            match self.unread.try_get_u8() {
                Ok(b'\n') => return Ok(Some(line)),
                Ok(byte) => line.push(byte.into()),
                Err(_) => {}
            }
        }
        Ok(None)
    }

    /// The `length` bytes that come next. The padding that follows them is read meanwhile, so
    /// that the connection stays warm while the block is checked, and can be used again.
    pub fn bundle(self, length: usize) -> Body {
        let next = |(mut this, left): (Self, usize)| async move {
            if left == 0 || !this.fill().await? {
                tokio::spawn(async move { this.line().await });
                return Ok::<_, Problem>(None);
            }
            let piece = this.unread.split_to(left.min(this.unread.len()));
            let left = left - piece.len();
            Ok(Some((piece, (this, left))))
        };
        Body::from_stream(stream::try_unfold((self, length), next))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::convert::Infallible;

    fn padded(bytes: &[u8], piece_bytes: usize) -> Padded {
        let pieces: Vec<_> = bytes.chunks(piece_bytes).map(Bytes::copy_from_slice).collect();
        Padded::new(Body::from_stream(stream::iter(pieces).map(Ok::<_, Infallible>)))
    }

    #[tokio::test]
    async fn padding_is_dropped_and_a_bundles_own_zeros_are_kept_however_the_body_is_cut() {
        let bytes = b"\0\0\0line\n\0a\n\0\0\0\0";
        for piece_bytes in 1..=bytes.len() {
            let mut body = padded(bytes, piece_bytes);
            assert_eq!(body.line().await.unwrap().unwrap(), "line");
            let bundle = axum::body::to_bytes(body.bundle(4), 100).await.unwrap();
            assert_eq!(&bundle[..], b"\0a\n\0");
        }
    }

    #[tokio::test]
    async fn padding_and_lines_have_limits() {
        assert_eq!(padded(&vec![0; MAX_PADDING_BYTES], 4096).line().await, Ok(None));
        for bytes in [vec![0; MAX_PADDING_BYTES + 1], vec![b'a'; 2 * MAX_LINE_BYTES]] {
            assert_eq!(padded(&bytes, 4096).line().await.unwrap_err().code, Code::TooLarge);
        }
    }
}
