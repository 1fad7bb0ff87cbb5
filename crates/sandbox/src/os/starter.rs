//! A process that makes workers by copying itself.
//!
//! Native code needs a new worker for nearly every block of a quiet chain, and loading the program
//! anew takes longer than such a block. The starter never sees rules or a bundle, so each copy is as
//! clean as a new process. A copy is a child of the starter's parent, like any other worker.

use super::name_self;
use crate::WORKER_NAME;
use rustix::process::Pid;
use std::{
    io::{self, Read},
    mem,
    os::{
        fd::{AsRawFd, BorrowedFd, RawFd},
        unix::net::UnixStream,
    },
    process,
};

/// What goes with a request: the copy's input and output.
#[repr(C)]
struct Control {
    header: libc::cmsghdr,
    pipes: [RawFd; 2],
}

/// Sends or receives a request through `call`. Gives its pipes, if it went whole.
fn request(pipes: [RawFd; 2], call: impl FnOnce(&mut libc::msghdr) -> isize) -> Option<[RawFd; 2]> {
    // SAFETY: both hold only numbers and pointers, for which zero is a value.
    let (mut control, mut message): (Control, libc::msghdr) = unsafe { mem::zeroed() };
    (control.header.cmsg_level, control.header.cmsg_type) = (libc::SOL_SOCKET, libc::SCM_RIGHTS);
    (control.header.cmsg_len, control.pipes) = (size_of::<Control>() as _, pipes);
    let mut byte = 0_u8;
    let mut data = libc::iovec { iov_base: (&raw mut byte).cast(), iov_len: 1 };
    (message.msg_iov, message.msg_iovlen) = (&raw mut data, 1);
    message.msg_control = (&raw mut control).cast();
    message.msg_controllen = size_of::<Control>() as _;
    (call(&mut message) == 1 && !control.pipes.contains(&-1)).then_some(control.pipes)
}

/// Asks the starter at the other end for a worker with this input and output.
pub(crate) fn ask_for_copy(mut starter: &UnixStream, pipes: [BorrowedFd; 2]) -> io::Result<Pid> {
    // SAFETY: the message points only at what lives in `request`.
    let send = |it: &mut _| unsafe { libc::sendmsg(starter.as_raw_fd(), it, libc::MSG_NOSIGNAL) };
    request(pipes.map(|pipe| pipe.as_raw_fd()), send).ok_or_else(io::Error::last_os_error)?;
    let mut pid = [0; 4];
    starter.read_exact(&mut pid)?;
    let pid = Pid::from_raw(i32::from_ne_bytes(pid).max(0));
    pid.ok_or_else(|| io::Error::other("the starter cannot copy itself"))
}

/// Serves the socket that is its input. It returns only in the copies, which have only this thread.
/// So no other thread may hold a lock.
pub(crate) fn copy_on_request() {
    // SAFETY: the message points only at what lives in `request`.
    let receive = |message: &mut _| unsafe { libc::recvmsg(libc::STDIN_FILENO, message, 0) };
    // The first answer says that it is ready.
    let mut answer = 0_i32;
    while rustix::io::write(io::stdin(), &answer.to_ne_bytes()).is_ok()
        && let Some([input, output]) = request([-1; 2], receive)
    {
        let flags = libc::c_long::from(libc::CLONE_PARENT | libc::SIGCHLD);
        // SAFETY: this is `fork` but for the parent. The C library is not told, which leaves it a wrong
        // thread id, and that matters only among threads. Nothing else owns the two pipes.
        unsafe {
            answer =
                libc::syscall(libc::SYS_clone, flags, 0_usize, 0_usize, 0_usize, 0_usize) as i32;
            if answer == 0 && (libc::dup2(input, 0), libc::dup2(output, 1)) != (0, 1) {
                break;
            }
            libc::close(input);
            libc::close(output);
        }
        if answer == 0 {
            return name_self(WORKER_NAME);
        }
    }
    process::exit(0)
}
