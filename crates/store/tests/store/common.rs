use bytes::Bytes;
use commonware_runtime::{Runner, Supervisor, deterministic};
use lattice_store::{
    Config, Error, Key, SegmentStore,
    disk::{SimDisk, WithDisk},
};

pub fn key(n: u64) -> Key {
    let mut key = Key::default();
    key[24..].copy_from_slice(&n.to_be_bytes());
    key
}

pub fn value(n: u64, len: usize) -> Bytes {
    (n + 1).to_le_bytes().into_iter().cycle().take(len).collect()
}

pub fn config(segment_bytes: u64) -> Config {
    Config { name: "test".into(), version: 1, segment_bytes, segment_ms: 20 }
}

pub fn simulate<F: Future>(test: impl FnOnce(deterministic::Context) -> F) -> F::Output {
    deterministic::Runner::default().start(test)
}

pub async fn open(
    context: &deterministic::Context,
    disk: &SimDisk,
    segment_bytes: u64,
) -> Result<SegmentStore, Error> {
    SegmentStore::open(WithDisk::new(context.child("node"), disk.clone()), config(segment_bytes))
        .await
}
