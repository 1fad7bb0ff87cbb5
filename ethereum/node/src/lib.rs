//! An Ethereum node whose blocks Lattice Relay makes final. The rules' own code runs its blocks, and
//! ethrex supplies its types.
//!
//! Three threads change the [`chain`]: one builds blocks from the [`pool`], one posts them to a
//! [`gateway`], and one [`follow`]s the finality proofs. A follower runs only the last.

// The relay's client links a compiler and much else, so only this file of it is taken.
#[path = "../../../crates/client/src/authorities.rs"]
mod authorities;
pub mod block;
pub mod chain;
pub mod devnet;
mod files;
pub mod follow;
pub mod gateway;
pub mod genesis;
pub mod pool;
pub mod producer;
pub mod rpc;
pub mod run;
pub mod standing;
pub mod store;

/// Waits for a future on a thread that may block.
fn wait<F: Future>(future: F) -> F::Output {
    tokio::runtime::Handle::current().block_on(future)
}
