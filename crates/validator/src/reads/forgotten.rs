//! Blocks whose ruling may have had its life.
//!
//! A header can outlast the ruling that dropped its block: on a disk that was off, during a stall,
//! or with a liar. So it does not matter where a header came from. It is called "received" only if
//! the relay chain shows that none of the forgotten rulings can be its own.

use crate::{
    Handle, Known, Missing, Stage,
    duties::Request,
    reads::{
        ReadsRequest,
        absence::{Failure, Search},
    },
    wire::{Query, Series},
};
use lattice_protocol::{BlockId, ChainName, Header};

impl Handle {
    /// The header on this disk. A client needs one to check a bundle, also where it gets no stage.
    pub async fn header(&self, block: BlockId) -> Option<Header> {
        let record = self.0.archive.get_or_header(&Query::Block(block), &self.0.chunks).await;
        record.map(|record| record.header.body)
    }

    /// Its chain and number, if it is a final tip whose usual records have had their life.
    pub(super) fn as_old_tip(&self, block: BlockId) -> Option<(ChainName, u64)> {
        let state = self.state();
        let chain = state.chains().find(|chain| chain.finalized.id == block)?;
        let (name, number) = (&chain.name, chain.finalized.number);
        let is_over = self.0.archive.coverage.is_over(&Series::Final(name.clone()), number);
        (number > 0 && is_over).then(|| (name.clone(), number))
    }

    /// Whether a block that is known only by its header may have been invalid or orphaned.
    /// Call it after looking for the ruling, which is noted as over before it is pruned.
    pub(super) async fn may_have_forgotten(&self, known: &Known) -> bool {
        let forgotten = self.0.archive.coverage.drops_over();
        if known.stage != Stage::Received || forgotten == 0 {
            return false;
        }
        let (state, header) = (self.state(), &known.header.body);
        let Some(chain) = state.chain(&header.chain) else { return false };
        if let Some(was_dropped) = chain.was_dropped(header) {
            return was_dropped;
        }
        // An orphan's parent can never be included again, and the state names the invalid blocks.
        if header.parent == chain.finalized.id || state.pending_block(&header.parent).is_some() {
            return false;
        }
        // It cannot have been included before this one was final, whose ruling counts the drops.
        let earlier =
            Query::Final(header.chain.clone(), header.number.saturating_sub(chain.window()));
        let proof = self.0.archive.get(&earlier).await.and_then(|record| record.proof);
        proof.is_none_or(|proof| proof.ruling.dropped < forgotten)
    }

    /// The answer for such a block. Unless a peer still has its ruling, or it is known to have had
    /// one, that is "try again" for as long as the block may be owed.
    pub(super) async fn ruling_or_absence(
        &self,
        header: &Header,
        search: &Search<'_>,
    ) -> Result<Known, Missing> {
        let block = header.id();
        let answer =
            self.ask(|reply| Request::Reads(ReadsRequest::LookupRuling(block, reply))).await;
        let found = answer.unwrap_or(Err(Failure::Busy)).map(|record| record.known(None));
        match found.map_err(|failure| search.failed(failure, &self.state())) {
            Err(Missing::Unavailable) if self.has_outlived_its_ruling(header).await => {
                Err(Missing::Expired)
            }
            answer => answer,
        }
    }

    /// Whether the state names the block as dropped, and no ruling that is still kept is its own.
    async fn has_outlived_its_ruling(&self, header: &Header) -> bool {
        // The state first: every ruling up to it has been filed by then.
        let (state, archive) = (self.state(), &self.0.archive);
        state.chain(&header.chain).is_some_and(|chain| chain.was_dropped(header) == Some(true))
            && archive.coverage.has_every_drop()
            && archive.get(&Query::Block(header.id())).await.is_none()
            // That very read may have found the ruling damaged.
            && archive.coverage.has_every_drop()
    }
}
