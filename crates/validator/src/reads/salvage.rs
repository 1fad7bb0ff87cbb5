//! What a validator still gives out when a third have lost their disks and the network has stopped.
//!
//! One that starts then can never catch up, so it would refuse every read for good. But a finality
//! proof or a bundle never goes stale. Of anything that it does not find, it claims nothing.
//!
//! A closed epoch may never have a quorum again, even if none of its validators says so: nobody revives it.

use crate::{Handle, Known, Stage, duties::Request, reads::ReadsRequest, wire::Query};
use bytes::Bytes;
use lattice_protocol::{BlockId, ChainName};
use lattice_relay::State;
use std::net::IpAddr;

/// Whether the epoch has closed and handed every chain over. No later state rules on a block.
pub fn is_over(state: &State) -> bool {
    state.leaf_count() == Some(state.chain_count())
}

impl Handle {
    fn may_salvage(&self) -> bool {
        self.consensus().lacks_a_quorum() || is_over(&self.state())
    }

    async fn salvage(&self, query: Query) -> Option<Known> {
        let record = self.0.archive.get(&query).await.filter(|_| self.may_salvage());
        record.map(|record| record.known(None)).filter(|known| known.stage == Stage::Final)
    }

    /// A final block with its proof, from this validator's own disk.
    pub async fn salvage_block(&self, block: BlockId) -> Option<Known> {
        self.salvage(Query::Block(block)).await
    }

    /// The same, by its number.
    pub async fn salvage_final_block(&self, chain: &ChainName, number: u64) -> Option<Known> {
        self.salvage(Query::Final(chain.clone(), number)).await
    }

    /// The bundle of a block of which it holds a chunk, whether or not that block is final.
    pub async fn salvage_bundle(&self, block: BlockId, client: IpAddr) -> Option<Bytes> {
        if !self.may_salvage() {
            return None;
        }
        let header = Box::new(self.0.chunks.read(&block).await?.header.body);
        self.ask(|reply| Request::Reads(ReadsRequest::Rebuild(header, client, reply))).await?.ok()
    }
}
