//! Free loopback ports that stay ours while the validators on them are killed and restarted.
//!
//! Ports come in blocks, below the range that the system gives to outgoing connections. Whoever
//! listens on a block's first port owns the block, so devnets and drills never collide.

use anyhow::{Result, bail};
use std::{collections::BTreeSet, net::TcpListener, thread, time::Duration};

/// Linux gives outgoing connections the ports from 32,768 up, and some systems from 16,384.
const FIRST: u16 = 9216;
const BLOCK: u16 = 32;
const BLOCKS: u16 = 224;

pub struct Ports {
    pub numbers: Vec<u16>,
    _owned: Vec<TcpListener>,
}

fn listen(port: u16) -> Option<TcpListener> {
    TcpListener::bind(("127.0.0.1", port)).ok()
}

impl Ports {
    pub fn reserve(count: usize) -> Result<Self> {
        // A random start keeps a new network off the ports of a devnet that may be resumed.
        let start = rand::random::<u16>() % BLOCKS;
        let mut blocks = (0..BLOCKS).map(|nth| FIRST + (start + nth) % BLOCKS * BLOCK);
        let (mut numbers, mut owned) = (Vec::new(), Vec::new());
        while numbers.len() < count {
            let Some(first) = blocks.next() else { bail!("there are not {count} free ports") };
            if let Some(claim) = listen(first) {
                owned.push(claim);
                numbers.extend((first + 1..first + BLOCK).filter(|&port| listen(port).is_some()));
            }
        }
        numbers.truncate(count);
        Ok(Self { numbers, _owned: owned })
    }

    /// The ports of an earlier reservation, if all are free within two seconds: the validators of
    /// a devnet that was killed take a moment to go.
    pub fn reclaim(numbers: &[u16]) -> Option<Self> {
        (0..20).find_map(|attempt| {
            thread::sleep(Duration::from_millis(if attempt == 0 { 0 } else { 100 }));
            Self::try_reclaim(numbers)
        })
    }

    fn try_reclaim(numbers: &[u16]) -> Option<Self> {
        let blocks: BTreeSet<_> = numbers.iter().map(|port| port - port % BLOCK).collect();
        let owned = blocks.into_iter().map(listen).collect::<Option<_>>()?;
        let free = numbers.iter().all(|&port| listen(port).is_some());
        free.then(|| Self { numbers: numbers.to_vec(), _owned: owned })
    }
}
