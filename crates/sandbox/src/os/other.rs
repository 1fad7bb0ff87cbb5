//! Elsewhere than on Linux a worker is a process of its own, but is not confined, and is timed by the clock.

use rustix::process::Pid;
use std::{
    io::{self, PipeWriter, Write},
    os::{fd::BorrowedFd, unix::net::UnixStream},
    path::PathBuf,
    time::Duration,
};

pub(crate) fn own_program() -> PathBuf {
    std::env::current_exe().unwrap_or_default()
}

pub(crate) fn processor() -> String {
    String::new()
}

pub(crate) fn become_child(_: &str) {}

pub(crate) const COPIES: bool = false;

pub(crate) fn ask_for_copy(_: &UnixStream, _: [BorrowedFd; 2]) -> io::Result<Pid> {
    Err(io::ErrorKind::Unsupported.into())
}

pub(crate) fn copy_on_request() {}

pub(crate) fn confine() -> Result<(), String> {
    Err("only Linux has seccomp".into())
}

pub(crate) fn limit_memory(_: Pid, _: u64) {}

pub(crate) fn cpu_time(_: Pid) -> Option<Duration> {
    None
}

pub(crate) fn lend(mut pipe: &PipeWriter, bytes: &[u8]) -> io::Result<usize> {
    pipe.write(bytes)
}
