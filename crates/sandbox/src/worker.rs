//! A worker, from the outside. Nothing that it does or omits can hold up the caller.

use crate::{
    os,
    process::{Piped, Process},
    wire::Form,
};
use borsh::BorshDeserialize;
use bytes::{Buf, Bytes};
use rustix::{
    event::{PollFd, PollFlags, poll},
    io::{Errno, ioctl_fionbio, ioctl_fionread},
    process::Signal,
};
use std::{
    collections::VecDeque,
    io::{self, ErrorKind, PipeReader, PipeWriter, Read},
    sync::Arc,
    time::{Duration, Instant},
};

/// A worker that was taken over could sleep for ever, so waiting for it counts as this part of its time.
const LEAST_SHARE: u32 = 50;
/// One whose CPU clock stands still while it is listened to for so long is given up, as if it had died.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(15);

/// A chain, the hash of its rules, and the form that a worker has them in.
pub(crate) type Held = (Arc<str>, [u8; 32], Form);

/// Dropping it kills the process and waits for its end, before anything that it was lent is freed.
pub(crate) struct Worker {
    child: Process,
    input: PipeWriter,
    output: PipeReader,
    /// The pipe points at these bytes. If they were freed while it still held some, the worker could
    /// read whatever took their place.
    lent: Vec<Bytes>,
    unsent: VecDeque<Bytes>,
    received: Vec<u8>,
    most_answer_bytes: usize,
    /// Its CPU clock at the last order, and when that was last read.
    clock: (Duration, Duration),
    /// How long its answer has been listened for.
    awaited: Duration,
    /// The part of that since its clock last moved.
    standstill: Duration,
    is_stopped: bool,
    pub holds: Option<Held>,
}

impl Worker {
    pub fn new((child, input, output): Piped) -> io::Result<Self> {
        let (lent, unsent, received, most_answer_bytes, clock, awaited, holds) = Default::default();
        let worker = Self {
            child,
            input,
            output,
            lent,
            unsent,
            received,
            most_answer_bytes,
            clock,
            awaited,
            standstill: Duration::ZERO,
            is_stopped: false,
            holds,
        };
        ioctl_fionbio(&worker.input, true)?;
        ioctl_fionbio(&worker.output, true)?;
        Ok(worker)
    }

    pub fn is_alive(&mut self) -> bool {
        self.child.is_alive()
    }

    pub fn set_stopped(&mut self, is_stopped: bool) -> io::Result<()> {
        if std::mem::replace(&mut self.is_stopped, is_stopped) == is_stopped {
            return Ok(());
        }
        self.child.signal(if is_stopped { Signal::STOP } else { Signal::CONT })
    }

    /// The CPU time that its order has taken, with its own start if that is its first.
    pub fn used(&self) -> Duration {
        self.clock.1 - self.clock.0
    }

    pub fn has_outrun(&self, time: Duration) -> bool {
        self.used().max(self.awaited / LEAST_SHARE) > time
    }

    /// Gives it an order, for which it may use so much memory. [`Self::listen`] does the sending.
    pub fn ask(&mut self, pieces: Vec<Bytes>, memory_bytes: u64, most_answer_bytes: usize) {
        (self.clock.0, self.awaited) = (self.clock.1, Duration::ZERO);
        (self.most_answer_bytes, self.standstill) = (most_answer_bytes, Duration::ZERO);
        os::limit_memory(self.child.pid, memory_bytes);
        self.unsent = pieces.iter().filter(|piece| !piece.is_empty()).cloned().collect();
        self.lent = pieces;
    }

    /// Waits for the answer, but only so long. After an error the worker is of no more use.
    pub fn listen<T: BorshDeserialize>(&mut self, time: Duration) -> io::Result<Option<T>> {
        let (began, before) = (Instant::now(), self.clock.1);
        let answer = self.exchange(began + time);
        self.awaited += time;
        self.clock.1 = os::cpu_time(self.child.pid)
            .unwrap_or(self.clock.1 + began.elapsed())
            .max(self.clock.1);
        self.standstill =
            if self.clock.1 > before { Duration::ZERO } else { self.standstill + time };
        if matches!(answer, Ok(None)) && self.standstill > LONGEST_STANDSTILL {
            return Err(io::Error::other(format!(
                "its worker did nothing for {LONGEST_STANDSTILL:?}"
            )));
        }
        answer
    }

    fn exchange<T: BorshDeserialize>(&mut self, deadline: Instant) -> io::Result<Option<T>> {
        loop {
            self.send()?;
            let left = deadline.saturating_duration_since(Instant::now());
            let mut pipes = [
                PollFd::new(&self.output, PollFlags::IN),
                PollFd::new(&self.input, PollFlags::OUT),
            ];
            let watched = if self.unsent.is_empty() { 1 } else { 2 };
            match poll(&mut pipes[..watched], left.try_into().ok().as_ref()) {
                Ok(_) | Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
            let answer = self.receive()?;
            if answer.is_some() || Instant::now() >= deadline {
                return Ok(answer);
            }
        }
    }

    /// Frees what its order had borrowed, unless it has left some of that unread.
    pub fn settle(&mut self) -> bool {
        let has_read_all = self.unsent.is_empty() && ioctl_fionread(&self.input) == Ok(0);
        self.lent.retain(|_| !has_read_all);
        has_read_all
    }

    fn send(&mut self) -> io::Result<()> {
        while let Some(piece) = self.unsent.front_mut() {
            match os::lend(&self.input, piece) {
                Ok(sent) if sent == piece.len() => _ = self.unsent.pop_front(),
                Ok(sent) => piece.advance(sent),
                // If it has ended, its output tells why.
                Err(e) if matches!(e.kind(), ErrorKind::WouldBlock | ErrorKind::BrokenPipe) => {
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn receive<T: BorshDeserialize>(&mut self) -> io::Result<Option<T>> {
        let room = (self.most_answer_bytes - self.received.len()) as u64;
        let read = (&mut self.output).take(room).read_to_end(&mut self.received);
        if let Some((length, answer)) = self.received.split_first_chunk()
            && u32::from_le_bytes(*length) as usize <= answer.len()
        {
            return borsh::from_slice(&std::mem::take(&mut self.received)[4..]).map(Some);
        }
        match read {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
            Err(error) => Err(error),
            Ok(read) if read as u64 == room => {
                Err(io::Error::other("its worker's answer is too long"))
            }
            Ok(_) => Err(io::Error::other(format!("its worker ended with {}", self.child.end()?))),
        }
    }
}
