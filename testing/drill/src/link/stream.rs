//! One end of a connection, behind a link.

use super::{KERNEL_BYTES, Shared, slow_start::SlowStart};
use bytes::Bytes;
use std::{
    cell::RefCell,
    future::poll_fn,
    io,
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::{Semaphore, SemaphorePermit, mpsc},
    task::AbortHandle,
    time::{Instant, Sleep, sleep_until},
};

thread_local! {
    /// Shared, so that an idle connection owns no buffer.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; KERNEL_BYTES]);
}

/// Bytes that have crossed the link, and when the reader may see them. None mean the stream's end.
type Arrival = (Instant, io::Result<Bytes>);

pub struct Shaped {
    link: Arc<Shared>,
    /// This connection's, where it is not the link's.
    delay: Arc<OnceLock<Duration>>,
    socket: OwnedWriteHalf,
    /// Bytes that have a turn on the link, and may be written once `departure` has passed.
    granted: usize,
    departure: Alarm,
    slow_start: Option<SlowStart>,
    arrivals: mpsc::UnboundedReceiver<Arrival>,
    /// What is read next, once `arrival` has passed.
    next: Option<io::Result<Bytes>>,
    arrival: Alarm,
    /// Bounds `arrivals`, in bytes.
    window: Arc<Semaphore>,
    receiver: AbortHandle,
    /// A producer's share of the drill's open files.
    pub(super) file: Option<SemaphorePermit<'static>>,
}

impl Shaped {
    pub(super) fn new(link: Arc<Shared>, stream: TcpStream) -> Self {
        let delay = link.place.as_ref().and_then(|place| place.greet(&stream));
        let delay = Arc::new(delay.map_or_else(OnceLock::new, OnceLock::from));
        let (incoming, socket) = stream.into_split();
        let (arrived, arrivals) = mpsc::unbounded_channel();
        let window = Arc::new(Semaphore::new(link.window_bytes));
        let receiver =
            tokio::spawn(receive(link.clone(), delay.clone(), incoming, window.clone(), arrived));
        Self {
            slow_start: link.slow_start.then(|| SlowStart::new(2 * link.delay)),
            link,
            delay,
            socket,
            granted: 0,
            departure: Alarm::default(),
            arrivals,
            next: None,
            arrival: Alarm::default(),
            window,
            file: None,
            receiver: receiver.abort_handle(),
        }
    }
}

/// A task of its own, because bytes travel whether or not anybody is reading.
async fn receive(
    link: Arc<Shared>,
    delay: Arc<OnceLock<Duration>>,
    mut socket: OwnedReadHalf,
    window: Arc<Semaphore>,
    arrived: mpsc::UnboundedSender<Arrival>,
) {
    if let (Some(place), None) = (&link.place, delay.get())
        && let Ok(heard) = place.hear_greeting(&mut socket).await
    {
        delay.get_or_init(|| heard);
    }
    let delay = *delay.get().unwrap_or(&link.delay);
    loop {
        let bytes = match poll_fn(|cx| read_some(&mut socket, cx, link.turn_bytes)).await {
            Ok(bytes) if !bytes.is_empty() => bytes,
            ending => {
                let _ = arrived.send((Instant::now() + delay, ending));
                return;
            }
        };
        let Ok(room) = window.acquire_many(bytes.len() as u32).await else { return };
        room.forget();
        let (turn, now) = (link.down.carry(bytes.len(), &link.up), Instant::now());
        if arrived.send((turn.end.max(now) + delay, Ok(bytes))).is_err() {
            return;
        }
        // With one place in the queue for each connection, they share the link evenly.
        if turn.start > now {
            sleep_until(turn.start).await;
        }
    }
}

fn read_some(socket: &mut OwnedReadHalf, cx: &mut Context, most: usize) -> Poll<io::Result<Bytes>> {
    SCRATCH.with_borrow_mut(|scratch| {
        let mut buffer = ReadBuf::new(&mut scratch[..most]);
        ready!(Pin::new(socket).poll_read(cx, &mut buffer))?;
        Poll::Ready(Ok(Bytes::copy_from_slice(buffer.filled())))
    })
}

impl AsyncRead for Shaped {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.next.is_none() {
            let Some((due, next)) = ready!(this.arrivals.poll_recv(cx)) else {
                return Poll::Ready(Ok(()));
            };
            this.next = Some(next);
            this.arrival.set(due);
        }
        ready!(this.arrival.poll(cx));
        let mut bytes = this.next.take().transpose()?.unwrap_or_default();
        let taken = bytes.split_to(bytes.len().min(buffer.remaining()));
        buffer.put_slice(&taken);
        this.window.add_permits(taken.len());
        this.next = (!bytes.is_empty()).then_some(Ok(bytes));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Shaped {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        if this.granted == 0 {
            let mut wanted = bytes.len().min(this.link.turn_bytes);
            if let Some(slow_start) = &mut this.slow_start {
                slow_start.round_trip = 2 * *this.delay.get().unwrap_or(&this.link.delay);
                wanted = ready!(slow_start.poll_room(cx, wanted));
            }
            let turn = this.link.up.carry(wanted, &this.link.down);
            if let Some(slow_start) = &mut this.slow_start {
                slow_start.sent(wanted, turn.end);
            }
            this.granted = wanted;
            // The receiver waits for the end of its own turn, so the time on the wire counts once.
            this.departure.set(turn.start);
        }
        ready!(this.departure.poll(cx));
        let allowed = &bytes[..bytes.len().min(this.granted)];
        let written = ready!(Pin::new(&mut this.socket).poll_write(cx, allowed))?;
        this.granted -= written;
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

impl Drop for Shaped {
    fn drop(&mut self) {
        self.receiver.abort();
    }
}

/// A time to wait for. One that has passed costs no timer, which would round it up.
#[derive(Default)]
pub(super) struct Alarm(Option<Pin<Box<Sleep>>>);

impl Alarm {
    pub fn set(&mut self, due: Instant) {
        self.0 = (due > Instant::now()).then(|| Box::pin(sleep_until(due)));
    }

    pub fn poll(&mut self, cx: &mut Context) -> Poll<()> {
        if let Some(sleep) = &mut self.0 {
            ready!(sleep.as_mut().poll(cx));
            self.0 = None;
        }
        Poll::Ready(())
    }
}
