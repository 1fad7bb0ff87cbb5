//! R12: damage that looks like a torn write does not undo a write that was confirmed.

#[expect(dead_code, reason = "the other tests use the rest")]
mod common;

use bytes::Bytes;
use common::{config, simulate};
use commonware_runtime::{Blob, Storage, Supervisor, WriteOptions, deterministic::Context};
use lattice_store::{
    Config, Register,
    disk::{SimDisk, WithDisk},
};

/// Two records, each with a header.
const WRITE_BYTES: u64 = 2 * (57 + 100);

async fn open(context: &Context, disk: &SimDisk) -> Register {
    let config = Config { name: "votes".into(), segment_ms: u64::MAX, ..config(1 << 20) };
    Register::open(WithDisk::new(context.child("node"), disk.clone()), config).await.unwrap()
}

/// Cuts the power, and then zeroes or cuts off the last write in one partition.
async fn spoil(context: &Context, disk: &SimDisk, partition: &str, is_cut: bool) {
    // All that is synced, and so none of the marks that say so.
    disk.restore(&disk.copy());
    let storage = WithDisk::new(context.child("damage"), disk.clone());
    let Some(name) = storage.scan(partition).await.unwrap_or_default().pop() else { return };
    let (blob, len) = storage.open(partition, &name).await.unwrap();
    if is_cut {
        blob.resize(len - WRITE_BYTES).await.unwrap();
    } else {
        let zeros = vec![0; WRITE_BYTES as usize];
        blob.write_at(len - WRITE_BYTES, zeros, WriteOptions::default()).await.unwrap();
    }
    blob.sync().await.unwrap();
    disk.crash();
}

#[test]
fn the_last_write_survives_its_loss_from_each_file_in_turn() {
    for is_cut in [false, true] {
        simulate(async |context| {
            let disk = SimDisk::new(0);
            let register = open(&context, &disk).await;
            for version in 1..=3 {
                register.write(Bytes::from(vec![version; 100])).await.unwrap();
            }
            for partition in ["votes", "votes-copy", "votes"] {
                spoil(&context, &disk, partition, is_cut).await;
                let register = open(&context, &disk).await;
                assert_eq!(register.read().await.unwrap().unwrap(), vec![3; 100], "{partition}");
            }
        });
    }
}
