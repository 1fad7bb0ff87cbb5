//! One program, since each links the whole node.

mod forgeries;
mod recorded_calls;
mod vectors;

use ethrex_common::types::{BlockHeader, Genesis};
use ethrex_storage::{EngineType, Store};

/// A store in memory that has this genesis, and its header.
fn found(genesis: Genesis) -> (Store, BlockHeader) {
    let mut store = Store::new("", EngineType::InMemory).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let _context = runtime.enter();
    lattice_evm::chain::First::new(genesis).write(&mut store).unwrap();
    let header = store.get_block_header(0).unwrap().unwrap();
    (store, header)
}
