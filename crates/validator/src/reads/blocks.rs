//! What a client asks about a block: its stage, its proof and its bundle.

use crate::{
    BlockRecord, Handle, Known, Missing, Stage,
    duties::Request,
    reads::{
        ReadsRequest,
        absence::{self, Failure, Retention, Search},
    },
    wire::{Query, Series},
};
use bytes::Bytes;
use lattice_protocol::{BlockId, ChainName, Proof, Serial};
use std::net::IpAddr;

impl Handle {
    /// The proof of the ruling behind the offences on this block. It never expires, so an error
    /// means only that it cannot be had now.
    pub async fn evidence(&self, serial: Serial) -> Result<Proof, Missing> {
        let query = Query::Dispute(serial);
        let record = match self.0.archive.get(&query).await {
            Some(record) => record,
            None => {
                let answer =
                    self.ask(|reply| Request::Reads(ReadsRequest::Lookup(query, reply))).await;
                answer.unwrap_or(Err(Failure::Busy)).map_err(absence::undecided)?
            }
        };
        record.proof.ok_or(Missing::Unavailable)
    }

    /// What this validator knows for sure, without asking peers.
    pub async fn block(&self, block: BlockId) -> Result<Known, Missing> {
        let local = self.local(block).await?.filter(|(_, is_sure)| *is_sure);
        local.map(|(known, _)| known).ok_or(Missing::Unavailable)
    }

    /// With whether no ruling on the block can have been missed.
    async fn local(&self, block: BlockId) -> Result<Option<(Known, bool)>, Missing> {
        let state = self.synced_state()?;
        let has_every_drop = self.0.archive.coverage.has_every_drop();
        let stored = self.0.chunks.read(&block).await;
        let saved_ms = stored.as_ref().map(|stored| stored.stored_ms);
        if let Some(record) = self.0.archive.get(&Query::Block(block)).await {
            return Ok(Some((record.known(saved_ms), true)));
        }
        // That very read may have found the ruling damaged.
        let has_every_drop = has_every_drop && self.0.archive.coverage.has_every_drop();
        if let Some(pending) = state.pending_block(&block).cloned() {
            return Ok(Some((Known { saved_ms, ..Known::pending(pending) }, true)));
        }
        let backed = self.ask(|reply| Request::BackerStage(block, reply)).await.flatten();
        let held = stored.map(|stored| (stored.header, Stage::Received));
        let Some((header, stage)) = backed.or(held) else { return Ok(None) };
        let chain = state.chain(&header.body.chain);
        let ahead = chain.is_some_and(|chain| header.body.number > chain.finalized.number);
        let known = Known { saved_ms, ..Known::unruled(header, stage) };
        let is_sure = ahead && has_every_drop && !self.may_have_forgotten(&known).await;
        Ok(Some((known, is_sure)))
    }

    /// Like [`Self::block`], but asks peers for what this validator lacks.
    pub async fn find(&self, block: BlockId) -> Result<Known, Missing> {
        if let Some((chain, number)) = self.as_old_tip(block) {
            return self.final_block(&chain, number).await;
        }
        let search = Search::begin(block, &self.0.archive.coverage);
        let has_every_drop = self.0.archive.coverage.has_every_drop();
        let known = self.search(block, &search).await?;
        if known.stage >= Stage::Included {
            return Ok(known);
        }
        // A snapshot may have skipped its ruling, and peers that give only a header prove nothing.
        if !has_every_drop || !self.0.archive.coverage.has_every_drop() {
            return Err(Missing::Unavailable);
        }
        // A ruling that the search found damaged may have been restored since.
        if let Some(record) = self.0.archive.get(&Query::Block(block)).await {
            return Ok(record.known(known.saved_ms));
        }
        let known = self.by_number(known, &search).await?;
        if self.may_have_forgotten(&known).await {
            return self.ruling_or_absence(&known.header.body, &search).await;
        }
        Ok(known)
    }

    /// What the final block at its number says about a block that was found without a ruling.
    async fn by_number(&self, known: Known, search: &Search<'_>) -> Result<Known, Missing> {
        // The state first: every ruling up to it has been filed by then.
        let (state, header) = (self.state(), &known.header.body);
        match self.0.archive.get(&Query::Final(header.chain.clone(), header.number)).await {
            Some(record) if record.header.body == *header => Ok(record.known(known.saved_ms)),
            winner => {
                let winner = winner.map(|record| record.header.body.id());
                search.check_unruled(header, winner, &state).map(|()| known)
            }
        }
    }

    /// Its ruling, or else its header.
    async fn search(&self, block: BlockId, search: &Search<'_>) -> Result<Known, Missing> {
        let local = match self.local(block).await? {
            Some((known, true)) => return Ok(known),
            unsure => unsure.map(|(known, _)| known),
        };
        match (self.lookup(Query::Block(block)).await, local) {
            (Ok(record), local) => Ok(record.known(local.and_then(|known| known.saved_ms))),
            (Err(Failure::NotOwed | Failure::Scarce), Some(known)) => Ok(known),
            (Err(failure), _) => Err(search.failed(failure, &self.state())),
        }
    }

    async fn lookup(&self, query: Query) -> Result<BlockRecord, Failure> {
        let answer = self.ask(|reply| Request::Reads(ReadsRequest::Lookup(query, reply))).await;
        let record = answer.unwrap_or(Err(Failure::Busy))?;
        // Only a cache here. If the disk has failed, the follower stops the validator.
        let _ = self.0.archive.put(record.clone()).await;
        Ok(record)
    }

    pub async fn final_block(&self, chain: &ChainName, number: u64) -> Result<Known, Missing> {
        let state = self.synced_state()?;
        let chain = state.chain(chain).filter(|one| (1..=one.finalized.number).contains(&number));
        let chain = chain.ok_or(absence::of_number(number))?;
        let series = Series::Final(chain.name.clone());
        let query = series.query(number);
        let record = match self.0.archive.get_or_header(&query, &self.0.chunks).await {
            Some(record) => record,
            None if self.0.archive.coverage.is_inherited(&chain.finalized.id) => {
                return Err(Missing::Expired);
            }
            None if number < chain.finalized.number
                && self.0.archive.coverage.is_over(&series, number) =>
            {
                return Err(Missing::Expired);
            }
            None => self.lookup(query).await.map_err(absence::undecided)?,
        };
        Ok(record.known(None))
    }

    /// The bundle of a saved block, rebuilt from its chunks and checked against its header.
    /// Clients share the places for that by their addresses.
    pub async fn bundle(&self, block: BlockId, client: IpAddr) -> Result<Bytes, Missing> {
        if self.as_old_tip(block).is_some() {
            return Err(Missing::Expired);
        }
        let search = Search::begin(block, &self.0.archive.coverage);
        let mut known = match self.local(block).await? {
            Some((known, _)) => known,
            None => self.search(block, &search).await?,
        };
        // A chunk can outlive its block's proof. Mere doubt about the ruling refuses no bundle.
        if known.stage < Stage::Included {
            match self.by_number(known.clone(), &search).await {
                Ok(better) => known = better,
                Err(Missing::Expired) => return Err(Missing::Expired),
                Err(_) => {}
            }
        }
        let state = self.state();
        let retention = Retention { known: &known, ages: &self.0.ages, state: &state };
        retention.check()?;
        let header = Box::new(known.header.body.clone());
        let answer =
            self.ask(|reply| Request::Reads(ReadsRequest::Rebuild(header, client, reply))).await;
        let absent = |failure| retention.of_bundle(failure, &search, &self.state());
        answer.unwrap_or(Err(Failure::Busy)).map_err(absent)
    }
}
