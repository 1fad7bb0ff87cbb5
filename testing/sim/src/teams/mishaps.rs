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
    /// Of the newest block's record.
    RotOfABlock,
}

const ALL: [Mishap; 17] = {
    use Mishap::*;
    [
        Kill,
        Crash,
        Crash,
        CrashSoon,
        CrashSoon,
        CrashSoon,
        Pause,
        CutOff,
        CutOff,
        FullDisk,
        FailWrite,
        FailSync,
        OldDisk,
        NewDisk,
        NewDisk,
        Rot,
        RotOfABlock,
    ]
};
const OF_DISKS: [Mishap; 4] =
    [Mishap::Crash, Mishap::OldDisk, Mishap::NewDisk, Mishap::RotOfABlock];

/// Strikes one gateway again and again until the producer is retired, and leaves it well.
pub(super) async fn strike(yard: &Yard, at: usize, mut rng: ChaCha8Rng) {
    let (gateway, disk) = (&yard.gateways[at], &yard.disks[at]);
    let gap_ms = *[2000, 6000, 20_000].choose(&mut rng).expect("gaps");
    // Half of all machines keep their data, so that each 200 is owed to the end.
    let is_only_disks = yard.producer.site.setup.has_frail_gateways;
    let (is_frail, all) =
        if is_only_disks { (true, &OF_DISKS[..]) } else { (rng.random(), &ALL[..]) };
    let mut backup = disk.copy();
    while yard.goes_on_after(rng.random_range(0..gap_ms)).await {
        let mishap = match *all.choose(&mut rng).expect("mishaps") {
            Mishap::OldDisk | Mishap::NewDisk | Mishap::Rot | Mishap::RotOfABlock if !is_frail => {
                Mishap::Crash
            }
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
            Mishap::OldDisk | Mishap::NewDisk | Mishap::Rot | Mishap::RotOfABlock => {
                gateway.kill();
                yard.posts.lock().loses_disk(at);
                match mishap {
                    Mishap::OldDisk => disk.restore(&backup),
                    Mishap::NewDisk => disk.wipe(),
                    Mishap::RotOfABlock => {
                        // A header has its chain's name, and so has nothing else but a proof's.
                        disk.flip_bit_in_last(&lattice_protocol::encode(&yard.producer.chain.name));
                    }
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
