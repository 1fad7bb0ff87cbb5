//! The processes that a sandbox makes: workers, and the starter that they are copied from.

use crate::{STARTER_NAME, WORKER_NAME, os};
use rustix::{
    io::ioctl_fionread,
    process::{Pid, Signal, WaitOptions, kill_process, waitpid},
};
use std::{
    io::{self, PipeReader, PipeWriter, Read},
    os::{
        fd::{AsFd, OwnedFd},
        unix::{
            net::UnixStream,
            process::{CommandExt, ExitStatusExt},
        },
    },
    path::Path,
    process::{Command, ExitStatus, Stdio},
    time::Duration,
};

/// A starter that has not answered by then is replaced.
const STARTER_PATIENCE: Duration = Duration::from_secs(10);

/// A child. It ends with the thread that made it or its starter, and has that thread's priority.
/// Dropping it kills it, and waits for its end.
pub(crate) struct Process {
    pub pid: Pid,
    /// Once this is known, the id may be another process's.
    ended: Option<ExitStatus>,
}

/// A worker's process, with its input and output.
pub(crate) type Piped = (Process, PipeWriter, PipeReader);

fn piped(start: impl FnOnce(PipeReader, PipeWriter) -> io::Result<Process>) -> io::Result<Piped> {
    let ((its_input, input), (output, its_output)) = (io::pipe()?, io::pipe()?);
    Ok((start(its_input, its_output)?, input, output))
}

impl Process {
    pub fn worker(program: &Path) -> io::Result<Piped> {
        piped(|input, output| Self::spawn(program, WORKER_NAME, input.into(), output.into()))
    }

    fn spawn(program: &Path, name: &str, input: Stdio, output: Stdio) -> io::Result<Self> {
        let mut command = Command::new(program);
        // In the parent's group, a terminal's signals would end or resume it.
        command.arg0(name).env_clear().current_dir("/").process_group(0);
        let child = command.stdin(input).stdout(output).stderr(Stdio::null()).spawn()?;
        Ok(Self { pid: Pid::from_child(&child), ended: None })
    }

    pub fn signal(&self, signal: Signal) -> io::Result<()> {
        self.ended.map_or_else(|| Ok(kill_process(self.pid, signal)?), |_| Ok(()))
    }

    pub fn is_alive(&mut self) -> bool {
        matches!(self.wait(WaitOptions::NOHANG), Ok(None))
    }

    pub fn end(&mut self) -> io::Result<ExitStatus> {
        self.signal(Signal::KILL)?;
        Ok(self.wait(WaitOptions::empty())?.unwrap_or_default())
    }

    fn wait(&mut self, options: WaitOptions) -> io::Result<Option<ExitStatus>> {
        if self.ended.is_none() {
            let ended = rustix::io::retry_on_intr(|| waitpid(Some(self.pid), options))?;
            self.ended = ended.map(|(_, status)| ExitStatus::from_raw(status.as_raw()));
        }
        Ok(self.ended)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.end();
    }
}

pub(crate) struct Starter {
    process: Process,
    socket: UnixStream,
    is_ready: bool,
}

impl Starter {
    pub fn spawn(program: &Path) -> io::Result<Self> {
        let (socket, its_socket) = UnixStream::pair()?;
        socket.set_read_timeout(Some(STARTER_PATIENCE))?;
        let input = OwnedFd::from(its_socket).into();
        let process = Process::spawn(program, STARTER_NAME, input, Stdio::null())?;
        Ok(Self { process, socket, is_ready: false })
    }

    /// `None` while it is itself starting. After an error it is of no more use.
    pub fn worker(&mut self) -> io::Result<Option<Piped>> {
        if !self.is_ready {
            if self.process.is_alive() && ioctl_fionread(&self.socket)? == 0 {
                return Ok(None);
            }
            self.socket.read_exact(&mut [0; 4])?;
            self.is_ready = true;
        }
        let copy = |input: PipeReader, output: PipeWriter| {
            let pid = os::ask_for_copy(&self.socket, [input.as_fd(), output.as_fd()])?;
            Ok(Process { pid, ended: None })
        };
        piped(copy).map(Some)
    }
}
