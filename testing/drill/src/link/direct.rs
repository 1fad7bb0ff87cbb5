//! The connections of a producer that has no link. They count against the drill's open files, and are
//! otherwise the library's own, so that a drill meets a lossy path as a gateway does.

use super::http::Files;
use futures::future::BoxFuture;
use hyper::Uri;
use hyper_util::{
    client::legacy::connect::{Connected, Connection},
    rt::TokioIo,
};
use lattice_client::{Connector, Socket};
use std::{
    io,
    pin::Pin,
    task::{Context, Poll},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::SemaphorePermit,
};

#[derive(Clone)]
pub(super) struct Direct(pub &'static Files);

pub(super) struct Counted {
    socket: Socket,
    _file: SemaphorePermit<'static>,
}

impl tower_service::Service<Uri> for Direct {
    type Response = TokioIo<Counted>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, to: Uri) -> Self::Future {
        let files = self.0;
        Box::pin(async move {
            let _file = files.take().await?;
            let socket = Connector.call(to).await?.into_inner();
            Ok(TokioIo::new(Counted { socket, _file }))
        })
    }
}

impl Connection for Counted {
    fn connected(&self) -> Connected {
        Connected::new()
    }
}

impl AsyncRead for Counted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Counted {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
#[tokio::test]
async fn a_producer_without_a_link_reaches_more_validators_than_it_has_files() {
    use std::sync::Arc;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };
    let files = Box::leak(Box::new(Files::new(8)));
    let (carrier, kept) = (super::http::carrier(Direct(files), files), Arc::new(()));
    for _ in 0..40 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap()).parse().unwrap();
        let open = kept.clone();
        tokio::spawn(async move {
            let (mut socket, mut head) = (listener.accept().await.unwrap().0, Vec::new());
            while !head.ends_with(b"\r\n\r\n") {
                head.push(socket.read_u8().await.unwrap());
            }
            // As a validator does, it keeps the connection unless it is asked not to.
            let open = Some(open).filter(|_| !String::from_utf8_lossy(&head).contains("close"));
            socket.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").await.unwrap();
            if open.is_some() {
                let _ = socket.read_u8().await;
            }
        });
        carrier(reqwest::Request::new(reqwest::Method::GET, url)).await.unwrap();
        assert!(Arc::strong_count(&kept) - 1 <= 8);
    }
}
