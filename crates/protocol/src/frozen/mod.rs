//! What earlier versions have signed or hashed, and must be read for ever.
//!
//! | version | commit | differs from today's in |
//! |---|---|---|
//! | 1 | d7b9d78 | its genesis, and a header of eight fields |
//! | 2 and 3 | 17f47d9e and aaa20719 | a header and a tip without a line, and a chain's record and terms |
//! | 4 | dbfcd1be | its state and a chain's record, which `relay/src/change/version_4.rs` reads |
//!
//! Whatever else they signed still has its layout today: the rest of the genesis, allowances,
//! relay headers, rulings, finalizations and witnesses. `golden/release-*` pins those. Before you change one, copy it here.
//!
//! Old programs also check [`Endorsement`](crate::Endorsement), [`Signal`](crate::Signal),
//! [`Link`](crate::Link), [`Waiver`](crate::Waiver) and the answers of `/v1/change`, when they hand
//! their chains over. Never change those.

mod chain;
mod chain_info;
pub(crate) mod first_genesis;
mod header;
mod tip;

pub use chain::{Chain, Lapses, Outgoing, Records, Rules, Start, Upload};
pub use chain_info::ChainInfo;
pub use tip::Tip;
