//! Joins the tun devices `near` and `far`: 500 Mbit/s and 50 ms each way, behind a queue that drops.

use crate::setting;
use std::{
    fs::File,
    io::{self, Read, Write},
    os::fd::AsRawFd,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

const DELAY: Duration = Duration::from_millis(50);
const NANOS_A_BYTE: u64 = 16;

fn device(name: &str) -> io::Result<File> {
    let file = File::options().read(true).write(true).open("/dev/net/tun")?;
    let mut request = [0u8; 40];
    request[..name.len()].copy_from_slice(name.as_bytes());
    request[16..18].copy_from_slice(&((libc::IFF_TUN | libc::IFF_NO_PI) as u16).to_ne_bytes());
    // SAFETY: the buffer has the size and layout of an `ifreq`.
    match unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, request.as_mut_ptr()) } {
        0 => Ok(file),
        _ => Err(io::Error::last_os_error()),
    }
}

fn carry(mut from: &File, mut to: &File) {
    let queue = Duration::from_millis(setting("QUEUE_MS", 100));
    let (under_way, arrivals) = mpsc::channel::<(Instant, Vec<u8>)>();
    thread::scope(|scope| {
        scope.spawn(move || {
            for (due, packet) in arrivals {
                thread::sleep(due.saturating_duration_since(Instant::now()));
                // It fails only while that device is not up yet.
                _ = to.write(&packet);
            }
        });
        let (mut packet, mut empty_at) = ([0; 2048], Instant::now());
        loop {
            let bytes = from.read(&mut packet).expect("the device is gone");
            let now = Instant::now();
            if empty_at <= now + queue {
                empty_at = empty_at.max(now) + Duration::from_nanos(bytes as u64 * NANOS_A_BYTE);
                _ = under_way.send((empty_at + DELAY, packet[..bytes].to_vec()));
            }
        }
    })
}

pub fn run() -> anyhow::Result<()> {
    let (near, far) = (device("near")?, device("far")?);
    thread::scope(|scope| {
        scope.spawn(|| carry(&near, &far));
        carry(&far, &near);
    });
    Ok(())
}
