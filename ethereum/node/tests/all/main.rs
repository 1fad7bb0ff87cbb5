//! One program, since each links the whole node.

mod bench;
mod blocks;
mod calls;
mod disks;
mod forgeries;
mod gateways;
mod pooling;
mod recorded_calls;
mod syncing;
mod vectors;

use ethrex_common::types::{BlockHeader, Genesis};
use lattice_evm::{chain::First, store::Store};

/// A store that has this genesis, its header, and its folder.
fn found(genesis: Genesis) -> (Store, BlockHeader, tempfile::TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let store = First::new(genesis).write(folder.path()).unwrap();
    let header = store.base().unwrap();
    (store, header, folder)
}
