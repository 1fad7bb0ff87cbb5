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
use lattice_protocol::{BlockId, ChainName, Header, Proof, Serial};
use std::net::IpAddr;

impl Handle {
    /// The proof of the ruling behind the offences on this block. It never expires, so an error
    /// means only that it cannot be had now.
    pub async fn evidence(&self, serial: Serial) -> Result<Proof, Missing> {
        self.record(Query::Dispute(serial)).await?.proof.ok_or(Missing::Unavailable)
    }

    /// A ruling that is known to exist, from this disk or a peer's.
    async fn record(&self, query: Query) -> Result<BlockRecord, Missing> {
        match self.0.archive.get(&query).await {
            Some(record) => Ok(record),
            None => self.lookup(query).await.map_err(absence::undecided),
        }
    }

    /// What this validator knows for sure, without asking peers.
    pub async fn block(&self, block: BlockId) -> Result<Known, Missing> {
        let local = self.local(block).await?.filter(|(_, is_sure)| *is_sure);
        local.map(|(known, _)| known).ok_or(Missing::Unavailable)
    }

    /// With whether no ruling on the block can have been missed.
    async fn local(&self, block: BlockId) -> Result<Option<(Known, bool)>, Missing> {
        let state = self.synced_state()?;
        let stored = self.0.chunks.read(&block).await;
        let saved_ms = stored.as_ref().map(|stored| stored.stored_ms);
        if let Some(record) = self.0.archive.get(&Query::Block(block)).await {
            return Ok(Some((record.known(saved_ms), true)));
        }
        if let Some(pending) = state.pending_block(&block).cloned() {
            return Ok(Some((Known { saved_ms, ..Known::pending(pending) }, true)));
        }
        let backed = self.ask(|reply| Request::BackerStage(block, reply)).await.flatten();
        let held = stored.map(|stored| (stored.header, Stage::Received));
        let Some((header, stage)) = backed.or(held) else { return Ok(None) };
        let is_sure = state.chain(&header.body.chain).is_some_and(|chain| {
            header.body.number > chain.finalized.number && chain.drop_of(&header.body).is_none()
        });
        Ok(Some((Known { saved_ms, ..Known::unruled(header, stage) }, is_sure)))
    }

    /// The header on this disk. A client needs one to check a bundle, also where it gets no stage.
    pub async fn header(&self, block: BlockId) -> Option<Header> {
        let record = self.0.archive.get_or_header(&Query::Block(block), &self.0.chunks).await;
        record.map(|record| record.header.body)
    }

    /// Its chain and number, if it is a final tip whose proof has had its life.
    fn as_old_tip(&self, block: BlockId) -> Option<(ChainName, u64)> {
        let state = self.state();
        let chain = state.chains().find(|chain| chain.finalized.id == block)?;
        let (name, number) = (&chain.name, chain.finalized.number);
        let is_over = self.0.archive.coverage.is_over(&Series::Final(name.clone()), number);
        (number > 0 && is_over).then(|| (name.clone(), number))
    }

    /// Like [`Self::block`], but asks peers for what this validator lacks.
    pub async fn find(&self, block: BlockId) -> Result<Known, Missing> {
        if let Some((chain, number)) = self.as_old_tip(block) {
            return self.final_block(&chain, number).await;
        }
        let search = Search::begin(block, &self.0.archive.coverage);
        let known = self.search(block, &search).await?;
        if known.stage >= Stage::Included {
            return Ok(known);
        }
        // A header can outlast the ruling that dropped its block, and a snapshot can skip that.
        let (known, dropped_by) = self.by_number(known).await?;
        let Some(number) = dropped_by else { return Ok(known) };
        if self.0.archive.coverage.is_over(&Series::Dropped, number) {
            return Err(Missing::Expired);
        }
        Ok(self.record(Query::Dropped(number)).await?.known(known.saved_ms))
    }

    /// What its place says about a block that was found without a ruling, with the number of the ruling
    /// that dropped it. Anybody can bring the header of an old final block, so a final place is needed.
    async fn by_number(&self, known: Known) -> Result<(Known, Option<u64>), Missing> {
        let (state, header) = (self.state(), &known.header.body);
        let chain = state.chain(&header.chain);
        if chain.is_none_or(|chain| !(1..=chain.finalized.number).contains(&header.number)) {
            let dropped_by = chain.and_then(|chain| chain.drop_of(header));
            return Ok((known, dropped_by));
        }
        let winner = self.final_block(&header.chain, header.number).await?;
        let dropped_by = winner.place.dropped.get(&header.id()).copied();
        let is_winner = winner.header.body == *header;
        Ok((
            if is_winner { Known { saved_ms: known.saved_ms, ..winner } } else { known },
            dropped_by,
        ))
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
        let by = crate::READER.try_get().unwrap_or([0; 4].into());
        let answer = self.ask(|reply| Request::Reads(ReadsRequest::Lookup(query, by, reply))).await;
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
        if !self.0.archive.coverage.is_kept(&series, number) {
            return Err(Missing::Expired);
        }
        Ok(self.record(series.query(number)).await?.known(None))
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
            match self.by_number(known.clone()).await {
                Ok((better, _)) => known = better,
                Err(Missing::Expired) => return Err(Missing::Expired),
                Err(_) => {}
            }
        }
        let state = self.state();
        let retention = Retention { known: &known, state: &state };
        retention.check()?;
        let header = Box::new(known.header.body.clone());
        let answer =
            self.ask(|reply| Request::Reads(ReadsRequest::Rebuild(header, client, reply))).await;
        let absent = |failure| retention.of_bundle(failure, &search, &self.state());
        answer.unwrap_or(Err(Failure::Busy)).map_err(absent)
    }
}
