//! Callers with no key, who flood one port of a validator.
//!
//! A flood holds thousands of files. So it is a process of its own, and takes none of them from the
//! drill's producers.

use anyhow::{Context, Result};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, io, net::SocketAddr, time::Duration};
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    time::{Instant, sleep, timeout},
};

/// More than a validator has places for, at either port.
pub(crate) const HELD_OPEN: usize = 2200;
const STEP: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
pub(crate) struct Flood {
    pub port: SocketAddr,
    pub per_s: u32,
    /// What it says on each connection. It reads nothing.
    pub words: String,
    pub lasts: Duration,
}

/// Plays the flood that a drill has described, and prints how many connections it opened.
pub fn flood(description: &str) -> Result<()> {
    let flood: Flood = serde_json::from_str(description).context("the flood is malformed")?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    println!("{}", runtime.block_on(flood.play())?);
    Ok(())
}

impl Flood {
    async fn play(&self) -> io::Result<u64> {
        let (began, mut held) = (Instant::now(), VecDeque::new());
        let (mut tried, mut opened) = (0, 0);
        while began.elapsed() < self.lasts {
            if tried >= (began.elapsed().as_secs_f64() * f64::from(self.per_s)) as u64 {
                sleep(STEP).await;
                continue;
            }
            tried += 1;
            let mut stream = match timeout(STEP, TcpStream::connect(self.port)).await {
                Ok(Ok(stream)) => stream,
                Ok(Err(error)) if is_our_shortage(&error) => return Err(error),
                // The victim may turn callers away, or be down.
                Ok(Err(_)) | Err(_) => continue,
            };
            // Sockets in TIME_WAIT would use up the ports that the validators need too.
            let _ = socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO));
            let _ = stream.write_all(self.words.as_bytes()).await;
            opened += 1;
            held.push_back(stream);
            if held.len() > HELD_OPEN {
                held.pop_front();
            }
        }
        Ok(opened)
    }
}

fn is_our_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::ADDRNOTAVAIL))
}
