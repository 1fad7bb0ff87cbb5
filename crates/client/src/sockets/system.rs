//! What only Linux offers a socket. Elsewhere a connection ends only by its request's time limit.

use socket2::{SockRef, TcpKeepalive};
use std::{io, time::Duration};
use tokio::net::{TcpSocket, TcpStream};

/// A held poll sends nothing, so only this finds that its peer has gone.
const KEEP_ALIVE: Duration = Duration::from_secs(15);

/// How the kernel fares with what has been written.
#[derive(Clone, Copy, Default)]
pub(super) struct Sending {
    /// Segments that have left, and are not acknowledged.
    pub in_flight: u32,
    /// How often in a row the oldest has timed out.
    pub timeouts: u8,
    /// Segments that were ever sent again.
    pub repeated: u32,
    pub round_trip: Duration,
}

/// Returns whether the socket has BBR. The system may lack it, or keep it for root.
pub(super) fn tune(socket: &TcpSocket, segment_bytes: Option<u32>) -> io::Result<bool> {
    let socket = SockRef::from(socket);
    socket
        .set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEP_ALIVE).with_interval(KEEP_ALIVE))?;
    segment_bytes.into_iter().try_for_each(|bytes| socket.set_tcp_mss(bytes))?;
    #[cfg(target_os = "linux")]
    return socket
        .set_tcp_user_timeout(Some(2 * KEEP_ALIVE))
        .map(|()| socket.set_tcp_congestion(b"bbr").is_ok());
    #[cfg(not(target_os = "linux"))]
    Ok(false)
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub(super) fn sending(stream: &TcpStream) -> Sending {
    use std::os::fd::AsRawFd;
    let (socket, mut length) = (stream.as_raw_fd(), size_of::<libc::tcp_info>() as libc::socklen_t);
    // SAFETY: the structure is only numbers, and the kernel writes at most `length` bytes of it.
    // A failure leaves the zeros, which mean that all is well.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let into = (&raw mut info).cast();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, into, &raw mut length);
        info
    };
    Sending {
        in_flight: info.tcpi_unacked,
        timeouts: info.tcpi_retransmits,
        repeated: info.tcpi_total_retrans,
        round_trip: Duration::from_micros(info.tcpi_rtt.into()),
    }
}

#[cfg(not(target_os = "linux"))]
pub(super) fn sending(_: &TcpStream) -> Sending {
    Sending::default()
}
