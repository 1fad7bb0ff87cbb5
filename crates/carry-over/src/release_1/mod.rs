//! The first release's formats, frozen. Nothing here may follow a change of today's types.
//!
//! Of those it uses only names, keys, hashes and the parts of a proof, which must go on verifying
//! anyway. `golden/release-1` holds bytes that the release wrote, and tests read them.

mod gateway;
mod network;
mod segments;
mod snapshot;
mod terms;

pub use gateway::{GatewayDirectory, Queued};
pub use network::Network;
pub use segments::snapshots_in;
pub(crate) use snapshot::Chain;
pub use snapshot::Snapshot;
pub use terms::Terms;
pub(crate) use terms::{Allowance, Limits, NEVER, Order, Standing, Tip};
