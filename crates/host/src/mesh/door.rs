//! The listening socket, where anyone may call.

use super::{Shared, handshake};
use std::{collections::VecDeque, io, sync::Arc, time::Duration};
use tokio::{
    net::{TcpListener, TcpStream},
    task::{AbortHandle, JoinSet},
    time::{sleep, timeout},
};

/// Callers that have not proven who they are, beyond one for each peer. The oldest makes room, so
/// holding sockets open keeps nobody out.
const SPARE_CALLERS: usize = 256;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

pub async fn serve(shared: Arc<Shared>, listener: TcpListener) {
    let (mut tasks, mut callers) = (JoinSet::new(), VecDeque::<AbortHandle>::new());
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            Some(_) = tasks.join_next() => {
                if tasks.is_empty() {
                    callers = VecDeque::new();
                }
                continue;
            }
        };
        let Ok((stream, _)) = accepted.inspect_err(|cause| tracing::warn!(%cause, "accept failed"))
        else {
            sleep(PAUSE_AFTER_ERROR).await;
            continue;
        };
        let limit = shared.peers.len() + SPARE_CALLERS;
        if callers.len() >= limit {
            callers.retain(|caller| !caller.is_finished());
        }
        if callers.len() >= limit {
            callers.pop_front().inspect(AbortHandle::abort);
            shared.metrics.refused.inc();
        }
        callers.push_back(tasks.spawn(receive(shared.clone(), stream)));
    }
}

async fn receive(shared: Arc<Shared>, stream: TcpStream) {
    let admitted = timeout(handshake::TIMEOUT, admit(&shared, stream)).await;
    if let Err(cause) = admitted.unwrap_or_else(|late| Err(late.into())) {
        tracing::debug!(%cause, "refused a caller");
        shared.metrics.refused.inc();
    }
}

async fn admit(shared: &Shared, mut stream: TcpStream) -> io::Result<()> {
    let from = handshake::read_greeting(&mut stream).await?;
    let peer = shared.peers.get(usize::from(from)).filter(|_| from != shared.me);
    let peer = peer.ok_or_else(|| io::Error::other("no such validator"))?;
    if from > shared.me {
        peer.knocked();
        // A reset leaves no socket in TIME_WAIT at either end.
        return socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO));
    }
    peer.arrived(Box::pin(handshake::answer(shared, from, stream)).await?);
    Ok(())
}
