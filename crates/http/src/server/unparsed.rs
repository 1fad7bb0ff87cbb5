//! Hyper answers a request that it cannot parse by itself, with an empty body, and has no setting for
//! that. So its answer is held back here, and the server gives a problem document in its place.
//!
//! That answer is told by its time and not by its bytes, which a bundle could imitate: it is the only
//! thing that is written while no route's answer is owed.

use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

#[derive(Default)]
struct Counts {
    /// Answers that hyper has not taken to their ends.
    open: usize,
    /// Whether its buffer may hold a part of one.
    is_unflushed: bool,
    /// Whether the last write had to wait.
    is_blocked: bool,
    /// Whether the last request's client [may shut its side](super::half_closed) before the answer.
    may_half_close: bool,
    /// Whether it has, and hyper has not been told.
    has_input_ended: bool,
}

/// The answers that routes owe on one connection.
#[derive(Clone, Default)]
pub(super) struct Owed(Arc<Mutex<Counts>>);

/// It must live as long as the answer's body.
pub(super) struct Answer(Owed);

impl Owed {
    pub fn begin(&self, may_half_close: bool) -> Answer {
        let mut counts = self.0.lock();
        counts.may_half_close = may_half_close;
        (counts.open, counts.is_unflushed) = (counts.open + 1, true);
        Answer(self.clone())
    }

    pub fn has_input_ended(&self) -> bool {
        self.0.lock().has_input_ended
    }

    /// If so, the connection's task is woken when the socket has room.
    pub fn awaits_the_socket(&self) -> bool {
        self.0.lock().is_blocked
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        self.0.0.lock().open -= 1;
    }
}

pub(super) struct Filter<S> {
    pub stream: S,
    pub owed: Owed,
    pub has_held_back: bool,
}

impl<S: AsyncRead + Unpin> AsyncRead for Filter<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = buffer.remaining();
        std::task::ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let mut counts = self.owed.0.lock();
        if room == buffer.remaining() && counts.may_half_close && counts.is_unflushed {
            // The route runs in this task, and may be waiting for more of its body.
            if !std::mem::replace(&mut counts.has_input_ended, true) {
                context.waker().wake_by_ref();
            }
            return Poll::Pending;
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Filter<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.owed.0.lock().is_unflushed {
            let written = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
            self.owed.0.lock().is_blocked = written.is_pending();
            return written;
        }
        self.has_held_back = true;
        Poll::Ready(Ok(slices.iter().map(|slice| slice.len()).sum()))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    /// As any buffered writer, hyper empties its own buffer before it flushes the stream.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        {
            let mut counts = self.owed.0.lock();
            counts.is_unflushed = counts.open > 0;
            if !counts.is_unflushed && std::mem::take(&mut counts.has_input_ended) {
                context.waker().wake_by_ref();
            }
        }
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// A body that keeps its [`Answer`] open.
pub(super) struct Counted {
    pub body: axum::body::Body,
    pub _answer: Answer,
}

impl Body for Counted {
    type Data = bytes::Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Self::Data>, Self::Error>>> {
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
