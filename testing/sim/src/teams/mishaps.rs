//! What happens to a gateway's machine.

use super::Yard;
use rand::{RngExt, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

#[derive(Clone, Copy, Debug)]
enum Mishap {
    Kill,
    Crash,
    /// The power fails in the middle of a write.
    CrashSoon,
    Pause,
    CutOff,
    FullDisk,
    FailWrite,
    FailSync,
    OldDisk,
    NewDisk,
    Rot,
}

const ALL: [Mishap; 15] = {
    use Mishap::*;
    [
        Kill, Crash, Crash, CrashSoon, CrashSoon, CrashSoon, Pause, CutOff, CutOff, FullDisk,
        FailWrite, FailSync, OldDisk, NewDisk, Rot,
    ]
};

/// Strikes one gateway again and again until the producer is retired, and leaves it well.
pub(super) async fn strike(yard: &Yard, at: usize, mut rng: ChaCha8Rng) {
    let (gateway, disk) = (&yard.gateways[at], &yard.disks[at]);
    let gap_ms = *[2000, 6000, 20_000].choose(&mut rng).expect("gaps");
    // Half of all machines keep their data, so that each 200 is owed to the end.
    let is_frail: bool = rng.random();
    let mut backup = disk.copy();
    while yard.goes_on_after(rng.random_range(0..gap_ms)).await {
        let mishap = match *ALL.choose(&mut rng).expect("mishaps") {
            Mishap::OldDisk | Mishap::NewDisk | Mishap::Rot if !is_frail => Mishap::Crash,
            mishap => mishap,
        };
        tracing::info!(gateway = at, ?mishap, "SIM gateway's mishap");
        let copy = disk.copy();
        match mishap {
            Mishap::Kill => gateway.kill(),
            Mishap::Crash => gateway.crash(),
            Mishap::CrashSoon => disk.crash_at(rng.random_range(1..8)),
            Mishap::Pause => gateway.set_paused(true),
            Mishap::CutOff => gateway.set_cut_off(true),
            Mishap::FullDisk => disk.set_capacity(Some(disk.used_bytes() + 500)),
            Mishap::FailWrite => disk.fail_write(rng.random_range(1..4)),
            Mishap::FailSync => disk.fail_sync(rng.random_range(1..4)),
            Mishap::OldDisk | Mishap::NewDisk | Mishap::Rot => {
                gateway.kill();
                yard.posts.lock().loses_disk(at);
                match mishap {
                    Mishap::OldDisk => disk.restore(&backup),
                    Mishap::NewDisk => disk.wipe(),
                    _ => (0..rng.random_range(1..4)).for_each(|_| _ = disk.flip_bit()),
                }
            }
        }
        if rng.random() {
            backup = copy;
        }
        let longest_ms = *[300, 3000, 12_000].choose(&mut rng).expect("lengths");
        yard.goes_on_after(rng.random_range(0..longest_ms)).await;
        gateway.set_paused(false);
        gateway.set_cut_off(false);
        disk.set_capacity(None);
        gateway.start();
    }
}
