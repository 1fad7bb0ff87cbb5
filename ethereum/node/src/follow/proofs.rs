//! Which blocks are final. Nothing counts as that on the gateway's word, or on that of retired keys.

use crate::chain::{Chain, Epoch};
use crate::gateway::{Gateway, Problem};
use anyhow::{Context, Result, ensure};
use ethrex_common::H256;
use lattice_protocol::{AnyProof, BlockId, Header, ProofError, ValidatorSet};
use std::collections::VecDeque;

/// Of a long run that one proof covers, about so many headers are in memory at once.
const STRETCH: u64 = 256;

pub struct Proofs<'a> {
    chain: &'a Chain,
    gateway: &'a Gateway,
    genesis: &'a ValidatorSet,
    /// The newest whose proof this node has ever verified.
    epoch: Epoch,
    /// Later final blocks, whose descendant has a proof.
    vouched: VecDeque<(u64, BlockId)>,
}

fn is_retired(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(ProofError::Retired(_)))
}

impl<'a> Proofs<'a> {
    pub fn new(chain: &'a Chain, gateway: &'a Gateway, genesis: &'a ValidatorSet) -> Result<Self> {
        let given = Epoch { number: genesis.epoch(), hash: genesis.hash() };
        let epoch = chain.epoch()?.filter(|seen| seen.number > given.number).unwrap_or(given);
        Ok(Self { chain, gateway, genesis, epoch, vouched: VecDeque::new() })
    }

    /// The next final blocks, or a pending one that is. `highest` is only a hint.
    pub fn next(&mut self, highest: u64) -> Result<Vec<Header>> {
        let after = self.chain.tips().finalized;
        let own = self.chain.line.lock().pending.len() as u64;
        if !self.vouched.is_empty() {
            return self.stretch(after);
        }
        // A proof for each block would take a round trip for each.
        if highest > after + own + 2
            && let Ok(many) = self.history(after)
        {
            return Ok(many);
        }
        let is_gone = |error: &anyhow::Error| {
            is_retired(error) || error.downcast_ref().is_some_and(|it: &Problem| it.status == 410)
        };
        let gone = match self.proven(after + 1, true) {
            Err(error) if is_gone(&error) => error,
            other => return Ok(vec![other?]),
        };
        // The proof of a chain's tip never expires, so a producer that was long away needs no archive.
        if let Ok(tip) = self.gateway.info().and_then(|it| self.proven(it.finalized.number, false))
            && self.chain.line.lock().position(H256(tip.head.0)).is_some()
        {
            return Ok(vec![tip]);
        }
        let why = || format!("only a later block in an archive can prove the next ({gone:#})");
        self.history(after).with_context(why)
    }

    fn proven(&mut self, number: u64, may_be_quick: bool) -> Result<Header> {
        self.verified(self.gateway.proof(number, may_be_quick)?, number)
    }

    /// Goes by parent links up to a block whose proof counts, which proves all before it.
    fn history(&mut self, after: u64) -> Result<Vec<Header>> {
        let (mut last, mut passed) = (None::<(u64, BlockId)>, VecDeque::new());
        loop {
            let from = last.map_or(after, |it| it.0);
            let mut page = self.gateway.history(from, last.map(|it| it.1))?;
            let proof =
                page.iter_mut().enumerate().rev().find_map(|(at, it)| Some((at, it.proof.take()?)));
            let mut headers: Vec<_> = page.into_iter().map(|it| it.header).collect();
            let end = match (proof, headers.last()) {
                // Only a proof by number has a later epoch's anchor.
                (_, None) => {
                    let (number, id) = last.context("the history has no later block")?;
                    ensure!(self.proven(number, false)?.id() == id, "the history is of a fork");
                    Some((number, id))
                }
                (None, _) => None,
                (Some((at, proof)), _) => {
                    match self.verified(AnyProof::Ruled(proof), headers[at].number) {
                        Err(error) if is_retired(&error) => None,
                        proven => {
                            ensure!(proven? == headers[at], "a proof is that of another block");
                            headers.truncate(at + 1);
                            if last.is_none() {
                                return Ok(headers);
                            }
                            Some((headers[at].number, headers[at].id()))
                        }
                    }
                }
            };
            if let Some(end) = end {
                passed.retain(|it| *it != end);
                passed.push_back(end);
                self.vouched = passed;
                return self.stretch(after);
            }
            last = headers.last().map(|it| (it.number, it.id()));
            let marked = passed.back().map_or(after, |it: &(u64, BlockId)| it.0);
            passed.extend(last.filter(|it| it.0 >= marked + STRETCH));
        }
    }

    /// The blocks up to the first that is vouched for.
    fn stretch(&mut self, after: u64) -> Result<Vec<Header>> {
        let (end, id) = *self.vouched.front().context("no block is vouched for")?;
        let mut headers: Vec<Header> = vec![];
        while after + (headers.len() as u64) < end {
            let parent = headers.last().map(Header::id);
            let page = self.gateway.history(after + headers.len() as u64, parent)?;
            ensure!(!page.is_empty(), "the history ends before block {end}");
            headers.extend(page.into_iter().map(|it| it.header).filter(|it| it.number <= end));
        }
        ensure!(headers.last().is_none_or(|it| it.id() == id), "the history is of a fork");
        self.vouched.pop_front();
        Ok(headers)
    }

    fn verified(&mut self, proof: AnyProof, number: u64) -> Result<Header> {
        let invalid = || format!("the proof of block {number} is not valid");
        let epoch = self.epoch.after(&proof, self.genesis).with_context(invalid)?;
        let header = proof.header();
        let asked = header.chain == *self.gateway.chain() && header.number == number;
        ensure!(asked, "the proof of block {number} is that of another block");
        if epoch != self.epoch {
            self.chain.set_epoch(epoch)?;
            self.epoch = epoch;
        }
        Ok(header.clone())
    }
}

impl Epoch {
    /// The epoch on whose word a proof rests, if it is valid and that is this one or its heir.
    fn after(self, proof: &AnyProof, genesis: &ValidatorSet) -> Result<Self, ProofError> {
        proof.verify_from(genesis, self.number)?;
        let (hash, links, further) = match proof {
            AnyProof::Quick(it) => (it.genesis, &it.links, &[][..]),
            AnyProof::Ruled(it) => match &it.anchor {
                Some(anchor) => (anchor.genesis, &it.links, &anchor.links[..]),
                None => (it.genesis, &it.links, &[][..]),
            },
        };
        if hash == self.hash {
            return Ok(self);
        }
        // Retired keys could also sign a rival to their successor, and give it any number.
        let mut all = links.iter().chain(further);
        let last = all.clone().next_back().filter(|_| all.any(|it| it.predecessor == self.hash));
        Ok(Self { number: last.ok_or(ProofError::RivalLink)?.epoch, hash })
    }
}
