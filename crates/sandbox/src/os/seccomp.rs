//! The system calls that are left to a worker. None names a file, a socket or another process.

use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition,
    SeccompFilter, SeccompRule,
};
use std::collections::BTreeMap;

const ALLOWED: [i64; 16] = [
    libc::SYS_getpid,
    libc::SYS_gettid,
    libc::SYS_brk,
    libc::SYS_mprotect,
    libc::SYS_mremap,
    libc::SYS_munmap,
    libc::SYS_futex,
    libc::SYS_sched_yield,
    libc::SYS_clock_gettime,
    libc::SYS_getrandom,
    libc::SYS_rt_sigaction,
    libc::SYS_rt_sigprocmask,
    libc::SYS_rt_sigreturn,
    libc::SYS_sigaltstack,
    libc::SYS_exit,
    libc::SYS_exit_group,
];

/// Confines all threads of this process for good.
pub(crate) fn confine() -> Result<(), String> {
    let filter = filter().map_err(|error| error.to_string())?;
    seccompiler::apply_filter_all_threads(&filter).map_err(|error| error.to_string())
}

fn filter() -> Result<BpfProgram, BackendError> {
    let only = |argument, comparison, value: i32| {
        let condition =
            SeccompCondition::new(argument, SeccompCmpArgLen::Dword, comparison, value as u64);
        SeccompRule::new(vec![condition?])
    };
    let mut rules = BTreeMap::from(ALLOWED.map(|call| (call, Vec::new())));
    rules.insert(libc::SYS_read, vec![only(0, SeccompCmpOp::Eq, libc::STDIN_FILENO)?]);
    rules.insert(libc::SYS_write, vec![only(0, SeccompCmpOp::Eq, libc::STDOUT_FILENO)?]);
    // It is how the worker aborts when its memory runs out.
    rules.insert(libc::SYS_tgkill, vec![only(0, SeccompCmpOp::Eq, std::process::id() as i32)?]);
    // Other kinds of memory would not count against the worker's limit.
    let kind = libc::MAP_ANONYMOUS | libc::MAP_SHARED | libc::MAP_GROWSDOWN;
    let private = only(3, SeccompCmpOp::MaskedEq(kind as u64), libc::MAP_ANONYMOUS)?;
    rules.insert(libc::SYS_mmap, vec![private]);
    let advice = |kind| only(2, SeccompCmpOp::Eq, kind);
    rules.insert(
        libc::SYS_madvise,
        vec![advice(libc::MADV_DONTNEED)?, advice(libc::MADV_HUGEPAGE)?],
    );
    // The C library tries some calls that it can do without, and they vary with its version.
    let refusal = SeccompAction::Errno(libc::EPERM as u32);
    let processor = std::env::consts::ARCH.try_into()?;
    SeccompFilter::new(rules, refusal, SeccompAction::Allow, processor)?.try_into()
}

#[cfg(test)]
#[test]
fn a_confined_thread_computes_but_reaches_no_file_socket_or_process() {
    use std::io::{ErrorKind::PermissionDenied, Read};
    let program = std::env::current_exe().unwrap();
    let open = std::fs::File::open(&program).unwrap();
    let attempts = || {
        [
            std::fs::File::open(&program).map(drop),
            (&open).read(&mut [0]).map(drop),
            std::os::unix::net::UnixStream::pair().map(drop),
            std::process::Command::new(&program).arg("--list").output().map(drop),
            rustix::process::test_kill_process(rustix::process::getpid()).map_err(Into::into),
        ]
        .map(|attempt| attempt.map_err(|error| error.kind()))
    };
    assert_eq!(attempts(), [Ok(()); 5]);
    let confined = || {
        seccompiler::apply_filter(&filter().unwrap()).unwrap();
        (attempts(), vec![1u8; 8 << 20])
    };
    let (refused, memory) = std::thread::scope(|scope| scope.spawn(confined).join().unwrap());
    assert_eq!((refused, memory.last()), ([Err(PermissionDenied); 5], Some(&1)));
}
