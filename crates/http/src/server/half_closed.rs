//! A client may shut its sending side after a post's body, and still wait for the answer.
//!
//! That looks like hanging up, so hyper drops the request. Its own setting would also keep every read that
//! waits for a client who has gone. So the end of the input is held back, and only during a post.

use super::unparsed::Owed;
use crate::wire::GENESIS_HEADER;
use hyper::{
    Request,
    body::{Body, Frame, Incoming, SizeHint},
};
use std::{
    io,
    pin::Pin,
    task::{Context, Poll},
};

/// Our own library never does so, and hangs up to call a hand-in off.
pub(super) fn may_half_close<B>(request: &Request<B>) -> bool {
    !request.method().is_safe() && !request.headers().contains_key(GENESIS_HEADER)
}

/// A request's body. It fails if the input has ended before it, which hyper is not told.
pub(super) struct Upload(pub Incoming, pub Owed);

impl Body for Upload {
    type Data = bytes::Bytes;
    type Error = io::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<io::Result<Frame<Self::Data>>>> {
        match Pin::new(&mut self.0).poll_frame(context) {
            Poll::Pending if self.1.has_input_ended() => {
                Poll::Ready(Some(Err(io::Error::other("the connection has ended before the body"))))
            }
            frame => frame.map_err(io::Error::other),
        }
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}

/// Bug 4042.
#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_post_is_answered_after_its_sender_has_shut_its_side() {
    use super::{Call, Limits, receive, serve_calls};
    use futures::{StreamExt, stream};
    use std::time::Duration;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let exchange = async |request: String| {
        let echo = axum::routing::any(async |body| {
            let (bytes, _) = receive(&Limits::default(), body, 1 << 20).await?;
            tokio::time::sleep(Duration::from_secs(1)).await;
            Ok::<_, crate::Problem>(bytes)
        });
        let (mut own, stream) = tokio::io::duplex(4096);
        let call = Call { stream, from: [127, 0, 0, 1].into(), is_forwarded: false };
        let calls = stream::iter([Ok(call)]).chain(stream::pending());
        tokio::spawn(serve_calls(calls, (None, None), axum::Router::new().fallback(echo)));
        own.write_all(request.as_bytes()).await.unwrap();
        own.shutdown().await.unwrap();
        let mut answer = String::new();
        let read = tokio::time::timeout(Duration::from_secs(2), own.read_to_string(&mut answer));
        read.await.expect("the server closes").unwrap();
        answer
    };
    let post =
        |head: &str, body: &str| exchange(format!("POST / HTTP/1.1\r\n{head}\r\n\r\n{body}"));
    for body in ["".into(), "ping".into(), "long".repeat(100_000)] {
        let answer = post(&format!("content-length: {}", body.len()), &body).await;
        assert!(answer.starts_with("HTTP/1.1 200") && answer.ends_with(&format!("\r\n\r\n{body}")));
    }
    assert!(post("transfer-encoding: chunked", "4\r\nping\r\n0\r\n\r\n").await.ends_with("ping"));
    for (head, part) in
        [("content-length: 5", "ping"), ("transfer-encoding: chunked", "4\r\nping\r\n")]
    {
        assert!(post(head, part).await.starts_with("HTTP/1.1 400"));
    }
    // These have hung up, so no work is done for them.
    assert_eq!(post("lattice-genesis: 0", "").await, "");
    assert_eq!(exchange("GET / HTTP/1.1\r\n\r\n".into()).await, "");
}
