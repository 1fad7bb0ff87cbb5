//! How many bytes of chunks a validator may have asked for and not received.
//!
//! Too few leave its link idle. Too many wait in the network's queues, along with the relay chain's
//! messages, and every check then starts late. TCP cannot find the balance, because the chunks come
//! over hundreds of connections that each carry little. So this applies one rule to all of them
//! together, as delay-based TCP does: a little more than the present rate times the lowest recent
//! delay. While the link has room the delay stays low and the window grows, and then it stops.

use crate::Config;

/// A delay counts for one to two of these. Fetches come in bursts, seconds apart.
const MEMORY_MS: u64 = 30_000;

/// The moment of a request.
#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    pub at: u64,
    received_bytes: u64,
}

#[derive(Debug, Default)]
pub struct Window {
    received_bytes: u64,
    /// The latest rate, not the highest: a link that is shared may have been idle a moment ago.
    bytes_per_ms: u64,
    last_delay_ms: u64,
    /// The lowest delay since `lowest_since`, and the lowest in the span before.
    lowest_ms: [Option<u64>; 2],
    lowest_since: u64,
}

impl Window {
    pub fn bytes(&self, config: &Config) -> usize {
        let delay_ms = self.lowest_ms.into_iter().flatten().min().unwrap_or(0);
        let filling = self.bytes_per_ms * delay_ms * config.window_gain_percent / 100;
        config.least_window_bytes.max(filling as usize)
    }

    /// For a fetch that has had too few answers to know its own pace.
    pub fn first_timeout_ms(&self, config: &Config) -> u64 {
        config.first_timeout_ms.max(2 * self.last_delay_ms)
    }

    pub fn stamp(&self, now: u64) -> Stamp {
        Stamp { at: now, received_bytes: self.received_bytes }
    }

    /// A chunk that was asked for has come, and is proven.
    pub fn on_chunk(&mut self, asked: Stamp, bytes: usize, now: u64) {
        self.received_bytes += bytes as u64;
        self.bytes_per_ms = (self.received_bytes - asked.received_bytes) / (now - asked.at + 1);
    }

    /// The time that the middle one of a fetch's answers took. The quickest would only tell the
    /// distance to the nearest peer.
    pub fn on_median_delay(&mut self, delay_ms: u64, now: u64) {
        if now >= self.lowest_since + MEMORY_MS {
            self.lowest_ms = [None, self.lowest_ms[0]];
            self.lowest_since = now;
        }
        self.last_delay_ms = delay_ms;
        self.lowest_ms[0] = Some(delay_ms.min(self.lowest_ms[0].unwrap_or(u64::MAX)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    const CHUNK: usize = 25_000;

    /// Fetches without pause for 20 s. Gives the share of the link used, and the last delay.
    fn run(config: &Config, bytes_per_ms: usize, round_trip_ms: u64) -> (f64, u64) {
        let (mut window, mut asked) = (Window::default(), VecDeque::new());
        let (mut chunks, mut delay_ms) = (0, 0);
        for now in 0..20_000 {
            for _ in 0..bytes_per_ms / CHUNK {
                let is_due = |stamp: &mut Stamp| stamp.at + round_trip_ms <= now;
                let Some(stamp) = asked.pop_front_if(is_due) else { break };
                window.on_chunk(stamp, CHUNK, now);
                (chunks, delay_ms) = (chunks + 1, now - stamp.at);
                if chunks % 200 == 100 {
                    window.on_median_delay(delay_ms, now);
                }
            }
            while asked.len() * CHUNK < window.bytes(config) {
                asked.push_back(window.stamp(now));
            }
        }
        ((chunks * CHUNK) as f64 / (20_000 * bytes_per_ms) as f64, delay_ms)
    }

    #[test]
    fn it_fills_long_and_fast_links_without_a_long_queue() {
        for (bytes_per_ms, round_trip_ms) in [(50_000, 100), (50_000, 400), (250_000, 100)] {
            let (used, delay_ms) = run(&Config::default(), bytes_per_ms, round_trip_ms);
            assert!(used > 0.9 && delay_ms < round_trip_ms * 5 / 2, "{used} {delay_ms}");
        }
    }

    #[test]
    fn it_shrinks_as_soon_as_others_take_the_link() {
        let (config, mut window) = (Config::default(), Window::default());
        window.on_median_delay(100, 0);
        window.on_chunk(window.stamp(0), 20 << 20, 100);
        assert!(window.bytes(&config) > 20 << 20);
        window.on_chunk(window.stamp(100), 20 << 20, 700);
        assert_eq!(window.bytes(&config), config.least_window_bytes);
    }

    #[test]
    fn a_fixed_window_does_not() {
        let fixed = Config { window_gain_percent: 0, ..Config::default() };
        assert!(run(&fixed, 250_000, 100).0 < 0.4);
    }
}
