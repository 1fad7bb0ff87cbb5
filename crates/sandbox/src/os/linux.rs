//! What only Linux offers.

#![allow(unsafe_code)]

#[path = "seccomp.rs"]
mod seccomp;

#[path = "starter.rs"]
mod starter;

pub(crate) use seccomp::confine;
pub(crate) use starter::{ask_for_copy, copy_on_request};

use rustix::{
    pipe::{IoSliceRaw, SpliceFlags, fcntl_setpipe_size, vmsplice},
    process::{Pid, Resource, Rlimit, Signal, getrlimit, prlimit, set_parent_process_death_signal},
};
use std::{
    ffi::CString,
    fs,
    io::{self, BufRead, PipeWriter, Write},
    path::PathBuf,
    time::Duration,
};

/// Whether a starter can make workers.
pub(crate) const COPIES: bool = true;

/// A pipe holds this much unless it is widened.
const NARROW_PIPE_BYTES: usize = 64 << 10;
const WIDE_PIPE_BYTES: usize = 1 << 20;

/// It stays the running program, also when an upgrade replaces that program's file.
pub(crate) fn own_program() -> PathBuf {
    "/proc/self/exe".into()
}

/// The instructions that native code may use here.
pub(crate) fn processor() -> String {
    let lines = fs::File::open("/proc/cpuinfo").map(|file| io::BufReader::new(file).lines());
    let mut lines = lines.into_iter().flatten().map_while(Result::ok);
    lines.find(|line| line.starts_with("flags") || line.starts_with("Features")).unwrap_or_default()
}

/// None of this is needed for safety, so what fails is left out.
pub(crate) fn become_child(name: &str) {
    name_self(name);
    // A machine that is out of memory should lose a run, and not its validator.
    _ = fs::write("/proc/self/oom_score_adj", "1000");
    // SAFETY: `main` has only begun, so nothing here owns the descriptors that were inherited.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0) };
}

/// Takes a name, and ends with its parent. A copy must do both again.
fn name_self(name: &str) {
    _ = set_parent_process_death_signal(Some(Signal::KILL));
    // SAFETY: the name ends with a zero, and is only read.
    _ = CString::new(name).map(|name| unsafe { libc::prctl(libc::PR_SET_NAME, name.as_ptr()) });
}

/// Linear memory is mostly reserved and not mapped, so the limit is on what can be written to.
pub(crate) fn limit_memory(child: Pid, bytes: u64) {
    let limit = Rlimit { current: Some(bytes), ..getrlimit(Resource::Data) };
    // It fails if the worker has ended, or if the operator's limit is lower still.
    _ = prlimit(Some(child), Resource::Data, limit);
}

pub(crate) fn cpu_time(child: Pid) -> Option<Duration> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: each call writes only to the local that it is given.
    let is_read = unsafe {
        libc::clock_getcpuclockid(child.as_raw_pid(), &mut clock) == 0
            && libc::clock_gettime(clock, &mut time) == 0
    };
    is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// Writes to the pipe, or has it point at many bytes, which must then stay until they are read.
/// That takes 0.4 ms for 5 MiB, where writing takes 2.3.
pub(crate) fn lend(mut pipe: &PipeWriter, bytes: &[u8]) -> io::Result<usize> {
    if bytes.len() > NARROW_PIPE_BYTES {
        // A user's pipes have a quota, and a narrow one is only slower.
        _ = fcntl_setpipe_size(pipe, WIDE_PIPE_BYTES);
        // SAFETY: this is the writing end, so the bytes are only read.
        match unsafe { vmsplice(pipe, &[IoSliceRaw::from_slice(bytes)], SpliceFlags::NONBLOCK) } {
            // Some containers forbid the call.
            Err(rustix::io::Errno::PERM | rustix::io::Errno::NOSYS) => {}
            sent => return Ok(sent?),
        }
    }
    pipe.write(bytes)
}
