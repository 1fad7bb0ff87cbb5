//! An Ethereum node whose blocks Lattice Relay makes final. ethrex supplies its EVM and its types.
//!
//! Three threads change the [`chain`]: one builds blocks from the [`pool`], one posts them to a
//! [`gateway`], and one [`follow`]s the finality proofs. A follower runs only the last.

pub mod block;
pub mod chain;
pub mod devnet;
pub mod follow;
pub mod gateway;
pub mod genesis;
pub mod pool;
pub mod producer;
pub mod rpc;
pub mod run;
pub mod store;

/// Waits for a future on a thread that may block.
fn wait<F: Future>(future: F) -> F::Output {
    tokio::runtime::Handle::current().block_on(future)
}
