//! Elsewhere than on Linux a worker is a process of its own, but is not confined, and is timed by the clock.

use std::{
    io::{self, Write},
    path::PathBuf,
    process::{Child, ChildStdin},
    time::Duration,
};

pub(crate) fn own_program() -> PathBuf {
    std::env::current_exe().unwrap_or_default()
}

pub(crate) fn processor() -> String {
    String::new()
}

pub(crate) fn become_worker() {}

pub(crate) fn confine() -> Result<(), String> {
    Err("only Linux has seccomp".into())
}

pub(crate) fn limit_memory(_: &Child, _: u64) {}

pub(crate) fn cpu_time(_: &Child) -> Option<Duration> {
    None
}

pub(crate) fn lend(mut pipe: &ChildStdin, bytes: &[u8]) -> io::Result<usize> {
    pipe.write(bytes)
}
