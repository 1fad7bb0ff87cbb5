//! Bug 318.

use crate::common::{Network, eventually};
use std::{
    io::{BufRead, BufReader, PipeReader, Write},
    process::{Child, Command},
    thread,
};

/// A process whose standard error is full from its start. SIGTERM may not end it.
struct Stifled(Child, PipeReader);

impl Stifled {
    fn start(mut command: Command) -> Self {
        let (unread, log) = std::io::pipe().unwrap();
        let mut filler = log.try_clone().unwrap();
        thread::spawn(move || filler.write_all(&vec![b'\n'; 2 << 20]));
        Self(command.env("LATTICE_LOG", "debug").stderr(log).spawn().unwrap(), unread)
    }

    fn exit_code(&mut self) -> Option<i32> {
        eventually("it has ended", || self.0.try_wait().unwrap()).code()
    }
}

impl Drop for Stifled {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
fn validators_whose_logs_nobody_reads_vote_fail_and_stop() {
    let network = Network::found();
    let start = |n| Stifled::start(network.command("validator", n));
    let mut quorum = [0, 1, 2].map(start);
    let _fourth = network.start(3);
    [3, 0, 1, 2].into_iter().for_each(|n| network.wait_until_synced(n));

    assert_eq!(start(0).exit_code(), Some(1), "its directory is locked");
    Command::new("sh").args(["-c", &format!("kill {}", quorum[0].0.id())]).status().unwrap();
    assert_eq!(quorum[0].exit_code(), Some(0));

    let mut lines = BufReader::new(&quorum[1].1).lines();
    assert!(lines.any(|line| line.unwrap().contains("validator 1 is at")));
}
