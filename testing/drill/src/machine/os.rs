//! The system calls that measure processes.

use lattice_sandbox::{STARTER_NAME, WORKER_NAME};
use std::{collections::HashMap, io};

/// Each process's CPU seconds so far and its resident bytes, with its workers'.
pub(super) type Usages = HashMap<u32, (f64, u64)>;

/// It needs Linux's `/proc`.
pub(super) fn usages() -> Usages {
    let mut all = Usages::new();
    let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    for (payer, cpu_s, bytes) in pids.filter_map(usage) {
        let sum = all.entry(payer).or_default();
        *sum = (sum.0 + cpu_s, sum.1 + bytes);
    }
    all
}

/// The process that pays for this one, and this one's CPU seconds and bytes.
fn usage(pid: u32) -> Option<(u32, f64, u64)> {
    let read = |file| std::fs::read_to_string(format!("/proc/{pid}/{file}")).ok();
    let stat = read("stat")?;
    // The fields are numbered from 1, and the name, which may hold spaces, is the second.
    let (name, fields) = stat.rsplit_once(") ")?;
    let fields = Vec::from_iter(fields.split(' '));
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let (mut payer, mut ticks, mut pages) = (pid, field(14)? + field(15)?, field(24)?);
    if [WORKER_NAME, STARTER_NAME].iter().any(|child| name.ends_with(child)) {
        // The pages of the program's file are its parent's too.
        let shared = read("statm")?.split(' ').nth(2)?.parse().ok()?;
        (payer, pages) = (field(4)? as u32, pages.saturating_sub(shared));
    } else if pid != std::process::id() {
        // A validator's children that have ended were workers. The drill's were validators.
        ticks += field(16)? + field(17)?;
    }
    let cpu_s = ticks as f64 / rustix::param::clock_ticks_per_second() as f64;
    Some((payer, cpu_s, pages * rustix::param::page_size() as u64))
}

/// How many more files all processes together may open. It needs Linux's `/proc`.
pub fn free_files() -> Option<usize> {
    let text = std::fs::read_to_string("/proc/sys/fs/file-nr").ok()?;
    let mut fields = text.split_whitespace().map(|field| field.parse::<usize>().ok());
    let (used, most) = (fields.next()??, fields.nth(1)??);
    Some(most.saturating_sub(used))
}

/// Whether this process has used up all but a twentieth of its open files. It needs `/proc` too.
pub fn is_near_file_limit(limit: usize) -> bool {
    match std::fs::read_dir("/proc/self/fd") {
        Ok(files) => files.count() >= limit - limit / 20,
        Err(error) => error.kind() != io::ErrorKind::NotFound,
    }
}

/// For each TCP socket of a child: an id, and the bytes that its peer has acknowledged.
///
/// `/proc/PID/io` misses what goes through `send`, and the kernel's list of all sockets does not
/// say whose they are. So borrow each descriptor and ask it.
#[cfg(target_os = "linux")]
pub(super) fn bytes_sent(pid: u32) -> io::Result<Vec<(u64, u64)>> {
    use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
    use std::os::fd::{AsRawFd, OwnedFd};

    /// The place of `tcpi_bytes_acked` in `tcp_info`, in 8-byte words.
    const BYTES_ACKED: usize = 15;

    #[allow(unsafe_code)]
    fn option<const N: usize>(of: &OwnedFd, level: i32, name: i32) -> Option<[u64; N]> {
        let (mut words, mut len) = ([0u64; N], 8 * N as libc::socklen_t);
        let place = words.as_mut_ptr().cast();
        // SAFETY: the call writes at most `len` bytes to `words`.
        let result = unsafe { libc::getsockopt(of.as_raw_fd(), level, name, place, &mut len) };
        (result == 0).then_some(words)
    }

    let id = Pid::from_raw(pid as i32).ok_or(io::ErrorKind::InvalidInput)?;
    let process = pidfd_open(id, PidfdFlags::empty())?;
    let mut sockets = Vec::new();
    for entry in std::fs::read_dir(format!("/proc/{pid}/fd"))? {
        let Ok(number) = entry?.file_name().to_string_lossy().parse::<i32>() else { continue };
        let socket = match pidfd_getfd(&process, number, PidfdGetfdFlags::empty()) {
            Err(rustix::io::Errno::BADF) => continue,
            other => other?,
        };
        if let Some(info) = option::<16>(&socket, libc::IPPROTO_TCP, libc::TCP_INFO)
            && let Some([id]) = option(&socket, libc::SOL_SOCKET, libc::SO_COOKIE)
        {
            sockets.push((id, info[BYTES_ACKED]));
        }
    }
    Ok(sockets)
}

#[cfg(not(target_os = "linux"))]
pub(super) fn bytes_sent(_pid: u32) -> io::Result<Vec<(u64, u64)>> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{
        io::{Read, Write},
        net::{TcpListener, TcpStream},
    };

    #[test]
    fn sent_bytes_are_counted() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut far, _) = listener.accept().unwrap();
        near.write_all(&[7; 12_345]).unwrap();
        far.read_exact(&mut [0; 12_345]).unwrap();
        // The answer carries the acknowledgement.
        far.write_all(&[1]).unwrap();
        near.read_exact(&mut [0]).unwrap();
        // Some sandboxes forbid the call. The drill then says that it has no figure.
        if let Ok(sockets) = super::bytes_sent(std::process::id()) {
            // The opening of a connection counts as one byte.
            assert!(sockets.iter().any(|socket| socket.1 == 12_346), "{sockets:?}");
        }
    }
}
