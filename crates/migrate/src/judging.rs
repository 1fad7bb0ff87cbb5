//! R23 for saved blocks: those that were included and not approved keep their places, if they are valid.
//!
//! Each validator posts its chunks of them, rebuilds their bundles, and runs them as in a dispute. It votes
//! only for a choice that keeps exactly those which it has found valid, so an honest one has run each.

use crate::{
    Progress,
    evidence::{Evidence, Item},
    exchange::Exchange,
};
use lattice_erasure::{Chunk, Code, ProvenChunk};
use lattice_node::ceremony::Folder;
use lattice_protocol::{BlockId, Digest, format};
use lattice_validator::{Case, CheckStep, Finding, Source, Validation, WasmValidation};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};

/// One file's chunks, beside the one that brings it over this.
const FILE_BYTES: usize = 32 << 20;

/// Gives those of these blocks' chunks that this validator's disk has.
pub type OwnChunks<'a> =
    Box<dyn Fn(&BTreeSet<BlockId>) -> anyhow::Result<Vec<(BlockId, Chunk)>> + 'a>;

pub struct Judge<'a> {
    own: OwnChunks<'a>,
    progress: &'a Progress,
    /// The blocks whose chunks it has looked for on its own disk.
    sought: BTreeSet<BlockId>,
    /// The items that hold those.
    pub posted: Vec<Digest>,
    invalid: BTreeSet<BlockId>,
}

impl Evidence {
    /// The included blocks that only a run could still keep, without their bundles.
    fn unjudged(&self) -> anyhow::Result<BTreeMap<BlockId, Case>> {
        let revived = self.revived()?;
        let Some(state) = revived.state.current() else { return Ok(BTreeMap::new()) };
        // Letters from the epoch before need it.
        state.closing().into_iter().for_each(|it| _ = self.old.learn_closing(it));
        let (mut tips, mut cases) = (BTreeMap::new(), BTreeMap::new());
        for block in state.pending() {
            let header = &block.header.body;
            let tip = tips.entry(&header.chain).or_insert(revived.tip(&header.chain).1);
            if *tip != header.parent || !self.may_become_final(block) {
                continue;
            }
            *tip = block.id;
            let Some(rules) = state.rules_of(block).cloned() else { continue };
            let mut case = Case::new(state, header.clone(), rules, Source::Chunks(Vec::new()));
            case.may_be_old |= self.old.genesis().version < format::GENESIS.version;
            cases.extend((!self.valid.contains(&block.id)).then_some((block.id, case)));
        }
        Ok(cases)
    }
}

impl<'a> Judge<'a> {
    pub fn new(own: OwnChunks<'a>, progress: &'a Progress) -> Self {
        let (sought, posted, invalid) = Default::default();
        Self { own, progress, sought, posted, invalid }
    }

    /// Posts its chunks of the blocks that have come to light since the last call.
    pub fn post(&mut self, exchange: &mut Exchange, folder: &Folder) -> anyhow::Result<()> {
        // Its own certificates and runs do not spare this, since the others may not have them yet.
        let pending = exchange.evidence.replay()?.state.pending_headers();
        let ids = pending.iter().filter(|it| !it.is_old()).map(|it| it.id());
        let new = BTreeSet::from_iter(ids.filter(|it| self.sought.insert(*it)));
        let mut chunks = if new.is_empty() { Vec::new() } else { (self.own)(&new)? };
        while !chunks.is_empty() {
            let mut bytes = 0;
            let has_room = |it: &&(_, Chunk)| {
                let before = bytes;
                bytes += it.1.data.len();
                before < FILE_BYTES
            };
            let count = chunks.iter().take_while(has_room).count();
            let item = Item::Chunks(chunks.drain(..count).collect());
            self.posted.push(exchange.post_chunks(folder, &item)?);
        }
        Ok(())
    }

    /// Runs each block that the folder has enough chunks of, and adds the valid ones to the evidence.
    pub fn judge(&mut self, exchange: &mut Exchange, folder: &Folder) -> anyhow::Result<()> {
        self.post(exchange, folder)?;
        let mut cases = exchange.evidence.unjudged()?;
        cases.retain(|id, _| !self.invalid.contains(id));
        if cases.is_empty() {
            return Ok(());
        }
        let old = exchange.evidence.old.clone();
        let code = Code::new(old.thresholds().size(), old.thresholds().data_chunks());
        let mut proven = BTreeMap::<BlockId, BTreeMap<_, ProvenChunk>>::new();
        exchange.read_chunks(folder, |id, chunk| {
            let Some(Case { header, .. }) = cases.get(&id) else { return };
            let (held, index) = (proven.entry(id).or_default(), chunk.index);
            if held.len() < code.data_chunks() {
                let checked = code.prove(&header.chunk_root.0, header.bundle_bytes as usize, chunk);
                held.extend(checked.map(|it| (index, it)));
            }
        })?;
        let whole = proven.into_iter().filter(|it| it.1.len() == code.data_chunks());
        let due = Vec::from_iter(whole.filter_map(|(id, chunks)| {
            let source = Source::Chunks(chunks.into_values().collect());
            Some((id, Case { source, ..cases.remove(&id)? }))
        }));
        if !due.is_empty() {
            self.progress.say(&format!("running {} blocks that were not approved", due.len()));
        }
        let validation = WasmValidation::new(old);
        let verdicts = due.into_par_iter().map(|(id, case)| (id, verdict(&validation, case)));
        for (id, verdict) in verdicts.collect::<Vec<_>>() {
            match verdict {
                Ok(true) => _ = exchange.evidence.valid.insert(id),
                Ok(false) => _ = self.invalid.insert(id),
                Err(fault) => self.progress.say(&format!("cannot run block {id}: {fault}")),
            }
        }
        Ok(())
    }
}

/// Fuel ends every run, so no clock has a part in this.
fn verdict(validation: &WasmValidation, case: Case) -> Result<bool, String> {
    let mut check = validation.begin(case);
    loop {
        match check.step() {
            CheckStep::Done(Finding::Valid(_)) => return Ok(true),
            CheckStep::Done(Finding::Invalid(_) | Finding::WrongBundle) => return Ok(false),
            CheckStep::Done(Finding::Fault(why)) => return Err(why),
            CheckStep::Working | CheckStep::Encoded(_) => {}
        }
    }
}
