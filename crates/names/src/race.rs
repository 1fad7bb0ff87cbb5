//! Choosing among a name's addresses, of which some may drop every packet (RFC 8305).

use futures::{StreamExt, stream::FuturesUnordered};
use std::{io, net::SocketAddr, time::Duration};
use tokio::time::sleep;

const HEAD_START: Duration = Duration::from_millis(250);

/// Gives the first call that succeeds. Each begins when the one before has failed or has had its head
/// start. The two families take turns, since one is often broken as a whole.
pub async fn race<T, F: Future<Output = io::Result<T>>>(
    addresses: &[SocketAddr],
    call: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let mut counts = [0, 0];
    let mut turns = Vec::from_iter(addresses.iter().map(|&address| {
        let count = &mut counts[usize::from(address.is_ipv4())];
        *count += 1;
        (*count, address)
    }));
    turns.sort_by_key(|&(turn, _)| turn);
    let (mut waiting, mut calls) = (turns.into_iter(), FuturesUnordered::new());
    let mut failure = io::Error::from(io::ErrorKind::AddrNotAvailable);
    loop {
        calls.extend(waiting.next().map(|(_, address)| call(address)));
        tokio::select! {
            ended = calls.next() => match ended {
                Some(Ok(answer)) => return Ok(answer),
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            },
            () = sleep(HEAD_START), if waiting.len() > 0 => {}
        }
    }
}
