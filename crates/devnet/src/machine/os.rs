//! The few system calls that the standard library lacks.

use rustix::process::{Pid, Signal, kill_process};
use std::{
    io,
    os::unix::process::CommandExt,
    process::{Child, Command},
};

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Each validator has a connection to every other. Children inherit the limit, which is returned.
pub fn raise_file_limit() -> usize {
    const MOST: u64 = 1 << 20;
    rlimit::increase_nofile_limit(MOST).unwrap_or(0).clamp(256, MOST) as usize
}

/// A child keeps its id until it is waited for, so the signal cannot reach a stranger.
pub(super) fn send(child: &Child, signal: Signal) {
    let _ = kill_process(Pid::from_child(child), signal);
}

/// On Linux, the child is killed when the thread that spawns it ends, for whatever reason.
#[allow(unsafe_code)]
pub(super) fn tie_to_this_thread(command: &mut Command) {
    let parent = std::process::id();
    let tie = move || {
        #[cfg(target_os = "linux")]
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        let orphaned = std::os::unix::process::parent_id() != parent;
        if orphaned { Err(io::ErrorKind::Interrupted.into()) } else { Ok(()) }
    };
    // SAFETY: `tie` neither allocates nor locks, so it may run between fork and exec.
    unsafe { command.pre_exec(tie) };
}
